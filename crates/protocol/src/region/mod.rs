//! Messages for a second region. All need an admin's token for all databases, and each is safe to repeat.
//!
//! The *source* and its *follower* are two clusters that never talk to each other. `pagefold follow` and `pagefold promote` carry
//! everything between them.

pub mod terms;

use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{DatabaseId, PageNo, Timestamp, Version};
use serde::{Deserialize, Serialize};

use self::terms::{Issued, Report, Sign, Term, TermStatus};
use crate::feed::Position;
use crate::name::Listing;

/// The most that a [`Step::Read`] may ask for.
pub const BATCH_BYTES: u32 = 4 << 20;
/// A source counts as having been down once all of its servers have been paused, or without their store, for this long.
pub const DOWN_AFTER: Duration = Duration::from_secs(10);

/// The other cluster of a pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// Its [`Overview::identity`].
    pub identity: u64,
    /// Where `pagefold follow` has reached it.
    pub url: String,
}

/// What a cluster is to other regions. One that has been promoted can get a follower of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    /// It rises with each change.
    pub serial: u64,
    /// The cluster that it follows, or did until its promotion.
    pub source: Option<Peer>,
    /// How it was promoted, if it has been.
    pub promotion: Option<Promotion>,
    /// The cluster that follows it.
    pub follower: Option<Peer>,
    /// Whether that has taken its place, or is about to.
    pub is_fenced: bool,
}

impl Ties {
    /// The cluster that it follows now.
    pub fn followed(&self) -> Option<&Peer> {
        self.source.as_ref().filter(|_| self.promotion.is_none())
    }
}

/// How much a follower had when it was promoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promotion {
    /// Every commit of a source that was fenced, and whose date this then was.
    Whole(Timestamp),
    /// The source may have later commits.
    Partial,
}

/// A change to a cluster's [`Ties`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Makes an empty cluster a follower.
    Follow(Peer),
    /// Ends that.
    Promote(Promotion),
    /// Makes a cluster a source.
    AddFollower(Peer),
    /// Has a source take no more writes, in favour of the follower with this identity.
    Fence(u64),
    /// An operator's word that the follower was not promoted.
    Resume,
    /// The same, and that it never will be.
    ForgetFollower,
}

/// What any server does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gives the cluster's [`Overview`].
    Describe,
    /// The same, after a change.
    Change(Change),
    /// In a source: lists the heads of the databases that this one server owns.
    Heads,
    /// In a source: tells one server that the follower with this identity was still unpromoted after it had shown its doubt.
    Reassure(u64, Doubt),
    /// Gives the checkpoint of a dropped database.
    LastCheckpoint(DatabaseId),
    /// In a follower: chooses the id of a copy, to whose folder packs can then be uploaded.
    Reserve {
        /// The source's database.
        original: Listing,
        /// A copy that it is to replace.
        unfit: Option<DatabaseId>,
    },
    /// In a follower: gives such an id the history in a checkpoint.
    Adopt(DatabaseId, Bytes),
    /// In a follower: puts a copy that was adopted in the catalog.
    Publish(DatabaseId),
    /// In a follower: undoes the drop of a copy.
    Undrop(DatabaseId),
    /// In a follower: deletes a copy that was never published.
    Abandon(DatabaseId),
    /// In a follower: passes the source's heads on to the one server that owns their copies, under the copies' ids.
    Vouch(Vec<Head>),
    /// In a follower: notes up to when it has all of every database, for `pagefold status`.
    NoteProgress(Timestamp),
    /// As `Change`, if the ties still have this [`Ties::serial`]. So one that is read late undoes nothing. It ends no [`Doubt`].
    ChangeFrom(u64, Change),
    /// In a source whose ties have a fence and still this serial: keeps [`Change::Resume`] from lifting that. It gives the [`Overview`].
    Seal(u64),
    /// In a follower: gives a dropped copy the date at which its original was dropped once more.
    Redate(DatabaseId, Timestamp),
    /// In a follower, or one that has been promoted: stores one of the source's tombstones.
    KeepTombstone(Bytes),
    /// Retired. It was the sign of life of 0.1.0.
    KeepInTouch,
    /// In a follower: lists a database that the source has lost as lost here too, if its name is free.
    KeepLost(Listing),
    /// Undoes that.
    FreeLost(Listing),
    /// What a `follow` of 0.2.0 knows of the source. It binds nobody, and is ignored.
    Attest(Attestation),
    /// Gives a `promote` of 0.2.0 no attestation.
    Attested,
    /// In a source with no term in force: promises to say this again, or else [`Request::Farewell`]. Any other end counts as being
    /// down. It is for as long as either cluster, or `follow`, is of 0.2.0, and no promotion rests on it.
    Pledge(Pledge),
    /// Ends that pledge, and the earlier ones with its secret. It needs no token.
    Farewell(Pledge),
    /// In a follower that has not been promoted: issues the next [term](terms).
    TakeTerm {
        /// The source's [`TermStatus::number`].
        above: u64,
        /// Who is to hold it.
        holder: [u8; 16],
    },
    /// In a follower: gives its newest term, after taking note of any word from a holder.
    NewestTerm(Option<Report>),
    /// In a follower: promotes it, if this is its newest term and has been given up. It gives the [`Overview`].
    PromoteAfter(Term),
    /// In a source: gives one server's [`TermStatus`]. That has any term stored soon after.
    Sign(Sign),
    /// The same, for a term that will never be given up. It needs no token if the server knows that holder.
    EndTerm(Term),
}

