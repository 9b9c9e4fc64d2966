//! Many page servers: what clients see while they fail, leave and join.

mod addresses;
mod bad_input;
mod cells;
mod clocks;
mod copies;
mod cut_off;
mod doctor;
mod erasure;
mod failover;
mod growth;
mod ledger;
mod leftovers;
mod lost_answers;
mod moves;
mod names;
mod overload;
mod own_etcd;
mod rack;
mod regions;
mod relays;
mod retirements;
mod settings;
mod slow_packs;
mod snapshots;
mod starting;
mod supervision;
mod tunnel;
mod waiting;
mod witnesses;

use std::thread;
use std::time::{Duration, Instant};

use pagefold_client::{Admin, Client, Settings};

fn admin(url: &str) -> Admin {
    Admin::new(Client::new(Settings::new(url)).unwrap())
}

/// A URI for a database. Connections with different `servers` share no socket, route or cache.
fn uri(name: &str, servers: &str) -> String {
    format!("file:{name}?vfs=pagefold&url={servers}")
}

/// Waits for something that should happen, for long enough that a loaded machine does not matter.
#[track_caller]
fn eventually(what: &str, mut happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !happened() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
