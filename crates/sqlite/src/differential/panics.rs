//! What SQLite is told after a panic in one of its calls.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pagefold_callbacks::Failure;

use super::database::Database;
use crate::ffi;
use crate::file::{self, Contents};

static HAS_LET_GO: AtomicBool = AtomicBool::new(false);

struct Buggy;

impl Contents for Buggy {
    fn read(&mut self, buffer: &mut [u8], _: u64) -> Result<usize, Failure> {
        Ok(buffer.len())
    }

    fn write(&mut self, _: &[u8], _: u64) -> Result<(), Failure> {
        Ok(())
    }

    fn truncate(&mut self, _: u64) -> Result<(), Failure> {
        panic!("a bug")
    }

    fn size(&mut self) -> Result<u64, Failure> {
        Ok(0)
    }

    fn after_panic(&mut self) {
        HAS_LET_GO.store(true, SeqCst);
    }
}

#[test]
fn a_file_that_has_panicked_lets_go_of_its_lock_and_fails_every_call() {
    static METHODS: ffi::IoMethods = file::methods::<Buggy>();
    let (database, mut room) = (Database::new(), MaybeUninit::<[u64; file::BYTES.div_ceil(8)]>::uninit());
    let file = room.as_mut_ptr().cast();
    // SAFETY: the file has room, and is called as SQLite would call it.
    unsafe {
        file::open(file, &METHODS, database.api, Buggy);
        assert_eq!((METHODS.file_size)(file, &mut 0), ffi::OK);
        assert_eq!((METHODS.truncate)(file, 0), ffi::IOERR_WRITE);
        assert!(HAS_LET_GO.load(SeqCst));
        assert_eq!((METHODS.file_size)(file, &mut 0), ffi::IOERR);
        assert_eq!((METHODS.close)(file), ffi::OK);
    }
}
