//! The pages of one version, and the cells of its trees.

use std::collections::HashMap;

use pagefold_client::Inspector;
use pagefold_format::btree::{Kind, Malformed, Node};
use pagefold_format::collation::Encoding;
use pagefold_format::header::Header;
use pagefold_format::row::Chain;
use pagefold_format::search::{Cell, Datum};
use pagefold_format::tree::{Cursor, Pages};
use pagefold_format::{Page, PageNo, PageSet, Version};

use crate::Error;

/// The cache keeps between one and two times this much of what was last fetched.
const GENERATION_BYTES: usize = 16 << 20;
/// As much as fits in one answer.
const BATCH_BYTES: usize = 2 << 20;
/// A pass over a sound file reads each byte a few times at most. The rest is for trees that have two names.
const MOST_READS: u64 = 16;
/// What any pass may read besides.
const SPARE_BYTES: u64 = 64 << 20;

/// Bounds the work of a pass by the pages that it has met. In a crafted file, thousands of tables can name one tree, and
/// thousands of rows one chain.
struct Budget {
    met: PageSet,
    bytes_left: u64,
}

/// Reads pages through a small cache. Unlike the process's own, that takes old versions, and never drops a page
/// that was fetched a moment ago in order to be read.
pub struct Reader {
    pub inspector: Inspector,
    version: Version,
    /// `None` if the database is empty.
    header: Option<Header>,
    encoding: Encoding,
    /// The newer first.
    generations: [HashMap<PageNo, (Version, Page)>; 2],
    generation_bytes: usize,
    /// How many pages of an overflow chain to fetch when one is missing.
    read_ahead: u32,
    /// The last version that wrote any page which has been read since the reader was moved.
    unchanged_since: Version,
    budget: Option<Budget>,
}

impl Reader {
    pub fn open(inspector: Inspector, version: Version) -> Result<Self, Error> {
        let (header, encoding, generations, unchanged_since, budget) = Default::default();
        let mut reader = Self {
            inspector,
            version,
            header,
            encoding,
            generations,
            generation_bytes: GENERATION_BYTES,
            read_ahead: 1,
            unchanged_since,
            budget,
        };
        reader.read_header()?;
        Ok(reader)
    }

    /// Goes to another version, and reads its header.
    pub fn reopen(&mut self, version: Version) -> Result<(), Error> {
        self.move_to(version);
        self.read_header()
    }

    /// Goes to a version that has the same header.
    pub fn move_to(&mut self, version: Version) {
        let from = std::mem::replace(&mut self.version, version);
        for pages in &mut self.generations {
            pages.retain(|_, (written, _)| (*written..=from).contains(&version));
        }
        (self.unchanged_since, self.budget) = (Version(0), None);
    }

    /// Another of the same version, with what this one has cached.
    pub fn duplicate(&self) -> Self {
        Self {
            inspector: self.inspector.duplicate(),
            generations: self.generations.clone(),
            budget: None,
            ..*self
        }
    }

    /// For one of many readers.
    pub fn use_little_memory(&mut self) {
        self.generation_bytes = 2 * BATCH_BYTES;
    }

    /// Goes to a later version, which differs in these pages at most.
    pub fn advance(&mut self, version: Version, changed: &PageSet) {
        (self.version, self.budget) = (version, None);
        for pages in &mut self.generations {
            if changed.len() < pages.len() as u64 {
                changed.iter().for_each(|page| drop(pages.remove(&PageNo(page))));
            } else {
                pages.retain(|page, _| !changed.contains(page.0));
            }
        }
    }

    /// Takes some pages of its version.
    pub fn supply(&mut self, pages: &[(PageNo, Page)]) {
        self.generations[0]
            .extend(pages.iter().map(|(number, page)| (*number, (self.version, page.clone()))));
    }

    /// Forgets all other pages, and returns the size of those.
    pub fn keep_only_interior(&mut self) -> usize {
        for pages in &mut self.generations {
            pages.retain(|number, (_, page)| Node::guess(*number, page).is_interior());
            pages.shrink_to(2 * pages.len());
        }
        self.generations.iter().flat_map(HashMap::values).map(|(_, page)| page.len()).sum()
    }

    /// Until it is moved, fails if it reads the same bytes over and over, beyond `extra_bytes`.
    pub fn begin_pass(&mut self, extra_bytes: u64) {
        self.budget = Some(Budget { met: PageSet::new(), bytes_left: SPARE_BYTES + extra_bytes });
    }

    /// The pages that the pass has read.
    pub fn end_pass(&mut self) -> PageSet {
        self.budget.take().map(|budget| budget.met).unwrap_or_default()
    }

    /// Counts work as if it were reading so many bytes.
    pub fn charge(&mut self, bytes: usize) -> Result<(), Error> {
        if let Some(Budget { bytes_left, .. }) = &mut self.budget {
            *bytes_left = bytes_left.checked_sub(bytes as u64).ok_or(Error::Repetitive)?;
        }
        Ok(())
    }

