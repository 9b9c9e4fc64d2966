//! Finding the statements that are running, however many are prepared.
//!
//! Each of SQLite's calls is judged by them, and an ORM keeps a thousand that are idle. SQLite's count says how many there
//! are to find. If that is one, it is as a rule the last that was heard to start, and the list need not be searched at all.
//!
//! A statement may be freed without a word to its file. So it is remembered only while the trace callback is sure to hear
//! of its end first, and is forgotten if that callback has been away.

use std::cell::Cell;
use std::iter;
use std::ptr::{NonNull, null_mut};

use pagefold_callbacks::{Event, StatementView};

use crate::api::Api;
use crate::host::Statement;
use crate::internals::Internals;
use crate::{ffi, trace};

/// The last statement that a connection's application has started, until it ends.
#[derive(Default)]
pub struct LastStarted(Cell<Option<NonNull<ffi::Stmt>>>);

impl LastStarted {
    /// Takes an event of the trace callback, before anything else does.
    pub fn before(&self, api: Api, event: Event, statement: Statement<'_>) {
        // SAFETY: the statement exists, and so does one that is remembered while the callback is ours.
        unsafe {
            let will_tell_end =
                || Internals::of(api).trace_hook().is_some_and(|it| it.is_timed(statement.raw()));
            // One that is not being stepped could be freed inside another, where SQLite may suspend the callback.
            let is_stepped = |raw: &NonNull<_>| !Statement::new(api, raw.as_ptr()).may_be_at_a_row();
            match event {
                Event::Start => self.0.set(NonNull::new(statement.raw()).filter(|_| will_tell_end())),
                Event::NestedStart => {
                    self.0.set(self.get(api, api.db_handle(statement.raw())).filter(is_stepped))
                }
                Event::Row | Event::End => {}
            }
        }
    }

    /// The trace callback has done with a statement's end.
    pub fn after_end(&self, statement: *mut ffi::Stmt) {
        self.0.set(self.0.get().filter(|raw| raw.as_ptr() != statement));
    }

    /// The trace callback has been away.
    pub fn forget(&self) {
        self.0.set(None);
    }

    unsafe fn get(&self, api: Api, db: *mut ffi::Db) -> Option<NonNull<ffi::Stmt>> {
        // SAFETY: the caller holds the connection's mutex.
        self.0.get().filter(|_| unsafe { trace::is_heard(api, db) })
    }
}

/// A connection's running statements, in the order of SQLite's list. The caller must hold its mutex while they are used.
#[inline]
pub unsafe fn of<'a>(
    api: Api,
    db: *mut ffi::Db,
    last: Option<&LastStarted>,
) -> impl Iterator<Item = Statement<'a>> + use<'a> {
    // SAFETY: the caller's promise.
    let (mut left, only) = unsafe { count_and_only(api, db, last) };
    let mut previous = null_mut();
    iter::from_fn(move || {
        left = left.checked_sub(1)?;
        // SAFETY: each statement comes from the connection's own list.
        unsafe {
            previous = only.or_else(|| next_running(api, db, previous))?.as_ptr();
            Some(Statement::new(api, previous))
        }
    })
}

/// The most that can be running, and the only one if that is known.
unsafe fn count_and_only(
    api: Api,
    db: *mut ffi::Db,
    last: Option<&LastStarted>,
) -> (usize, Option<NonNull<ffi::Stmt>>) {
    // SAFETY: the caller holds the connection's mutex.
    unsafe {
        let Some(count) = Internals::of(api).running_count(db) else { return (usize::MAX, None) };
        debug_assert_eq!(
            count,
            iter::successors(next_running(api, db, null_mut()), |it| next_running(api, db, it.as_ptr()))
                .count()
        );
        let last = last.filter(|_| count == 1).and_then(|last| last.get(api, db));
        (count, last.filter(|raw| api.stmt_busy(raw.as_ptr()) != 0))
    }
}

unsafe fn next_running(
    api: Api,
    db: *mut ffi::Db,
    mut previous: *mut ffi::Stmt,
) -> Option<NonNull<ffi::Stmt>> {
    loop {
        // SAFETY: the connection is open, and each statement comes from its own list.
        unsafe {
            previous = api.next_stmt(db, previous);
            if previous.is_null() || api.stmt_busy(previous) != 0 {
                return NonNull::new(previous);
            }
        }
    }
}
