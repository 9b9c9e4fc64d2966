//! Lines of thousands of writers. One connection stands for all of their processes.

use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Bound, Change, KeyRange, Projection};
use pagefold_format::{CommitId, DatabaseId, Epoch, PageNo};
use pagefold_protocol::rows::{
    Acquire, AllocationKind, Counter, IdRequest, LockMode, Need, Needs, RangeRead, Rows,
};
use pagefold_protocol::transaction::{
    AdvisoryLock, Answer as Reply, Commit, Footprint, Position, Request as Step, Route, Snapshot, Want,
};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request};

use crate::guarded::Guarded;
use crate::raw::Raw;
use crate::rows::digest_of;

const TABLE: PageNo = PageNo(2);
const WAITERS: u32 = 2000;

/// A connection to a database whose table has one row.
pub struct Writers {
    pub client: Raw,
    pub database: DatabaseId,
    pub snapshot: Snapshot,
    epoch: Epoch,
}

impl Writers {
    pub fn connect(server: &Guarded, token: &str) -> Self {
        let mut client = Raw::connect(&server.pagefold, Some(token));
        let database = client.id_of("ours/shop");
        let mut this = Self { client, database, snapshot: Snapshot::default(), epoch: Epoch(0) };
        let begun =
            this.ask(Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() });
        let Ok(Reply::Begun { snapshot, epoch, .. }) = begun else { panic!("{begun:?}") };
        Self { snapshot, epoch, ..this }
    }

    pub fn send(&mut self, writer: u32, step: Step) {
        self.client.send(1, &Request::Transaction(self.database, Handle(writer), step)).unwrap();
    }

    pub fn receive(&mut self) -> Result<Reply, Refusal> {
        match self.client.receive().unwrap()? {
            Answer::Transaction(reply) => Ok(reply),
            other => panic!("{other:?}"),
        }
    }

    pub fn ask(&mut self, step: Step) -> Result<Reply, Refusal> {
        self.send(0, step);
        self.receive()
    }

    /// Returns once the server has read all that was sent, and fails if it has answered any of that.
    pub fn assert_all_wait(&mut self) {
        let first = self.client.ask(&Request::Probe(None));
        assert!(matches!(first, Ok(Answer::Done)), "{first:?}");
    }

    /// A request for a statement's needs, from a transaction that has read some ranges.
    pub fn acquire(&self, needs: Needs, ranges: Vec<RangeRead>) -> Step {
        Step::Acquire(Box::new(Acquire {
            needs,
            snapshot: self.snapshot.version,
            seen: None,
            reads: [1].into(),
            ranges,
            changed: Vec::new(),
            ceiling: u32::MAX,
            losses: 0,
        }))
    }

    /// A commit that has read the table's page, and writes nothing.
    pub fn commit(&self, id: u32) -> Commit {
        let Snapshot { version, shape, .. } = self.snapshot;
        let footprint = Footprint {
            snapshot: version,
            reads: [1, TABLE.0].into(),
            page_size: shape.page_size,
            page_count: shape.page_count,
            ..Footprint::default()
        };
        let id = CommitId(u128::from(version.0) << 64 | u128::from(id));
        Commit { id, epoch: self.epoch, seen: None, footprint, writes: Vec::new(), batches: 0 }
    }

    fn delete_the_row(&self) -> Step {
        let (tree, mut commit) = (BTree::table(TABLE), self.commit(0));
        let changes = vec![Change { tree, action: Action::Delete, rowid: 1, record: Default::default() }];
        commit.footprint.reads = [1].into();
        Step::CommitRows(commit, Rows { changes, ..Rows::default() })
    }
}

fn row(rowid: i64) -> KeyRange {
    let [low, high] = [false, true].map(|is_after| Bound::new([Value::Integer(rowid)], is_after));
    KeyRange { low, high }
}

fn lock_on_row() -> Needs {
    let lock = Some(LockMode::Exclusive.into());
    Needs {
        keys: vec![Need { tree: BTree::table(TABLE), range: row(1), lock, leads_to: None }],
        ..Needs::default()
    }
}

pub fn next_id(kind: AllocationKind) -> Needs {
    let counter = Counter { table: TABLE, sequence: None };
    Needs { ids: vec![IdRequest { counter, count: Some(1), kind }], ..Needs::default() }
}

/// A read that no version agrees with.
fn stale_read() -> Vec<RangeRead> {
    let digest = digest_of(&row(1));
    vec![RangeRead { tree: BTree::table(TABLE), range: row(7), projection: Projection::Rows, digest }]
}

pub fn lock() -> Step {
    Step::Lock { seen: None, position: None, is_reclaimable: false }
}

/// Has one writer take something, thousands wait, and the first then delete the row that they have all read.
fn all_lose(hold: impl Fn(&Writers) -> Step, wait: impl Fn(&Writers, u32) -> Step) {
    let server = Guarded::start_with(&["--turn-lease=60s"]);
    let token = server.keys.token("*", "write");
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    holder.ask(hold(&holder)).unwrap();
    (1..=WAITERS).for_each(|writer| line.send(writer, wait(&line, writer)));
    line.assert_all_wait();
    let saved = holder.ask(holder.delete_the_row());
    assert!(matches!(saved, Ok(Reply::Saved { .. })), "{saved:?}");
    for _ in 0..WAITERS {
        let answer = line.receive();
        assert!(matches!(answer, Ok(Reply::Lost(_))), "{answer:?}");
    }
    server.check_neighbour();
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_row() {
    all_lose(|it| it.acquire(lock_on_row(), Vec::new()), |it, _| it.acquire(lock_on_row(), stale_read()));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_rowid_allocation() {
    let needs = || next_id(AllocationKind::Certain);
    all_lose(|it| it.acquire(needs(), Vec::new()), |it, _| it.acquire(needs(), stale_read()));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_page() {
    let ask_for_page = |it: &Writers| {
        let route = Route { page: TABLE, tree: TABLE, parent: None, is_last_child: false };
        let advisory_lock = AdvisoryLock {
            want: Want::Page { route, is_cached: true },
            snapshot: it.snapshot.version,
            reads: [1, TABLE.0].into(),
            ceiling: u32::MAX,
            seen: None,
            class: TABLE,
            losses: 0,
        };
        Step::AdvisoryLock(advisory_lock, Vec::new())
    };
    all_lose(ask_for_page, |it, _| ask_for_page(it));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_the_exclusive_lock() {
    let wait = |it: &Writers, writer| {
        let (snapshot, reads) = (it.snapshot.version, [1, TABLE.0].into());
        let position = Some(Position { snapshot, reads, ceiling: u32::MAX, losses: 0 });
        match writer % 2 {
            0 => Step::Commit(it.commit(writer)),
            _ => Step::Lock { seen: None, position, is_reclaimable: false },
        }
    };
    all_lose(|_| lock(), wait);
}
