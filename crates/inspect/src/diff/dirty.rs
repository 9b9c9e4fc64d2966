//! From the pages that changed to the paths that lead to them.
//!
//! A page does not know its parent, and a row that is changed in place changes only its leaf. A b-tree page is
//! found by searching each table for its first key. An overflow page has no key, so it is looked for among its
//! neighbours in the file, then in the commits that wrote it, and at last in all of the file.
//!
//! A search can only show that a page is in a table. It may miss one that is, since the table need not be in the order
//! that its definition suggests. So a page that no search finds is looked for from the tables' roots down. And if any
//! page seems to have two owners, or none, everything is compared.

use std::collections::HashMap;

use pagefold_client::Snapshot;
use pagefold_format::btree::{DEEPEST, Kind, Node, Tree};
use pagefold_format::collation::Column;
use pagefold_format::search::{Cell, Datum, Search};
use pagefold_format::tree::Pages;
use pagefold_format::{Page, PageNo, PageSet, Version, pages_above};

use super::Side;
use crate::reader::Reader;
use crate::table::Storage;
use crate::{Error, Table};

/// Fewer changed pages than this are always traced, even if they are most of the file.
const FEW_PAGES: u64 = 1024;
/// How far on each side of an overflow page its neighbours go.
const NEIGHBOURHOOD: u32 = 64;
/// How many of the commits that wrote an overflow page are looked at, and how large they may be.
const MOST_WRITERS: usize = 256;
const LARGEST_WRITER: u64 = 4096;
/// How many pages a search goes through, from the cache, in the time that fetching and comparing one takes.
const SEARCHES_PER_PAGE: u64 = 256;

/// The pages under which something may differ.
pub enum Dirty {
    Pages(PageSet),
    /// Those, and for each table's root the subtrees that have all of its changes, in order.
    Subtrees(PageSet, HashMap<PageNo, Vec<PageNo>>),
    Everything,
}

impl Dirty {
    pub fn contains(&self, page: PageNo) -> bool {
        match self {
            Self::Pages(pages) | Self::Subtrees(pages, _) => pages.contains(page.0),
            Self::Everything => true,
        }
    }

    /// Where to compare a table.
    pub fn tops(&self, root: PageNo) -> Vec<PageNo> {
        match self {
            Self::Subtrees(_, tops) => tops.get(&root).cloned().unwrap_or_default(),
            Self::Pages(_) | Self::Everything => vec![root],
        }
    }

    /// The searches multiply pages by tables, so they are given up once comparing everything would be quicker.
    pub(super) fn find(sides: &mut [Side; 2]) -> Result<Self, Error> {
        for Side { snapshot: Snapshot { shape, .. }, reader, .. } in sides.iter_mut() {
            let file_bytes = u64::from(shape.page_count) * shape.page_size.bytes() as u64;
            reader.begin_pass(SEARCHES_PER_PAGE * file_bytes);
        }
        match Self::trace(sides) {
            Err(Error::Repetitive) => Ok(Self::Everything),
            traced => traced,
        }
    }

    fn trace(sides: &mut [Side; 2]) -> Result<Self, Error> {
        let [first, second] = sides.each_ref().map(|side| side.snapshot);
        let (from, to) = (first.version.min(second.version), first.version.max(second.version));
        let mut changed = sides[0].reader.inspector.changed(from, to)?;
        let layouts =
            sides.each_ref().map(|side| side.reader.header().map(|it| (it.page_size, it.reserved_bytes)));
        let half = u64::from(first.shape.page_count.min(second.shape.page_count)) / 2;
        if layouts[0] != layouts[1] || changed.len() > half.max(FEW_PAGES) {
            return Ok(Self::Everything);
        }
        let [first, second] = sides;
        let mut finders = [Finder::new(first)?, Finder::new(second)?];
        let pages: Vec<_> = changed.iter().map(PageNo).collect();
        for batch in pages.chunks(finders[0].reader.batch()) {
            let [first, second] = finders.each_mut().map(|finder| finder.read(batch));
            for ((page, before), after) in batch.iter().zip(first?).zip(second?) {
                if before == after {
                    changed.remove(page.0);
                }
            }
        }
        let mut dirty = changed.clone();
        for mut finder in finders {
            let mut marked = PageSet::new();
            for page in &changed & &finder.used {
                let (mut next, mut path) = (Some(PageNo(page)), PageSet::new());
                while let Some(page) = next.filter(|page| marked.insert(page.0)) {
                    path.insert(page.0);
                    next = finder.parent(page)?;
                }
                if finder.is_uncertain || next.is_some_and(|page| path.contains(page.0)) {
                    return Ok(Self::Everything);
                }
            }
            dirty |= marked;
        }
        Ok(Self::Pages(dirty))
    }
}

