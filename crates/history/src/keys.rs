//! A database's keys in the commit store, and how their values are encoded.

use std::ops::Range;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Epoch, Version};
use pagefold_store::{CommitStore, Guard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// The first byte of every value. It changes whenever the layout of a value or of a pack does.
const FORMAT: u8 = 1;
/// The first byte of a value that has authors or digests after all that it has in format 1.
pub(crate) const EXTENDED_FORMAT: u8 = 3;

/// Who may change a database's manifest and delete its packs. It changes only at a takeover, so unlike
/// the head it can be compared and swapped however busy the old owner is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fence {
    Owned(Epoch),
    /// Kept for good, so that the id cannot come back to life.
    Dropped,
}

/// Who may extend the log, and from where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub epoch: Epoch,
    /// `None` until this epoch's first write.
    pub last: Option<Version>,
}

/// One database's keys.
#[derive(Clone)]
pub(crate) struct Keys {
    pub id: DatabaseId,
    pub fence: Bytes,
    pub head: Bytes,
    pub manifest: Bytes,
}

impl Keys {
    pub fn of(id: DatabaseId) -> Self {
        let key = |name| format!("db/{id}/{name}").into();
        Self { id, fence: key("fence"), head: key("head"), manifest: key("manifest") }
    }

    /// Records are filed under the last of their versions, so a trim never takes one that is not folded.
    pub fn log(&self, last: Version) -> Bytes {
        format!("db/{}/log/{:016x}", self.id, last.0).into()
    }

    /// The range that has all of a database's keys.
    pub fn all_of(id: DatabaseId) -> Range<Bytes> {
        format!("db/{id}/").into()..format!("db/{id}0").into()
    }

    /// Whose key this is, if any database's.
    pub fn database_of(key: &[u8]) -> Option<DatabaseId> {
        str::from_utf8(key).ok()?.strip_prefix("db/")?.split_once('/')?.0.parse().ok()
    }

    /// Has the last version that was trimmed from the log, until a checkpoint has that too.
    pub fn unstored(&self) -> Bytes {
        format!("db/{}/unstored", self.id).into()
    }

    /// Whose log a key belongs to, if to any. [`Self::unstored`] counts, since it too calls for an owner.
    pub fn database_of_record(key: &[u8]) -> Option<DatabaseId> {
        let (id, rest) = str::from_utf8(key).ok()?.strip_prefix("db/")?.split_once('/')?;
        id.parse().ok().filter(|_| rest.starts_with("log/") || rest == "unstored")
    }

    pub fn log_through(&self, last: Version) -> Range<Bytes> {
        self.log(Version(0))..self.log(last.next())
    }

    pub fn log_from(&self, first: Version) -> Range<Bytes> {
        self.log(first)..self.log(Version(u64::MAX))
    }

    /// The key that lists which of this database's layers `holder` needs.
    pub fn fork_ref(&self, holder: DatabaseId) -> Bytes {
        format!("db/{}/hold/{holder}", self.id).into()
    }

    /// Exists once the cluster that this database was recovered from is known to be gone, so that its packs may go.
    pub fn released(&self) -> Bytes {
        format!("db/{}/released", self.id).into()
    }

    pub fn fork_refs(&self) -> Range<Bytes> {
        format!("db/{}/hold/", self.id).into()..format!("db/{}/hold0", self.id).into()
    }

    /// The key that tells a follower of a layer which is about to be published.
    pub fn announcement(&self, serial: u64) -> Bytes {
        format!("db/{}/next/{serial}", self.id).into()
    }

    pub fn announcements(&self) -> Range<Bytes> {
        format!("db/{}/next/", self.id).into()..format!("db/{}/next0", self.id).into()
    }

    /// The key that says since when a put may be on its way to the pack store.
    pub fn put_note(&self, number: u64) -> Bytes {
        format!("db/{}/put/{number:016x}", self.id).into()
    }

    pub fn put_notes(&self) -> Range<Bytes> {
        format!("db/{}/put/", self.id).into()..format!("db/{}/put0", self.id).into()
    }

