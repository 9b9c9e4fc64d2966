//! Changes to rows, from a tenant that has a write token and means harm.

use std::io::Write;

use pagefold_format::btree::{self, Interior, Tree};
use pagefold_format::row::Value;
use pagefold_format::tree::{
    Action, BTree, Bound, Change, Column, ColumnSet, Columns, Digest, KeyRange, Merge, Projection, WorkBudget,
};
use pagefold_format::{CommitId, DatabaseId, Delta, Epoch, Page, PageNo, PageSize, Version, record};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::rows::{Acquire, LockMode, Need, Needs, PredicateLock, RangeRead, Rows};
use pagefold_protocol::transaction::{Answer as Reply, Batch, Commit, Footprint, Request as Step};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, frame};
use pagefold_tests::*;

use crate::guarded::Guarded;
use crate::raw::Raw;

const PAGE_SIZE: usize = 4096;
/// The roots of `t` and of its index. The long row's overflow pages follow.
const TABLE: PageNo = PageNo(2);
const INDEX: PageNo = PageNo(3);
const SETUP: &str = "CREATE INDEX empty ON t(a) WHERE 0; INSERT INTO t VALUES (zeroblob(10000))";

pub fn digest_of_nothing() -> Digest {
    digest_of(&KeyRange::at(Bound::START))
}

/// That of a range in a table whose one row has the id 1.
pub fn digest_of(range: &KeyRange) -> Digest {
    let leaf = btree::leaf_page(Tree::Table, &[&[1, 1, 1]], PAGE_SIZE).unwrap();
    BTree::table(TABLE)
        .digest(range, &Projection::Rows, &mut 1, &mut WorkBudget::UNLIMITED.on(|_| Ok(leaf.clone())))
        .unwrap()
}

struct Attacker {
    server: Guarded,
    client: Raw,
    database: DatabaseId,
    head: Version,
}

impl Attacker {
    fn start(options: &[&str]) -> Self {
        let server = Guarded::start_with(options);
        let token = server.keys.token("ours/*", "write");
        let db = server.open("ours/shop", &token).unwrap();
        db.run(SETUP);
        let mut client = Raw::connect(&server.pagefold, Some(&token));
        Self { database: client.id_of("ours/shop"), head: Version(db.version()), client, server }
    }

    fn ask(&mut self, step: Step) -> Result<Reply, Refusal> {
        let Answer::Transaction(reply) =
            self.client.ask(&Request::Transaction(self.database, Handle(0), step))?
        else {
            panic!("it is no answer to a step");
        };
        if let Reply::Saved { snapshot, .. } = reply {
            self.head = snapshot.version;
        }
        Ok(reply)
    }

    fn empty_commit(&self) -> Commit {
        let footprint = Footprint { snapshot: self.head, reads: [1].into(), ..Footprint::default() };
        Commit {
            id: CommitId(self.head.0.into()),
            epoch: Epoch(1),
            seen: None,
            footprint,
            writes: Vec::new(),
            batches: 0,
        }
    }

    fn change(&mut self, changes: Vec<Change>) -> Result<Reply, Refusal> {
        self.ask(Step::CommitRows(self.empty_commit(), Rows { changes, ..Rows::default() }))
    }

    fn fetch(&mut self, number: PageNo) -> Page {
        let fetched = self.ask(Step::Fetch { snapshot: self.head, page: number });
        let Ok(Reply::Page(Some(page))) = fetched else { panic!("{fetched:?}") };
        page.content
    }

    fn overwrite(&mut self, number: PageNo, page: &Page) {
        let before = self.fetch(number);
        let mut commit = self.empty_commit();
        commit.footprint.reads.insert(number.0);
        commit.writes.push((number, Delta::between(&before, page)));
        assert!(matches!(self.ask(Step::Commit(commit)), Ok(Reply::Saved { .. })));
    }

    fn acquire(&self, keys: Vec<Need>) -> Step {
        Step::Acquire(Box::new(Acquire {
            needs: Needs { keys, ..Needs::default() },
            snapshot: self.head,
            seen: None,
            reads: [1].into(),
            ranges: Vec::new(),
            changed: Vec::new(),
            ceiling: u32::MAX,
            losses: 0,
        }))
    }

    /// The free pages and the checksum are as the history has them, and the other tenant is none the worse.
    fn assert_no_harm(mut self) {
        self.client.ask(&Request::Manage(self.database, Manage::Verify(At::Latest))).unwrap();
        self.server.check_neighbour();
    }
}

