//! How the two ends of a trunk show each other that they are servers of the database's cluster.
//!
//! The relay sends an [`Opening`]. The owner, which has begun as it does with every client, adds its own nonce and its proof,
//! and the relay answers with its proof. Each is a keyed hash of both nonces, the database and TLS's binding, so it is of no
//! use on another connection. The key is in the commit store, and whoever can read that could write the log anyway.

use std::io;

use pagefold_format::DatabaseId;
use pagefold_protocol::Refusal;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::provenance::contact::Secret;

/// A trunk's first bytes. To a server that has no relays, they name a framing that it lacks.
pub const MAGIC: [u8; 9] = *b"pagefoldT";

pub type Nonce = [u8; 16];

/// What a relay sends first.
#[derive(Clone, Copy)]
pub struct Opening {
    pub database: DatabaseId,
    pub nonce: Nonce,
}

impl Opening {
    pub const BYTES: usize = MAGIC.len() + size_of::<u64>() + size_of::<Nonce>();

    pub fn encode(self) -> Vec<u8> {
        [&MAGIC[..], &self.database.0.to_be_bytes(), &self.nonce].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (database, nonce) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
        Some(Self { database: DatabaseId(u64::from_be_bytes(*database)), nonce: *nonce.first_chunk()? })
    }
}

/// What each end must show on one connection. They are compared in constant time.
pub struct Proofs {
    pub owner: blake3::Hash,
    pub relay: blake3::Hash,
}

impl Proofs {
    pub fn new(secret: &Secret, opening: Opening, owners_nonce: Nonce, binding: Option<[u8; 32]>) -> Self {
        let said = [&opening.encode()[..], &owners_nonce, binding.as_ref().map_or(&[], |it| it)].concat();
        let proof = |role| blake3::keyed_hash(&blake3::derive_key(role, secret), &said);
        Self { owner: proof("pagefold owner on a trunk"), relay: proof("pagefold relay on a trunk") }
    }
}

pub fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

/// The key for a group's databases. Whoever needs it first makes it.
pub async fn secret(group: &Group) -> Result<Secret, Refusal> {
    let key = Key::new(&group.records, "trunk-secret".into());
    loop {
        match key.get().await {
            Ok(Some(secret)) => return Ok(secret),
            Ok(None) => {
                let fresh = random().map_err(|error| Refusal::Later(error.to_string()))?;
                key.swap(None, Some(&fresh)).await?;
            }
            Err(Refusal::Damaged(_)) => key.set(None).await?,
            Err(refusal) => return Err(refusal),
        }
    }
}
