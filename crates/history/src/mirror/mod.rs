//! A history that *mirrors* one in another region.
//!
//! It starts from a checkpoint of the original, and then gets each commit with its version, time, id and author. It logs, folds
//! and collects them as any owner does, so it arrives at the same digests. It dates no commit itself, and so can answer for a
//! time only once the source has said that no other commit will get an earlier one.

mod batch;
mod fork;
mod promotion;
mod receive;
mod send;

use std::time::Duration;

use pagefold_format::{Timestamp, Version, words};
use serde::{Deserialize, Serialize};

pub use self::receive::Intake;
pub use self::send::Shipment;
use crate::clock::{SKEW, after};
use crate::{Checkpoint, Commit, Error, History};

/// A new owner of an idle mirror may know less than the last did, by up to this long.
const SAVE_EVERY: Duration = Duration::from_secs(120);
/// How long a purge waits for a mirror to hear from its source.
const TO_HEAR: Duration = Duration::from_secs(10);

/// What the manifest of a mirror says, or of one that has been promoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mirror {
    /// It has every commit of the original up to this time.
    pub through: Timestamp,
    /// Once it has been promoted, the last of those.
    pub last: Option<(Version, Timestamp)>,
}

impl Checkpoint {
    /// If it is of a mirror that has not been promoted, the time up to which that had stored that it has every commit.
    pub fn mirrored_through(&self) -> Option<Timestamp> {
        Some(self.manifest.extras.mirror.filter(|it| it.last.is_none())?.through.max(self.head().time))
    }
}

/// A database as the source of a copy in another region, or as that copy.
#[derive(Clone, Copy)]
pub struct Mirroring<'a>(pub(crate) &'a History);

impl Mirroring<'_> {
    /// In a source: gives no later commit of this owner's `time` or an earlier one, unless the date goes back by much.
    /// Returns the head, and up to when that is the newest commit if every later owner does the same.
    pub fn close_for_mirror(self, time: Timestamp) -> (Commit, Timestamp) {
        let steady = self.0.times().steady_date();
        let stamped = self.0.times().lend_time(time);
        let head = self.0.head();
        (head, if head.version == stamped { head.time.max(time.min(steady)) } else { head.time })
    }

    /// If this is a mirror, the time up to which it has every commit.
    pub fn mirrored_through(self) -> Option<Timestamp> {
        let saved = self.0.manifest().extras.mirror.filter(|it| it.last.is_none())?.through;
        let heard = self.0.timeline.lock().mirrored_through;
        Some(saved.max(heard).max(self.0.head().time))
    }

    /// Takes the source's word that the commit with a version and a time was its newest up to `through`.
    pub fn note_mirrored(self, commit: (Version, Timestamp), through: Timestamp) {
        let (head, latest) = (self.0.head(), after(self.0.archive.trusted_clock().date(), SKEW));
        if (head.version, head.time) == commit {
            let mut timeline = self.0.timeline.lock();
            timeline.mirrored_through = timeline.mirrored_through.max(through.min(latest));
        }
    }

    /// Whether it is time for [`Self::save_mirrored`].
    pub fn has_unsaved_mirroring(self) -> bool {
        let saved = self.0.manifest().extras.mirror.map(|it| it.through.max(self.0.head().time));
        self.mirrored_through() > saved.map(|saved| after(saved, SAVE_EVERY))
    }

    /// Lets later owners know how far this one has every commit.
    pub async fn save_mirrored(self) -> Result<(), Error> {
        let Some(through) = self.mirrored_through() else { return Ok(()) };
        self.0
            .publish(|manifest| {
                manifest.closed_time = manifest.closed_time.max(through);
                manifest.extras.mirror.iter_mut().for_each(|it| it.through = it.through.max(through));
            })
            .await
    }

    /// Waits until a mirror has heard of all up to now. Before that it keeps what a hold or a longer window may have come to cover.
    pub(crate) async fn catch_up_with_source(self) -> Result<(), Error> {
        let now = self.0.times().believed().time();
        let heard = async {
            while self.mirrored_through().is_some_and(|through| through < now) {
                tokio::time::sleep(TO_HEAR / 100).await;
            }
        };
        let why = "this follower is behind its source, which may have placed a hold; run `pagefold follow`, and then this again";
        tokio::time::timeout(TO_HEAR, heard).await.map_err(|_| Error::Invalid(why.into()))
    }

    /// Fails if this is a mirror that may yet get a commit with `time` or an earlier one.
    pub(crate) async fn unless_unmirrored(self, time: Timestamp) -> Result<(), Error> {
        let Some(through) = self.mirrored_through() else { return Ok(()) };
        if time > through {
            let [time, through] = [time, through].map(words::time);
            return Err(Error::OutOfRange(format!(
                "{time} has not reached this follower yet; times up to {through} can be opened"
            )));
        }
        let is_saved =
            self.0.manifest().extras.mirror.is_some_and(|it| it.through.max(self.0.head().time) >= time);
        if is_saved { Ok(()) } else { self.save_mirrored().await }
    }
}