    /// The key without which no relay may store a pack.
    pub fn job_permit(&self) -> Bytes {
        format!("db/{}/permit", self.id).into()
    }

    pub fn owned_in(&self, epoch: Epoch) -> Guard {
        Guard { key: self.fence.clone(), value: Some(encode(&Fence::Owned(epoch))) }
    }
}

/// The range that has one key.
pub(crate) fn only(key: &Bytes) -> Range<Bytes> {
    key.clone()..[key, &b"\0"[..]].concat().into()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("our own types can be encoded").into()
}

/// Without an extension this is [`encode`], which the previous release can read.
pub(crate) fn encode_extended(value: &impl Serialize, extension: Option<&impl Serialize>) -> Bytes {
    let Some(extension) = extension else { return encode(value) };
    postcard::to_extend(&(value, extension), vec![EXTENDED_FORMAT])
        .expect("our own types can be encoded")
        .into()
}

/// The same, and then a second value, which [`take_extended`] leaves over.
pub(crate) fn encode_followed(
    value: &impl Serialize,
    extension: Option<&impl Serialize>,
    next: &impl Serialize,
) -> Bytes {
    let first = Vec::from(encode_extended(value, extension));
    postcard::to_extend(&(FORMAT, next), first).expect("our own types can be encoded").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    decode_extended::<T, ()>(bytes).map(|(value, _)| value)
}

pub(crate) fn decode_extended<T: DeserializeOwned, E: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Option<E>), Error> {
    take_extended(bytes).map(|(value, extension, _)| (value, extension))
}

/// The same, with the bytes that follow the value. Every release has ignored those.
pub(crate) fn take_extended<T: DeserializeOwned, E: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(T, Option<E>, &[u8]), Error> {
    let decoded = match bytes.split_first() {
        Some((&FORMAT, rest)) => postcard::take_from_bytes(rest).map(|(value, rest)| (value, None, rest)),
        Some((&EXTENDED_FORMAT, rest)) => {
            postcard::take_from_bytes(rest).map(|((value, more), rest)| (value, Some(more), rest))
        }
        other => {
            return Err(Error::Invalid(format!(
                "the database is stored in format {}, and this server reads up to format {EXTENDED_FORMAT}: upgrade it",
                other.map_or(0, |(format, _)| *format)
            )));
        }
    };
    decoded.map_err(|error| Error::Damaged(format!("a value in the commit store: {error}")))
}

pub(crate) async fn get<T: DeserializeOwned>(
    store: &dyn CommitStore,
    key: &Bytes,
) -> Result<Option<T>, Error> {
    store.get(key.clone()).await?.map(|bytes| decode(&bytes)).transpose()
}

/// Makes one write, and says whether its guards held.
pub(crate) async fn write(store: &dyn CommitStore, write: pagefold_store::Write) -> Result<bool, Error> {
    Ok(store.write(vec![write]).await? == [true])
}

/// Holds a kind of value to its samples.
#[cfg(test)]
pub(crate) fn check_samples<T: Serialize + DeserializeOwned>(version: u8, kind: &str) {
    pagefold_samples::check(version, kind, |value: &T| encode(value), decode);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layer::LayerId;
    use crate::manifest::Manifest;

    #[test]
    fn values_keep_their_bytes() {
        check_samples::<Fence>(2, "fence");
        check_samples::<Head>(2, "head");
        check_samples::<Manifest>(2, "manifest");
        check_samples::<Vec<LayerId>>(2, "hold");
        check_samples::<crate::manifest::Details>(5, "layer-details");
    }

    #[test]
    fn extensions_keep_their_bytes() {
        fn check<E: Serialize + DeserializeOwned>(kind: &str) {
            let encode = |((), extension): &((), Option<E>)| encode_extended(&(), extension.as_ref());
            pagefold_samples::check(3, kind, encode, decode_extended);
        }
        check::<Vec<pagefold_format::Author>>("authors");
        check::<crate::proof::Anchor>("anchor");
    }
}
