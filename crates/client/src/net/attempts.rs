//! The attempts at one change of a name or a database.
//!
//! Each expires, by the stopwatch of the server that it is sent to. A change is not called unknown before all that are
//! unanswered have expired, so what is found afterwards is final.

use std::time::{Duration, Instant};

use pagefold_protocol::admin::Cluster;
use pagefold_protocol::stopwatch::Reading;
use pagefold_protocol::{Change, ProtocolVersion, Request};

use super::Deadline;
use super::link::Link;
use crate::Error;

/// No change takes effect later than this after it was sent.
pub const LONGEST_CHANGE: Duration = Duration::from_secs(60);
const SHORTEST_LIFE: Duration = Duration::from_millis(500);

/// They begin once a server has told the name's count, since nothing is changed without that.
pub struct Attempts {
    count: u64,
    /// When the last was sent and when it expires, unless it has been answered.
    last: Option<(Instant, Instant)>,
    /// By when the earlier ones that got no answer expire.
    earlier: Option<Instant>,
    /// How long the slowest answer took. The next attempt gets twice that, or a slow change would expire for ever.
    slowest: Duration,
}

impl Attempts {
    /// Notes the count that the next attempt has to give, and says whether an earlier one had another.
    pub fn recount(attempts: &mut Option<Self>, count: u64) -> bool {
        let is_repeat = attempts.is_some();
        let this = attempts.get_or_insert(Self { count, last: None, earlier: None, slowest: Duration::ZERO });
        this.count = count;
        this.note_answer();
        is_repeat
    }

    /// The request for the next attempt, which is about to go over `link`.
    pub(super) fn next<T>(
        attempts: &mut Option<Self>,
        change: &Change,
        link: &Link,
        deadline: &Deadline,
    ) -> Request<T> {
        let count = attempts.as_ref().map(|it| it.count);
        let this = match (attempts, change) {
            (_, Change::Cluster(Cluster::Create { name, .. })) if link.version < ProtocolVersion::V8 => {
                let open = Cluster::Open { name: name.clone(), create: true, may_recall: false };
                return Change::Cluster(open).request(count);
            }
            (Some(this), _) if link.version >= ProtocolVersion::V8 => this,
            _ => return change.request(count),
        };
        let life = deadline.left().max(2 * this.slowest).clamp(SHORTEST_LIFE, LONGEST_CHANGE);
        // A new link has yet to be shown the stopwatch. It is, with the answer that this has expired.
        let unknown = Reading { stopwatch: 0, millis: 0 };
        let limit = link.stopwatch().map_or(unknown, |(told, heard)| told.after(heard.elapsed() + life));
        this.earlier = this.earlier.max(this.last.take().map(|(_, expiry)| expiry));
        // The server's stopwatch may run a little slower than ours.
        this.last = Some((Instant::now(), Instant::now() + life.mul_f64(1.01)));
        change.clone().expiring(limit).request(count)
    }

    /// Notes that the last attempt has been answered, and so will do no more.
    pub fn note_answer(&mut self) {
        self.slowest = self.slowest.max(self.last.take().map_or(Duration::ZERO, |(sent, _)| sent.elapsed()));
    }

    /// Waits until no attempt can take effect any more, and gives the error with which the change ends.
    pub fn give_up(attempts: Option<Self>, error: Error) -> Error {
        let expiry = attempts.and_then(|it| it.earlier.max(it.last.map(|(_, expiry)| expiry)));
        match (error, expiry) {
            // The count was raised before this was found, or the id is no database's any more.
            (error @ (Error::Invalid(_) | Error::NotFound(_)), _) | (error, None) => error,
            (error, Some(expiry)) => {
                std::thread::sleep(expiry.saturating_duration_since(Instant::now()));
                // The last attempt may have been turned away after an earlier one was carried out.
                if let Error::Busy(why) = error { Error::Unavailable(why) } else { error }
            }
        }
    }
}
