//! What may commit, given what a client says that it has read. This crate does no I/O and depends on no scheduler.
//!
//! A transaction read one snapshot. It may commit on top of later versions if running it again on the newest
//! would go the same way:
//!
//! 1. Every page that it read is unchanged, or is an interior page for which rules 2 and 3 hold.
//! 2. Each child that it read is still in that page, between the same dividers.
//! 3. In an index, every entry of that page still exists, there or in a child. A seek can end on any of them.
//! 4. If it rewrote such a page, it replaced other slots than the later commits did, and both edits fit.
//! 5. Each of its new pages is free, or can be renumbered.
//! 6. If it shrank the file, changed the page size, is a restore or counts on the exclusive lock, there is no later version.
//!
//! What a transaction has read as *rows* is not among its pages. For that:
//!
//! 7. Each range of keys that it read holds the same rows in the newest version, as far as it has looked at them.
//! 8. In each table where it let SQLite pick a rowid, the highest id so far is the one that it took it to be. With ordered
//!    ids, it is no higher than that.
//! 9. Or, with loose ids, its rowid allocation was issued here or handed over, and nobody has used it or any id on it.
//! 10. If it has changes and no pages, each applies to the newest tree: a key that it adds is not there, and one
//!     that it replaces, merges into or deletes is. The result is ordinary pages, so nothing beyond here knows of rows.
//!
//! And for every commit:
//!
//! 11. It can't make the commit of anyone fail who has been promised that it won't: see [`Reservations`].
//!
//! And for a commit of pages that says which rows of `sqlite_sequence` it has used, if a page of that table has changed:
//!
//! 12. Each of those rows has the value that it had, or is still missing. The commit's changes to them are then made in
//!     the newest tree, in place of its own pages of that table.
//!
//! Whatever can't be parsed, isn't at hand, or is too much to compare, is a conflict.

mod form;
mod interior;
mod loose_ids;
mod ordered;
mod outcome;
mod precheck;
mod predicate_set;
mod proposal;
mod range_lock;
mod recent;
mod reconcile;
mod renumber;
mod reservations;
mod rows;
mod sequences;
mod space;

use std::sync::Arc;
use std::time::Instant;

use pagefold_format::tree::{self, WorkBudget};
use pagefold_format::{Checksum, Page, PageNo, PageSet, Shape, Version};
use pagefold_protocol::rows::{Counter, MOST_COUNTERS, MaxRowid, PredicateLock, Rows};
use pagefold_protocol::transaction::{AbortReason, Footprint, Position};

use self::loose_ids::LooseIds;
pub use self::loose_ids::OpenAllocations;
pub use self::ordered::OrderedPages;
use self::ordered::UnsavedPages;
use self::outcome::RowEdits;
pub use self::outcome::{Effects, MOST_EDITED_BYTES, Rejection, Repairs, Rewrite};
pub use self::precheck::Precheck;
pub use self::predicate_set::PredicateSet;
pub use self::proposal::Proposal;
pub use self::range_lock::RangeLock;
use self::recent::Recent;
use self::reservations::Scope;
pub use self::reservations::{LONGEST_GAP, RECONNECT_TIMEOUT, RESERVATION_TIMEOUT, Reservations};
pub use self::rows::check_ranges;
use self::space::Space;

/// A transaction that read this many pages that have changed since loses, whatever they are.
const MOST_STALE: usize = 4096;
/// So does one for which more bytes of pages than this would have to be compared.
const MOST_COMPARED_BYTES: usize = 8 << 20;
/// And one whose deltas come to more than this once it has been fitted in. A page that is altered gets a new delta,
/// which can be thousands of times longer than the client's, and a write to the log is shared with other databases.
const MOST_DELTA_BYTES: usize = 2 << 20;

/// One connection of one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriterId {
    /// The client's link to this server.
    pub link: u64,
    /// The client's number for the connection.
    pub handle: u32,
}

/// The saved versions of a database, as far as they are in memory.
pub trait Past {
    /// A page's content at a version.
    fn page(&self, number: PageNo, version: Version) -> Option<Page>;

    /// At least the pages that changed after `from`, up to `to`.
    fn changed(&self, from: Version, to: Version) -> Option<PageSet>;
}

