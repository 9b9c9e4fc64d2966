//! One attachment to an owner: what has been sent up, and what the owner's messages mean for that.
//!
//! It never sends a request twice. When it ends, those that are under way are abandoned, and their clients find out for
//! themselves what became of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use pagefold_format::Version;
use pagefold_history::{Commit, Origin, Versions};
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::passage::OpenEntry;
use pagefold_protocol::transaction::AbortReason;
use pagefold_protocol::trunk::{self, Attachment, ClientNo, Precheck, StopwatchOffset, Up, Vouch};
use pagefold_protocol::{ProtocolVersion, Refusal, Request, Response, Token, frame, transaction};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::Client;
use super::batches::Batches;
use super::forwarding::Kept;
use super::vouched::Vouched;
use crate::access::caller::{Caller, PeerId};
use crate::access::overload::{Backlog, DatabaseQuota, WorkPermit};
use crate::metrics::counters::RELAYED_SNAPSHOTS;
use crate::reader::Reader;
use crate::request::Read;
use crate::request::expiry;
use crate::request::reply::{Peer, Reply};
use crate::served::Served;

/// After this long without an answer, new transactions are sent elsewhere and the owner's lease is watched. A client waits as long.
pub const SILENCE: Duration = Duration::from_millis(120);
/// A relay that takes longer to read an answer's pages may be cut off from the pack store, which the owner need not be.
const READ_LIMIT: Duration = Duration::from_secs(2);
/// The owner's word that writers work side by side is used for this long. It is only advice.
const ENTRY_LASTS: Duration = Duration::from_millis(20);
/// The task that hears the owner begins so many readers itself. It leaves more to others, since the log comes first.
const READERS_AT_ONCE: usize = 16;

pub struct Uplink {
    pub served: Arc<Served>,
    /// Its part in the server's backlog.
    pub share: Arc<DatabaseQuota>,
    pub(super) began: Instant,
    is_attached: Arc<AtomicBool>,
    /// The head as it ended.
    last_pushed: OnceLock<Commit>,
    is_silent: AtomicBool,
    /// As the owner has last said.
    pub(super) wants_pages: AtomicBool,
    trunk: Arc<dyn Peer>,
    state: Mutex<State>,
    /// A batch waits for its time.
    knock: Notify,
}

struct State {
    batches: Batches<HeldRead>,
    /// What the timer for the next batch is set to.
    alarm: Option<Instant>,
    forwarded: BTreeMap<u32, Forwarded>,
    last_id: u32,
    clients: BTreeMap<ClientNo, Weak<Client>>,
    last_client: ClientNo,
    offset: StopwatchOffset,
    /// That of the last vouch, and when it came.
    entry: Option<(Instant, Arc<OpenEntry>)>,
}

/// A read that waits for the owner's word.
pub struct HeldRead {
    pub caller: Caller,
    pub read: Read,
    pub reply: Reply,
}

/// A request that is with the owner.
pub struct Forwarded {
    pub client: Arc<Client>,
    pub kept: Kept,
    pub reply: Reply,
}

impl Uplink {
    /// `versions` must move only by this trunk's messages, until [`Self::end`].
    pub(super) fn new(
        attachment: Attachment,
        versions: Arc<Versions>,
        trunk: Arc<dyn Peer>,
        backlog: &Arc<Backlog>,
    ) -> Arc<Self> {
        let Attachment { listing, origins, epoch, stopwatch, .. } = attachment;
        let origins = origins.into_iter().map(|(name, last, time)| Origin { name, last, time }).collect();
        let is_attached = Arc::new(AtomicBool::new(true));
        let reader = Reader::new(versions, Vouched { epoch, is_attached: is_attached.clone() });
        let state = State {
            batches: Batches::new(Instant::now()),
            alarm: None,
            forwarded: BTreeMap::new(),
            last_id: frame::ONE_WAY,
            clients: BTreeMap::new(),
            last_client: ClientNo(0),
            offset: StopwatchOffset { owners: stopwatch, own: expiry::reading() },
            entry: None,
        };
        Arc::new(Self {
            share: DatabaseQuota::of(backlog, listing.id),
            served: Served::with_read_limit(listing, origins, reader, Some(READ_LIMIT)),
            began: Instant::now(),
            is_attached,
            last_pushed: OnceLock::new(),
            is_silent: false.into(),
            wants_pages: false.into(),
            trunk,
            state: state.into(),
            knock: Notify::new(),
        })
    }

