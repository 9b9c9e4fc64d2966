//! The formats of the server's records.

use bytes::Bytes;
use pagefold_protocol::{ProtocolVersion, Refusal};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::request::refusal;

/// What precedes a format's number. Every record of format 1 starts with a LEB128 number, and this is too long
/// for one. So no such record starts with it, and a server that knows only format 1 fails to read whatever does.
const TAG: [u8; 10] = [0xff; 10];

/// How a record is laid out. Each release has a number of its own, which those before it refuse to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Format(u8);

impl Format {
    /// The value alone, as version 2 wrote it. Every later format is [`TAG`], its number, and the value.
    pub const BARE: Self = Self(1);
    /// This release's.
    pub const CURRENT: Self = Self::of(ProtocolVersion::CURRENT);

    /// The newest format that a release can read.
    pub const fn of(release: ProtocolVersion) -> Self {
        Self(release.0 - 1)
    }

    /// A record's format and its encoded value.
    pub fn split(record: &[u8]) -> Result<(Self, &[u8]), Refusal> {
        match record.strip_prefix(&TAG) {
            None => Ok((Self::BARE, record)),
            Some([number, value @ ..]) if (2..=Self::CURRENT.0).contains(number) => {
                Ok((Self(*number), value))
            }
            Some(_) => Err(unreadable("its format is unknown")),
        }
    }

    /// The record that holds an encoded value.
    pub fn wrap(self, value: &[u8]) -> Bytes {
        match self {
            Self::BARE => Bytes::copy_from_slice(value),
            Self(number) => [&TAG[..], &[number], value].concat().into(),
        }
    }

    pub fn encode(self, value: &impl Serialize) -> Bytes {
        self.wrap(&postcard::to_stdvec(value).expect("plain data can be encoded"))
    }
}

pub fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T, Refusal> {
    postcard::from_bytes(Format::split(record)?.1).map_err(unreadable)
}

fn unreadable(why: impl std::fmt::Display) -> Refusal {
    refusal::damaged(format!("a record in the commit store is damaged, or from a later release: {why}"))
}
