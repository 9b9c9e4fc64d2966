//! Stopping the statements of a request that has had its time.
//!
//! A progress handler would have the connection validated by pages, so another thread interrupts. SQLite looks for that only
//! between rows, and one row can have thousands of slow calls. So a statement that goes on is *starved*: it gets no more memory,
//! and no pattern for `LIKE` or `GLOB`, which need none. Either fails the next call.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::{Connection, InterruptHandle, ffi};

/// A statement has this long to heed the interruption.
const TO_HEED: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Alarms(Mutex<Vec<Weak<Alarm>>>);

/// One connection's. It must not be set while that is closed.
pub struct Alarm {
    due: Mutex<Option<Instant>>,
    handle: InterruptHandle,
    patterns: Patterns,
    /// It is never lowered, so the connection runs no other statement.
    is_starving: AtomicBool,
}

/// A connection's limit on the length of a pattern, which each call of `LIKE` or `GLOB` looks at.
struct Patterns(*mut ffi::sqlite3);

// SAFETY: see its one use.
unsafe impl Send for Patterns {}
unsafe impl Sync for Patterns {}

impl Alarms {
    pub fn add(&self, db: &Connection) -> Arc<Alarm> {
        // SAFETY: the connection stays rusqlite's.
        let (handle, patterns) = (db.get_interrupt_handle(), Patterns(unsafe { db.handle() }));
        let alarm = Arc::new(Alarm { due: None.into(), handle, patterns, is_starving: false.into() });
        self.0.lock().push(Arc::downgrade(&alarm));
        alarm
    }

    /// One that is due rings each time, since SQLite forgets an interruption that comes between statements.
    pub fn ring(&self) {
        let now = Instant::now();
        self.0.lock().retain(|alarm| {
            let Some(alarm) = alarm.upgrade() else { return false };
            // The lock is held, so that this can't reach the connection's next request.
            let due = alarm.due.lock();
            if due.is_some_and(|due| due <= now) {
                alarm.handle.interrupt();
            }
            if due.is_some_and(|due| due + TO_HEED <= now) && !alarm.is_starving.swap(true, SeqCst) {
                // SAFETY: the connection is open while its alarm is set. This only stores one integer, and a call that
                // reads it meanwhile is right with either value.
                unsafe { ffi::sqlite3_limit(alarm.patterns.0, ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 0) };
            }
            true
        });
    }
}

impl Alarm {
    pub fn set(&self, due: Option<Instant>) {
        *self.due.lock() = due;
    }

    pub fn is_due(&self) -> bool {
        self.is_starving() || self.due.lock().is_some_and(|due| due <= Instant::now())
    }

    pub fn is_starving(&self) -> bool {
        self.is_starving.load(SeqCst)
    }

    pub fn ring(&self) {
        self.handle.interrupt();
    }
}
