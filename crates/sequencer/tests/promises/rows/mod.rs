//! Writers that are validated by rows, in virtual time, on a few small tables.

mod any_order;
mod costly_reads;
mod exclusive;
mod fairness;
mod intake;
mod lines;
mod locks;
mod merges;
mod model;
mod ordered_ids;
mod overload;
mod precheck;
mod predicate_locks;
mod random;
mod rowid_allocations;
mod stalls;
mod tree_locks;
mod validation;

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pagefold_format::row::Value;
use pagefold_format::tree::{self, Action, BTree, Bound, Change, KeyRange, Pages, Projection};
use pagefold_format::{Epoch, Page, PageNo, PageSet, Version, record};
use pagefold_protocol::rows::{
    AllocationKind, Counter, IdRequest, LockMode, MaxRowid, Need, Needs, PredicateLock, RangeRead,
    RowidAllocation, Rows,
};
use pagefold_protocol::transaction::{AdvisoryLock, Route, Want, WriterHints};
use pagefold_sequencer::{
    Acquisition, Answer, Effects, Past, Position, Proposal, Request, Sequencer, Validator, WriterId,
};

use self::Outcome::*;
use crate::world::Versions;

const LEASE: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_millis(1);
/// It starts with a 0 under each of [`KEYS`].
const COUNTS: PageNo = PageNo(2);
const KEYS: RangeInclusive<i64> = 1..=8;
/// These start empty.
const ORDERS: PageNo = PageNo(3);
const ITEMS: PageNo = PageNo(4);
const EVENTS: PageNo = PageNo(5);

type Writer = u32;

/// What has come of a writer's last request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Waiting,
    /// It may go on, with no rowid allocation.
    Granted,
    /// It may go on, with the ids after this.
    After(i64),
    PredicateLocked,
    Locked,
    /// It is to ask again, since the database is about to move.
    Suspended,
    PassedOver,
    /// It is to ask again, and keeps its predicate lock.
    BehindConverter,
    Committed,
    Lost,
}

struct Database {
    sequencer: Sequencer<Writer>,
    past: Versions,
    now: Instant,
    /// The commits that are not yet durable.
    log: Vec<Effects>,
    outcomes: HashMap<Writer, Outcome>,
    /// Those who no longer renew their leases.
    silent: HashSet<Writer>,
    /// Those who send no heartbeat either.
    frozen: HashSet<Writer>,
    /// That takes too long for a long run of hundreds of writers.
    checks_invariants: bool,
}

/// The lower half of a writer's number is its process's, and the upper half its connection's.
fn id(writer: Writer) -> WriterId {
    WriterId { link: (writer & 0xffff).into(), handle: (writer >> 16) as _ }
}

impl Database {
    /// These writers have begun.
    fn with(writers: RangeInclusive<Writer>) -> Self {
        let (past, validator) = empty_tables();
        let (log, outcomes, silent, frozen) = Default::default();
        let mut this = Self {
            sequencer: Sequencer::new(validator, LEASE),
            past,
            now: Instant::now(),
            log,
            outcomes,
            silent,
            frozen,
            checks_invariants: true,
        };
        let changes = KEYS.map(|key| change(COUNTS, Action::Insert, key, 0)).collect();
        assert_eq!(this.commit(0, Rows { changes, ..Rows::default() }), Committed);
        this.flush();
        writers.for_each(|writer| assert_eq!(this.begin(writer, false), Granted));
        this
    }

    /// The same, after enough commits for 32 writers to hold ids of the orders. Those have used none.
    fn with_wide_window(writers: RangeInclusive<Writer>) -> Self {
        let mut this = Self::with(writers);
        for _ in 0..28 {
            assert_eq!(this.allocation(0, ORDERS, AllocationKind::InOrder, None), After(0));
            assert_eq!(this.commit(0, this.increment(1)), Committed);
            this.flush();
        }
        this
    }

    fn saved(&self) -> Version {
        self.sequencer.validator().saved()
    }

    fn outcome(&self, writer: Writer) -> Outcome {
        self.outcomes[&writer]
    }

    fn ask(&mut self, writer: Writer, request: Request) -> Outcome {
        self.outcomes.insert(writer, Waiting);
        self.sequencer.submit(id(writer), request, writer, &self.past, self.now);
        self.poll();
        self.outcome(writer)
    }

    fn poll(&mut self) {
        while let Some((writer, answer)) = self.sequencer.poll(&self.past, self.now) {
            self.note(writer, answer);
        }
        if self.checks_invariants {
            self.sequencer.check_invariants();
        }
    }

