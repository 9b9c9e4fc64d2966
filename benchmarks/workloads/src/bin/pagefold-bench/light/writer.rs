//! A writer that books stays and edits customers, as rows.
//!
//! Three transactions in four are bookings. Like a real client's, each takes about 4.4 round trips, and three quarters of a lock.

use std::collections::HashMap;
use std::sync::{Arc, RwLock};

use anyhow::{Context, bail};
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::row::Value::{self, Integer, Null, Text};
use pagefold_format::tree::{
    Action, BTree, Change, Column, Direction, Error, KeyRange, Projection, WorkBudget,
};
use pagefold_format::{CommitId, DatabaseId, Page, PageNo, PageSet, record, schema_table};
use pagefold_protocol::At;
use pagefold_protocol::rows::{Acquire, LockMode, MOST_ROWS, Need, Needs, RangeRead, Rows};
use pagefold_protocol::transaction::{Answer, Commit, Footprint, Request, Snapshot};

use super::link::Link;

/// How many pages the file may grow by under a transaction.
const HEADROOM: u32 = 32_768;
/// The share of transactions that make one more trip, as those that pay and cancel do.
const WITH_FURTHER_TRIP: f32 = 0.65;
const SKEW: f64 = 0.9;
const UNPOISONED: &str = "no holder panics";

/// The database, as all writers know it.
pub struct Target {
    owner: String,
    database: DatabaseId,
    slots: BTree,
    customers: BTree,
    bookings: BTree,
    by_customer: BTree,
    by_resource: BTree,
    customer_count: i64,
    /// For each resource, the popularity of all up to it.
    popularity: Vec<f64>,
    /// Interior pages as they were last sent. They only tell which pages a real client would have named as cached.
    interior: RwLock<HashMap<PageNo, Page>>,
}

pub struct Writer {
    link: Link,
    target: Arc<Target>,
    snapshot: Snapshot,
    rows: Rows,
    /// Those of the last answer.
    pages: HashMap<PageNo, Page>,
}

impl Target {
    pub async fn find(owner: String, database: DatabaseId, mb: f64) -> anyhow::Result<Self> {
        let mut link = Link::open(&owner, database).await?;
        let Snapshot { version, shape, .. } = newest(&mut link).await?;
        let Some(Answer::Page(Some(first))) =
            link.ask(Request::Fetch { snapshot: version, page: PageNo::FIRST }).await?
        else {
            bail!("the database is empty")
        };
        let schema = schema_table::rows(shape.page_size, |_| Ok(first.content.clone()))?;
        let tree = |name: &str, key_columns: usize| {
            let root = schema.iter().find(|row| row.name() == name.as_bytes()).and_then(|row| row.root());
            let order = std::iter::repeat_n(Column::default(), key_columns).collect();
            anyhow::Ok(BTree { root: root.with_context(|| format!("the database has no {name}"))?, order })
        };
        let mut sum = 0.0;
        let add = |rank: i64| {
            sum += (rank as f64).powf(-SKEW);
            sum
        };
        Ok(Self {
            slots: tree("slots", 2)?,
            customers: tree("customers", 0)?,
            bookings: tree("bookings", 0)?,
            by_customer: tree("bookings_by_customer", 2)?,
            by_resource: tree("bookings_by_resource", 3)?,
            customer_count: ((1250.0 * mb) as i64).max(10),
            popularity: (1..=((10.0 * mb) as i64).max(5)).map(add).collect(),
            interior: RwLock::default(),
            owner,
            database,
        })
    }

    fn any_customer(&self) -> i64 {
        fastrand::i64(1..=self.customer_count)
    }

    fn popular_resource(&self) -> i64 {
        let drawn = fastrand::f64() * self.popularity[self.popularity.len() - 1];
        1 + self.popularity.partition_point(|sum| *sum < drawn) as i64
    }

    /// The interior pages on the way to some keys.
    fn cached_towards(&self, needs: &[Need]) -> Vec<PageNo> {
        let (interior, mut cached) = (self.interior.read().expect(UNPOISONED), Vec::new());
        for Need { tree, range, .. } in needs {
            let read = |page| {
                interior.get(&page).cloned().inspect(|_| cached.push(page)).ok_or(Error::Missing(page))
            };
            // It ends at the leaf, which is missing.
            _ = tree.scan(&range.low, Direction::Forward, &mut WorkBudget::TRANSACTION.on(read));
        }
        cached
    }
}

