//! The lock of the state. A panic under it is the end of its owner, and of nothing else. The next owner starts from the log.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::PageSet;
use pagefold_history::{History, SpinThenPark};
use pagefold_sequencer::{Sequencer, Validator};
use parking_lot::{Mutex, MutexGuard};

use super::{Phase, State, Status};

/// Nobody goes on from what a holder has left as it panicked. Each holder publishes the status before it lets go.
pub(super) struct StateLock {
    state: SpinThenPark<Mutex<State>>,
    status: Status,
    history: Arc<History>,
}

pub(super) struct StateGuard<'a> {
    state: MutexGuard<'a, State>,
    lock: &'a StateLock,
    /// A connection that ends by a panic takes its leave of every owner, and does them no harm.
    was_panicking: bool,
}

impl StateLock {
    pub fn new(mut state: State, history: Arc<History>) -> Self {
        let status = Status::default();
        status.publish(&mut state);
        Self { state: SpinThenPark::new(state.into()), status, history }
    }

    pub fn status(&self) -> &Status {
        &self.status
    }

    pub fn lock(&self) -> StateGuard<'_> {
        StateGuard { state: self.state.lock(), lock: self, was_panicking: std::thread::panicking() }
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
            self.lock.history.note_panic();
            let head = self.lock.history.head();
            // Those who wait are promised nothing, and ask the next owner.
            self.phase = Phase::Stopped;
            self.unsaved = Default::default();
            let validator = Validator::new(head.version, head.shape, PageSet::default(), head.checksum);
            self.sequencer = Sequencer::new(validator, Duration::ZERO);
        }
        self.lock.status.publish(&mut self.state);
    }
}
