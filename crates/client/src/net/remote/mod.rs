//! One connection's line to its database's owner.

mod outcome;
mod receiving;
mod relayed;
mod reservation;
mod sending;

use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use pagefold_format::{DatabaseId, Label, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::transaction::{HeldLock, HoldNo};
use pagefold_protocol::{Answer, Change, Handle, Name, ProtocolVersion, Request, transaction};

pub use self::outcome::{Outcome, Retry};
use self::reservation::Reservation;
pub use self::sending::is_for_reader;
use super::Attempts;
use super::call::Call;
use super::course::Course;
use super::gate::{Cause, Place};
use super::link::Link;
use super::names::WhileStuck;
use super::route::Route;
use super::slow::SlowRequest;
use super::{Deadline, Departure, Hold, Lineage, Network, SLICE};
use crate::Error;

/// What a line has carried.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub round_trips: u64,
    pub relayed: u64,
    pub repeated_reads: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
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
    /// Whether a server has said that it stopped working on a request, since this was last cleared.
    pub was_abandoned: bool,
    network: Arc<Network>,
    route: Arc<Route>,
    course: Arc<Course>,
    /// Whether a relay has refused the request in hand, which the owner may yet grant.
    shuns_relays: bool,
    /// For how long a request may sleep at the gate, as far as its busy handler is concerned.
    pub nap: Duration,
    handle: Handle,
    /// The version that the open transaction reads.
    snapshot: Option<Version>,
    /// See [`Lineage::check_snapshot`].
    located_amid: Option<u64>,
    reservation: Reservation,
    /// What to claim that by, and the link over which the owner last heard of it from this thread.
    claim: Option<(HeldLock, Weak<Link>)>,
    /// What it shares with the heartbeat while it has that.
    pub hold: Option<Arc<Hold>>,
    /// The number of its last request for a reservation.
    last_hold: HoldNo,
    /// The same, until it has told the owner that this is over.
    pub(super) open_hold: Option<HoldNo>,
    /// The last hold of which it has told that, and over which link. That may have lost the message.
    let_go: Option<(HoldNo, Weak<Link>)>,
    /// Whether its last request met an outage, so that the next has to wait its turn.
    has_met_outage: bool,
    /// The place at the gate of a transaction that is beginning, and why it still waits there.
    place: Option<(Place, Option<Cause>)>,
    /// Whether the request in hand goes by the readers' gate.
    is_for_reader: bool,
    slow_read: Option<SlowRequest>,
    /// Whether reads of pages were known to be stuck when the transaction began, and whether its own request is too.
    began_amid_stuck_reads: bool,
    is_read_stuck: bool,
}

/// Called now and then during a wait, which an error ends.
type Meanwhile<'a> = &'a mut dyn FnMut(&mut Remote, &Deadline) -> Result<(), Error>;

const STUCK_READS: &str = "its owner cannot read the pages that it lacks";
impl Remote {
    pub(super) fn new(network: Arc<Network>, route: Arc<Route>, handle: Handle) -> Self {
        Self::on(network, Course::along(route), handle)
    }

