//! The one limit on a dry run's memory and time.
//!
//! A dry run follows paths that SQLite never takes, so what the statement really costs says nothing of what its dry run
//! does. Work is therefore paid for before it is done, wherever bytes are made, copied or compared. The unit is one
//! byte of memory, or the time that it takes to copy one.

use std::cell::Cell;

use pagefold_format::tree::{self, Pages};
use pagefold_format::{Page, PageNo};

use crate::{Unsupported, Value};

/// All paths together: some 35,000 instructions, or a few hundredths of a second.
const TOTAL: usize = 40 << 20;
/// An instruction, apart from the values that it handles.
pub const INSTRUCTION: usize = 1024;
/// A value, apart from its bytes.
pub const VALUE: usize = 48;

/// What is left. Once a payment has failed all do, so a caller that can't report it may drop the work and go on.
pub struct Budget(Cell<Option<usize>>);

/// Pages, with all work on their trees paid for.
pub struct Metered<'a, P> {
    pub pages: &'a mut P,
    pub budget: &'a Budget,
}

impl Budget {
    pub fn new() -> Self {
        Self(Cell::new(Some(TOTAL)))
    }

    #[inline]
    pub fn spend(&self, cost: usize) -> Result<(), Unsupported> {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(cost)));
        self.check()
    }

    /// Fails if any payment has.
    #[inline]
    pub fn check(&self) -> Result<(), Unsupported> {
        self.0.get().map(drop).ok_or(Unsupported::TooLong)
    }

    /// Pays for going once through some values.
    pub fn spend_on(&self, values: &[Value]) -> Result<(), Unsupported> {
        self.spend(values.iter().map(|value| VALUE + value.length()).sum())
    }

    /// Pays for one of SQLite's functions. `replace`, `like` and `trim` may go through, or copy, their other arguments
    /// for each byte of the first.
    pub fn spend_on_call(&self, arguments: &[Value]) -> Result<(), Unsupported> {
        let mut lengths = arguments.iter().map(Value::length);
        let first = lengths.next().unwrap_or(0);
        self.spend(first.saturating_mul(2 + lengths.sum::<usize>()).saturating_add(INSTRUCTION))
    }
}

impl<P: Pages> Pages for Metered<'_, P> {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        self.pages.page(number)
    }

    fn spend(&mut self, steps: usize) -> Result<(), tree::Error> {
        self.budget.spend(steps).map_err(|_| tree::Error::TooLarge)
    }
}
