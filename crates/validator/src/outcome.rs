//! What comes out of validation.

use pagefold_format::tree::Edits;
use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, Shape, Version};
use pagefold_protocol::transaction::AbortReason;

use super::WriterId;

/// The most bytes of pages that one commit's changes may write and free.
pub const MOST_EDITED_BYTES: usize = 8 << 20;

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
    /// A write whose delta is worked out here.
    pub fn new(number: PageNo, before: Option<Page>, after: Page) -> Self {
        let delta =
            before.as_ref().map_or_else(|| Delta::image(&after), |before| Delta::between(before, &after));
        Self { number, before, after, delta }
    }

    /// What some writes do to the database's checksum.
    pub(super) fn checksum_change(writes: &[Self]) -> Checksum {
        let mut change = Checksum::default();
        for Self { number, before, after, .. } in writes {
            before.iter().chain([after]).for_each(|content| change.toggle(*number, content));
        }
        change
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
    /// The staged pages that it leaves free.
    pub discarded: PageSet,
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
    /// Whether its pages were made here, from changes to rows.
    pub is_from_rows: bool,
}

/// Why a proposal doesn't commit, or a reservation isn't granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It has lost.
    Aborted(AbortReason),
    /// It can't be judged until this page of the newest version is in the [`Past`](super::Past).
    Missing(PageNo),
    /// No correct client would have sent it.
    Malformed(&'static str),
    /// It would grow the file past this many bytes.
    TooLarge(u64),
    /// It might break this writer's reservation. It can be judged again once that has ended.
    Reserved(WriterId),
    /// What it asks to reserve is too wide, or too much is reserved already.
    Unreservable,
    /// No reservations are being granted, since the database is about to move.
    Suspended,
}

impl Rejection {
    /// Another commit got to this page first, or to rows of the tree whose root it is.
    pub fn stale(page: PageNo) -> Self {
        AbortReason::Stale(page).into()
    }
}

impl From<AbortReason> for Rejection {
    fn from(reason: AbortReason) -> Self {
        Self::Aborted(reason)
    }
}

/// The pages that some changes to rows write and free.
#[derive(Clone, Debug, Default)]
pub struct RowEdits {
    pub writes: Vec<Rewrite>,
    /// Each with what it had held.
    pub freed: Vec<(PageNo, Page)>,
    /// What both do to the database's checksum.
    pub checksum_change: Checksum,
}

impl From<Edits> for RowEdits {
    fn from(Edits { written, freed }: Edits) -> Self {
        let writes = written.into_iter().map(|(number, (before, after))| Rewrite::new(number, before, after));
        Self::new(writes.collect(), freed.into_iter().collect())
    }
}

impl RowEdits {
    pub fn new(writes: Vec<Rewrite>, freed: Vec<(PageNo, Page)>) -> Self {
        let mut checksum_change = Rewrite::checksum_change(&writes);
        freed.iter().for_each(|(number, before)| checksum_change.toggle(*number, before));
        Self { writes, freed, checksum_change }
    }

    /// Adds those of another tree.
    pub fn add(&mut self, other: &Self) {
        self.writes.extend_from_slice(&other.writes);
        self.freed.extend_from_slice(&other.freed);
        self.checksum_change.0 ^= other.checksum_change.0;
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.writes.iter().map(|write| write.number).chain(self.freed.iter().map(|(number, _)| *number))
    }
}