/// The newest version of a database, saved or not, and the judge of what may follow it.
pub struct Validator {
    saved: Version,
    /// The last version that lengthened the file by pages which it did not write.
    last_gap: Version,
    space: Space,
    checksum: Checksum,
    recent: Recent,
    /// The newest content of pages that were written after `saved`.
    unsaved: UnsavedPages,
    loose_ids: LooseIds,
    /// Who has been promised a commit.
    pub reservations: Reservations,
}

/// A proposal's rows, found to be valid in the newest version and to break no reservation, and the pages that its
/// changes make of that version.
pub struct CheckedRows {
    writer: WriterId,
    head: Version,
    edits: RowEdits,
}

impl CheckedRows {
    /// The pages that the changes rewrite or free.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.edits.pages()
    }
}

impl Validator {
    /// Starts from a saved version.
    pub fn new(version: Version, shape: Shape, free: PageSet, checksum: Checksum) -> Self {
        let (space, recent) = (Space::new(shape, free), Recent::new(version));
        let (unsaved, loose_ids, reservations) = Default::default();
        Self { saved: version, last_gap: version, space, checksum, recent, unsaved, loose_ids, reservations }
    }

    /// The last version given out.
    pub fn head(&self) -> Version {
        self.recent.head()
    }

    /// The last version of which it has to ask the [`Past`] what has changed.
    pub fn horizon(&self) -> Version {
        self.recent.horizon()
    }

    /// The database's dimensions at the head.
    pub fn shape(&self) -> Shape {
        self.space.shape()
    }

    /// The last durable version, and so the newest that anyone may read.
    pub fn saved(&self) -> Version {
        self.saved
    }

    /// Notes that all versions up to this one are durable, and in the [`Past`].
    pub fn mark_saved(&mut self, version: Version) {
        self.saved = version;
        self.unsaved.forget_through(version, self.head());
    }

    /// The pages that are not yet durable, for prechecks.
    pub fn ordered_pages(&self) -> Arc<OrderedPages> {
        self.unsaved.copy().clone()
    }

    /// Gives back memory, and keeps about this many changed pages.
    pub fn shrink(&mut self, pages: usize) {
        self.trim(pages);
        self.unsaved.shrink();
    }

    /// Forgets the oldest commits, down to about this many changed pages.
    pub fn trim(&mut self, pages: usize) {
        self.recent.trim(pages, self.saved);
    }

    /// Forgets the oldest quarter of them, but keeps about this many changed pages.
    pub fn forget_some(&mut self, least: usize) {
        self.recent.forget_some(least, self.saved);
    }

    /// About how much memory those commits take.
    pub fn recent_bytes(&self) -> usize {
        self.recent.bytes()
    }

    /// About how much memory the open allocations of loose ids take.
    pub fn loose_id_bytes(&self) -> usize {
        self.loose_ids.bytes()
    }

    /// The newest of them, for the next owner.
    pub fn open_allocations(&self) -> Vec<OpenAllocations> {
        self.loose_ids.newest()
    }

    /// Opens those that the last owner had open at this very version. This one must not have issued any yet.
    pub fn inherit_allocations(&mut self, table: &OpenAllocations) {
        for &(before, last) in &table.runs {
            self.loose_ids.adopt(&table.counter, table.max_rowid, (before, last));
        }
    }

    /// Closes them all, which costs an attempt to each holder that has no predicate lock.
    pub fn forget_loose_ids(&mut self) {
        self.loose_ids = LooseIds::default();
    }

    /// Has other commits' new pages go elsewhere than to these. Rule 5 decides all the same who gets one.
    pub fn set_aside(&mut self, pages: PageSet) {
        self.space.set_aside(pages);
    }

    /// The pages that are neither in use nor set aside, with at least `count` of them above `floor`.
    pub fn unclaimed_pages(&self, floor: u32, count: u32) -> PageSet {
        // One more, in case the lock page is among them.
        self.space.unclaimed(self.space.end().max(floor).saturating_add(count).min(u32::MAX - 2) + 1)
    }

    /// Whether a commit that left a gap in the file would be refused, since another such is not yet durable.
    pub fn has_unsaved_gap(&self) -> bool {
        self.last_gap > self.saved
    }

    /// Whether a commit after `version` changed the page. For scheduling: it looks back only so far.
    pub fn lately_changed(&self, page: PageNo, version: Version) -> bool {
        self.recent.changed_after(page, version)
    }

