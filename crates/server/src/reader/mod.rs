//! Serving one database's snapshots and pages. Nobody reads a commit that is not durable.
//!
//! A [`Reader`] knows nothing of writers, and takes none of their locks. It needs only the database's [`Versions`], which a
//! follower has as well as an owner, and an [`Authority`] to vouch that their head is the newest.

mod invalidations;
mod lookup;
mod pins;
mod prefetch;
mod snapshots;
#[cfg(test)]
pub mod tests;
mod trees;
mod walk;
mod writers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::BoxFuture;
use pagefold_format::{Epoch, Version};
use pagefold_history::{Commit, Error, SpinThenPark, Versions};
use pagefold_protocol::transaction::Snapshot;
use pagefold_protocol::{At, Refusal};
use parking_lot::{Mutex, MutexGuard};

use self::invalidations::Invalidations;
pub use self::lookup::MOST_PAGES as MOST_FOUND;
use self::pins::Pins;
pub use self::prefetch::OPENING_BYTES;
pub use self::writers::GrantedTurn;
use crate::access::budget::Budget;
use crate::access::caller::{Caller, PeerId};
use crate::request::refusal;

/// What a reader can't learn from the versions themselves.
pub trait Authority: Send + Sync {
    /// The epoch under which a transaction that begins here would commit.
    fn epoch(&self) -> Epoch;

    /// Succeeds only if the head has every commit that has been acknowledged to anyone.
    fn confirm(&self) -> Result<(), Refusal>;

    /// Fails while no transaction may begin at the head, since a commit that is past its expiry may yet take effect.
    fn check_settled(&self) -> Result<(), Refusal>;

    /// Fails once a recovery has taken the database over, so that only its past may be read here.
    fn check_present(&self) -> Result<(), Refusal>;

    /// Learns that the database has turned out to have a later owner.
    fn note_deposed(&self);

    /// The commit that a user means by `at`. The answer for a time must never change.
    fn locate(&self, at: At) -> BoxFuture<'_, Result<Commit, Refusal>>;
}

/// One database, as one server reads it.
pub struct Reader {
    versions: Arc<Versions>,
    authority: Box<dyn Authority>,
    /// Whoever appends commits adds them here first. If nobody does, clients are told what changed without patches.
    pub invalidations: Invalidations,
    pins: SpinThenPark<Mutex<Pins>>,
    /// Every request asks, so this takes no lock.
    is_serving: AtomicBool,
}

impl Reader {
    pub fn new(versions: Arc<Versions>, authority: impl Authority + 'static) -> Self {
        Self {
            invalidations: Invalidations::after(&versions.head()),
            versions,
            authority: Box::new(authority),
            pins: SpinThenPark::new(Mutex::default()),
            is_serving: true.into(),
        }
    }

    pub fn versions(&self) -> &Versions {
        &self.versions
    }

    pub fn authority(&self) -> &dyn Authority {
        &*self.authority
    }

    /// Tells the authority if a refusal shows that it has been deposed.
    pub fn heed(&self, refusal: &Refusal) {
        if *refusal == Refusal::NotOwner && self.is_serving() {
            self.authority.note_deposed();
        }
    }

    /// Notes that a process is about to begin at the head, and fails if none may yet.
    pub fn admit_snapshot(&self, peer: PeerId) -> Result<(), Refusal> {
        self.unsettle(peer);
        self.authority.check_settled()
    }

    /// Fails if a client has seen a later version than the head.
    pub fn check_known(&self, version: impl Into<Option<Version>>) -> Result<(), Refusal> {
        if version.into() > Some(self.versions.head().version) { Err(behind()) } else { Ok(()) }
    }

    /// Pins a caller's snapshot, or renews the pin.
    pub fn pin_snapshot(
        &self,
        caller: Caller,
        snapshot: Version,
        budget: &Arc<Budget>,
    ) -> Result<(), Refusal> {
        let pin = self.versions.pin_alone(snapshot).map_err(refusal::of)?;
        self.pins_while_serving()?.pin_snapshot(caller, pin, budget)
    }

    pub fn has_pinned(&self, caller: Caller) -> bool {
        self.pins.lock().holds(&caller)
    }

    pub fn unpin(&self, caller: Caller) {
        self.pins.lock().release(&caller);
    }

    /// A process is taking a snapshot. Until it [settles](Self::settle), that is kept for as long as one that it had pinned.
    pub fn unsettle(&self, peer: PeerId) {
        self.pins.lock().unsettle(peer);
    }

    /// It has pinned each that it still has open, or has gone.
    pub fn settle(&self, peer: PeerId) {
        self.pins.lock().settle(peer);
    }

    /// How long until only the `window`, and clients that asked, keep what is old now from being collected.
    pub fn until_collectable(&self, window: Duration) -> Duration {
        self.pins.lock().brief_beyond(window)
    }

    /// Lets go of what silent clients have left behind, and says whether no snapshot is open. Call it every second.
    pub fn tick(&self) -> bool {
        let mut pins = self.pins.lock();
        pins.tick();
        let is_unread = pins.is_empty();
        drop(pins);
        if is_unread {
            self.invalidations.shrink();
        }
        is_unread
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving.load(SeqCst)
    }

    /// The snapshots that are open stay pinned.
    pub fn refuse_new_snapshots(&self) {
        self.is_serving.store(false, SeqCst);
    }

    /// Refuses new snapshots, and lets go of those that are open.
    pub fn stop(&self) {
        self.refuse_new_snapshots();
        *self.pins.lock() = Pins::default();
    }

    /// The refusal for an error of the versions.
    pub fn refusal(&self, error: Error) -> Refusal {
        // A pack that seems to be missing may have been collected by a later owner.
        match error {
            Error::Damaged(_) if !self.is_serving() => Refusal::NotOwner,
            Error::Damaged(_) => self.authority.confirm().err().unwrap_or_else(|| refusal::of(error)),
            _ => refusal::of(error),
        }
    }

    fn pins_while_serving(&self) -> Result<MutexGuard<'_, Pins>, Refusal> {
        Some(self.pins.lock()).filter(|_| self.is_serving()).ok_or(Refusal::NotOwner)
    }
}

pub fn snapshot_of(commit: &Commit) -> Snapshot {
    Snapshot { version: commit.version, time: commit.time, shape: commit.shape }
}

/// For a client that has seen a later version or epoch than this server has.
pub fn behind() -> Refusal {
    Refusal::Ailing("the server is behind what this client has already seen".into())
}
