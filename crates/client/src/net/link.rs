//! One socket to one server, shared by all of a process's threads.
//!
//! No thread is set aside for reading. One of the threads that wait for a response reads the socket, hands
//! the others theirs, and passes the job on when it has its own. A lone caller never changes threads.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Locator};
use pagefold_protocol::frame::{self, Decoder, Frame, FrameError};
use pagefold_protocol::identity::{Identity, ServerId};
use pagefold_protocol::placement::RelayList;
use pagefold_protocol::stopwatch::Reading;
use pagefold_protocol::{Answer, Handle, ProtocolVersion, Refusal, Request, Response, transaction};
use serde::Serialize;

use super::background;
use super::health::Health;
use super::meeting::Meeting;
use super::wire::{Departure, Wire};
use crate::lock;

const MOST_PENDING_READS: usize = 64;

/// TCP retransmits ever more rarely, so after a partition a new connection is quicker than one that has been silent for this long.
const RECONNECT_AFTER: Duration = Duration::from_secs(5);

/// A transaction's request, or a reference to one.
pub trait Step: Borrow<transaction::Request> + Serialize {}
impl<T: Borrow<transaction::Request> + Serialize> Step for T {}

/// A connection to a server. Once broken it stays broken.
pub struct Link {
    /// The one that was dialled.
    pub address: String,
    /// What the server understands.
    pub version: ProtocolVersion,
    identity: Identity,
    /// The edition of the token that it has shown.
    token: u64,
    wire: Wire,
    state: Mutex<State>,
    broken: AtomicBool,
    /// Whether any list of relays has yet to be taken.
    has_relay_lists: AtomicBool,
    is_always_punctual: AtomicBool,
}

struct State {
    /// Absent while a thread is reading.
    decoder: Option<Decoder>,
    calls: BTreeMap<u32, Slot>,
    /// The responses that are to be read as they come, whether or not their callers still want them.
    awaited: BTreeSet<u32>,
    last_id: u32,
    health: Health,
    /// Whether the server has said that the token is no good, and has carried out no request since.
    is_denied: bool,
    /// What the server's stopwatch last showed, and a time after that.
    stopwatch: Option<(Reading, Instant)>,
    relay_lists: BTreeMap<DatabaseId, RelayList>,
    failure: Option<String>,
}

#[derive(Default)]
struct Slot {
    response: Option<Frame<Response>>,
    sleeper: Option<Thread>,
}

impl Link {
    pub fn new(
        address: &str,
        Meeting { wire, decoder, .. }: Meeting,
        identity: Identity,
        token: u64,
    ) -> Self {
        let version = decoder.version().expect("the server has answered");
        let decoder = Some(decoder);
        let state = State {
            decoder,
            calls: BTreeMap::new(),
            awaited: BTreeSet::new(),
            last_id: 0,
            health: Health::new(Instant::now()),
            is_denied: false,
            stopwatch: None,
            relay_lists: BTreeMap::new(),
            failure: None,
        };
        let (state, (broken, has_relay_lists, is_always_punctual)) = (Mutex::new(state), Default::default());
        Self {
            address: address.into(),
            version,
            identity,
            token,
            wire,
            state,
            broken,
            has_relay_lists,
            is_always_punctual,
        }
    }

    pub fn is_broken(&self) -> bool {
        self.broken.load(Ordering::Relaxed)
    }

    /// Whether it takes no new requests, but still carries those that are under way.
    pub fn is_retired(&self) -> bool {
        self.is_broken() && lock(&self.state).failure.is_none()
    }

    /// Who answers.
    pub fn server(&self) -> ServerId {
        self.identity.server
    }

    /// What the server's stopwatch last showed, and a time after that, if it has told of one.
    pub fn stopwatch(&self) -> Option<(Reading, Instant)> {
        lock(&self.state).stopwatch
    }

    /// The latest list of a database's relays that has come since the last call.
    pub fn take_relays(&self, database: DatabaseId) -> Option<RelayList> {
        self.has_relay_lists.load(Ordering::Relaxed).then_some(())?;
        let lists = &mut lock(&self.state).relay_lists;
        let list = lists.remove(&database);
        self.has_relay_lists.store(!lists.is_empty(), Ordering::Relaxed);
        list
    }

    /// Has every wait end on time, so that a relay's silence of a few milliseconds is noticed.
    pub fn be_punctual(&self) {
        self.is_always_punctual.store(true, Ordering::Relaxed);
    }

    /// How many requests are under way.
    pub fn calls(&self) -> usize {
        lock(&self.state).calls.len()
    }

    /// When the server last said anything.
    pub fn heard(&self) -> Instant {
        lock(&self.state).health.heard
    }

    /// Whether it leads to the server with this address, be that the one that was dialled or the one that it advertises.
    pub fn leads_to(&self, address: &str) -> bool {
        self.address == address || self.identity.address == address
    }

