//! Saving a commit last, when SQLite commits local files along with it.
//!
//! SQLite writes and syncs each file in turn, and then commits them all by deleting the *super-journal*. Until then it can
//! undo any local file from its journal, but our commit is final. So that waits for the deletion, if it goes through our VFS.
//! journal/two-files.md says what no order can cure.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_int};

use crate::ffi;

thread_local! {
    /// The super-journal that this thread has last made, and the file whose commit waits for it. SQLite makes, syncs and
    /// deletes within one step, so a file that is found here is still open.
    static OPEN: RefCell<Option<(CString, Option<*mut ffi::File>)>> = const { RefCell::new(None) };
}

/// Our VFS is making a super-journal.
pub fn note_made(name: &CStr) {
    OPEN.set(Some((name.into(), None)));
}

/// Has the file's commit wait for the deletion of this super-journal. False if we would not hear of that.
pub fn wait_for(name: &CStr, file: *mut ffi::File) -> bool {
    OPEN.with_borrow_mut(|open| match open {
        Some((made, waiting @ None)) if made.as_c_str() == name => waiting.replace(file).is_none(),
        _ => false,
    })
}

/// The file's write has ended, in whatever way.
pub fn forget(file: *mut ffi::File) {
    // A file may be closed as its thread ends.
    _ = OPEN.try_with(|open| open.borrow_mut().take_if(|(_, waiting)| *waiting == Some(file)));
}

/// The file that must commit before this one is deleted. A rollback deletes it too, but does not sync the folder.
pub fn take_waiting(name: &CStr, sync_folder: c_int) -> Option<*mut ffi::File> {
    let open = OPEN.try_with(|open| open.borrow_mut().take_if(|(made, _)| made.as_c_str() == name));
    open.ok()??.1.filter(|_| sync_folder != 0)
}
