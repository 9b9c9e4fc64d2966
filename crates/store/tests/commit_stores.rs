//! What every commit store promises. Each check runs on each engine.

use std::any::Any;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use pagefold_cluster::{Local, Supervisor};
use pagefold_store::etcd::Credentials;
use pagefold_store::{
    CommitStore, Embedded, Etcd, Guard, MAX_WRITE_BYTES, MAX_WRITE_OPS, Memory, Op, StoreError, Write,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

/// A fresh store, and whatever must live as long as it does.
type Fixture = (Arc<dyn CommitStore>, Box<dyn Any>);

async fn memory() -> Fixture {
    (Arc::new(Memory::default()), Box::new(()))
}

async fn embedded() -> Fixture {
    let folder = tempfile::tempdir().unwrap();
    (Arc::new(Embedded::open(folder.path()).unwrap()), Box::new(folder))
}

async fn etcd() -> Fixture {
    let group = Supervised::start().await;
    (Arc::new(Etcd::new(&group.urls).unwrap()), Box::new(group))
}

/// A group of etcd with a supervisor, which has a funnel.
struct Supervised {
    urls: String,
    funnel: String,
    _keep: (Supervisor, tempfile::TempDir),
}

impl Supervised {
    async fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let packs = Some(folder.path().join("packs").display().to_string());
        let plan = Local { data: folder.path().into(), groups: 1, packs, ..Local::default() }.plan().unwrap();
        let (urls, funnel) = (plan.etcd_groups().remove(0), plan.supervisor(Local::MACHINE).unwrap());
        let supervisor = Supervisor::start(plan, Local::MACHINE, "pagefold".as_ref()).await.unwrap();
        supervisor.ready().await;
        Self { urls, funnel, _keep: (supervisor, folder) }
    }

    /// A client that is told that each member's funnel is at this address.
    fn through(&self, funnel: &str) -> Etcd {
        let funnels = Vec::from_iter(self.urls.split(',').map(|url| format!("{url}=http://{funnel}")));
        Etcd::with_funnels(&self.urls, &funnels.join(","), &Credentials::default()).unwrap()
    }
}

/// Takes `from` away and puts `to` in its place, if `from` is there.
fn pass_on(from: &str, to: &str) -> Vec<Write> {
    let guards = vec![Guard { key: bytes(from), value: Some(bytes("token")) }];
    let ops = vec![Op::Delete(range(from, &format!("{from}\0"))), Op::Put(bytes(to), bytes("token"))];
    vec![Write { guards, ops }]
}

async fn put_token(store: &Etcd, key: &str) {
    let write = Write { guards: Vec::new(), ops: vec![Op::Put(bytes(key), bytes("token"))] };
    while store.write(vec![write.clone()]).await.is_err() {}
}

#[tokio::test]
async fn a_funnel_merges_calls_and_each_gets_its_own_answer() {
    let group = Supervised::start().await;
    let store = group.through(&group.funnel);
    let proposals = async || {
        let metrics = store.members()[0].metrics().await.unwrap();
        metrics.get("etcd_server_proposals_committed_total").unwrap()
    };
    for round in 0.. {
        assert!(round < 50, "no writes were merged");
        join_all((0..20).map(async |token| put_token(&store, &format!("{round}/{token}")).await)).await;
        let before = proposals().await;
        // Three want each token, and only that key tells them apart.
        let keys = |taker| (format!("{round}/{}", taker / 3), format!("{round}/{}/{taker}", taker / 3));
        let take = async |taker| store.write(pass_on(&keys(taker).0, &keys(taker).1)).await;
        let Ok(won) = Result::<Vec<_>, _>::from_iter(join_all((0..60).map(take)).await) else { continue };
        assert!(won.chunks(3).all(|it| it.iter().filter(|held| held[0]).count() == 1), "{won:?}");
        let read = join_all((0..60).map(|taker| store.get(bytes(&keys(taker).1)))).await;
        for (read, held) in read.into_iter().zip(&won).filter_map(|(read, held)| Some((read.ok()?, held))) {
            assert_eq!(read.is_some(), held[0]);
        }
        let ranges = (0..60).map(|taker| range(&keys(taker).1, &(keys(taker).1 + "\0")));
        assert!(store.have_keys(ranges.collect()).await.ok().is_none_or(|found| found == won.concat()));
        if proposals().await - before < 30.0 {
            return;
        }
    }
}