    /// Fails unless the owner answers.
    pub fn check_heard(&self) -> Result<(), Refusal> {
        (!self.is_silent.load(SeqCst)).then_some(()).ok_or(Refusal::Detached).and(self.check_attached())
    }

    fn check_attached(&self) -> Result<(), Refusal> {
        self.is_attached.load(SeqCst).then_some(()).ok_or(Refusal::Detached)
    }

    /// Whether a version's pages can be read here, with no word from the owner. Once it has ended, its versions follow the
    /// commit store, which may have been put back from a copy and have gone on with another history.
    pub(super) fn has(&self, version: Option<Version>) -> bool {
        let reader = &self.served.reader;
        let Some(last) = self.last_pushed.get() else { return reader.check_known(version).is_ok() };
        let found = reader.versions().commit(last.version).now_or_never().and_then(Result::ok);
        version <= Some(last.version) && found == Some(*last)
    }

    /// Has the owner make a session for a client's connection.
    pub fn open_client(
        self: &Arc<Self>,
        peer: PeerId,
        version: ProtocolVersion,
        process: Option<ProcessId>,
        token: Option<Token>,
    ) -> Arc<Client> {
        let mut state = self.state.lock();
        state.last_client.0 += 1;
        let client = Arc::new(Client::new(self.clone(), state.last_client, peer));
        state.clients.insert(client.number, Arc::downgrade(&client));
        drop(state);
        self.tell(&Up::Open { client: client.number, version, process, token });
        client
    }

    pub(super) fn close_client(&self, client: ClientNo) {
        let mut state = self.state.lock();
        state.clients.remove(&client);
        let abandoned = Vec::from_iter(state.forwarded.extract_if(.., |_, it| it.client.number == client));
        drop(state);
        abandoned.iter().filter_map(|(_, it)| it.renunciation()).for_each(|message| self.tell(&message));
        self.tell(&Up::Close(client));
    }

    pub(super) fn offset(&self) -> StopwatchOffset {
        self.state.lock().offset
    }

    /// What lets a statement that wants only pages be answered here.
    pub(super) fn open_entry(&self) -> Option<Arc<OpenEntry>> {
        let (came, entry) = self.state.lock().entry.clone()?;
        (came.elapsed() < ENTRY_LASTS && self.check_heard().is_ok()).then_some(entry)
    }

    /// Sends a message that gets no answer.
    pub(super) fn tell(&self, message: &Up) {
        use transaction::Request::{Heartbeat, Renew, Report, ReportCosts};
        let can_wait = match message {
            Up::Passage(..) | Up::Progress(_) | Up::Warm(_) | Up::Open { .. } => true,
            Up::Request { request: Request::Transaction(.., step) | Request::Noted(.., step), .. } => {
                matches!(step, Heartbeat | Renew | Report(_) | ReportCosts(_))
            }
            _ => false,
        };
        let mut state = self.state.lock();
        if self.is_attached.load(SeqCst)
            && let Ok(frame) = frame::encode(frame::ONE_WAY, message)
        {
            match can_wait {
                true => state.batches.push_at_leisure(&frame, Instant::now()),
                false => state.batches.push(&frame),
            }
            self.send_if_due(state);
        }
    }

    /// The same for a client's notice.
    pub(super) fn notify(&self, client: ClientNo, request: Request) {
        self.tell(&Up::Request { client, id: frame::ONE_WAY, request, precheck: None });
    }

