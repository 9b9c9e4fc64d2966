//! Keeping a source that has been down from taking writes, since its follower may have been promoted meanwhile.
//!
//! A server is *sure* once `pagefold follow` or an operator has said that it was not, and for as long as it then keeps reaching
//! the commit store. Those that are sure keep raising a *pulse* there. So one that restarts among them becomes sure too, with no
//! word from the follower. When all have been stopped, paused or without their store, none is sure and the pulse stands still.
//!
//! So it does when the holder of the [term](pagefold_protocol::region::terms) in force has fallen silent for all of them. A server that alone
//! misses it lives on the pulse.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use pagefold_protocol::Refusal;
use pagefold_protocol::region::terms::{GOOD_FOR, Look, Pulse, SILENT_AFTER, in_force};
use tokio::time::sleep;

use super::tether::{State, Tether};
use super::{Record, Region, key};
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

const PULSE_EVERY: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(150);
const FOR_EVER: u64 = u64::MAX;

/// Times are microseconds of uptime.
pub struct Guard {
    uptime: fn() -> Duration,
    sure_until: AtomicU64,
    /// When [`Self::has_lasting_doubt`] was first asked in the present doubt.
    asked_since: AtomicU64,
    pub(super) tether: Tether,
}

impl Guard {
    pub fn new(uptime: fn() -> Duration) -> Self {
        Self { uptime, sure_until: FOR_EVER.into(), asked_since: FOR_EVER.into(), tether: Tether::default() }
    }

    pub fn now(&self) -> u64 {
        (self.uptime)().as_micros() as u64
    }

    /// A connection counts as that of a running `follow` if it has been heard since.
    pub(super) fn lately(&self) -> u64 {
        self.now().saturating_sub(GOOD_FOR - SILENT_AFTER)
    }

    pub fn is_sure(&self) -> bool {
        let until = self.sure_until.load(SeqCst);
        until == FOR_EVER || self.now() < until
    }

    pub(super) fn is_sure_at(&self, time: u64) -> bool {
        time < self.sure_until.load(SeqCst)
    }

    /// For a server that is not sure: whether `pagefold follow` would have reassured it by now, after an ordinary restart.
    pub fn has_lasting_doubt(&self) -> bool {
        let now = self.now();
        now.saturating_sub(self.asked_since.fetch_min(now, SeqCst)) > GOOD_FOR / 2
    }

    /// For a server that has just learned of a follower, and may know of a moment at which there was none.
    pub fn raise(&self, was_alone: Option<u64>) {
        self.sure_until.store(was_alone.map_or(0, |since| since + GOOD_FOR), SeqCst);
    }

    pub fn take_down(&self) {
        self.sure_until.store(FOR_EVER, SeqCst);
        self.tether.release();
    }

    /// Takes note that the source had not been replaced at some moment since `since`.
    pub fn reassure(&self, since: u64) {
        self.asked_since.store(FOR_EVER, SeqCst);
        self.sure_until.fetch_max(since.min(self.now()) + GOOD_FOR, SeqCst);
    }
}

/// Says that some server expects a pledge.
fn followed(group: &Group) -> Key<'_, ()> {
    Key::new(&group.records, "region-followed".into())
}

impl Region {
    /// Follows the ties and the terms, and keeps the pulse, until it is cancelled. Without another region it reads each group once.
    pub async fn keep_watching(&self, home: &Group) {
        tokio::join!(self.keep_looking(home), self.keep_storing_terms());
    }

    async fn keep_looking(&self, home: &Group) {
        join_all(self.groups.all().iter().map(|group| self.read(group))).await;
        let mut pulses = HashMap::new();
        for round in 0.. {
            self.pins.end_old();
            let ties = self.ties();
            if ties.follower.is_none() && ties.followed().is_none() {
                self.pins.end_all();
                self.has_changed.notified().await;
            }
            if self.look(home, home.number, &mut pulses).await.is_err() || !self.guard.is_sure() {
                let groups = self.groups.all();
                _ = self.look(&groups[round % groups.len()], home.number, &mut pulses).await;
            }
            sleep(if self.guard.is_sure() { PULSE_EVERY } else { LISTEN_EVERY }).await;
        }
    }

