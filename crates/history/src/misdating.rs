//! Times that cannot be opened, because the commits made around them are dated far ahead.
//!
//! Commit times only rise, so a date that was ahead for a moment drags later commits along. The last commit that is
//! dated before such a time is then not the last that was made before it.

use pagefold_format::{Timestamp, words};
use serde::{Deserialize, Serialize};

use crate::clock::{SKEW, after};
use crate::time::SMALL_STEP;
use crate::{Error, History};

/// Says that commits which are dated up to `until` were made at some time after `after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Misdated {
    pub after: Timestamp,
    pub until: Timestamp,
}

impl Misdated {
    /// Adds this to others, which stay in order and apart.
    pub fn add_to(mut self, all: &mut Vec<Self>) {
        let Self { after, until } = self;
        for other in all.extract_if(.., |it| it.until >= after && it.after <= until) {
            self = Self { after: self.after.min(other.after), until: self.until.max(other.until) };
        }
        all.insert(all.partition_point(|it| it.after < self.after), self);
    }

    pub fn is_within(self, all: &[Self]) -> bool {
        all.iter().any(|it| it.after <= self.after && self.until <= it.until)
    }
}

impl History {
    /// Notes it in the manifest if the newest commit is dated well after the present. Once that date has come,
    /// nothing else would show it. The same goes for a leap of the date that has been taken back.
    pub(crate) async fn note_misdating(&self) -> Result<(), Error> {
        if self.has_unsaved_doubts() {
            self.publish(|_| ()).await?;
        }
        let Some(date) = self.archive.trusted_clock().possible_date() else { return Ok(()) };
        // Time that has been counted has come, so a date that is merely behind puts nothing in doubt.
        let (head, now) = (self.head().time, date.max(self.believed().time()));
        let is_noted = |it: &Misdated| it.after <= now && head <= it.until;
        if head <= after(now, SMALL_STEP) || self.manifest().extras.misdated.last().is_some_and(is_noted) {
            return Ok(());
        }
        let last_sound = self.versions.last_commit(|_, at| at <= now).await?.unwrap_or_default();
        let first_made = self.first_dated_ahead().filter(|_| last_sound.version >= self.inherited);
        // A date that is back where it was before its jumps has been wrong ever since the first. The commits that it
        // dated are then not sound, even if their dates have come.
        let is_back = date <= after(self.archive.trusted_clock().date_before_jumps(), SMALL_STEP);
        let start = match first_made {
            Some(first_made) if is_back => first_made.min(now),
            _ => last_sound.time.max(first_made.unwrap_or_default().min(now)),
        };
        // Commits that are dragged along lie a microsecond apart, so the margin spares a write for each.
        let misdated = Misdated { after: start, until: after(head, SKEW) };
        self.publish(|manifest| misdated.add_to(&mut manifest.extras.misdated)).await
    }

    /// Fails if the commits' dates do not say which was the newest at `time`.
    pub(crate) async fn unless_misdated(&self, time: Timestamp) -> Result<(), Error> {
        self.note_misdating().await?;
        let covers = |it: &&Misdated| it.after < time && time < it.until;
        let Some(misdated) = self.manifest().extras.misdated.iter().find(covers).copied() else {
            return Ok(());
        };
        // A commit's own date, as `PRAGMA pagefold_time` gives it, still names that commit.
        if self.versions.last_commit(|_, at| at <= time).await?.is_some_and(|commit| commit.time == time) {
            return Ok(());
        }
        let [time, after, until] = [time, misdated.after, misdated.until].map(words::time);
        Err(Error::OutOfRange(format!(
            "what was newest at {time} is not known: a server's clock was wrong, and commits made after {after} \
             are dated as late as {until}; open a version, which `pagefold log` lists"
        )))
    }
}
