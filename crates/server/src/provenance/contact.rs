//! A *contact* says how to reach one server. Each leaves its own in the pack store, and whoever reads it may *call* it.
//!
//! A call is [`CALLING`], a `u16` of ids, the ids, and a keyed hash of them. The answer is one of four words,
//! after its [`signature`] if the secret was right. Two clusters need share no key or certificate, only the pack store.
//! A [`Question`] has [`ASKING`] in place of the count, and four numbers in place of the ids.
//!
//! A server that has TLS is called over that, with the secret [`bound`] to the connection. An empty call comes first, so that no id
//! is sent until the answer has shown who listens.

use std::io;
use std::net::SocketAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_access::tls::{self, unverified};
use pagefold_format::{DatabaseId, Locator};
use pagefold_protocol::recovery::if_sent;
use pagefold_store::{PackError, PackStore};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsConnector;
use xxhash_rust::xxh3::xxh3_64;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

/// The first byte of a call. No client starts with it, with TLS or without.
pub const CALLING: u8 = b'!';
pub const FOLDER: &str = "servers";
pub const DONE: &[u8] = b"\0done\n";
pub const FAILED: &[u8] = b"\0failed\n";
pub const STRANGER: &[u8] = b"\0stranger\n";
pub const ORIGINAL: &[u8] = b"\0original\n";
pub const ASKING: u16 = u16::MAX;
pub const IDS_IN_A_CALL: usize = 1024;
/// More than a greeting and a word.
const LONGEST_ANSWER: u64 = 256;
const TO_ANSWER_A_PROBE: Duration = Duration::from_secs(3);
pub const AT_ONCE: usize = 128;

pub type Secret = [u8; blake3::KEY_LEN];

pub fn secret_key(first: &Group) -> Key<'_, Secret> {
    Key::new(&first.records, "secret".into())
}

/// How to reach one server.
#[derive(Serialize, Deserialize)]
pub struct Contact {
    pub host: String,
    pub address: String,
    pub secret: Secret,
    /// The start of the server that left it.
    run: u64,
    /// Its machine's boot and its network namespace, if it could read them.
    network: Option<String>,
    /// Whether it signs its answers, as version 5 does not.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_sent")]
    signs: Option<bool>,
    /// Whether it takes calls over TLS, as version 5 does not.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "if_sent")]
    has_tls: Option<bool>,
}

/// What a server has just noted in its commit store, so that others can tell whether they have the same store.
#[derive(Clone, Copy)]
pub struct Question {
    /// The hash of its address.
    pub position: u64,
    pub nonce: u64,
}

impl Question {
    /// The numbers of a call that puts this to one run of a server, which must be using a mark.
    pub fn to_numbers(self, run: u64, mark: &str) -> [u64; 4] {
        [self.position, self.nonce, run, xxh3_64(mark.as_bytes())]
    }
}

/// What a call has shown.
#[derive(PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// The server is not running. When it starts, it needs the pack store to open a database.
    Gone,
    /// It lacks the question, and so the caller's commit store is a copy of its own.
    Original,
    /// It takes the connection and says nothing, as a server that is paused does. A machine that is off takes none.
    Silent,
    Unknown,
}

impl Contact {
    pub fn new(address: String, secret: Secret, run: u64, has_tls: bool) -> Self {
        Self {
            host: host_name(),
            address,
            secret,
            run,
            network: network(),
            signs: Some(true),
            has_tls: Some(has_tls),
        }
    }

    /// Where those of a group's server pool are.
    pub fn folder(group: u16) -> String {
        format!("{FOLDER}/{}", Locator::start_of(group))
    }

    /// For an operator.
    pub fn describe(&self) -> String {
        format!("{} on {}", self.address, self.host)
    }

    /// Whether its address surely means here what it meant to its server.
    pub fn is_in_this_network(&self) -> bool {
        self.network.is_some() && self.network == network()
    }

