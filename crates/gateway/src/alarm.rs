//! Interrupting the statements of a request that has had its time.
//!
//! A progress handler would have the connection validated by pages, so another thread does it.

use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use rusqlite::InterruptHandle;

#[derive(Default)]
pub struct Alarms(Mutex<Vec<Weak<Alarm>>>);

/// One connection's.
pub struct Alarm {
    due: Mutex<Option<Instant>>,
    handle: InterruptHandle,
}

impl Alarms {
    pub fn add(&self, handle: InterruptHandle) -> Arc<Alarm> {
        let alarm = Arc::new(Alarm { due: None.into(), handle });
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
            true
        });
    }
}

impl Alarm {
    pub fn set(&self, due: Option<Instant>) {
        *self.due.lock() = due;
    }

    pub fn is_due(&self) -> bool {
        self.due.lock().is_some_and(|due| due <= Instant::now())
    }

    pub fn ring(&self) {
        self.handle.interrupt();
    }
}
