//! Charging a tenant for what it makes an owner keep between its requests.

use std::sync::Arc;

use pagefold_sequencer::Sequencer;

use crate::access::budget::{Budget, Charge};

/// An owner may keep this much free of charge, and for good.
const FREE_BYTES: usize = 64 << 10;

/// The account of one sequencer's memory. It goes to the tenant that wrote last.
#[derive(Default)]
pub struct KeptMemory {
    budget: Option<Arc<Budget>>,
    charge: Option<Charge>,
    is_overdrawn: bool,
}

impl KeptMemory {
    /// Notes whose request the sequencer is being given.
    pub fn note_writer(&mut self, request: Option<&Charge>) {
        if let Some(kept) = request.and_then(|charge| charge.budget().kept())
            && self.budget.as_ref().is_none_or(|known| !Arc::ptr_eq(known, kept))
        {
            self.budget = Some(kept.clone());
        }
    }

    /// A number that is the same for all of a tenant's accounts.
    pub fn tenant(&self) -> Option<usize> {
        self.budget.as_ref().map(|budget| Arc::as_ptr(budget).addr())
    }

    /// Whether the sequencer has more than there is room for, and must take on no more.
    pub fn is_overdrawn(&self) -> bool {
        self.is_overdrawn
    }

    /// Brings the charge up to date. If there is no room, or the database is idle, the sequencer gives back what it can.
    pub fn settle<T, C>(&mut self, sequencer: &mut Sequencer<T, C>, is_idle: bool) {
        let excess = |sequencer: &Sequencer<T, C>| sequencer.kept_bytes().saturating_sub(FREE_BYTES);
        let bytes = excess(sequencer);
        self.is_overdrawn = false;
        if is_idle && bytes > 0 || !self.recharge(bytes) {
            sequencer.shed();
            self.is_overdrawn = !self.recharge(excess(sequencer));
        }
    }

    fn recharge(&mut self, bytes: usize) -> bool {
        self.charge = None;
        let Some(budget) = self.budget.as_ref().filter(|_| bytes > 0) else { return true };
        self.charge = budget.charge(bytes);
        self.charge.is_some()
    }
}