    /// Sends a request, once. While the owner is silent, only a transaction that has something to lose elsewhere waits for it here.
    pub(super) fn forward(&self, request: Request, precheck: Option<Precheck>, forwarded: Forwarded) {
        let mut state = self.state.lock();
        let is_open = state.clients.contains_key(&forwarded.client.number);
        let heard = if forwarded.kept.begins() { self.check_heard() } else { self.check_attached() };
        if let Err(refusal) = heard.and(is_open.then_some(()).ok_or(Refusal::NotOwner)) {
            drop(state);
            return forwarded.reply.refuse(refusal);
        }
        let (client, id) = (forwarded.client.number, state.new_id());
        match frame::encode(frame::ONE_WAY, &Up::Request { client, id, request, precheck }) {
            Ok(frame) if matches!(forwarded.kept, Kept::Commit(..)) => state.batches.push_commit(&frame),
            Ok(frame) => state.batches.push(&frame),
            Err(error) => return forwarded.reply.refuse(Refusal::Invalid(error.to_string())),
        }
        state.forwarded.insert(id, forwarded);
        self.send_if_due(state);
    }

    /// Has a read wait for the answer to a question that has yet to leave.
    pub(super) fn hold(&self, held: HeldRead, unsettled: Option<ClientNo>) {
        let mut state = self.state.lock();
        if let Err(refusal) = self.check_heard() {
            drop(state);
            return held.reply.refuse(refusal);
        }
        state.batches.hold(held, unsettled);
        self.send_if_due(state);
    }

    /// Sends on this thread, since waking another would take longer. The lock keeps batches in their order.
    fn send_if_due(&self, mut state: MutexGuard<State>) {
        if let Some(batch) = state.batches.take(Instant::now()) {
            self.trunk.send(&batch);
        } else if let Some(due) =
            state.batches.due().filter(|due| state.alarm.is_none_or(|alarm| *due < alarm))
        {
            state.alarm = Some(due);
            self.knock.notify_one();
        }
    }

    /// Sends the batches that have had to wait for their time, until it is cancelled.
    pub(super) async fn keep_sending(&self) -> std::convert::Infallible {
        loop {
            let alarm = self.state.lock().alarm;
            tokio::select! {
                biased;
                () = self.knock.notified() => continue,
                Some(()) = OptionFuture::from(alarm.map(sleep_until)) => {}
            }
            let mut state = self.state.lock();
            state.alarm = None;
            self.send_if_due(state);
        }
    }

    /// Call it every `period`. It returns for how long the owner has left a question unanswered.
    pub(super) fn tick(&self, period: Duration) -> Duration {
        let mut state = self.state.lock();
        let waited = state.batches.tick(Instant::now(), period);
        self.is_silent.store(waited >= SILENCE, SeqCst);
        let readers = if waited >= SILENCE { state.batches.give_up_readers() } else { Vec::new() };
        self.send_if_due(state);
        refuse(readers, Refusal::Detached);
        waited
    }

