use std::fs;
use std::time::Duration;

use bytes::Bytes;
use pagefold_store::{CommitStore, Etcd, Op, Write};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::rig::{Rig, until};

const MEMBERS: [&str; 3] = ["etcd0", "etcd1", "etcd2"];
const KEYS: usize = 20;

fn store(rig: &Rig) -> Etcd {
    Etcd::new(&rig.plan.etcd_groups()[0]).unwrap()
}

async fn save(rig: &Rig, batch: &str) {
    let store = store(rig);
    for n in 0..KEYS {
        let ops = vec![Op::Put(format!("{batch}/{n}").into(), Bytes::new())];
        until(async || store.write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    }
}

async fn count(rig: &Rig, batch: &str) -> usize {
    let range = Bytes::from(format!("{batch}/"))..Bytes::from(format!("{batch}0"));
    until(async || store(rig).scan(range.clone(), usize::MAX).await).await.len()
}

/// Up to the moment when B and X return, with A paused.
async fn hard_case([a, b, x]: [&str; 3], old_disk: bool) -> Rig {
    let rig = Rig::start(true).await;
    save(&rig, "early").await;
    if old_disk {
        rig.back_up(b);
    }
    rig.signal(x, Signal::STOP);
    save(&rig, "late").await;
    rig.signal(a, Signal::STOP);
    rig.signal(b, Signal::STOP);
    rig.swap_disk(b);
    rig
}

#[tokio::test]
async fn left_alone_an_old_disk_erases_acknowledged_writes() {
    let [_, b, x] = MEMBERS;
    let rig = hard_case(MEMBERS, true).await;
    rig.lift_rule(b);
    rig.lift_rule(x);
    rig.crash(&[b, x]).await;
    assert_eq!(count(&rig, "late").await, 0);
}

#[tokio::test]
async fn a_read_from_before_ones_own_write_is_refused() {
    let [a, b, x] = MEMBERS;
    let rig = Rig::start(true).await;
    let writer = store(&rig);
    rig.back_up(b);
    rig.signal(x, Signal::STOP);
    let ops = vec![Op::Put("late".into(), Bytes::new())];
    until(async || writer.write(vec![Write { guards: Vec::new(), ops: ops.clone() }]).await).await;
    rig.signal(a, Signal::STOP);
    rig.signal(b, Signal::STOP);
    rig.swap_disk(b);
    rig.lift_rule(b);
    rig.lift_rule(x);
    rig.crash(&[b, x]).await;
    until(async || match writer.get("late".into()).await {
        Ok(stale) => panic!("it read {stale:?}"),
        Err(why) => why.to_string().contains("gone back").then_some(()).ok_or(why),
    })
    .await;
}

async fn the_hard_case_waits_and_loses_nothing(members @ [a, b, x]: [&str; 3], old_disk: bool) {
    let rig = hard_case(members, old_disk).await;
    rig.crash(&[b, x]).await;
    // Many times what an election takes.
    sleep(Duration::from_secs(5)).await;
    assert!(store(&rig).get("late/0".into()).await.is_err(), "it answered without the one member that knows");
    rig.signal(a, Signal::CONT);
    assert_eq!(count(&rig, "late").await, KEYS);
    rig.until_well().await;
    // Now B and X must know it too.
    rig.signal(a, Signal::STOP);
    assert_eq!(count(&rig, "late").await, KEYS);
}

#[tokio::test]
async fn an_old_disk_waits_for_the_member_that_knows() {
    the_hard_case_waits_and_loses_nothing(MEMBERS, true).await;
}

#[tokio::test]
async fn an_empty_disk_waits_for_the_member_that_knows() {
    the_hard_case_waits_and_loses_nothing(["etcd2", "etcd0", "etcd1"], false).await;
}

#[tokio::test]
async fn everything_restarts_by_itself_with_one_disk_old_and_one_behind() {
    let mut rig = hard_case(MEMBERS, true).await;
    rig.power_off().await;
    rig.power_on().await;
    assert_eq!(count(&rig, "late").await, KEYS);
    rig.until_well().await;
}

#[tokio::test]
async fn every_member_in_turn_can_return_old_empty_or_damaged() {
    let rig = Rig::start(true).await;
    for (round, member) in MEMBERS.into_iter().enumerate() {
        if round != 1 {
            rig.back_up(member);
        }
        save(&rig, member).await;
        rig.signal(member, Signal::STOP);
        rig.swap_disk(member);
        if round == 2 {
            fs::write(rig.path(member).join("member/snap/db"), [7; 65536]).unwrap();
        }
        rig.crash(&[member]).await;
        rig.until_well().await;
    }
    for member in MEMBERS {
        assert_eq!(count(&rig, member).await, KEYS);
    }
}

#[tokio::test]
async fn a_lost_majority_waits_for_an_operator_and_is_rebuilt_from_the_survivor() {
    let mut rig = Rig::start(true).await;
    save(&rig, "early").await;
    rig.until_well().await;
    rig.power_off().await;
    rig.swap_disk("etcd0");
    rig.swap_disk("etcd1");
    rig.power_on().await;
    rig.until_told("etcd0", "its disk is empty").await;
    rig.until_told("etcd2", "is catching up").await;
    fs::write(rig.path("etcd2.override"), "alone\n").unwrap();
    rig.crash(&["etcd2"]).await;
    rig.until_well().await;
    assert_eq!(count(&rig, "early").await, KEYS);
}

#[tokio::test]
async fn a_group_that_lost_every_disk_does_not_pretend_to_be_new() {
    let mut rig = Rig::start(true).await;
    rig.power_off().await;
    MEMBERS.into_iter().for_each(|member| rig.swap_disk(member));
    rig.power_on().await;
    for member in MEMBERS {
        rig.until_told(member, "all three disks").await;
    }
}