    fn note(&mut self, writer: Writer, answer: Answer) {
        let outcome = match answer {
            Answer::Begin(_) | Answer::Proceed { .. } => Granted,
            Answer::Acquired { grant, .. } => {
                grant.allocations.first().map_or(Granted, |it| After(it.max_rowid))
            }
            Answer::PredicateLocked => PredicateLocked,
            Answer::Locked => Locked,
            Answer::Suspended => Suspended,
            Answer::PassedOver => PassedOver,
            Answer::BehindConverter => BehindConverter,
            Answer::NoRoom => unreachable!("there is always room"),
            Answer::Save { effects, .. } => {
                self.log.push(effects);
                Committed
            }
            Answer::Lost(_) => Lost,
            other => panic!("{other:?}"),
        };
        assert_eq!(self.outcomes.insert(writer, outcome), Some(Waiting), "a request was answered twice");
    }

    /// Makes all commits so far durable.
    fn flush(&mut self) {
        for effects in std::mem::take(&mut self.log) {
            self.past.append(&effects);
            self.sequencer.saved(effects.version, self.now);
        }
        self.poll();
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            self.now += STEP;
            for writer in self.outcomes.keys().filter(|writer| !self.silent.contains(writer)) {
                self.sequencer.renew(id(*writer), self.now);
            }
            for writer in self.silent.difference(&self.frozen) {
                self.sequencer.note_heartbeat(id(*writer), self.now);
            }
            self.sequencer.tick(self.now);
            self.poll();
        }
    }

    fn begin(&mut self, writer: Writer, alone: bool) -> Outcome {
        self.ask(writer, Request::Begin(WriterHints { alone, ..WriterHints::default() }))
    }

    /// Begins the attempt that follows so many losses.
    fn retry(&mut self, writer: Writer, losses: u8) {
        let begin = Request::Begin(WriterHints { losses, ..WriterHints::default() });
        assert_eq!(self.ask(writer, begin), Granted);
    }

    fn lock_database(&mut self, writer: Writer) -> Outcome {
        self.ask(writer, Request::Lock(None))
    }

    /// Commits a new page 1, as a change of the schema does.
    fn change_schema(&mut self, writer: Writer) -> Outcome {
        let page = Page::from(vec![self.saved().0 as u8; 512]);
        self.ask(writer, Request::Commit(self.past.propose(self.saved(), &[], &[(1, page)]).into(), ()))
    }

    fn roll_back(&mut self, writer: Writer) {
        self.sequencer.end(id(writer), None, self.now);
        self.poll();
    }

    fn acquire(&mut self, writer: Writer, needs: &Needs) -> Outcome {
        let position =
            Position { snapshot: self.saved(), reads: PageSet::new(), ceiling: u32::MAX, losses: 0 };
        self.ask(writer, Request::Acquire(Acquisition::new(needs, position, Epoch(1)).into()))
    }

    fn lock(&mut self, writer: Writer, keys: RangeInclusive<i64>, mode: LockMode) -> Outcome {
        self.acquire(
            writer,
            &Needs { keys: vec![Need { lock: Some(mode.into()), ..need(COUNTS, keys) }], ..Needs::default() },
        )
    }

    fn allocation(
        &mut self,
        writer: Writer,
        table: PageNo,
        kind: AllocationKind,
        count: Option<u32>,
    ) -> Outcome {
        let ids = vec![IdRequest { counter: Counter { table, sequence: None }, count, kind }];
        self.acquire(writer, &Needs { ids, ..Needs::default() })
    }

    fn advisory_lock(&mut self, writer: Writer, page: PageNo) -> Outcome {
        self.ask(writer, self.request_for(page_want(page), page))
    }

    fn request_for(&self, want: Want, class: PageNo) -> Request {
        let (snapshot, reads) = (self.saved(), PageSet::new());
        let advisory_lock =
            AdvisoryLock { want, snapshot, reads, ceiling: u32::MAX, seen: None, class, losses: 0 };
        Request::AdvisoryLock { advisory_lock, is_leaf: matches!(want, Want::Page { .. }) }
    }

    /// Asks for the predicate lock that a commit of these rows needs.
    fn predicate_lock(&mut self, writer: Writer, rows: &Rows) -> Outcome {
        let writes = rows.changes.iter().map(|it| need(it.tree.root, it.rowid..=it.rowid)).collect();
        self.predicate_lock_with(writer, rows, writes)
    }

    fn predicate_lock_with(&mut self, writer: Writer, rows: &Rows, writes: Vec<Need>) -> Outcome {
        let rows = Rows { changes: Vec::new(), ..rows.clone() };
        let wanted = PredicateLock { snapshot: self.saved(), reads: [1].into(), rows, writes };
        self.ask(writer, Request::PredicateLock(wanted.into()))
    }

    fn convert(&mut self, writer: Writer) -> Outcome {
        self.ask(writer, Request::ConvertLock)
    }

    fn commit(&mut self, writer: Writer, rows: Rows) -> Outcome {
        let mut proposal = self.past.propose(self.saved(), &[], &[]);
        proposal.rows = rows;
        self.ask(writer, Request::Commit(proposal.into(), ()))
    }

    /// Adds one to a count, as a writer that is validated by pages does.
    fn commit_pages(&mut self, writer: Writer, key: i64) -> Outcome {
        let mut draft =
            tree::Draft::new(self.pages(), self.sequencer.validator().shape().page_size, std::iter::empty());
        draft.apply(&self.increment(key).changes[0]).unwrap();
        let writes: Vec<_> =
            draft.finish().written.into_iter().map(|(number, (_, page))| (number.0, page)).collect();
        self.ask(writer, Request::Commit(self.past.propose(self.saved(), &[], &writes).into(), ()))
    }

    fn pages(&self) -> impl Pages {
        pages_of(&self.past, self.saved())
    }

    /// The durable rows of a table: each one's id and value.
    fn rows(&self, table: PageNo) -> Vec<(i64, i64)> {
        rows_of(&self.past, self.saved(), table)
    }

    /// What it takes to read a durable count and add one to it.
    fn increment(&self, key: i64) -> Rows {
        increment(&self.past, self.saved(), key)
    }
}

