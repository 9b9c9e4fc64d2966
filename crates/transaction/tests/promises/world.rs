//! An owner whose versions are in memory, and the few things that SQLite's pager does to a file.

use std::io;

use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Change, Draft, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet, PageSize, Shape, Version, header, record};
use pagefold_protocol::transaction::{AbortReason, Snapshot};
use pagefold_transaction::{
    Advisor, Error, Idle, Movable, PageSource, Parcel, Plan, Saved, Start, Transaction,
};

const SIZE: usize = 512;
/// Each of these is the root of a table, which starts with rows 1 and 2.
pub const A: PageNo = PageNo(2);
pub const B: PageNo = PageNo(3);
pub const C: PageNo = PageNo(4);

pub struct Owner {
    /// For each version, its pages from the first on, and the versions that wrote them.
    versions: Vec<Vec<(Version, Page)>>,
    pub is_down: bool,
    /// What it answers to the next request for a page lock.
    pub next_turn: Option<Result<Snapshot, AbortReason>>,
    /// The ceiling in the last such request.
    pub ceiling: u32,
}

impl Owner {
    pub fn new() -> Self {
        let mut first = vec![0; SIZE];
        first[..24].copy_from_slice(b"SQLite format 3\0\x02\x00\x01\x01\x00\x40\x20\x20");
        first[59] = 1;
        first[header::LENGTH..][..8].copy_from_slice(&EMPTY_LEAF);
        header::unstamp(&mut first);
        let mut leaf = vec![0; SIZE];
        leaf[..8].copy_from_slice(&EMPTY_LEAF);
        let leaf = edited(&edited(&leaf.into(), Action::Insert, 1, 0), Action::Insert, 2, 0);
        let pages = [first.into(), leaf.clone(), leaf.clone(), leaf].map(|page| (Version(0), page));
        Self { versions: vec![pages.into()], is_down: false, next_turn: None, ceiling: 0 }
    }

    pub fn head(&self) -> Snapshot {
        let shape = Shape { page_size: page_size(), page_count: C.0, ..Shape::default() };
        Snapshot { version: Version(self.versions.len() as u64 - 1), shape, ..Snapshot::default() }
    }

    /// Another writer changes a row.
    pub fn update(&mut self, table: PageNo, rowid: i64, value: i64) -> Snapshot {
        let mut pages = self.versions.last().unwrap().clone();
        let page = &mut pages[table.0 as usize - 1];
        *page = (self.head().version.next(), edited(&page.1, Action::Update, rowid, value));
        self.versions.push(pages);
        self.head()
    }

    pub fn page(&self, version: Version, number: PageNo) -> Page {
        self.cached(version, number).unwrap().1
    }

    /// A writer on the newest version, in a padded view.
    pub fn writer(&self) -> Start {
        Start { snapshot: self.head(), is_reader: false, headroom: Some(1000), validation_mode: None }
    }

    pub fn read(&mut self, transaction: &mut Transaction, number: PageNo) -> Result<Page, Error> {
        let mut page = vec![0; SIZE];
        transaction.read(&mut page, offset(number), self).map(|_| page.into())
    }

    pub fn write(&mut self, transaction: &mut Transaction, number: PageNo, page: &[u8]) -> Result<(), Error> {
        transaction.write(page, offset(number), self)
    }

    /// Reads a table's page, and writes it back with one row changed.
    pub fn edit(&mut self, transaction: &mut Transaction, table: PageNo, rowid: i64, value: i64) {
        let page = edited(&self.read(transaction, table).unwrap(), Action::Update, rowid, value);
        self.write(transaction, table, &page).unwrap();
    }

    /// Writes page 1, as every commit does, and works out what would be sent.
    pub fn plan(&mut self, transaction: &mut Transaction) -> Result<(Plan, Option<Parcel>), Error> {
        let first = self.read(transaction, PageNo::FIRST)?;
        self.write(transaction, PageNo::FIRST, &first)?;
        let mut plan = Plan::new(transaction, self)?;
        let parcel = plan.pack(transaction, self)?;
        Ok((plan, parcel))
    }

    /// Changes row 1 of a table and commits, as the next version.
    pub fn commit(&mut self, transaction: &mut Transaction, table: PageNo) {
        self.edit(transaction, table, 1, 7);
        let (plan, _) = self.plan(transaction).unwrap();
        let (snapshot, altered) = (self.update(table, 1, 7), Some(PageSet::new()));
        plan.saved(
            transaction,
            Saved { snapshot, altered, read_no_stale_page: true, has_online_indexes: false },
            self,
        );
    }
}

/// The header of a table's leaf that has no cells.
const EMPTY_LEAF: [u8; 8] = [13, 0, 0, 0, 0, 2, 0, 0];

impl PageSource for Owner {
    fn cached(&self, version: Version, number: PageNo) -> Option<(Version, Page)> {
        self.versions[version.0 as usize].get(number.0 as usize - 1).filter(|_| !self.is_down).cloned()
    }

    fn fetch(&mut self, snapshot: Snapshot, number: PageNo) -> Result<Option<(Version, Page)>, Error> {
        if self.is_down {
            Err(Error::Unavailable("down".into()))
        } else {
            Ok(self.cached(snapshot.version, number))
        }
    }

    fn last_written(&mut self, version: Version, number: PageNo) -> Result<Option<Version>, Error> {
        Ok(self.cached(version, number).map(|(written, _)| written))
    }

    fn free_pages(&mut self, _: Version) -> Result<PageSet, Error> {
        Ok(PageSet::new())
    }

    fn lock_page(&mut self, file: &mut Movable<'_>, _: PageNo) -> Result<Option<Page>, Error> {
        self.ceiling = file.ceiling();
        match self.next_turn.take() {
            Some(Ok(snapshot)) => file.move_to(snapshot, self)?,
            Some(Err(reason)) => file.lose(reason, self),
            None => {}
        }
        Ok(None)
    }
}

/// It gives no advice at all.
impl Advisor for Owner {}

pub fn begin(start: Start) -> Transaction {
    Idle::new(|| Err(io::ErrorKind::Unsupported.into())).begin(start)
}

pub fn numbers(pages: &PageSet) -> Vec<PageNo> {
    pages.iter().map(PageNo).collect()
}

/// A table of one page, after a change to a row of one number.
pub fn edited(leaf: &Page, action: Action, rowid: i64, value: i64) -> Page {
    let mut draft = Draft::new(WorkBudget::UNLIMITED.on(|_| Ok(leaf.clone())), page_size(), [].into_iter());
    let record = record::encode([Value::Integer(value)]);
    draft.apply(&Change { tree: BTree::table(A), action, rowid, record }).unwrap();
    draft.finish().written.remove(&A).unwrap().1
}

fn page_size() -> PageSize {
    PageSize::new(SIZE).unwrap()
}

fn offset(number: PageNo) -> u64 {
    u64::from(number.0 - 1) * SIZE as u64
}