    /// Whether its server has taken over from one with the same place. Host names and addresses are the same in many a cluster, so
    /// that must be of its own cluster, or have had the very socket that it has now.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        earlier.secret == self.secret || earlier.is_in_this_network()
    }

    /// Its folder, and the start of the names of all that were left by servers in the same place.
    pub fn place(&self, group: u16) -> (String, String) {
        let folder = Self::folder(group);
        let start =
            format!("{folder}/{:016x}-", xxh3_64(format!("{} {}", self.host, self.address).as_bytes()));
        (folder, start)
    }

    pub async fn call(&self, ids: &[DatabaseId], limit: Duration) -> Outcome {
        let numbers: Vec<_> = ids.iter().map(|id| id.0).collect();
        self.send(ids.len() as u16, &numbers, limit).await
    }

    /// [`Outcome::Done`] if its server finds the question in its own commit store.
    pub async fn ask(&self, question: Question, mark: &str) -> Outcome {
        self.send(ASKING, &question.to_numbers(self.run, mark), TO_ANSWER_A_PROBE).await
    }

    async fn send(&self, count: u16, numbers: &[u64], limit: Duration) -> Outcome {
        let deadline = Instant::now() + limit;
        match timeout_at(deadline, self.connect()).await {
            Ok(Ok(socket)) => match timeout_at(deadline, self.converse(socket, count, numbers)).await {
                Ok(outcome) => outcome.unwrap_or(Outcome::Unknown),
                Err(_) => Outcome::Silent,
            },
            // A firewall refuses in just the same way.
            Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                match timeout_at(deadline, self.has_ended()).await {
                    Ok(Ok(true)) => Outcome::Gone,
                    _ => Outcome::Unknown,
                }
            }
            _ => Outcome::Unknown,
        }
    }

    /// Takes a name in the kernel, by which its server is known to run for as long as it keeps the result.
    pub fn show_life(&self) -> io::Result<UnixDatagram> {
        UnixDatagram::bind_addr(&self.sign_of_life()?)
    }

    fn sign_of_life(&self) -> io::Result<unix::SocketAddr> {
        unix::SocketAddr::from_abstract_name(format!("pagefold-run-{:016x}", self.run))
    }

    /// Whether the very kernel that its server ran on says that this has ended.
    async fn has_ended(&self) -> io::Result<bool> {
        if !self.is_in_this_network() || UnixDatagram::unbound()?.connect_addr(&self.sign_of_life()?).is_ok()
        {
            return Ok(false);
        }
        // Version 5 takes no such name. A socket that is only bound, like this, is in the way of no server that starts.
        for address in lookup_host(&self.address).await? {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
        }
        Ok(true)
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let addresses: Vec<SocketAddr> = lookup_host(&self.address).await?.collect();
        if self.host != host_name() && addresses.iter().any(|it| it.ip().is_loopback()) {
            return Err(io::Error::other("that address is another machine's own"));
        }
        TcpStream::connect(&addresses[..]).await
    }

    async fn converse(&self, mut socket: TcpStream, count: u16, numbers: &[u64]) -> io::Result<Outcome> {
        if self.has_tls != Some(true) {
            return self.exchange(&mut socket, &self.secret, count, numbers).await;
        }
        socket.set_nodelay(true)?;
        let name = tls::server_name(&self.address)?;
        let mut socket = TlsConnector::from(unverified::client()).connect(name, socket).await?;
        let secret = bound(&self.secret, tls::binding(socket.get_ref().1)?);
        match self.exchange(&mut socket, &secret, 0, &[]).await? {
            Outcome::Done if count > 0 => self.exchange(&mut socket, &secret, count, numbers).await,
            outcome => Ok(outcome),
        }
    }

    async fn exchange(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        secret: &Secret,
        count: u16,
        numbers: &[u64],
    ) -> io::Result<Outcome> {
        let body: Vec<_> = numbers.iter().flat_map(|it| it.to_be_bytes()).collect();
        let (count, proof) = (count.to_be_bytes(), blake3::keyed_hash(secret, &body));
        socket.write_all(&[&[CALLING][..], &count, &body, proof.as_bytes()].concat()).await?;
        socket.flush().await?;
        let (mut socket, mut answer) = (socket.take(LONGEST_ANSWER), Vec::new());
        while socket.read_buf(&mut answer).await? > 0 && !answer.ends_with(FAILED) {
            let says = |word: &[u8]| {
                answer.strip_suffix(word).is_some_and(|rest| {
                    self.signs.is_none()
                        || rest
                            .last_chunk()
                            .is_some_and(|it: &[u8; blake3::OUT_LEN]| signature(secret, proof, word) == *it)
                })
            };
            if says(DONE) {
                return Ok(Outcome::Done);
            } else if says(ORIGINAL) {
                return Ok(Outcome::Original);
            } else if answer.ends_with(STRANGER) {
                // In another network, the address may be another machine's.
                return Ok(if self.is_in_this_network() { Outcome::Gone } else { Outcome::Unknown });
            }
        }
        Ok(Outcome::Unknown)
    }

    /// Sees quickly whether its server is there, and says how that went.
    pub async fn probe(&self) -> (&Self, Outcome) {
        (self, self.call(&[], TO_ANSWER_A_PROBE).await)
    }
}

