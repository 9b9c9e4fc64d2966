//! Moving a commit's new pages to numbers that the owner has set aside, where the owner could not do that itself.
//!
//! SQLite numbers new pages as if it were alone, and in a padded view past the padding. The owner renumbers those of a small
//! commit. But it can't alter staged pages, nor a new tree's root, whose number is a value in a row of the schema.
//!
//! SQLite keeps a root's number in memory. So a commit that moves one raises the schema's cookie once more, and its own
//! connection then loads the schema again, as all others do.

use pagefold_format::btree::{Node, write_link};
use pagefold_format::schema_table::{self, SchemaRow};
use pagefold_format::tree::Edits;
use pagefold_format::{Page, PageNo, PageSet, header};

use super::Plan;
use crate::{Context, Error, FileState, Transaction};

/// A root's new number may be longer, so that the schema needs up to this many more pages for its row.
const PAGES_FOR_A_ROW: u64 = 4;

/// Where a commit's new pages have gone.
#[derive(Default)]
pub struct Relocation {
    roots: Moves,
    rest: Moves,
    /// No link in its pages, as they were, leads higher.
    highest: u32,
}

/// The nth page of `from`, as SQLite numbered it, is stored as the nth of `to`.
#[derive(Default)]
struct Moves {
    from: PageSet,
    to: PageSet,
}

impl Moves {
    fn new(from: PageSet, places: &PageSet) -> Self {
        let mut to = places.clone();
        to.remove_biggest(to.len() - from.len());
        Self { from, to }
    }

    fn target(&self, number: PageNo) -> Option<PageNo> {
        translate(number, &self.from, &self.to)
    }

    fn origin(&self, number: PageNo) -> Option<PageNo> {
        translate(number, &self.to, &self.from)
    }
}

fn translate(number: PageNo, from: &PageSet, to: &PageSet) -> Option<PageNo> {
    from.contains(number.0).then(|| to.select(from.rank(number.0) as u32 - 1))?.map(PageNo)
}

impl Relocation {
    /// The number by which SQLite knows a page.
    pub fn origin(&self, number: PageNo) -> PageNo {
        self.rest.origin(number).or_else(|| self.roots.origin(number)).unwrap_or(number)
    }

    /// One of the commit's pages, with its links following the pages that have moved.
    pub fn mend(&self, number: PageNo, page: &Page) -> Page {
        let (node, mut mended) = (Node::new(number, page, PageNo(self.highest)), page.to_vec());
        for link in node.links().unwrap_or_default() {
            self.rest.target(node.follow(link)).inspect(|target| write_link(&mut mended, link, *target));
        }
        mended.into()
    }
}

impl Plan {
    /// Moves its new pages, unless they can stay or that has been seen to. The snapshot moves no more.
    pub(super) fn relocate(
        &mut self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        let footprint = &self.footprint;
        if footprint.opaque || footprint.reshapes || footprint.allocated.is_empty() || self.is_placed {
            return Ok(());
        }
        transaction.file.can_move = false;
        let own = if footprint.exact { footprint.allocated.clone() } else { PageSet::new() };
        if footprint.exact && context.is_alone() {
            return Ok(());
        }
        let new_trees = self.new_trees(&transaction.file, context)?;
        let count = self.footprint.allocated.len() + PAGES_FOR_A_ROW * new_trees.len() as u64;
        let places = context.places_for(&transaction.file, &own, count.min(u32::MAX.into()) as u32)?;
        self.is_placed = true;
        if places == own || places.len() < count {
            return Ok(());
        }
        let Some(linked) = self.linked_new_pages(transaction, context)? else { return Ok(()) };
        let roots: PageSet = new_trees.iter().filter_map(|row| Some(row.root()?.0)).collect();
        // Only a schema that has been edited by hand has a root that is linked to, or a tree with no row.
        if (&linked ^ &roots) != self.footprint.allocated || !places.is_disjoint(&self.footprint.reads) {
            return Ok(());
        }
        let mut relocation = Relocation { roots: Moves::new(roots, &places), ..Relocation::default() };
        let Some(edits) = self.name_roots(&new_trees, &relocation.roots, &transaction.file, context)? else {
            return Ok(());
        };
        let added = edits.written.values().filter(|(before, _)| before.is_none()).count() as u64;
        let dropped =
            edits.freed.keys().filter(|page| self.footprint.allocated.contains(page.0)).count() as u64;
        if self.footprint.allocated.len() + added - dropped > places.len() {
            return Ok(());
        }
        self.take_edits(edits);
        relocation.rest =
            Moves::new(&self.footprint.allocated - &relocation.roots.from, &(places - &relocation.roots.to));
        self.written -= &self.footprint.allocated;
        relocation.highest = self.header.page_count.max(self.footprint.allocated.max().unwrap_or(0));
        self.footprint.allocated = &relocation.roots.to | &relocation.rest.to;
        self.written |= &self.footprint.allocated;
        self.footprint.page_count = self.footprint.page_count.max(self.written.max().unwrap_or(0));
        self.relocation = Some(relocation);
        Ok(())
    }

