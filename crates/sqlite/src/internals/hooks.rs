//! Whether a connection has an update hook, a progress handler, a profile callback, or a hook on the end of a transaction.
//!
//! SQLite has setters for them, and no getters. So each is set in a scratch connection, and then searched for.

use std::ffi::c_void;
use std::ptr::{null, null_mut};

use super::progress;
use super::spare_hook::{self, SpareHook};
use crate::ffi;
use crate::query::Scratch;

/// The words at which a connection has its callbacks. A build may leave out all but the first.
#[derive(Clone, Copy)]
pub struct Places {
    pub update: usize,
    pub wal: Option<usize>,
    progress: Option<usize>,
    pub tripwire: Option<progress::Place>,
    profile: Option<usize>,
    spare: [Option<spare_hook::Place>; 2],
    commit_and_rollback: [usize; 2],
}

impl Places {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        static MARKS: [u8; 6] = [0; 6];
        let (api, db) = (scratch.api(), scratch.raw());
        let marks = [0, 1, 2, 3, 4, 5].map(|at| (&raw const MARKS[at]).cast::<c_void>());
        // SAFETY: the hooks are removed before anything could call them. Nothing outside the connection's own allocation
        // is read, and SQLite has zeroed all of that.
        let ([update, wal, progress, profile, commit, rollback], tripwire, spare) = unsafe {
            let set = |[update, wal, progress, profile, commit, rollback]: [*const c_void; 6]| {
                api.update_hook(db, update, null_mut());
                api.wal_hook(db, wal, null_mut());
                api.progress_handler(db, progress);
                api.set_profile_callback(db, profile);
                api.commit_hook(db, commit, null_mut());
                api.rollback_hook(db, rollback, null_mut());
            };
            set(marks);
            let words = api.msize(db) as usize / size_of::<usize>();
            let places = marks.map(|mark| (0..words).find(|at| word(db, *at) == mark.addr()));
            let tripwire = places[2].and_then(|word| progress::Place::prove(db, word));
            set([null(); 6]);
            let spare = [SpareHook::Profile, SpareHook::Authorizer].map(|kind| {
                let set = |hook, context| match kind {
                    SpareHook::Profile => _ = api.profile(db, hook, context),
                    SpareHook::Authorizer => api.set_authorizer(db, hook, context),
                };
                set(marks[0], db.cast());
                let at = (0..words).find(|at| word(db, *at) == marks[0].addr());
                let place = at.and_then(|at| spare_hook::Place::prove(kind, db, at));
                set(null(), null_mut());
                place
            });
            (places, tripwire, spare)
        };
        Some(Self {
            update: update?,
            wal,
            progress,
            tripwire,
            profile,
            spare,
            commit_and_rollback: [commit?, rollback?],
        })
    }

    /// The contract is that of [`Places::has_hook`].
    pub unsafe fn has_profile_callback(self, db: *mut ffi::Db) -> bool {
        // SAFETY: all connections of one SQLite have one layout.
        self.profile.is_some_and(|at| unsafe {
            word(db, at) != 0 && !self.spare(SpareHook::Profile).is_some_and(|it| it.has_ours(db))
        })
    }

    pub fn spare(self, kind: SpareHook) -> Option<spare_hook::Place> {
        self.spare[kind as usize]
    }

    /// The connection must be of the SQLite in which this was found, and the caller must hold its mutex.
    pub unsafe fn has_hook(self, db: *mut ffi::Db) -> bool {
        let is_theirs = |hook| hook != 0 && !progress::Place::is_ours(hook);
        // SAFETY: all connections of one SQLite have one layout.
        [Some(self.update), self.progress].into_iter().flatten().any(|at| is_theirs(unsafe { word(db, at) }))
    }

    /// The same for a commit hook or a rollback hook.
    pub unsafe fn has_ending_hook(self, db: *mut ffi::Db) -> bool {
        // SAFETY: as above.
        self.commit_and_rollback.into_iter().any(|at| unsafe { word(db, at) != 0 })
    }
}

pub unsafe fn word(db: *mut ffi::Db, at: usize) -> usize {
    // SAFETY: the caller names a word of the connection.
    unsafe { db.cast::<usize>().add(at).read() }
}