fn page_want(page: PageNo) -> Want {
    Want::Page { route: Route { page, tree: page, parent: None, is_last_child: false }, is_cached: true }
}

fn empty_tables() -> (Versions, Validator) {
    let mut empty = vec![0; 512];
    (empty[0], empty[5]) = (13, 2);
    Versions::new(vec![Page::from(empty); 4], EVENTS.0)
}

fn pages_of(past: &Versions, version: Version) -> impl Pages {
    tree::WorkBudget::UNLIMITED.on(move |number| past.page(number, version).ok_or(tree::Error::Malformed))
}

fn rows_of(past: &Versions, version: Version, table: PageNo) -> Vec<(i64, i64)> {
    let mut rows = Vec::new();
    let all = KeyRange { low: Bound::START, high: Bound::END };
    let visit = |entry: &tree::Entry, _: &mut _| match entry.row().values().collect::<Vec<_>>()[..] {
        [Value::Integer(id), Value::Integer(value)] => {
            rows.push((id, value));
            Ok(())
        }
        _ => Err(tree::Error::Malformed),
    };
    BTree::table(table).each_in(&all, &mut pages_of(past, version), visit).unwrap();
    rows
}

fn increment(past: &Versions, version: Version, key: i64) -> Rows {
    let (tree, range) = (BTree::table(COUNTS), KeyRange::rowid(key));
    let digest = tree.digest(&range, &Projection::Rows, &mut 1, &mut pages_of(past, version)).unwrap();
    let value = rows_of(past, version, COUNTS)[key as usize - 1].1;
    Rows {
        ranges: vec![RangeRead { tree, range, projection: Projection::Rows, digest }],
        max_rowids: Vec::new(),
        changes: vec![change(COUNTS, Action::Update, key, value + 1)],
    }
}

fn need(table: PageNo, keys: RangeInclusive<i64>) -> Need {
    let range = KeyRange { low: KeyRange::rowid(*keys.start()).low, high: KeyRange::rowid(*keys.end()).high };
    Need { tree: BTree::table(table), range, lock: None, leads_to: None }
}

fn change(table: PageNo, action: Action, rowid: i64, value: i64) -> Change {
    Change { tree: BTree::table(table), action, rowid, record: record::encode([Value::Integer(value)]) }
}

/// What it takes to add a row with the exact id after `max_rowid`.
fn insert(table: PageNo, max_rowid: i64) -> Rows {
    Rows {
        ranges: Vec::new(),
        max_rowids: vec![MaxRowid::Exactly(Counter { table, sequence: None }, max_rowid)],
        changes: vec![change(table, Action::Insert, max_rowid + 1, 0)],
    }
}

/// The same with a loose id.
fn insert_loose(table: PageNo, max_rowid: i64) -> Rows {
    let allocation = RowidAllocation { table, max_rowid, count: Some(1), loose: Some(Epoch(1)) };
    Rows {
        max_rowids: vec![MaxRowid::Loose(Counter { table, sequence: None }, allocation)],
        ..insert(table, max_rowid)
    }
}

/// Two sets of rows as one transaction's.
fn both(mut one: Rows, other: Rows) -> Rows {
    one.ranges.extend(other.ranges);
    one.max_rowids.extend(other.max_rowids);
    one.changes.extend(other.changes);
    one
}
