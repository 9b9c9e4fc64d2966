//! Protecting the trees of a large transaction, and setting pages aside for its commit. All of it is advice.

use std::time::Instant;

use pagefold_format::btree::{DEEPEST, Kind, Node};
use pagefold_format::{PageNo, PageSet, Shape, pages_above};
use pagefold_protocol::protection::{PagesWanted, Protection};
use pagefold_protocol::transaction::{AbortReason, Want};
use pagefold_validator::{Past, Proposal, Rejection, WriterId};

use crate::scheduling::tuning::protection::{MOST_LEFT_BYTES, PAGES_FOR_EACH_COMMIT};
use crate::{Answer, Sequencer};

/// Any more writers are told of pages that are not kept for them.
const MOST_SET_ASIDE: usize = 64;
/// A commit is taken to change a tree if more of its pages than this would have to be looked at.
const MOST_LOOKS: usize = 512;

impl<T, C> Sequencer<T, C> {
    /// Picks the numbers for a writer's new pages. Other commits are kept off them until it ends, unless any is above
    /// `last`. `then` is its snapshot's shape, and `free` has that snapshot's holes.
    pub fn set_aside(
        &mut self,
        id: WriterId,
        wanted: &PagesWanted,
        (then, free): (Shape, &PageSet),
        last: u32,
        now: Instant,
    ) -> PageSet {
        self.follow_to_link(id, now);
        self.release_set_aside(Some(id));
        let (count, own_end) = (wanted.count, wanted.own.max().unwrap_or(0));
        let most_left = (MOST_LEFT_BYTES / then.page_size.bytes()) as u32;
        let left = most_left.min((self.scheduler.growth() * count as f32 / PAGES_FOR_EACH_COMMIT) as u32);
        let mut pages =
            self.validator.unclaimed_pages(then.page_count.max(own_end), count.saturating_add(left));
        if !wanted.own.is_empty() && wanted.own.is_subset(&pages) {
            pages -= pages_above(0, own_end);
            pages.remove_biggest(pages.len().saturating_sub(if wanted.is_more { count.into() } else { 0 }));
            pages |= &wanted.own;
        } else if wanted.is_more {
            pages.clear();
        } else {
            pages.remove_smallest(left.into());
            pages -= pages_above(0, then.page_count) - free;
            pages.remove_biggest(pages.len().saturating_sub(count.into()));
        }
        let has_room = self.set_aside.len() < MOST_SET_ASIDE && self.has_room_for(id);
        if has_room && pages.max() <= Some(last) && !self.waiting.contains_key(&id) {
            self.scheduler.note_set_aside(id, now);
            self.set_aside.push((id, pages.clone()));
            self.update_set_aside();
        }
        pages
    }

    /// Frees the pages of those who have ended, and of one more.
    pub(crate) fn release_set_aside(&mut self, of: Option<WriterId>) {
        let is_over =
            |(id, _): &mut (WriterId, _)| Some(*id) == of || !self.scheduler.has_pages_set_aside(*id);
        if self.set_aside.extract_if(.., is_over).count() > 0 {
            self.update_set_aside();
        }
    }

    fn update_set_aside(&mut self) {
        self.validator.set_aside(self.set_aside.iter().fold(PageSet::new(), |all, (_, pages)| all | pages));
    }

    /// A writer's heartbeat says that it still wants its trees, or the database if it is alone.
    pub fn claim_protection(&mut self, id: WriterId, now: Instant) {
        self.follow_to_link(id, now);
        self.scheduler.note_claim(id, now);
    }

    /// Gives a writer those that it has over an older link, or had from the last owner. It would otherwise wait for itself.
    pub(crate) fn follow_to_link(&mut self, id: WriterId, now: Instant) {
        if let Some(old) = self.scheduler.earlier_self(id) {
            self.take_protection(old, id, now);
        }
    }

    /// The same from a newer link too, for a writer that is known to have left that. Not while it has a request waiting.
    pub fn follow_to_any_link(&mut self, id: WriterId, now: Instant) {
        if let Some(old) =
            self.scheduler.namesake(id).filter(|old| *old != id && !self.waiting.contains_key(&id))
        {
            self.take_protection(old, id, now);
        }
    }

    fn take_protection(&mut self, old: WriterId, new: WriterId, now: Instant) {
        self.scheduler.transfer_protection(old, new, now);
        self.withdraw(old, now);
        self.release(old, now);
    }

    /// Takes a request for protection.
    ///
    /// Those who wait for the trees of a change of the schema will lose. So one that has done little so far first lets those
    /// inside finish, and is alone for a moment.
    pub(crate) fn ask_for_protection(&mut self, id: WriterId, wanted: &Protection, now: Instant) {
        let Protection { trees, reads, ceiling, .. } = wanted;
        let drains = trees.changes_schema()
            && !wanted.is_large
            && !self.scheduler.has_protected()
            && (self.scheduler.is_only_writer(id) || self.can_afford_to_wait(reads, *ceiling));
        if drains { self.scheduler.begin_drain(id, now) } else { self.scheduler.enrol(id, 0, now) }
    }

