//! Asking one server something that any could answer, and that is safe to repeat. It can be put down and taken up again.

use std::task::{Poll, ready};
use std::time::Instant;

use pagefold_protocol::{Refusal, Request, Response};

use super::call::{Call, Progress};
use super::failure::Failure;
use super::link::Link;
use super::{Deadline, Network, SLICE};

pub struct Question {
    pub server: String,
    call: Option<Call>,
}

impl Question {
    pub fn to(server: String) -> Self {
        Self { server, call: None }
    }

    /// When it was sent, if it has been.
    pub fn sent(&self) -> Option<Instant> {
        self.call.as_ref().map(|call| call.sent)
    }

    /// Goes on for a moment. The request is made as it is sent. An error means that another server may do better.
    pub fn poll(
        &mut self,
        network: &Network,
        deadline: &mut Deadline,
        request: impl FnOnce(&Link, &Deadline) -> Request,
    ) -> Poll<Result<Response, String>> {
        let call = match &mut self.call {
            Some(call) => call,
            unsent => {
                let link = ready!(network.poll_link(&self.server));
                network.note_contact(&self.server, link.is_ok(), deadline);
                let link = link?;
                let request = request(&link, deadline);
                if request.since() > link.version {
                    return Poll::Ready(Ok(Err(link.too_old())));
                }
                unsent.insert(Call::send(link, None, &request, &|| false).map_err(|error| error.to_string())?)
            }
        };
        let failure = match call.wait(SLICE) {
            Progress::Waiting => return Poll::Pending,
            Progress::Responded(frame) => match frame.message {
                Err(Refusal::Later(reason) | Refusal::Ailing(reason)) => Failure::elsewhere(reason),
                // A server that loses the race to take a database over says that it is not the owner.
                Err(refusal @ (Refusal::Abandoned | Refusal::NotOwner | Refusal::NoRoom)) => {
                    Failure::elsewhere(refusal.to_string())
                }
                Err(Refusal::Denied(reason)) if network.has_newer_token_than(&call.link) => {
                    return Poll::Ready(Err(reason));
                }
                response => {
                    network.note_success(&self.server);
                    return Poll::Ready(Ok(response));
                }
            },
            Progress::Suspect(reason) => Failure::of_server(reason),
            // Either side may have closed it. The next connection will tell.
            Progress::Broken(reason) => Failure::elsewhere(reason),
        };
        Poll::Ready(Err(self.give_up(network, failure)))
    }

    /// Has the next question go to another server, and returns the reason.
    pub fn give_up(&self, network: &Network, failure: Failure) -> String {
        network.note_failure(&self.server, failure.fault);
        network.pass_over(&self.server);
        failure.reason
    }
}
