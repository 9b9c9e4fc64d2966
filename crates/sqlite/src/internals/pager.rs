//! A file's `journal_mode`, and the lock that SQLite takes it to have.
//!
//! The pragma would tell, but it may load the schema, and so can't be run inside one of SQLite's calls to that file.

use std::ffi::CStr;
use std::ptr::null_mut;

use super::Internals;
use crate::api::Api;
use crate::ffi;

const DELETE: u8 = 0;
const OFF: u8 = 2;
const WAL: u8 = 5;
const READER: u8 = 1;
/// The state of a pager that has begun to write, and has changed nothing.
const WRITER_LOCKED: u8 = 2;

/// A pager's allocation starts with itself and its cache, which are shorter than this, and goes on with its file.
const LONGEST_PAGER: usize = 2048;

/// The start of `Pager`.
#[repr(C)]
struct Fields {
    vfs: *mut ffi::Vfs,
    _exclusive_mode: u8,
    journal_mode: u8,
    _settings: [u8; 11],
    state: u8,
    lock: u8,
    _flags: [u8; 6],
    page_count: u32,
}

/// A pager. It must not be kept beyond the call of SQLite's in which it was found.
pub struct Pager(*mut Fields);

impl Pager {
    /// `file` must be the open file of the connection's database `schema`, and the caller must hold the connection's mutex.
    pub unsafe fn find(api: Api, db: *mut ffi::Db, schema: &CStr, file: *mut ffi::File) -> Option<Self> {
        Internals::of(api).layout()?;
        let mut vfs: *mut ffi::Vfs = null_mut();
        // SAFETY: a file's name is preceded by its pager's address and four zeros, as `sqlite3_database_file_object` reads
        // them. That address is followed only if it lies just before the file.
        unsafe {
            api.file_control(db, schema.as_ptr(), ffi::FCNTL_VFS_POINTER, (&raw mut vfs).cast());
            let name =
                Some(api.db_filename(db, schema.as_ptr())).filter(|it| !it.is_null() && it.read() != 0)?;
            let pager = name.sub(4).cast::<*mut Fields>().sub(1).read_unaligned();
            let is_pager = (size_of::<Fields>()..LONGEST_PAGER)
                .contains(&file.addr().wrapping_sub(pager.addr()))
                && (*pager).vfs == vfs
                && (*pager).journal_mode <= WAL;
            is_pager.then_some(Self(pager))
        }
    }

    pub(super) fn address(&self) -> usize {
        self.0.addr()
    }

    /// Whether its transaction has only read, in a file of this length.
    pub(super) fn is_reading(&self, page_count: u32) -> bool {
        // SAFETY: the pager is still open.
        unsafe { ((*self.0).state, (*self.0).page_count) == (READER, page_count) }
    }

    /// The b-tree and page 1 must be given the same length.
    pub(super) unsafe fn set_page_count(&self, page_count: u32) {
        // SAFETY: the pager is still open.
        unsafe { (*self.0).page_count = page_count }
    }

    pub fn has_no_journal(&self) -> bool {
        // SAFETY: the pager is still open.
        unsafe { (*self.0).journal_mode == OFF }
    }

    /// Only before a transaction's first change. SQLite itself then does no more than this to leave `OFF`.
    pub fn leave_off_mode(&self) {
        if self.has_no_journal() {
            // SAFETY: the pager is still open.
            unsafe { (*self.0).journal_mode = DELETE }
        }
    }

    /// Leaves a pager after `BEGIN EXCLUSIVE` just as `BEGIN IMMEDIATE` would have.
    pub fn forget_exclusive_lock(&self) {
        // SAFETY: the pager is still open.
        unsafe {
            if ((*self.0).state, (*self.0).lock) == (WRITER_LOCKED, ffi::LOCK_EXCLUSIVE as u8) {
                (*self.0).lock = ffi::LOCK_RESERVED as u8;
            }
        }
    }
}