#[tokio::test]
async fn a_funnel_that_falls_silent_is_done_without() {
    let (group, proxy) = (Supervised::start().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (store, funnel) = (group.through(&proxy.local_addr().unwrap().to_string()), group.funnel.clone());
    let (swallowed, mut has_swallowed) = tokio::sync::mpsc::unbounded_channel();
    // It carries all until it sees the key, and then nothing.
    let carry = async |mut near: TcpStream,
                       funnel: String,
                       swallowed: tokio::sync::mpsc::UnboundedSender<()>| {
        let mut far = TcpStream::connect(funnel).await.unwrap();
        let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
        let forward = async {
            let mut read = Vec::new();
            while near_in.read_buf(&mut read).await.is_ok_and(|length| length > 0) {
                if read.windows(4).any(|it| it == b"mute") {
                    _ = swallowed.send(());
                    break;
                }
                far_out.write_all(&std::mem::take(&mut read)).await.unwrap();
            }
        };
        _ = tokio::join!(forward, tokio::io::copy(&mut far_in, &mut near_out), std::future::pending::<()>());
    };
    // There is a connection for each member, and only the leader's gets the write.
    tokio::spawn(async move {
        loop {
            tokio::spawn(carry(proxy.accept().await.unwrap().0, funnel.clone(), swallowed.clone()));
        }
    });
    let write =
        || store.write(vec![Write { guards: Vec::new(), ops: vec![Op::Put(bytes("mute"), bytes(""))] }]);
    let outcome = loop {
        let outcome = write().await;
        if has_swallowed.try_recv().is_ok() {
            break outcome;
        }
    };
    assert!(matches!(outcome, Err(StoreError::Unknown(_))), "{outcome:?}");
    put_token(&store, "after").await;
}

/// A store for as long as it answers. On a busy machine etcd holds an election now and then, and may then
/// rightly give no answer. That shows nothing either way, so the check starts over on a fresh store.
struct Answering {
    store: Arc<dyn CommitStore>,
    gave_none: Notify,
}

const ELECTION: [&str; 4] = ["leader changed", "no leader", "request timed out", "gone silent"];

impl Answering {
    async fn pass<T>(&self, outcome: Result<T, StoreError>) -> Result<T, StoreError> {
        match &outcome {
            Err(why) if ELECTION.iter().any(|words| why.to_string().contains(words)) => {
                eprintln!("{why}");
                self.gave_none.notify_one();
                std::future::pending().await
            }
            _ => outcome,
        }
    }
}

#[async_trait]
impl CommitStore for Answering {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.pass(self.store.get(key).await).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.pass(self.store.scan(range, limit).await).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.pass(self.store.write(writes).await).await
    }
}

macro_rules! conformance {
    ($($engine:ident),* => $checks:tt) => { $(conformance!($engine $checks);)* };
    ($engine:ident [$($check:ident,)*]) => {
        mod $engine {$(
            #[tokio::test]
            async fn $check() {
                let tries = if stringify!($engine) == "etcd" { 4 } else { 1 };
                for _ in 0..tries {
                    let (store, _keep) = super::$engine().await;
                    let store = super::Answering { store, gave_none: Default::default() };
                    tokio::select! {
                        () = super::$check(&store) => return,
                        () = store.gave_none.notified() => {}
                    }
                }
                panic!("the store kept failing to answer");
            }
        )*}
    };
}

conformance!(memory, embedded, etcd => [
    a_write_happens_only_if_all_its_guards_hold,
    writes_in_one_step_are_independent,
    ranges_are_ordered_and_half_open,
    of_racing_writers_exactly_one_wins,
    the_limits_are_the_same_everywhere,
]);

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn range(start: &str, end: &str) -> Range<Bytes> {
    bytes(start)..bytes(end)
}

fn put(key: &str, value: &str) -> Op {
    Op::Put(bytes(key), bytes(value))
}

fn write(guards: &[(&str, Option<&str>)], ops: &[Op]) -> Write {
    let guards = guards.iter().map(|(key, value)| Guard { key: bytes(key), value: value.map(bytes) });
    Write { guards: guards.collect(), ops: ops.to_vec() }
}

async fn held(store: &dyn CommitStore, guards: &[(&str, Option<&str>)], ops: &[Op]) -> bool {
    store.write(vec![write(guards, ops)]).await.unwrap()[0]
}

async fn keys(store: &dyn CommitStore, range: Range<Bytes>, limit: usize) -> Vec<Bytes> {
    store.scan(range, limit).await.unwrap().into_iter().map(|(key, _)| key).collect()
}

async fn a_write_happens_only_if_all_its_guards_hold(store: &dyn CommitStore) {
    assert!(!held(store, &[("a", Some(""))], &[]).await, "absent is not empty");
    assert!(held(store, &[("a", None)], &[put("a", ""), put("b", "1")]).await);
    assert!(!held(store, &[("a", None)], &[put("b", "2")]).await, "empty is not absent");
    assert!(!held(store, &[("a", Some("")), ("b", Some("0"))], &[put("b", "2"), put("c", "2")]).await);
    assert_eq!(store.scan(range("b", "z"), 9).await.unwrap(), [(bytes("b"), bytes("1"))]);
    assert!(held(store, &[("a", Some("")), ("b", Some("1"))], &[Op::Delete(range("a", "b"))]).await);
    assert_eq!(store.get(bytes("a")).await.unwrap(), None);
    assert!(held(store, &[("a", None)], &[]).await, "deleted is absent");
}

async fn writes_in_one_step_are_independent(store: &dyn CommitStore) {
    let writes = vec![
        write(&[("a", None)], &[put("a", "1")]),
        write(&[("b", Some("x"))], &[put("b", "1")]),
        write(&[], &[put("c", "1")]),
    ];
    assert_eq!(store.write(writes).await.unwrap(), [true, false, true]);
    assert_eq!(keys(store, range("a", "z"), 9).await, ["a", "c"]);
    assert_eq!(store.write(Vec::new()).await.unwrap(), [false; 0]);
}

