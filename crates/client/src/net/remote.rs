//! One connection's line to its database's owner.

use std::cell::Cell;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Label, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::transaction::{HeldLock, SURELY_HELD};
use pagefold_protocol::{
    Answer, Change, Handle, Name, ProtocolVersion, Refusal, Request, frame, transaction,
};

use super::background;
use super::call::{Call, Progress};
use super::heartbeat::{Beat, KeptLock};
use super::link::Link;
use super::route::Route;
use super::{Deadline, Lineage, Network};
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
    /// The server has more work than it can do. Only a commit is worth waiting with.
    Overloaded,
    /// The owner is moving, is unwell, or lacks one of its stores. This says which, in words.
    Outage(String),
    /// A change must give this count of its name.
    Recount(u64),
}

impl Retry {
    /// Pauses before the next try, or fails if there is to be none. It is for a caller with no better way to wait.
    pub fn wait(self, deadline: &mut Deadline) -> Result<(), Error> {
        match self {
            Self::Overloaded => Err(self.busy()),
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
            Self::Overloaded => Refusal::Overloaded.to_string(),
            Self::Outage(words) => words,
            Self::Recount(due) => Refusal::Recount(due).to_string(),
        }
    }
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
}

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
        mut first: impl FnMut(Self, bool) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let line = |route, round_trips| Self {
            traffic: Traffic { round_trips, ..Traffic::default() },
            ..Self::new(network.clone(), route, network.handle())
        };
        let ((route, is_old), round_trips) = match network.known_route(name) {
            Some(route) => ((route, true), 0),
            None => (network.look_up(name, create, true)?, 1),
        };
        match first(line(route, round_trips), !is_old) {
            Err(Error::NotFound(_)) if is_old => {
                first(line(network.look_up(name, create, false)?.0, 1), true)
            }
            result => result,
        }
    }

    /// A line to the database that has the name now, whatever this process or a server remembers.
    pub fn open_afresh(network: &Arc<Network>, name: &Name) -> Result<Self, Error> {
        Ok(Self::new(network.clone(), network.look_up(name, false, false)?.0, network.handle()))
    }

    /// Turns to whichever database has the name now.
    pub fn find_or_create(&mut self) -> Result<(), Error> {
        self.traffic.round_trips += 1;
        (self.route, _) = self.network.look_up(&self.route.name, true, false)?;
        Ok(())
    }

    /// A line to the same database for a forked child.
    pub fn reopen(&self, network: &Arc<Network>) -> Self {
        let lineage = self.lineage().if_lost().unwrap_or_else(|| network.lineage(self.route.id));
        let route = Arc::new(self.route.afresh(lineage));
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

    /// As [`Remote::ask`], with a deadline of the caller's.
    pub fn ask_until(
        &mut self,
        request: &transaction::Request,
        deadline: &mut Deadline,
    ) -> Result<transaction::Answer, Error> {
        loop {
            match self.ask_once(request, deadline) {
                Outcome::Answered(answer) => return Ok(answer),
                Outcome::Again(retry) => retry.wait(deadline)?,
                Outcome::Lost(reason) => deadline.retry(&reason)?,
                Outcome::Failed(error) => return Err(error),
            }
        }
    }

    /// Sends a request once, and waits for it until the deadline.
    pub fn ask_once(&mut self, request: &transaction::Request, deadline: &mut Deadline) -> Outcome {
        let call = self.send(request, deadline);
        self.finish(call, deadline).of_transaction()
    }

    /// Finds the owner and sends it a request. After an error nothing was sent.
    pub fn send(&mut self, request: &transaction::Request, deadline: &mut Deadline) -> Result<Call, Error> {
        let request = match self.note.as_ref().filter(|_| request.may_commit()) {
            Some(note) => Request::Noted(self.route.id, self.handle, note.clone(), request),
            None => Request::Transaction(self.route.id, self.handle, request),
        };
        self.send_any(&request, deadline)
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
        }
    }

    fn send_any(
        &mut self,
        request: &Request<&transaction::Request>,
        deadline: &mut Deadline,
    ) -> Result<Call, Error> {
        let link = match request {
            // A commit's id means the same in every history.
            Request::Transaction(.., transaction::Request::Resolve { .. }) => {
                self.link_with_claim(deadline)?
            }
            Request::Manage(_, Manage::Inquire(_)) => self.link_for_snapshot(deadline)?,
            // It rests on nothing that has been seen, and may be for a database that can't be opened.
            Request::Manage(..) | Request::Counted(..) => self.route.link(&self.network, deadline)?,
            _ => self.link_for_snapshot(deadline)?,
        };
        if request.oldest_server() > link.version {
            return Err(Error::refused(link.too_old(), &self.route.name));
        }
        self.send_over(link, request)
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
                let ask = move || route.replace_while(&network, &link, || ());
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
    fn link_for_snapshot(&mut self, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        let link = self.link_with_claim(deadline)?;
        self.snapshot.map_or(Ok(()), |snapshot| self.lineage().check_snapshot(snapshot)).map(|()| link)
    }

    /// As [`Remote::proven_link`]. Over a new link the reservation is reclaimed first, or the request would wait for it.
    fn link_with_claim(&mut self, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        let link = self.proven_link(deadline)?;
        if let Some((claim, last)) = &mut self.claim
            && !std::mem::replace(last, Arc::downgrade(&link)).ptr_eq(last)
        {
            let request = transaction::Request::Reclaim(*claim);
            self.tell(&request);
        }
        Ok(link)
    }

    /// The link to the owner, once that has shown that it has what this process has seen of the database.
    fn proven_link(&mut self, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        loop {
            self.lineage().check()?;
            let link = self.route.link(&self.network, deadline)?;
            let Some(seen) = self.lineage().unproven(&link) else { return Ok(link) };
            match self.compare(&link, &seen, deadline) {
                Outcome::Answered(Answer::Compared(comparison)) => {
                    if self.lineage().settle(&link, &seen, comparison) {
                        return Ok(link);
                    }
                }
                Outcome::Answered(_) => return Err(Error::unexpected_answer()),
                Outcome::Again(retry) => retry.wait(deadline)?,
                Outcome::Lost(reason) => deadline.retry(&reason)?,
                Outcome::Failed(error) => return Err(error),
            }
        }
    }

    fn compare(
        &mut self,
        link: &Arc<Link>,
        seen: &[transaction::Snapshot],
        deadline: &mut Deadline,
    ) -> Outcome<Answer> {
        let request = Request::Compare(self.route.id, seen.into());
        if request.oldest_server() <= link.version {
            if !seen.is_empty() {
                let call = self.send_over(link.clone(), &request);
                return self.finish(call, deadline);
            }
            // Every history has that much, so there is no answer to wait for.
            self.traffic.bytes_sent += link.send(frame::ONE_WAY, &request).unwrap_or(0) as u64;
        }
        // An owner of version 4 can't be asked. It still refuses a client that is ahead of it.
        Outcome::Answered(Answer::Compared(Comparison::Continues))
    }

    fn wait_any(&mut self, call: &mut Call, slice: Duration) -> Option<Outcome<Answer>> {
        let frame = match call.wait(slice) {
            Progress::Responded(frame) => *frame,
            Progress::Waiting => return None,
            Progress::Broken(reason) => return Some(Outcome::Lost(reason)),
            // One that was retired for its token may still answer, and no other would. One that has failed says so next.
            Progress::Suspect(_) if call.link.is_broken() => return None,
            Progress::Suspect(reason) => {
                return self.route.replace(&self.network, &call.link).then_some(Outcome::Lost(reason));
            }
        };
        self.traffic.bytes_received += frame.length as u64;
        Some(match frame.message {
            Ok(Answer::Transaction(answer)) if !self.lineage().accept(&call.link, answer.snapshot()) => {
                Outcome::Lost(Refusal::NotOwner.to_string())
            }
            Ok(answer) => Outcome::Answered(answer),
            Err(Refusal::NoRoom) => Outcome::Again(Retry::NoRoom),
            Err(Refusal::Overloaded) => Outcome::Again(Retry::Overloaded),
            Err(Refusal::Recount(due)) => Outcome::Again(Retry::Recount(due)),
            Err(Refusal::Later(reason)) => Outcome::Again(Retry::Outage(reason)),
            Err(Refusal::Ailing(reason)) => {
                self.route.replace(&self.network, &call.link);
                Outcome::Again(Retry::Outage(reason))
            }
            Err(refusal @ Refusal::NotOwner) => {
                self.lineage().doubt(&call.link);
                self.route.disown(&call.link);
                Outcome::Again(Retry::Outage(refusal.to_string()))
            }
            Err(refusal @ Refusal::Abandoned) => Outcome::Lost(refusal.to_string()),
            Err(refusal) => {
                if refusal == Refusal::NoDatabase {
                    self.network.forget(&self.route);
                }
                Outcome::Failed(Error::refused(refusal, &self.route.name))
            }
        })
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

    use pagefold_protocol::Response;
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
        let route = Route::new(
            "shop".parse().unwrap(),
            network.lineage(DatabaseId(1)),
            true,
            Destination::Owner(owner),
        );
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
            assert!(
                network.link(&network.any_server()).is_err_and(|why| why.ends_with("version 4; upgrade it"))
            );
        }
    }

    fn greeting_of(version: ProtocolVersion) -> Vec<u8> {
        [frame::GREETING.split_last().unwrap().1, &[version.0]].concat()
    }
}
