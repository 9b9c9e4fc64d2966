//! All of one owner's trunks, and the push of its log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use pagefold_history::{Commit, Staged};
use pagefold_protocol::trunk::Down;
use pagefold_protocol::{Refusal, frame};
use pagefold_store::Write;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::Trunk;
use super::warmth::Warmth;
use crate::provenance::contact::Secret;
use crate::request::reply::Peer;

/// A larger one is of gigabytes of scattered pages, and would count towards cutting a relay off.
const LARGEST_ROOT: usize = 1 << 20;

pub struct Trunks {
    state: Mutex<State>,
    is_held: Arc<AtomicBool>,
    /// Read once, since a stranger can ask for a proof.
    pub secret: OnceCell<Secret>,
    pub(super) warmth: Arc<Warmth>,
}

struct State {
    trunks: Vec<Arc<Trunk>>,
    /// The last commit that has been pushed, or would have been.
    pushed: Commit,
    has_ended: bool,
}

/// While this lives, nothing leaves on any of a database's trunks.
#[must_use]
pub struct Held<'a>(&'a Trunks);

impl Trunks {
    /// For an owner that begins at this commit.
    pub fn after(head: Commit) -> Self {
        let state = State { trunks: Vec::new(), pushed: head, has_ended: false };
        Self { state: state.into(), is_held: Arc::default(), secret: OnceCell::new(), warmth: Warmth::new() }
    }

    /// Queues a durable write of the log, which ends with `last`. Call it before the head moves, and drop the result after.
    pub fn push(&self, write: &Write, last: Commit) -> Held<'_> {
        let mut state = self.state.lock();
        self.is_held.store(true, SeqCst);
        state.pushed = last;
        if !state.trunks.is_empty() {
            let value = Down::Log(pagefold_history::value_in(write));
            let frame = frame::encode(frame::ONE_WAY, &value).expect("a write is smaller than a frame");
            state.trunks.iter().for_each(|trunk| trunk.put_log(&frame));
        }
        Held(self)
    }

    /// Queues the root of a large commit's layer. Call it before that commit is pushed, or each relay stops to read the pack store.
    pub fn push_root(&self, staged: &Staged) {
        let trunks = self.state.lock().trunks.clone();
        let mut trunks = trunks.iter().filter(|it| it.is_current.load(SeqCst)).peekable();
        if trunks.peek().is_some()
            && let Ok(frame) = frame::encode(frame::ONE_WAY, &Down::Root(staged.root_to_push()))
            && frame.len() <= LARGEST_ROOT
        {
            trunks.for_each(|trunk| trunk.put_log(&frame));
        }
    }

    /// Fails if the owner has come to this head by another way than a push, so that its relays lack it.
    pub fn check_pushed(&self, head: &Commit) -> Result<(), Refusal> {
        if head.version <= self.state.lock().pushed.version {
            return Ok(());
        }
        Err(Refusal::Unavailable(
            "the database takes its commits from another region, and has no relays".into(),
        ))
    }

    /// Adds one, which first gets the message that is made of the commit that its log goes on from. It replaces any other
    /// to the same relay.
    pub(super) fn add(
        &self,
        relay: String,
        wire: Arc<dyn Peer>,
        first: impl FnOnce(&Commit) -> Down,
    ) -> Result<Arc<Trunk>, Refusal> {
        let mut state = self.state.lock();
        if state.has_ended {
            return Err(Refusal::NotOwner);
        }
        for old in state.trunks.extract_if(.., |it| it.relay == relay) {
            old.end(Refusal::Later("the relay has attached anew".into()));
        }
        let trunk = Trunk::new(relay, wire, self.is_held.clone());
        trunk.put(&first(&state.pushed));
        state.trunks.push(trunk.clone());
        Ok(trunk)
    }

    pub(super) fn remove(&self, trunk: &Arc<Trunk>) {
        self.state.lock().trunks.retain(|it| !Arc::ptr_eq(it, trunk));
    }

    pub fn count(&self) -> usize {
        self.state.lock().trunks.len()
    }

    /// The addresses of the relays that clients may be sent to.
    pub fn relays(&self) -> Vec<String> {
        self.serving().iter().map(|it| it.relay.clone()).collect()
    }

    /// Times a trip to each of those.
    pub fn send_echoes(&self) {
        for trunk in self.serving().iter().filter(|it| it.echoes.lock().send(Instant::now())) {
            trunk.put(&Down::Echo);
        }
    }

    /// How long each one's have taken since the last call.
    pub fn take_delays(&self) -> impl Iterator<Item = (String, Option<Duration>)> {
        let take = |it: Arc<Trunk>| (it.relay.clone(), it.echoes.lock().take_delay(Instant::now()));
        self.serving().into_iter().map(take)
    }

    pub(super) fn serving(&self) -> Vec<Arc<Trunk>> {
        self.state.lock().trunks.iter().filter(|it| it.is_serving.load(SeqCst)).cloned().collect()
    }

    /// For an owner that stops. This comes before its server can have another, whose answers must not go down these.
    pub fn end(&self) {
        let mut state = self.state.lock();
        state.has_ended = true;
        state.trunks.drain(..).for_each(|trunk| trunk.end(Refusal::NotOwner));
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            // The head may not have moved.
            self.0.end();
        }
        self.0.is_held.store(false, SeqCst);
        // Not under the lock, which each vouch takes.
        let trunks = self.0.state.lock().trunks.clone();
        trunks.iter().for_each(|trunk| trunk.flush());
    }
}
