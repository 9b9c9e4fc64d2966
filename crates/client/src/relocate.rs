//! Moving a large commit's new pages into the file's holes.
//!
//! In a padded view SQLite numbers new pages past the end. The owner renumbers those of a small commit, but can't
//! alter staged ones. Left where they are, each such commit would lengthen the file by its pages and its padding,
//! and nothing that it freed would be used again. The same goes for a new tree's root, which nobody can move.

use pagefold_format::btree::{Node, write_link};
use pagefold_format::{Page, PageNo, PageSet, Shape};
use pagefold_protocol::transaction::{Answer, Request};

use crate::plan::Plan;
use crate::{Connection, Error};

/// A file may have this many more holes than pages before a commit is refused for adding to them. Migrations are
/// seldom retried, so it is far more than deletions usually leave.
const SPARE_HOLES: u32 = 1 << 18;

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

impl Connection {
    /// Moves as many of a plan's new pages as there are holes to spare. The snapshot must have stopped moving.
    pub(crate) fn relocate(&mut self, plan: &mut Plan) -> Result<(), Error> {
        // Others' commits take the lowest holes, so as many are left to them as the padding would have left.
        let padding = self.view.shape().page_count.saturating_sub(self.snapshot.shape.page_count);
        if plan.footprint.exact || plan.footprint.opaque || self.snapshot.shape.free_count <= padding {
            return Ok(());
        }
        let Some(movable) = self.linked_new_pages(plan)? else { return Ok(()) };
        let Answer::FreePages(mut to) = self.remote.ask(&Request::FreePages(self.snapshot.version))? else {
            return Err(Error::unexpected_answer());
        };
        to -= &plan.written;
        to.remove_smallest(u64::from(padding).max(to.len().saturating_sub(movable.len())));
        let mut from = movable;
        from.remove_smallest(from.len() - to.len());
        for pages in [&mut plan.written, &mut plan.footprint.allocated] {
            *pages -= &from;
            *pages |= &to;
        }
        plan.relocation = (!to.is_empty()).then_some(Relocation { from, to });
        Ok(())
    }

    /// Fails if a small commit would put a root behind the padding of a file that is mostly holes already. Its
    /// retry then runs alone, in an exact view.
    pub(crate) fn check_roots(&mut self, plan: &Plan) -> Result<(), Error> {
        let Shape { page_count, free_count, .. } = self.snapshot.shape;
        let is_hollow = free_count > (page_count - free_count).saturating_add(SPARE_HOLES);
        if plan.footprint.exact
            || !is_hollow
            || self.linked_new_pages(plan)?.is_none_or(|linked| linked == plan.footprint.allocated)
        {
            return Ok(());
        }
        (self.turn.is_large, self.wants_exact_view) = (true, true);
        Err(Error::Conflict { page: PageNo::FIRST, what: "the file's free space".into() })
    }

    /// The new pages that can move, which a root can't. `None` if some page's links can't be known.
    fn linked_new_pages(&mut self, plan: &Plan) -> Result<Option<PageSet>, Error> {
        let mut linked = PageSet::new();
        for number in plan.written.iter().map(PageNo) {
            self.keep_turn();
            let page = self.planned_page(plan, number)?;
            let node = Node::new(number, &page, PageNo(plan.header.page_count));
            let Some(links) = node.links() else { return Ok(None) };
            linked.extend(links.into_iter().map(|link| node.follow(link).0));
        }
        Ok(Some(linked & &plan.footprint.allocated))
    }
}
