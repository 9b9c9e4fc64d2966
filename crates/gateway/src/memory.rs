//! What each tenant has of the gateway's memory.
//!
//! SQLite's own limit is for the whole process, so one caller could use it up for all. Instead its allocator is wrapped, and
//! charges the account for which the calling thread works. A connection is used and closed only under its own account.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use rusqlite::ffi::{self, sqlite3_mem_methods};

use crate::alarm::Alarm;
use crate::failure::{Failure, Kind};

/// One tenant may have this fraction of the whole.
const SHARES: i64 = 4;

pub struct Account {
    used: AtomicI64,
    most: i64,
    whole: Option<Arc<Account>>,
}

/// Bytes that are taken from an account until this is dropped.
pub struct Charge {
    account: Arc<Account>,
    bytes: i64,
}

/// SQLite's allocations on this thread are charged to an account until this is dropped.
pub struct Charging(Option<Arc<Account>>);

thread_local! {
    static CURRENT: RefCell<Option<Arc<Account>>> = const { RefCell::new(None) };
    static ALARM: RefCell<Option<Arc<Alarm>>> = const { RefCell::new(None) };
}

/// SQLite gets no more memory on this thread once an alarm is starving it, until this is dropped.
pub struct Heeding(());

pub fn heed(alarm: &Arc<Alarm>) -> Heeding {
    ALARM.set(Some(alarm.clone()));
    Heeding(())
}

impl Drop for Heeding {
    fn drop(&mut self) {
        ALARM.set(None);
    }
}

impl Account {
    pub fn whole(bytes: u64) -> Arc<Self> {
        Arc::new(Self { used: 0.into(), most: bytes.try_into().unwrap_or(i64::MAX), whole: None })
    }

    pub fn share(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { used: 0.into(), most: self.most / SHARES, whole: Some(self.clone()) })
    }

    pub fn charge(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), bytes: 0 }
    }

    pub fn charging(self: &Arc<Self>) -> Charging {
        Charging(CURRENT.replace(Some(self.clone())))
    }

    pub fn is_half_free(&self) -> bool {
        self.used.load(Relaxed) < self.most / 2 && self.whole.as_ref().is_none_or(|it| it.is_half_free())
    }

    pub fn exhausted(&self) -> Failure {
        let megabytes = self.most >> 20;
        Kind::NoMemory.because(format!("that needs more memory than is free of the tenant's {megabytes} MiB"))
    }

    fn has_room(&self, bytes: i64) -> bool {
        self.used.load(Relaxed) + bytes <= self.most
            && self.whole.as_ref().is_none_or(|it| it.has_room(bytes))
    }

    fn add(&self, bytes: i64) {
        self.used.fetch_add(bytes, Relaxed);
        self.whole.as_ref().inspect(|it| it.add(bytes));
    }
}

/// What SQLite has kept for the whole process was charged to whoever came first.
impl Drop for Account {
    fn drop(&mut self) {
        self.add(-self.used.load(Relaxed));
    }
}

impl Charge {
    pub fn add(&mut self, bytes: usize) -> Result<(), Failure> {
        let bytes = bytes as i64;
        if !self.account.has_room(bytes) {
            return Err(self.account.exhausted());
        }
        self.account.add(bytes);
        self.bytes += bytes;
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn reduce_to(&mut self, bytes: usize) {
        self.account.add(bytes as i64 - self.bytes);
        self.bytes = bytes as i64;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.reduce_to(0);
    }
}

impl Drop for Charging {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}

/// SQLite's own allocator.
struct Inner {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    resize: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static INNER: OnceLock<Inner> = OnceLock::new();

/// Wraps SQLite's allocator, which it allows only before its first use.
pub fn count_sqlites() -> anyhow::Result<()> {
    // SAFETY: null is a value of each field. Each option is given the type that it takes, and SQLite copies the methods.
    unsafe {
        let mut methods: sqlite3_mem_methods = std::mem::zeroed();
        let code = ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut methods);
        ensure!(code == ffi::SQLITE_OK, "SQLite is in use already");
        let inner = Inner {
            allocate: methods.xMalloc.replace(allocate).context("SQLite has no allocator")?,
            free: methods.xFree.replace(free).context("SQLite has no allocator")?,
            resize: methods.xRealloc.replace(resize).context("SQLite has no allocator")?,
            size: methods.xSize.context("SQLite has no allocator")?,
        };
        ensure!(INNER.set(inner).is_ok(), "SQLite's memory is counted already");
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
        // Its own count takes one mutex for all threads.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
    }
    Ok(())
}

/// Turns a block of `old` bytes into one of about `new`, if the thread's account has room.
fn counted(old: c_int, new: c_int, change: impl FnOnce(&Inner) -> *mut c_void) -> *mut c_void {
    CURRENT.with_borrow(|account| {
        let (inner, growth) = (INNER.wait(), i64::from(new) - i64::from(old));
        let is_starved = || ALARM.with_borrow(|alarm| alarm.as_ref().is_some_and(|it| it.is_starving()));
        if growth > 0 && account.as_ref().is_some_and(|it| !it.has_room(growth) || is_starved()) {
            return null_mut();
        }
        let block = change(inner);
        if let Some(account) = account.as_ref().filter(|_| new == 0 || !block.is_null()) {
            // SAFETY: the block is one of this allocator's.
            let size = if block.is_null() { 0 } else { unsafe { (inner.size)(block) } };
            account.add(i64::from(size) - i64::from(old));
        }
        block
    })
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    // SAFETY: the call is SQLite's own, passed on.
    counted(0, bytes, |inner| unsafe { (inner.allocate)(bytes) })
}

unsafe extern "C" fn resize(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: likewise. SQLite passes neither null nor zero.
    unsafe { counted((INNER.wait().size)(block), bytes, |inner| (inner.resize)(block, bytes)) }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: likewise.
    unsafe {
        counted((INNER.wait().size)(block), 0, |inner| {
            (inner.free)(block);
            null_mut()
        });
    }
}
