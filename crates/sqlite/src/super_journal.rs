//! Committing after the local files of the same transaction have been written.
//!
//! SQLite syncs each file in turn, and commits them all by deleting their super-journal. Until then it can undo each. Our
//! commit is final, so it waits for that deletion, and a local file that can't be written leaves nothing saved.

use std::cell::RefCell;
use std::ffi::{CStr, CString};
use std::sync::{Arc, Weak};

use crate::ffi;

/// Held by a file whose commit waits. It drops this if SQLite rolls back: at a write, a sync or an unlock.
pub struct Waiting {
    _token: Arc<()>,
}

thread_local! {
    /// The sync and the deletion are part of one call to SQLite.
    static WAITING: RefCell<Option<(CString, *mut ffi::File, Weak<()>)>> = const { RefCell::new(None) };
}

/// Has `file` commit as the super-journal of this name is deleted. `None` if another is waiting.
pub fn wait_for(name: &CStr, file: *mut ffi::File) -> Option<Waiting> {
    let token = Arc::new(());
    let note = |waiting: &RefCell<Option<(_, _, Weak<()>)>>| {
        let is_free = waiting.borrow().as_ref().is_none_or(|(.., token)| token.strong_count() == 0);
        is_free.then(|| waiting.replace(Some((name.into(), file, Arc::downgrade(&token)))))
    };
    WAITING.try_with(note).ok()?.map(|_| Waiting { _token: token })
}

/// The open file that must commit before the one of this name is deleted.
pub fn take_waiting(name: &CStr) -> Option<*mut ffi::File> {
    let (_, file, token) =
        WAITING.try_with(|it| it.borrow_mut().take_if(|(its, ..)| **its == *name)).ok()??;
    (token.strong_count() > 0).then_some(file)
}
