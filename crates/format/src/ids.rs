//! Numbers that name things, each a type of its own.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $display:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $display, self.0)
            }
        }
    };
}

number! {
    /// A database's state after that many commits. Version 0 is the empty database.
    Version(u64), "{}"
}
number! {
    /// One owner's tenure of a database. Each takeover raises it.
    Epoch(u64), "{}"
}
number! {
    /// Microseconds since 1970 in UTC.
    Timestamp(u64), "{}"
}
number! {
    /// A database's identity. Unlike its name, it is never used again.
    DatabaseId(u64), "{:016x}"
}
number! {
    /// Names one attempt to commit, so that its outcome can be asked for later.
    CommitId(u128), "{:032x}"
}

impl Version {
    /// The version that the next commit gets.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl std::str::FromStr for DatabaseId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16 && !text.starts_with('+'));
        id.map(Self).ok_or("a database's id is 16 hexadecimal digits")
    }
}

impl Epoch {
    /// The epoch of the next owner.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}
