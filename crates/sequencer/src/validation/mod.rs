//! What may commit. Safety rests on this module alone.
//!
//! A transaction read one snapshot. It may commit on top of later versions if running it again on the newest
//! would go the same way:
//!
//! 1. Every page that it read is unchanged, or is an interior page for which rules 2 and 3 hold.
//! 2. Each child that it read is still in that page, between the same dividers.
//! 3. In an index, every entry of that page still exists, there or in a child. A seek can end on any of them.
//! 4. If it rewrote such a page, it replaced other slots than the later commits did, and both edits fit.
//! 5. Each of its new pages is free, or can be renumbered.
//! 6. If it shrank the file, changed the page size or is a restore, there is no later version.
//!
//! Whatever can't be parsed, or isn't at hand, is a conflict.

mod divide;
mod interior;
mod recent;
mod renumber;
mod space;

use foldhash::HashMap;
use pagefold_format::btree::{Interior, Node, Tree};
use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, Shape, Version};
use pagefold_protocol::transaction::{Changes, Footprint, Patch};

pub use self::divide::Cut;
use self::interior::Edit;
use self::recent::Recent;
use self::renumber::Links;
use self::space::Space;

/// A longer delta of an interior page isn't sent to clients unasked.
const LONGEST_PATCH: usize = 1024;

/// A leaf is divided only in the commit of a short transaction.
const MOST_READS_TO_CUT: u64 = 256;

/// The saved versions of a database, as far as they are in memory.
pub trait Past {
    /// A page's content at a version.
    fn page(&self, number: PageNo, version: Version) -> Option<Page>;

    /// At least the pages that changed after `from`, up to `to`.
    fn changed(&self, from: Version, to: Version) -> Option<PageSet>;
}

/// A transaction that asks to commit.
#[derive(Clone, Debug)]
pub struct Proposal {
    /// Which pages it touched.
    pub footprint: Footprint,
    /// The pages that it wrote, in ascending order, apart from those that are staged.
    pub writes: Vec<Rewrite>,
    /// The pages that it wrote whose content is already in the pack store, and so can't be altered.
    pub staged: PageSet,
    /// What the freed, dropped and staged pages do to the database's checksum.
    pub checksum_change: Checksum,
}

/// One page's new content.
#[derive(Clone, Debug)]
pub struct Rewrite {
    /// Which page.
    pub number: PageNo,
    /// What it replaces; `None` for a new page.
    pub before: Option<Page>,
    /// What it becomes.
    pub after: Page,
    /// From `before` to `after`, or an image of a new page.
    pub delta: Delta,
}

impl Rewrite {
    fn new(number: PageNo, before: Option<Page>, after: Page) -> Self {
        let delta =
            before.as_ref().map_or_else(|| Delta::image(&after), |before| Delta::between(before, &after));
        Self { number, before, after, delta }
    }
}

/// A commit that has its place in the order.
#[derive(Debug)]
pub struct Effects {
    /// Its place.
    pub version: Version,
    /// The database's dimensions afterwards.
    pub shape: Shape,
    /// The database's checksum afterwards.
    pub checksum: Checksum,
    /// Its writes, against the version before it.
    pub writes: Vec<Rewrite>,
    /// The pages that it frees.
    pub freed: PageSet,
    /// What it took to fit it in.
    pub repairs: Repairs,
}

/// How a proposal was reconciled with the commits that came after its snapshot.
#[derive(Debug, Default)]
pub struct Repairs {
    /// Its pages that were merged, renumbered or relinked.
    pub altered: PageSet,
    /// How many interior pages had changed under it.
    pub passed: u64,
    /// How many of those had lost index entries to their children.
    pub displaced: u64,
    /// How many of those it had rewritten too.
    pub merged: u64,
    /// How many of its new pages moved.
    pub renumbered: u64,
    /// How many of its leaves were divided, which is for the sake of later commits.
    pub divided: u64,
}

/// Why a proposal doesn't commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// Another commit got to this page first.
    Stale(PageNo),
    /// No correct client would have sent it.
    Malformed(&'static str),
}

/// The newest version of a database, saved or not, and the judge of what may follow it.
pub struct Ledger {
    saved: Version,
    space: Space,
    checksum: Checksum,
    recent: Recent,
    /// The newest content of pages that were written after `saved`.
    unsaved: HashMap<PageNo, Page>,
}