/// Finds the page that links to another, in one version. Free pages are not stored, so only one does.
struct Finder<'a> {
    reader: &'a mut Reader,
    tables: &'a [Table],
    roots: PageSet,
    /// The tables whose interior pages have all been learned, by their roots.
    walked: PageSet,
    used: PageSet,
    highest: PageNo,
    /// The pages whose links are in `parents`.
    learned: PageSet,
    parents: HashMap<PageNo, PageNo>,
    /// Whether a page could be read in two ways, as in a file of over 33 million pages, or its owner is in doubt.
    is_uncertain: bool,
}

impl<'a> Finder<'a> {
    fn new(side: &'a mut Side) -> Result<Self, Error> {
        let Side { snapshot, reader, layout, .. } = side;
        let (schema, tables) = (&layout.schema, &layout.tables);
        let mut used =
            pages_above(0, snapshot.shape.page_count) - reader.inspector.free_pages(snapshot.version)?;
        used.remove(snapshot.shape.page_size.lock_page().0);
        for map in reader.header().iter().flat_map(|it| it.pointer_maps(snapshot.shape.page_count)) {
            used.remove(map.0);
        }
        let roots = schema
            .objects
            .iter()
            .filter_map(|object| object.root)
            .chain([PageNo::FIRST])
            .map(|root| root.0)
            .collect();
        let (highest, (walked, learned, parents, is_uncertain)) =
            (PageNo(snapshot.shape.page_count), Default::default());
        Ok(Self { reader, tables, roots, walked, used, highest, learned, parents, is_uncertain })
    }

    /// Reads a batch of pages and learns their links. One that is not in use is `None`.
    fn read(&mut self, batch: &[PageNo]) -> Result<Vec<Option<Page>>, Error> {
        self.reader.load(batch.iter().copied().filter(|page| self.used.contains(page.0)))?;
        batch.iter().map(|page| self.used.contains(page.0).then(|| self.page(*page)).transpose()).collect()
    }

    /// `None` for a root, and for a page that is in none of the tables, such as an index's.
    fn parent(&mut self, number: PageNo) -> Result<Option<PageNo>, Error> {
        if number != PageNo::FIRST && !self.parents.contains_key(&number) {
            self.reader.charge(size_of::<Table>() * (self.tables.len() + self.roots.len() as usize))?;
            // A root is searched for too, since the schema can call any page one.
            let (page, is_root) = (self.page(number)?, self.roots.contains(number.0));
            let node = Node::new(number, &page, self.highest);
            match (node.kind(), node.row(0)) {
                (Kind::Overflow, _) => {
                    self.find_chain(number)?;
                    self.is_uncertain |= !self.parents.contains_key(&number);
                }
                (Kind::Interior(tree) | Kind::Leaf(tree), Some(row)) => {
                    let key = key_of(&Cell::new(&page, row), self.tables, self.reader)?;
                    self.search_tables(tree, &key, number)?;
                    if !is_root {
                        self.search_everywhere(tree, &key, number)?;
                    }
                }
                (Kind::Leaf(_), None) if is_root => {}
                _ => self.is_uncertain = true,
            }
        }
        Ok(self.parents.get(&number).copied())
    }

