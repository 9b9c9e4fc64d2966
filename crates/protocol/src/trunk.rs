//! The *trunk*: a relay's one connection to the owner of one database.
//!
//! A relay follows the owner's log, answers readers, and passes on what only the owner can decide. The owner never waits for
//! it. A trunk belongs to one owner, and so to one epoch. It ends when that stops, and all of its clients are then gone.
//!
//! # Opening
//!
//! The relay dials the owner's usual address, with TLS if it has that itself. Each side proves that it can read the
//! database's commit store (`server/trunk/proof.rs`). Then both send [frames](crate::frame) under the id of no request: [`Up`]
//! from the relay and [`Down`] from the owner. The first is [`Up::Attach`], and its answer [`Down::Attached`] or [`Down::Detached`].
//!
//! # What the order means
//!
//! All that goes down is in one order, and a relay acts on each message only after it has applied those before.
//!
//! 1. A [`Down::Log`] is **queued on every trunk before the owner's head moves**. So whatever follows it was said by an owner
//!    whose head had no commit that the relay lacks.
//! 2. It **leaves only after that head has moved**. So a relay is never ahead of its owner, and may show its own head: whoever
//!    begins later, here or anywhere else, sees that commit too. A head that it has read from the commit store is not yet
//!    such a head. It becomes one when [`Attachment::head`] or a `Log` reaches it.
//! 3. A reader begins only on the [`Down::Vouch`] for an [`Up::Ask`] that **left after the reader came**. The relay then has
//!    every commit that was acknowledged before. A writer needs none, since its [`Decision`] says the same.
//!
//! No clock is involved, beyond the owner's own lease.
//!
//! # Who answers what
//!
//! | request | the relay | the owner |
//! | --- | --- | --- |
//! | `Begin` of a reader at the newest version | answers after a `Vouch` | |
//! | `Fetch`, `LookUp`, `Prefetch`, `FreePages` | answers; after a `Vouch` if it is beyond its head | |
//! | `Begin` of a writer, `BeginWriting`, `Acquire` | keeps lookups, cached pages and unlocked keys, and adds the pages | sends a [`Decision`] |
//! | an `Acquire` with no id, and no lock on a leaf that was written lately | answers, if the last `Vouch` had an entry | is told |
//! | a commit, `Resolve` | may add a [`Precheck`], and adds the changes to `Saved` | answers, with empty changes |
//! | all else, with `Compare`, `Pin`, `Begin` in the past, staging, locks and notices | passes it on whole | answers in full |
//!
//! A relay never repeats a request. If its trunk ends, those under way get [`Refusal::Abandoned`].

use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Delta, Epoch, PageNo, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::admin::Listing;
use crate::identity::{ProcessId, ServerId};
use crate::passage::{OpenEntry, Passage};
use crate::rows::{AllocationKind, GrantedLocks, ValidationMode};
use crate::stopwatch::{Dated, Reading};
use crate::transaction::{AbortReason, LockHints, Snapshot};
use crate::{Handle, ProtocolVersion, Refusal, Request, Response, Token};

/// A relay sends an [`Up::Ask`] at least this often, even with nothing to ask.
pub const ASK_EVERY: Duration = Duration::from_millis(100);

/// It has no more of them unanswered than this.
pub const MOST_ASKS: usize = 4;

/// One of a relay's client connections. The relay chooses it, and never uses it twice on one trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientNo(pub u64);

/// One piece of background work, on one trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobNo(pub u64);