impl Ledger {
    /// Starts from a saved version.
    pub fn new(version: Version, shape: Shape, free: PageSet, checksum: Checksum) -> Self {
        let (space, recent) = (Space::new(shape, free), Recent::new(version));
        Self { saved: version, space, checksum, recent, unsaved: HashMap::default() }
    }

    /// The last version given out.
    pub fn head(&self) -> Version {
        self.recent.head()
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
        self.unsaved.retain(|page, _| self.recent.changed_after(*page, version));
    }

    /// Forgets the oldest commits, down to about this many changed pages.
    pub fn trim(&mut self, pages: usize) {
        self.recent.trim(pages, self.saved);
    }

    /// Whether a commit after `version` changed the page. For scheduling: it looks back only so far.
    pub fn lately_changed(&self, page: PageNo, version: Version) -> bool {
        self.recent.changed_after(page, version)
    }

    /// What a cache that is current at `from` must learn to be current at `to`, if that is remembered.
    pub fn changes(&self, from: Version, to: Version) -> Option<Changes> {
        self.recent.changes(from, to)
    }

    /// Those of `reads` that changed after `snapshot`.
    pub fn stale(&self, snapshot: Version, reads: &PageSet, past: &impl Past) -> Vec<PageNo> {
        if snapshot == self.head() {
            return Vec::new();
        }
        let horizon = self.recent.horizon();
        let forgotten =
            if snapshot < horizon { past.changed(snapshot, horizon) } else { Some(PageSet::new()) };
        let is_stale = |page: &PageNo| {
            self.recent.changed_after(*page, snapshot)
                || forgotten.as_ref().is_none_or(|set| set.contains(page.0))
        };
        reads.iter().map(PageNo).filter(is_stale).collect()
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

    /// Gives the proposal the next version, or leaves everything as it was. It makes the `cut` too if it can.
    pub fn commit(
        &mut self,
        mut proposal: Proposal,
        cut: Option<Cut>,
        past: &impl Past,
    ) -> Result<Effects, Rejection> {
        self.check_form(&proposal).map_err(Rejection::Malformed)?;
        let footprint = &proposal.footprint;
        let stale = self.stale(footprint.snapshot, &footprint.reads, past);
        let is_alone = footprint.snapshot == self.head();
        if footprint.reshapes && !is_alone {
            return Err(Rejection::Stale(PageNo::FIRST));
        }
        let mut repairs = Repairs::default();
        let mut page_count = if is_alone && footprint.exact {
            footprint.page_count
        } else {
            self.place_new_pages(&mut proposal, &mut repairs).map_err(Rejection::Stale)?
        };
        for page in stale {
            self.reconcile(page, &mut proposal, &mut repairs, past).ok_or(Rejection::Stale(page))?;
        }
        self.check_space(&proposal, page_count).map_err(Rejection::Malformed)?;
        if let Some(cut) = cut {
            self.make_cut(cut, &mut proposal, &mut repairs, past);
            page_count = page_count.max(proposal.footprint.allocated.max().unwrap_or(0));
        }
        Ok(self.apply(proposal, page_count, repairs))
    }

    /// Rules 1 to 4, for one page that was read and has changed since.
    fn reconcile(
        &self,
        page: PageNo,
        proposal: &mut Proposal,
        repairs: &mut Repairs,
        past: &impl Past,
    ) -> Option<()> {
        let footprint = &proposal.footprint;
        if footprint.opaque || footprint.freed.contains(page.0) || proposal.staged.contains(page.0) {
            return None;
        }
        let highest = self.highest(footprint);
        let (then, now) = (past.page(page, footprint.snapshot)?, self.newest(page, past)?);
        let (base, current) = (interior(page, &then, highest)?, interior(page, &now, highest)?);
        let theirs = Edit::between(&base, &current)?;
        if theirs.moved_children().any(|child| footprint.reads.contains(child.0)) {
            return None;
        }
        if base.tree == Tree::Index && !self.entries_survive(&theirs, highest, past)? {
            return None;
        }
        repairs.passed += 1;
        repairs.displaced += u64::from(base.tree == Tree::Index && theirs.lost_dividers().next().is_some());
        if let Some(write) = proposal.writes.iter_mut().find(|write| write.number == page) {
            write.before.as_ref()?;
            let edited = interior(page, &write.after, highest)?;
            let merged = Edit::between(&base, &edited)?.merge(&theirs)?.to_page(now.len())?;
            *write = Rewrite::new(page, Some(now.clone()), merged);
            repairs.altered.insert(page.0);
            repairs.merged += 1;
        }
        Some(())
    }

    /// Rule 3. Balancing pushes entries down into the children that it rearranges.
    fn entries_survive(&self, edit: &Edit<'_>, highest: PageNo, past: &impl Past) -> Option<bool> {
        for (entries, children) in edit.lost_dividers() {
            let mut missing = entries.to_vec();
            for child in children {
                let page = self.newest(*child, past)?;
                let cells = Node::new(*child, &page, highest).cells()?;
                missing.retain(|entry| !cells.contains(entry));
            }
            if !missing.is_empty() {
                return Some(false);
            }
        }
        Some(true)
    }

    /// Rule 5. Returns the file's new length, or a page that is taken and can't move.
    fn place_new_pages(&self, proposal: &mut Proposal, repairs: &mut Repairs) -> Result<u32, PageNo> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let may_move = !footprint.allocated.is_empty() && !footprint.opaque && staged.is_empty();
        let links =
            may_move.then(|| Links::find(writes, &footprint.allocated, self.highest(footprint))).flatten();
        let movable = links.as_ref().map(Links::movable).unwrap_or_default();
        let fixed = &footprint.allocated - &movable;
        if let Some(taken) = fixed.iter().find(|page| !self.space.is_vacant(*page)) {
            return Err(PageNo(taken));
        }
        let places: PageSet = self
            .space
            .vacancies()
            .filter(|page| !fixed.contains(*page))
            .take(movable.len() as usize)
            .collect();
        if let Some(links) = links {
            let moves = movable.iter().map(PageNo).zip(places.iter().map(PageNo));
            let moves = moves.filter(|(from, to)| from != to).collect();
            links.renumber(writes, &moves, &mut repairs.altered);
            repairs.renumbered = moves.len() as u64;
        }
        footprint.allocated = fixed | places;
        Ok(self.space.page_count().max(footprint.allocated.max().unwrap_or(0)))
    }

