//! Servers whose clocks disagree.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::executor::block_on;
use pagefold_history::{Clock, SystemClock, Watermark};
use pagefold_tests::{Sql, binary, connect, output};

use crate::rack::Rack;
use crate::{eventually, uri};

fn command(rack: &Rack, arguments: &[&str]) -> String {
    output(Command::new(binary()).env("PAGEFOLD_URL", rack.address(0)).args(arguments))
}

#[test]
fn the_time_of_a_lost_commit_is_refused_though_its_owners_clock_was_behind_the_last_ones() {
    let mut rack = Rack::of(1);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    command(&rack, &["gc", "shop"]);
    rack.clock.seconds_passed.store(3600, SeqCst);
    eventually("a watermark ran ahead", || {
        let watermarks = block_on(Watermark::read_all(&*rack.packs)).unwrap();
        watermarks.values().flatten().any(|(watermark, _)| watermark.through > SystemClock.wall())
    });
    rack.clock = Arc::default();
    rack.add();
    rack.cable(0).cut.store(true, SeqCst);
    let db = connect(&uri("shop", rack.address(1))).unwrap();
    db.run("INSERT INTO t VALUES (1)");
    let time = db.text("PRAGMA pagefold_time");
    assert!(time.parse::<jiff::Timestamp>().unwrap() <= jiff::Timestamp::now(), "the wrong clock has spread");

    let mut new = Rack::of(0);
    new.packs = rack.packs.clone();
    new.add();
    command(&new, &["recover"]);
    // On a very slow machine the commit has been folded, and so is not lost.
    if let Ok(past) = connect(&format!("{}&at={time}", uri("shop", new.address(0)))) {
        assert_eq!(past.number("SELECT count(*) FROM t"), 1);
    }
    connect(&uri("shop", new.address(0))).unwrap().run("INSERT INTO t VALUES (2)");
}

#[test]
fn two_machines_overrule_a_third_whose_date_steps_just_after_its_start() {
    let mut rack = Rack::of(0);
    for machine in 1..=3 {
        (rack.host, rack.clock) = ([127, 0, 0, machine], Arc::default());
        rack.add();
    }
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    command(&rack, &["move", "shop", rack.address(2)]);
    let db = connect(&uri("shop", rack.address(2))).unwrap();
    rack.clock.seconds_ahead.store(400 * 86_400, SeqCst);
    db.run("INSERT INTO t VALUES (1)");
    let time: jiff::Timestamp = db.text("PRAGMA pagefold_time").parse().unwrap();
    assert!(time.as_second() <= jiff::Timestamp::now().as_second() + 60, "the commit is dated {time}");
}
