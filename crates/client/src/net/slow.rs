//! Outages that hit only some requests of a kind, where nothing tells beforehand which.
//!
//! A name does not show its group, nor a page whether its owner has it in memory. Quick answers say nothing of such an outage.
//! So one slow request at a time stands for all, and while it is stuck, any other that is slow is taken to be stuck too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::outage::{Outage, STUCK_AFTER};

const SLOW: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct PartialOutage {
    outage: Outage,
    is_watched: AtomicBool,
}

/// One request of that kind.
pub struct SlowRequest {
    shared: Arc<PartialOutage>,
    is_watching: bool,
}

impl PartialOutage {
    pub fn is_stuck(&self) -> bool {
        self.outage.stuck().is_some()
    }

    pub fn join(self: &Arc<Self>) -> SlowRequest {
        SlowRequest { shared: self.clone(), is_watching: false }
    }
}

impl SlowRequest {
    /// Notes that it has `waited` so far, and says whether it is stuck.
    pub fn is_stuck(&mut self, waited: Duration) -> bool {
        if waited < SLOW {
            return false;
        }
        self.is_watching = self.is_watching || !self.shared.is_watched.swap(true, Relaxed);
        if self.is_watching {
            self.shared.outage.note_waiting();
        }
        // The one that stands for all has to find out for itself, or a store that is merely slow would seem stuck for ever.
        waited >= STUCK_AFTER + 2 * SLOW || !self.is_watching && self.shared.is_stuck()
    }

    pub fn note_answer(self) {
        if self.is_watching {
            self.shared.outage.end();
        }
    }
}

impl Drop for SlowRequest {
    fn drop(&mut self) {
        if self.is_watching {
            self.shared.is_watched.store(false, Relaxed);
        }
    }
}
