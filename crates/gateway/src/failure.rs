//! What a caller is told when something goes wrong.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use pagefold_client::Error;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

/// SQLite's primary result codes, by number.
#[rustfmt::skip]
const SQLITE_CODES: [&str; 27] = [
    "OK", "ERROR", "INTERNAL", "PERM", "ABORT", "BUSY", "LOCKED", "NOMEM", "READONLY", "INTERRUPT", "IOERR", "CORRUPT",
    "NOTFOUND", "FULL", "CANTOPEN", "PROTOCOL", "EMPTY", "SCHEMA", "TOOBIG", "CONSTRAINT", "MISMATCH", "MISUSE", "NOLFS",
    "AUTH", "FORMAT", "RANGE", "NOTADB",
];

/// Only [`Kind::Unknown`] leaves any doubt about what was saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Unknown,
    /// The transaction has lost, or got no turn.
    Busy,
    /// Any other of SQLite's primary codes.
    Sqlite(u8),
    Invalid,
    Unsupported,
    BadToken,
    Denied,
    NotFound,
    /// The cluster will not create, fork or drop that.
    Refused,
    Unavailable,
    StreamEnded,
    TooLarge,
    TooSlow,
    NoMemory,
    TooMany,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub kind: Kind,
    pub message: String,
}

impl Kind {
    pub fn because(self, message: impl Display) -> Failure {
        Failure { kind: self, message: message.to_string() }
    }

    /// After these SQLite may have left the transaction by itself, and later statements would be saved alone.
    pub fn ends_stream(self) -> bool {
        matches!(self, Self::Unknown | Self::StreamEnded | Self::TooLarge | Self::TooSlow | Self::NoMemory)
    }

    fn status_and_code(self) -> (StatusCode, &'static str) {
        match self {
            // Not 502 or 504, on which proxies and libraries repeat a request.
            Self::Unknown => (StatusCode::INTERNAL_SERVER_ERROR, "SQLITE_IOERR_FSYNC"),
            Self::Busy => (StatusCode::SERVICE_UNAVAILABLE, "SQLITE_BUSY"),
            Self::Sqlite(_) => (StatusCode::INTERNAL_SERVER_ERROR, "SQLITE_"),
            Self::Invalid => (StatusCode::BAD_REQUEST, "INVALID"),
            Self::Unsupported => (StatusCode::NOT_IMPLEMENTED, "UNSUPPORTED"),
            Self::BadToken => (StatusCode::UNAUTHORIZED, "BAD_TOKEN"),
            Self::Denied => (StatusCode::FORBIDDEN, "DENIED"),
            Self::NotFound => (StatusCode::NOT_FOUND, "NOT_FOUND"),
            Self::Refused => (StatusCode::CONFLICT, "REFUSED"),
            Self::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "UNAVAILABLE"),
            Self::StreamEnded => (StatusCode::BAD_REQUEST, "STREAM_EXPIRED"),
            Self::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "TOO_LARGE"),
            Self::TooSlow => (StatusCode::REQUEST_TIMEOUT, "TIME_LIMIT"),
            Self::NoMemory => (StatusCode::TOO_MANY_REQUESTS, "MEMORY_LIMIT"),
            Self::TooMany => (StatusCode::TOO_MANY_REQUESTS, "TOO_MANY"),
        }
    }
}

impl Failure {
    pub fn unknown(why: impl Display) -> Self {
        Kind::Unknown.because(format!("the outcome is unknown, so look before you repeat this: {why}"))
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Unknown(why) => return Self::unknown(why),
            Error::Conflict { .. } | Error::Busy(_) => Kind::Busy,
            Error::Ended => Kind::Sqlite(rusqlite::ffi::SQLITE_INTERRUPT as u8),
            Error::Unavailable(_) => Kind::Unavailable,
            Error::Damaged(_) => Kind::Sqlite(rusqlite::ffi::SQLITE_CORRUPT as u8),
            Error::NotFound(_) => Kind::NotFound,
            Error::Denied(_) | Error::ReadOnly => Kind::Denied,
            Error::Invalid(_) => Kind::Invalid,
        };
        kind.because(error)
    }
}

/// Hrana's `Error`.
impl Serialize for Failure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let name = match self.kind {
            Kind::Sqlite(code) => SQLITE_CODES.get(usize::from(code)).unwrap_or(&"ERROR"),
            _ => "",
        };
        let mut error = serializer.serialize_struct("Error", 2)?;
        error.serialize_field("message", &self.message)?;
        error.serialize_field("code", &format_args!("{}{name}", self.kind.status_and_code().1))?;
        error.end()
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.kind.status_and_code().0, Json(self)).into_response()
    }
}
