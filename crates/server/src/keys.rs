//! The server's own small records in the commit store, each a key and a postcard value.
//!
//! | key | in | holds |
//! | --- | --- | --- |
//! | `name/<name>` | the first group | a database's listing |
//! | `sign/<name>` | the group that the name picks | the database's id, again |
//! | `member/<hash>` | the server's home group | a server's address and load |
//! | `group/<number>` | the first group | where a group is |
//! | `clock` | the first group | a time that has certainly come |
//! | `number` | every group | the group's own number |
//! | `deed/<database>` | the database's group | who owns it |
//! | `lease/<id>` | every group | how often a lease was renewed |

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use pagefold_protocol::Refusal;
use pagefold_store::{CommitStore, Guard, Op, StoreError, Write};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A server that is cut off from a store should soon say so, since another may not be.
const PATIENCE: Duration = Duration::from_millis(1500);

/// One key, whose value is a `T`. After an error, a change to it may have been made, or may yet be.
pub struct Key<'a, T> {
    store: &'a dyn CommitStore,
    key: Bytes,
    value: PhantomData<fn() -> T>,
}

impl<'a, T: Serialize + DeserializeOwned> Key<'a, T> {
    pub fn new(store: &'a dyn CommitStore, key: String) -> Self {
        Self { store, key: key.into(), value: PhantomData }
    }

    pub async fn get(&self) -> Result<Option<T>, Refusal> {
        bounded(self.store.get(self.key.clone())).await?.as_deref().map(decode).transpose()
    }

    /// The values that follow this key, among those that share its prefix up to the first `/`.
    pub async fn following(&self, limit: usize) -> Result<Vec<T>, Refusal> {
        let prefix = self.key.split(|byte| *byte == b'/').next().unwrap_or_default();
        let range = self.successor()..[prefix, &[b'/' + 1]].concat().into();
        bounded(self.store.scan(range, limit)).await?.iter().map(|(_, value)| decode(value)).collect()
    }

    /// Sets the value, or removes it.
    pub async fn set(&self, new: Option<&T>) -> Result<(), Refusal> {
        self.write(Vec::new(), new).await.map(drop)
    }

    /// Sets or removes the value if it is still `old`, and says whether it was.
    pub async fn swap(&self, old: Option<&T>, new: Option<&T>) -> Result<bool, Refusal> {
        self.write(vec![Guard { key: self.key.clone(), value: old.map(encode) }], new).await
    }

    async fn write(&self, guards: Vec<Guard>, new: Option<&T>) -> Result<bool, Refusal> {
        let op = match new {
            Some(value) => Op::Put(self.key.clone(), encode(value)),
            None => Op::Delete(self.key.clone()..self.successor()),
        };
        Ok(bounded(self.store.write(vec![Write { guards, ops: vec![op] }])).await? == [true])
    }

    fn successor(&self) -> Bytes {
        [&self.key[..], &[0]].concat().into()
    }
}

async fn bounded<T>(call: impl Future<Output = Result<T, StoreError>>) -> Result<T, Refusal> {
    let result = tokio::time::timeout(PATIENCE, call).await;
    let result = result.unwrap_or_else(|_| Err(StoreError::Unknown(format!("it took over {PATIENCE:?}"))));
    result.map_err(|error| Refusal::Later(error.to_string()))
}

fn encode<T: Serialize>(value: &T) -> Bytes {
    postcard::to_stdvec(value).expect("plain data can be encoded").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Refusal> {
    postcard::from_bytes(bytes).map_err(|error| {
        Refusal::Unavailable(format!(
            "a record in the commit store is damaged, or from another release: {error}"
        ))
    })
}