    /// Whether it was dialled at the address that the server gives out itself.
    pub fn is_advertised(&self) -> bool {
        self.identity.address == self.address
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
        let id = state.new_id();
        state.calls.insert(id, Slot::default());
        id
    }

    pub fn has_response(&self, id: u32) -> bool {
        lock(&self.state).calls.get(&id).is_some_and(|slot| slot.response.is_some())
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
        let frame = frame::encode(id, request)?;
        self.write(&frame, Departure::Now, is_replaced);
        Ok(frame.len())
    }

    /// Sends small requests that need no answer, in one write.
    pub fn tell_all(&self, requests: impl Iterator<Item = Request>) {
        self.tell_all_by(requests, Departure::Now);
    }

    pub fn tell_all_by(&self, requests: impl Iterator<Item = Request>, departure: Departure) {
        let frames = requests.flat_map(|it| frame::encode(frame::ONE_WAY, &it).expect("it fits in a frame"));
        self.write(&Vec::from_iter(frames), departure, &|| false);
    }

    /// Sends a step that needs no answer, if the server understands it, and returns its length.
    pub fn tell_step(
        &self,
        database: DatabaseId,
        handle: Handle,
        hold: Option<transaction::HoldNo>,
        step: &transaction::Request,
        departure: Departure,
    ) -> usize {
        let request = Request::step(database, handle, hold.filter(|_| self.takes_names()), None, step);
        if request.since() <= self.version { self.tell(&request, departure).unwrap_or(0) } else { 0 }
    }

    /// Whether a step can say which hold it is for.
    pub fn takes_names(&self) -> bool {
        self.version >= ProtocolVersion::V8
    }

    /// Sends one of any size, and returns its length.
    pub fn tell(&self, request: &Request<impl Step>, departure: Departure) -> Result<usize, FrameError> {
        let frame = frame::encode(frame::ONE_WAY, request)?;
        self.write(&frame, departure, &|| false);
        Ok(frame.len())
    }

    fn write(&self, frames: &[u8], departure: Departure, is_replaced: &dyn Fn() -> bool) {
        if let Err(error) = self.wire.write(frames, departure, is_replaced) {
            self.fail(&error.to_string());
        }
    }

    /// Waits for a response until `until`, or up to one read's slice longer.
    pub fn receive(&self, id: u32, until: Instant) -> Result<Option<Frame<Response>>, String> {
        self.receive_by(id, until, false)
    }

    /// The same. If it `is_punctual` it waits no longer, at the price of one more system call.
    pub fn receive_by(
        &self,
        id: u32,
        until: Instant,
        is_punctual: bool,
    ) -> Result<Option<Frame<Response>>, String> {
        let is_punctual = is_punctual || self.is_always_punctual.load(Ordering::Relaxed);
        self.wait_for(id, until, is_punctual, |state| state.take(id))
    }

    /// Has another thread read the socket until a response has come, which is left for its caller. That may be busy for a
    /// long time, or lose interest, and a server would not wait for ever to send a large one.
    pub fn read_in_background(self: &Arc<Self>, id: u32) {
        let mut state = lock(&self.state);
        if state.calls.get(&id).is_none_or(|slot| slot.response.is_some()) || !state.awaited.insert(id) {
            return;
        }
        drop(state);
        let link = self.clone();
        // Without the thread, the caller reads it when it wants it.
        _ = background::spawn(move || {
            let own = link.expect();
            _ = link.wait_for(own, Instant::now() + RECONNECT_AFTER, false, |it| {
                (!it.awaited.contains(&id)).then_some(())
            });
            link.forget(own);
            lock(&link.state).awaited.remove(&id);
        });
    }

