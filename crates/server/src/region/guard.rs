//! Keeping a source that has been down from taking writes, since its follower may have been promoted meanwhile.
//!
//! A server is *sure* once `pagefold follow` or an operator has said that it was not, and for as long as it then keeps reaching
//! the commit store. Those that are sure keep raising a *pulse* there. So one that restarts among them becomes sure too, with no
//! word from the follower. When all have been stopped, paused or without their store, none is sure and the pulse stands still.
//!
//! So it does when `follow` has [fallen silent](super::tether) for all of them. A server that alone misses it lives on the pulse.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use pagefold_protocol::Refusal;
use pagefold_protocol::region::{DOWN_AFTER, Pledge};
use tokio::time::sleep;

use super::tether::{State, Tether};
use super::{Record, Region, key};
use crate::access::caller::PeerId;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

/// A server stays sure for this long after it last reached the commit store, in microseconds.
const SURE_FOR: u64 = DOWN_AFTER.as_micros() as u64;
/// One that has missed `follow` for this long raises the pulse no more.
const SILENT_AFTER: u64 = SURE_FOR / 4;
const PULSE_EVERY: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(150);
/// One rise may be a write that was on its way when everything was paused.
const RISES: u64 = 2;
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
    fn lately(&self) -> u64 {
        self.now().saturating_sub(SURE_FOR - SILENT_AFTER)
    }

    pub fn is_sure(&self) -> bool {
        let until = self.sure_until.load(SeqCst);
        until == FOR_EVER || self.now() < until
    }

    /// For a server that is not sure: whether `pagefold follow` would have reassured it by now, after an ordinary restart.
    pub fn has_lasting_doubt(&self) -> bool {
        let now = self.now();
        now.saturating_sub(self.asked_since.fetch_min(now, SeqCst)) > SURE_FOR / 2
    }

    /// For a server that has just learned of a follower, and may know of a moment at which there was none.
    pub fn raise(&self, was_alone: Option<u64>) {
        self.sure_until.store(was_alone.map_or(0, |since| since + SURE_FOR), SeqCst);
    }

    pub fn take_down(&self) {
        self.sure_until.store(FOR_EVER, SeqCst);
        self.tether.release();
    }

    /// Takes note that the source had not been replaced at some moment since `since`.
    pub fn reassure(&self, since: u64) {
        self.asked_since.store(FOR_EVER, SeqCst);
        self.sure_until.fetch_max(since.min(self.now()) + SURE_FOR, SeqCst);
    }
}

/// For each group, a pulse that a server in doubt has seen, and a time before it did.
type Pulses = HashMap<u16, (u64, u64)>;

/// Says that some server expects to hear `follow`.
fn followed(group: &Group) -> Key<'_, ()> {
    Key::new(&group.records, "region-followed".into())
}

impl Region {
    /// Takes note that `pagefold follow` is on a connection.
    pub fn hear_follow(&self, peer: PeerId, pledge: Option<Pledge>) {
        if self.ties.lock().follower.is_some() {
            self.guard.tether.hear(peer, pledge, self.guard.now(), self.guard.lately());
        }
    }

    /// Takes note that it has ended, or has lost its token.
    pub fn hear_farewell(&self, pledge: Pledge) {
        self.guard.tether.hear_farewell(pledge, self.guard.lately());
    }

    /// Takes note that a connection has ended, or has lost its token.
    pub fn hang_up(&self, peer: PeerId) {
        self.guard.tether.hang_up(peer, self.guard.lately());
    }

    /// Follows the ties and keeps the pulse, until it is cancelled. Without another region it reads each group once.
    pub async fn keep_watching(&self, home: &Group) {
        join_all(self.groups.all().iter().map(|group| self.read(group))).await;
        let mut pulses = Pulses::new();
        for round in 0.. {
            self.pins.end_old();
            let ties = self.ties();
            if ties.follower.is_none() && ties.followed().is_none() {
                self.pins.end_all();
                self.has_changed.notified().await;
            }
            if !self.look(home, home.number, &mut pulses).await || !self.guard.is_sure() {
                let groups = self.groups.all();
                self.look(&groups[round % groups.len()], home.number, &mut pulses).await;
            }
            sleep(if self.guard.is_sure() { PULSE_EVERY } else { LISTEN_EVERY }).await;
        }
    }

    /// When this server last heard `follow`, or `now` if none is expected. One that has not met it goes by its peers' word on that.
    async fn last_touch(&self, group: &Group, is_home: bool, now: u64) -> Result<u64, Refusal> {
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
    pub(super) async fn expect_no_follow(&self) {
        self.guard.tether.release();
        join_all(self.groups.all().into_iter().map(|group| async move { followed(&group).set(None).await }))
            .await;
    }

    /// Says whether the group has answered.
    async fn look(&self, group: &Group, home: u16, pulses: &mut Pulses) -> bool {
        let asked = self.guard.now();
        let Ok(stored) = self.read(group).await else { return false };
        let (ties, old) = (self.ties(), stored.clone().unwrap_or_default());
        let (last, seen) = *pulses.entry(group.number).or_insert((old.pulse, asked));
        let Ok(heard) = self.last_touch(group, group.number == home, asked).await else { return false };
        let (was_sure, is_in_touch) = (self.guard.is_sure(), asked < heard + SILENT_AFTER);
        if was_sure && is_in_touch {
            self.guard.reassure(heard);
            // Unless another has just done so. A group that was added later gets the ties this way.
            let is_due = ties.follower.is_some() && old.pulse == last || old.ties != ties;
            let new = Record { ties, pulse: old.pulse + 1, closed: old.closed };
            let is_raised = is_due && key(group).swap(stored.as_ref(), Some(&new)).await == Ok(true);
            pulses.insert(group.number, (old.pulse + u64::from(is_raised), asked));
        } else if old.pulse >= last + RISES || asked > seen + SURE_FOR / 2 && old.pulse == last {
            if old.pulse > last {
                // Whoever raised it may have been missing `follow` already.
                self.guard.reassure(if is_in_touch { seen } else { seen.saturating_sub(SILENT_AFTER) });
                // That doubt was everyone's, and one server has been given the word that ends it.
                if !was_sure
                    && !is_in_touch
                    && self.guard.is_sure()
                    && self.guard.tether.state() != State::Unheard
                {
                    self.guard.tether.release();
                }
            }
            pulses.insert(group.number, (old.pulse, asked));
        }
        true
    }
}