impl Writer {
    pub async fn connect(target: Arc<Target>) -> anyhow::Result<Self> {
        let mut link = Link::open(&target.owner, target.database).await?;
        let snapshot = newest(&mut link).await?;
        Ok(Self { link, target, snapshot, rows: Rows::default(), pages: HashMap::new() })
    }

    /// Makes one attempt, and says whether it has committed.
    pub async fn transact(&mut self) -> anyhow::Result<bool> {
        let (writer_hints, lookups, needs) = Default::default();
        let begin = Request::BeginWriting { seen: self.snapshot.version, writer_hints, lookups, needs };
        let Some(Answer::BegunWriting { snapshot, epoch, .. }) = self.link.ask(begin).await? else {
            return Ok(false);
        };
        (self.snapshot, self.rows) = (snapshot, Rows::default());
        let target = &*self.target.clone();
        if fastrand::f32() < WITH_FURTHER_TRIP
            && !self.acquire(vec![need(&target.by_customer, keys(&[target.any_customer()]))]).await?
        {
            return Ok(false);
        }
        let note = Vec::from_iter((0..fastrand::usize(20..120)).map(|_| fastrand::lowercase() as u8));
        if !if fastrand::u8(..4) > 0 {
            self.book(target, &note).await?
        } else {
            self.edit(target, &note).await?
        } {
            return Ok(false);
        }
        let Snapshot { version: snapshot, shape, .. } = self.snapshot;
        let (page_size, page_count, reads) = (shape.page_size, shape.page_count, PageSet::from([1]));
        let footprint = Footprint { snapshot, reads, page_size, page_count, ..Footprint::default() };
        let id = CommitId(fastrand::u128(..));
        let commit = Commit { id, epoch, seen: Some(snapshot), footprint, writes: Vec::new(), batches: 0 };
        let answer = self.link.ask(Request::CommitRows(commit, std::mem::take(&mut self.rows))).await?;
        let Some(Answer::Saved { snapshot, .. }) = answer else { return Ok(false) };
        self.snapshot = snapshot;
        Ok(true)
    }

    async fn book(&mut self, target: &Target, note: &[u8]) -> anyhow::Result<bool> {
        let (resource, customer, id) =
            (target.popular_resource(), target.any_customer(), fastrand::i64(1..1 << 62));
        let (day, nights) = (fastrand::i64(0..if fastrand::bool() { 30 } else { 358 }), fastrand::i64(1..=7));
        let stay =
            KeyRange { low: keys(&[resource, day]).low, high: keys(&[resource, day + nights - 1]).high };
        let locked = Need { lock: Some(LockMode::Exclusive.into()), ..need(&target.slots, stay.clone()) };
        if !self.acquire(vec![locked]).await? {
            return Ok(false);
        }
        let Some(slots) = self.read(&target.slots, target.slots.root, stay) else { return Ok(false) };
        for slot in slots {
            let raised = record::values(&slot).enumerate().map(|column| match column {
                (3, Integer(booked)) => Integer(booked + 1),
                (_, value) => value,
            });
            self.change(&target.slots, Action::Update, 0, raised);
        }
        let entries =
            [(&target.by_customer, &[customer, id][..]), (&target.by_resource, &[resource, day, id])];
        let needs = entries.iter().map(|(index, entry)| need(index, keys(entry)));
        if !self.acquire(needs.chain([need(&target.bookings, KeyRange::rowid(id))]).collect()).await?
            || self.read_row(&target.bookings, id).is_none()
        {
            return Ok(false);
        }
        let stay = [customer, resource, day, nights].map(Integer);
        let rest = [Text(b"confirmed"), Integer(20_000), Integer(0), Integer(1 << 50), Text(note)];
        self.change(&target.bookings, Action::Insert, id, [Null].into_iter().chain(stay).chain(rest));
        for (index, entry) in entries {
            self.change(index, Action::Insert, 0, entry.iter().copied().map(Integer));
        }
        Ok(true)
    }

