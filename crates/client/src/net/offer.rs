//! A lock that is given up, rather than have its holder's own code wait for it on another connection.
//!
//! Our packages take such a lock for a function that has not asked for one. journal/functions-run-once.md has the reasons.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};

/// For so many holders a thread can work at once, which is one for each level of their nesting.
pub const MOST_HELPED: usize = 4;

static LAST_NUMBER: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static TAKER: Cell<Taker> = const { Cell::new(Taker::NOBODY) };
}

/// Says whom a lock gives way to: the thread that has made this, and those that say that they work for it.
#[derive(Clone, Copy)]
pub struct Offer {
    pub number: u64,
    thread: u64,
}

impl Offer {
    pub fn make() -> Self {
        let (number, mut taker) = (LAST_NUMBER.fetch_add(1, Ordering::Relaxed) + 1, TAKER.get());
        let thread = *taker.first_offer.get_or_insert(number);
        TAKER.set(taker);
        Self { number, thread }
    }
}

/// The offers that a thread may take up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Taker {
    /// It names the thread.
    first_offer: Option<u64>,
    helped: [u64; MOST_HELPED],
}

impl Taker {
    const NOBODY: Self = Self { first_offer: None, helped: [0; MOST_HELPED] };

    /// This thread, unless no offer can be for it.
    pub fn current() -> Option<Self> {
        Some(TAKER.get()).filter(|it| *it != Self::NOBODY)
    }

    pub fn may_take(self, offer: Offer) -> bool {
        self.first_offer == Some(offer.thread) || self.helped.contains(&offer.number)
    }
}

/// From now on this thread works for those who have made the offers with these numbers. No offer has 0.
pub fn work_for(helped: [u64; MOST_HELPED]) {
    TAKER.set(Taker { helped, ..TAKER.get() });
}
