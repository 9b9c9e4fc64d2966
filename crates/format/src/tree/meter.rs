//! A limit on the work that is done on trees for somebody who is not trusted.
//!
//! Counting pages or rows is not enough, since a key of megabytes makes each comparison as dear as a thousand others.
//! So work is counted in steps, each about as long as it takes to copy or hash a byte.

use super::{Error, Pages};
use crate::{Page, PageNo};

/// The steps that it takes to find a page, to come to a row, and to decode one value.
pub(super) const PAGE: usize = 512;
pub(super) const ROW: usize = 128;
pub(super) const VALUE: usize = 16;

/// The steps that are left. Once they are used up, all work fails with [`Error::TooLarge`].
pub struct Meter(usize);

struct Metered<P>(Meter, P);

impl Meter {
    /// Enough to read, or to change, the most rows that one transaction may. It is a few hundredths of a second.
    pub const TRANSACTION: Self = Self(32 << 20);
    /// Enough to find a table's highest id, among thousands of tables.
    pub const FLOOR: Self = Self(2 << 20);

    /// For [`Pages::spend`].
    pub fn spend(&mut self, steps: usize) -> Result<(), Error> {
        let left = self.0.checked_sub(steps);
        self.0 = left.unwrap_or(0);
        left.map(drop).ok_or(Error::TooLarge)
    }

    /// The same pages, with all work on them counted here.
    pub fn on(self, pages: impl Pages) -> impl Pages {
        Metered(self, pages)
    }
}

impl<P: Pages> Pages for Metered<P> {
    fn page(&mut self, number: PageNo) -> Result<Page, Error> {
        self.1.page(number)
    }

    fn spend(&mut self, steps: usize) -> Result<(), Error> {
        self.0.spend(steps)
    }
}
