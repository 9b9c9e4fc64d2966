//! Short rounds against a real cluster. `scripts/broken-builds` shows that they fail when they should.

use std::process::Command;

fn play(arguments: &[&str]) {
    let folder = tempfile::tempdir().unwrap();
    let round = Command::new(env!("CARGO_BIN_EXE_pagefold-audit"))
        .args(["run", "--unprivileged", "--seed=1", "--clients=8"])
        .args(arguments)
        .arg("--build")
        .arg(pagefold_tests::binary().parent().unwrap())
        .arg("--out")
        .arg(folder.path())
        .args(["--", "--packs"])
        .arg(folder.path().join("cluster/packs"))
        .output()
        .unwrap();
    let (faults, report) = (String::from_utf8_lossy(&round.stderr), String::from_utf8_lossy(&round.stdout));
    assert!(round.status.success(), "{faults}\n{report}\nThe record is in {}", folder.keep().display());
}

#[test]
fn every_promise_is_kept_while_servers_clients_and_etcd_members_are_killed_and_paused() {
    let faults = "Server:Kill,Server:Pause,Clients:Kill,Clients:Pause,Leader:Kill,Leader:Pause,Follower:Kill";
    play(&["--seconds=45", "--no-features", "--sql-clients=0", "--only", faults]);
}

#[test]
fn careless_clients_of_rich_schemas_lose_nothing_through_outages_and_damaged_disks() {
    let faults = [
        "AllServers:Outage(700)",
        "AllServers:Outage(1200)",
        "AllServers:Outage(1500)",
        "AllEtcd:Outage(3500)",
        "Server:Kill",
        "Clients:Kill",
        "Server:DamagedDisk",
        "Leader:DamagedInCrash",
    ];
    play(&["--seconds=55", "--no-features", "--sql-clients=28", "--only", &faults.join(",")]);
}
