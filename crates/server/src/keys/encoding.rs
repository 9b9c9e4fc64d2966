//! The two formats of the server's records.

use bytes::Bytes;
use pagefold_protocol::Refusal;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::refusal;

/// What precedes a format's number. Every record of format 1 starts with a LEB128 number, and this is too long
/// for one. So no such record starts with it, and a server that knows only format 1 fails to read whatever does.
const TAG: [u8; 10] = [0xff; 10];

/// How a record is laid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Format 1: the value alone.
    Bare,
    /// Format 2: [`TAG`], the number 2, and the value.
    Tagged,
}

impl Format {
    const TAGGED: u8 = 2;

    /// A record's format and its encoded value.
    pub fn split(record: &[u8]) -> Result<(Self, &[u8]), Refusal> {
        match record.strip_prefix(&TAG) {
            None => Ok((Self::Bare, record)),
            Some([Self::TAGGED, value @ ..]) => Ok((Self::Tagged, value)),
            Some(_) => Err(unreadable("its format is unknown")),
        }
    }

    /// The record that holds an encoded value.
    pub fn wrap(self, value: &[u8]) -> Bytes {
        match self {
            Self::Bare => Bytes::copy_from_slice(value),
            Self::Tagged => [&TAG[..], &[Self::TAGGED], value].concat().into(),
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
