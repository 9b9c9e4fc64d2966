//! The memory that clients make a server hold: connections, buffers, and requests under way.
//!
//! Each tenant has a share, so that one can use up neither the server nor another's room. Within it, those who wait for
//! other writers may have only half, and a reserve is kept for those whom they wait for.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::access::uploads::Uploads;

/// One part in this many of a writers' budget is its reserve.
const RESERVE_PARTS: usize = 8;
/// Owners may keep one part in this many besides.
const KEPT_PARTS: usize = 4;
/// With less than one part in this many free, a budget is nearly full.
const SPARE_PARTS: usize = 8;

/// A limit on bytes, which may be part of a larger one.
pub struct Budget {
    pub limit: usize,
    used: AtomicUsize,
    parent: Option<Arc<Budget>>,
    writers: Option<ForWriters>,
    uploads: Uploads,
}

/// What a budget needs besides if its clients can wait for each other.
struct ForWriters {
    /// Those of the budget's charges that wait for another writer count here as well.
    waiting: Arc<Budget>,
    /// More room, for those who have a lock.
    reserve: Arc<Budget>,
    /// For what owners keep between their requests: locks, ids, and what is known of the writers and their trees.
    kept: Arc<Budget>,
}

impl Budget {
    pub fn new(limit: usize, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            limit,
            used: AtomicUsize::new(0),
            parent,
            writers: None,
            uploads: Uploads::default(),
        })
    }

    /// A budget of `limit` bytes in all, part of which is its reserve.
    pub fn for_writers(limit: usize, parent: Option<Arc<Self>>) -> Arc<Self> {
        let reserve = Self::new(limit / RESERVE_PARTS, parent.as_ref().and_then(|it| it.reserve()).cloned());
        let kept = Self::new(limit / KEPT_PARTS, parent.as_ref().and_then(|it| it.kept()).cloned());
        let limit = limit - reserve.limit;
        let writers = Some(ForWriters { waiting: Self::new(limit / 2, None), reserve, kept });
        Arc::new(Self { limit, used: AtomicUsize::new(0), parent, writers, uploads: Uploads::default() })
    }

    pub fn reserve(&self) -> Option<&Arc<Self>> {
        self.writers.as_ref().map(|it| &it.reserve)
    }

    pub fn kept(&self) -> Option<&Arc<Self>> {
        self.writers.as_ref().map(|it| &it.kept)
    }

    /// Holders of locks have the reserve's places, so that they wait only for each other.
    pub fn uploads(&self, is_holder: bool) -> &Uploads {
        self.reserve().filter(|_| is_holder).map_or(&self.uploads, |reserve| &reserve.uploads)
    }

    /// Whether what is left should go to requests that soon give it back, once `kept_free` has been taken off. A reserve is
    /// too small to keep any free.
    fn is_nearly_full(&self, kept_free: usize) -> bool {
        let kept_free = if self.writers.is_some() { kept_free } else { 0 };
        let (spare, mut in_part) = (self.limit / SPARE_PARTS + kept_free, 0);
        self.and_parents().any(|budget| {
            let used = budget.used.load(Relaxed) + spare;
            used + std::mem::replace(&mut in_part, used) > budget.limit
        })
    }

    /// As [`Budget::charge`], but if there is no room and the client `is_holder` of a lock, it draws on the reserve.
    pub fn charge_for(self: &Arc<Self>, bytes: usize, is_holder: impl FnOnce() -> bool) -> Option<Charge> {
        self.charge(bytes).or_else(|| self.reserve().filter(|_| is_holder())?.charge(bytes))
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
            + self.reserve().into_iter().chain(self.kept()).map(|it| it.used()).sum::<usize>()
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

    /// Makes it a charge that may be kept for long, if that leaves `kept_free` for other such. A holder's may move to the reserve.
    pub fn for_long(self, kept_free: usize, is_holder: bool) -> Option<Charge> {
        if !self.budget.is_nearly_full(kept_free) {
            return Some(self);
        }
        self.budget.reserve().filter(|_| is_holder)?.charge(self.bytes)?.for_long(0, false)
    }

    /// Counts it among those that wait as well, if they have room for it.
    pub fn count_as_waiting(&self) -> Option<Charge> {
        self.budget.writers.as_ref()?.waiting.charge(self.bytes)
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
