//! One request on its way.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::frame::Frame;
use pagefold_protocol::{Request, Response, transaction};

use super::SLICE;
use super::link::{Link, Step};
use super::relays::Via;
use crate::Error;

/// A request that has been sent. Dropping it discards the response.
pub struct Call {
    pub link: Arc<Link>,
    /// The request's length in bytes.
    pub length: usize,
    pub sent: Instant,
    /// Whether its thread has asked another server about this one, and waits for the verdict.
    pub is_inquiring: bool,
    /// Shows the heartbeat, for as long as the call lasts, which link its connection is on.
    pub shown_link: Option<Arc<Weak<Link>>>,
    /// The relay that it was sent to, if it was.
    pub via: Option<Via>,
    /// If that is so and it is a read, the request. It is repeated once at most, and `repeat` is that while both are under way.
    pub read: Option<Box<transaction::Request>>,
    pub is_repeated: bool,
    pub repeat: Option<Box<Call>>,
    /// Whether a wait must end on time, and not with a read's slice.
    pub is_punctual: bool,
    id: u32,
    database: Option<DatabaseId>,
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
        let (length, is_inquiring, shown_link, via, read, is_repeated, repeat) = Default::default();
        let mut call = Self {
            link,
            length,
            sent,
            is_inquiring,
            shown_link,
            via,
            read,
            is_repeated,
            repeat,
            is_punctual: false,
            id,
            database,
        };
        call.length = call
            .link
            .send_unless(id, request, is_replaced)
            .map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(call)
    }

    /// Waits for at most about `slice`, and only a moment in any case.
    pub fn wait(&mut self, slice: Duration) -> Progress {
        match self.link.receive_by(self.id, Instant::now() + slice.min(SLICE - SLICE / 8), self.is_punctual) {
            Ok(Some(frame)) => Progress::Responded(frame.into()),
            Ok(None) => {
                self.link.look_after(self.database, self.sent).map_or(Progress::Waiting, Progress::Suspect)
            }
            Err(reason) => Progress::Broken(reason),
        }
    }

    pub fn has_response(&self) -> bool {
        self.link.has_response(self.id)
    }

    /// As [`Link::read_in_background`].
    pub fn read_in_background(&self) {
        self.link.read_in_background(self.id);
    }

    /// The reason to give when the caller stops waiting.
    pub fn overdue(&self) -> String {
        format!("{} is slow to answer", self.link.address)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.forget(self.id);
    }
}