    async fn edit(&mut self, target: &Target, note: &[u8]) -> anyhow::Result<bool> {
        let (table, id) = (&target.customers, target.any_customer());
        if !self.acquire(vec![need(table, KeyRange::rowid(id))]).await? {
            return Ok(false);
        }
        let Some(row) = self.read_row(table, id).and_then(|mut rows| rows.pop()) else { return Ok(false) };
        self.change(table, Action::Update, id, record::values(&row).take(3).chain([Text(note)]));
        Ok(true)
    }

    /// Gets a statement's pages and locks, and says whether the transaction can go on.
    async fn acquire(&mut self, keys: Vec<Need>) -> anyhow::Result<bool> {
        // Slots are read from their root, so all of their pages must come.
        let cached = if keys[0].lock.is_some() { Vec::new() } else { self.target.cached_towards(&keys) };
        let acquire = Acquire {
            needs: Needs { keys, ids: Vec::new(), cached },
            snapshot: self.snapshot.version,
            seen: Some(self.snapshot.version),
            reads: PageSet::from([1]),
            ranges: self.rows.ranges.clone(),
            changed: self.rows.changes.iter().map(|it| need(&it.tree, it.key())).collect(),
            ceiling: self.snapshot.shape.page_count + HEADROOM,
            losses: 0,
        };
        let Some(Answer::Acquired { moved, pages, .. }) =
            self.link.ask(Request::Acquire(acquire.into())).await?
        else {
            return Ok(false);
        };
        self.snapshot = moved.map_or(self.snapshot, |(snapshot, _)| snapshot);
        self.pages = pages.into_iter().map(|(number, page)| (number, page.content)).collect();
        for (number, page) in
            self.pages.iter().filter(|(number, page)| Node::guess(**number, page).is_interior())
        {
            if self.target.interior.read().expect(UNPOISONED).get(number) != Some(page) {
                self.target.interior.write().expect(UNPOISONED).insert(*number, page.clone());
            }
        }
        Ok(true)
    }

    /// Reads a row from the one leaf of a table that the last answer had.
    fn read_row(&mut self, table: &BTree, id: i64) -> Option<Vec<Page>> {
        let is_leaf =
            |(number, page): &(&PageNo, &Page)| Node::guess(**number, page).kind() == Kind::Leaf(Tree::Table);
        let leaf = *self.pages.iter().find(is_leaf)?.0;
        self.read(table, leaf, KeyRange::rowid(id))
    }

    /// Reads a range from the last answer's pages below `top`, and notes that for the commit. `None` if one is missing.
    fn read(&mut self, tree: &BTree, top: PageNo, range: KeyRange) -> Option<Vec<Page>> {
        let (part, mut records) = (BTree { root: top, ..tree.clone() }, Vec::new());
        let pages = &mut WorkBudget::TRANSACTION
            .on(|page| self.pages.get(&page).cloned().ok_or(Error::Missing(page)));
        part.each_in(&range, pages, |entry, pages| entry.record(pages).map(|it| records.push(it))).ok()?;
        let digest = part.digest(&range, &Projection::Rows, &mut { MOST_ROWS }, pages).ok()?;
        self.rows.ranges.push(RangeRead { tree: tree.clone(), range, projection: Projection::Rows, digest });
        Some(records)
    }

    fn change<'a>(
        &mut self,
        tree: &BTree,
        action: Action,
        rowid: i64,
        values: impl Iterator<Item = Value<'a>>,
    ) {
        self.rows.changes.push(Change { tree: tree.clone(), action, rowid, record: record::encode(values) });
    }
}

async fn newest(link: &mut Link) -> anyhow::Result<Snapshot> {
    let begin = Request::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() };
    link.ask(begin).await?.and_then(|answer| answer.snapshot()).context("the owner gives no snapshot")
}

fn need(tree: &BTree, range: KeyRange) -> Need {
    Need { tree: tree.clone(), range, lock: None, leads_to: None }
}

/// The entries of an index that begin with these integers.
fn keys(prefix: &[i64]) -> KeyRange {
    KeyRange::prefix(prefix.iter().copied().map(Integer))
}
