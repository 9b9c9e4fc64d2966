//! Notes of the copies that a retirement has sent to a successor, and that may still land.
//!
//! S3 can't fence a put, so one may arrive after its server has died, after a cancel, and after a purge has looked for it.

use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::Archive;
use pagefold_protocol::Refusal;
use pagefold_store::{PackError, watch_puts};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

/// A store is taken to have ended a request after so long.
const LONGEST_PUT: Duration = Duration::from_secs(15 * 60);
/// How long a purge waits for a copy that is under way.
const TO_END: Duration = Duration::from_secs(5);
/// A step that fails leaves a few, and a purge deletes those that have run out.
const MOST_NOTES: usize = 1000;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Note {
    number: u64,
    object: String,
    sent: Timestamp,
}

/// They are in the first group.
#[derive(Clone, Copy)]
pub struct CopyNotes<'a> {
    pub first: &'a Group,
    pub archive: &'a Archive,
}

impl CopyNotes<'_> {
    /// Puts an object under a note, which stays unless the store has answered every attempt.
    pub async fn around(
        self,
        object: &str,
        put: impl Future<Output = Result<(), PackError>>,
    ) -> Result<(), PackError> {
        let note = Note { number: fastrand::u64(..), object: object.into(), sent: self.now() };
        let key = self.key(Some(&note));
        key.set(Some(&note)).await.map_err(|why| PackError::Unavailable(why.to_string()))?;
        let (outcome, may_land) = watch_puts(put).await;
        // A note that stays only makes a purge wait.
        _ = key.set(may_land.then_some(&Note { sent: self.now(), ..note })).await;
        outcome
    }

    /// Waits a little for the copies of what these databases wrote, and says for how much longer any may land.
    pub async fn settle(self, homes: &[DatabaseId]) -> Result<Option<Duration>, Refusal> {
        let (mut notes, deadline) = (self.read().await?, Instant::now() + TO_END);
        let homes = Vec::from_iter(homes.iter().map(DatabaseId::to_string));
        notes.retain(|it| it.object.split('/').any(|part| homes.iter().any(|home| home == part)));
        while !notes.is_empty() && Instant::now() < deadline {
            sleep(TO_END / 50).await;
            let mut later = self.read().await?;
            later.retain(|it| notes.iter().any(|earlier| earlier.number == it.number));
            notes = later;
        }
        Ok(notes.iter().map(|it| self.time_left(it)).max())
    }

    /// The objects that have notes, however old.
    pub async fn objects(self) -> Result<Vec<String>, Refusal> {
        Ok(self.all().await?.into_iter().map(|it| it.object).collect())
    }

    async fn all(self) -> Result<Vec<Note>, Refusal> {
        self.key(None).following_within(&self.key(None), MOST_NOTES).await
    }

    /// Those that have run out are deleted.
    async fn read(self) -> Result<Vec<Note>, Refusal> {
        let mut notes = Vec::new();
        for note in self.all().await? {
            match self.time_left(&note) {
                Duration::ZERO => _ = self.key(Some(&note)).swap(Some(&note), None).await?,
                _ => notes.push(note),
            }
        }
        Ok(notes)
    }

    fn time_left(self, note: &Note) -> Duration {
        LONGEST_PUT.saturating_sub(Duration::from_micros(self.now().0.saturating_sub(note.sent.0)))
    }

    /// By steady clocks alone.
    fn now(self) -> Timestamp {
        self.archive.trusted_clock().now().unwrap_or_default()
    }

    fn key(&self, note: Option<&Note>) -> Key<'_, Note> {
        let number = note.map(|it| format!("{:016x}", it.number)).unwrap_or_default();
        Key::new(&self.first.records, format!("copying/{number}"))
    }
}
