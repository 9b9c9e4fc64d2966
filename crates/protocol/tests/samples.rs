//! Every version's messages keep their bytes. `crates/samples` says how to add one.

use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::{ProtocolVersion, Request, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;

const VERSIONS: [ProtocolVersion; 4] =
    [ProtocolVersion::V2, ProtocolVersion::V3, ProtocolVersion::V4, ProtocolVersion::V5];

fn frames<T: Serialize + DeserializeOwned>(version: u8, kind: &str) -> Vec<T> {
    let decode = |bytes: &[u8]| {
        let mut decoder = Decoder::default();
        decoder.extend(&[&frame::GREETING[..], bytes].concat());
        decoder.frame().map(|frame| frame.expect("a sample is a whole frame").message)
    };
    pagefold_samples::check(version, kind, |message| frame::encode(7, message).unwrap(), decode)
}

#[test]
fn requests_keep_their_bytes_and_know_their_version() {
    for version in VERSIONS {
        for request in frames::<Request>(version.0, "request") {
            assert_eq!(request.since(), version, "{request:?}");
        }
    }
}

#[test]
fn responses_keep_their_bytes_and_know_their_version() {
    for version in VERSIONS {
        for response in frames::<Response>(version.0, "response") {
            let since = response.as_ref().map_or_else(|refusal| refusal.since(), |answer| answer.since());
            assert_eq!(since, version, "{response:?}");
        }
    }
}

#[test]
fn every_refusal_can_be_told_to_an_old_client() {
    let responses = VERSIONS.into_iter().flat_map(|version| frames::<Response>(version.0, "response"));
    for refusal in responses.filter_map(Result::err) {
        assert_eq!(refusal.for_version(ProtocolVersion::V2).since(), ProtocolVersion::V2);
    }
}

#[test]
fn the_greeting_keeps_its_bytes() {
    assert_eq!(&frame::GREETING, b"pagefold\x02\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x05");
}