    /// Takes the answer to the oldest question. All that came before it must have been applied.
    pub(super) fn hear_vouch(&self, mut vouch: Result<Vouch, Refusal>) -> Result<(), &'static str> {
        let mut state = self.state.lock();
        let mut readers = state.batches.answer().ok_or("the owner has answered no question")?;
        state.entry =
            vouch.as_mut().ok().and_then(|it| it.entry.take()).map(|it| (Instant::now(), it.into()));
        if let Ok(Vouch { gap, stopwatch, wants_pages, .. }) = vouch {
            self.wants_pages.store(wants_pages, SeqCst);
            state.batches.gap = gap;
            state.offset = StopwatchOffset { owners: stopwatch, own: expiry::reading() };
        }
        self.is_silent.store(false, SeqCst);
        self.send_if_due(state);
        match vouch {
            Ok(Vouch { head, .. }) if self.served.reader.check_known(head).is_err() => {
                refuse(readers, Refusal::Detached);
                return Err("the owner has vouched for a commit that it has not pushed");
            }
            Ok(_) => {
                while readers.len() > READERS_AT_ONCE {
                    let (served, last) =
                        (self.served.clone(), readers.split_off(readers.len() - READERS_AT_ONCE));
                    tokio::spawn(async move { begin(&served, last) });
                }
                begin(&self.served, readers);
            }
            Err(refusal) => refuse(readers, for_client(refusal)),
        }
        Ok(())
    }

    pub(super) fn hear_decision(&self, id: u32, decision: trunk::Decision) {
        let forwarded = self.state.lock().forwarded.remove(&id);
        if let Some(Forwarded { client, kept, reply }) = forwarded {
            client.complete(kept, decision, reply);
        }
    }

    pub(super) fn hear_answer(&self, id: u32, response: Response) {
        let forwarded = self.state.lock().forwarded.remove(&id);
        if let Some(Forwarded { client, kept, reply }) = forwarded {
            client.answer(kept, response, reply);
        }
    }

    /// The client is served no more until it has compared again, and so shown the owner its token.
    pub(super) fn hear_expelled(&self, client: ClientNo) {
        let client = self.state.lock().clients.get(&client).and_then(Weak::upgrade);
        client.inspect(|client| client.close());
    }

    /// From now on it serves only pages.
    pub(super) fn end(&self) {
        let mut state = self.state.lock();
        self.is_attached.store(false, SeqCst);
        self.last_pushed.get_or_init(|| self.served.reader.versions().head());
        let (readers, abandoned) = (state.batches.give_up_readers(), std::mem::take(&mut state.forwarded));
        // If the trunk still works, as when the relay is dismissed.
        for message in abandoned.values().filter_map(Forwarded::renunciation) {
            self.trunk.send(&frame::encode(frame::ONE_WAY, &message).expect("it fits in a frame"));
        }
        drop(state);
        refuse(readers, Refusal::Detached);
        Reply::refuse_all(abandoned.into_values().map(|it| it.reply).collect(), Refusal::Abandoned);
    }
}

impl Forwarded {
    /// What gives back a reservation that may have been granted, and of which its client will now never hear. It would
    /// otherwise keep all writers out for seconds, that client too.
    fn renunciation(&self) -> Option<Up> {
        let Kept::NewReservation(handle) = self.kept else { return None };
        (!self.client.has_reservation(handle)).then_some(Up::Lose(
            self.client.number,
            handle,
            AbortReason::NoTurn,
        ))
    }
}

impl State {
    /// A writer can wait for a lock while billions of other requests pass.
    fn new_id(&mut self) -> u32 {
        loop {
            self.last_id = self.last_id.wrapping_add(1);
            if self.last_id != frame::ONE_WAY && !self.forwarded.contains_key(&self.last_id) {
                return self.last_id;
            }
        }
    }
}

/// Answers reads that the owner has vouched for.
fn begin(served: &Arc<Served>, readers: Vec<HeldRead>) {
    for HeldRead { caller, read, mut reply } in readers {
        reply.permit.iter_mut().for_each(WorkPermit::resume);
        RELAYED_SNAPSHOTS.inc_by(matches!(read, Read::Begin { .. }).into());
        match served.reader.check_known(read.known()) {
            Ok(()) => served.read(caller, read, reply),
            Err(behind) => reply.refuse(for_client(behind)),
        }
    }
}

fn refuse(readers: Vec<HeldRead>, refusal: Refusal) {
    Reply::refuse_all(readers.into_iter().map(|held| held.reply).collect(), refusal);
}

/// A client would blame this server for what ails the owner.
pub fn for_client(refusal: Refusal) -> Refusal {
    if let Refusal::Ailing(_) = refusal { Refusal::Detached } else { refusal }
}
