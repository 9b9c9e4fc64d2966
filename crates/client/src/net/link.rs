//! One socket to one server, shared by all of a process's threads.
//!
//! No thread is set aside for reading. One of the threads that wait for a response reads the socket, hands
//! the others theirs, and passes the job on when it has its own. A lone caller never changes threads.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pagefold_protocol::frame::{self, Decoder, Frame, FrameError};
use pagefold_protocol::identity::{Identity, ServerId};
use pagefold_protocol::{ProtocolVersion, Refusal, Request, Response, transaction, version_4};
use serde::Serialize;

use super::meeting::Meeting;
use super::wire::Wire;
use crate::lock;

const MOST_PENDING_READS: usize = 64;

/// How long a silence is remembered after it has ended.
const SILENCE_MEMORY: Duration = Duration::from_secs(5);

/// A transaction's request, or a reference to one.
pub trait Step: Borrow<transaction::Request> + Serialize {}
impl<T: Borrow<transaction::Request> + Serialize> Step for T {}

/// A connection to a server. Once broken it stays broken.
pub struct Link {
    /// The one that was dialled.
    pub address: String,
    /// What the server understands.
    pub version: ProtocolVersion,
    identity: Option<Identity>,
    wire: Wire,
    state: Mutex<State>,
    broken: AtomicBool,
}

struct State {
    /// Absent while a thread is reading.
    decoder: Option<Decoder>,
    calls: BTreeMap<u32, Slot>,
    last_id: u32,
    /// When anything was last heard.
    heard: Instant,
    /// When the first probe was sent since anything was last heard.
    probed: Option<Instant>,
    /// The longest silence that has ended lately, and when it did.
    past_silence: Option<(Duration, Instant)>,
    /// Whether the server has said that the token is no good, and has carried out no request since.
    is_denied: bool,
    failure: Option<String>,
}

#[derive(Default)]
struct Slot {
    response: Option<Frame<Response>>,
    sleeper: Option<Thread>,
}

impl Link {
    pub fn new(address: &str, Meeting { wire, decoder, identity, .. }: Meeting) -> Self {
        let version = decoder.version().expect("the server has answered");
        let decoder = Some(decoder);
        let state = State {
            decoder,
            calls: BTreeMap::new(),
            last_id: 0,
            heard: Instant::now(),
            probed: None,
            past_silence: None,
            is_denied: false,
            failure: None,
        };
        let (state, broken) = (Mutex::new(state), AtomicBool::new(false));
        Self { address: address.into(), version, identity, wire, state, broken }
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(Ordering::Relaxed)
    }

    /// Who answers, unless it is too old to say.
    pub fn server(&self) -> Option<ServerId> {
        self.identity.as_ref().map(|identity| identity.server)
    }

    /// Whether it leads to the server with this address, be that the one that was dialled or the one that it advertises.
    pub fn leads_to(&self, address: &str) -> bool {
        self.address == address || self.identity.as_ref().is_some_and(|identity| identity.address == address)
    }

    /// What stands for the response to a request that the server would not understand, and so is not sent.
    pub fn too_old(&self) -> Refusal {
        Refusal::Unavailable(format!(
            "{} runs an older release, which cannot do that; upgrade it",
            self.address
        ))
    }

    /// Makes room for a response, and returns its id. Follow it with [`Link::forget`].
    pub fn expect(&self) -> u32 {
        let mut state = lock(&self.state);
        let id = state.last_id.checked_add(1).unwrap_or(frame::ONE_WAY + 1);
        state.last_id = id;
        state.calls.insert(id, Slot::default());
        id
    }

    pub fn forget(&self, id: u32) {
        lock(&self.state).calls.remove(&id);
    }

    /// Sends a request, and returns its length. If the socket fails, whoever waits will be told.
    pub fn send(&self, id: u32, request: &Request<impl Step>) -> Result<usize, FrameError> {
        self.send_unless(id, request, &|| false)
    }

    /// The same, but it breaks the link if the server stops reading and `is_replaced`. No probe could get through then.
    pub fn send_unless(
        &self,
        id: u32,
        request: &Request<impl Step>,
        is_replaced: &dyn Fn() -> bool,
    ) -> Result<usize, FrameError> {
        // A server whose version is not known yet may have the oldest.
        let frame = match version_4::write_request(request) {
            Some(older) if self.version < ProtocolVersion::V5 => frame::encode(id, &older),
            _ => frame::encode(id, request),
        }?;
        if let Err(error) = self.wire.write(&frame, is_replaced) {
            self.fail(&error.to_string());
        }
        Ok(frame.len())
    }

    /// Waits for a response until `until`, or up to one read's slice longer.
    pub fn receive(&self, id: u32, until: Instant) -> Result<Option<Frame<Response>>, String> {
        let mut state = lock(&self.state);
        let result = loop {
            if let Some(response) = state.take(id) {
                break Ok(Some(response));
            }
            if let Some(failure) = &state.failure {
                break Err(failure.clone());
            }
            let left = until.saturating_duration_since(Instant::now());
            if left.is_zero() {
                break Ok(None);
            }
            if let Some(decoder) = state.decoder.take() {
                drop(state);
                state = self.read(decoder);
            } else {
                state.calls.entry(id).or_default().sleeper = Some(thread::current());
                drop(state);
                thread::park_timeout(left);
                state = lock(&self.state);
                state.calls.entry(id).or_default().sleeper = None;
            }
        };
        if state.decoder.is_some()
            && let Some(next_reader) = state.calls.values_mut().find_map(|slot| slot.sleeper.take())
        {
            next_reader.unpark();
        }
        result
    }

