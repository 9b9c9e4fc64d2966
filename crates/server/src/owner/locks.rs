//! Showing an operator who holds the lock, and having a hold ended.

use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::Refusal;
use pagefold_protocol::locks::{Hold, Locks, Request};
use pagefold_sequencer::RESERVATION_TIMEOUT;

use super::Owner;
use super::serial::endings::{Ending, OrderEnd, WithdrawOrder};
use super::serial::holders::{COUNT_BITS, Holds, NoteIdle};
use super::turns::now;
use crate::access::caller::Caller;

/// By then a holder has heard, or has lost the lock for its silence.
const ENDING_TAKES: Duration = RESERVATION_TIMEOUT.saturating_add(Duration::from_secs(2));
const POLL: Duration = Duration::from_millis(20);
const NOT_ENDED: &str = "this hold can't be ended safely: its statement may have given rows that are not saved \
    yet, or it is committing. End its process to free the lock";
const UNCONFIRMED: &str = "this hold can't be ended safely, and its transaction may be saved, though it no longer has the \
    lock. It has finished by itself, or its process is of an older release, dead, frozen or cut off; one that comes \
    back may yet be ended";

impl Owner {
    pub async fn answer_about_locks(self: &Arc<Self>, request: Request) -> Result<Locks, Refusal> {
        match request {
            Request::Outline => {
                let Locks { holds, waiters, idle_limit } = self.locks();
                let holds = holds.into_iter().map(|hold| Hold { subject: None, address: None, ..hold });
                return Ok(Locks { holds: holds.collect(), waiters, idle_limit });
            }
            Request::Show => {}
            Request::End(number) => self.end_hold(number).await?,
            Request::SetIdleLimit(limit) => self.set_idle_limit(limit).await?,
        }
        Ok(self.locks())
    }

    pub fn locks(&self) -> Locks {
        Locks { idle_limit: self.idle_limit(), ..self.ask(Holds) }
    }

    /// Who has a hold, in words for the cluster's log.
    pub fn describe_hold(&self, number: u64) -> String {
        match self.ask(Holds).holds.into_iter().find(|hold| hold.number == number) {
            Some(hold) => describe(&hold),
            None => "a hold that was over".into(),
        }
    }

    /// Notes how long the holder of the exclusive lock has been idle, and says whether it is to give that up.
    pub(super) fn is_too_idle(&self, caller: Caller, idle: Duration) -> bool {
        let is_too_idle = |_: &Hold| self.idle_limit().is_some_and(|limit| idle >= limit);
        let Some(hold) = self.ask(NoteIdle(caller, idle)).filter(is_too_idle) else { return false };
        let database = &self.ownership.listing.name;
        tracing::warn!(%database, "ending {}, which has been idle for longer than idle-lock", describe(&hold));
        true
    }

    async fn end_hold(&self, number: u64) -> Result<(), Refusal> {
        // A holder that has come from another owner has another number.
        if number >> COUNT_BITS != self.history.epoch().0 {
            return Err(Refusal::Invalid("the database has changed owners; try again".into()));
        }
        let (count, began) = (number % (1 << COUNT_BITS), now());
        loop {
            let (ending, spent) = (self.ask(OrderEnd(count))?, now() - began);
            match ending {
                Ending::Obeyed => return Ok(()),
                Ending::StillHeld if spent >= ENDING_TAKES => {
                    self.ask(WithdrawOrder(count));
                    return Err(Refusal::Invalid(NOT_ENDED.into()));
                }
                Ending::Gone if spent >= ENDING_TAKES => return Err(Refusal::Invalid(UNCONFIRMED.into())),
                Ending::StillHeld | Ending::Gone => {}
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

fn describe(Hold { subject, address, age, .. }: &Hold) -> String {
    let (subject, address) =
        (subject.as_deref().unwrap_or("a client"), address.as_deref().unwrap_or("a relay"));
    format!("the hold of {subject} at {address}, {} s old", age.as_secs())
}