    /// The tables that are stored in this kind of tree.
    fn tables_in(&self, tree: Tree) -> impl Iterator<Item = &'a Table> + use<'a> {
        self.tables
            .iter()
            .filter(move |table| (table.storage == Storage::WithoutRowid) == (tree == Tree::Index))
    }

    /// Goes down each table of a kind, learning the pages on the way, until one links to `wanted`.
    fn search_tables(&mut self, tree: Tree, key: &[Datum], wanted: PageNo) -> Result<(), Error> {
        for table in self.tables_in(tree) {
            self.search(table.root, key, table.order(), wanted)?;
        }
        Ok(())
    }

    /// For a page that no table's search has found: shows that it is in another tree, or else looks through the tables.
    fn search_everywhere(&mut self, tree: Tree, key: &[Datum], wanted: PageNo) -> Result<(), Error> {
        if self.tables_in(tree).next().is_none() {
            return Ok(());
        }
        // It is most likely an index's, and a guess at the order will often show that.
        for root in self.roots.clone() {
            self.search(PageNo(root), key, vec![Column::default(); key.len()], wanted)?;
        }
        let (unsearchable, others): (Vec<_>, Vec<_>) =
            self.tables_in(tree).partition(|table| table.key.iter().any(|column| column.sort.is_none()));
        for table in unsearchable.into_iter().chain(others) {
            if !self.parents.contains_key(&wanted) {
                self.learn_interior(table.root)?;
            }
        }
        // Rowids have only one order, so in a sound file every search for one succeeds.
        self.is_uncertain |= tree == Tree::Table && !self.parents.contains_key(&wanted);
        Ok(())
    }

    fn search(
        &mut self,
        root: PageNo,
        key: &[Datum],
        order: Vec<Column>,
        wanted: PageNo,
    ) -> Result<(), Error> {
        if !self.parents.contains_key(&wanted) {
            let (key, encoding) = (key.iter().cloned().zip(order).collect(), self.reader.encoding());
            Search { root, key, encoding }.run(self)?;
        }
        Ok(())
    }

    /// Reads all of a tree but its leaves, once.
    fn learn_interior(&mut self, root: PageNo) -> Result<(), Error> {
        let mut level = vec![root];
        if !self.walked.insert(root.0) {
            return Ok(());
        }
        for _ in 0..DEEPEST {
            let Some(first) = level.first().copied() else { break };
            if !Node::guess(first, &self.page(first)?).is_interior() {
                break;
            }
            let mut below = PageSet::new();
            for batch in level.chunks(self.reader.batch()) {
                for (number, page) in batch.iter().zip(self.read(batch)?) {
                    below.extend(
                        Node::guess(*number, &page.unwrap_or_default()).children().map(|child| child.0),
                    );
                }
            }
            level = (below & &self.used).iter().map(PageNo).collect();
        }
        Ok(())
    }

    fn find_chain(&mut self, wanted: PageNo) -> Result<(), Error> {
        let around =
            |distance: u32| pages_above(wanted.0.saturating_sub(distance), wanted.0.saturating_add(distance));
        if self.learn_until_found(&around(NEIGHBOURHOOD), wanted)? || self.ask_writers(wanted)? {
            return Ok(());
        }
        let mut distance = NEIGHBOURHOOD;
        while distance < self.highest.0 {
            distance = distance.saturating_mul(2);
            if self.learn_until_found(&around(distance), wanted)? {
                break;
            }
        }
        Ok(())
    }

    fn learn_until_found(&mut self, pages: &PageSet, wanted: PageNo) -> Result<bool, Error> {
        let pages: Vec<_> = ((pages & &self.used) - &self.learned).iter().map(PageNo).collect();
        for batch in pages.chunks(self.reader.batch()) {
            if self.parents.contains_key(&wanted) {
                break;
            }
            self.read(batch)?;
        }
        Ok(self.parents.contains_key(&wanted))
    }

