//! One etcd group loses its three disks, in a cluster that goes on running.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use pagefold_format::DatabaseId;
use pagefold_history::Watermark;
use pagefold_store::{Cells, CommitStore, Etcd, Op, Write};
use pagefold_tests::{Pagefold, Sql, binary, connect, output};
use rustix::process::{Pid, Signal, kill_process};

use crate::record::Record;
use crate::*;

const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

pub fn cluster(folder: &tempfile::TempDir) -> Pagefold {
    Pagefold::cluster(&["--servers", "2", "--groups", "2", "--packs", text(folder.path())])
}

/// Kills a group's members, and has `change` do something to each one's disk before any can start again.
fn change_disks(pagefold: &Pagefold, group: usize, change: impl Fn(&PathBuf)) {
    let members: Vec<_> = pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd").collect();
    pagefold.signal(Signal::STOP);
    for member in &members[3 * group..][..3] {
        let _ = kill_process(Pid::from_raw(member["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL);
        change(&PathBuf::from(member["data"].as_str().unwrap()));
    }
    pagefold.signal(Signal::CONT);
}

fn put_away(disk: &PathBuf) {
    fs::rename(disk, disk.with_extension("away")).unwrap();
}

fn lose_a_group_under_load(group: usize) -> (tempfile::TempDir, Pagefold, Record, Vec<&'static str>) {
    let folder = tempfile::tempdir().unwrap();
    let pagefold = cluster(&folder);
    let record = Record::new(&pagefold, &NAMES);
    let (lost, spared): (Vec<_>, Vec<_>) =
        NAMES.iter().partition(|it| json(&pagefold, &["info", it])["group"] == group);
    assert!(!lost.is_empty() && !spared.is_empty());
    let (times, folded) = record.under_load(&pagefold.url, || {
        let folded = now();
        record.progress();
        NAMES.iter().for_each(|name| _ = pagefold.command(&["gc", name]));
        record.progress();
        change_disks(&pagefold, group, put_away);
        (recover(&pagefold, &[]), folded)
    });
    assert!(times.keys().eq(&lost));
    assert_eq!(names(&pagefold, &[]), NAMES);
    for name in &lost {
        assert!(times[*name] >= folded);
        record.check(&pagefold, name, "", &times[*name]);
    }
    for name in spared {
        record.check(&pagefold, name, "", &now());
    }
    eventually("all was well", || pagefold.client(binary()).arg("status").output().unwrap().status.success());
    (folder, pagefold, record, lost)
}

#[test]
fn the_group_with_the_catalog_is_recovered_and_the_others_lose_nothing() {
    let (_folder, pagefold, ..) = lose_a_group_under_load(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let member = pagefold.nodes().into_iter().find(|node| node["role"] == "etcd").unwrap();
    let url = format!("http://{}", member["address"].as_str().unwrap());
    let marker = || runtime.block_on(async { Etcd::new(&url).unwrap().get("group/release".into()).await });
    eventually("the new group said that the cluster is upgraded", || matches!(marker(), Ok(Some(_))));
    pagefold.open("new").run("CREATE TABLE t(x)");
}

#[test]
fn another_group_is_recovered_and_its_old_disks_are_not_believed_when_they_return() {
    let (_folder, pagefold, record, lost) = lose_a_group_under_load(1);
    NAMES.iter().for_each(|name| _ = pagefold.command(&["gc", name]));
    change_disks(&pagefold, 1, |disk| {
        fs::remove_dir_all(disk).unwrap();
        fs::rename(disk.with_extension("away"), disk).unwrap();
    });
    let times = recover(&pagefold, &[]);
    for name in lost {
        assert!(times[name] >= record.of(name).pop().unwrap().time);
        record.check(&pagefold, name, "", &times[name]);
    }
}

#[test]
fn a_commit_store_that_was_replaced_or_has_gone_back_serves_nothing_until_it_is_recovered() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    let (commits, copy) = (pagefold.data().join("commits"), pagefold.path("copy"));
    record.add(&pagefold, "shop");
    pagefold.stop();
    output(Command::new("cp").arg("-a").args([&commits, &copy]));
    pagefold.start();

    // The second time, the copy is of a store that a recovery has replaced.
    for reason in ["has gone back", "pagefold recover"] {
        record.add(&pagefold, "shop");
        pagefold.stop();
        output(Command::new("rm").arg("-r").arg(&commits));
        output(Command::new("cp").arg("-a").args([&copy, &commits]));
        pagefold.start();
        assert!(
            connect(&pagefold.uri("shop")).and_then(|db| db.execute_batch("SELECT * FROM ledger")).is_err()
        );
        assert!(complaint(&pagefold, &["export", "shop", "file"]).contains(reason));
        let times = recover(&pagefold, &[]);
        assert!(times["shop"] >= record.of("shop").pop().unwrap().time);
        record.check(&pagefold, "shop", "", &times["shop"]);
    }
}

/// Puts the commit store back to where it was before `work`, and leaves the packs as they are.
fn go_back_to_before(pagefold: &mut Pagefold, work: impl FnOnce(&Pagefold)) {
    let (copy, commits) = (copy_disk(pagefold), pagefold.data().join("commits"));
    work(pagefold);
    pagefold.stop();
    output(Command::new("rm").arg("-r").arg(&commits));
    output(Command::new("cp").arg("-a").args([&copy.path().join("commits"), &commits]));
    pagefold.start();
}

#[test]
fn a_commit_store_that_has_gone_back_to_before_a_fork_does_not_collect_its_packs() {
    let mut pagefold = Pagefold::serve();
    shell(&pagefold, "shop", "CREATE TABLE t AS SELECT 7 AS x").unwrap();
    pagefold.command(&["gc", "shop"]);
    go_back_to_before(&mut pagefold, |pagefold| _ = pagefold.command(&["fork", "shop", "trial"]));
    assert!(complaint(&pagefold, &["gc", "shop"]).contains("has gone back"));
    attempt(&pagefold, &["drop", "shop", "--forever", "--yes"]);
    recover(&pagefold, &[]);
    assert_eq!(shell(&pagefold, "trial", "SELECT x FROM t").unwrap(), "7");
}

#[test]
fn a_recovery_frees_the_names_that_were_dropped_after_the_state_that_a_commit_store_has_gone_back_to() {
    let mut pagefold = Pagefold::serve();
    let create = |pagefold: &Pagefold, name, x| {
        shell(pagefold, name, &format!("CREATE TABLE t AS SELECT {x} AS x")).unwrap();
        pagefold.command(&["gc", name]);
    };
    ["gone", "again"].into_iter().for_each(|name| create(&pagefold, name, 1));
    go_back_to_before(&mut pagefold, |pagefold| {
        pagefold.command(&["drop", "gone", "--forever", "--yes"]);
        pagefold.command(&["drop", "again"]);
        create(pagefold, "again", 2);
    });
    pagefold.command(&["recover", "--yes"]);
    assert_eq!(names(&pagefold, &[]), ["again"]);
    assert_eq!(shell(&pagefold, "again", "SELECT x FROM t").unwrap(), "2");
    create(&pagefold, "gone", 3);
}

#[tokio::test]
async fn a_cells_bucket_has_the_watermarks_of_its_own_databases_whichever_server_owns_them() {
    let folder = tempfile::tempdir().unwrap();
    let cells = ["first", "second"].map(|name| folder.path().join(name));
    let from_first =
        Cells::open(&cells.each_ref().map(|cell| text(cell)).join("\n"), 0, Default::default()).unwrap();
    let (id, version, through) = (DatabaseId(1 << 48 | 7), Default::default(), Default::default());
    let watermark = Watermark { id, name: "shop".into(), version, through, sequence: 1 };
    Watermark::store(&*from_first, 1, &[watermark]).await.unwrap();
    assert!(Watermark::read_all(&*from_first).await.unwrap().contains_key(&id));
    assert_eq!(cells.map(|cell| files(&cell).len()), [0, 1]);
}

#[test]
fn databases_that_shared_packs_and_come_back_in_different_groups_outlive_each_other() {
    let (source, folder) = (Pagefold::serve(), tempfile::tempdir().unwrap());
    let [old, backup] = ["old", "backup"].map(|name| source.path(name));
    let shops: Vec<_> = (10..26).map(|number| format!("shop{number}")).collect();
    shops.iter().for_each(|name| source.open(name).run("CREATE TABLE t(x)"));
    source.command(&["backup", "--to", text(&old)]);
    for name in &shops {
        source.open(name).run("INSERT INTO t VALUES (1)");
        source.command(&["fork", name, &format!("{name}-trial")]);
    }
    source.command(&["backup", "--to", text(&backup)]);

    let pagefold = cluster(&folder);
    recover(&pagefold, &["--from", text(&old)]);
    let histories = offered(&complaint(&pagefold, &["recover", "--from", text(&backup), "--dry-run"]));
    let choices = histories.iter().flat_map(|history| ["--history", history]);
    let back = recover(&pagefold, &["--from", text(&backup)].into_iter().chain(choices).collect::<Vec<_>>());
    for shop in &shops {
        let mut pair: Vec<_> = back.keys().filter(|name| name.starts_with(shop)).collect();
        pair.sort_by_key(|name| !folder.path().join(id_of(&pagefold, name)).exists());
        pagefold.command(&["drop", pair[0], "--forever", "--yes"]);
        pagefold.command(&["verify", pair[1]]);
    }
}

#[test]
fn a_group_that_is_down_keeps_no_other_from_being_backed_up_or_undropped() {
    let folder = tempfile::tempdir().unwrap();
    let pagefold = cluster(&folder);
    let (record, backup) = (Record::new(&pagefold, &NAMES), pagefold.path("backup"));
    let spared: Vec<_> =
        NAMES.into_iter().filter(|it| json(&pagefold, &["info", it])["group"] == 0).collect();
    let last = record.add(&pagefold, spared[0]);
    pagefold.command(&["fork", spared[0], "trial"]);
    pagefold.command(&["drop", "trial"]);
    change_disks(&pagefold, 1, put_away);
    std::thread::scope(|scope| {
        scope.spawn(|| pagefold.command(&["undrop", "trial"]));
        assert!(
            complaint(&pagefold, &["backup", "--to", text(&backup)]).contains("group 1 is not backed up")
        );
    });
    let new = Pagefold::serve();
    recover(&new, &["--from", text(&backup), "--only", spared[0]]);
    record.check(&new, spared[0], "", &last.time);
}

/// A further server, for which the second group is in a cell of its own, and the first group's URL.
fn server_of_two_cells(pagefold: &Pagefold, folder: &tempfile::TempDir) -> (Pagefold, String) {
    let members: Vec<_> = pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd").collect();
    let [first, second] = [0, 3].map(|n| format!("http://{}", members[n]["address"].as_str().unwrap()));
    let cells = format!("{}\n{}", text(folder.path()), text(&pagefold.path("second")));
    (Pagefold::serve_with(&["--etcd", &first, "--etcd", &second, "--packs", &cells]), first)
}

#[test]
fn the_cluster_stays_upgraded_though_a_group_has_lost_the_marker() {
    const MARKER: &str = "group/release";
    let (folder, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (pagefold, _entered) = (cluster(&folder), runtime.enter());
    let members: Vec<_> = pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd").collect();
    let urls = [0, 3].map(|first| {
        let url = |member: &serde_json::Value| format!("http://{}", member["address"].as_str().unwrap());
        members[first..][..3].iter().map(url).collect::<Vec<_>>().join(",")
    });
    let stores = urls.each_ref().map(|urls| Etcd::new(urls).unwrap());
    let is_marked = |group: usize| matches!(runtime.block_on(stores[group].get(MARKER.into())), Ok(Some(_)));
    let lose_marker = |group: usize| {
        let write = || Write {
            guards: Vec::new(),
            ops: vec![Op::Delete(MARKER.into()..format!("{MARKER}0").into())],
        };
        eventually("it was removed", || runtime.block_on(stores[group].write(vec![write()])).is_ok());
    };
    NAMES.iter().for_each(|name| pagefold.open(name).run("CREATE TABLE t(x)"));

    lose_marker(0);
    let started =
        Pagefold::serve_with(&["--etcd", &urls[0], "--etcd", &urls[1], "--packs", text(folder.path())]);
    started.command(&["backup", "--to", text(&pagefold.path("backup"))]);

    // Servers that have kept running put it back before a group gets a database.
    lose_marker(1);
    let mut numbers = 0..;
    eventually("both groups had the marker", || {
        pagefold.open(&format!("new{}", numbers.next().unwrap())).run("CREATE TABLE t(x)");
        is_marked(0) && is_marked(1)
    });
}

#[test]
fn status_fails_while_another_cell_cannot_store_packs() {
    let folder = tempfile::tempdir().unwrap();
    let pagefold = cluster(&folder);
    fs::write(pagefold.path("second"), "").unwrap();
    let (server, _) = server_of_two_cells(&pagefold, &folder);
    assert!(complaint(&server, &["status"]).contains("packs"));
}

#[test]
fn a_backup_through_a_server_that_has_not_heard_of_a_cell_says_what_it_lacks() {
    let folder = tempfile::tempdir().unwrap();
    let pagefold = cluster(&folder);
    let (_knowing, first) = server_of_two_cells(&pagefold, &folder);
    let unaware = Pagefold::serve_with(&["--etcd", &first, "--packs", text(folder.path())]);
    let backup = pagefold.path("backup");
    assert!(complaint(&unaware, &["backup", "--to", text(&backup)]).contains("group 1 is not backed up"));
}

#[test]
fn a_cell_that_is_down_keeps_no_other_from_being_listed_backed_up_or_recovered() {
    let folder = tempfile::tempdir().unwrap();
    let pagefold = cluster(&folder);
    let (record, [backup, first]) =
        (Record::new(&pagefold, &NAMES), ["backup", "first"].map(|it| pagefold.path(it)));
    let spared = NAMES.into_iter().find(|it| json(&pagefold, &["info", it])["group"] == 0).unwrap();
    record.add(&pagefold, spared);
    for fork in ["dropped", "gone"] {
        pagefold.command(&["fork", spared, fork]);
    }
    pagefold.command(&["backup", "--to", text(&backup)]);
    pagefold.command(&["drop", "dropped"]);
    pagefold.command(&["drop", "gone", "--forever", "--yes"]);
    fs::write(pagefold.path("second"), "").unwrap();
    let (server, _) = server_of_two_cells(&pagefold, &folder);
    change_disks(&pagefold, 1, put_away);

    // Each waits out its timeout several times.
    let run =
        |arguments: &[&str]| server.client(binary()).env("PAGEFOLD_TIMEOUT", "10").args(arguments).output();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let listed = run(&["list", "--dropped", "--json"]).unwrap();
            assert!(!listed.status.success());
            assert_eq!(serde_json::from_slice::<Value>(&listed.stdout).unwrap()[0]["name"], "dropped");
        });
        scope.spawn(|| assert!(!run(&["backup", "--to", text(&first)]).unwrap().status.success()));
        let recovery = run(&["recover", "--from", text(&backup), "--only", "gone"]).unwrap();
        assert!(recovery.status.success(), "{recovery:?}");
        assert!(String::from_utf8_lossy(&recovery.stdout).contains("Recovered 1 database"));
        // It was dropped when it was lost.
        let undrop = run(&["undrop", "gone"]).unwrap();
        assert!(undrop.status.success(), "{undrop:?}");
        assert_eq!(server.open("gone").number("SELECT count(filling) FROM ledger"), 1);
    });
    assert!(!packs_in(&first.join(id_of(&pagefold, spared))).is_empty());
}

