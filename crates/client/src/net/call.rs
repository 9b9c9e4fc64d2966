//! One request on its way, and the watch on the server that should answer it.
//!
//! A paused or cut-off server closes no socket, and a healthy one may keep a request for long. Probes tell
//! the two apart.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::frame::Frame;
use pagefold_protocol::{Refusal, Request, Response};

use super::link::{Link, Step};
use crate::Error;

/// Probes start this far apart, and come less often as a wait goes on.
const FIRST_PROBE: Duration = Duration::from_millis(100);
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// How long a probe may go unanswered before another server is asked instead.
const SUSPECT_AFTER: Duration = Duration::from_millis(400);
/// The same for an owner that has been prompt lately. Its successor checks the suspicion, so a wrong one is cheap.
/// This, the first probe's delay and the grace period in the owner's lease add up to the time that a failover takes.
const SUSPECT_OWNER_AFTER: Duration = Duration::from_millis(150);
/// A server that was silent for longer than this and then answered was not slow, but stopped.
const LONGEST_SLOWNESS: Duration = Duration::from_millis(600);
/// TCP retransmits ever more rarely, so after a partition a new connection is quicker than the old one.
const RECONNECT_AFTER: Duration = Duration::from_secs(5);

/// A request that has been sent. Dropping it discards the response.
pub struct Call {
    pub link: Arc<Link>,
    /// The request's length in bytes.
    pub length: usize,
    id: u32,
    database: Option<DatabaseId>,
    probe: Option<u32>,
    sent: Instant,
    next_probe: Instant,
}

/// What came of waiting.
pub enum Progress {
    Responded(Box<Frame<Response>>),
    /// The server seems well, and has not responded yet.
    Waiting,
    /// The server seems unwell, but may still respond.
    Suspect(String),
    /// No response will come.
    Broken(String),
}

impl Call {
    /// Sends a request. If it is for the owner of a `database`, that ownership is watched too.
    pub fn send(
        link: Arc<Link>,
        database: Option<DatabaseId>,
        request: &Request<impl Step>,
        is_replaced: &dyn Fn() -> bool,
    ) -> Result<Self, Error> {
        let (id, sent) = (link.expect(), Instant::now());
        let mut call =
            Self { link, length: 0, id, database, probe: None, sent, next_probe: sent + FIRST_PROBE };
        call.length = call
            .link
            .send_unless(id, request, is_replaced)
            .map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(call)
    }

    /// Waits for at most about `slice`.
    pub fn wait(&mut self, slice: Duration) -> Progress {
        match self.link.receive(self.id, Instant::now() + slice.min(FIRST_PROBE / 4)) {
            Ok(Some(frame)) => Progress::Responded(frame.into()),
            Ok(None) => self.watch(),
            Err(reason) => Progress::Broken(reason),
        }
    }

    /// The reason to give when the caller stops waiting.
    pub fn overdue(&self) -> String {
        format!("{} is slow to answer", self.link.address)
    }

    fn watch(&mut self) -> Progress {
        let silence = self.link.silence();
        if silence > RECONNECT_AFTER {
            self.link.fail("the server does not answer");
        }
        // Or every client of an overloaded server would keep asking others about it.
        let is_slow = (SUSPECT_OWNER_AFTER..LONGEST_SLOWNESS).contains(&self.link.recent_silence());
        if silence > if self.database.is_none() || is_slow { SUSPECT_AFTER } else { SUSPECT_OWNER_AFTER } {
            return Progress::Suspect(format!("{} does not answer", self.link.address));
        }
        match self.probe {
            Some(id) => {
                let Some(frame) = self.link.take_probe(id) else { return Progress::Waiting };
                self.link.forget(id);
                let pause = (self.sent.elapsed() / 4).clamp(FIRST_PROBE, PROBE_EVERY);
                (self.probe, self.next_probe) = (None, Instant::now() + pause);
                if let Err(Refusal::Ailing(reason)) = frame.message {
                    return Progress::Suspect(reason);
                }
            }
            // A server that is answering others is alive, and if it is overloaded, a probe from each caller adds to it.
            None if self.sent.elapsed() < 2 * PROBE_EVERY && self.link.heard().elapsed() < FIRST_PROBE => {}
            None if Instant::now() >= self.next_probe => {
                let id = *self.probe.insert(self.link.expect());
                self.link.probed();
                self.link.send(id, &<Request>::Probe(self.database)).expect("a probe fits in a frame");
            }
            None => {}
        }
        Progress::Waiting
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        [Some(self.id), self.probe].into_iter().flatten().for_each(|id| self.link.forget(id));
    }
}