fn change(root: PageNo, action: Action, rowid: i64, length: usize) -> Change {
    Change {
        tree: BTree::table(root),
        action,
        rowid,
        record: record::encode([Value::Blob(&vec![7; length])]),
    }
}

fn everything(root: PageNo) -> Need {
    let range = KeyRange { low: Bound::START, high: Bound::END };
    Need { tree: BTree::table(root), range, lock: Some(LockMode::Exclusive.into()), leads_to: Some(root) }
}

#[track_caller]
fn assert_lost(outcome: Result<Reply, Refusal>) {
    assert!(matches!(outcome, Ok(Reply::Lost(_))), "{outcome:?}");
}

#[test]
fn changes_cannot_come_with_staged_pages_and_so_free_pages_unlogged() {
    let mut attacker = Attacker::start(&[]);
    let commit = Commit { batches: 1, ..attacker.empty_commit() };
    let batch = Batch {
        attempt: commit.id,
        number: 0,
        snapshot: attacker.head,
        page_size: PageSize::default(),
        pages: Vec::new(),
    };
    assert!(matches!(attacker.ask(Step::Stage(batch)), Ok(Reply::Staged)));
    let changes = vec![change(TABLE, Action::Delete, 2, 0)];
    let outcome =
        attacker.ask(Step::CommitRows(commit, Rows { changes: changes.clone(), ..Rows::default() }));
    assert!(matches!(outcome, Err(Refusal::Invalid(_))), "{outcome:?}");
    assert!(matches!(attacker.change(changes), Ok(Reply::Saved { .. })));
    attacker.assert_no_harm();
}

#[test]
fn a_change_can_neither_edit_nor_free_page_1_nor_free_a_page_twice() {
    let mut attacker = Attacker::start(&[]);
    for root in [0, 1, 4, 99, u32::MAX] {
        assert_lost(attacker.change(vec![change(PageNo(root), Action::Insert, 9, 1)]));
    }
    // Two rows of 4,581 bytes, each of which has 489 in its cell and the rest on the same one page.
    for overflow in [1u32, TABLE.0, 4, 99] {
        let cells =
            [1, 2].map(|rowid| [&[0xa3, 0x65, rowid][..], &[0; 489], &overflow.to_be_bytes()].concat());
        attacker
            .overwrite(TABLE, &btree::leaf_page(Tree::Table, &[&cells[0], &cells[1]], PAGE_SIZE).unwrap());
        assert_lost(attacker.change([1, 2].map(|rowid| change(TABLE, Action::Delete, rowid, 0)).into()));
    }
    attacker.assert_no_harm();
}

#[test]
fn trees_that_loop_or_share_their_pages_come_to_an_end() {
    let mut attacker = Attacker::start(&[]);
    let fan = |child| {
        Interior { tree: Tree::Table, children: vec![child; 500], dividers: vec![&[127]; 499] }
            .to_page(PAGE_SIZE)
            .unwrap()
    };
    attacker.overwrite(PageNo(5), &btree::leaf_page(Tree::Table, &[&[1, 1, 1]], PAGE_SIZE).unwrap());
    attacker.overwrite(PageNo(4), &fan(PageNo(5)));
    attacker.overwrite(INDEX, &fan(PageNo(4)));
    // First it has a hundred million rows, and then no end.
    for child in [INDEX, TABLE] {
        attacker.overwrite(TABLE, &fan(child));
        let Need { tree, range, .. } = everything(TABLE);
        let ranges =
            vec![RangeRead { tree, range, projection: Projection::Rows, digest: digest_of_nothing() }];
        let rows = Rows { ranges, ..Rows::default() };
        assert!(matches!(
            attacker.ask(attacker.acquire(vec![everything(TABLE); 64])),
            Ok(Reply::Acquired { .. })
        ));
        let predicate_lock = PredicateLock {
            snapshot: attacker.head,
            reads: [1].into(),
            rows: rows.clone(),
            writes: Vec::new(),
        };
        assert_lost(attacker.ask(Step::PredicateLock(predicate_lock.into())));
        assert_lost(attacker.ask(Step::CommitRows(attacker.empty_commit(), rows)));
        assert_lost(attacker.change(vec![change(TABLE, Action::Delete, 1, 0); 2]));
    }
    attacker.assert_no_harm();
}