    /// Those of `reads` that changed after `snapshot`, up to a few thousand. A short message can claim to have read
    /// millions of pages, so the time that this takes must not grow with their number.
    pub fn stale(&self, snapshot: Version, reads: &PageSet, past: &impl Past) -> Vec<PageNo> {
        if snapshot == self.head() {
            return Vec::new();
        }
        let horizon = self.recent.horizon();
        let mut stale = self.recent.changed_among(reads, snapshot);
        if snapshot < horizon {
            stale |= past.changed(snapshot, horizon).map_or_else(|| reads.clone(), |changed| changed & reads);
        }
        stale.iter().take(MOST_STALE).map(PageNo).collect()
    }

    /// What to tell a transaction that loses for one of those pages, which may only have been taken for changed.
    pub fn why_stale(&self, page: PageNo, snapshot: Version, past: &impl Past) -> AbortReason {
        let horizon = self.recent.horizon();
        let is_forgotten = || horizon > snapshot && past.changed(snapshot, horizon).is_none();
        match page == PageNo::FIRST && !self.recent.changed_after(page, snapshot) && is_forgotten() {
            true => AbortReason::SnapshotTooOld,
            false => AbortReason::Stale(page),
        }
    }

    /// Lets a running transaction move its snapshot up to the saved version, or names a page that forbids it.
    ///
    /// SQLite keeps what it has read, so not a byte of that may differ. Nor will it follow a link past the
    /// end of the file as it was told it, at `ceiling`.
    pub fn advance(
        &self,
        snapshot: Version,
        reads: &PageSet,
        ceiling: u32,
        past: &impl Past,
    ) -> Result<Version, PageNo> {
        match self.stale(snapshot, reads, past).first() {
            Some(page) => Err(*page),
            None if self.space.page_count() > ceiling => Err(PageNo::FIRST),
            None => Ok(self.saved),
        }
    }

    /// The number after which SQLite would put a table's next row in the newest version.
    pub fn max_rowid(&self, counter: &Counter, past: &impl Past) -> Result<i64, Rejection> {
        rows::max_rowid_of(counter, &mut WorkBudget::MAX_ROWID.on(self.newest_pages(past)))
    }

    /// Sets aside loose ids, if there are any to be had. Returns the id before them, and how many they are.
    pub fn issue_loose_ids(
        &mut self,
        counter: &Counter,
        count: u32,
        past: &impl Past,
    ) -> Result<Option<(i64, u32)>, Rejection> {
        let allocation = self.loose_ids.issue(counter, self.max_rowid(counter, past)?, count);
        if allocation.is_some() && self.loose_ids.is_due_to_forget() {
            self.loose_ids.forget_old();
        }
        Ok(allocation)
    }

    /// Gives a writer the exclusive lock, at the head. That has to be saved, or the writer could not read it.
    pub fn lock(
        &mut self,
        writer: WriterId,
        position: Option<&Position>,
        past: &impl Past,
        now: Instant,
    ) -> Result<(), Rejection> {
        assert_eq!(self.saved, self.head(), "the lock was to be granted at a version that is not the last");
        self.reservations.check_request(writer, &Scope::Database)?;
        position.map_or(Ok(()), |position| self.check_move_to_head(position, past))?;
        self.reservations.grant(writer, Scope::Database, now);
        Ok(())
    }

    /// Whether a running transaction could go on from the head as if it had begun there.
    pub fn check_move_to_head(&self, position: &Position, past: &impl Past) -> Result<(), Rejection> {
        let Position { snapshot, reads, ceiling, .. } = position;
        if *snapshot != self.head() {
            self.advance(*snapshot, reads, *ceiling, past).map_err(|page| {
                match self.stale(*snapshot, reads, past).is_empty() {
                    true => AbortReason::CannotMove,
                    false => self.why_stale(page, *snapshot, past),
                }
            })?;
        }
        Ok(())
    }

    /// Validates a statement that is about to run, and keeps it valid until it commits.
    pub fn predicate_lock(
        &mut self,
        writer: WriterId,
        wanted: &PredicateLock,
        past: &impl Past,
        now: Instant,
    ) -> Result<(), Rejection> {
        let scope = Scope::Statement(PredicateSet::of_statement(wanted).ok_or(Rejection::Unreservable)?);
        self.reservations.check_request(writer, &scope)?;
        if let Some(page) = self.stale(wanted.snapshot, &wanted.reads, past).first() {
            return Err(self.why_stale(*page, wanted.snapshot, past).into());
        }
        self.edits_of(&wanted.rows, &mut Precheck::default(), past)?;
        self.reservations.grant(writer, scope, now);
        Ok(())
    }

