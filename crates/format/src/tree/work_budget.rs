//! A limit on the work that is done on trees for somebody who is not trusted.
//!
//! Counting pages or rows is not enough, since a key of megabytes makes each comparison as dear as a thousand others.
//! So work is counted in steps, each about as long as it takes to copy or hash a byte.
//!
//! Nothing searches or changes a tree without saying who counts the steps: every source of pages has to, and one that
//! is only a function gets that from [`WorkBudget::on`].

use super::{Error, KeyRange, Order, Pages};
use crate::{Page, PageNo};

/// The steps that it takes to find a page, to come to a row, and to decode one value.
pub(crate) const PAGE: usize = 512;
pub(crate) const ROW: usize = 128;
pub(crate) const VALUE: usize = 16;

/// The steps that are left. Once they are used up, all work fails with [`Error::TooLarge`].
pub struct WorkBudget(usize);

struct Metered<F>(WorkBudget, F);

impl WorkBudget {
    /// Enough to read, or to change, the most rows that one transaction may. It is a few hundredths of a second.
    pub const TRANSACTION: Self = Self(32 << 20);
    /// Enough to find a table's highest id, among thousands of tables.
    pub const MAX_ROWID: Self = Self(2 << 20);

    /// Enough to compare a statement's ranges with some tens of thousands that are hard to tell from them.
    pub const RANGES: Self = Self(8 << 20);
    /// For work that a process does for itself, or that is bounded in another way.
    pub const UNLIMITED: Self = Self(usize::MAX);

    /// How many steps are left.
    pub fn left(&self) -> usize {
        self.0
    }

    /// [`Order::overlap`], counted here.
    pub fn overlap(&mut self, order: &Order, a: &KeyRange, b: &KeyRange) -> Result<bool, Error> {
        self.spend_on_ranges(order, a, b).map(|()| order.overlap(a, b))
    }

    /// [`Order::covers`], counted here.
    pub fn covers(&mut self, order: &Order, outer: &KeyRange, inner: &KeyRange) -> Result<bool, Error> {
        self.spend_on_ranges(order, outer, inner).map(|()| order.covers(outer, inner))
    }

    fn spend_on_ranges(&mut self, order: &Order, a: &KeyRange, b: &KeyRange) -> Result<(), Error> {
        let bytes: usize = [&a.low, &a.high, &b.low, &b.high].map(|bound| bound.weight()).iter().sum();
        self.spend(2 * VALUE * order.key_length() + bytes)
    }

    /// For [`Pages::spend`].
    pub fn spend(&mut self, steps: usize) -> Result<(), Error> {
        let left = self.0.checked_sub(steps);
        self.0 = left.unwrap_or(0);
        left.map(drop).ok_or(Error::TooLarge)
    }

    /// The pages that a function gives, with all work on them counted here.
    pub fn on(self, pages: impl FnMut(PageNo) -> Result<Page, Error>) -> impl Pages {
        Metered(self, pages)
    }
}

impl<F: FnMut(PageNo) -> Result<Page, Error>> Pages for Metered<F> {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        self.1(number)
    }

    fn spend(&mut self, steps: usize) -> Result<(), Error> {
        self.0.spend(steps)
    }
}
