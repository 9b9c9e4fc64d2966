//! Letting a run of schema changes pass.
//!
//! A write outside a transaction that finds a new schema gives up its turn, is prepared again, and waits behind the next
//! change. SQLite allows 50 such tries, and Debian's build 25, and then fails with `SQLITE_SCHEMA`, which no application
//! retries. A migration can have more steps than that. So the later tries wait longer and longer, as they do in the
//! busy handler on a local file. SQLite starts that handler's count afresh for each, so their time is added up here.

use std::time::{Duration, Instant};

use pagefold_callbacks::{Event, StatementView};

use crate::host::Statement;

const TRIES_WITHOUT_PAUSE: u32 = 5;
const FIRST_PAUSE: Duration = Duration::from_millis(4);
/// Debian's SQLite makes one more after this many.
const MOST_TRIES: u32 = 25;
const MOST_DOUBLINGS: u32 = MOST_TRIES - TRIES_WITHOUT_PAUSE;

/// The last write that has found a new schema.
#[derive(Default)]
pub struct Backoff {
    statement: usize,
    /// How often it has since the application started it.
    tries: u32,
    /// When the first of those tries ended.
    since: Option<Instant>,
    is_due: bool,
}

/// What a write has waited for new schemas so far, and is to wait before its next snapshot.
pub struct Wait {
    pub so_far: Duration,
    /// `None` if it goes at once.
    pub pause: Option<Duration>,
    /// Whether SQLite may give up if this try fails too. Without its whole pause, the write had better be busy.
    pub may_be_last: bool,
}

impl Backoff {
    /// Takes the news of a statement. SQLite tells of the end of each try, and of the start of the first alone.
    pub fn hear(&mut self, event: Event, statement: Statement<'_>) {
        let is_same = self.statement == statement.id();
        if event == Event::End && statement.is_expired() && statement.writes() {
            let tries = if is_same { self.tries.saturating_add(1) } else { 1 };
            let since = if tries > 1 { self.since } else { Some(Instant::now()) };
            *self = Self { statement: statement.id(), tries, since, is_due: true };
        } else if is_same {
            *self = Self { is_due: false, tries: if event == Event::End { self.tries } else { 0 }, ..*self };
        }
    }

    /// `None` unless this write has found a new schema more than once. Once happens on a local file too.
    ///
    /// The write has been prepared before it waits, so any change meanwhile spoils that try. The next one goes at once,
    /// without so much as asking the busy handler, which may really sleep.
    pub fn take_wait(&mut self, writer: Statement<'_>) -> Option<Wait> {
        let is_due = self.statement == writer.id() && std::mem::take(&mut self.is_due);
        let so_far = self.since.filter(|_| is_due && self.tries > 1)?.elapsed();
        Some(Wait {
            so_far,
            pause: (self.tries % 2 == 1).then(|| pause_after(self.tries)),
            may_be_last: self.tries >= MOST_TRIES,
        })
    }
}

fn pause_after(tries: u32) -> Duration {
    let doublings = tries.checked_sub(TRIES_WITHOUT_PAUSE).filter(|it| it % 2 == 0);
    doublings.map_or(Duration::ZERO, |it| FIRST_PAUSE * (1 << it.min(MOST_DOUBLINGS)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_try_that_has_paused_is_followed_by_one_that_does_not() {
        assert!((0..50).all(|tries| pause_after(tries).is_zero() || pause_after(tries + 1).is_zero()));
        assert!((0..25).map(pause_after).sum::<Duration>() > Duration::from_secs(20 * 60));
    }
}
