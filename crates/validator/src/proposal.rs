//! What goes into validation, and what comes out.

use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, PageSize, Shape, Version};
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::Footprint;

use super::rows::RowEdits;
use super::{Precheck, WriterId};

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
    /// What it read and changed as rows.
    pub rows: Rows,
    /// The work on those that has been done already.
    pub precheck: Precheck,
    /// The most bytes to which it may grow the file.
    pub size_limit: u64,
    /// Whether its application counts on the exclusive lock, and so on nobody having committed since its snapshot.
    pub is_exclusive: bool,
}

impl Proposal {
    /// Takes the pages that its changes have made as its own writes.
    pub(super) fn add(&mut self, RowEdits { writes, freed }: RowEdits, page_size: PageSize) {
        self.footprint.page_size = page_size;
        self.footprint.allocated.extend(writes.iter().filter(|it| it.before.is_none()).map(|it| it.number.0));
        self.writes.extend(writes);
        for (number, before) in freed {
            self.footprint.freed.insert(number.0);
            self.checksum_change.toggle(number, &before);
        }
    }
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
    /// A write whose delta is worked out here.
    pub fn new(number: PageNo, before: Option<Page>, after: Page) -> Self {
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
    /// Whether its pages were made here, from changes to rows.
    pub is_from_rows: bool,
}

/// Why a proposal doesn't commit, or a reservation isn't granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// Another commit got to this page first, or to rows of the tree whose root it is.
    Stale(PageNo),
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
