//! Seeing to it that a statement which would take the database far past its limit calls the file before its first row.
//!
//! SQLite tells a file of new pages only when its cache spills, and by the commit the rows are out. So what the cache may
//! hold unspilled has to fit in the room that is left, and in the margin that the owner gives to such a statement.
//!
//! Not every setting is shown to us, or may be changed. So where it can be done, SQLite is also given a [`Ceiling`].

use pagefold_callbacks::{HostView, StatementView};

use crate::host::Host;

/// So much always fits in that margin.
pub const UNSPILLED_BYTES: u64 = 48 << 20;
/// These make it no more, in KiB.
const LIMIT_CACHE: &str = "cache_size=-49152";
const LIMIT_SPILL: &str = "cache_spill=-49152";
const NO_SPILL: &str = "cache_spill=OFF";

/// What `cache_size` and `cache_spill` have been set to: pages, or KiB if negative.
#[derive(Default)]
pub struct Spill {
    cache_size: i32,
    spill_size: i32,
    is_off: bool,
    /// Whether we have turned it on. That holds for all of the connection's files, so it is only for one statement.
    is_overridden: bool,
    due: Vec<&'static str>,
}

impl Spill {
    pub fn note_cache_size(&mut self, value: &str) {
        self.cache_size = leading_number(value);
    }

    pub fn note_cache_spill(&mut self, value: &str, is_on: bool) {
        let size = leading_number(value);
        self.is_overridden = self.is_off && LIMIT_SPILL.ends_with(&format!("={value}"));
        self.is_off = !is_on && size >= 0;
        if size != 0 {
            self.spill_size = size;
        }
    }

    /// Lowers whichever setting would let a statement overrun `room` unseen. Returns how much may then stay unspilled.
    ///
    /// `cache_size` is left alone unless `has_schema`. SQLite would load that for the pragma, and so let go of the first
    /// page while it is beginning the transaction. Such a statement is about to be prepared again anyway.
    pub fn limit(&mut self, room: u64, page_size: u64, has_schema: impl FnOnce() -> bool) -> u64 {
        let bytes = |size: i32| u64::from(size.unsigned_abs()) * if size < 0 { 1024 } else { page_size };
        let fits = |size: i32| Some(bytes(size)).filter(|it| it.saturating_sub(UNSPILLED_BYTES) <= room);
        let (cache, spill) = (fits(self.cache_size), fits(self.spill_size).filter(|_| !self.is_off));
        self.due.extend((cache.is_none() && has_schema()).then_some(LIMIT_CACHE));
        self.due.extend(spill.is_none().then_some(LIMIT_SPILL));
        cache.max(spill).unwrap_or(0).max(UNSPILLED_BYTES)
    }

    /// The pragmas that are to be sent now.
    pub fn take_pragmas(&mut self, has_lock: impl FnOnce() -> bool) -> Vec<&'static str> {
        if self.is_overridden && !has_lock() {
            self.is_overridden = false;
            self.due.push(NO_SPILL);
        }
        std::mem::take(&mut self.due)
    }
}

/// A `max_page_count` that holds until a statement has given its first row. SQLite itself fails it there, whatever its cache.
pub struct Ceiling {
    /// The statement, and its count of opcodes before its first step returned.
    statement: (usize, u32),
    pages: u32,
    /// The application's own limit.
    before: u32,
}

impl Ceiling {
    pub fn set(host: &Host, statement: (usize, u32), pages: u64) -> Option<Self> {
        // It must be lifted as soon as anything else runs, which only the trace callback hears.
        let pages = u32::try_from(pages).ok().filter(|_| host.can_listen_again())?;
        let before = host.update_page_limit(|limit| limit.min(pages))?;
        (pages < before).then_some(Self { statement, pages, before })
    }

    /// Whether the statement is still in its first step.
    pub fn is_needed(&self, host: &Host) -> bool {
        host.running().any(|it| (it.id(), it.steps()) == self.statement && !it.may_be_at_a_row())
    }

    pub fn lift(self, host: &Host) {
        host.update_page_limit(|limit| if limit == self.pages { self.before } else { limit });
    }
}

/// SQLite ignores what follows a number, and takes anything else for 0.
fn leading_number(value: &str) -> i32 {
    let end = value.char_indices().find(|(at, it)| !it.is_ascii_digit() && (*at > 0 || !"+-".contains(*it)));
    value[..end.map_or(value.len(), |(at, _)| at)].parse().unwrap_or(0)
}
