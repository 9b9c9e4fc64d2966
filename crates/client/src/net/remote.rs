//! One connection's line to its database's owner.

use std::cell::Cell;
use std::sync::{Arc, Weak};
use std::task::{Poll, ready};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Label, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::transaction::{HeldLock, SURELY_HELD};
use pagefold_protocol::{
    Answer, Change, Crowding, Handle, Name, ProtocolVersion, Refusal, Request, Response, frame, transaction,
};

use super::background;
use super::call::{Call, Progress};
use super::gate::{Cause, Place};
use super::heartbeat::{Beat, KeptLock};
use super::link::Link;
use super::names::WhileStuck;
use super::outage::Try;
use super::route::{Inquiry, Route};
use super::slow::SlowRequest;
use super::{Deadline, Lineage, Network, SLICE};
use crate::Error;

/// What a line has carried.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub round_trips: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// How a request ended, sorted by what the caller should do.
pub enum Outcome<A = transaction::Answer> {
    Answered(A),
    /// It had no effect, and may be sent again.
    Again(Retry),
    /// It may have had its effect, or may yet.
    Lost(String),
    /// It had no effect, and sending it again will not help.
    Failed(Error),
}

/// Why a request that had no effect may do better if it is sent again.
#[derive(Debug, PartialEq, Eq)]
pub enum Retry {
    /// The tenant's other requests have its share of the server's memory.
    NoRoom,
    /// The server has more work than it can do, and would not have the request again before this long.
    Crowded(Crowding, Duration),
    /// The owner is moving, is unwell, or lacks one of its stores. This says which, in words.
    Outage(String),
    /// A change must give this count of its name.
    Recount(u64),
}

impl Retry {
    /// Pauses before the next try, or fails if there is to be none. It is for a caller with no better way to wait.
    pub fn wait(self, deadline: &mut Deadline) -> Result<(), Error> {
        match self {
            Self::Crowded(..) => Err(self.busy()),
            Self::NoRoom | Self::Outage(_) | Self::Recount(_) => deadline.retry(&self.words()),
        }
    }

    /// The error for a writer whose busy handler has given up.
    pub fn busy(self) -> Error {
        Error::Busy(self.words())
    }

    fn words(self) -> String {
        match self {
            Self::NoRoom => Refusal::NoRoom.to_string(),
            Self::Crowded(why, _) => why.to_string(),
            Self::Outage(words) => words,
            Self::Recount(due) => Refusal::Recount(due).to_string(),
        }
    }
}

/// What keeps a new transaction from its owner, where that is more than a failover.
pub enum Hindrance {
    /// The database has not served for seconds. This says why.
    Stuck(String),
    /// The transaction waits in this process, since the owner is overloaded.
    Overload { is_lasting: bool },
}

/// Sends requests to whoever owns one database.
pub struct Remote {
    pub traffic: Traffic,
    /// What its commits are to keep.
    pub note: Option<Label>,
    network: Arc<Network>,
    route: Arc<Route>,
    handle: Handle,
    /// The version that the open transaction reads.
    snapshot: Option<Version>,
    reservation: Reservation,
    /// What to claim that by, and the link over which the owner last heard of it from this thread.
    claim: Option<(HeldLock, Weak<Link>)>,
    /// Whether its last request met an outage, so that the next has to wait its turn.
    has_met_outage: bool,
    /// The place at the gate of a transaction that is beginning, and why it still waits there.
    place: Option<(Place, Option<Cause>)>,
    slow_read: Option<SlowRequest>,
    /// Whether reads of pages were known to be stuck when the transaction began, and whether its own request is too.
    began_amid_stuck_reads: bool,
    is_read_stuck: bool,
}

/// Called now and then during a wait, which an error ends.
type Meanwhile<'a> = &'a mut dyn FnMut(&mut Remote, &Deadline) -> Result<(), Error>;

/// What rests on the connection's reservation.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reservation {
    /// It has none, and has asked for none.
    None,
    /// The same, but the owner is told that the process is alive.
    OnlyHeartbeat,
    /// The heartbeat keeps it.
    KeptAlive,
    /// That, and the application has had rows whose commit is still to be made.
    Owed,
}

/// How long a commit that is owed waits between its tries, once it has tried for the usual time.
const OWED_PAUSE: Duration = Duration::from_millis(100);
/// If so many answers in a row are slow, then it is the owner that is, and this process is being heard from.
const MOST_CONFIRMATIONS: usize = 3;
const STUCK_READS: &str = "its owner cannot read the pages that it lacks";
/// No server can keep a process away for longer.
const LONGEST_ABSENCE: Duration = Duration::from_secs(2);

