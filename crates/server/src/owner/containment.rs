//! A panic in one database's work is the end of its owner, and of nothing else. The next owner starts from the log.

use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::PageSet;
use pagefold_history::{History, SpinThenPark};
use pagefold_sequencer::{Sequencer, Validator};
use parking_lot::{Mutex, MutexGuard};

use super::{Owner, Phase, State};

/// The lock of an owner's state. Nobody goes on from what a holder has left as it panicked.
pub(super) struct StateLock {
    state: SpinThenPark<Mutex<State>>,
    history: Arc<History>,
}

pub(super) struct StateGuard<'a> {
    state: MutexGuard<'a, State>,
    history: &'a History,
    /// A connection that ends by a panic takes its leave of every owner, and does them no harm.
    was_panicking: bool,
}

impl StateLock {
    pub fn new(state: State, history: Arc<History>) -> Self {
        Self { state: SpinThenPark::new(state.into()), history }
    }

    pub fn lock(&self) -> StateGuard<'_> {
        StateGuard {
            state: self.state.lock(),
            history: &self.history,
            was_panicking: std::thread::panicking(),
        }
    }
}

impl Deref for StateGuard<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.was_panicking {
            self.history.note_panic();
            let head = self.history.head();
            // Those who wait are promised nothing, and ask the next owner.
            self.phase = Phase::Stopped;
            self.unsaved = Default::default();
            let validator = Validator::new(head.version, head.shape, PageSet::default(), head.checksum);
            self.sequencer = Sequencer::new(validator, Duration::ZERO);
        }
    }
}

impl Owner {
    /// Does some of this owner's work in a loop that all share.
    pub fn contain<T: Default>(&self, work: impl FnOnce() -> T) -> T {
        catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
            self.history.note_panic();
            self.stop();
            T::default()
        })
    }
}
