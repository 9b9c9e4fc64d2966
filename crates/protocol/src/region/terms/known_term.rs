//! The part of each of a source's servers.

use super::{GOOD_FOR, SILENT_AFTER, Tenure, Term, in_force};

/// One rise may be a write that was on its way when everything was paused.
const RISES: u64 = 2;

/// What one server knows of the terms.
#[derive(Clone, Debug, Default)]
pub struct KnownTerm {
    /// The newest that it has read or been shown. It is written to each group that has an older.
    newest: Option<Tenure>,
    /// When the last sign of that term was read, and the latest moment that any has named.
    signed: Option<(u64, u64)>,
}

impl KnownTerm {
    /// What it heeds.
    pub fn newest(&self) -> Option<Tenure> {
        self.newest
    }

    /// Takes note of a stored record or a farewell, and says whether that was news.
    pub fn learn(&mut self, tenure: Option<Tenure>) -> bool {
        let is_news = tenure > self.newest;
        if is_news {
            *self = Self { newest: tenure, signed: None };
        }
        is_news
    }

    /// Takes note of a sign that was sent `after` a moment of this run of the server.
    pub fn hear(&mut self, term: Term, after: Option<u64>, now: u64) {
        self.learn(Some(Tenure { term, has_ended: false }));
        if in_force(self.newest) == Some(term) {
            let latest = self.signed.map_or(0, |(_, moment)| moment).max(after.unwrap_or(0).min(now));
            self.signed = Some((now, latest));
        }
    }

    /// Whether a term is in force whose holder has been heard lately.
    pub fn is_heard(&self, now: u64) -> bool {
        self.signed.is_some_and(|(read, _)| now < read + SILENT_AFTER)
    }

    /// The latest moment at which the newest term can't have been given up. A group was `asked` for its record at the other,
    /// and that has been [learned](Self::learn).
    pub fn vouched(&self, asked: u64) -> u64 {
        match in_force(self.newest) {
            Some(_) => self.signed.map_or(0, |(_, moment)| moment.min(asked)),
            None => asked,
        }
    }
}

/// A group's pulse as one server last saw it. Those that are sure and in touch raise it, and the others live on that.
#[derive(Clone, Copy, Debug)]
pub struct Pulse {
    count: u64,
    /// A time before it had that count.
    seen: u64,
}

/// What follows from reading a pulse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// The server is sure as of this moment, and is to raise the pulse, by a swap with what it has read.
    Raise(u64),
    /// It is sure as of this moment, on the word of the others.
    Borrow(u64),
    /// It is no surer than it was.
    Wait,
}

impl Pulse {
    /// One that had this count at some time after it was `seen`.
    pub fn new(count: u64, seen: u64) -> Self {
        Self { count, seen }
    }

    /// Whether another server has raised it to this.
    pub fn has_changed_to(&self, count: u64) -> bool {
        count != self.count
    }

    /// Takes note of the pulse as it has been `read`. `now` is a time after that.
    pub fn look(&mut self, read: Self, vouched: u64, was_sure: bool, now: u64) -> Look {
        let last = *self;
        if was_sure && now < vouched + SILENT_AFTER {
            *self = read;
            Look::Raise(vouched)
        } else if read.count >= last.count + RISES {
            *self = read;
            // Whoever raised it may have been missing the holder already.
            Look::Borrow(vouched.clamp(last.seen.saturating_sub(SILENT_AFTER), last.seen))
        } else {
            if read.count == last.count && read.seen > last.seen + GOOD_FOR / 2 {
                *self = read;
            }
            Look::Wait
        }
    }

    /// Takes note that this server's swap has succeeded.
    pub fn raise(&mut self) {
        self.count += 1;
    }
}
