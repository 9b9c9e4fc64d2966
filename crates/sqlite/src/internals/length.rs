//! Telling SQLite of another length and free list, in a transaction that has only read, or of another `data_version`.
//!
//! It learns the first two from page 1 as the transaction begins, and never asks again. Until the first write it keeps the length in
//! three places: its copy of that page, the b-tree and the pager. The free list is only in the page.
//!
//! Nothing is written unless every field here has the value that it should have.

use std::ffi::c_void;

use pagefold_format::Shape;
use pagefold_format::header::{self, Header};

use super::{Internals, Layout, Pager, structs};
use crate::api::Api;
use crate::ffi;
use crate::query::Scratch;

/// `Btree`.
#[repr(C)]
struct Handle {
    connection: *const ffi::Db,
    shared: *mut Shared,
    _flags_and_entries: [u32; 2],
    /// How many backups are reading it. They have their own copies of the length and the free list.
    backups: i32,
    /// It is added to the pager's count, for `PRAGMA data_version`.
    data_version: u32,
}

/// The connection must be of a SQLite that has a layout, which proves the way here.
unsafe fn main_handle(db: *mut ffi::Db) -> *mut Handle {
    // SAFETY: the caller's promise.
    unsafe { (*(*db.cast::<structs::Connection>()).databases).btree.cast::<Handle>().cast_mut() }
}

/// Whether that field is where it is declared. A commit takes one off it, to hide the pager's step.
pub(super) fn has_data_version(scratch: &Scratch, _: &Layout) -> bool {
    // SAFETY: there is a layout, and a handle has two pointers after the field.
    let read = || unsafe { (*main_handle(scratch.raw())).data_version };
    let before = read();
    scratch.execute(c"PRAGMA user_version = 1").is_some() && read() == before.wrapping_sub(1)
}

/// Has `PRAGMA main.data_version` give a new answer, with no effect on the cache or a backup. Says whether it has.
///
/// The caller must hold the connection's mutex.
pub unsafe fn change_data_version(api: Api, db: *mut ffi::Db) -> bool {
    // SAFETY: the field has been proved. A connection that is closing may have no handle.
    let handle = Internals::of(api).has_data_version.then(|| unsafe { main_handle(db).as_mut() }).flatten();
    handle.map(|it| it.data_version = it.data_version.wrapping_add(1)).is_some()
}

/// `BtShared`.
#[repr(C)]
struct Shared {
    pager: *const c_void,
    _connection_and_cursors: [*const c_void; 2],
    first_page: *const MemPage,
    _settings: [u16; 9],
    page_size: u32,
    _usable_size: u32,
    transactions: i32,
    page_count: u32,
    schema: *const structs::Schema,
}

#[repr(C)]
struct MemPage {
    _flags: [u8; 3],
    number: u32,
    _sizes: [u32; 7],
    _overflowing_cells: [*const c_void; 4],
    shared: *const Shared,
    bytes: *mut [u8; header::LENGTH],
}

impl Pager {
    /// Says whether it has done so. This must be the pager of the connection's main database, and the caller must hold its mutex.
    pub unsafe fn change_shape(&self, db: *mut ffi::Db, from: Shape, to: Shape) -> bool {
        // SAFETY: a layout proves the way to the handle, and there is a pager only with one. Each further pointer is followed
        // only once the fields beside it have been found right.
        unsafe {
            let main = (*db.cast::<structs::Connection>()).databases;
            let handle = main_handle(db);
            if (*handle).connection != db || (*handle).backups != 0 || !self.is_reading(from.page_count) {
                return false;
            }
            let shared = (*handle).shared;
            let first_page = (*shared).first_page;
            let is_understood = (*shared).pager.addr() == self.address()
                && (*shared).schema == (*main).schema
                && (*shared).page_size as usize == from.page_size.bytes()
                && ((*shared).transactions, (*shared).page_count) == (1, from.page_count)
                && !first_page.is_null()
                && ((*first_page).number, (*first_page).shared) == (1, shared.cast_const());
            let Some(bytes) = is_understood.then(|| &mut *(*first_page).bytes) else { return false };
            let Some(header) = Header::parse(bytes).filter(|it| {
                (it.page_count, it.free_count, it.first_trunk)
                    == (from.page_count, from.free_count, from.first_free)
            }) else {
                return false;
            };
            header::stamp(bytes, header.change_counter, &to);
            (*shared).page_count = to.page_count;
            self.set_page_count(to.page_count);
            true
        }
    }
}
