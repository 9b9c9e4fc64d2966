//! When a connection writes under the lock, as with `writers=one`, though it has not asked to.
//!
//! With `auto_vacuum`, SQLite keeps *pointer maps*, which name each page's parent, and moves pages as it commits. The owner
//! could neither renumber nor merge such pages, and padding would have no entries in the maps.
//!
//! Beside another writable file, SQLite may commit that one first, and a conflict would then come too late.

use pagefold_client::Writers;
use pagefold_format::header::{self, Header};

use crate::host::Host;
use crate::runtime::Habit;

/// What decides how one file is written.
pub struct WriterRule {
    /// What the application has asked for.
    chosen: Writers,
    pub has_seen_header: bool,
    /// What page 1 said when it was last read.
    pub has_pointer_maps: bool,
    /// Whether its program has asked for `auto_vacuum`, and a release that did not keep pointer maps has made it.
    pub lacks_pointer_maps: bool,
    /// What the transaction's driver does when that fails.
    pub habit: Habit,
}

impl WriterRule {
    pub fn new(chosen: Writers) -> Self {
        Self {
            chosen,
            has_seen_header: false,
            has_pointer_maps: false,
            lacks_pointer_maps: false,
            habit: Habit::Sound,
        }
    }

    /// Takes bytes from the file's start.
    pub fn note_header(&mut self, bytes: &[u8]) {
        self.has_seen_header = true;
        self.has_pointer_maps = Header::parse(bytes).is_some_and(|header| header.auto_vacuum);
        self.lacks_pointer_maps = header::was_meant_for_auto_vacuum(bytes) && !self.has_pointer_maps;
    }

    /// What the application has asked for.
    pub fn chosen(&self) -> Writers {
        self.chosen
    }

    /// A transaction that is named `concurrent` overrules that, and so does a lone statement that is safe to run again.
    pub fn writers(&self, is_concurrent: bool, host: Option<&Host>) -> Writers {
        let usual = if self.habit.mishandles_failed_commit() { Writers::One } else { self.chosen };
        let chosen = if is_concurrent { Writers::Many } else { usual };
        if self.has_pointer_maps || host.is_some_and(Host::has_other_writable_file) {
            Writers::One
        } else {
            chosen
        }
    }
}
