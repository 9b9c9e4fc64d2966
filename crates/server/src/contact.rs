//! A *contact* says how to reach one server. Each leaves its own in the pack store, and whoever reads it may *call* it.
//!
//! A call is [`CALLING`], a `u16` of ids, the ids, and a keyed hash of them, with no TLS. The answer is one of three words.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Locator};
use pagefold_store::{PackError, PackStore};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

/// The first byte of a call. No client starts with it, with TLS or without.
pub const CALLING: u8 = b'!';
pub const FOLDER: &str = "servers";
pub const DONE: &[u8] = b"\0done\n";
pub const FAILED: &[u8] = b"\0failed\n";
pub const STRANGER: &[u8] = b"\0stranger\n";
pub const IDS_IN_A_CALL: usize = 1024;
/// More than a greeting and a word.
const LONGEST_ANSWER: u64 = 256;
const TO_ANSWER_A_PROBE: Duration = Duration::from_secs(3);
pub const AT_ONCE: usize = 128;

pub type Secret = [u8; blake3::KEY_LEN];

/// How to reach one server.
#[derive(Serialize, Deserialize)]
pub struct Contact {
    pub host: String,
    pub address: String,
    pub secret: Secret,
}

/// What a call has shown.
#[derive(PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// The server is not running. When it starts, it needs the pack store to open a database.
    Gone,
    Unknown,
}

impl Contact {
    pub fn new(address: String, secret: Secret) -> Self {
        Self { host: host_name(), address, secret }
    }

    /// Its folder, and the start of the names of all that were left by servers in the same place.
    pub fn place(&self, group: u16) -> (String, String) {
        let folder = format!("{FOLDER}/{}", Locator::start_of(group));
        let start =
            format!("{folder}/{:016x}-", xxh3_64(format!("{} {}", self.host, self.address).as_bytes()));
        (folder, start)
    }

    pub async fn call(&self, ids: &[DatabaseId], limit: Duration) -> Outcome {
        match timeout(limit, self.try_to_call(ids)).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => Outcome::Gone,
            _ => Outcome::Unknown,
        }
    }

    async fn try_to_call(&self, ids: &[DatabaseId]) -> io::Result<Outcome> {
        let addresses: Vec<SocketAddr> = lookup_host(&self.address).await?.collect();
        if self.host != host_name() && addresses.iter().any(|it| it.ip().is_loopback()) {
            return Ok(Outcome::Unknown);
        }
        let mut socket = TcpStream::connect(&addresses[..]).await?;
        let body: Vec<_> = ids.iter().flat_map(|id| id.0.to_be_bytes()).collect();
        let (count, proof) = ((ids.len() as u16).to_be_bytes(), blake3::keyed_hash(&self.secret, &body));
        socket.write_all(&[&[CALLING][..], &count, &body, proof.as_bytes()].concat()).await?;
        let (mut socket, mut answer) = (socket.take(LONGEST_ANSWER), Vec::new());
        while socket.read_buf(&mut answer).await? > 0 && !answer.ends_with(FAILED) {
            if answer.ends_with(DONE) {
                return Ok(Outcome::Done);
            } else if answer.ends_with(STRANGER) {
                return Ok(Outcome::Gone);
            }
        }
        Ok(Outcome::Unknown)
    }

    /// Sees quickly whether its server is there, and says how that went.
    pub async fn probe(&self) -> (&Self, Outcome) {
        (self, self.call(&[], TO_ANSWER_A_PROBE).await)
    }
}

/// Every contact that can be read, with its object's name.
pub async fn read_contacts(store: &dyn PackStore, folder: &str) -> Result<Vec<(String, Contact)>, PackError> {
    let read = async |name: String| match store.get(&name).await {
        Ok(bytes) => Ok(postcard::from_bytes(&bytes).ok().map(|contact| (name, contact))),
        Err(PackError::Missing(_)) => Ok(None),
        Err(error) => Err(error),
    };
    let listed = store.list(folder).await?.into_iter().filter(|it| !it.is_unfinished());
    let reads: Vec<_> = listed.map(|it| read(it.name).boxed()).collect();
    let contacts: Vec<_> = stream::iter(reads).buffer_unordered(AT_ONCE).try_collect().await?;
    Ok(contacts.into_iter().flatten().collect())
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

#[cfg(test)]
#[test]
fn a_contact_keeps_its_bytes() {
    let encode = |contact: &Contact| postcard::to_extend(contact, Vec::new()).unwrap();
    pagefold_samples::check(5, "contact", encode, |bytes| postcard::from_bytes(bytes));
}
