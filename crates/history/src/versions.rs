//! A database's versions, as anybody reads them. It takes no epoch: an owner has one of these, and so has a follower.

use std::sync::{Arc, OnceLock, Weak};

use arc_swap::ArcSwap;
use bytes::Bytes;
use pagefold_format::{PageSize, Version};
use parking_lot::RwLock;

use crate::manifest::Manifest;
use crate::pins::Pins;
use crate::present::Present;
use crate::reread::Keeper;
use crate::state::{PublishedHead, State};
use crate::{Archive, Commit, Error, Pin, SpinThenPark};

/// The pages and the commits of every version that is kept, up to a head. All of them are durable. Whether the head is the
/// database's newest version is for the caller to find out.
pub struct Versions {
    pub(crate) archive: Arc<Archive>,
    /// Held for microseconds, and never across I/O.
    pub(crate) state: SpinThenPark<RwLock<State>>,
    /// It is replaced under the lock of the state, once the cache has all of a commit's pages.
    pub(crate) published: ArcSwap<PublishedHead>,
    pub(crate) pins: Arc<Pins>,
    pub(crate) present: Present,
    /// A follower has none until it takes over.
    pub(crate) keeper: OnceLock<Weak<dyn Keeper>>,
    /// Until then, this catches up for a read whose layer the owner has deleted.
    pub(crate) follower: OnceLock<Weak<dyn Keeper>>,
}

impl Versions {
    pub(crate) fn new(archive: Arc<Archive>, state: State) -> Self {
        Self {
            archive,
            published: state.published_head().into(),
            pins: Pins::of(&state.manifest),
            state: SpinThenPark::new(RwLock::new(state)),
            present: Present::default(),
            keeper: OnceLock::new(),
            follower: OnceLock::new(),
        }
    }

    /// The last commit.
    pub fn head(&self) -> Commit {
        self.published.load().head
    }

    /// Keeps a version and all later ones from being collected, if it has not been yet. Only an owner collects, and it sees
    /// only the pins that were made here.
    pub fn pin(&self, version: Version) -> Result<Pin, Error> {
        self.pins.pin(version, true).ok_or_else(|| self.no_such_version(version))
    }

    /// The same for that version alone: its commit, its pages, its free pages and which pages have changed since.
    pub fn pin_alone(&self, version: Version) -> Result<Pin, Error> {
        self.pins.pin(version, false).ok_or_else(|| self.no_such_version(version))
    }

    /// No page of this version is larger. It takes no I/O.
    pub fn page_size_at_most(&self, version: Version) -> PageSize {
        let PublishedHead { head, resized, .. } = **self.published.load();
        if version >= resized { head.shape.page_size } else { PageSize::LARGEST }
    }

    /// The manifest's sequence number and its bytes, unless it is still the one with the number `known`.
    pub fn manifest_after(&self, known: Option<u64>) -> Option<(u64, Bytes)> {
        Some(self.manifest()).filter(|it| Some(it.sequence) != known).map(|it| (it.sequence, it.encode()))
    }

    /// Shows readers the head of `state`, whose lock the caller still holds.
    pub(crate) fn publish(&self, state: &State) {
        self.published.store(state.published_head());
    }

    /// Goes on from what another has read, as a follower does when the manifest has changed.
    pub(crate) fn replace_with(&self, other: Self) {
        let mut state = self.state.write();
        let old = std::mem::replace(&mut *state, other.state.into_inner().into_inner());
        self.publish(&state);
        self.pins.go_by(&state.manifest);
        drop(state);
        // That takes milliseconds.
        drop(old);
    }

    pub(crate) fn manifest(&self) -> Arc<Manifest> {
        self.state.read().manifest.clone()
    }

    pub(crate) fn no_such_version(&self, version: Version) -> Error {
        if let Some(gap) = self.manifest().extras.gaps.iter().find(|gap| gap.has_version(version)) {
            return gap.refuse(&format!("version {version}"));
        }
        let (gc_horizon, head) = (self.pins.gc_horizon(), self.head().version);
        let why = if version > head { "is in the future" } else { "has expired" };
        Error::OutOfRange(format!("version {version} {why}; versions {gc_horizon} to {head} are kept"))
    }
}
