//! The large commits that one database is taking in. They have nothing to do with the sequencer until they are whole.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use pagefold_format::{CommitId, PageSize, Version};
use pagefold_history::{Staged, Staging};
use pagefold_protocol::Refusal;
use parking_lot::Mutex;

use super::turns::now;
use crate::access::budget::Charge;
use crate::access::caller::Caller;
use crate::access::uploads::{Holding, Place};

/// The batches that one caller has sent so far.
pub struct Upload {
    pub staging: Staging,
    pub progress: Progress,
    /// The size of its pages. No commit can have more than its file may hold.
    pub bytes: u64,
    /// Those of its first batches, which stand for the pages that wait in memory to be packed.
    pub charges: Vec<Charge>,
    pub holding: Holding,
    pub place: Place,
}

impl Upload {
    /// Throws it away for lack of memory.
    pub fn abandon(self) {
        self.place.forfeit(now());
    }
}

/// What the next batch, or the commit, must say to continue an upload.
#[derive(PartialEq)]
pub struct Progress {
    /// A batch that was slow can come back after its caller has given up and begun another transaction.
    pub attempt: CommitId,
    pub batches: u32,
    /// `None` if its pages are all new, and so rest on none.
    pub snapshot: Option<Version>,
    pub page_size: PageSize,
}

/// The uploads that are between two batches.
#[derive(Default)]
pub struct Uploads {
    /// Every transaction's end asks for its upload, and takes no lock while there is none.
    count: AtomicUsize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    waiting: HashMap<Caller, Upload>,
    is_closed: bool,
    /// The bytes that have lately been staged, and not saved. They may be in the pack store until the next sweep, so a client
    /// that keeps starting again must not be able to add to them without end.
    unsaved_bytes: u64,
}

impl Uploads {
    pub fn count(&self) -> usize {
        self.count.load(SeqCst)
    }

    /// Keeps an upload for its next batch, unless the owner has stopped.
    pub fn put(&self, caller: Caller, upload: Upload) -> Result<(), Refusal> {
        self.change(|table| {
            if table.is_closed {
                return Err(Refusal::NotOwner);
            }
            table.waiting.insert(caller, upload);
            Ok(())
        })
    }

    pub fn take(&self, caller: Caller) -> Option<Upload> {
        if self.count() == 0 { None } else { self.change(|table| table.waiting.remove(&caller)) }
    }

    /// Drops the uploads of all other callers than those who fit a description.
    pub fn retain(&self, fits: impl Fn(Caller) -> bool) {
        self.change(|table| table.waiting.retain(|caller, _| fits(*caller)));
    }

    /// Drops all, and takes no more.
    pub fn close(&self) {
        self.change(|table| {
            table.is_closed = true;
            table.waiting.clear();
        });
    }

    /// Counts bytes that are about to be staged, unless more than `most` would then be unsaved.
    pub fn note_staged(&self, bytes: u64, most: u64) -> Result<(), Refusal> {
        let unsaved = &mut self.table.lock().unsaved_bytes;
        if *unsaved + bytes > most {
            return Err(Refusal::Unavailable(
                "too many large commits have lately been left unfinished".into(),
            ));
        }
        *unsaved += bytes;
        Ok(())
    }

    pub fn note_saved(&self, staged: &Staged, page_size: PageSize) {
        let unsaved = &mut self.table.lock().unsaved_bytes;
        *unsaved =
            unsaved.saturating_sub((staged.pages().len() - staged.freed().len()) * page_size.bytes() as u64);
    }

    /// Call it every second. It forgets unsaved bytes more slowly than sweeps come.
    pub fn tick(&self) {
        let unsaved = &mut self.table.lock().unsaved_bytes;
        *unsaved -= *unsaved / 128;
    }

    fn change<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table.lock();
        let result = change(&mut table);
        self.count.store(table.waiting.len(), SeqCst);
        result
    }
}
