//! Moving a large commit's new pages into the file's holes, or to its true end.
//!
//! In a padded view SQLite numbers new pages past the end. The owner renumbers those of a small commit, but can't
//! alter staged ones. Left where they are, each such commit would lengthen the file by its pages and its padding,
//! and nothing that it freed would be used again. The same goes for a new tree's root, which nobody can move.

use pagefold_format::btree::{Node, write_link};
use pagefold_format::{Page, PageNo, PageSet, Shape};
use pagefold_protocol::transaction::Snapshot;

use super::Plan;
use crate::{Context, Error, Event, FileState, Transaction};

/// A file may have this many more bytes of holes than of pages before a commit is refused for adding to them.
/// Migrations are seldom retried, so it is far more than deletions usually leave.
const SPARE_HOLE_BYTES: usize = 1 << 30;
/// Other commits take the lowest vacant pages while a large one is staged, so up to this much is left to them.
const RESERVE_BYTES: usize = 16 << 20;

/// The nth page of `from`, as SQLite numbered it, is stored as the nth of `to`.
pub struct Relocation {
    from: PageSet,
    to: PageSet,
}

impl Relocation {
    /// The number by which SQLite knows a page.
    pub fn origin(&self, number: PageNo) -> PageNo {
        translate(number, &self.to, &self.from)
    }

    /// One of the commit's pages, with its links following the pages that have moved.
    pub fn mend(&self, number: PageNo, page: &Page, highest: PageNo) -> Page {
        let (node, mut mended) = (Node::new(number, page, highest), page.to_vec());
        for link in node.links().unwrap_or_default() {
            write_link(&mut mended, link, translate(node.follow(link), &self.from, &self.to));
        }
        mended.into()
    }
}

fn translate(number: PageNo, from: &PageSet, to: &PageSet) -> PageNo {
    let place = from.contains(number.0).then(|| from.rank(number.0) as u32 - 1);
    place.and_then(|place| to.select(place)).map_or(number, PageNo)
}

impl Plan {
    /// Moves its new pages out from behind the padding. The snapshot must have stopped moving.
    pub(super) fn relocate(
        &mut self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if self.footprint.exact || self.footprint.opaque {
            return Ok(());
        }
        let Some(from) = self.linked_new_pages(transaction, context)?.filter(|pages| !pages.is_empty())
        else {
            return Ok(());
        };
        let mut to = places_for(&transaction.file, self.footprint.allocated.len() as u32, context)?
            - (&self.written - &from);
        to.remove_biggest(to.len().saturating_sub(from.len()));
        // Only a file that is as long as SQLite allows has too few.
        if to == from || to.len() < from.len() {
            return Ok(());
        }
        for pages in [&mut self.written, &mut self.footprint.allocated] {
            *pages -= &from;
            *pages |= &to;
        }
        self.footprint.page_count = self.footprint.page_count.max(to.max().unwrap_or(0));
        self.relocation = Some(Relocation { from, to });
        Ok(())
    }

    /// Fails if a small commit would put a root behind the padding of a file that is mostly holes already. Its
    /// retry then runs alone, in an exact view.
    pub(super) fn check_roots(
        &self,
        transaction: &mut Transaction,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        let Shape { page_size, page_count, free_count, .. } = transaction.file.snapshot.shape;
        let spare_holes = (SPARE_HOLE_BYTES / page_size.bytes()) as u32;
        let is_hollow = free_count > (page_count - free_count).saturating_add(spare_holes);
        if self.footprint.exact
            || !is_hollow
            || self
                .linked_new_pages(transaction, context)?
                .is_none_or(|linked| linked == self.footprint.allocated)
        {
            return Ok(());
        }
        context.observe(Event::NeedsToRunAlone);
        let why =
            "a new table or index would lengthen a file that is mostly free space, unless it is made alone";
        Err(Error::Conflict { page: PageNo::FIRST, why: why.into() })
    }

    /// The new pages that can move, which a root can't. `None` if some page's links can't be known.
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
}

/// At least `count` pages that are vacant in the snapshot, and likely to be vacant still at the commit.
fn places_for(file: &FileState, count: u32, context: &mut dyn Context) -> Result<PageSet, Error> {
    let Shape { page_size, page_count, .. } = file.snapshot.shape;
    let padding = file.view.shape().page_count.saturating_sub(page_count);
    let (newest, reserve) = match context.newest_snapshot() {
        Ok(newest) => (newest, padding.min((RESERVE_BYTES / page_size.bytes()) as u32)),
        // An overloaded owner turns new readers away. That must not cost a large transaction its commit.
        Err(Error::Busy(_)) => (file.snapshot, padding),
        Err(error) => return Err(error),
    };
    let end = u64::from(newest.shape.page_count.max(page_count)) + u64::from(reserve) + u64::from(count);
    // One more, in case the lock page is among them.
    let end = (end + 1).min(u64::from(u32::MAX - 1)) as u32;
    let mut places = vacant_pages(newest, end, context)?;
    places.remove_smallest(reserve.into());
    if newest != file.snapshot {
        places &= vacant_pages(file.snapshot, end, context)?;
    }
    Ok(places)
}

/// The pages up to `end` that have no content in a version: its holes, and those past its last page.
fn vacant_pages(
    Snapshot { version, shape, .. }: Snapshot,
    end: u32,
    context: &mut dyn Context,
) -> Result<PageSet, Error> {
    let mut pages = PageSet::new();
    if shape.free_count > 0 {
        pages = context.free_pages(version)?;
    }
    pages.insert_range(shape.page_count.saturating_add(1)..=end);
    pages.remove(shape.page_size.lock_page().0);
    Ok(pages)
}