    /// The commit that made an overflow page also wrote what linked to it then. Its row may have moved since.
    fn ask_writers(&mut self, wanted: PageNo) -> Result<bool, Error> {
        let (mut newest, oldest) = (self.reader.version(), self.reader.inspector.info().oldest);
        let mut writers = Vec::new();
        for _ in 0..MOST_WRITERS {
            if writers.is_empty() {
                writers = self.reader.inspector.writers(wanted, newest)?;
            }
            // The oldest of a run is the likeliest, since a new page is stored whole.
            let Some(writer) = writers.first().copied().filter(|writer| *writer > oldest) else { break };
            newest = newest.min(Version(writer.0 - 1));
            writers.remove(0);
            let mut written = self.reader.inspector.changed(Version(writer.0 - 1), writer)?;
            if written.len() > LARGEST_WRITER {
                written = scattered(&written);
            }
            if (1..=LARGEST_WRITER).contains(&written.len())
                && (self.learn_until_found(&written, wanted)? || self.follow_row(&written, writer, wanted)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Looks in a commit's pages for the row whose chain began at `wanted`, and searches for that row's key.
    fn follow_row(&mut self, written: &PageSet, writer: Version, wanted: PageNo) -> Result<bool, Error> {
        let mut past = Reader::open(self.reader.inspector.duplicate(), writer)?;
        let pages: Vec<_> = written.iter().map(PageNo).collect();
        for batch in pages.chunks(past.batch()) {
            past.load(batch.iter().copied())?;
            for number in batch {
                let page = if past.has(*number) { past.page(*number)? } else { continue };
                let node = Node::new(*number, &page, self.highest);
                let mut rows = (0..node.cell_count()).filter_map(|index| node.row(index));
                if let Kind::Interior(tree) | Kind::Leaf(tree) = node.kind()
                    && let Some(row) =
                        rows.find(|row| row.overflow.is_some_and(|chain| chain.first == wanted))
                {
                    let key = key_of(&Cell::new(&page, row), self.tables, &mut past)?;
                    self.search_tables(tree, &key, wanted)?;
                }
            }
        }
        Ok(self.parents.contains_key(&wanted))
    }
}

/// A large commit's pages, without its long runs. Those are new, and the search of neighbours covers them.
fn scattered(pages: &PageSet) -> PageSet {
    let mut pages = pages.iter();
    let runs = std::iter::from_fn(|| pages.next_range());
    runs.filter(|run| run.end() - run.start() < NEIGHBOURHOOD).flatten().collect()
}

/// Enough of a cell's first values to search any of these tables for it, and most indexes.
fn key_of(cell: &Cell, tables: &[Table], reader: &mut Reader) -> Result<Vec<Datum>, Error> {
    match (cell.rowid, cell.overflow) {
        (Some(rowid), _) => Ok(vec![Datum::Integer(rowid)]),
        (None, None) => reader.values(cell),
        (None, Some(_)) => cell.values(reader, tables.iter().map(|table| table.key.len()).max().unwrap_or(0)),
    }
}

impl Pages<Error> for Finder<'_> {
    /// Also learns the page's links.
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        let page = self.reader.page(number)?;
        if self.learned.insert(number.0) {
            let node = Node::new(number, &page, self.highest);
            let links = node.links().map(|links| links.into_iter().map(|link| node.follow(link)));
            self.is_uncertain |= links.is_none();
            // A chain ends with a link to page 0.
            for child in links.into_iter().flatten().filter(|child| child.0 != 0) {
                self.is_uncertain |=
                    self.parents.insert(child, number).is_some() || self.roots.contains(child.0);
            }
        }
        Ok(page)
    }

    fn spend(&mut self, _steps: usize) -> Result<(), Error> {
        Ok(())
    }
}
