//! Waiting for a response, and what the process learns from it, or from its absence.

use std::time::Duration;

use pagefold_protocol::{Answer, Crowding, Refusal, Response};

use super::{Outcome, Remote, Retry};
use crate::Error;
use crate::net::call::{Call, Progress};
use crate::net::link::Link;
use crate::net::outage::Try;
use crate::net::route::Inquiry;
use crate::net::slow::SlowRequest;

/// No server can keep a process away for longer.
const LONGEST_ABSENCE: Duration = Duration::from_secs(2);

impl Remote {
    pub(super) fn wait_any(&mut self, call: &mut Call, slice: Duration) -> Option<Outcome<Answer>> {
        if call.via.is_some() {
            return self.wait_for_relay(call, slice);
        }
        let progress = match call.is_inquiring {
            true => Progress::Suspect(self.route.outages[0].reason().unwrap_or_else(|| call.overdue())),
            false => call.wait(slice),
        };
        let outcome = match progress {
            Progress::Responded(frame) => {
                self.traffic.bytes_received += frame.length as u64;
                self.take_response(frame.message, call)
            }
            Progress::Waiting => return None,
            Progress::Broken(reason) => Outcome::Lost(reason),
            // One that was retired for its token may still answer, and no other would. One that has failed says so next.
            Progress::Suspect(_) if call.link.is_broken() => {
                call.is_inquiring = false;
                return None;
            }
            Progress::Suspect(reason) => {
                self.route.outages.iter().for_each(|outage| outage.note_reason(&reason));
                let inquiry = self.route.inquire(&self.network, &call.link, false);
                call.is_inquiring = inquiry == Inquiry::UnderWay;
                // It may have answered meanwhile, which spares a commit the question of what became of it.
                if inquiry != Inquiry::Replaced || call.has_response() {
                    return None;
                }
                Outcome::Lost(reason)
            }
        };
        self.note_outcome(&outcome);
        Some(outcome)
    }

    pub(super) fn note_outcome(&mut self, outcome: &Outcome<Answer>) {
        self.has_met_outage = false;
        if let Outcome::Again(Retry::Outage(reason)) | Outcome::Lost(reason) = outcome {
            self.has_met_outage = true;
            self.route.outages.iter().for_each(|outage| outage.note_failure(Try::Request, reason));
        }
    }

    pub(super) fn take_response(&mut self, response: Response, call: &Call) -> Outcome<Answer> {
        let (link, proof) = (&call.link, call.via.as_ref().map(|it| it.proof));
        if let Some(list) = link.take_relays(self.route.id) {
            self.route.relays.hear(list, self.network.process());
        }
        if matches!(response, Ok(_) | Err(Refusal::Crowded(..))) {
            self.slow_read.take().into_iter().for_each(SlowRequest::note_answer);
        }
        match response {
            Ok(Answer::Transaction(answer)) if !self.lineage().accept(link, proof, answer.snapshot()) => {
                Outcome::Lost(Refusal::NotOwner.to_string())
            }
            Ok(answer) => {
                self.traffic.relayed += u64::from(proof.is_some());
                self.shuns_relays &= !matches!(answer, Answer::Transaction(_) | Answer::Done);
                // An owner that has lost its store can still give pages, but no snapshot.
                if self.has_met_outage
                    || matches!(&answer, Answer::Transaction(it) if it.snapshot().is_some())
                {
                    self.note_service(link);
                }
                self.place
                    .take_if(|(_, cause)| cause.is_none())
                    .into_iter()
                    .for_each(|(it, _)| it.note_answer());
                Outcome::Answered(answer)
            }
            Err(Refusal::NoRoom) => Outcome::Again(Retry::NoRoom),
            Err(Refusal::Crowded(why, after)) => {
                let after = after.min(LONGEST_ABSENCE);
                self.note_service(link);
                if why == Crowding::Requests {
                    self.gate().note_refusal(after);
                    link.note_overload(after);
                }
                Outcome::Again(Retry::Crowded(why, after))
            }
            Err(Refusal::Recount(due)) => Outcome::Again(Retry::Recount(due)),
            Err(Refusal::Later(reason)) => Outcome::Again(Retry::Outage(reason)),
            Err(refusal @ Refusal::AwaitingHolder) => {
                self.route.outages.iter().for_each(|outage| outage.note_progress());
                Outcome::Again(Retry::Outage(refusal.to_string()))
            }
            Err(Refusal::Ailing(reason)) => {
                link.note_fitness(self.route.group(), Err(reason.clone()));
                Outcome::Again(Retry::Outage(reason))
            }
            Err(refusal @ (Refusal::NotOwner | Refusal::Detached)) => {
                self.lineage().doubt(link);
                self.route.disown(link);
                Outcome::Again(Retry::Outage(refusal.to_string()))
            }
            Err(refusal @ Refusal::Abandoned) => {
                self.was_abandoned = true;
                Outcome::Lost(refusal.to_string())
            }
            Err(Refusal::Denied(reason)) if self.network.has_newer_token_than(link) => {
                Outcome::Again(Retry::Outage(reason))
            }
            Err(refusal) => {
                self.shuns_relays = false;
                if refusal == Refusal::NoDatabase {
                    self.network.names.forget(&self.route);
                }
                Outcome::Failed(Error::refused(refusal, &self.route.name))
            }
        }
    }

    fn note_service(&self, link: &Link) {
        if self.route.outages.iter().any(|outage| outage.is_on()) {
            link.note_fitness(self.route.group(), Ok(()));
            self.route.outages.iter().for_each(|outage| outage.end());
        }
    }
}