#[test]
fn short_changes_that_are_each_compared_with_a_huge_key_are_too_much_work() {
    let mut attacker = Attacker::start(&[]);
    let entry = |value| Change {
        tree: BTree { root: INDEX, order: [Column::default()].into_iter().collect() },
        action: Action::Insert,
        rowid: 0,
        record: record::encode([value]),
    };
    let huge = vec![b'z'; 400_000];
    let changes = |count| {
        [entry(Value::Text(&huge))]
            .into_iter()
            .chain((0..count).map(|key| entry(Value::Integer(key))))
            .collect()
    };
    assert_lost(attacker.change(changes(1000)));
    assert!(matches!(attacker.change(changes(10)), Ok(Reply::Saved { .. })));
    attacker.assert_no_harm();
}

#[test]
fn a_short_merge_cannot_have_a_long_row_written_again() {
    let mut attacker = Attacker::start(&[]);
    for set in [ColumnSet::NONE, ColumnSet::ALL] {
        let merge =
            |rowid| vec![change(TABLE, Action::Merge(Merge { set, added: ColumnSet::NONE }), rowid, 0)];
        assert_lost(attacker.change(merge(2)));
        assert!(matches!(attacker.change(merge(1)), Ok(Reply::Saved { .. })));
    }
    attacker.assert_no_harm();
}

#[test]
fn projections_are_charged_for_each_column() {
    let mut attacker = Attacker::start(&[]);
    let wide = record::encode([Value::Integer(0); 4000]);
    let row = |action| Change { record: wide.clone(), ..change(TABLE, action, 9, 0) };
    assert!(matches!(attacker.change(vec![row(Action::Insert)]), Ok(Reply::Saved { .. })));
    for (projection, is_too_much) in
        [(Projection::Columns(Columns::default()), true), (Projection::Rows, false)]
    {
        let (tree, range) = (BTree::table(TABLE), KeyRange::rowid(9));
        let page = |number| Ok(attacker.fetch(number));
        let digest = tree.digest(&range, &projection, &mut 1, &mut WorkBudget::UNLIMITED.on(page)).unwrap();
        let ranges = vec![RangeRead { tree, range, projection, digest }; 1000];
        let rows = Rows { ranges, changes: vec![row(Action::Update)], ..Rows::default() };
        let outcome = attacker.ask(Step::CommitRows(attacker.empty_commit(), rows));
        assert_eq!(matches!(outcome, Ok(Reply::Lost(_))), is_too_much, "{outcome:?}");
    }
    attacker.assert_no_harm();
}

#[test]
fn a_predicate_lock_is_no_way_to_have_changes_of_any_size_tried() {
    let mut attacker = Attacker::start(&[]);
    let rows = Rows { changes: vec![change(TABLE, Action::Insert, 9, 1 << 20)], ..Rows::default() };
    assert!(matches!(attacker.change(rows.changes.clone()), Err(Refusal::Invalid(_))));
    let predicate_lock =
        PredicateLock { snapshot: attacker.head, reads: [1].into(), rows, writes: Vec::new() };
    assert_lost(attacker.ask(Step::PredicateLock(predicate_lock.into())));
}

#[test]
fn changes_do_not_grow_a_database_past_its_limit() {
    let mut attacker = Attacker::start(&["--max-database-size=1MiB"]);
    let saved = (10..15)
        .filter(|rowid| attacker.change(vec![change(TABLE, Action::Insert, *rowid, 400_000)]).is_ok());
    assert_eq!(saved.count(), 2);
    attacker.assert_no_harm();
}

#[test]
fn requests_that_wait_for_a_lock_are_charged_for_their_lists_as_they_are_in_memory() {
    let mut attacker = Attacker::start(&["--turn-lease=60s"]);
    attacker.ask(attacker.acquire(vec![everything(TABLE)])).unwrap();
    // Each is a sixth of a megabyte on the wire, and two once it has been read.
    let step = attacker.acquire(vec![everything(TABLE); 16_000]);
    for handle in 1..=300 {
        let request = Request::Transaction(attacker.database, Handle(handle), step.clone());
        attacker.client.socket.write_all(&frame::encode(2, &request).unwrap()).unwrap();
    }
    // It must be one that has to wait. The lock's holder need not, so there may be room for its request.
    let outcome = attacker.client.ask(&Request::Transaction(attacker.database, Handle(301), step));
    assert!(matches!(outcome, Err(Refusal::NoRoom)), "{outcome:?}");
    attacker.server.check_neighbour();
}
