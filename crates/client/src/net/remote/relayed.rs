//! Waiting for a relay's response. A read that it is slow with is repeated elsewhere, and a relay that fails is left.

use std::time::{Duration, Instant};

use pagefold_protocol::{Answer, At, Refusal, Request, Response, transaction};

use super::reservation::Reservation;
use super::{Outcome, Remote, Retry};
use crate::net::SLICE;
use crate::net::call::{Call, Progress};
use crate::net::health::QUIET;
use crate::net::relay::Condition;
use crate::net::relays::{Via, Way};

/// A read is repeated once it is this old, whatever its relay has told others. That may have lost its pack store.
const OLD: Duration = Duration::from_millis(300);
/// A short writer leaves a relay that has not answered a probe for this long, or for twice the wait of a read if that is more.
const WRITERS_SILENCE: Duration = Duration::from_millis(30);
/// A longer request may itself hold up the probe.
const LIGHT_BYTES: usize = 16 << 10;
/// A thread that waits for two responses looks for each this often.
const GLANCE: Duration = Duration::from_millis(1);

/// Whether any relay can answer a request, whichever its transaction uses, and a second answer does no harm.
pub(super) fn is_read(request: &transaction::Request) -> bool {
    use transaction::Request::*;
    matches!(
        request,
        Begin { at: At::Latest, writer_hints: None, .. }
            | Fetch { .. }
            | Prefetch { .. }
            | LookUp { .. }
            | FreePages(_)
    )
}

impl Remote {
    /// Whether a request waits for something that others want, while the connection has no reservation to lose. A line of the
    /// heartbeat's never does, though it sends a holder's requests.
    pub(super) fn asks_for_turn(&self, request: &transaction::Request) -> bool {
        use transaction::Request::*;
        match request {
            Begin { writer_hints: Some(_), .. } | BeginWriting { .. } | Acquire(_) | AdvisoryLock(..) => {
                matches!(self.reservation, Reservation::None | Reservation::OnlyHeartbeat)
            }
            Lock { .. } | LockFor { .. } | PredicateLock(_) => {
                self.reservation == Reservation::KeptAlive && self.claim.is_none()
            }
            _ => false,
        }
    }

    /// Whether a call loses little by going to another relay: it is small, and no reservation would have to follow it.
    fn is_light(&self, call: &Call) -> bool {
        call.length <= LIGHT_BYTES
            && matches!(self.reservation, Reservation::None | Reservation::OnlyHeartbeat)
            && !self.network.heartbeat.keeps_lock_in(self.route.id)
    }

    /// As [`Remote::wait_any`], for a call to a relay.
    pub(super) fn wait_for_relay(&mut self, call: &mut Call, slice: Duration) -> Option<Outcome<Answer>> {
        let progress = if call.read.is_some() {
            self.wait_for_read(call, slice)
        } else {
            self.wait_for_step(call, slice)
        };
        let reason = match progress {
            Progress::Waiting => return None,
            Progress::Responded(frame) => {
                self.traffic.bytes_received += frame.length as u64;
                return Some(self.take_relayed(frame.message, call));
            }
            Progress::Suspect(_) if call.link.is_broken() || call.has_response() => return None,
            Progress::Suspect(reason) => {
                self.give_back_turn(call);
                reason
            }
            Progress::Broken(reason) => reason,
        };
        self.leave_relay(call, Condition::Down);
        Some(Outcome::Lost(reason))
    }

    /// A relay that goes on must not keep a turn for a writer that has left.
    fn give_back_turn(&self, call: &Call) {
        if call.via.as_ref().is_some_and(|it| it.asks_for_turn) {
            let steps = [transaction::Request::GiveUp, transaction::Request::End { blamed: None }];
            call.link
                .tell_all(steps.into_iter().map(|it| Request::Transaction(self.route.id, self.handle, it)));
        }
    }

    /// Gives up on a relay sooner than on an owner, if another is at hand. Other writers may be waiting for this one's turn to end.
    fn wait_for_step(&self, call: &mut Call, slice: Duration) -> Progress {
        // Thousands may stand in line, so each looks up often only while a probe is unanswered.
        let until_probe = match call.link.silence() {
            Duration::ZERO => QUIET.checked_sub(call.sent.max(call.link.heard()).elapsed()).unwrap_or(slice),
            _ => Duration::ZERO,
        };
        let (progress, relays) =
            (call.wait(slice.min(until_probe.max(WRITERS_SILENCE / 3))), &self.route.relays);
        let is_silent = || call.link.silence() > WRITERS_SILENCE.max(2 * relays.repeats.wait());
        if matches!(progress, Progress::Waiting)
            && is_silent()
            && self.is_light(call)
            && relays.ready_besides(Some(&call.link)).is_some()
        {
            // It may be this process that is late.
            call.link.read_pending();
            if is_silent() && relays.repeats.take_turn() {
                return Progress::Suspect(format!("{} does not answer", call.link.address));
            }
        }
        progress
    }

