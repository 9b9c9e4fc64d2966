//! A commit that all three etcd members have lost comes back from a store that one of them had before.

use bytes::Bytes;
use futures::future::join_all;
use pagefold_store::{CommitStore, Etcd, Op, Write};
use pagefold_tests::{Sql, connect};
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

fn node(pagefold: &Pagefold, name: &str) -> Value {
    pagefold.nodes().into_iter().find(|node| node["name"] == name).unwrap()
}

fn signal(pagefold: &Pagefold, name: &str, signal: Signal) {
    kill_process(Pid::from_raw(node(pagefold, name)["pid"].as_i64().unwrap() as i32).unwrap(), signal)
        .unwrap();
}

async fn write(group: &Etcd, op: Op) {
    for _ in 0..100 {
        if group.write(vec![Write { guards: Vec::new(), ops: vec![op.clone()] }]).await.is_ok() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    panic!("the group takes no write");
}

fn has_store_with(folder: &Path, key: &[u8]) -> bool {
    fs::read(folder.join("member/snap/db")).unwrap().windows(key.len()).any(|window| window == key)
}

#[test]
fn lost_commits_come_back_from_a_replaced_store_by_themselves_or_on_request() {
    let packs = tempfile::tempdir().unwrap();
    let pagefold = Pagefold::cluster(&["--servers", "1", "--packs", text(packs.path())]);
    let db = pagefold.open("shop");
    db.run(
        "CREATE TABLE t(x); INSERT INTO t VALUES (1); INSERT INTO t VALUES (20); INSERT INTO t VALUES (300)",
    );
    let info = json(&pagefold, &["info", "shop"]);
    // So that it folds nothing.
    signal(&pagefold, "server0", Signal::STOP);
    let last = info["version"].as_u64().unwrap();
    let key = |version: u64| Bytes::from(format!("db/{}/log/{version:016x}", info["id"].as_str().unwrap()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let urls =
        ["etcd0", "etcd1"].map(|it| format!("http://{}", node(&pagefold, it)["address"].as_str().unwrap()));
    let group = runtime.block_on(async { Etcd::new(&urls.join(",")).unwrap() });
    // One from the middle of the log, and its last.
    let lost = [last - 2, last];
    let lose = || lost.map(|it| runtime.block_on(write(&group, Op::Delete(key(it)..key(it + 1)))));

    eventually("the third had them", || has_store_with(&pagefold.data().join("etcd2"), &key(last)));
    signal(&pagefold, "etcd2", Signal::STOP);
    // Until it is too far behind to be sent entries.
    for _ in 0..110 {
        runtime.block_on(join_all((0..100).map(|_| write(&group, Op::Put("filler".into(), Bytes::new())))));
    }
    lose();
    signal(&pagefold, "etcd2", Signal::CONT);
    let kept = pagefold.data().join("etcd2/kept");
    let is_searched = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "searched");
    eventually("its old store was searched", || fs::read_dir(&kept).unwrap().flatten().any(is_searched));
    for version in lost {
        eventually("it was back", || runtime.block_on(group.get(key(version))).is_ok_and(|it| it.is_some()));
    }

    lose();
    signal(&pagefold, "server0", Signal::KILL);
    eventually("the database failed as damaged", || {
        let verified = pagefold.client(binary()).args(["verify", "shop"]).output().unwrap();
        String::from_utf8_lossy(&verified.stderr).contains("the log lacks version")
    });
    let supervisor = format!("127.0.0.1:{}", pagefold.port() + 1);
    let recovered =
        pagefold.client(binary()).args(["recover", "--supervisor", &supervisor]).output().unwrap();
    let said = String::from_utf8_lossy(&recovered.stderr);
    assert!(recovered.status.success() && said.contains(&format!("{last} to {last} of database")), "{said}");
    let sum =
        || connect(&pagefold.uri("shop"))?.query_row("SELECT sum(x) FROM t", [], |row| row.get::<_, i64>(0));
    eventually("it opened", || sum().is_ok());
    assert_eq!(sum().unwrap(), 321);
    pagefold.command(&["verify", "shop"]);
}