/// What a relay sends. `R` lets it encode a request from a reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Up<R = Request> {
    /// The first message, and only that. From now on the owner pushes its log.
    Attach {
        /// Which.
        database: DatabaseId,
        /// The address under which the cluster knows the relay.
        relay: String,
    },
    /// The relay has caught up, so clients may be sent to it.
    Serving,
    /// A client has come. The owner treats it as one of its own connections, and checks its token again.
    Open {
        /// What it is called from now on.
        client: ClientNo,
        /// What it understands.
        version: ProtocolVersion,
        /// Who it is, if it has said.
        process: Option<ProcessId>,
        /// What it has shown the relay.
        token: Option<Token>,
    },
    /// Its connection has ended, or its grant has.
    Close(ClientNo),
    /// A `Transaction`, `Noted`, `Named`, `Pin`, `Compare` or `Probe` for this database. One client's stay in their order.
    Request {
        /// Whose.
        client: ClientNo,
        /// What its answer will name, or [`ONE_WAY`](crate::frame::ONE_WAY) for none. The relay may choose its own.
        id: u32,
        /// A commit's times are on the owner's stopwatch: see [`StopwatchOffset`].
        request: R,
        /// For a commit of rows, what the relay has worked out already.
        precheck: Option<Precheck>,
    },
    /// A writer's reads have turned out to be stale, so its locks pass on.
    Lose(ClientNo, Handle, AbortReason),
    /// The relay has answered a writer's statement by itself, as [`Vouch::entry`] lets it.
    Passage(ClientNo, Handle, Passage),
    /// A writer has been given these pages, so its commit will probably need them. It is sent if [`Vouch::wants_pages`].
    Warm(Vec<PageNo>),
    /// Part of a long request has come from this client, with its renewals behind it.
    Progress(ClientNo),
    /// It ends a batch. Each gets one [`Down::Vouch`], in order.
    Ask(Ask),
    /// The outcome of a [`Down::Job`], in `history`'s own encoding, or why there is none.
    Done(JobNo, Result<Bytes, String>),
    /// For the oldest [`Down::Echo`] that has had none.
    Echo,
}

/// The question whether the owner still is one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ask {
    /// How many readers wait for the answer. They count as the database's load.
    pub readers: u32,
    /// Their clients, whose snapshots the owner then keeps as it does those of its own. A client may be left out if it was
    /// named within the last second, and has sent no `End` for its whole process since.
    pub unsettled: Vec<ClientNo>,
}

/// What an owner sends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Down {
    /// The first message, if the database is owned here.
    Attached(Box<Attachment>),
    /// The last message. The owner is not here, or has stopped.
    Detached(Refusal),
    /// A durable value of the log, as it is in the commit store. Each goes on from the one before.
    Log(Bytes),
    /// The stored manifest, whenever that has changed. It names no commit that has not been pushed.
    Manifest(Bytes),
    /// For the oldest [`Up::Ask`] that has had none. A refusal is for the readers that waited, and ends nothing.
    Vouch(Result<Vouch, Refusal>),
    /// What a writer has been granted. The relay makes an answer of it.
    Decided(ClientNo, u32, Decision),
    /// Whole frames of a [`Response`], each under its request's id. [`responses`] reads them.
    Answers(ClientNo, Bytes),
    /// The owner has ended this client's session, since its grant has ended. The relay closes its connection.
    Expelled(ClientNo),
    /// Background work for `history`, in its own encoding. It concerns only commits and layers that have been pushed.
    Job(JobNo, Bytes),
    /// The owner no longer waits for that. The relay stops it, and still sends [`Up::Done`] once it writes nothing more.
    Cancel(JobNo),
    /// The owner times its way back. It is sent only once the upgrade to version 8 is complete.
    Echo,
    /// Part of a long message has come, behind which the relay's questions wait. Since version 8.
    Alive,
    /// The root of a layer that the next [`Down::Log`] names, in `history`'s own encoding. Since version 8.
    Root(Bytes),
}

/// Whom a relay has attached to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attachment {
    /// The database.
    pub listing: Listing,
    /// Those that it descends from by forks: each one's name if it is known, and the version and time of the fork.
    pub origins: Vec<(Option<String>, Version, Timestamp)>,
    /// The server that owns it.
    pub owner: ServerId,
    /// The owner's, for as long as the trunk lasts.
    pub epoch: Epoch,
    /// The first [`Down::Log`] goes on from this commit. The relay reads the commit store up to here, and must find the
    /// same there. Otherwise it has followed another history, and drops all that it has.
    pub head: Snapshot,
    /// As in [`Vouch`].
    pub stopwatch: Reading,
}

