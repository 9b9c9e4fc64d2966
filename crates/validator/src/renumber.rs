//! Giving a commit's new pages their real numbers.
//!
//! Concurrent transactions all extend the file from the same place, so they all pick the same numbers. Nothing
//! is reserved to prevent that. A new page is known only to the commit's own pages, so the owner can move it to
//! the lowest free page and mend the one link that leads to it.

use foldhash::{HashMap, HashMapExt};
use pagefold_format::btree::{Node, write_link};
use pagefold_format::{PageNo, PageSet};
use pagefold_protocol::transaction::{AbortReason, MOST_CELLS};

use super::{MOST_DELTA_BYTES, Proposal, Repairs, Rewrite, Validator};

impl Validator {
    /// Rule 5. Returns the file's new length. A page that is taken and can't move counts as stale.
    pub(super) fn place_new_pages(
        &self,
        proposal: &mut Proposal,
        repairs: &mut Repairs,
    ) -> Result<u32, AbortReason> {
        let Proposal { footprint, writes, staged, discarded, .. } = proposal;
        let may_move =
            !footprint.allocated.is_empty() && !footprint.opaque && staged.is_empty() && discarded.is_empty();
        if may_move && cell_count(writes) > MOST_CELLS {
            return Err(AbortReason::TooHardToFit);
        }
        let links =
            may_move.then(|| Links::find(writes, &footprint.allocated, self.highest(footprint))).flatten();
        let movable = links.as_ref().map(Links::movable).unwrap_or_default();
        let fixed = &footprint.allocated - &movable;
        if let Some(taken) = fixed.iter().chain(&*discarded).find(|page| !self.space.is_vacant(*page)) {
            return Err(AbortReason::Stale(PageNo(taken)));
        }
        let places: PageSet = self
            .space
            .released_allocations()
            .filter(|page| !fixed.contains(*page))
            .take(movable.len() as usize)
            .collect();
        if let Some(links) = links {
            let moves = movable.iter().map(PageNo).zip(places.iter().map(PageNo));
            let moves = moves.filter(|(from, to)| from != to).collect();
            links.renumber(writes, &moves, &mut repairs.altered).ok_or(AbortReason::TooHardToFit)?;
            repairs.renumbered = moves.len() as u64;
        }
        footprint.allocated = fixed | places;
        Ok(self.space.page_count().max(footprint.allocated.max().max(discarded.max()).unwrap_or(0)))
    }
}

fn cell_count(writes: &[Rewrite]) -> usize {
    writes.iter().map(|write| Node::guess(write.number, &write.after).cell_count()).sum()
}

/// The links in a commit's pages that lead to its new pages.
struct Links {
    /// For each new page that is linked to: the index of the write that holds the link, and its offset.
    to: HashMap<PageNo, (usize, usize)>,
}

impl Links {
    /// Finds the links, unless a page can't be understood or two links lead to one page.
    fn find(writes: &[Rewrite], allocated: &PageSet, highest: PageNo) -> Option<Self> {
        let mut to = HashMap::new();
        for (index, write) in writes.iter().enumerate() {
            let node = Node::new(write.number, &write.after, highest);
            for link in node.links()? {
                let target = node.follow(link);
                if allocated.contains(target.0) && to.insert(target, (index, link)).is_some() {
                    return None;
                }
            }
        }
        Some(Self { to })
    }

    /// The new pages that can move. A tree's root can't: its number is a value in a row of the schema.
    fn movable(&self) -> PageSet {
        self.to.keys().map(|page| page.0).collect()
    }

    /// Moves pages and mends the links to them. Notes the former number of each write that this changes. It gives
    /// up once the new deltas are too long for the log.
    fn renumber(
        &self,
        writes: &mut [Rewrite],
        moves: &HashMap<PageNo, PageNo>,
        altered: &mut PageSet,
    ) -> Option<()> {
        let mut mended: HashMap<usize, Vec<u8>> = HashMap::new();
        for (from, to) in moves {
            let (index, link) = self.to[from];
            write_link(mended.entry(index).or_insert_with(|| writes[index].after.to_vec()), link, *to);
        }
        let mut room = MOST_DELTA_BYTES;
        for (index, page) in mended {
            let write = &mut writes[index];
            *write = Rewrite::new(write.number, write.before.take(), page.into());
            room = room.checked_sub(write.delta.as_bytes().len())?;
            altered.insert(write.number.0);
        }
        for write in writes {
            if let Some(to) = moves.get(&write.number) {
                altered.insert(write.number.0);
                write.number = *to;
            }
        }
        Some(())
    }
}
