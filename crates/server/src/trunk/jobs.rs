//! Giving a history's folds and merges to its relays.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::BoxFuture;
use pagefold_history::Workers;
use pagefold_protocol::trunk::{Down, JobNo};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Trunk, Trunks};

type Outcome = Result<Bytes, String>;

/// The jobs that one relay has been given.
#[derive(Default)]
pub(super) struct OpenJobs(Mutex<State>);

#[derive(Default)]
struct State {
    given: u64,
    waiting: BTreeMap<JobNo, oneshot::Sender<Outcome>>,
    has_ended: bool,
}

/// A job that the owner waits for.
struct Given<'a>(&'a Trunk, JobNo);

impl OpenJobs {
    fn add(&self) -> (JobNo, oneshot::Receiver<Outcome>) {
        let (mut state, (sender, outcome)) = (self.0.lock(), oneshot::channel());
        state.given += 1;
        let number = JobNo(state.given);
        if !state.has_ended {
            state.waiting.insert(number, sender);
        }
        (number, outcome)
    }

    pub fn finish(&self, job: JobNo, outcome: Outcome) {
        self.0.lock().waiting.remove(&job).map(|waiter| waiter.send(outcome));
    }

    pub fn end(&self) {
        *self.0.lock() = State { has_ended: true, ..State::default() };
    }

    /// The relay for which this is least has no job now, and has had the fewest.
    fn burden(&self) -> (usize, u64) {
        let state = self.0.lock();
        (state.waiting.len(), state.given)
    }
}

impl Drop for Given<'_> {
    fn drop(&mut self) {
        let Self(trunk, number) = *self;
        let was_open = trunk.jobs.0.lock().waiting.remove(&number).is_some();
        if was_open {
            trunk.put(&Down::Cancel(number));
        }
    }
}

impl Workers for Trunks {
    fn any(&self) -> bool {
        !self.serving().is_empty()
    }

    fn run(&self, manifest: Bytes, job: Bytes) -> BoxFuture<'_, Outcome> {
        Box::pin(async {
            let trunk =
                self.serving().into_iter().min_by_key(|it| it.jobs.burden()).ok_or("it has no relay")?;
            let (number, outcome) = trunk.jobs.add();
            let _given = Given(&trunk, number);
            trunk.put(&Down::Manifest(manifest));
            trunk.put(&Down::Job(number, job));
            let outcome = outcome.await.unwrap_or_else(|_| Err("its trunk has ended".into()));
            outcome.map_err(|why| format!("{}: {why}", trunk.relay))
        })
    }
}
