//! The memory that clients make a server hold: connections, buffers, and requests under way.
//!
//! Each tenant has a share, so that one can use up neither the server nor another's room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A limit on bytes, which may be part of a larger one.
pub struct Budget {
    pub limit: usize,
    used: AtomicUsize,
    parent: Option<Arc<Budget>>,
}

impl Budget {
    pub fn new(limit: usize, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicUsize::new(0), parent })
    }

    /// Takes bytes until the charge is dropped, if there is room.
    ///
    /// A part may hold no more than it leaves free in the whole. So however many parts are greedy, some is left.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let (mut fits, mut in_part) = (true, 0);
        for budget in self.and_parents() {
            let used = budget.used.fetch_add(bytes, Relaxed) + bytes;
            fits &= used + in_part <= budget.limit;
            in_part = used;
        }
        Some(Charge { budget: self.clone(), bytes }).filter(|_| fits)
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn and_parents(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |budget| budget.parent.as_deref())
    }
}

/// Bytes that count against a budget.
pub struct Charge {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Charge {
    pub fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Follows a buffer's size, and says whether there was room. It costs nothing while that stays the same.
    #[must_use]
    pub fn set(&mut self, budget: &Arc<Budget>, bytes: usize) -> bool {
        if bytes != self.bytes || !Arc::ptr_eq(budget, &self.budget) {
            self.release();
            let Some(charge) = budget.charge(bytes) else { return false };
            *self = charge;
        }
        true
    }

    fn release(&mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.budget.and_parents().for_each(|budget| _ = budget.used.fetch_sub(bytes, Relaxed));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release();
    }
}