    /// Adds the division of a leaf to a valid proposal, if that only updates pages in place.
    fn make_cut(
        &self,
        cut: Cut,
        proposal: &mut Proposal,
        repairs: &mut Repairs,
        past: &impl Past,
    ) -> Option<()> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let is_plain = footprint.allocated.is_empty() && footprint.freed.is_empty() && staged.is_empty();
        if !is_plain || footprint.exact || footprint.opaque || footprint.reads.len() > MOST_READS_TO_CUT {
            return None;
        }
        // It read the way to the leaf, and has been found to be right about it.
        let as_left = |page: PageNo| match writes.iter().find(|write| write.number == page) {
            Some(write) => Some((page, write.after.clone())),
            None => Some((page, self.newest(page, past)?)),
        };
        let pages: Vec<_> = footprint.reads.iter().map(PageNo).map(as_left).collect::<Option<_>>()?;
        let vacancies = self.space.vacancies().map(PageNo);
        for (number, after) in divide::divide(cut, &pages, self.highest(footprint), vacancies)? {
            let before = match writes.iter().position(|write| write.number == number) {
                Some(place) => writes.remove(place).before,
                None => pages.iter().find(|(page, _)| *page == number).map(|(_, content)| content.clone()),
            };
            if before.is_none() {
                footprint.allocated.insert(number.0);
            }
            writes.push(Rewrite::new(number, before, after));
            repairs.altered.insert(number.0);
        }
        repairs.divided += 1;
        Some(())
    }

    /// Whether the proposal agrees with itself.
    fn check_form(&self, proposal: &Proposal) -> Result<(), &'static str> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let inline = PageSet::from_sorted_iter(writes.iter().map(|write| write.number.0))
            .map_err(|_| "its pages are out of order")?;
        let written = &inline | staged;
        let is_as_declared = |write: &Rewrite| {
            write.after.len() == footprint.page_size.bytes()
                && write.before.is_none() == footprint.allocated.contains(write.number.0)
        };
        let rules = [
            (footprint.snapshot <= self.saved, "its snapshot doesn't exist"),
            (footprint.reads.contains(PageNo::FIRST.0), "it didn't read page 1"),
            (footprint.exact || !footprint.reshapes, "it reshapes a file that it saw only part of"),
            (inline.is_disjoint(staged) && written.is_disjoint(&footprint.freed), "it changes a page twice"),
            (writes.iter().all(is_as_declared), "a page isn't what it declares"),
            (footprint.allocated.is_subset(&written), "a new page has no content"),
            ((written - &footprint.allocated).is_subset(&footprint.reads), "it overwrites a page unread"),
            (footprint.freed.is_subset(&footprint.reads), "it frees a page unread"),
        ];
        rules.into_iter().try_for_each(|(holds, complaint)| if holds { Ok(()) } else { Err(complaint) })
    }

    /// Whether the proposal, its reads being current, agrees with the database.
    fn check_space(&self, proposal: &Proposal, page_count: u32) -> Result<(), &'static str> {
        let Proposal { footprint, writes, staged, .. } = proposal;
        let fresh = Space::new(Shape { page_size: footprint.page_size, ..Shape::default() }, PageSet::new());
        let is_resized = footprint.page_size != self.space.page_size();
        let space = if is_resized { &fresh } else { &self.space };
        let written = writes.iter().map(|write| write.number.0).chain(staged);
        let mut replaced =
            written.clone().filter(|page| !footprint.allocated.contains(*page)).chain(&footprint.freed);
        let rules = [
            (
                footprint.reshapes || !(is_resized || page_count < space.page_count()),
                "it reshapes the file unsaid",
            ),
            (written.max() <= Some(page_count), "it writes past the end"),
            (footprint.allocated.iter().all(|page| space.is_vacant(page)), "a new page is in use"),
            (replaced.all(|page| space.is_used(page)), "it changes a page that has no content"),
            (
                space.used_above(page_count).all(|page| footprint.freed.contains(page)),
                "it cuts off pages in use",
            ),
        ];
        rules.into_iter().try_for_each(|(holds, complaint)| if holds { Ok(()) } else { Err(complaint) })
    }

    fn apply(&mut self, proposal: Proposal, page_count: u32, repairs: Repairs) -> Effects {
        let Proposal { footprint, writes, staged, checksum_change } = proposal;
        let (version, highest) = (self.head().next(), self.highest(&footprint));
        let mut unseen = staged | &footprint.freed;
        if footprint.page_size != self.space.page_size() {
            unseen.extend(self.space.used_above(0));
            self.space =
                Space::new(Shape { page_size: footprint.page_size, ..Shape::default() }, PageSet::new());
        }
        self.space.update(&footprint.allocated, &footprint.freed, page_count);
        self.checksum.0 ^= checksum_change.0;
        if !unseen.is_empty() {
            self.unsaved.retain(|page, _| !unseen.contains(page.0));
        }
        let (mut pages, mut patches) = (Vec::new(), Vec::new());
        for Rewrite { number, before, after, delta } in &writes {
            for content in before.iter().chain([after]) {
                self.checksum.toggle(*number, content);
            }
            self.unsaved.insert(*number, after.clone());
            let is_patch = before.is_some() && delta.as_bytes().len() <= LONGEST_PATCH;
            if is_patch && Node::new(*number, after, highest).is_interior() {
                patches.push(Patch { page: *number, version, delta: delta.clone() });
            } else {
                pages.push(*number);
            }
        }
        self.recent.push(unseen, pages, patches);
        let (shape, checksum) = (self.space.shape(), self.checksum);
        Effects { version, shape, checksum, writes, freed: footprint.freed, repairs }
    }

    /// A page as of the head, if it has content that is at hand.
    fn newest(&self, page: PageNo, past: &impl Past) -> Option<Page> {
        if self.recent.changed_after(page, self.saved) {
            self.unsaved.get(&page).cloned()
        } else {
            past.page(page, self.saved)
        }
    }

    /// No link in the proposal's pages, its snapshot's or the head's leads higher.
    fn highest(&self, footprint: &Footprint) -> PageNo {
        PageNo(self.space.page_count().max(footprint.page_count))
    }
}

fn interior(number: PageNo, page: &Page, highest: PageNo) -> Option<Interior<'_>> {
    Node::new(number, page, highest).interior()
}
