//! Recoveries that get only part of the way, or overlap.

use rustix::process::{Pid, Signal, kill_process};

use crate::*;

#[test]
fn a_query_of_all_databases_fails_while_only_some_have_come_back() {
    let (old, new) = (Pagefold::serve(), Pagefold::serve());
    for name in ["a", "b"] {
        shell(&old, name, "CREATE TABLE t AS SELECT 1 AS x").unwrap();
    }
    let backup = old.path("backup");
    old.command(&["backup", "--to", text(&backup)]);
    let (packs, away) = (backup.join(id_of(&old, "b")), old.path("away"));
    fs::rename(&packs, &away).unwrap();
    assert_eq!(Vec::from_iter(try_to_recover(&new, &["--from", text(&backup)]).times.keys()), ["a"]);
    complaint(&new, &["query", "*", "SELECT x FROM t"]);
    assert_eq!(shell(&new, "b", "CREATE TABLE t(x)"), None);

    fs::rename(&away, &packs).unwrap();
    recover(&new, &["--from", text(&backup)]);
    assert_eq!(json(&new, &["query", "*", "SELECT x FROM t"]).as_array().unwrap().len(), 2);
}

#[test]
fn a_paused_recovery_keeps_its_lock_when_another_ends_and_stops_once_it_has_lost_it() {
    let mut old = Pagefold::serve();
    shell(&old, "shop", "CREATE TABLE t AS SELECT 1").unwrap();
    old.command(&["gc", "shop"]);
    old.stop();
    let [first, second] = [(); 2].map(|()| serve_on(&packs_of(&old)));
    // Each then waits 10 s for the old cluster to hear of it.
    let announce = |server: &Pagefold| {
        let count = || files(&packs_of(&old).join("recoveries")).len();
        let (before, run) = (count(), server.client(binary()).args(["recover", ACCEPT]).spawn().unwrap());
        eventually("it announced its fences", || count() > before);
        run
    };
    let mut paused = announce(&first);
    kill_process(Pid::from_child(&paused), Signal::STOP).unwrap();
    attempt(&first, &["recover", "--only", "nothing"]);
    let (is_done, printed) = attempt(&second, &["recover", ACCEPT]);
    sleep(Duration::from_secs(22));
    let rival = (!is_done).then(|| announce(&second));
    kill_process(Pid::from_child(&paused), Signal::CONT).unwrap();
    let has_gone_on = paused.wait().unwrap().success();
    assert!(printed.contains("another cluster is recovering"), "{printed}");
    assert!(rival.unwrap().wait().unwrap().success() && !has_gone_on);
    assert_eq!(shell(&second, "shop", "SELECT * FROM t").unwrap(), "1");
}