async fn ranges_are_ordered_and_half_open(store: &dyn CommitStore) {
    held(store, &[], &["d", "b", "a", "a\0", "c", "\0"].map(|key| put(key, "1"))).await;
    assert_eq!(keys(store, range("a", "d"), usize::MAX).await, ["a", "a\0", "b", "c"]);
    assert_eq!(keys(store, range("", "z"), 2).await, ["\0", "a"]);
    assert!(keys(store, range("a", "z"), 0).await.is_empty());
    for empty in [range("b", "b"), range("c", "a"), range("b", ""), range("b", "\0"), range("", "\0")] {
        assert!(keys(store, empty.clone(), 9).await.is_empty());
        held(store, &[], &[Op::Delete(empty)]).await;
    }
    held(store, &[], &[Op::Delete(range("a\0", "c"))]).await;
    assert_eq!(keys(store, range("", "z"), 9).await, ["\0", "a", "c", "d"]);
}

async fn of_racing_writers_exactly_one_wins(store: &dyn CommitStore) {
    let attempts =
        (0..16).map(async |n| held(store, &[("owner", None)], &[put("owner", &n.to_string())]).await);
    let winners: Vec<_> = join_all(attempts).await.into_iter().enumerate().filter(|(_, won)| *won).collect();
    assert_eq!(winners.len(), 1);
    assert_eq!(store.get(bytes("owner")).await.unwrap(), Some(bytes(&winners[0].0.to_string())));
}

async fn the_limits_are_the_same_everywhere(store: &dyn CommitStore) {
    let large = |size: usize| vec![write(&[], &[Op::Put(bytes("k"), vec![7; size - 1].into())])];
    let many = |count: usize| vec![write(&[], &Vec::from_iter((1..count).map(|n| put(&n.to_string(), ""))))];
    store.write(large(MAX_WRITE_BYTES)).await.unwrap();
    store.write(many(MAX_WRITE_OPS)).await.unwrap();
    let put_twice = vec![write(&[], &[put("k", "1")]), write(&[], &[put("k", "2")])];
    let put_and_deleted = vec![write(&[], &[put("k", "1"), Op::Delete(range("a", "z"))])];
    for bad in [large(MAX_WRITE_BYTES + 1), many(MAX_WRITE_OPS + 1), put_twice, put_and_deleted] {
        assert!(matches!(store.write(bad).await, Err(StoreError::Refused(_))));
    }
    assert_eq!(store.get(bytes("k")).await.unwrap().unwrap().len(), MAX_WRITE_BYTES - 1);
}

#[tokio::test]
async fn the_embedded_store_keeps_its_data_and_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    held(&store, &[], &[put("a", "1")]).await;
    assert!(Embedded::open(folder.path()).is_err());
    let copy = tempfile::tempdir().unwrap();
    std::fs::copy(folder.path().join("commits.redb"), copy.path().join("commits.redb")).unwrap();
    // A copy of a file that is still open is what a crash leaves.
    assert_eq!(Embedded::open(copy.path()).unwrap().get(bytes("a")).await.unwrap(), Some(bytes("1")));
}

#[tokio::test]
async fn the_embedded_store_has_one_user_though_its_lock_file_has_been_removed() {
    let folder = tempfile::tempdir().unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    std::fs::remove_file(folder.path().join("commits.lock")).unwrap();
    assert!(Embedded::open(folder.path()).is_err());
    held(&store, &[], &[put("a", "1")]).await;
    drop(store);
    assert_eq!(Embedded::open(folder.path()).unwrap().get(bytes("a")).await.unwrap(), Some(bytes("1")));
}

/// After a failed `fsync`, Linux shows what is not on the disk in that same file, and only there.
#[tokio::test]
async fn the_embedded_store_never_builds_on_a_file_that_may_have_failed_to_sync() {
    let folder = tempfile::tempdir().unwrap();
    held(&Embedded::open(folder.path()).unwrap(), &[], &[put("a", "1")]).await;
    let before = std::fs::File::open(folder.path().join("commits.redb")).unwrap();
    let store = Embedded::open(folder.path()).unwrap();
    assert_eq!(before.metadata().unwrap().nlink(), 0);
    assert_eq!(store.get(bytes("a")).await.unwrap(), Some(bytes("1")));
}

#[test]
fn the_embedded_store_has_its_name_only_once_it_is_whole() {
    let folder = tempfile::tempdir().unwrap();
    // What a power loss leaves of a file that was being made.
    let draft = folder.path().join("commits.tmp");
    std::fs::write(&draft, [0; 8192]).unwrap();
    Embedded::open(folder.path()).unwrap();
    assert!(!draft.exists());
}

#[tokio::test]
async fn a_write_that_never_left_is_refused_rather_than_unknown() {
    let outcome = Etcd::new("http://127.0.0.1:1").unwrap().write(vec![write(&[], &[put("a", "1")])]).await;
    assert!(matches!(outcome, Err(StoreError::Unreached(_))), "{outcome:?}");
}