    pub(super) fn on(network: Arc<Network>, course: Arc<Course>, handle: Handle) -> Self {
        Self {
            traffic: Traffic::default(),
            note: None,
            was_abandoned: false,
            network,
            route: course.route.clone(),
            course,
            shuns_relays: false,
            nap: Duration::ZERO,
            handle,
            snapshot: None,
            located_amid: None,
            reservation: Reservation::None,
            claim: None,
            hold: None,
            last_hold: HoldNo::default(),
            open_hold: None,
            let_go: None,
            has_met_outage: false,
            place: None,
            is_for_reader: false,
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
        self.course = Course::along(self.route.clone());
        Ok(())
    }

    /// Another line along the same route, so that the owner need not be looked for again.
    pub fn beside(&self) -> Self {
        Self::new(self.network.clone(), self.route.clone(), self.network.handle())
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

    pub fn name(&self) -> &Name {
        &self.route.name
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }

    pub fn lineage(&self) -> &Lineage {
        &self.route.lineage
    }

    /// What the owner understands. Until it is found, this assumes the least.
    pub fn version(&self) -> ProtocolVersion {
        self.course.current().map_or(ProtocolVersion::OLDEST, |link| link.version)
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
        let [own, group] = &self.route.outages;
        // Otherwise the outage may be over, or be that of another database in the group.
        let is_borne_out = self.has_met_outage || own.has_fresh_sign();
        let stuck = is_borne_out
            .then(|| own.stuck().or(group.stuck_for_others(self.route.id)))
            .flatten()
            .or_else(|| self.is_read_stuck.then(|| STUCK_READS.into()));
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
        self.network.has_work_beyond(
            self.course.current().filter(|_| matches!(hindrance, Hindrance::Overload { .. })),
        )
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
        if let Some(link) = self.course.current() {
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
        self.tell_by(request, Departure::Now);
    }

    pub fn tell_by(&mut self, request: &transaction::Request, departure: Departure) {
        self.tell_as(self.handle, request, departure);
    }

    fn tell_as(&mut self, handle: Handle, request: &transaction::Request, departure: Departure) {
        let (link, hold) = (self.course.current(), self.hold_of(request).filter(|_| handle == self.handle));
        if let (Some(number), transaction::Request::End { .. }) = (hold, request) {
            (self.open_hold, self.let_go) =
                (None, Some((number, link.as_ref().map_or_else(Weak::new, Arc::downgrade))));
        }
        if let Some(link) = link {
            self.traffic.bytes_sent += link.tell_step(self.route.id, handle, hold, request, departure) as u64;
        }
    }

    /// Has the owner look after the database, with one deadline for finding it and one for the work.
    /// All tries of one command share `count`, by which a server can tell that an earlier one was carried out.
    pub fn manage(
        &mut self,
        request: Manage,
        attempts: &mut Option<Attempts>,
        finding: &mut Deadline,
        mut work: Deadline,
    ) -> Outcome<Answer> {
        let (change, mut was_recounted) = (Change::Manage(self.route.id, request), false);
        loop {
            let request = match attempts {
                None => Ok(change.request(None)),
                Some(_) => {
                    self.link_to_owner(finding).map(|it| Attempts::next(attempts, &change, &it, finding))
                }
            };
            let call = request.and_then(|request| self.send_any(&request, finding));
            let outcome = self.finish(call, &mut work);
            attempts
                .iter_mut()
                .filter(|_| !matches!(outcome, Outcome::Lost(_)))
                .for_each(Attempts::note_answer);
            let Outcome::Again(Retry::Recount(due)) = outcome else { return outcome };
            Attempts::recount(attempts, due);
            if std::mem::replace(&mut was_recounted, true) {
                return outcome;
            }
        }
    }

    fn link_to_owner(&self, deadline: &mut Deadline) -> Result<Arc<super::link::Link>, Error> {
        loop {
            if let std::task::Poll::Ready(link) = self.route.poll_link(&self.network, deadline) {
                return link;
            }
        }
    }

    /// Keeps a snapshot pinned in the background, under any owner, until it is replaced or `None`.
    pub fn pin_snapshot(&mut self, snapshot: Option<Version>) {
        self.snapshot = snapshot;
        if let Some(snapshot) = snapshot {
            self.network.open_snapshots.set(self.handle, &self.course, snapshot);
        } else if let Some(pin) = self.network.open_snapshots.end(self.handle) {
            self.tell_as(pin, &transaction::Request::End { blamed: None }, Departure::Now);
        }
    }

    /// Pins a snapshot at the owner once more, for a [`Remote::pin_snapshot`].
    pub(super) fn renew(network: Arc<Network>, course: Arc<Course>, handle: Handle, snapshot: Version) {
        // The database's other pins wait behind this one, and the next round will try again.
        let (request, mut deadline) =
            (Request::Pin(course.route.id, handle, snapshot), Deadline::after(Duration::from_secs(1)));
        let mut remote = Self::on(network, course, handle);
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
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;
    use std::thread;

    use pagefold_protocol::admin::{self, Destination, Directions};
    use pagefold_protocol::{Crowding, Refusal, Response};

    use pagefold_protocol::frame;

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
                    Some(Outcome::Lost(why)) => return assert!(why.contains(" broke: "), "{why}"),
                    Some(_) => panic!("the owner has not answered"),
                }
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| wait(&welcome()));
            wait(&warning);
        });
    }

    fn link_of(remote: &Remote) -> Arc<Link> {
        remote.route.link(&remote.network, &mut remote.network.deadline()).unwrap()
    }

    #[test]
    fn a_silent_owner_is_looked_into_by_another_owner_of_its_group_and_not_by_a_server_of_the_url() {
        let shows = |owner: &str| {
            let directions = Directions { destination: Destination::Owner(owner.into()), others: Vec::new() };
            serve(welcome(), Some(Ok(Answer::Admin(admin::Answer::Routed(directions)))))
        };
        let [successor, decoy] = [(); 2].map(|()| serve(welcome(), None));
        let mut remote = line_among(vec![serve(welcome(), None), shows(&decoy)]);
        let (network, neighbour) = (remote.network.clone(), Destination::Owner(shows(&successor)));
        let other = Route::new(&network, "blog".parse().unwrap(), DatabaseId(2), true, neighbour);
        other.link(&network, &mut network.deadline()).unwrap();
        assert!(matches!(
            remote.ask_once(&transaction::Request::Renew, &mut network.deadline()),
            Outcome::Lost(_)
        ));
        assert_eq!(link_of(&remote).address, successor);
    }

    #[test]
    fn a_link_that_was_left_unanswered_is_not_taken_up_again() {
        for (response, is_kept) in [(Some(Ok(Answer::Done)), true), (None, false)] {
            let remote = line_among(vec![serve(welcome(), response)]);
            let link = link_of(&remote);
            link.look_after(None, std::time::Instant::now() - Duration::from_secs(1));
            thread::sleep(Duration::from_millis(1100));
            while is_kept && link.suspicion(None).is_some() {}
            _ = remote.network.poll_link(&link.address);
            assert_eq!(link.is_broken(), !is_kept);
        }
    }

    #[test]
    fn a_database_is_stuck_with_its_group_only_while_it_shows_signs_of_that_itself() {
        let remote = line_to(&welcome());
        let [own, group] = &remote.route.outages;
        while group.stuck().is_none() {
            group.note_waiting();
            thread::sleep(SLICE);
        }
        assert!(remote.hindrance().is_none(), "the outage was another database's");
        while remote.hindrance().is_none() {
            own.note_waiting();
        }
        thread::sleep(Duration::from_millis(600));
        assert!(remote.hindrance().is_none(), "it may have ended meanwhile");
    }

    #[test]
    fn a_failover_is_not_stuck_for_the_sake_of_one_other_database_in_its_group() {
        let remote = line_to(&welcome());
        let others = [2, 3].map(|id| {
            let (network, owner) = (remote.network.clone(), Destination::Owner(String::new()));
            let route = Route::new(&network, "blog".parse().unwrap(), DatabaseId(id), true, owner);
            Remote::new(network, route.into(), Handle(0))
        });
        let is_stuck = |remote: &Remote| {
            remote.route.outages.iter().for_each(|outage| outage.note_waiting());
            remote.hindrance().is_some()
        };
        while !is_stuck(&others[0]) {
            thread::sleep(SLICE);
        }
        assert!(!is_stuck(&remote));
        assert!(is_stuck(&others[1]), "two others show that it is the group");
    }

    #[test]
    fn an_old_version_can_be_opened_anew_after_an_owner_could_not_confirm_what_was_seen() {
        let mut remote = line_to(&welcome());
        let doubt = |remote: &Remote| {
            let forgotten = pagefold_protocol::identity::Comparison::Forgotten(Version(5));
            remote.lineage().settle(&link_of(remote), &[], forgotten, None)
        };
        let sends =
            |remote: &mut Remote, request| remote.send(&request, &mut remote.network.deadline()).is_ok();
        doubt(&remote);
        let at = pagefold_protocol::At::Version(Version(3));
        assert!(sends(
            &mut remote,
            transaction::Request::Begin { at, seen: None, writer_hints: None, lookups: Vec::new() }
        ));
        remote.pin_snapshot(Some(Version(3)));
        assert!(sends(&mut remote, transaction::Request::Renew));
        doubt(&remote);
        assert!(!sends(&mut remote, transaction::Request::Renew), "it was open before that");
    }

    #[test]
    fn readers_do_not_wait_at_the_gate_of_writers_that_are_refused() {
        let refusal = Refusal::Crowded(Crowding::Requests, Duration::from_secs(2));
        let mut remote = line_among(vec![serve(welcome(), Some(Err(refusal)))]);
        let begin = |writer_hints| {
            let at = pagefold_protocol::At::Latest;
            transaction::Request::Begin { at, seen: None, writer_hints, lookups: Vec::new() }
        };
        let hints = transaction::WriterHints { losses: 0, alone: false, tentative: false };
        let mut deadline = remote.network.deadline();
        let outcome = remote.ask_once(&begin(Some(hints)), &mut deadline);
        assert!(matches!(outcome, Outcome::Again(Retry::Crowded(..))));
        assert!(remote.poll_send(&begin(None), true, &mut deadline).is_ready());
        assert!(remote.overload().is_none());
        assert!(remote.poll_send(&begin(Some(hints)), true, &mut deadline).is_pending());
    }

    #[test]
    fn no_link_is_made_to_a_server_before_version_7() {
        let unnamed = [&frame::MAGIC[..], &frame::encode(1, &Response::Ok(Answer::Done)).unwrap()].concat();
        for greeting in [unnamed, greeting_of(ProtocolVersion::V4), greeting_of(ProtocolVersion::V6)] {
            let network = line_to(&greeting).network;
            let asked = network.ask_at(&network.any_server(), &Request::Probe(None), &mut network.deadline());
            assert!(asked.is_err_and(|why| why.ends_with("version 7; upgrade it")));
        }
    }

    fn greeting_of(version: ProtocolVersion) -> Vec<u8> {
        [frame::GREETING.split_last().unwrap().1, &[version.0]].concat()
    }
}
