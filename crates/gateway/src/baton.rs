//! The name by which a caller comes back to its stream.
//!
//! It also says where the caller stands. So any gateway can tell whether a stream that it does not have had a transaction.

use serde::de::{Deserializer, Error, IgnoredAny, MapAccess, Visitor};

/// What a caller takes its stream to have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Position {
    NoTransaction,
    Transaction,
    /// One that it has been told has failed, and that it has not ended.
    FailedTransaction,
}

impl Position {
    pub fn of(baton: &str) -> Self {
        match baton.as_bytes() {
            [b'n', ..] => Self::NoTransaction,
            [b'x', ..] => Self::FailedTransaction,
            _ => Self::Transaction,
        }
    }

    pub fn new_baton(self) -> String {
        let mut random = [0; 24];
        getrandom::fill(&mut random).expect("the system has random numbers");
        let mark = match self {
            Self::NoTransaction => 'n',
            Self::Transaction => 't',
            Self::FailedTransaction => 'x',
        };
        format!("{mark}{}", hex::encode(random))
    }
}

/// The baton in the start of a request that can't be read whole.
pub fn find(start: &[u8]) -> Option<String> {
    struct Finder<'a>(&'a mut Option<String>);
    impl<'de> Visitor<'de> for Finder<'_> {
        type Value = ();

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a request")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
            while fields.next_key::<String>()?.ok_or(A::Error::missing_field("baton"))? != "baton" {
                fields.next_value::<IgnoredAny>()?;
            }
            fields.next_value().map(|baton| *self.0 = baton)
        }
    }
    let mut baton = None;
    _ = serde_json::Deserializer::from_slice(start).deserialize_map(Finder(&mut baton));
    baton
}

#[test]
fn a_baton_is_found_in_a_request_that_is_cut_short() {
    assert_eq!(find(br#"{"baton": "t1", "batch": {"ste"#).as_deref(), Some("t1"));
    assert_eq!(find(br#"{"requests": [{"baton": "no"}], "baton": "t2"}"#).as_deref(), Some("t2"));
    for start in [&br#"{"baton": null, "#[..], br#"{"baton": "t"#, br#"{"requests": []}"#, b"[", b""] {
        assert_eq!(find(start), None);
    }
}