impl Remote {
    pub(super) fn new(network: Arc<Network>, route: Arc<Route>, handle: Handle) -> Self {
        Self {
            traffic: Traffic::default(),
            note: None,
            network,
            route,
            handle,
            snapshot: None,
            reservation: Reservation::None,
            claim: None,
            has_met_outage: false,
            place: None,
            slow_read: None,
            began_amid_stuck_reads: false,
            is_read_stuck: false,
        }
    }

    /// Finds a database by name, and does `first` with it, telling it whether the database is known to exist.
    ///
    /// A name is looked up once for each process, which keeps the catalog off the path of applications that
    /// connect for every transaction. If `first` finds that database gone, the name is looked up again.
    pub fn open<T>(
        network: &Arc<Network>,
        name: &Name,
        create: bool,
        first: impl FnMut(Self, bool) -> Result<T, Error>,
    ) -> Result<T, Error> {
        Self::open_unless(network, name, create, &mut |_| Ok(()), first)
    }

    /// The same, unless the look-up is stuck and `while_stuck` fails.
    pub fn open_unless<T>(
        network: &Arc<Network>,
        name: &Name,
        create: bool,
        while_stuck: WhileStuck<'_>,
        mut first: impl FnMut(Self, bool) -> Result<T, Error>,
    ) -> Result<T, Error> {
        network.follow_token_file();
        let line = |route, round_trips| Self {
            traffic: Traffic { round_trips, ..Traffic::default() },
            ..Self::new(network.clone(), route, network.handle())
        };
        let mut look_up =
            |may_recall| network.names.look_up(network, name, (create, may_recall), while_stuck);
        let ((route, is_old), round_trips) = match network.names.known(name) {
            Some(route) => ((route, true), 0),
            None => (look_up(true)?, 1),
        };
        match first(line(route, round_trips), !is_old) {
            Err(Error::NotFound(_)) if is_old => first(line(look_up(false)?.0, 1), true),
            result => result,
        }
    }

    /// A line that finds no database until [`Remote::find_or_create`].
    pub fn unopened(network: &Arc<Network>, name: &Name) -> Self {
        Self::new(network.clone(), Route::unknown(network, name.clone()).into(), network.handle())
    }

    /// A line to the database that has the name now, whatever this process or a server remembers.
    pub fn open_afresh(network: &Arc<Network>, name: &Name) -> Result<Self, Error> {
        let (route, _) = network.names.look_up(network, name, (false, false), &mut |_| Ok(()))?;
        Ok(Self::new(network.clone(), route, network.handle()))
    }

    /// Turns to whichever database has the name now.
    pub fn find_or_create(&mut self, while_stuck: WhileStuck<'_>) -> Result<(), Error> {
        self.traffic.round_trips += 1;
        (self.route, _) =
            self.network.names.look_up(&self.network, &self.route.name, (true, false), while_stuck)?;
        Ok(())
    }

    /// A line to the same database for a forked child.
    pub fn reopen(&self, network: &Arc<Network>) -> Self {
        let lineage = self.lineage().if_lost().unwrap_or_else(|| network.lineage(self.route.id));
        let route = Arc::new(self.route.afresh(network, lineage));
        Self {
            traffic: self.traffic,
            note: self.note.clone(),
            ..Self::new(network.clone(), route, network.handle())
        }
    }

    pub fn is_writable(&self) -> bool {
        self.route.writable
    }

