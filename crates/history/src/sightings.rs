//! How a follower knows, without asking the pack store at its takeover, that the commit store has not been put back from a copy.
//!
//! It lists the checkpoints once, and from then on sees the database go forward. After a break it lists them again,
//! since a copy may have been made and put back in the meantime.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{DatabaseId, Epoch, Version};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Archive, Error, Folder, Versions};

/// Longer than this between two looks at the commit store is a break. A light standby looks every 5 s.
const LONGEST_GAP: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Sightings {
    /// The highest that it has seen in either store. Neither falls, unless the commit store is put back.
    sequence: u64,
    head: Version,
    last_look: Option<Instant>,
    /// The listing under way, if there is one.
    listing: JoinSet<Result<Folder, Error>>,
    /// Whether a listing has succeeded since the last break.
    has_listed: bool,
    /// When the last listing began.
    asked: Option<Instant>,
    is_fenced: bool,
}

impl Sightings {
    /// Notes what has just been read from the commit store, and starts a listing if one is needed.
    pub fn see(&mut self, archive: &Arc<Archive>, id: DatabaseId, versions: &Versions) {
        if !self.is_unbroken() {
            (self.listing, self.has_listed) = Default::default();
        }
        let (archive, manifest) = (archive.clone(), versions.manifest());
        self.last_look = Some(Instant::now());
        self.sequence = self.sequence.max(manifest.sequence);
        self.head = self.head.max(versions.head().version);
        if !self.has_listed && self.listing.is_empty() {
            self.asked = self.last_look;
            // As for any owner but the first.
            self.listing.spawn(async move { archive.list_for_owner(id, Epoch(2), &manifest).await });
        }
    }

    /// Waits for the listing under way. One that fails is repeated at the next look.
    pub async fn finish_listing(&mut self) {
        if let Some(Ok(Ok(folder))) = self.listing.join_next().await {
            self.sequence = self.sequence.max(folder.newest_sequence().unwrap_or_default());
            (self.has_listed, self.is_fenced) = (true, folder.is_fenced());
        }
    }

    fn is_unbroken(&self) -> bool {
        self.last_look.is_some_and(|at| at.elapsed() < LONGEST_GAP)
    }

    /// Whether it knows how far the pack store has got.
    pub fn is_informed(&self) -> bool {
        self.has_listed && self.is_unbroken()
    }

    /// How long ago at most the two stores were known to agree, by its own listing or by an owner that it has seen at work.
    pub fn age_of_comparison(&self, was_served_lately: bool) -> Option<Duration> {
        let own = self.asked.filter(|_| self.is_informed()).map(|at| at.elapsed());
        own.or(was_served_lately.then_some(4 * LONGEST_GAP))
    }

    /// Whether it has seen the database get further than `versions`, or a recovery take it over.
    pub fn contradicts(&self, versions: &Versions) -> bool {
        self.is_fenced || self.sequence > versions.manifest().sequence || self.head > versions.head().version
    }
}
