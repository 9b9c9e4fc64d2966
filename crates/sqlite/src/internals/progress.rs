//! A progress handler that SQLite calls twice in each step, however long that is.
//!
//! SQLite reads the interval as a step begins, and again just before each call. So the handler makes it endless at its first
//! call, and makes it 1 again at its second. The setter would take a mutex each time, and there is no getter.

use std::ffi::c_int;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::ffi;

/// The address of our handler, once it has been set anywhere.
static OURS: AtomicUsize = AtomicUsize::new(usize::MAX);

/// `xProgress`, `pProgressArg` and `nProgressOps`.
#[repr(C)]
struct Fields {
    handler: usize,
    context: *mut ffi::Db,
    interval: c_int,
}

/// The word at which a connection has those. Each method needs a connection of the same SQLite, and its mutex.
#[derive(Clone, Copy)]
pub struct Place(usize);

impl Place {
    /// The connection must have a handler at this word, with no context and the longest interval.
    pub unsafe fn prove(db: *mut ffi::Db, word: usize) -> Option<Self> {
        // SAFETY: a connection has many more fields after its handler.
        unsafe {
            let fields = Self(word).within(db);
            ((*fields).context.is_null() && (*fields).interval == c_int::MAX).then_some(Self(word))
        }
    }

    pub fn is_ours(handler: usize) -> bool {
        handler == OURS.load(Relaxed)
    }

    /// Sets ours, with the connection as its context, unless there is another.
    pub unsafe fn arm(self, db: *mut ffi::Db, handler: usize) {
        if !Self::is_ours(handler) {
            OURS.store(handler, Relaxed);
        }
        // SAFETY: the place has been proved.
        unsafe {
            let fields = self.within(db);
            if [0, handler].contains(&(*fields).handler) {
                ((*fields).handler, (*fields).context, (*fields).interval) = (handler, db, 1);
            }
        }
    }

    /// The connection may be of another SQLite.
    pub unsafe fn has_ours(self, db: *mut ffi::Db) -> bool {
        // SAFETY: in every release the word is well within a connection.
        Self::is_ours(unsafe { (*self.within(db)).handler })
    }

    pub unsafe fn is_armed(self, db: *mut ffi::Db) -> bool {
        // SAFETY: the place has been proved.
        unsafe { self.has_ours(db) && (*self.within(db)).interval == 1 }
    }

    /// Our handler is returning.
    pub unsafe fn note_call(self, db: *mut ffi::Db) {
        // SAFETY: the place has been proved.
        unsafe {
            if self.has_ours(db) {
                (*self.within(db)).interval = if self.is_armed(db) { c_int::MAX } else { 1 };
            }
        }
    }

    unsafe fn within(self, db: *mut ffi::Db) -> *mut Fields {
        // SAFETY: the word is within the connection.
        unsafe { db.cast::<usize>().add(self.0).cast() }
    }
}