    pub fn database(&self) -> DatabaseId {
        self.route.id
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    pub fn lineage(&self) -> &Lineage {
        &self.route.lineage
    }

    /// What the owner understands. Until it is found, this assumes the least.
    pub fn version(&self) -> ProtocolVersion {
        self.route.current().map_or(ProtocolVersion::OLDEST, |link| link.version)
    }

    /// Sends a request that is safe to repeat until it is answered.
    pub fn ask(&mut self, request: &transaction::Request) -> Result<transaction::Answer, Error> {
        loop {
            match self.ask_until(request, &mut self.network.deadline()) {
                Err(error) => self.wait_out(error)?,
                answer => return answer,
            }
        }
    }

    /// The same for pages. `while_stuck` may end the wait of a transaction that began when reads were known to be stuck.
    pub fn read(
        &mut self,
        request: &transaction::Request,
        while_stuck: WhileStuck<'_>,
    ) -> Result<transaction::Answer, Error> {
        let answer = self.ask_while(request, &mut self.network.deadline(), &mut |this, deadline| {
            this.note_slow_read(deadline);
            if this.is_read_stuck && !this.has_answered() { while_stuck(STUCK_READS) } else { Ok(()) }
        });
        self.end_try();
        answer.or_else(|error| self.wait_out(error).and_then(|()| self.ask(request)))
    }

    /// As [`Remote::ask`], with a deadline of the caller's.
    pub fn ask_until(
        &mut self,
        request: &transaction::Request,
        deadline: &mut Deadline,
    ) -> Result<transaction::Answer, Error> {
        self.ask_while(request, deadline, &mut |_, _| Ok(()))
    }

    fn ask_while(
        &mut self,
        request: &transaction::Request,
        deadline: &mut Deadline,
        meanwhile: Meanwhile<'_>,
    ) -> Result<transaction::Answer, Error> {
        loop {
            let call = self.send(request, deadline);
            match self.finish_while(call, deadline, meanwhile).of_transaction() {
                Outcome::Answered(answer) => return Ok(answer),
                Outcome::Again(retry) => retry.wait(deadline)?,
                Outcome::Lost(reason) => deadline.retry(&reason)?,
                Outcome::Failed(error) => return Err(error),
            }
            meanwhile(self, deadline)?;
        }
    }

    /// Sends a request once, and waits for it until the deadline.
    pub fn ask_once(&mut self, request: &transaction::Request, deadline: &mut Deadline) -> Outcome {
        let call = self.send(request, deadline);
        self.finish(call, deadline).of_transaction()
    }

    /// Finds the owner and sends it a request. After an error nothing was sent.
    pub fn send(&mut self, request: &transaction::Request, deadline: &mut Deadline) -> Result<Call, Error> {
        self.send_any(&self.wrap(request), deadline)
    }

    /// The same, but it waits only a moment. A request that `begins` a transaction goes through the gate, and has to be followed
    /// by [`Remote::end_try`].
    pub fn poll_send(
        &mut self,
        request: &transaction::Request,
        begins: bool,
        deadline: &mut Deadline,
    ) -> Poll<Result<Call, Error>> {
        self.poll_send_any(&self.wrap(request), begins, deadline)
    }

    pub fn end_try(&mut self) {
        (self.place, self.slow_read, self.is_read_stuck) = (None, None, false);
    }

    /// Notes that a request which waits for nothing but pages has no answer yet.
    pub fn note_slow_read(&mut self, deadline: &Deadline) {
        let slow_read = self.slow_read.get_or_insert_with(|| self.route.read_outage.join());
        self.is_read_stuck = slow_read.is_stuck(deadline.spent()) && self.began_amid_stuck_reads;
    }

    /// What the transaction that is beginning is waiting for, if it is more than a failover or other writers.
    pub fn hindrance(&self) -> Option<Hindrance> {
        let stuck = self.route.stuck().or_else(|| self.is_read_stuck.then(|| STUCK_READS.into()));
        stuck.map(Hindrance::Stuck).or(match self.place {
            Some((_, Some(Cause::Overload))) => Some(Hindrance::Overload { is_lasting: false }),
            Some((_, Some(Cause::LastingOverload))) => Some(Hindrance::Overload { is_lasting: true }),
            Some((_, Some(Cause::NewOwner) | None)) | None => None,
        })
    }

    /// Whether a call's wait may be for a failover, and not for other writers.
    pub fn seems_unwell(&self, call: &Call) -> bool {
        call.link.silence() > SLICE / 2 || call.link.suspicion(Some(self.route.group())).is_some()
    }

    /// Whether the process uses a database that a hindrance does not touch.
    pub fn has_work_beyond(&self, hindrance: &Hindrance) -> bool {
        self.network
            .has_work_beyond(self.route.current().filter(|_| matches!(hindrance, Hindrance::Overload { .. })))
    }

    fn wrap<'a>(&self, request: &'a transaction::Request) -> Request<&'a transaction::Request> {
        match self.note.as_ref().filter(|_| request.may_commit()) {
            Some(note) => Request::Noted(self.route.id, self.handle, note.clone(), request),
            None => Request::Transaction(self.route.id, self.handle, request),
        }
    }

    /// Finds out whether the owner has closed the link, or is about to. A commit that was sent over it would have an unknown
    /// outcome.
    pub fn notice_hang_up(&self) {
        if let Some(link) = self.route.current() {
            link.read_pending();
            link.retire_if_denied();
        }
    }

    /// Waits for a request that was sent, until the deadline.
    pub fn answer(&mut self, call: Call, deadline: &mut Deadline) -> Outcome {
        self.finish(Ok(call), deadline).of_transaction()
    }

    /// Waits for at most about `slice`, unless the owner has to be replaced. `None` if the call goes on.
    pub fn wait(&mut self, call: &mut Call, slice: Duration) -> Option<Outcome> {
        self.wait_any(call, slice).map(Outcome::of_transaction)
    }

    /// Sends a request that needs no answer. It is dropped if there is no link to an owner that understands it.
    pub fn tell(&mut self, request: &transaction::Request) {
        self.tell_as(self.handle, request);
    }

    fn tell_as(&mut self, handle: Handle, request: &transaction::Request) {
        let request = Request::Transaction(self.route.id, handle, request);
        if let Some(link) = self.route.current()
            && request.oldest_server() <= link.version
        {
            self.traffic.bytes_sent += link.send(frame::ONE_WAY, &request).unwrap_or(0) as u64;
        }
    }

    /// Has the owner look after the database, with one deadline for finding it and one for the work.
    /// All tries of one command share `count`, by which a server can tell that an earlier one was carried out.
    pub fn manage(
        &mut self,
        request: Manage,
        count: &mut Option<u64>,
        finding: &mut Deadline,
        mut work: Deadline,
    ) -> Outcome<Answer> {
        let (change, mut was_recounted) = (Change::Manage(self.route.id, request), false);
        loop {
            let call = self.send_any(&change.request(*count), finding);
            let outcome = self.finish(call, &mut work);
            let Outcome::Again(Retry::Recount(due)) = outcome else { return outcome };
            *count = Some(due);
            if std::mem::replace(&mut was_recounted, true) {
                return outcome;
            }
        }
    }

    /// Keeps a snapshot pinned in the background, under any owner, until it is replaced or `None`.
    pub fn pin_snapshot(&mut self, snapshot: Option<Version>) {
        self.snapshot = snapshot;
        if let Some(snapshot) = snapshot {
            self.network.open_snapshots.set(self.handle, &self.route, snapshot);
        } else if let Some(pin) = self.network.open_snapshots.end(self.handle) {
            self.tell_as(pin, &transaction::Request::End { blamed: None });
        }
    }

    /// Keeps the connection's reservation in the background, from now until it is told to stop.
    pub fn keep_alive(&mut self) -> Result<(), Error> {
        self.network.heartbeat.start(self.handle, &self.route, Beat::Renewal).map_err(|error| {
            Error::Unavailable(format!("the thread that would keep a lock could not be started: {error}"))
        })?;
        (self.reservation, self.claim) = (Reservation::KeptAlive, None);
        Ok(())
    }

    /// Until the same, watches the owner of the lock that is being kept, and reclaims the lock over any new link. A
    /// predicate lock comes with the request that has got it.
    pub fn keep_reclaiming(&mut self, claim: HeldLock, description: Option<transaction::Request>) {
        let (network, description) = (Arc::downgrade(&self.network), description.map(Arc::new));
        self.network.heartbeat.watch(self.handle, KeptLock { network, claim, description });
        // The link that brought the grant may have been replaced since, so the next request reclaims in any case.
        self.claim = Some((claim, Weak::new()));
    }

    /// Whether it has been granted a lock that it would reclaim, or on which rows rest.
    pub fn is_holder(&self) -> bool {
        self.claim.is_some() || self.has_answered()
    }

    /// Tells that no rows rest on the lock that is being kept.
    pub fn note_insistence(&self) {
        self.network.heartbeat.note_insistence(self.handle);
    }

    /// Sets the time at which the lock that is being kept is left to lapse.
    pub fn renew_until(&self, time: Option<Instant>) {
        self.network.heartbeat.beat_until(self.handle, time);
    }

    /// The holder of a predicate lock is about to commit.
    pub fn note_commit(&self) {
        self.network.heartbeat.note_commit(self.handle);
    }

    /// Whether the owner confirms that lock. One that has no name can't be asked about.
    pub fn has_lock_still(&mut self) -> Result<bool, Error> {
        self.claim.as_ref().map(|(claim, _)| *claim).map_or(Ok(false), |claim| self.has_lock(claim))
    }

    /// Whether a reservation that was granted some time after `asked` is still held. An answer is good only for a moment
    /// from its question, since nothing tells how long it has lain unread.
    pub fn confirm_grant(&mut self, claim: HeldLock, mut asked: Instant) -> Result<bool, Error> {
        for _ in 0..MOST_CONFIRMATIONS {
            if asked.elapsed() < SURELY_HELD {
                break;
            }
            asked = Instant::now();
            // Or it could be confirmed in its last moment.
            self.tell(&transaction::Request::Renew);
            if !self.has_lock(claim)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn has_lock(&mut self, claim: HeldLock) -> Result<bool, Error> {
        Ok(matches!(self.ask(&transaction::Request::Reclaim(claim))?, transaction::Answer::Reserved(true)))
    }

    /// Until the same, tells the owner that the process is alive. If that fails, it is only taken for a frozen one.
    pub fn start_heartbeat(&mut self) {
        if self.reservation == Reservation::None
            && self.network.heartbeat.start(self.handle, &self.route, Beat::Alive).is_ok()
        {
            self.reservation = Reservation::OnlyHeartbeat;
        }
    }

    pub fn stop_keeping_alive(&mut self) {
        self.claim = None;
        if std::mem::replace(&mut self.reservation, Reservation::None) != Reservation::None {
            self.network.heartbeat.stop(self.handle);
        }
    }

    /// Tells that the application has had rows under the reservation, and would not hear if their commit failed.
    pub fn owe_commit(&mut self) {
        if self.reservation == Reservation::KeptAlive {
            self.reservation = Reservation::Owed;
        }
    }

    pub fn has_answered(&self) -> bool {
        self.reservation == Reservation::Owed
    }

    /// Whether a commit is owed, and the owner says that it still keeps the reservation for it. No timeout applies then.
    pub fn is_commit_owed(&mut self) -> bool {
        if !self.has_answered() {
            return false;
        }
        let request = transaction::Request::ConfirmReservation;
        let answer = self.ask_until(&request, &mut self.network.deadline());
        // Only an owner that lives says that it is overloaded.
        matches!(answer, Ok(transaction::Answer::Reserved(true)) | Err(Error::Busy(_)))
    }

    /// Pauses before another try if an error will pass and a commit is owed. Otherwise it fails with that error.
    pub fn wait_out(&mut self, error: Error) -> Result<(), Error> {
        if !matches!(error, Error::Unavailable(_) | Error::Busy(_)) || !self.is_commit_owed() {
            return Err(error);
        }
        thread::sleep(OWED_PAUSE);
        Ok(())
    }

    /// Pins a snapshot at the owner once more, for a [`Remote::pin_snapshot`].
    pub(super) fn renew(network: Arc<Network>, route: Arc<Route>, handle: Handle, snapshot: Version) {
        // The database's other pins wait behind this one, and the next round will try again.
        let (request, mut deadline) =
            (Request::Pin(route.id, handle, snapshot), Deadline::after(Duration::from_secs(1)));
        let mut remote = Self::new(network, route, handle);
        loop {
            let call = remote.send_any(&request, &mut deadline);
            let waited = match remote.finish(call, &mut deadline) {
                Outcome::Answered(_) | Outcome::Failed(_) => return,
                Outcome::Again(retry) => retry.wait(&mut deadline),
                Outcome::Lost(reason) => deadline.retry(&reason),
            };
            if waited.is_err() {
                return;
            }
        }
    }

    fn finish(&mut self, call: Result<Call, Error>, deadline: &mut Deadline) -> Outcome<Answer> {
        self.finish_while(call, deadline, &mut |_, _| Ok(()))
    }

    fn finish_while(
        &mut self,
        call: Result<Call, Error>,
        deadline: &mut Deadline,
        meanwhile: Meanwhile<'_>,
    ) -> Outcome<Answer> {
        let mut call = match call {
            Ok(call) => call,
            Err(error) => return Outcome::Failed(error),
        };
        loop {
            if let Some(outcome) = self.wait_any(&mut call, self.network.timeout) {
                return outcome;
            }
            if deadline.passed() {
                return Outcome::Lost(call.overdue());
            }
            if let Err(error) = meanwhile(self, deadline) {
                return Outcome::Failed(error);
            }
        }
    }

    fn send_any(
        &mut self,
        request: &Request<&transaction::Request>,
        deadline: &mut Deadline,
    ) -> Result<Call, Error> {
        loop {
            if let Poll::Ready(call) = self.poll_send_any(request, false, deadline) {
                return call;
            }
        }
    }

    fn poll_send_any(
        &mut self,
        request: &Request<&transaction::Request>,
        begins: bool,
        deadline: &mut Deadline,
    ) -> Poll<Result<Call, Error>> {
        // A new link in the middle of a transaction would cost it its turn.
        if begins || matches!(request, Request::Manage(..) | Request::Counted(..)) {
            self.network.follow_token_file();
        }
        let link = ready!(match request {
            // A commit's id means the same in every history.
            Request::Transaction(.., transaction::Request::Resolve { .. }) => self.link_with_claim(deadline),
            Request::Manage(_, Manage::Inquire(_)) => self.link_for_snapshot(deadline),
            // It rests on nothing that has been seen, and may be for a database that can't be opened.
            Request::Manage(..) | Request::Counted(..) => self.route.poll_link(&self.network, deadline),
            _ => self.link_for_snapshot(deadline),
        })?;
        if request.oldest_server() > link.version {
            return Poll::Ready(Err(Error::refused(link.too_old(), &self.route.name)));
        }
        if begins {
            self.began_amid_stuck_reads = self.route.read_outage.is_stuck();
            ready!(self.pass_gate(deadline));
        }
        if self.has_met_outage || begins && self.route.outages[0].stuck().is_some() {
            ready!(self.await_turn(&link, deadline))?;
        }
        Poll::Ready(self.send_over(link, request))
    }

    fn pass_gate(&mut self, deadline: &mut Deadline) -> Poll<()> {
        let Some(place) = self.place.take().map(|(place, _)| place).or_else(|| self.route.gate.join()) else {
            return Poll::Ready(());
        };
        // A thread is woken as its turn comes, so it looks up only for the sake of its busy timeout.
        let cause = place.wait((deadline.began().elapsed() / 8).clamp(SLICE / 2, 5 * SLICE)).err();
        self.place = Some((place, cause));
        deadline.skip();
        if cause.is_some() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// In an outage only one of the threads tries again at a time, and that one first sees whether the owner can be replaced.
    fn await_turn(&mut self, link: &Arc<Link>, deadline: &mut Deadline) -> Poll<Result<(), Error>> {
        let [own, group] = &self.route.outages;
        // Nobody else can do a holder's work for it.
        if self.route.inquire(&self.network, link, false) == Inquiry::Over
            && (self.network.heartbeat.keeps_lock(self.handle)
                || own.await_turn(Try::Request) && (!self.has_met_outage || group.await_turn(Try::Request)))
        {
            return Poll::Ready(Ok(()));
        }
        deadline.check(|| own.reason().unwrap_or_default())?;
        Poll::Pending
    }

    fn send_over(
        &mut self,
        link: Arc<Link>,
        request: &Request<&transaction::Request>,
    ) -> Result<Call, Error> {
        // On another thread, since this one has the link's lock, and asking takes that of another link.
        let inquiry = Cell::new(None::<JoinHandle<bool>>);
        let is_replaced = || match inquiry.take() {
            Some(thread) if thread.is_finished() => thread.join().unwrap_or(false),
            running => {
                let (route, network, link) = (self.route.clone(), self.network.clone(), link.clone());
                let ask = move || loop {
                    match route.inquire(&network, &link, true) {
                        Inquiry::UnderWay => {}
                        verdict => return verdict == Inquiry::Replaced,
                    }
                };
                inquiry.set(running.or_else(|| background::spawn(ask).ok()));
                false
            }
        };
        let call = Call::send(link.clone(), Some(self.route.id), request, &is_replaced)?;
        self.traffic.round_trips += 1;
        self.traffic.bytes_sent += call.length as u64;
        Ok(call)
    }

    /// As [`Remote::link_with_claim`], unless the open transaction may be of another history than the owner's.
    fn link_for_snapshot(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        let link = ready!(self.link_with_claim(deadline))?;
        Poll::Ready(
            self.snapshot.map_or(Ok(()), |snapshot| self.lineage().check_snapshot(snapshot)).map(|()| link),
        )
    }

    /// As [`Remote::proven_link`]. Over a new link the reservation is reclaimed first, or the request would wait for it.
    fn link_with_claim(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        let link = ready!(self.proven_link(deadline))?;
        if let Some((claim, last)) = &mut self.claim
            && !std::mem::replace(last, Arc::downgrade(&link)).ptr_eq(last)
        {
            let request = transaction::Request::Reclaim(*claim);
            self.tell(&request);
        }
        Poll::Ready(Ok(link))
    }

    /// The link to the owner, once that has shown that it has what this process has seen of the database.
    fn proven_link(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        self.lineage().check()?;
        let link = ready!(self.route.poll_link(&self.network, deadline))?;
        if self.lineage().unproven(&link).is_none() || self.compare(&link, deadline)? {
            return Poll::Ready(Ok(link));
        }
        self.route.outages[0].note_waiting();
        deadline.check(|| format!("{} is slow to answer", link.address))?;
        Poll::Pending
    }

    /// Goes on with that for a moment, unless another thread does. Says whether it has been shown.
    fn compare(&mut self, link: &Arc<Link>, deadline: &mut Deadline) -> Result<bool, Error> {
        let route = self.route.clone();
        let Some(mut under_way) = route.comparison.take(SLICE) else { return Ok(false) };
        let Some(seen) = route.lineage.unproven(link) else { return Ok(true) };
        let (mut call, seen) = match under_way.take().filter(|(call, _)| Arc::ptr_eq(&call.link, link)) {
            Some(under_way) => under_way,
            None => {
                let request = Request::Compare(route.id, seen.clone());
                // An owner of version 4 can't be asked. It still refuses a client that is ahead of it.
                let can_be_asked = request.oldest_server() <= link.version;
                if !can_be_asked || seen.is_empty() {
                    // Every history has that much, so there is no answer to wait for.
                    let sent = can_be_asked.then(|| link.send(frame::ONE_WAY, &request).ok()).flatten();
                    (self.traffic.bytes_sent, under_way.has_news) =
                        (self.traffic.bytes_sent + sent.unwrap_or(0) as u64, true);
                    return Ok(route.lineage.settle(link, &seen, Comparison::Continues));
                }
                if self.has_met_outage && self.await_turn(link, deadline)?.is_pending() {
                    return Ok(false);
                }
                (self.send_over(link.clone(), &request)?, seen)
            }
        };
        let Some(outcome) = self.wait_any(&mut call, SLICE) else {
            *under_way = Some((call, seen));
            return Ok(false);
        };
        under_way.has_news = true;
        match outcome {
            Outcome::Answered(Answer::Compared(comparison)) => {
                return Ok(route.lineage.settle(link, &seen, comparison));
            }
            Outcome::Answered(_) => Err(Error::unexpected_answer()),
            Outcome::Again(retry) => retry.wait(deadline),
            Outcome::Lost(reason) => deadline.retry(&reason),
            // That was the answer for an earlier caller.
            Outcome::Failed(_) if call.sent < deadline.began() => Ok(()),
            Outcome::Failed(error) => Err(error),
        }
        .map(|()| false)
    }

    fn wait_any(&mut self, call: &mut Call, slice: Duration) -> Option<Outcome<Answer>> {
        let progress = match call.is_inquiring {
            true => Progress::Suspect(self.route.outages[0].reason().unwrap_or_else(|| call.overdue())),
            false => call.wait(slice),
        };
        let outcome = match progress {
            Progress::Responded(frame) => {
                self.traffic.bytes_received += frame.length as u64;
                self.take_response(frame.message, &call.link)
            }
            Progress::Waiting => return None,
            Progress::Broken(reason) => Outcome::Lost(reason),
            // One that was retired for its token may still answer, and no other would. One that has failed says so next.
            Progress::Suspect(_) if call.link.is_broken() => {
                call.is_inquiring = false;
                return None;
            }
            Progress::Suspect(reason) => {
                self.route.outages.iter().for_each(|outage| outage.note_reason(&reason));
                let inquiry = self.route.inquire(&self.network, &call.link, false);
                call.is_inquiring = inquiry == Inquiry::UnderWay;
                // It may have answered meanwhile, which spares a commit the question of what became of it.
                if inquiry != Inquiry::Replaced || call.has_response() {
                    return None;
                }
                Outcome::Lost(reason)
            }
        };
        self.has_met_outage = false;
        if let Outcome::Again(Retry::Outage(reason)) | Outcome::Lost(reason) = &outcome {
            self.has_met_outage = true;
            self.route.outages.iter().for_each(|outage| outage.note_failure(Try::Request, reason));
        }
        Some(outcome)
    }

    fn take_response(&mut self, response: Response, link: &Arc<Link>) -> Outcome<Answer> {
        match response {
            Ok(Answer::Transaction(answer)) if !self.lineage().accept(link, answer.snapshot()) => {
                Outcome::Lost(Refusal::NotOwner.to_string())
            }
            Ok(answer) => {
                // An owner that has lost its store can still give pages, but no snapshot.
                if self.has_met_outage
                    || matches!(&answer, Answer::Transaction(it) if it.snapshot().is_some())
                {
                    self.note_service(link);
                }
                self.place
                    .take_if(|(_, cause)| cause.is_none())
                    .into_iter()
                    .for_each(|(it, _)| it.note_answer());
                Outcome::Answered(answer)
            }
            Err(Refusal::NoRoom) => Outcome::Again(Retry::NoRoom),
            Err(Refusal::Overloaded) => {
                self.take_response(Err(Refusal::Crowded(Crowding::Requests, Duration::ZERO)), link)
            }
            Err(Refusal::Crowded(why, after)) => {
                let after = after.min(LONGEST_ABSENCE);
                self.note_service(link);
                if why == Crowding::Requests {
                    self.route.gate.note_refusal(after);
                }
                Outcome::Again(Retry::Crowded(why, after))
            }
            Err(Refusal::Recount(due)) => Outcome::Again(Retry::Recount(due)),
            Err(Refusal::Later(reason)) => Outcome::Again(Retry::Outage(reason)),
            Err(refusal @ Refusal::AwaitingHolder) => {
                self.route.outages.iter().for_each(|outage| outage.note_progress());
                Outcome::Again(Retry::Outage(refusal.to_string()))
            }
            Err(Refusal::Ailing(reason)) => {
                link.note_fitness(self.route.group(), Err(reason.clone()));
                Outcome::Again(Retry::Outage(reason))
            }
            Err(refusal @ Refusal::NotOwner) => {
                self.lineage().doubt(link);
                self.route.disown(link);
                Outcome::Again(Retry::Outage(refusal.to_string()))
            }
            Err(refusal @ Refusal::Abandoned) => Outcome::Lost(refusal.to_string()),
            Err(Refusal::Denied(reason)) if self.network.has_newer_token_than(link) => {
                Outcome::Again(Retry::Outage(reason))
            }
            Err(refusal) => {
                if refusal == Refusal::NoDatabase {
                    self.network.names.forget(&self.route);
                }
                Outcome::Failed(Error::refused(refusal, &self.route.name))
            }
        }
    }

    fn note_service(&self, link: &Link) {
        if self.route.outages.iter().any(|outage| outage.is_on()) {
            link.note_fitness(self.route.group(), Ok(()));
            self.route.outages.iter().for_each(|outage| outage.end());
        }
    }
}

impl Outcome<Answer> {
    fn of_transaction(self) -> Outcome {
        match self {
            Self::Answered(Answer::Transaction(answer)) => Outcome::Answered(answer),
            Self::Answered(_) => Outcome::Lost(Error::unexpected_answer().to_string()),
            Self::Again(retry) => Outcome::Again(retry),
            Self::Lost(reason) => Outcome::Lost(reason),
            Self::Failed(error) => Outcome::Failed(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use pagefold_protocol::admin::Destination;

    use super::*;
    use crate::Settings;
    use crate::net::Credentials;
    use crate::net::meeting::welcome;

    /// The address of a server that sends `greeting`, and has one response to everything, or none.
    fn serve(greeting: Vec<u8>, response: Option<Response>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            let ((mut socket, _), mut decoder) = (listener.accept().unwrap(), frame::Decoder::default());
            socket.write_all(&greeting).unwrap();
            while let Ok(count @ 1..) = socket.read(decoder.space()) {
                decoder.filled(count);
                while let Some(request) = decoder.frame::<Request>().unwrap() {
                    if let Some(response) = &response {
                        let _ = socket.write_all(&frame::encode(request.id, response).unwrap());
                    }
                }
            }
        });
        address
    }

    /// A line to the first of some servers.
    fn line_among(servers: Vec<String>) -> Remote {
        let owner = servers[0].clone();
        let credentials = Credentials::new(&Settings::new(&owner)).unwrap();
        let network = Network::new(servers, credentials, Duration::from_secs(120));
        let route =
            Route::new(&network, "shop".parse().unwrap(), DatabaseId(1), true, Destination::Owner(owner));
        Remote::new(network.clone(), Arc::new(route), network.handle())
    }

    /// A line to an owner that sends `greeting`, and answers `Done` to everything.
    fn line_to(greeting: &[u8]) -> Remote {
        line_among(vec![serve(greeting.into(), Some(Ok(Answer::Done)))])
    }

    #[test]
    fn a_slow_owner_is_waited_for_while_its_link_lasts_if_the_token_has_ended() {
        let denial: Response = Err(Refusal::Denied("the token has expired".into()));
        let warning = [&welcome()[..], &frame::encode(frame::ONE_WAY, &denial).unwrap()].concat();
        let wait = |greeting: &[u8]| {
            let other = serve(welcome(), Some(denial.clone()));
            let mut remote = line_among(vec![serve(greeting.into(), None), other]);
            let mut deadline = remote.network.deadline();
            let mut call = remote.send(&transaction::Request::Renew, &mut deadline).unwrap();
            loop {
                match remote.wait(&mut call, Duration::from_millis(10)) {
                    None => remote.notice_hang_up(),
                    Some(Outcome::Lost(why)) => return assert!(why.contains("lost the connection"), "{why}"),
                    Some(_) => panic!("the owner has not answered"),
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| wait(&welcome()));
            wait(&warning);
        });
    }

    #[test]
    fn a_new_request_is_sent_only_to_an_owner_that_understands_it() {
        let send = |remote: &mut Remote, request: Request<&transaction::Request>| {
            remote.send_any(&request, &mut remote.network.deadline()).map(drop)
        };
        let (mut old, mut new) = (line_to(&greeting_of(ProtocolVersion::V4)), line_to(&welcome()));
        let compare = || Request::Compare(DatabaseId(1), Vec::new());
        assert!(send(&mut old, compare()).unwrap_err().to_string().contains("older release"));
        assert_eq!(send(&mut old, Request::Probe(None)), Ok(()));
        assert_eq!(send(&mut new, compare()), Ok(()));
        assert_eq!([old.version(), new.version()], [ProtocolVersion::V4, ProtocolVersion::CURRENT]);
    }

    #[test]
    fn no_link_is_made_to_a_server_before_version_4() {
        let unnamed = [&frame::MAGIC[..], &frame::encode(1, &Response::Ok(Answer::Done)).unwrap()].concat();
        for greeting in [unnamed, greeting_of(ProtocolVersion::V3)] {
            let network = line_to(&greeting).network;
            let asked = network.ask_at(&network.any_server(), &Request::Probe(None), &mut network.deadline());
            assert!(asked.is_err_and(|why| why.ends_with("version 4; upgrade it")));
        }
    }

    fn greeting_of(version: ProtocolVersion) -> Vec<u8> {
        [frame::GREETING.split_last().unwrap().1, &[version.0]].concat()
    }
}
