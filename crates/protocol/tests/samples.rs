//! Every version's messages keep their bytes. `crates/samples` says how to add one.

use pagefold_format::tree;
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde::de::value::{Error, StrDeserializer};

const VERSIONS: [ProtocolVersion; 7] = [
    ProtocolVersion::V2,
    ProtocolVersion::V3,
    ProtocolVersion::V4,
    ProtocolVersion::V5,
    ProtocolVersion::V6,
    ProtocolVersion::V7,
    ProtocolVersion::V8,
];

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
            assert_eq!(request.since(), version.max(ProtocolVersion::OLDEST), "{request:?}");
        }
    }
}

#[test]
fn responses_keep_their_bytes_and_know_their_version() {
    for version in VERSIONS {
        for response in frames::<Response>(version.0, "response") {
            let since = response.as_ref().map_or_else(|refusal| refusal.since(), |answer| answer.since());
            assert_eq!(since, version.max(ProtocolVersion::OLDEST), "{response:?}");
        }
    }
}

/// The variants of an enum that follow `last`.
fn variants_after<T: DeserializeOwned>(last: &str) -> Vec<String> {
    // serde lists them all when it meets one that it does not know.
    let complaint = T::deserialize(StrDeserializer::<Error>::new("?")).err().unwrap().to_string();
    let all = Vec::from_iter(complaint.split('`').skip(3).step_by(2).map(String::from));
    all[all.iter().position(|name| name == last).expect(&complaint) + 1..].into()
}

/// The tests above then see to it that `version.rs` lists it.
#[test]
fn every_variant_that_version_7_lacks_has_a_sample() {
    let samples = ["request", "response"].map(|kind| pagefold_samples::text(8, kind)).concat();
    let new = [
        variants_after::<Request>("CompareVia"),
        variants_after::<pagefold_protocol::Change>("Cluster"),
        variants_after::<Answer>("Relays"),
        variants_after::<Refusal>("Detached"),
        variants_after::<Crowding>("Log"),
        variants_after::<At>("Version"),
        variants_after::<Setting>("SecureDelete"),
        variants_after::<Ids>("Ordered"),
        variants_after::<Validation>("Columns"),
        variants_after::<transaction::Request>("StageFrees"),
        variants_after::<transaction::Answer>("Expired"),
        variants_after::<transaction::AbortReason>("WrongIds"),
        variants_after::<transaction::Want>("Protection"),
        variants_after::<transaction::HeldLock>("Endable"),
        variants_after::<protection::Indexing>("Finishing"),
        variants_after::<conditions::Base>("InUse"),
        variants_after::<identity::Comparison>("Diverged"),
        variants_after::<rows::AllocationKind>("Ordered"),
        variants_after::<rows::LockMode>("Speculative"),
        variants_after::<rows::MaxRowid>("AtMost"),
        variants_after::<tree::Action>("Merge"),
        variants_after::<tree::Projection>("Columns"),
        variants_after::<admin::Cluster>("Relays"),
        variants_after::<admin::Manage>("Locks"),
        variants_after::<admin::Answer>("Locks"),
        variants_after::<admin::Destination>("Candidate"),
        variants_after::<audit::Inquiry>("Gaps"),
        variants_after::<audit::Finding>("Gaps"),
        variants_after::<audit::LogPart>("Damaged"),
        variants_after::<audit::Outcome>("Refused"),
        variants_after::<audit::Bookmark>("Archived"),
        variants_after::<feed::Start>("After"),
        variants_after::<feed::Break>("Replaced"),
        variants_after::<feed::Touched>("Sent"),
        variants_after::<feed::Content>("Delta"),
        variants_after::<storage::Request>("ForgetStoppedServers"),
        variants_after::<storage::Retirement>("Reopen"),
        variants_after::<region::Request>("Farewell"),
        variants_after::<region::Answer>("Attested"),
        variants_after::<region::Change>("ForgetFollower"),
        variants_after::<region::Step>("Fork"),
        variants_after::<region::Promotion>("Partial"),
        variants_after::<locks::Request>("SetIdleLimit"),
        variants_after::<recovery::Dropped>("Clear"),
        variants_after::<recovery::Request>("IsExpected"),
        variants_after::<recovery::Answer>("Expected"),
        variants_after::<recovery::State>("Recovering"),
        variants_after::<recovery::Condition>("Destroyed"),
    ];
    for variant in new.concat() {
        assert!(samples.contains(&format!("\"{variant}\"")), "crates/samples/version-8 has no {variant}");
    }
}

#[test]
fn the_greeting_keeps_its_bytes() {
    assert_eq!(&frame::GREETING, b"pagefold\x02\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x08");
}