    /// Reads what has come already, unless another thread is reading.
    pub fn read_pending(&self) {
        // Other threads' responses may keep coming.
        for _ in 0..MOST_PENDING_READS {
            let Some(decoder) = lock(&self.state).decoder.take_if(|_| !self.wire.is_empty()) else { return };
            drop(self.read(decoder));
        }
    }

    /// Stays awake for a response that is about to come, unless other threads are waiting too.
    pub fn watch(&self, limit: Duration) {
        if lock(&self.state).calls.len() == 1 {
            self.wire.watch(limit);
        }
    }

    /// The response to a probe, if it has already been read. Until then the server owes one, whatever else it has said.
    pub fn take_probe(&self, id: u32) -> Option<Frame<Response>> {
        let mut state = lock(&self.state);
        let response = state.take(id);
        if response.is_none() {
            state.probed.get_or_insert_with(Instant::now);
        }
        response
    }

    /// Notes that the server has been asked something that it should answer at once.
    pub fn probed(&self) {
        lock(&self.state).probed.get_or_insert_with(Instant::now);
    }

    /// When the server last said anything.
    pub fn heard(&self) -> Instant {
        lock(&self.state).heard
    }

    /// How long the server has said nothing at all since it was probed.
    pub fn silence(&self) -> Duration {
        lock(&self.state).probed.map_or(Duration::ZERO, |probed| probed.elapsed())
    }

    /// Whether the server has said anything since it was last probed, even if nobody has read that yet.
    pub fn is_answering(&self) -> bool {
        self.silence().is_zero() || !self.wire.is_empty()
    }

    /// The longest silence that has ended in the last few seconds.
    pub fn recent_silence(&self) -> Duration {
        lock(&self.state).recent_silence()
    }

    /// Has later requests take a new link, if the server will soon close this one for its token. Those that are under way
    /// still get their responses.
    pub fn retire_if_denied(&self) {
        if lock(&self.state).is_denied {
            self.broken.store(true, Ordering::Relaxed);
        }
    }

    /// Breaks the link, and tells everyone who waits on it.
    pub fn fail(&self, reason: &str) {
        self.broken.store(true, Ordering::Relaxed);
        self.wire.close();
        let mut state = lock(&self.state);
        state.failure.get_or_insert_with(|| format!("lost the connection to {}: {reason}", self.address));
        state.calls.values_mut().filter_map(|slot| slot.sleeper.take()).for_each(|thread| thread.unpark());
    }

    /// Reads once, hands out what arrived, and gives the decoder back.
    fn read(&self, mut decoder: Decoder) -> MutexGuard<'_, State> {
        let heard =
            self.wire.read(&mut decoder).inspect_err(|error| self.fail(&error.to_string())).unwrap_or(false);
        if let Err(error) = self.deliver(&mut decoder) {
            self.fail(&error.to_string());
        }
        let mut state = lock(&self.state);
        if heard {
            state.hear();
        }
        state.decoder = Some(decoder);
        state
    }

    fn deliver(&self, decoder: &mut Decoder) -> Result<(), FrameError> {
        while let Some(mut frame) = decoder.frame::<Response>()? {
            if self.version == ProtocolVersion::V4 {
                frame.message = frame.message.map_err(version_4::read_refusal);
            }
            let sleeper = lock(&self.state).put(frame);
            if let Some(thread) = sleeper {
                thread.unpark();
            }
        }
        Ok(())
    }
}

impl State {
    fn hear(&mut self) {
        self.heard = Instant::now();
        if let Some(silence) = self.probed.take().map(|probed| probed.elapsed())
            && silence >= self.recent_silence()
        {
            self.past_silence = Some((silence, self.heard));
        }
    }

    fn recent_silence(&self) -> Duration {
        let recent = self.past_silence.filter(|(_, ended)| ended.elapsed() < SILENCE_MEMORY);
        recent.map_or(Duration::ZERO, |(silence, _)| silence)
    }

    /// Keeps a response for its caller, and returns the thread to wake.
    fn put(&mut self, frame: Frame<Response>) -> Option<Thread> {
        match (frame.id, &frame.message) {
            (frame::ONE_WAY, Err(Refusal::Denied(_))) => self.is_denied = true,
            (frame::ONE_WAY, _) | (_, Err(_)) => {}
            (_, Ok(_)) => self.is_denied = false,
        }
        let slot = self.calls.get_mut(&frame.id)?;
        slot.response = Some(frame);
        slot.sleeper.take()
    }

    fn take(&mut self, id: u32) -> Option<Frame<Response>> {
        self.calls.get_mut(&id)?.response.take()
    }
}
