//! The two pragmas by which SQLite is kept from using its cache unasked: `query_only` and `mmap_size`.
//!
//! The application has its own use for the first, and its authorizer may deny or ignore either. So ours count only once
//! SQLite has shown them to the file.

use std::ffi::c_int;

use pagefold_callbacks::{CHECK_EVERY_READ, FORBID_WRITES};

use crate::ffi;

/// How one file's connection has been set.
#[derive(Default)]
pub struct Guards {
    /// Whether SQLite starts no write, at the application's word or at ours.
    pub is_query_only: bool,
    /// What the application itself has asked for.
    wants_query_only: bool,
    /// Whether one of ours is on its way to the file.
    is_sending: bool,
    /// Whether the last that was sent did not arrive, for a reason that will last.
    pub are_refused: bool,
    /// Whether it met an interruption. Each try then starts the busy handler's count afresh.
    pub are_interrupted: bool,
}

impl Guards {
    /// Whether SQLite starts no write at our word alone.
    pub fn is_ours_to_lift(&self) -> bool {
        self.is_query_only && !self.wants_query_only
    }

    pub fn before_sending(&mut self) {
        self.is_sending = true;
    }

    /// The file is being shown a pragma. Says whether it is ours.
    pub fn note_arrival(&mut self) -> bool {
        std::mem::take(&mut self.is_sending)
    }

    /// SQLite has answered ours with this code. Says whether to send it again.
    pub fn after_sending(&mut self, pragma: &str, code: c_int) -> bool {
        let is_taken = !self.note_arrival() && code == ffi::OK;
        let may_pass = matches!(code & 0xff, ffi::INTERRUPT | ffi::NOMEM | ffi::BUSY);
        self.are_interrupted = code == ffi::INTERRUPT;
        if matches!(pragma, FORBID_WRITES | CHECK_EVERY_READ) && !may_pass {
            self.are_refused = !is_taken;
        }
        !is_taken && may_pass
    }

    pub fn note_query_only(&mut self, is_on: bool, is_ours: bool) {
        self.is_query_only = is_on;
        if !is_ours {
            self.wants_query_only = is_on;
        }
    }
}
