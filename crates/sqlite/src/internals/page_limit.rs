//! A file's `max_page_count`.
//!
//! The pragma would set it, but that begins a transaction, and an authorizer may refuse it.

use std::ffi::CStr;
use std::ptr::null_mut;

use crate::ffi;
use crate::query::Scratch;

/// A pager's allocation has itself and its cache before its file. They are longer than this in every release.
const BEFORE_FILE: usize = 40 * size_of::<usize>();

/// How many integers before its file a pager has `mxPgno`.
#[derive(Clone, Copy)]
pub struct Place(usize);

impl Place {
    pub fn find(scratch: &Scratch) -> Option<Self> {
        let mut file: *mut ffi::File = null_mut();
        // SAFETY: this stores one pointer.
        unsafe {
            let answer = (&raw mut file).cast();
            scratch.api().file_control(scratch.raw(), c"main".as_ptr(), ffi::FCNTL_FILE_POINTER, answer);
        }
        let set = |pragma: &CStr| scratch.execute(pragma).filter(|()| !file.is_null());
        // SAFETY: the place is inside the pager's allocation, all of which SQLite has zeroed.
        let has = |place: Self, limit| unsafe { place.within(file).read() } == limit;
        set(c"PRAGMA max_page_count = 987654321")?;
        let place = (1..=BEFORE_FILE / 4).map(Self).find(|place| has(*place, 987_654_321))?;
        set(c"PRAGMA max_page_count = 876543219")?;
        has(place, 876_543_219).then_some(place)
    }

    /// Sets the limit to `change` of it, and returns what it was.
    ///
    /// `file` must be a pager's own, of the SQLite in which this was found, and the caller must hold the connection's mutex.
    pub unsafe fn update(self, file: *mut ffi::File, change: impl FnOnce(u32) -> u32) -> u32 {
        let place = self.within(file);
        // SAFETY: all pagers of one SQLite have one layout.
        unsafe { place.replace(change(place.read())) }
    }

    fn within(self, file: *mut ffi::File) -> *mut u32 {
        file.cast::<u32>().wrapping_sub(self.0)
    }
}