    /// Reads the socket, or sleeps in the place of call `id` while another thread does, until `found` has a result.
    fn wait_for<T>(
        &self,
        id: u32,
        until: Instant,
        is_punctual: bool,
        found: impl Fn(&mut State) -> Option<T>,
    ) -> Result<Option<T>, String> {
        let mut state = lock(&self.state);
        let result = loop {
            if let Some(found) = found(&mut state) {
                break Ok(Some(found));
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
                if is_punctual && !self.wire.fills_within(left) {
                    state = lock(&self.state);
                    state.decoder = Some(decoder);
                    continue;
                }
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

    /// Probes the server if that is due, for a call that was `sent` and is still waiting. Says why it seems unwell, if it does.
    pub fn look_after(&self, database: Option<DatabaseId>, sent: Instant) -> Option<String> {
        let (mut state, now) = (lock(&self.state), Instant::now());
        let (group, silence) =
            (database.map(|id| Locator::default().group_of(id)), state.health.silence(now));
        let probe = state.health.wants_probe(sent, now).then(|| state.new_id());
        probe.inspect(|id| state.health.note_probe(*id, group, now));
        drop(state);
        if let Some(id) = probe {
            self.send(id, &<Request>::Probe(database)).expect("a probe fits in a frame");
        } else if silence > RECONNECT_AFTER && self.wire.is_empty() {
            self.fail("the server does not answer");
        }
        self.suspicion(group)
    }

    /// Why the server seems unwell, if it does. It is an owner if there is a `group`.
    pub fn suspicion(&self, group: Option<u16>) -> Option<String> {
        let (state, now) = (lock(&self.state), Instant::now());
        // It may be this process that is late.
        if state.health.is_silent(group.is_some(), now) && self.wire.is_empty() {
            return Some(format!("{} does not answer", self.address));
        }
        state.health.ailment(group?, now).map(String::from)
    }

    /// How long the server has said nothing at all since it was probed.
    pub fn silence(&self) -> Duration {
        lock(&self.state).health.silence(Instant::now())
    }

    /// Notes whether an owner can renew its lease in a group, or why not.
    pub fn note_fitness(&self, group: u16, fitness: Result<(), String>) {
        let health = &mut lock(&self.state).health;
        match fitness {
            Ok(()) => health.note_recovery(group),
            Err(reason) => health.note_ailment(group, reason, Instant::now()),
        }
    }

    /// See [`Health::note_overload`].
    pub fn note_overload(&self, absence: Duration) {
        lock(&self.state).health.note_overload(absence, Instant::now());
    }

    /// See [`Health::may_inquire`].
    pub fn may_inquire(&self) -> bool {
        lock(&self.state).health.may_inquire(Instant::now())
    }

    pub fn note_verdict(&self, is_replaced: bool) {
        lock(&self.state).health.note_verdict(is_replaced, Instant::now());
    }

    /// Shows an owner that answers that it is reached, while this thread waits for another server.
    pub fn keep_in_touch(&self, database: DatabaseId) {
        self.read_pending();
        if lock(&self.state).health.wants_touch(Instant::now()) {
            self.tell_all([Request::Probe(Some(database))].into_iter());
        }
    }

    /// When it was last used, unless a call is under way.
    pub fn idle_since(&self) -> Option<Instant> {
        let state = lock(&self.state);
        state.calls.is_empty().then_some(state.health.heard)
    }

    /// Has later requests take a new link. Those that are under way still get their responses.
    pub fn retire(&self) {
        self.broken.store(true, Ordering::Relaxed);
    }

    /// The same, if the server will soon close this one for its token.
    pub fn retire_if_denied(&self) {
        if lock(&self.state).is_denied {
            self.retire();
        }
    }

    /// The same, if it was left unanswered. After a partition it would carry nothing for as long again as that has lasted.
    pub fn retire_if_stalled(&self) {
        let has_stalled = || {
            let state = lock(&self.state);
            state.calls.is_empty() && state.health.has_stalled(Instant::now())
        };
        if has_stalled() {
            self.read_pending();
            has_stalled().then(|| self.retire());
        }
    }

    /// The same, if it has shown an earlier edition of the token. Says whether it has.
    pub fn retire_if_older(&self, token: u64) -> bool {
        (self.token < token).then(|| self.retire()).is_some()
    }

    /// Breaks the link, and tells everyone who waits on it.
    pub fn fail(&self, reason: &str) {
        self.broken.store(true, Ordering::Relaxed);
        self.wire.close();
        let mut state = lock(&self.state);
        state.failure.get_or_insert_with(|| format!("the connection to {} broke: {reason}", self.address));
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
            state.health.hear(Instant::now());
        }
        state.decoder = Some(decoder);
        state
    }

    fn deliver(&self, decoder: &mut Decoder) -> Result<(), FrameError> {
        while let Some(frame) = decoder.frame::<Response>()? {
            if let (frame::ONE_WAY, Ok(Answer::Relays(database, list))) = (frame.id, &frame.message) {
                lock(&self.state).relay_lists.insert(*database, list.clone());
                self.has_relay_lists.store(true, Ordering::Relaxed);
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
    fn new_id(&mut self) -> u32 {
        self.last_id = self.last_id.checked_add(1).unwrap_or(frame::ONE_WAY + 1);
        self.last_id
    }

    /// Keeps a response for its caller, and returns the thread to wake.
    fn put(&mut self, frame: Frame<Response>) -> Option<Thread> {
        match (frame.id, &frame.message) {
            (frame::ONE_WAY, Err(Refusal::Denied(_))) => self.is_denied = true,
            (frame::ONE_WAY, Ok(Answer::Stopwatch(reading))) => {
                self.stopwatch = Some((*reading, Instant::now()))
            }
            (frame::ONE_WAY, _) | (_, Err(_)) => {}
            (_, Ok(_)) => self.is_denied = false,
        }
        self.awaited.remove(&frame.id);
        let Some(slot) = self.calls.get_mut(&frame.id) else {
            self.health.note_response(frame.id, frame.message, Instant::now());
            return None;
        };
        slot.response = Some(frame);
        slot.sleeper.take()
    }

    fn take(&mut self, id: u32) -> Option<Frame<Response>> {
        self.calls.get_mut(&id)?.response.take()
    }
}