    /// Waits for the first response to a read or its repeat, and leaves `call` the one that has got it.
    fn wait_for_read(&mut self, call: &mut Call, slice: Duration) -> Progress {
        let (until, route) = (Instant::now() + slice.min(SLICE), self.route.clone());
        let repeats = &route.relays.repeats;
        loop {
            let left = until.saturating_duration_since(Instant::now());
            let progress = match call.repeat.take() {
                Some(repeat) => self.wait_for_either(call, *repeat),
                None if call.is_repeated => call.wait(left),
                None => {
                    let due = |call: &Call| {
                        (call.sent.max(call.link.heard()) + repeats.wait())
                            .min(call.sent + OLD.max(repeats.wait()))
                    };
                    let progress =
                        call.wait(left.min(due(call).saturating_duration_since(Instant::now())).max(GLANCE));
                    if matches!(progress, Progress::Waiting) && due(call) <= Instant::now() {
                        // It may be this process that is late.
                        call.link.read_pending();
                        if !call.has_response() {
                            self.repeat(call);
                        }
                    }
                    progress
                }
            };
            match progress {
                Progress::Waiting if Instant::now() < until => {}
                Progress::Responded(frame) if frame.message.is_ok() => {
                    repeats.note_read(call.sent.elapsed());
                    self.note_begin(call);
                    return Progress::Responded(frame);
                }
                progress => return progress,
            }
        }
    }

    fn note_begin(&self, call: &Call) {
        if let (Some(via), Some(transaction::Request::Begin { .. })) = (&call.via, call.read.as_deref()) {
            self.route.relays.note_begin(&via.relay, call.sent.elapsed());
        }
    }

    /// Sends a read to another relay, or else to the owner, if either is at hand.
    fn repeat(&mut self, call: &mut Call) {
        call.is_repeated = true;
        let owner = || {
            let link = self.route.current().filter(|it| !std::sync::Arc::ptr_eq(it, &call.link))?;
            self.lineage().is_owner_on(&link).then(|| Way::direct(link))
        };
        let has_failed_others = call.via.as_ref().is_some_and(|it| it.relay.condition() != Condition::Well);
        if let Some((read, way)) =
            call.read.as_deref().zip(self.route.relays.ready_besides(Some(&call.link)).or_else(owner))
            && (has_failed_others || self.route.relays.repeats.take_turn())
            && let Ok(mut repeat) = Call::send(
                way.link,
                Some(self.route.id),
                &Request::Transaction(self.route.id, self.handle, read),
                &|| true,
            )
        {
            self.traffic.bytes_sent += repeat.length as u64;
            self.traffic.repeated_reads += 1;
            (repeat.via, repeat.is_repeated) = (way.via, true);
            call.repeat = Some(repeat.into());
        }
    }

    fn wait_for_either(&mut self, call: &mut Call, mut repeat: Call) -> Progress {
        call.link.read_pending();
        let first = call.wait(Duration::ZERO);
        let second = match first {
            Progress::Waiting => repeat.wait(GLANCE),
            Progress::Responded(_) => return first,
            Progress::Suspect(_) | Progress::Broken(_) => {
                self.leave_relay(call, Condition::Down);
                repeat.read = call.read.take();
                *call = repeat;
                return Progress::Waiting;
            }
        };
        match second {
            Progress::Waiting => call.repeat = Some(repeat.into()),
            Progress::Responded(frame) if frame.message.is_ok() => {
                call.via.iter().for_each(|it| it.relay.note(Condition::Slow));
                self.note_begin(call);
                repeat.read = call.read.take();
                *call = repeat;
                return Progress::Responded(frame);
            }
            // Whoever uses that relay next finds out more.
            Progress::Responded(_) | Progress::Suspect(_) | Progress::Broken(_) => {}
        }
        Progress::Waiting
    }

    fn take_relayed(&mut self, response: Response, call: &Call) -> Outcome<Answer> {
        let again = |refusal: Refusal| Outcome::Again(Retry::Outage(refusal.to_string()));
        let detached = || Condition::Detached(Instant::now());
        match (response, &call.via) {
            (response, None) => self.take_response(response, call),
            (Err(refusal @ Refusal::NotOwner), Some(Via { proof, .. })) => {
                if self.lineage().withdraw(*proof) {
                    self.leave_relay(call, detached());
                }
                // The owner has let go of the old session, though the link is the same.
                self.claim.iter_mut().for_each(|(_, link)| *link = Default::default());
                again(refusal)
            }
            (Err(refusal @ Refusal::Detached), _) => {
                self.leave_relay(call, detached());
                again(refusal)
            }
            // Unlike the owner's, this leaves open whether a commit may yet be ordered.
            (Err(refusal @ Refusal::Abandoned), _) => {
                self.course.reconsider();
                Outcome::Lost(refusal.to_string())
            }
            // It can't read its pages.
            (Err(refusal @ Refusal::Ailing(_)), Some(Via { relay, .. })) => {
                relay.note(Condition::Slow);
                self.give_back_turn(call);
                self.shuns_relays = true;
                again(refusal)
            }
            // A relay may lack a pack, or a key, that the owner has.
            (
                Err(
                    refusal @ (Refusal::Unavailable(_)
                    | Refusal::OutOfRange(_)
                    | Refusal::Damaged(_)
                    | Refusal::NoDatabase
                    | Refusal::Later(_)),
                ),
                _,
            ) if call.read.is_some() => {
                self.shuns_relays = true;
                again(refusal)
            }
            (response, _) => {
                let outcome = self.take_response(response, call);
                self.note_outcome(&outcome);
                outcome
            }
        }
    }

    fn leave_relay(&self, call: &Call, condition: Condition) {
        call.via.iter().for_each(|it| it.relay.note(condition));
        if self.course.current().is_none_or(|link| std::sync::Arc::ptr_eq(&link, &call.link)) {
            self.course.reconsider();
        }
    }
}

#[cfg(test)]
mod tests;
