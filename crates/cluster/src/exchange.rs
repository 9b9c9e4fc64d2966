//! A question to a supervisor and its answer: one line of JSON each way, over TCP.
//!
//! A forged answer could admit a replica that should wait. So between supervisors both carry a MAC, and an
//! answer's covers the question too. Only what is [`Encrypted`] is secret.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use pagefold_store::names;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

/// A machine that is off refuses nothing.
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
const QUESTION_BYTES: u64 = 4 << 10;
const ANSWER_BYTES: u64 = 16 << 20;

pub type Key = [u8; 32];

#[derive(Serialize, Deserialize)]
struct Line {
    body: String,
    #[serde(rename = "seal")]
    mac: Option<[u8; 32]>,
}

/// Users' data in a question or an answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Encrypted {
    nonce: [u8; NONCE_LEN],
    base64: String,
}

/// Why no connection could be made.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreachable(String);

/// A question that has been received.
pub struct Call {
    socket: TcpStream,
    question: Line,
    key: Key,
}

/// Asks, and with a key accepts only an answer from someone who has it too.
pub async fn ask<T: DeserializeOwned>(
    address: &str,
    key: Option<Key>,
    question: &impl Serialize,
    limit: Duration,
) -> Result<T> {
    let began = Instant::now();
    let answer = async {
        let socket = connect(address, limit.min(CONNECT_LIMIT)).await?;
        ask_over(socket, key, question, limit.saturating_sub(began.elapsed())).await
    };
    answer.await.with_context(|| format!("the supervisor at {address}"))
}

pub async fn connect(address: &str, limit: Duration) -> Result<TcpStream, Unreachable> {
    let socket =
        timeout(limit, names::connect(address)).await.map_err(|_| Unreachable("no answer".into()))?;
    socket.map_err(|error| Unreachable(error.to_string()))
}

/// Like [`ask`], over a connection that has been made.
pub async fn ask_over<T: DeserializeOwned>(
    mut socket: TcpStream,
    key: Option<Key>,
    question: &impl Serialize,
    limit: Duration,
) -> Result<T> {
    let exchange = async {
        let body = serde_json::to_string(&(Uuid::new_v4(), question))?;
        let question = Line { mac: key.map(|key| mac(&key, &body, "").into()), body };
        question.send(&mut socket).await?;
        let answer = Line::receive(&mut socket, ANSWER_BYTES).await?;
        let genuine = key.is_none_or(|key| answer.bears(mac(&key, &question.body, &answer.body)));
        ensure!(genuine, "it has another cluster's name or secret");
        serde_json::from_str::<Result<T, String>>(&answer.body)?.map_err(|why| anyhow!(why))
    };
    timeout(limit, exchange).await.unwrap_or_else(|_| Err(anyhow!("no answer in time")))
}

impl Call {
    pub async fn receive(mut socket: TcpStream, key: Key) -> Result<Self> {
        let question = Line::receive(&mut socket, QUESTION_BYTES).await?;
        Ok(Self { socket, question, key })
    }

    pub fn question<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(serde_json::from_str::<(Uuid, T)>(&self.question.body)?.1)
    }

    /// Whether it comes from this machine.
    pub fn is_local(&self) -> Result<bool> {
        let caller = self.socket.peer_addr()?.ip();
        Ok(caller == self.socket.local_addr()?.ip() || caller.is_loopback())
    }

    /// Whether it comes from one of this cluster's supervisors.
    pub fn is_authentic(&self) -> bool {
        self.question.bears(mac(&self.key, &self.question.body, ""))
    }

    pub async fn answer(mut self, answer: Result<impl Serialize>) -> Result<()> {
        let body = serde_json::to_string(&answer.map_err(|why| format!("{why:#}")))?;
        let mac = self.is_authentic().then(|| mac(&self.key, &self.question.body, &body).into());
        Line { body, mac }.send(&mut self.socket).await
    }
}

impl Encrypted {
    pub fn new(key: &Key, mut data: Vec<u8>) -> Result<Self> {
        let nonce =
            RandomizedNonceKey::new(&AES_256_GCM, key)?.seal_in_place_append_tag(Aad::empty(), &mut data)?;
        Ok(Self { nonce: *nonce.as_ref(), base64: BASE64_STANDARD.encode(data) })
    }

    pub fn decrypt(self, key: &Key) -> Result<Vec<u8>> {
        let mut data = BASE64_STANDARD.decode(self.base64)?;
        let key = RandomizedNonceKey::new(&AES_256_GCM, key)?;
        Ok(key.open_in_place(Nonce::from(&self.nonce), Aad::empty(), &mut data)?.to_vec())
    }
}

impl Line {
    fn bears(&self, mac: blake3::Hash) -> bool {
        // A hash compares in constant time.
        self.mac.is_some_and(|borne| mac == borne)
    }

    async fn send(&self, socket: &mut TcpStream) -> Result<()> {
        Ok(socket.write_all((serde_json::to_string(self)? + "\n").as_bytes()).await?)
    }

    async fn receive(socket: &mut TcpStream, limit: u64) -> Result<Self> {
        let mut line = Vec::new();
        BufReader::new(socket.take(limit)).read_until(b'\n', &mut line).await?;
        Ok(serde_json::from_slice(&line)?)
    }
}

fn mac(key: &Key, question: &str, answer: &str) -> blake3::Hash {
    blake3::keyed_hash(key, format!("{question}\n{answer}").as_bytes())
}
