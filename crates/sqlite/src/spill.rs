//! Seeing to it that a statement which would take the database far past its limit calls the file before its first row.
//!
//! SQLite tells a file of new pages only when its cache spills, and by the commit the rows are out. So what the cache may
//! hold unspilled has to fit in the room that is left, and in the margin that the owner gives to such a statement.

/// So much always fits in that margin.
pub const UNSPILLED_BYTES: u64 = 48 << 20;
/// These make it no more, in KiB.
const LIMIT_CACHE: &str = "cache_size=-49152";
const LIMIT_SPILL: &str = "cache_spill=-49152";

/// What `cache_size` and `cache_spill` have been set to: pages, or KiB if negative.
#[derive(Default)]
pub struct Spill {
    cache_size: i32,
    spill_size: i32,
    is_off: bool,
    pub due: Vec<&'static str>,
}

impl Spill {
    pub fn note_cache_size(&mut self, value: &str) {
        self.cache_size = leading_number(value);
    }

    pub fn note_cache_spill(&mut self, value: &str, is_on: bool) {
        let size = leading_number(value);
        self.is_off = !is_on && size >= 0;
        if size != 0 {
            self.spill_size = size;
        }
    }

    /// Lowers whichever setting would let a statement overrun `room` unseen. Returns how much may then stay unspilled.
    pub fn limit(&mut self, room: u64, page_size: u64) -> u64 {
        let bytes = |size: i32| u64::from(size.unsigned_abs()) * if size < 0 { 1024 } else { page_size };
        let spill = if self.is_off { u64::MAX } else { bytes(self.spill_size) };
        let mut most = UNSPILLED_BYTES;
        for (bytes, pragma) in [(bytes(self.cache_size), LIMIT_CACHE), (spill, LIMIT_SPILL)] {
            match bytes.saturating_sub(UNSPILLED_BYTES) > room || bytes == u64::MAX {
                true => self.due.push(pragma),
                false => most = most.max(bytes),
            }
        }
        most
    }
}

/// SQLite ignores what follows a number, and takes anything else for 0.
fn leading_number(value: &str) -> i32 {
    let end = value.char_indices().find(|(at, it)| !it.is_ascii_digit() && (*at > 0 || !"+-".contains(*it)));
    value[..end.map_or(value.len(), |(at, _)| at)].parse().unwrap_or(0)
}