/// The word of one `follow` to one server that it is running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// Random for each start of `follow`.
    pub secret: [u8; 16],
    /// It rises with each farewell.
    pub serial: u64,
}

/// What only a database's owner does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// In a source: as [`Manage::Lend`](crate::admin::Manage::Lend), but with only what has been folded anyway.
    Lend,
    /// In a source: gives what follows a place.
    Read {
        /// How far the copy has come.
        after: Place,
        /// About how much is wanted. If the next commit is larger, the answer may lack it.
        most_bytes: u32,
        /// Whether to fail unless the source is fenced, and no owner can ever add to the database.
        is_last: bool,
    },
    /// In a follower: adds what was read, if it goes on from the copy. It gives a [`Holding`] in any case.
    Append(Option<Bytes>),
    /// In a follower: drops a copy so that this can be undone, with the dates of the original's drop if there are any.
    SetAside(Option<(Timestamp, Timestamp)>),
    /// In a follower that has been promoted: makes a copy writable.
    Promote,
    /// In a follower: as [`Request::Adopt`] for a fork of this database, whose packs then need not be uploaded.
    Fork(DatabaseId, Bytes),
}

/// What those requests return.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// There is nothing more to say.
    Done,
    /// For `Describe` and `Change`.
    Overview(Overview),
    /// For `Heads`.
    Heads(Vec<Head>, Option<Doubt>),
    /// For `Lend` and `LastCheckpoint`.
    Checkpoint(Bytes),
    /// For `Reserve`.
    Reserved(DatabaseId),
    /// For `Vouch`: the copies that this server does not own.
    Unowned(Vec<DatabaseId>),
    /// For `Read`.
    Sent(Sent),
    /// For `Read`: the next commit is not kept, so the database has to be copied afresh.
    Expired,
    /// For `Read`: the source lacks the copy's last commit, as after it has been recovered from an older state.
    Diverged,
    /// For `Append`.
    Holding(Holding),
    /// For `Promote`: the last commit that came from the source, and up to when that is known to have been its newest.
    /// A database that was made since has none.
    Promoted(Option<(Position, Timestamp)>),
    /// For `Attested`.
    Attested(Option<Attested>),
    /// For `TakeTerm` and `NewestTerm`.
    Issued(Option<Issued>),
    /// For `Sign` and `EndTerm`.
    TermStatus(TermStatus),
}

/// What a `follow` of 0.2.0 says of the source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// The source's date when this `follow` last listed its databases.
    pub reached: Timestamp,
    /// How long ago any of its servers last took a [`Request::Pledge`].
    pub silence: Duration,
}

/// What a follower of 0.2.0 keeps of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attested {
    /// The follower's date at the last one.
    pub noted: Timestamp,
    /// The source's date when a `follow` was last in touch with it.
    pub reached: Timestamp,
    /// How often it has been said since that the source's lease has run out. It rises only while a `follow` runs.
    pub lapses: u64,
}

/// Who a cluster is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// Only a copy of its commit store has the same, or a source that was recovered on its pack store.
    pub identity: u64,
    /// What it is to other regions.
    pub ties: Ties,
    /// Its date.
    pub date: Timestamp,
    /// In a follower, the last time that [`Request::NoteProgress`] has brought.
    pub progress: Option<Timestamp>,
    /// The address of the server that has answered.
    pub server: String,
}

/// A moment in one run of a source's server. What is said to it afterwards names that, and so counts for less if it comes late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    /// It differs for each start of the server.
    pub run: u64,
    /// In microseconds.
    pub uptime: u64,
}

/// Says that a database had no later commit than one up to some time, and never will.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Head {
    /// Which database.
    pub database: DatabaseId,
    /// That commit.
    pub position: Position,
    /// That time.
    pub through: Timestamp,
    /// A hash of its settings, its window and its hold.
    pub policy: u64,
}

/// How far a copy has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its newest commit.
    pub position: Position,
    /// The last page that it has of the next, if that comes in parts, or else 0.
    pub page: PageNo,
}

/// Some of a source's commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    /// For [`Step::Append`].
    pub batch: Bytes,
    /// How many of the bytes that were asked for it has used.
    pub bytes: u32,
    /// The newest version when it was asked for.
    pub head: Version,
    /// As [`Head::policy`].
    pub policy: u64,
    /// The address of the owner.
    pub owner: String,
}

/// What a follower has of a database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// Where to go on.
    pub place: Place,
    /// It has every commit up to this time.
    pub through: Timestamp,
    /// The address of the owner.
    pub owner: String,
}