    /// Grants it. `None` if the writer has been made to wait.
    pub(crate) fn protect(
        &mut self,
        id: WriterId,
        wanted: &Protection,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<Answer<C>>, Rejection> {
        let &Protection { ref trees, snapshot, ref reads, ref anchors, ceiling, .. } = wanted;
        // One that is sure to lose would only keep others waiting.
        let newest = match self.newest_snapshot(snapshot, reads, ceiling, past) {
            // What has changed may yet be looked up by the time that it commits.
            Err(AbortReason::SnapshotTooOld) => None,
            newest => newest?.ok(),
        };
        let newest = newest.filter(|_| self.validator.stale(snapshot, anchors, past).is_empty());
        // To wait is of no use to one that could not go on from what the other commits.
        if newest.is_some() && !self.scheduler.may_have_trees(id, trees, now) {
            return Ok(None);
        }
        let is_starting = !self.scheduler.is_protected(id) && !wanted.is_large && !trees.changes_schema();
        self.scheduler.protect_trees(id, trees, now);
        if is_starting && newest.is_some() && self.can_afford_to_wait(reads, ceiling) {
            self.scheduler.grant_respite(id, now);
        }
        self.scheduler.note_indexing(id, wanted.indexing, now);
        if wanted.is_large {
            self.scheduler.stop_being_alone(id, now);
        }
        if newest.is_some()
            && !(self.scheduler.has_outwaited_respite(id, now)
                && self.scheduler.has_outwaited_reserved(id, now))
        {
            return Ok(None);
        }
        if newest.is_some() && self.scheduler.protected_at(id) > newest {
            self.scheduler.await_log(id, now);
            return Ok(None);
        }
        Ok(Some(Answer::Proceed { want: Want::Protection, from: snapshot, to: newest.unwrap_or(snapshot) }))
    }

    /// Whether a commit has let all go first whom it would otherwise cost too much. If not, it has been made to wait.
    pub(crate) fn has_made_way(
        &mut self,
        id: WriterId,
        proposal: &Proposal,
        past: &impl Past,
        now: Instant,
    ) -> bool {
        let Proposal { footprint, .. } = proposal;
        // It has lost already.
        if self.validator.lately_changed(PageNo::FIRST, footprint.snapshot) {
            return true;
        }
        let must_be_next = footprint.reshapes || footprint.opaque || proposal.is_exclusive;
        // Others could take its new pages meanwhile.
        let can_wait = footprint.allocated.is_empty() || self.scheduler.is_protected(id);
        self.scheduler.may_pass_protected(id, |roots| first_changed(proposal, roots, past), now)
            && (!proposal.changes_schema()
                || must_be_next
                || !can_wait
                || self.scheduler.has_drained(id, &footprint.reads, now))
    }
}

/// One of some `roots` in whose tree a commit may change something.
fn first_changed(proposal: &Proposal, roots: &PageSet, past: &impl Past) -> Option<PageNo> {
    let Proposal { footprint, writes, staged, rows, .. } = proposal;
    if !rows.changes.is_empty() {
        return rows.changes.iter().map(|change| change.tree.root).find(|root| roots.contains(root.0));
    }
    if proposal.changes_schema() {
        return Some(PageNo::FIRST);
    }
    let mut read =
        (roots & &footprint.reads).into_iter().map(PageNo).filter(|root| *root != PageNo::FIRST).peekable();
    read.peek()?;
    // An overflow page can change without its leaf, and does not say whose it is.
    let mut replaced =
        writes.iter().filter_map(|write| Some(Node::guess(write.number, write.before.as_ref()?)));
    if replaced.any(|node| matches!(node.kind(), Kind::Overflow | Kind::Uncertain)) {
        return read.next();
    }
    let changed = writes.iter().map(|write| write.number.0).collect::<PageSet>() | staged | &footprint.freed;
    let mut looks = 0..MOST_LOOKS;
    read.find(|root| {
        let mut level = vec![*root];
        for _ in 0..DEEPEST {
            if level.iter().any(|page| changed.contains(page.0)) {
                return true;
            }
            let mut below = Vec::new();
            for number in level {
                let Some(page) = looks.next().and_then(|_| past.page(number, footprint.snapshot)) else {
                    return true;
                };
                let node = Node::guess(number, &page);
                // All leaves are equally deep.
                if !node.is_interior() {
                    return false;
                }
                below.extend(node.children().filter(|child| footprint.reads.contains(child.0)));
            }
            level = below;
        }
        false
    })
}