#[test]
fn a_damaged_name_does_not_stop_the_creation_of_others() {
    let folder = tempfile::tempdir().unwrap();
    let mut pagefold =
        Pagefold::cluster(&["--servers", "1", "--groups", "1", "--packs", text(folder.path())]);
    for name in ["shop", "other"] {
        try_shell(&pagefold, name, "CREATE TABLE t(x)").unwrap();
        pagefold.command(&["gc", name]);
    }
    let member = pagefold.nodes().into_iter().find(|node| node["role"] == "etcd").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let etcd = Etcd::new(&format!("http://{}", member["address"].as_str().unwrap())).unwrap();
        let mut record = etcd.get("name/other".into()).await.unwrap().unwrap().to_vec();
        *record.last_mut().unwrap() ^= 1;
        let ops = vec![Op::Put("name/other".into(), record.into())];
        etcd.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    });
    pagefold.stop();
    pagefold.start();
    try_shell(&pagefold, "new", "CREATE TABLE t(x)").unwrap();
    pagefold.command(&["fork", "shop", "trial"]);
    assert_eq!(shell(&pagefold, "other", "CREATE TABLE u(x)"), None);
}

#[test]
fn a_recovery_frees_the_names_that_an_old_catalog_has_for_another_groups_dropped_databases() {
    let (folder, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (pagefold, _entered) = (cluster(&folder), runtime.enter());
    Record::new(&pagefold, &NAMES);
    let member = pagefold.nodes().into_iter().find(|node| node["role"] == "etcd").unwrap();
    let first = Etcd::new(&format!("http://{}", member["address"].as_str().unwrap())).unwrap();
    let catalog = runtime.block_on(first.scan("name/".into().."name0".into(), 100)).unwrap();
    let (dropped, kept): (Vec<&str>, Vec<&str>) =
        NAMES.iter().partition(|it| json(&pagefold, &["info", it])["group"] == 1);
    pagefold.command(&["drop", dropped[0]]);
    dropped[1..].iter().for_each(|name| _ = pagefold.command(&["drop", name, "--forever", "--yes"]));

    let mut ops = vec![Op::Delete("unnamed/".into().."unnamed0".into())];
    ops.extend(catalog.into_iter().map(|(key, value)| Op::Put(key, value)));
    let write = || Write { guards: Vec::new(), ops: ops.clone() };
    eventually("the catalog went back", || runtime.block_on(first.write(vec![write()])).is_ok());
    pagefold.command(&["recover", "--yes"]);
    assert_eq!(names(&pagefold, &[]), kept);
    assert_eq!(names(&pagefold, &["--dropped"]), dropped[..1]);
    pagefold.command(&["undrop", dropped[0]]);
}
