use futures::future::try_join_all;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::admin::Listing;
use pagefold_store::Memory;

use super::*;
use crate::naming::catalog::Tally;
use crate::ownership::{OwnershipRecord, ReleaseRequest, Renewal, Standby};
use crate::peers::members::Member;

const V3: ProtocolVersion = ProtocolVersion::V3;
const V4: ProtocolVersion = ProtocolVersion::V4;

/// Checks the samples that version 2 wrote, and that it could not read them once they have been rewritten.
fn check_old<T: Serialize + DeserializeOwned>(kind: &str) {
    for value in pagefold_samples::check(2, kind, |value: &T| Format::BARE.encode(value), decode) {
        let rewritten = Format::CURRENT.encode(&value);
        assert!(postcard::from_bytes::<T>(&rewritten).is_err(), "an old server could read a {kind}");
        assert_eq!(Format::CURRENT.encode(&decode::<T>(&rewritten).unwrap()), rewritten);
    }
}

/// Checks the samples of a later release, each in that release's format.
fn check_tagged<T: Serialize + DeserializeOwned>(release: ProtocolVersion, kind: &str) {
    pagefold_samples::check(release.0, kind, |value: &T| Format::of(release).encode(value), decode);
}

#[test]
fn records_keep_their_bytes() {
    check_old::<Listing>("name");
    check_old::<DatabaseId>("sign");
    check_old::<Member>("member");
    check_old::<(u16, String)>("group");
    check_old::<Timestamp>("clock");
    check_old::<u16>("number");
    check_old::<OwnershipRecord>("deed");
    check_old::<u64>("lease");
    check_tagged::<Renewal>(V3, "lease");
    check_tagged::<Standby>(V3, "standby");
    check_tagged::<Member>(V3, "member");
    check_tagged::<Marker>(V3, "release");
    check_tagged::<OwnershipRecord>(V3, "deed");
    check_tagged::<(String, Timestamp)>(V3, "backup");
    check_tagged::<crate::admin::retirement::copy_notes::Note>(ProtocolVersion::V8, "copy-note");
    check_tagged::<Tally>(V3, "tally");
    check_tagged::<pagefold_protocol::audit::Action>(V3, "action");
    check_tagged::<crate::ownership::Letter>(ProtocolVersion::V5, "letter");
    check_tagged::<crate::ownership::Placed>(ProtocolVersion::V5, "placed");
    check_tagged::<Member>(V4, "member");
    check_tagged::<pagefold_history::Runtime>(ProtocolVersion::V8, "runtime");
    check_tagged::<Member>(ProtocolVersion::V5, "member");
    check_tagged::<crate::recovery::Suspension>(ProtocolVersion::V5, "suspension");
    check_tagged::<pagefold_format::proof::Digest>(V4, "actions-head");
    check_tagged::<Renewal>(V4, "lease");
    check_tagged::<ReleaseRequest>(V4, "release-request");
    check_tagged::<u64>(V4, "identity");
    check_tagged::<crate::provenance::identity::Runs>(ProtocolVersion::V5, "run");
    check_tagged::<String>(ProtocolVersion::V5, "folder");
    check_tagged::<crate::naming::catalog::Freed>(ProtocolVersion::V5, "unnamed");
    check_tagged::<u64>(ProtocolVersion::V5, "count");
    check_tagged::<crate::peers::members::cache::Cache>(ProtocolVersion::V6, "cache");
    check_tagged::<crate::admin::fullness::Samples>(ProtocolVersion::V5, "space");
    check_tagged::<crate::provenance::echoes::Echo>(ProtocolVersion::V5, "echo");
    check_tagged::<crate::provenance::seeding::Witnessed>(ProtocolVersion::V5, "witnessed");
    check_tagged::<pagefold_protocol::region::Attested>(ProtocolVersion::V7, "region-attested");
    check_tagged::<crate::ownership::roster::Roster>(ProtocolVersion::V7, "relays");
    check_tagged::<crate::ownership::Letter>(ProtocolVersion::V7, "letter");
    check_tagged::<crate::ownership::Letter>(ProtocolVersion::V8, "letter");
    check_tagged::<crate::region::Record>(ProtocolVersion::V5, "region");
    check_tagged::<crate::region::Record>(ProtocolVersion::V8, "region");
    check_tagged::<pagefold_protocol::region::terms::Issued>(ProtocolVersion::V8, "region-term");
    check_tagged::<crate::region::StoredTies>(ProtocolVersion::V6, "region-recovered");
    check_tagged::<Vec<String>>(ProtocolVersion::V5, "reached");
    pagefold_samples::check(4, "release", |marker: &Marker| MARKER_FORMAT.encode(marker), decode);
}