    /// The same for a statement that had its predicate lock from the last owner, as it had its loose ids. This one
    /// must not have issued any yet.
    pub fn restore_predicate_lock(
        &mut self,
        writer: WriterId,
        wanted: &PredicateLock,
        past: &impl Past,
        now: Instant,
    ) -> Result<(), Rejection> {
        for max_rowid in wanted.rows.max_rowids.iter().take(MOST_COUNTERS) {
            if let MaxRowid::Loose(counter, allocation) = max_rowid {
                let run = (allocation.max_rowid, allocation.last_id());
                self.loose_ids.adopt(counter, self.max_rowid(counter, past)?, run);
            }
        }
        self.predicate_lock(writer, wanted, past, now)
    }

    /// Rules 7 to 11. Nothing may be committed or reserved between this and the commit that its result is for.
    pub fn check_rows(
        &mut self,
        writer: WriterId,
        proposal: &mut Proposal,
        past: &impl Past,
    ) -> Result<CheckedRows, Rejection> {
        self.reservations.check_commit(writer, &proposal.rows)?;
        self.check_sequences_at_hand(proposal, past)?;
        let edits = self.edits_of(&proposal.rows, &mut proposal.precheck, past)?;
        Ok(CheckedRows { writer, head: self.head(), edits })
    }

    /// Rules 7 to 10.
    fn edits_of(
        &mut self,
        rows: &Rows,
        precheck: &mut Precheck,
        past: &impl Past,
    ) -> Result<RowEdits, Rejection> {
        let (since, trees) = (precheck.version(), precheck.trees().len());
        if since != self.head() {
            precheck.keep_unchanged(|page| {
                since < self.recent.horizon() || self.recent.changed_after(page, since)
            });
        }
        if precheck.trees().len() < trees {
            self.unsaved.start_copying(self.head());
        }
        let mut loose_ids = std::mem::take(&mut self.loose_ids);
        let (page_size, released_allocations) =
            (self.space.page_size(), self.space.released_allocations().map(PageNo));
        let edits = rows::check(
            rows,
            precheck,
            &mut loose_ids,
            &self.reservations,
            self.newest_pages(past),
            page_size,
            released_allocations,
        );
        self.loose_ids = loose_ids;
        edits
    }

    /// Gives a writer's proposal the next version and ends its reservation, or leaves everything as it was.
    pub fn commit(
        &mut self,
        writer: WriterId,
        mut proposal: Proposal,
        past: &impl Past,
    ) -> Result<Effects, Rejection> {
        let rows = self.check_rows(writer, &mut proposal, past)?;
        self.commit_checked(proposal, rows, past)
    }