/// The owner's word that its lease was good after it had chosen `head`, that no commit past its expiry may yet take effect,
/// and that no recovery has replaced it. `head` and all later versions are kept for as long as a snapshot taken there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch {
    /// The relay has it by now.
    pub head: Version,
    /// The least time from one batch to the next. It grows with the owner's relays, and shrinks with its cores.
    pub gap: Duration,
    /// What the owner's stopwatch showed.
    pub stopwatch: Reading,
    /// While there is one, the relay may for a moment answer an `Acquire` that wants only pages.
    pub entry: Option<OpenEntry>,
    /// False if the owner has all of the database in memory.
    pub wants_pages: bool,
    /// The edition of the database's roster, which the relay reads only when this changes.
    pub roster: u64,
}

/// What an owner has granted a writer. One that begins it says all that a [`Vouch`] does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    /// For `Begin`.
    Begin(Option<LockHints>),
    /// For `BeginWriting`.
    FirstStatement {
        /// Absent if it has the database to itself.
        lock_hints: Option<LockHints>,
        /// Present if it is to be validated by rows.
        validation_mode: Option<ValidationMode>,
        /// The kind that the owner took each request for ids to be. `None` if it has dropped the statement's needs.
        kinds: Option<Vec<AllocationKind>>,
        /// Its locks and ids.
        grant: GrantedLocks,
    },
    /// For `Acquire`.
    LaterStatement {
        /// The snapshot that it may move to, if that is newer than its own.
        newest: Option<Snapshot>,
        /// As above.
        kinds: Vec<AllocationKind>,
        /// As above.
        grant: GrantedLocks,
    },
}

/// What a commit's ranges and changes come to in one version. The owner trusts it as it does its own work, for each part
/// whose pages have not changed since. No client can send one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Precheck {
    /// The relay's head.
    pub version: Version,
    /// Each range that holds its rows there, in rising order: its place in the commit's list, and the pages that show it.
    pub ranges: Vec<(usize, Vec<PageNo>)>,
    /// The trees whose changes take no new page, and free none.
    pub trees: Vec<EditedTree>,
}

/// All of a commit's changes to one tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditedTree {
    /// Its root.
    pub root: PageNo,
    /// The pages that were read to make them.
    pub pages: Vec<PageNo>,
    /// What they do to each page.
    pub writes: Vec<(PageNo, Delta)>,
}

/// Turns times on a relay's stopwatch, which its clients go by, into times on the owner's.
///
/// It errs only towards the past, as a client's own reckoning does. So a commit expires no later than its client thinks.
#[derive(Clone, Copy, Debug)]
pub struct StopwatchOffset {
    /// What the owner's showed, some time before the relay's showed `own`.
    pub owners: Reading,
    /// The relay's, as that came.
    pub own: Reading,
}

impl StopwatchOffset {
    /// A commit's limit. One on any other stopwatch has passed.
    pub fn limit(self, limit: Reading) -> Reading {
        let millis = if limit.stopwatch == self.own.stopwatch { self.millis(limit.millis) } else { 0 };
        Reading { millis, ..self.owners }
    }

    /// Its writer's date.
    pub fn dated(self, dated: Dated) -> Dated {
        // The relay's stopwatch runs on while the owner's machine is frozen.
        let told = self.millis(dated.told).min(self.owners.millis);
        Dated { not_before: self.millis(dated.not_before), told, ..dated }
    }

    /// Both stopwatches round down, which can put the relay's back by a millisecond.
    fn millis(self, own: u64) -> u64 {
        own.saturating_add(self.owners.millis).saturating_sub(self.own.millis + 1)
    }
}

/// The responses in a [`Down::Answers`], each with its request's id.
pub fn responses(mut frames: &[u8]) -> impl Iterator<Item = Result<(u32, Response), postcard::Error>> {
    std::iter::from_fn(move || {
        let (length, id, rest) = crate::frame::split_header(frames)?;
        let body;
        (body, frames) = rest.split_at(length.min(rest.len()));
        Some(postcard::from_bytes(body).map(|response| (id, response)))
    })
}

#[cfg(test)]
#[test]
fn a_limit_is_no_later_on_the_owners_stopwatch() {
    let at = |stopwatch, millis| Reading { stopwatch, millis };
    let offset = StopwatchOffset { owners: at(1, 500), own: at(2, 9000) };
    assert_eq!(offset.limit(at(2, 10_000)), at(1, 1499));
    assert_eq!(offset.limit(at(2, 100)), at(1, 0));
    assert_eq!(offset.limit(at(3, 10_000)), at(1, 0));
}