    /// The new pages that a link leads to, as none does to a root. `None` if some page's links can't be known.
    fn linked_new_pages(
        &self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<Option<PageSet>, Error> {
        let mut linked = PageSet::new();
        for number in self.written.iter().map(PageNo) {
            transaction.between_pages(|file| context.keep_turn(file));
            let page = self.page(&transaction.file, number)?;
            let node = Node::new(number, &page, PageNo(self.header.page_count));
            let Some(links) = node.links() else { return Ok(None) };
            linked.extend(links.into_iter().map(|link| node.follow(link).0));
        }
        Ok(Some(linked & &self.footprint.allocated))
    }

    /// The rows of the schema whose roots are new pages.
    fn new_trees(&self, file: &FileState, context: &mut dyn Context) -> Result<Vec<SchemaRow>, Error> {
        let is_new =
            |row: &SchemaRow| row.root().is_some_and(|root| self.footprint.allocated.contains(root.0));
        let schema = match self.changes_first_page(file, context)? {
            true => file.read_own(context, |read| schema_table::rows(self.header.page_size, read))?,
            false => None,
        };
        Ok(schema.into_iter().flatten().filter(is_new).collect())
    }

    /// What it takes to give those rows their roots' new numbers. `None` if the schema is not understood.
    fn name_roots(
        &self,
        rows: &[SchemaRow],
        roots: &Moves,
        file: &FileState,
        context: &mut dyn Context,
    ) -> Result<Option<Edits>, Error> {
        if roots.from == roots.to {
            return Ok(Some(Edits::default()));
        }
        let rows: Vec<_> =
            rows.iter().filter_map(|row| Some(row.with_root(roots.target(row.root()?)?))).collect();
        let page_size = self.header.page_size;
        let last = self.header.page_count.max(self.footprint.allocated.max().unwrap_or(0));
        let vacancies = (last..u32::MAX).map(|it| PageNo(it + 1)).filter(|it| *it != page_size.lock_page());
        let edits =
            file.read_own(context, |read| schema_table::replace(&rows, page_size, read, vacancies))?;
        Ok(edits.map(|mut edits| {
            let unchanged = (Some(self.first_page.clone()), self.first_page.clone());
            let (_, first) = edits.written.entry(PageNo::FIRST).or_insert(unchanged);
            let mut page = first.to_vec();
            header::supersede_schema(
                &mut page,
                first.first_chunk().expect("a page is longer than the header"),
            );
            *first = page.into();
            edits
        }))
    }

    /// Lays some edits over the pages that SQLite has written, which an open cursor may go on reading.
    fn take_edits(&mut self, Edits { written, freed }: Edits) {
        for PageNo(number) in freed.into_keys() {
            self.written.remove(number);
            if !self.footprint.allocated.remove(number) {
                self.footprint.freed.insert(number);
                self.footprint.reads.insert(number);
            }
        }
        for (number, (before, page)) in written {
            if self.written.insert(number.0) {
                let set =
                    if before.is_none() { &mut self.footprint.allocated } else { &mut self.footprint.reads };
                set.insert(number.0);
            }
            self.edited.insert(number, page);
        }
    }
}
