use futures::future::try_join_all;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::admin::Listing;
use pagefold_store::Memory;

use super::*;
use crate::catalog::Tally;
use crate::members::Member;
use crate::ownership::{Deed, Renewal, Standby};

/// Checks the samples that version 2 wrote, and that it could not read them once they have been rewritten.
fn check_old<T: Serialize + DeserializeOwned>(kind: &str) {
    for value in pagefold_samples::check(2, kind, |value: &T| Format::Bare.encode(value), decode) {
        let rewritten = Format::Tagged.encode(&value);
        assert!(postcard::from_bytes::<T>(&rewritten).is_err(), "an old server could read a {kind}");
        assert_eq!(Format::Tagged.encode(&decode::<T>(&rewritten).unwrap()), rewritten);
    }
}

fn check_new<T: Serialize + DeserializeOwned>(kind: &str) {
    pagefold_samples::check(3, kind, |value: &T| Format::Tagged.encode(value), decode);
}

#[test]
fn records_keep_their_bytes() {
    check_old::<Listing>("name");
    check_old::<DatabaseId>("sign");
    check_old::<Member>("member");
    check_old::<(u16, String)>("group");
    check_old::<Timestamp>("clock");
    check_old::<u16>("number");
    check_old::<Deed>("deed");
    check_old::<u64>("lease");
    check_new::<Renewal>("lease");
    check_new::<Standby>("standby");
    check_new::<Member>("member");
    check_new::<Marker>("release");
    check_new::<Deed>("deed");
    check_new::<(String, Timestamp)>("backup");
    check_new::<Tally>("tally");
    check_new::<pagefold_protocol::audit::Action>("action");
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
async fn the_old_format_is_written_until_the_marker_is_put_and_never_after() {
    let [first, unaware] = two_servers();
    lease(&unaware, 0).set(Some(&1)).await.unwrap();
    assert_eq!(format_of(lease(&first, 0)).await, Format::Bare);

    first.mark(Stage::Fencing).await.unwrap();
    assert!(lease(&unaware, 1).swap(None, Some(&1)).await.unwrap());
    assert_eq!(format_of(lease(&first, 1)).await, Format::Tagged);
    assert!(!unaware.upgrade.is_complete());
}

#[tokio::test]
async fn a_swap_compares_values_whatever_their_format() {
    let [first, unaware] = two_servers();
    try_join_all((0..2).map(async |number| lease(&first, number).set(Some(&1)).await)).await.unwrap();
    first.mark(Stage::Fencing).await.unwrap();
    assert!(!lease(&first, 0).swap(Some(&9), Some(&2)).await.unwrap());
    assert!(lease(&first, 0).swap(Some(&1), Some(&2)).await.unwrap());

    first.rewrite_all().await.unwrap();
    assert!(lease(&unaware, 1).swap(Some(&1), Some(&2)).await.unwrap());
    assert!(!lease(&unaware, 1).swap(Some(&1), Some(&3)).await.unwrap());
}

#[tokio::test]
async fn rewriting_reaches_every_record_and_keeps_its_value() {
    let ([records, _], count) = (two_servers(), 2 * REWRITES_IN_A_BATCH + 1);
    for number in 0..count {
        lease(&records, number).set(Some(&(number as u64))).await.unwrap();
    }
    records.rewrite_all().await.unwrap();
    for number in 0..count {
        assert_eq!(format_of(lease(&records, number)).await, Format::Tagged);
        assert_eq!(lease(&records, number).get().await.unwrap(), Some(number as u64));
    }
}

#[tokio::test]
async fn a_slow_server_does_not_take_the_marker_back() {
    let [first, slow] = two_servers();
    first.mark(Stage::Complete).await.unwrap();
    slow.mark(Stage::Fencing).await.unwrap();
    slow.learn_stage().await.unwrap();
    assert!(slow.upgrade.is_complete());
}

#[tokio::test]
async fn a_later_release_shuts_this_one_out() {
    let [records, _] = two_servers();
    let marker = Marker { version: ProtocolVersion(ProtocolVersion::CURRENT.0 + 1), stage: Stage::Fencing };
    Key::new(&records, MARKER.into()).set(Some(&marker)).await.unwrap();
    assert!(records.learn_stage().await.unwrap_err().to_string().contains("upgrade this server"));
}