#[test]
fn either_release_reads_the_others_note_that_a_name_was_freed() {
    let freed: crate::naming::catalog::Freed = decode(&Format::of(V4).encode(&())).unwrap();
    assert_eq!(Format::BARE.encode(&freed), Format::BARE.encode(&None::<u64>));
    decode::<()>(&Format::of(V4).encode(&Some(7u64))).unwrap();
}

/// Two servers' views of one group.
fn two_servers() -> [Records; 2] {
    let store = Arc::new(Memory::default());
    [(); 2].map(|()| Records::new(store.clone(), Upgrade::default()))
}

fn lease(records: &Records, number: usize) -> Key<'_, u64> {
    Key::new(records, format!("lease/{number}"))
}

async fn format_of(key: Key<'_, u64>) -> Format {
    Format::split(&key.stored().await.unwrap().unwrap()).unwrap().0
}

#[tokio::test]
async fn an_old_format_is_written_until_the_marker_moves_and_never_after() {
    let [first, unaware] = two_servers();
    lease(&unaware, 0).set(Some(&1)).await.unwrap();
    assert_eq!(format_of(lease(&first, 0)).await, Format::BARE);

    for (number, release) in [(1, V3), (2, V4)] {
        first.mark(Marker::fencing(release)).await.unwrap();
        assert!(lease(&unaware, number).swap(None, Some(&1)).await.unwrap());
        assert_eq!(format_of(lease(&first, number)).await, Format::of(release));
        assert!(!unaware.upgrade.is_complete(release));
        first.mark(Marker::complete(release)).await.unwrap();
        unaware.learn_stage().await.unwrap();
    }
}

#[tokio::test]
async fn the_features_of_a_release_stay_on_while_the_next_is_rolled_out() {
    let [first, starting] = two_servers();
    let features = |records: &Records| [V3, V4].map(|release| records.upgrade.is_complete(release));
    first.mark(Marker::complete(V3)).await.unwrap();
    assert_eq!((features(&first), first.admits(V3)), ([true, false], true));

    first.mark(Marker::fencing(V4)).await.unwrap();
    starting.learn_stage().await.unwrap();
    assert_eq!((features(&starting), starting.admits(V3)), ([true, false], false));
    first.mark(Marker::complete(V4)).await.unwrap();
    assert_eq!(features(&first), [true, true]);
}

#[tokio::test]
async fn a_swap_compares_values_whatever_their_format() {
    let [first, unaware] = two_servers();
    try_join_all((0..2).map(async |number| lease(&first, number).set(Some(&1)).await)).await.unwrap();
    first.mark(Marker::fencing(V4)).await.unwrap();
    assert!(!lease(&first, 0).swap(Some(&9), Some(&2)).await.unwrap());
    assert!(lease(&first, 0).swap(Some(&1), Some(&2)).await.unwrap());

    first.rewrite_all(V4).await.unwrap();
    assert!(lease(&unaware, 1).swap(Some(&1), Some(&2)).await.unwrap());
    assert!(!lease(&unaware, 1).swap(Some(&1), Some(&3)).await.unwrap());
}

#[tokio::test]
async fn rewriting_reaches_every_record_and_keeps_its_value() {
    let ([records, _], count) = (two_servers(), 2 * REWRITES_IN_A_BATCH + 1);
    for number in 0..count {
        lease(&records, number).set(Some(&(number as u64))).await.unwrap();
    }
    records.rewrite_all(V4).await.unwrap();
    for number in 0..count {
        assert_eq!(format_of(lease(&records, number)).await, Format::of(V4));
        assert_eq!(lease(&records, number).get().await.unwrap(), Some(number as u64));
    }
}

#[tokio::test]
async fn a_slow_server_does_not_take_the_marker_back() {
    let [first, slow] = two_servers();
    first.mark(Marker::complete(V4)).await.unwrap();
    slow.mark(Marker::fencing(V4)).await.unwrap();
    slow.learn_stage().await.unwrap();
    assert!(slow.upgrade.is_complete(V4));
}

#[tokio::test]
async fn a_later_release_shuts_this_one_out() {
    let [records, _] = two_servers();
    let marker = Marker::fencing(ProtocolVersion(ProtocolVersion::CURRENT.0 + 1));
    Key::new(&records, MARKER.into()).set(Some(&marker)).await.unwrap();
    assert!(records.learn_stage().await.unwrap_err().to_string().contains("upgrade this server"));
}
