//! What a server has done by the time that it takes clients.

use std::sync::atomic::Ordering::SeqCst;

use futures::FutureExt;
use pagefold_server::Options;
use pagefold_store::CommitStore;
use tokio::runtime::Builder;

use crate::rack::{Cable, Rack};

#[test]
fn a_new_clusters_first_server_completes_the_upgrade_though_the_store_fails_at_first() {
    let marker_after_start = |lost: u64| {
        // With no threads of its own, the server runs no further than its start.
        let mut rack = Rack::on(Builder::new_current_thread().enable_all().build().unwrap());
        rack.add_on(Cable { lost_markers: lost.into(), ..Cable::default() }, Options::default());
        assert_eq!(rack.cable(0).lost_markers.load(SeqCst), 0, "it did not try again");
        rack.store.get("group/release".into()).now_or_never().unwrap().unwrap().expect("there is no marker")
    };
    assert_eq!(marker_after_start(1), marker_after_start(0));
}
