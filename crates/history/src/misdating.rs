//! Times that cannot be opened, because the commits made around them have wrong dates.
//!
//! The last commit that is dated before such a time may not be the last that was made before it. [`crate::steps`] finds them by
//! the server's own readings, and [`crate::witness`] by the writers' clocks.

use pagefold_format::{Timestamp, words};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::Times;
use crate::clock::{SKEW, after};
use crate::time::SMALL_STEP;
use crate::witness::Writers;

/// Says that between these two times, the commits' dates may not be those at which they were made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Misdated {
    pub after: Timestamp,
    pub until: Timestamp,
}

impl Misdated {
    /// `None` if no time is between them.
    pub fn new(after: Timestamp, until: Timestamp) -> Option<Self> {
        (after < until).then_some(Self { after, until })
    }

    /// Both, and what is between them.
    pub fn span(one: Option<Self>, other: Option<Self>) -> Option<Self> {
        one.into_iter().chain(other).reduce(Self::join)
    }

    pub fn join(self, other: Self) -> Self {
        Self { after: self.after.min(other.after), until: self.until.max(other.until) }
    }

    pub fn has(self, time: Timestamp) -> bool {
        self.after < time && time < self.until
    }

    /// Adds this to others, which stay in order and apart.
    pub fn add_to(mut self, all: &mut Vec<Self>) {
        let Self { after, until } = self;
        for other in all.extract_if(.., |it| it.until >= after && it.after <= until) {
            self = self.join(other);
        }
        all.insert(all.partition_point(|it| it.after < self.after), self);
    }

    /// Joins the closest until few are left, since a date may step every minute for years.
    pub fn keep_few(all: &mut Vec<Self>) {
        const MOST: usize = 64;
        while all.len() > MOST {
            let gap = |at: &usize| all[*at].after.0.saturating_sub(all[at - 1].until.0);
            let closest = (1..all.len()).min_by_key(gap).expect("there are several");
            all[closest - 1].until = all.remove(closest).until;
        }
    }

    pub fn is_within(self, all: &[Self]) -> bool {
        all.iter().any(|it| it.after <= self.after && self.until <= it.until)
    }
}

/// Says that the commits in some `times` may have been made up to `by` microseconds after their dates.
///
/// So it bars only those of the times that follow a commit by less than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shift {
    pub times: Misdated,
    pub by: i64,
}

impl Shift {
    pub fn new(after: Timestamp, until: Timestamp, by: i64) -> Option<Self> {
        Some(Self { times: Misdated::new(after, until)?, by })
    }

    /// Adds this after others, and joins the oldest if there are many.
    pub fn add_to(self, all: &mut Vec<Self>) {
        const MOST: usize = 16;
        all.push(self);
        if all.len() > MOST {
            let oldest = all.remove(0);
            all[0] = Self { times: all[0].times.join(oldest.times), by: all[0].by.max(oldest.by) };
        }
    }

    /// Whether a commit that is `dated` so may have been made after `time`.
    fn bars(self, time: Timestamp, dated: Timestamp) -> bool {
        self.times.has(time) && time.0 < dated.0.saturating_add_signed(self.by)
    }
}

impl Times<'_> {
    /// Has the manifest say what is in doubt. That includes a newest commit which is dated after the present, since nothing
    /// would show it once that date has come.
    pub(crate) async fn note_misdating(self) -> Result<(), Error> {
        let head = self.0.head().time;
        if let Some(date) = self.0.archive.trusted_clock().possible_date() {
            // Time that has been counted has come, so a date that is merely behind puts nothing in doubt.
            let now = date.max(self.believed().time());
            // A mirror's own clock has dated nothing.
            let margin = if self.0.mirroring().mirrored_through().is_some() { SMALL_STEP } else { SKEW };
            if head > after(now, margin) && !(Misdated { after: now, until: head }).is_within(&self.doubts())
            {
                let last_sound = self.0.versions.last_commit(|_, at| at <= now).await?.unwrap_or_default();
                self.note_dragged(last_sound.time, head);
            }
        }
        if self.has_unsaved_doubts() || Writers(self.0).are_unsaved() {
            self.0.publish(|_| ()).await?;
        }
        Ok(())
    }

    /// Fails unless the last commit that is dated up to `time`, which is `dated` so, was the newest then.
    pub(crate) async fn unless_misdated(self, time: Timestamp, dated: Timestamp) -> Result<(), Error> {
        self.note_misdating().await?;
        // A commit's own date, as `PRAGMA pagefold_time` gives it, still names that commit.
        if dated == time {
            return Ok(());
        }
        // First, so that a verdict in between is not missed.
        let (now, steps) = (self.0.archive.trusted_clock().read(), self.own_steps());
        if steps.awaits_verdict(time, &now) {
            let why =
                "this server's date has just stepped, and the other machines may overrule it; try again";
            return Err(Error::Unavailable(why.into()));
        }
        let shifted = steps.shifts().filter(|it| it.bars(time, dated)).map(|it| it.times);
        let Some(misdated) = self.doubts().into_iter().chain(shifted).find(|it| it.has(time)) else {
            return Writers(self.0).unless_disputed(time);
        };
        let [time, after, until] = [time, misdated.after, misdated.until].map(words::time);
        Err(Error::OutOfRange(format!(
            "what was newest at {time} is not known: a server's clock was wrong, so the dates of \
             commits say nothing from {after} to {until}; open a version, which `pagefold log` lists"
        )))
    }
}