    fn read_header(&mut self) -> Result<(), Error> {
        let Some((written, page)) = self.inspector.page(PageNo::FIRST, self.version)? else {
            (self.header, self.unchanged_since) = (None, self.version);
            return Ok(());
        };
        let unreadable = || {
            Error::Unanswerable(
                "the database is encrypted, or is not SQLite's, so its rows cannot be read".into(),
            )
        };
        self.header = Some(Header::parse(&page).ok_or_else(unreadable)?);
        self.encoding = Encoding::of(&page);
        self.generations[0].insert(PageNo::FIRST, (written, page));
        Ok(())
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn header(&self) -> Option<Header> {
        self.header
    }

    pub fn encoding(&self) -> Encoding {
        self.encoding
    }

    pub fn unchanged_since(&self) -> Version {
        self.unchanged_since
    }

    /// How many pages [`load`](Self::load) should be given.
    pub fn batch(&self) -> usize {
        BATCH_BYTES / self.header.map(|header| header.page_size).unwrap_or_default().bytes()
    }

    pub fn has(&self, page: PageNo) -> bool {
        self.cached(page).is_some()
    }

    /// Fetches a batch of pages in one round trip.
    pub fn load(&mut self, pages: impl IntoIterator<Item = PageNo>) -> Result<(), Error> {
        let missing = pages.into_iter().filter(|page| !self.has(*page)).map(Chain::single).collect();
        self.fetch(missing)
    }

    /// A page with its reserved bytes.
    pub fn whole_page(&mut self, number: PageNo) -> Result<Page, Error> {
        if !self.has(number) {
            self.fetch(vec![Chain { first: number, length: self.read_ahead }])?;
        }
        let (written, page) = match self.cached(number) {
            Some(cached) => cached.clone(),
            // Only this request says why a page cannot be had.
            None => self.inspector.page(number, self.version)?.ok_or(Malformed(number))?,
        };
        self.unchanged_since = self.unchanged_since.max(written);
        if let Some(Budget { met, bytes_left }) = &mut self.budget
            && met.insert(number.0)
        {
            *bytes_left += MOST_READS * page.len() as u64;
        }
        self.charge(page.len()).map(|()| page)
    }

    /// All of a cell's values, as they are stored.
    pub fn values(&mut self, cell: &Cell) -> Result<Vec<Datum>, Error> {
        self.read_ahead = cell.overflow.map_or(1, |chain| chain.length.max(1));
        let values = cell.values(self, usize::MAX);
        self.read_ahead = 1;
        values
    }

    fn cached(&self, page: PageNo) -> Option<&(Version, Page)> {
        self.generations.iter().find_map(|pages| pages.get(&page))
    }

    fn fetch(&mut self, chains: Vec<Chain>) -> Result<(), Error> {
        if !chains.is_empty() {
            if self.generations[0].len() > self.batch() * (self.generation_bytes / BATCH_BYTES) {
                self.generations[1] = std::mem::take(&mut self.generations[0]);
            }
            self.generations[0].extend(self.inspector.prefetch(chains, self.version)?);
        }
        Ok(())
    }
}

impl Pages<Error> for Reader {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        let page = self.whole_page(number)?;
        let reserved = self.header.map_or(0, |header| header.reserved_bytes.into());
        Ok(page.slice(..page.len().saturating_sub(reserved)))
    }

    fn spend(&mut self, _steps: usize) -> Result<(), Error> {
        Ok(())
    }
}

/// The cells of a b-tree, or of some subtrees, in key order. Its pages are fetched in batches.
pub struct Cells {
    /// Those that have yet to be read.
    roots: std::vec::IntoIter<PageNo>,
    cursor: Option<Cursor>,
    /// The subtrees to leave out.
    skipped: PageSet,
    visited: PageSet,
}

impl Cells {
    pub fn new(roots: impl IntoIterator<Item = PageNo>, skipped: PageSet) -> Self {
        let roots = Vec::from_iter(roots.into_iter().filter(|root| !skipped.contains(root.0))).into_iter();
        Self { roots, cursor: None, skipped, visited: PageSet::new() }
    }

    pub fn next(&mut self, reader: &mut Reader) -> Result<Option<Cell>, Error> {
        loop {
            let cell = self.next_under_root(reader)?;
            if cell.is_some() || self.cursor.take().is_none() {
                return Ok(cell);
            }
        }
    }

    fn next_under_root(&mut self, reader: &mut Reader) -> Result<Option<Cell>, Error> {
        let Self { roots, cursor, skipped, visited } = self;
        let mut visit = |number: PageNo, reader: &mut Reader| {
            let page = reader.page(number)?;
            let is_of_tree = matches!(Node::guess(number, &page).kind(), Kind::Interior(_) | Kind::Leaf(_));
            if is_of_tree && visited.insert(number.0) {
                Ok(page)
            } else {
                Err(Error::from(Malformed(number)))
            }
        };
        if cursor.is_none()
            && let Some(root) = roots.next()
        {
            *cursor = Some(Cursor::first(root, visit(root, reader)?));
        }
        let Some(cursor) = cursor else { return Ok(None) };
        let next = cursor.next(reader, |child, cursor, reader| {
            if skipped.contains(child.0) {
                return Ok(None);
            }
            if !reader.has(child) {
                let following = cursor.subtrees_ahead().filter(|page| !skipped.contains(page.0));
                reader.load([child].into_iter().chain(following).take(reader.batch()))?;
            }
            visit(child, reader).map(Some)
        })?;
        let Some((number, page, index)) = next else { return Ok(None) };
        let cell = Cell::new(page, Node::guess(number, page).row(index).ok_or(Malformed(number))?);
        // The cells of a crafted page overlap.
        reader.charge(cell.local.len()).map(|()| Some(cell))
    }
}
