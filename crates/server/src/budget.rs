//! The memory that clients make a server hold: connections, buffers, and requests under way.
//!
//! Each tenant has a share, so that one can use up neither the server nor another's room.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use pagefold_access::Scope;
use parking_lot::Mutex;

const SERVER_BYTES: usize = 2 << 30;
const TENANT_BYTES: usize = SERVER_BYTES / 4;
/// For all the connections that have yet to show a good token.
const STRANGERS_BYTES: usize = SERVER_BYTES / 8;

/// A limit on bytes, which may be part of a larger one.
pub struct Budget {
    pub limit: usize,
    used: AtomicUsize,
    parent: Option<Arc<Budget>>,
}

impl Budget {
    fn new(limit: usize, parent: Option<Arc<Self>>) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicUsize::new(0), parent })
    }

    /// Takes bytes until the charge is dropped, if there is room.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let mut fits = true;
        for budget in self.and_parents() {
            fits &= budget.used.fetch_add(bytes, Relaxed) + bytes <= budget.limit;
        }
        Some(Charge { budget: self.clone(), bytes }).filter(|_| fits)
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

/// A server's budgets. A tenant is whoever holds tokens of one scope.
pub struct Budgets {
    pub server: Arc<Budget>,
    pub strangers: Arc<Budget>,
    tenants: Mutex<HashMap<Scope, Weak<Budget>>>,
}

impl Default for Budgets {
    fn default() -> Self {
        let server = Budget::new(SERVER_BYTES, None);
        Self {
            strangers: Budget::new(STRANGERS_BYTES, Some(server.clone())),
            server,
            tenants: Mutex::default(),
        }
    }
}

impl Budgets {
    pub fn of(&self, scope: &Scope) -> Arc<Budget> {
        if scope.is_everything() {
            return self.server.clone();
        }
        let mut tenants = self.tenants.lock();
        tenants.get(scope).and_then(Weak::upgrade).unwrap_or_else(|| {
            let budget = Budget::new(TENANT_BYTES, Some(self.server.clone()));
            tenants.retain(|_, budget| budget.strong_count() > 0);
            tenants.insert(scope.clone(), Arc::downgrade(&budget));
            budget
        })
    }

    pub fn used(&self) -> usize {
        self.server.used.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_has_used_its_share_leaves_room_for_others() {
        let budgets = Budgets::default();
        let of = |name: &str| budgets.of(&Scope(name.into()));
        let mut all = of("greedy").charge(TENANT_BYTES).unwrap();
        assert!(of("greedy").charge(1).is_none());
        assert!(of("modest").charge(TENANT_BYTES).is_some());
        assert!(all.set(&of("greedy"), 7));
        assert_eq!(budgets.used(), 7);
        drop(all);
        assert_eq!(budgets.used(), 0);
    }
}
