//! What a source's server does with the signs of `pagefold follow`. It answers at once, and stores any new term afterwards.

use std::time::Duration;

use futures::future::join_all;
use pagefold_protocol::region::terms::{GOOD_FOR, KnownTerm, Tenure, Term, TermStatus, in_force};
use pagefold_protocol::region::{Answer, Doubt, Request};
use pagefold_protocol::{ProtocolVersion, Refusal};
use tokio::time::sleep;

use super::Region;
use crate::access::caller::PeerId;

const RETRY_EVERY: Duration = Duration::from_millis(200);

/// What one server knows of the terms.
#[derive(Default)]
pub struct TermProgress {
    pub(super) known: KnownTerm,
    /// The newest that it has read from any group, or written.
    stored: Option<Tenure>,
    /// The newest that it has seen in every group.
    everywhere: Option<Tenure>,
    /// When it was last told to end one.
    told_to_end: Option<u64>,
}

impl Region {
    /// Answers a request that needs no token, since it has a secret that came with an admin's. That token may have ended since.
    pub fn take_farewell(&self, request: &Request, run: u64) -> Option<Answer> {
        let newest = self.tenure().map(|it| it.term);
        match request {
            Request::Farewell(pledge) => {
                self.guard.tether.hear_farewell(*pledge, self.guard.lately());
                Some(Answer::Done)
            }
            Request::EndTerm(term) if newest.is_some_and(|it| it.holder == term.holder) => {
                self.end_term(*term);
                Some(self.term_status(true, run))
            }
            _ => None,
        }
    }

    /// Answers an admin's request, if that is one of these.
    pub fn take_sign(&self, request: &Request, peer: PeerId, run: u64) -> Option<Answer> {
        let follower = self.ties.lock().follower.as_ref().map(|it| it.identity);
        let may_store = follower.is_some() && self.takes_terms();
        let is_paired = match request {
            Request::Pledge(pledge) => {
                if follower.is_some() && in_force(self.tenure()).is_none() {
                    self.guard.tether.hear(peer, *pledge, self.guard.now(), self.guard.lately());
                }
                return Some(Answer::Done);
            }
            Request::Sign(sign) => {
                let is_paired = follower == Some(sign.follower);
                if let Some(term) = sign.term.filter(|_| is_paired && may_store) {
                    self.learn_term(Some(Tenure { term, has_ended: false }));
                    let after = sign.after.filter(|it| it.run == run).map(|it| it.uptime);
                    self.terms.lock().known.hear(term, after, self.guard.now());
                }
                is_paired
            }
            Request::EndTerm(term) => {
                if may_store {
                    self.end_term(*term);
                }
                follower.is_some()
            }
            _ => return None,
        };
        if !is_paired {
            // It reads the ties then.
            self.has_changed.notify_one();
        }
        Some(self.term_status(is_paired, run))
    }

    fn takes_terms(&self) -> bool {
        self.groups.upgrade().is_complete(ProtocolVersion::V8)
    }

    fn term_status(&self, is_paired: bool, run: u64) -> Answer {
        let (terms, now) = (self.terms.lock(), self.guard.now());
        if terms.everywhere < terms.known.newest() {
            self.has_term_to_store.notify_one();
        }
        Answer::TermStatus(TermStatus {
            tenure: terms.stored,
            is_everywhere: terms.everywhere == terms.stored,
            is_heard: terms.known.is_heard(now),
            is_paired,
            takes_terms: self.takes_terms(),
            moment: Doubt { run, uptime: now },
        })
    }

    /// The newest that this server knows of.
    pub(super) fn tenure(&self) -> Option<Tenure> {
        self.terms.lock().known.newest()
    }

    /// Whether the source has stopped for want of signs, or soon will. A store that was lost or put back may lack the term in
    /// force, so only an end that this server has just been told of says that there is none.
    pub(super) fn misses_holder(&self) -> bool {
        let may_have_term = self.ties.lock().follower.is_some() && self.takes_terms();
        let (terms, now) = (self.terms.lock(), self.guard.now());
        let may_have_lost_term = may_have_term && terms.told_to_end.is_none_or(|told| now > told + GOOD_FOR);
        let is_stopping = match in_force(terms.known.newest()) {
            Some(_) => !self.guard.is_sure_at(now + GOOD_FOR / 2),
            None => may_have_lost_term && !self.guard.is_sure(),
        };
        is_stopping && !terms.known.is_heard(now)
    }

    fn end_term(&self, term: Term) {
        self.learn_term(Some(Tenure { term, has_ended: true }));
        self.terms.lock().told_to_end = Some(self.guard.now());
    }

    fn learn_term(&self, tenure: Option<Tenure>) {
        if self.terms.lock().known.learn(tenure) && in_force(tenure).is_some() {
            self.guard.tether.release();
        }
    }

    /// Takes note of what some group has.
    pub(super) fn learn_stored_term(&self, tenure: Option<Tenure>) {
        self.learn_term(tenure);
        let stored = &mut self.terms.lock().stored;
        *stored = tenure.max(*stored);
    }

    /// Gives every group each term that `follow` asks about, until it is cancelled.
    pub(super) async fn keep_storing_terms(&self) {
        loop {
            self.has_term_to_store.notified().await;
            let tenure = self.tenure();
            if self.terms.lock().everywhere >= tenure {
                continue;
            }
            match self.tell_every_group().await {
                Ok(()) => self.terms.lock().everywhere = tenure,
                Err(refusal) => {
                    tracing::debug!(%refusal, "could not store the term of `follow`");
                    sleep(RETRY_EVERY).await;
                }
            }
        }
    }

    /// The list of groups is read once the first has it. One that is added later [gets it from there](Self::read).
    async fn tell_every_group(&self) -> Result<(), Refusal> {
        self.tell(&self.groups.first()).await?;
        self.groups.every_store().await?;
        join_all(self.groups.all().iter().map(|group| self.tell(group))).await.into_iter().collect()
    }
}