    /// Takes a word that the follower was not promoted after a moment. It counts for no more than the term in force allows.
    pub(super) async fn reassure(&self, home: &Group, since: u64) -> Result<(), Refusal> {
        let asked = self.guard.now();
        self.read(home).await?;
        let vouched = self.terms.lock().known.vouched(asked);
        if vouched > 0 {
            self.guard.reassure(since.min(vouched));
        }
        Ok(())
    }

    /// When this server last heard a pledge, or `now` if none is expected. One that has had none goes by its peers' word on that.
    async fn last_pledge(&self, group: &Group, is_home: bool, now: u64) -> Result<u64, Refusal> {
        let key = followed(group);
        let is_expected = match key.get().await {
            Err(Refusal::Damaged(_)) => key.set(None).await.map(|()| false)?,
            found => found?.is_some(),
        };
        match self.guard.tether.state() {
            State::Unheard => Ok(if is_expected { 0 } else { now }),
            // Another has had an operator's word.
            State::Heard(heard) if is_home && !is_expected && now >= heard + SILENT_AFTER => Ok(now),
            State::Heard(heard) => {
                if is_home && !is_expected {
                    key.set(Some(&())).await?;
                }
                Ok(heard.min(now))
            }
            State::Ended if !is_home => Ok(now),
            State::Ended => {
                key.set(None).await?;
                self.guard.tether.forget_end();
                Ok(now)
            }
        }
    }

    /// On an operator's word.
    pub(super) async fn expect_no_pledge(&self) {
        self.guard.tether.release();
        join_all(self.groups.all().into_iter().map(|group| async move { followed(&group).set(None).await }))
            .await;
    }

    /// The latest moment at which this server knows that it could go on. It has `asked` a group for its record at the other.
    async fn vouched(&self, group: &Group, is_home: bool, asked: u64) -> Result<u64, Refusal> {
        let known = self.terms.lock().known.clone();
        if in_force(known.newest()).is_none() {
            return self.last_pledge(group, is_home, asked).await;
        }
        // A term takes the place of all pledges.
        if self.guard.tether.state() == State::Ended {
            self.last_pledge(group, is_home, asked).await?;
        }
        Ok(known.vouched(asked))
    }

    async fn look(&self, group: &Group, home: u16, pulses: &mut HashMap<u16, Pulse>) -> Result<(), Refusal> {
        let asked = self.guard.now();
        let stored = self.read(group).await?;
        let old = stored.clone().unwrap_or_default();
        let read = Pulse::new(old.pulse, asked);
        let pulse = pulses.entry(group.number).or_insert(read);
        let vouched = self.vouched(group, group.number == home, asked).await?;
        let (was_sure, is_raised_already) = (self.guard.is_sure(), pulse.has_changed_to(old.pulse));
        match pulse.look(read, vouched, was_sure, self.guard.now()) {
            Look::Raise(since) => {
                self.guard.reassure(since);
                // A group that was added later gets the ties and the term this way.
                let new = Record { pulse: old.pulse + 1, ..self.renewed(&old) };
                let is_due = new.ties.follower.is_some() && !is_raised_already
                    || (&old.ties, old.tenure) != (&new.ties, new.tenure);
                if is_due && key(group).swap(stored.as_ref(), Some(&new)).await == Ok(true) {
                    pulse.raise();
                }
            }
            Look::Borrow(since) => {
                self.guard.reassure(since);
                // That doubt was everyone's, and one server has been given the word that ends it.
                let has_missed_pledge =
                    matches!(self.guard.tether.state(), State::Heard(_)) && asked >= vouched + SILENT_AFTER;
                if !was_sure && has_missed_pledge && self.guard.is_sure() {
                    self.guard.tether.release();
                }
            }
            Look::Wait => {}
        }
        Ok(())
    }
}
