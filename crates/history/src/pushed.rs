//! Following a database by what its owner pushes, as a relay does. The log is read from the commit store only to catch up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use pagefold_format::{Page, PageNo, Timestamp, Version};

use crate::log::LogValue;
use crate::replayed::Followed;
use crate::{Error, Follower, Record, Versions, keys};

/// A follower's versions, while only pushes move their head. The follower's steps go on copying packs.
///
/// Each call fails with [`Error::Deposed`] once the follower has been given to a takeover.
pub struct Pushed {
    pub(crate) followed: Arc<Followed>,
    versions: Arc<Versions>,
    /// The last version that the owner has named or pushed.
    through: AtomicU64,
}

/// The way by which a follower can be given pushes, while another task makes its steps.
#[derive(Clone)]
pub struct Feed(Arc<Followed>);

impl Follower {
    /// Its [`Feed`].
    pub fn feed(&self) -> Feed {
        Feed(self.followed.clone())
    }
}

impl Feed {
    /// Reads the log up to an owner's head, which has this version and time, and from then on leaves it to that owner's pushes.
    pub async fn attach(&self, (version, time): (Version, Timestamp)) -> Result<Pushed, Error> {
        let versions = self.0.start_pushes().await?;
        let pushed = Pushed { followed: self.0.clone(), versions, through: version.0.into() };
        let commit = pushed.versions.commit(version).await?;
        if commit.time == time { Ok(pushed) } else { Err(diverged(version)) }
    }
}

impl Pushed {
    /// What it has so far.
    pub fn versions(&self) -> &Arc<Versions> {
        &self.versions
    }

    /// False while the head is one that was read from the commit store, and that the owner has yet to push. It must not be
    /// shown until then, since others may still be shown an earlier one.
    pub fn is_level(&self) -> bool {
        self.versions.head().version.0 <= self.through.load(SeqCst)
    }

    /// Appends the next value of the log. `note` sees each record before that is the head, with the pages that are at hand.
    pub async fn append(
        &self,
        value: &[u8],
        mut note: impl FnMut(&Record, &Vec<(PageNo, Page)>) + Send,
    ) -> Result<(), Error> {
        let (value, slot) = (LogValue::decode(value)?, self.followed.lock().await);
        let replayed = slot.as_ref().filter(|it| Arc::ptr_eq(&it.versions, &self.versions));
        let (layer_refs, head) = (&replayed.ok_or(Error::Deposed)?.layer_refs, self.versions.head());
        if value.commits().any(|commit| commit.version == head.version && *commit != head) {
            return Err(diverged(head.version));
        }
        let last = value.commits().last().map_or(0, |commit| commit.version.0);
        // First, or it would seem to be ahead for a moment.
        self.through.fetch_max(last, SeqCst);
        value.append_to(&self.versions, layer_refs, Version(u64::MAX), true, &mut note).await.map(drop)
    }

    /// Takes a [`Staged::root_to_push`](crate::Staged::root_to_push), whose commit is about to be appended.
    pub fn keep_root(&self, pushed: &[u8]) -> Result<(), Error> {
        let (layer, extent, root) = keys::decode(pushed)?;
        self.versions.archive.packs.keep_root(layer, extent, root);
        Ok(())
    }

    /// Goes by a newer manifest, and lets go of what was folded before.
    pub async fn adopt_manifest(&self, stored: Bytes) -> Result<(), Error> {
        self.followed.adopt(stored).await.map(drop)
    }
}

impl Drop for Pushed {
    fn drop(&mut self) {
        self.followed.end_pushes();
    }
}

fn diverged(version: Version) -> Error {
    Error::Unavailable(format!("the owner has another version {version} than the commit store"))
}
