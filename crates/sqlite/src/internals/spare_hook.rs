//! A hook that we use for as long as the application does not. SQLite has no getter that would tell.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::ffi;

#[derive(Clone, Copy)]
pub enum SpareHook {
    /// That of `sqlite3_profile`. SQLite calls it for any statement that it has timed, whatever has become of the trace callback.
    Profile,
    Authorizer,
}

/// The address of our function of each kind, once it has been set anywhere.
static OURS: [AtomicUsize; 2] = [const { AtomicUsize::new(usize::MAX) }; 2];

/// The word at which a connection has one, before its context. Each method needs a connection of the same SQLite, and its mutex.
#[derive(Clone, Copy)]
pub struct Place(SpareHook, usize);

impl Place {
    /// The connection must have the hook at this word, with itself as the context.
    pub unsafe fn prove(kind: SpareHook, db: *mut ffi::Db, word: usize) -> Option<Self> {
        // SAFETY: a connection has many more fields after either hook.
        Some(Self(kind, word)).filter(|it| unsafe { it.within(db).read() }[1] == db.addr())
    }

    /// Sets ours, with the connection as its context, unless the application has set either.
    pub unsafe fn arm(self, db: *mut ffi::Db, function: usize) {
        OURS[self.0 as usize].store(function, Relaxed);
        // SAFETY: the place has been proved.
        unsafe {
            if self.within(db).read() == [0, 0] {
                self.within(db).write([function, db.expose_provenance()]);
            }
        }
    }

    pub unsafe fn disarm(self, db: *mut ffi::Db) {
        // SAFETY: the place has been proved.
        unsafe {
            if self.has_ours(db) {
                self.within(db).write([0, 0]);
            }
        }
    }

    /// Does some work while the application's is not called, as SQLite does when it loads the schema.
    pub unsafe fn put_aside<T>(self, db: *mut ffi::Db, work: impl FnOnce() -> T) -> T {
        // SAFETY: the place has been proved.
        unsafe {
            let [function, context] = self.get(db);
            if function == 0 || self.has_ours(db) {
                return work();
            }
            self.set(db, [0, context]);
            let result = work();
            // Another hook of the application's may have replaced it.
            if self.get(db) == [0, context] {
                self.set(db, [function, context]);
            }
            result
        }
    }

    /// The function and its context, whoever has set them.
    pub unsafe fn get(self, db: *mut ffi::Db) -> [usize; 2] {
        // SAFETY: the place has been proved.
        unsafe { self.within(db).read() }
    }

    pub unsafe fn set(self, db: *mut ffi::Db, hook: [usize; 2]) {
        // SAFETY: the place has been proved.
        unsafe { self.within(db).write(hook) }
    }

    /// The connection may be of another SQLite.
    pub unsafe fn has_ours(self, db: *mut ffi::Db) -> bool {
        // SAFETY: in every release the words are well within a connection.
        unsafe { self.within(db).read() == [OURS[self.0 as usize].load(Relaxed), db.addr()] }
    }

    fn within(self, db: *mut ffi::Db) -> *mut [usize; 2] {
        db.cast::<usize>().wrapping_add(self.1).cast()
    }
}
