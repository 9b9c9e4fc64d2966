//! Pragmas that act on all of a connection's databases, though SQLite shows them only to the main one's file.
//!
//! Each attached Pagefold database leaves a [`Mailbox`] under the address of that file, and whoever hears the
//! pragma there passes it on. Only flags are shared, so an address that has been reused can do no harm.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwapOption;
use pagefold_callbacks::Failure;

use crate::ffi;

pub const PADDED: &str = "a transaction that writes beside others cannot check an attached database's \
    integrity; roll back and try again";

/// Not a mutex, which a fork could leave locked for ever.
static MAILBOXES: ArcSwapOption<Vec<(usize, Weak<Flags>)>> = ArcSwapOption::const_empty();

#[derive(Default)]
struct Flags {
    is_padded: AtomicBool,
    wants_exact_view: AtomicBool,
    has_refused: AtomicBool,
    may_lack_journal: AtomicBool,
}

/// What an attached database hears of the pragmas that were shown to another file.
#[derive(Default)]
pub struct Mailbox {
    flags: Arc<Flags>,
    main_file: usize,
}

impl Mailbox {
    /// Receives, from now on, what is shown to the file at this address.
    pub fn follow(&mut self, main_file: usize) {
        if std::mem::replace(&mut self.main_file, main_file) != main_file {
            MAILBOXES.rcu(|all| {
                let open =
                    all.iter().flat_map(|all| all.iter()).filter(|(_, flags)| flags.strong_count() > 0);
                Some(Arc::new(open.cloned().chain([(main_file, Arc::downgrade(&self.flags))]).collect()))
            });
        }
    }

    /// Says whether the open transaction's view would fail an integrity check.
    pub fn set_padded(&self, is_padded: bool) {
        self.flags.is_padded.store(is_padded, Relaxed);
    }

    /// Whether an integrity check has been prepared since the last call.
    pub fn take_check(&self) -> bool {
        self.flags.wants_exact_view.swap(false, Relaxed)
    }

    /// Whether one has been refused for this database's sake since the last call.
    pub fn take_refusal(&self) -> bool {
        self.flags.has_refused.swap(false, Relaxed)
    }

    /// Whether `journal_mode` may have been set to `OFF`.
    pub fn may_lack_journal(&self) -> bool {
        self.flags.may_lack_journal.load(Relaxed)
    }
}

/// Passes on a pragma, in lower case, that was shown to the file at this address.
pub fn forward(file: usize, name: &str, value: Option<&str>) -> Result<(), Failure> {
    let is_check = matches!(name, "integrity_check" | "quick_check");
    let is_off = name == "journal_mode" && value.is_some_and(|mode| "off".starts_with(mode));
    if !is_check && !is_off {
        return Ok(());
    }
    let all = MAILBOXES.load_full().unwrap_or_default();
    let mut result = Ok(());
    for flags in all.iter().filter(|(main, _)| *main == file).filter_map(|(_, flags)| flags.upgrade()) {
        flags.may_lack_journal.fetch_or(is_off, Relaxed);
        flags.wants_exact_view.fetch_or(is_check, Relaxed);
        if is_check && flags.is_padded.load(Relaxed) {
            flags.has_refused.store(true, Relaxed);
            result = Err(Failure::new(ffi::BUSY, PADDED));
        }
    }
    result
}