    /// The same, for a proposal whose rows have just been checked.
    pub fn commit_checked(
        &mut self,
        mut proposal: Proposal,
        rows: CheckedRows,
        past: &impl Past,
    ) -> Result<Effects, Rejection> {
        assert_eq!(rows.head, self.head(), "rows were checked against another version");
        self.check_form(&proposal).map_err(Rejection::Malformed)?;
        let footprint = &proposal.footprint;
        let (snapshot, mut stale) =
            (footprint.snapshot, self.stale(footprint.snapshot, &footprint.reads, past));
        let is_alone = footprint.snapshot == self.head();
        if (footprint.reshapes || proposal.is_exclusive) && !is_alone {
            return Err(if footprint.reshapes { AbortReason::NotAlone } else { AbortReason::LockLost }.into());
        }
        if stale.len() == MOST_STALE {
            return Err(self.why_stale(stale[0], snapshot, past).into());
        }
        let mut repairs = Repairs::default();
        let is_small = proposal.writes.len() * footprint.page_size.bytes() <= MOST_DELTA_BYTES / 2;
        // One that could be refused for making way might have been promised its commit.
        let makes_way = is_small && !footprint.reshapes && self.space.is_any_set_aside(&footprint.allocated);
        let keeps_numbers = is_alone && footprint.exact && !makes_way;
        self.merge_sequences(&mut proposal, &mut stale, &mut repairs, past)?;
        let mut page_count = if keeps_numbers {
            proposal.footprint.page_count
        } else {
            self.place_new_pages(&mut proposal, &mut repairs)?
        };
        let mut allowance = MOST_COMPARED_BYTES;
        for page in stale {
            self.reconcile(page, &mut proposal, &mut repairs, &mut allowance, past)
                .ok_or_else(|| self.why_stale(page, snapshot, past))?;
        }
        proposal.checksum_change.0 ^= Rewrite::checksum_change(&proposal.writes).0;
        if !proposal.rows.changes.is_empty() {
            repairs.is_from_rows = true;
            proposal.add(rows.edits, self.space.page_size());
            page_count = page_count.max(proposal.footprint.allocated.max().unwrap_or(0));
        }
        if proposal.writes.iter().map(|write| write.delta.as_bytes().len()).sum::<usize>() > MOST_DELTA_BYTES
        {
            return Err(AbortReason::TooHardToFit.into());
        }
        self.check_space(&proposal, page_count).map_err(Rejection::Malformed)?;
        if !self.allows_length(rows.writer, &proposal, page_count) {
            return Err(Rejection::TooLarge(proposal.size_limit));
        }
        // Each gap costs the history a pack, so they may not come faster than the log's back pressure can answer.
        if self.space.would_gain_gap(&proposal.footprint.allocated, page_count) {
            if self.last_gap > self.saved {
                return Err(AbortReason::SecondGap.into());
            }
            self.last_gap = self.head().next();
        }
        let Rows { max_rowids, changes, .. } = std::mem::take(&mut proposal.rows);
        let effects = self.apply(proposal, page_count, repairs);
        self.reservations.release(rows.writer);
        for max_rowid in &max_rowids {
            if let MaxRowid::Loose(counter, allocation) = max_rowid {
                // Pages don't say which ids they hold. Any beyond the rowid allocation's are left for `observe` to find.
                let max_rowid = self.max_rowid(counter, past).ok().filter(|_| !changes.is_empty());
                self.loose_ids.redeem(counter, allocation, max_rowid);
            }
        }
        self.loose_ids.note_changes(&changes);
        if self.has_new_schema() {
            self.loose_ids = LooseIds::default();
        }
        Ok(effects)
    }

    /// Whether the last commit may have given a root page to another table. All that do so change page 1.
    pub fn has_new_schema(&self) -> bool {
        self.recent.changed_after(PageNo::FIRST, Version(self.head().0.saturating_sub(1)))
    }

    /// Panics if the validator could break a promise. It is for tests, since it compares all predicate locks with each
    /// other.
    pub fn check_invariants(&self) {
        assert!(self.saved <= self.head());
        self.reservations.check_invariants();
        self.loose_ids.check_invariants();
    }

    /// The proposal's change to the checksum must cover its writes by now.
    fn apply(&mut self, proposal: Proposal, page_count: u32, repairs: Repairs) -> Effects {
        let Proposal { footprint, writes, staged, discarded, checksum_change, .. } = proposal;
        let version = self.head().next();
        let mut unseen = staged | &footprint.freed;
        if footprint.page_size != self.space.page_size() {
            unseen |= self.space.used_above(0);
            self.space = Space::empty(footprint.page_size);
        }
        self.space.update(&footprint.allocated, &footprint.freed, page_count);
        self.checksum.0 ^= checksum_change.0;
        self.unsaved.push(version, &writes, &unseen, self.saved);
        self.recent.push(unseen, writes.iter().map(|write| write.number));
        let (shape, checksum) = (self.space.shape(), self.checksum);
        Effects { version, shape, checksum, writes, freed: footprint.freed, discarded, repairs }
    }

    /// A page as of the head, if it has content that is at hand.
    fn newest(&self, page: PageNo, past: &impl Past) -> Option<Page> {
        if self.recent.changed_after(page, self.saved) {
            self.unsaved.get(page)
        } else {
            past.page(page, self.saved)
        }
    }

    fn newest_pages(&self, past: &impl Past) -> impl FnMut(PageNo) -> Result<Page, tree::Error> {
        move |page: PageNo| match self.space.is_used(page.0) {
            true => self.newest(page, past).ok_or(tree::Error::Missing(page)),
            false => Err(tree::Error::Malformed),
        }
    }

    /// No link in the proposal's pages, its snapshot's or the head's leads higher.
    fn highest(&self, footprint: &Footprint) -> PageNo {
        PageNo(self.space.page_count().max(footprint.page_count))
    }
}
