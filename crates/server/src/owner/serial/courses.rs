//! Which of a connection's links is its latest, so that its reservation follows it and a late claim takes nothing away.
//!
//! Without relays that is the newest. With them a process has several links at once, and may turn to an older one. It
//! numbers those turns.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use pagefold_protocol::Handle;
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::transaction::CourseNo;

use crate::access::caller::{Caller, PeerId};

/// Longer than a claim can lie in a relay, since a silent trunk is closed.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Beyond so many connections, a late claim can move a reservation until its holder's next heartbeat.
const MOST_REMEMBERED: usize = 16_384;

type Connection = (Option<[u8; 16]>, Handle);

/// The latest course of each connection that has lately made a claim.
#[derive(Default)]
pub struct Courses {
    latest: HashMap<Connection, ((CourseNo, PeerId), Instant)>,
    next_sweep: Option<Instant>,
}

/// What is known of the link over which a claim has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkOrder {
    /// Its connection has used no relay.
    Unnumbered,
    Latest,
    Left,
}

impl LinkOrder {
    /// Whether the `new` link, of which this is known, takes the place of the `old`.
    pub fn follows(self, old: u64, new: u64) -> bool {
        match self {
            Self::Unnumbered => old < new,
            Self::Latest => old != new,
            Self::Left => false,
        }
    }
}

impl Courses {
    pub fn note(
        &mut self,
        process: Option<ProcessId>,
        caller: Caller,
        course: Option<CourseNo>,
        now: Instant,
    ) -> LinkOrder {
        let Some(course) = course else { return LinkOrder::Unnumbered };
        if self.next_sweep.is_none_or(|due| now >= due) {
            self.next_sweep = Some(now + REMEMBERED_FOR);
            self.latest.retain(|_, (_, heard)| now < *heard + REMEMBERED_FOR);
        }
        // On one course, a link that is reset gives way to a newer.
        let (connection, place) = ((process.map(|it| it.0), caller.handle), (course, caller.peer));
        match self.latest.get(&connection) {
            Some((latest, _)) if place < *latest => return LinkOrder::Left,
            None if self.latest.len() >= MOST_REMEMBERED => {}
            _ => _ = self.latest.insert(connection, (place, now)),
        }
        LinkOrder::Latest
    }
}

#[cfg(test)]
mod tests {
    use super::LinkOrder::{Latest, Left};
    use super::*;

    #[test]
    fn the_last_course_counts_whatever_the_age_of_its_link() {
        let (mut courses, now) = (Courses::default(), Instant::now());
        for (course, link, order) in [
            (1, 5, Latest),
            (2, 3, Latest),
            (1, 5, Left),
            (2, 3, Latest),
            (2, 6, Latest),
            (2, 3, Left),
            (3, 5, Latest),
        ] {
            let caller = Caller { peer: PeerId(link), handle: Handle(1) };
            assert_eq!(courses.note(None, caller, Some(CourseNo(course)), now), order);
        }
    }
}
