//! Which of a connection's links is its latest, so that its reservation follows it and a late claim takes nothing away.
//!
//! Without relays that is the newest. With them a process has several links at once, and may turn to an older one. It
//! numbers those turns.

use std::time::Instant;

use pagefold_protocol::transaction::CourseNo;

use super::recent::{Connection, Recent};
use crate::access::caller::PeerId;

/// The latest course of each connection that has lately made a claim.
#[derive(Default)]
pub struct Courses(Recent<(CourseNo, PeerId)>);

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
        connection: Connection,
        link: PeerId,
        course: Option<CourseNo>,
        now: Instant,
    ) -> LinkOrder {
        // On one course, a link that is reset gives way to a newer.
        let Some(place) = course.map(|course| (course, link)) else { return LinkOrder::Unnumbered };
        if self.0.raise(connection, place, now) == place { LinkOrder::Latest } else { LinkOrder::Left }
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
            let connection = Connection::new(None, pagefold_protocol::Handle(1));
            assert_eq!(courses.note(connection, PeerId(link), Some(CourseNo(course)), now), order);
        }
    }
}