/// The secret for one TLS connection, so that nobody in between can pass a call or its answer on.
pub fn bound(secret: &Secret, binding: [u8; 32]) -> Secret {
    blake3::derive_key("pagefold call over TLS", &[*secret, binding].concat())
}

/// Shows that a word answers the call with this `proof`, and comes from a server that has the secret.
pub fn signature(secret: &Secret, proof: blake3::Hash, word: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(
        &blake3::derive_key("pagefold answer to a call", secret),
        &[proof.as_bytes(), word].concat(),
    )
}

/// Nothing if it is gone, or can't be read.
pub async fn read_contact(store: &dyn PackStore, name: &str) -> Result<Option<Contact>, PackError> {
    match store.get(name).await {
        Ok(bytes) => Ok(postcard::from_bytes(&bytes).ok()),
        Err(PackError::Missing(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Every contact that can be read, with its object's name.
pub async fn read_contacts(store: &dyn PackStore, folder: &str) -> Result<Vec<(String, Contact)>, PackError> {
    let read =
        async |name: String| Ok::<_, PackError>(read_contact(store, &name).await?.map(|it| (name, it)));
    let listed = store.list(folder).await?.into_iter().filter(|it| !it.is_unfinished());
    let reads: Vec<_> = listed.map(|it| read(it.name).boxed()).collect();
    let contacts: Vec<_> = stream::iter(reads).buffer_unordered(AT_ONCE).try_collect().await?;
    Ok(contacts.into_iter().flatten().collect())
}

/// Calls the servers that have left a contact in some pack store, and gives each that may be running with whether it has taken
/// the call. It leaves out the cluster of any that answers at one of the `own` addresses.
pub async fn users_of(store: &dyn PackStore, own: &[String]) -> Result<Vec<(String, bool)>, PackError> {
    let contacts = read_contacts(store, FOLDER).await?;
    let probes: Vec<_> = contacts.iter().map(|(_, it)| it.probe().boxed()).collect();
    let outcomes: Vec<_> = stream::iter(probes).buffered(AT_ONCE).collect().await;
    let is_own = |secret| {
        outcomes.iter().any(|(it, outcome)| {
            it.secret == secret && *outcome == Outcome::Done && own.contains(&it.address)
        })
    };
    let others = outcomes.iter().filter(|(it, outcome)| *outcome != Outcome::Gone && !is_own(it.secret));
    Ok(others.map(|(it, outcome)| (it.describe(), *outcome != Outcome::Unknown)).collect())
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

fn network() -> Option<String> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), std::fs::read_link("/proc/self/ns/net").ok()?.display()))
}

#[cfg(test)]
#[test]
fn a_contact_keeps_its_bytes() {
    let encode = |contact: &Contact| postcard::to_extend(contact, Vec::new()).unwrap();
    pagefold_samples::check(5, "contact", encode, |bytes| postcard::from_bytes(bytes));
}
