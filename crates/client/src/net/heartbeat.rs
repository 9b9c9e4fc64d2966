//! Telling owners that this process is alive, for as long as others may be waiting for one of its transactions.
//!
//! The application may think for a long time between two calls, so this takes a thread, while there is need.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::transaction::{HeldLock, HoldNo};
use pagefold_protocol::{Handle, Request, transaction};

use super::background;
use super::confidence::Confidence;
use super::course::Course;
use super::hold::Hold;
use super::link::Link;
use super::offer::{Offer, Taker};
use super::route::Inquiry;
use super::{Departure, Network, Outcome, Remote};
use crate::{Error, lock};

/// How often an owner hears that a holder's process is alive.
const PERIOD: Duration = Duration::from_millis(100);

/// The thread outlasts its last connection by this many periods, so that a busy process does not keep starting one.
const IDLE_PERIODS: u32 = 20;

/// The connections whose owners are told that the process lives.
#[derive(Clone, Default)]
pub struct Heartbeat(Arc<Mutex<State>>);

/// What a connection's owner is told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Beat {
    /// That the process is alive. The owner decides whether to wait for it.
    Alive,
    /// That the connection's reservation is still wanted.
    Renewal,
}

#[derive(Default)]
struct State {
    connections: HashMap<Handle, Beating>,
    is_running: bool,
}

struct Beating {
    course: Arc<Course>,
    beat: Beat,
    /// Whether the next period is to send a message. Short transactions without a reservation never cost one.
    is_due: bool,
    /// When it falls silent, if it is to.
    until: Option<Instant>,
    kept_lock: Option<KeptLock>,
    /// In its place, the claim to the trees of a large transaction.
    protection: Option<KeptLock>,
    /// The link of the connection's own request, while that is under way.
    call: Weak<Weak<Link>>,
    /// Whether the application would hear if the commit under that lock failed.
    is_insisted_on: bool,
    confidence: Confidence,
    offer: Option<Offer>,
    /// The thread that is reclaiming that. It waits for an answer, and so notices when the owner fails.
    reclaiming: Option<JoinHandle<()>>,
}

impl Beating {
    /// The link of such a request, if a new token has replaced it. To claim anything over the new one would end that request.
    fn retired_link(&self) -> Option<Arc<Link>> {
        Weak::upgrade(&*self.call.upgrade()?).filter(|link| link.is_retired())
    }

    fn claim(&self) -> Option<&KeptLock> {
        self.kept_lock.as_ref().or(self.protection.as_ref())
    }
}

/// A reservation that is to outlast its link and its owner.
#[derive(Clone)]
pub struct KeptLock {
    pub network: Weak<Network>,
    pub claim: HeldLock,
    pub number: Option<HoldNo>,
    /// If it is a predicate lock, the request that a new owner has to be sent again.
    pub description: Option<Arc<transaction::Request>>,
    pub hold: Arc<Hold>,
}

type Message = (Arc<Link>, DatabaseId, Handle, Beat);

impl Heartbeat {
    pub fn start(&self, handle: Handle, course: &Arc<Course>, beat: Beat) -> io::Result<()> {
        let mut state = lock(&self.0);
        if !state.is_running {
            let this = self.clone();
            background::spawn_loop(move || this.run())?;
            state.is_running = true;
        }
        state.connections.insert(
            handle,
            Beating {
                course: course.clone(),
                beat,
                is_due: beat == Beat::Renewal,
                until: None,
                kept_lock: None,
                protection: None,
                call: Weak::new(),
                is_insisted_on: false,
                confidence: Confidence::new(Instant::now()),
                offer: None,
                reclaiming: None,
            },
        );
        Ok(())
    }

    /// Has a connection that has been started also reclaim its lock from whoever owns its database.
    pub fn watch(&self, handle: Handle, kept_lock: KeptLock) {
        if let Some(beating) = lock(&self.0).connections.get_mut(&handle) {
            beating.kept_lock = Some(kept_lock);
            beating.confidence.note_grant(Instant::now());
        }
    }

    /// The same for one that has no reservation, but trees.
    pub fn claim_protection(&self, handle: Handle, network: Weak<Network>) {
        let claim = KeptLock {
            network,
            claim: HeldLock::Nothing,
            number: None,
            description: None,
            hold: Arc::default(),
        };
        lock(&self.0).connections.entry(handle).and_modify(|it| it.protection = Some(claim));
    }

    /// A connection has a request on a link for as long as the result is kept.
    pub fn note_call(&self, handle: Handle, link: &Arc<Link>) -> Arc<Weak<Link>> {
        let call = Arc::new(Arc::downgrade(link));
        lock(&self.0).connections.entry(handle).and_modify(|it| it.call = Arc::downgrade(&call));
        call
    }

    /// Whether a connection would reclaim a lock from a database's new owner.
    pub fn keeps_lock_in(&self, database: DatabaseId) -> bool {
        lock(&self.0).connections.values().any(|it| it.course.route.id == database && it.kept_lock.is_some())
    }

    pub fn keeps_lock(&self, handle: Handle) -> bool {
        lock(&self.0).connections.get(&handle).is_some_and(|it| it.kept_lock.is_some())
    }

    pub fn courses(&self) -> Vec<Arc<Course>> {
        lock(&self.0).connections.values().map(|it| it.course.clone()).collect()
    }

    /// A connection is about to send a commit, which ends its reservation before it is saved.
    pub fn note_commit(&self, handle: Handle) {
        lock(&self.0).connections.entry(handle).and_modify(|it| it.confidence.note_commit());
    }

    pub fn note_insistence(&self, handle: Handle) {
        lock(&self.0).connections.entry(handle).and_modify(|it| it.is_insisted_on = true);
    }

    pub fn set_offer(&self, handle: Handle, offer: Option<Offer>) {
        lock(&self.0).connections.entry(handle).and_modify(|it| it.offer = offer);
    }

    /// Another connection to the database whose lock is on offer to this thread.
    pub fn offerer(&self, database: DatabaseId, asker: Handle) -> Option<(Handle, Arc<Course>)> {
        let taker = Taker::current()?;
        lock(&self.0).connections.iter().find_map(|(&handle, it)| {
            (handle != asker && it.course.route.id == database && taker.may_take(it.offer?))
                .then(|| (handle, it.course.clone()))
        })
    }

    /// Gives that lock back.
    pub fn take_up_offer(&self, database: DatabaseId, asker: Handle) -> Option<()> {
        let (holder, course) = self.offerer(database, asker)?;
        let link = course.current();
        // The mutex is kept, or the message could come after the holder's commit, and end its next transaction.
        let mut state = lock(&self.0);
        state
            .connections
            .get(&holder)?
            .offer
            .filter(|&offer| Taker::current().is_some_and(|it| it.may_take(offer)))?;
        let number = state.connections.remove(&holder)?.kept_lock.and_then(|it| it.number);
        // With no link the lock lapses.
        link?.tell_step(
            database,
            holder,
            number,
            &transaction::Request::End { blamed: None },
            Departure::Now,
        );
        Some(())
    }

    /// Ends a hold as its owner has asked, if it is still kept and its application would hear of that.
    pub fn end_hold(&self, handle: Handle, hold: &Arc<Hold>, course: &Course) {
        let link = course.current();
        // The mutex is kept, or the message could end the holder's next transaction.
        let mut state = lock(&self.0);
        let kept = state.connections.get(&handle).and_then(|it| it.kept_lock.as_ref());
        if let Some(&KeptLock { number, .. }) = kept.filter(|it| Arc::ptr_eq(&it.hold, hold))
            && hold.end()
        {
            state.connections.remove(&handle);
            let Some(link) = link else { return };
            for step in
                [transaction::Request::LetGo { is_ended: true }, transaction::Request::End { blamed: None }]
            {
                link.tell_step(course.route.id, handle, number, &step, Departure::Now);
            }
        }
    }

    /// For how long no owner has said that a connection has its lock.
    pub fn unconfirmed(&self, handle: Handle) -> Duration {
        lock(&self.0)
            .connections
            .get(&handle)
            .map_or(Duration::ZERO, |it| it.confidence.unconfirmed(Instant::now()))
    }

    pub fn beat_until(&self, handle: Handle, time: Option<Instant>) {
        lock(&self.0).connections.entry(handle).and_modify(|it| it.until = time);
    }

    pub fn stop(&self, handle: Handle) {
        lock(&self.0).connections.remove(&handle);
    }

    fn run(&self) {
        let (mut sending, mut idle_periods) = (HashMap::<String, JoinHandle<()>>::new(), 0);
        loop {
            thread::sleep(PERIOD);
            let mut state = lock(&self.0);
            idle_periods = if state.connections.is_empty() { idle_periods + 1 } else { 0 };
            if idle_periods > IDLE_PERIODS {
                state.is_running = false;
                return;
            }
            let (now, mut connections) = (Instant::now(), Vec::new());
            for (handle, it) in
                state.connections.iter_mut().filter(|(_, it)| it.until.is_none_or(|until| now < until))
            {
                it.confidence.note_beat(now);
                let retired = it.retired_link();
                if retired.is_none() {
                    self.start_reclaiming(*handle, it);
                }
                if std::mem::replace(&mut it.is_due, true) {
                    connections.push((*handle, retired, it.course.clone(), it.beat));
                }
            }
            drop(state);
            let mut due: Vec<Message> = connections
                .into_iter()
                .filter_map(|(handle, retired, course, beat)| {
                    Some((retired.or_else(|| course.current())?, course.route.id, handle, beat))
                })
                .collect();
            due.sort_unstable_by(|one, other| one.0.address.cmp(&other.0.address));
            // A write to a server that does not read can block for seconds, and must cost no reservation at another.
            sending.retain(|_, thread| !thread.is_finished());
            for messages in due.chunk_by(|one, other| one.0.address == other.0.address) {
                if let Entry::Vacant(entry) = sending.entry(messages[0].0.address.clone()) {
                    let owned = messages.to_vec();
                    match background::spawn(move || send(&owned)) {
                        Ok(thread) => _ = entry.insert(thread),
                        Err(_) => send(messages),
                    }
                }
            }
        }
    }

    fn start_reclaiming(&self, handle: Handle, beating: &mut Beating) {
        if let Some(kept_lock) = beating.claim()
            && beating.reclaiming.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let (this, course, kept_lock) = (self.clone(), beating.course.clone(), kept_lock.clone());
            let show = move || this.reclaim(handle, course, kept_lock);
            beating.reclaiming = background::spawn(show).ok();
        }
    }

    /// Makes one try, since the next period will make another. A lock that is lost fails its commit.
    fn reclaim(&self, handle: Handle, course: Arc<Course>, kept_lock: KeptLock) {
        let Some(network) = kept_lock.network.upgrade() else { return };
        let mut deadline = network.deadline();
        let Ok(link) = course.link(&network, &mut deadline) else { return };
        // Each step can take long, and the name of a lock that has been given back may be another's.
        let may_go_on = || {
            course.current().is_some_and(|current| Arc::ptr_eq(&current, &link))
                && self.with_confidence(handle, &kept_lock, |_| ()).is_some()
        };
        if !may_go_on() {
            return;
        }
        let (mut remote, asked) = (Remote::on(network.clone(), course.clone(), handle), Instant::now());
        remote.open_hold = kept_lock.number;
        let unconfirmed = self.with_confidence(handle, &kept_lock, |it| it.unconfirmed(asked));
        let claim = match kept_lock.claim {
            HeldLock::Predicate { .. } => {
                HeldLock::Predicate { unconfirmed: unconfirmed.unwrap_or_default() }
            }
            HeldLock::Exclusive(name) => {
                let idle = kept_lock.hold.idle_if_endable(asked);
                idle.map_or(kept_lock.claim, |idle| HeldLock::Endable(name, idle))
            }
            claim => claim,
        };
        match remote.ask_once(&course.reclaim(claim), &mut deadline) {
            Outcome::Answered(transaction::Answer::Reserved(is_held)) => {
                self.with_confidence(handle, &kept_lock, |it| it.note_answer(is_held, asked));
            }
            Outcome::Answered(transaction::Answer::Lost(_)) => {
                self.end_hold(handle, &kept_lock.hold, &course)
            }
            Outcome::Answered(transaction::Answer::NotSaved(_)) => {
                if let Some(description) = kept_lock.description.as_ref().filter(|_| may_go_on())
                    && self.with_confidence(handle, &kept_lock, |it| it.is_good(Instant::now())) == Some(true)
                {
                    remote.ask_once(description, &mut deadline);
                }
            }
            // Its application may be thinking, so that nobody else would ask whether the owner has been replaced.
            Outcome::Again(_) => while course.inquire(&network, &link) == Inquiry::UnderWay {},
            // Once a token has expired, its lock is kept only for the sake of rows that are out. The token gets no other.
            Outcome::Failed(Error::Denied(_))
                if lock(&self.0).connections.get(&handle).is_some_and(|it| it.is_insisted_on)
                    && may_go_on() =>
            {
                remote.tell(&transaction::Request::End { blamed: None })
            }
            _ => {}
        }
    }

    /// `None` if the connection no longer keeps that lock.
    fn with_confidence<T>(
        &self,
        handle: Handle,
        kept_lock: &KeptLock,
        work: impl FnOnce(&mut Confidence) -> T,
    ) -> Option<T> {
        let mut state = lock(&self.0);
        let beating = state.connections.get_mut(&handle)?;
        beating.claim().is_some_and(|it| it.is(kept_lock)).then(|| work(&mut beating.confidence))
    }
}

impl KeptLock {
    fn is(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

/// All that is for one link goes in one write.
fn send(messages: &[Message]) {
    for messages in messages.chunk_by(|one, other| Arc::ptr_eq(&one.0, &other.0)) {
        messages[0].0.tell_all(messages.iter().map(|(_, database, handle, beat)| match beat {
            Beat::Alive => Request::Transaction(*database, *handle, transaction::Request::Heartbeat),
            Beat::Renewal => Request::Transaction(*database, *handle, transaction::Request::Renew),
        }));
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use pagefold_protocol::admin::{Cluster, Destination};
    use pagefold_protocol::frame;

    use super::*;
    use crate::Settings;
    use crate::net::Credentials;
    use crate::net::route::Route;

    /// A route that is in use, the server's end of its socket, and the network that keeps that open.
    fn route() -> (Arc<Route>, TcpStream, Arc<Network>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let credentials = Credentials::new(&Settings::new(&address)).unwrap();
        let network = Network::new(vec![address.clone()], credentials, Duration::from_secs(120));
        let route =
            Route::new(&network, "shop".parse().unwrap(), DatabaseId(1), true, Destination::Owner(address));
        let server = thread::spawn(move || {
            let (mut socket, _) = listener.accept().unwrap();
            socket.write_all(&crate::net::meeting::welcome()).map(|()| socket)
        });
        route.link(&network, &mut network.deadline()).unwrap();
        let socket = server.join().unwrap().unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        (route.into(), socket, network)
    }

    #[test]
    fn a_process_asks_for_the_way_as_a_holder_only_where_it_has_a_lock() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let credentials = Credentials::new(&Settings::new(&address)).unwrap();
        let network = Network::new(vec![address.clone()], credentials, Duration::from_secs(120));
        let [held, other] = [1, 2].map(|id| {
            let candidate = Destination::Candidate(address.clone());
            Arc::new(Route::new(&network, "shop".parse().unwrap(), DatabaseId(id), true, candidate))
        });
        network.heartbeat.start(Handle(1), &Course::along(held), Beat::Renewal).unwrap();
        let claim = HeldLock::Predicate { unconfirmed: Duration::ZERO };
        let kept_lock = KeptLock {
            network: Arc::downgrade(&network),
            claim,
            number: None,
            description: None,
            hold: Arc::default(),
        };
        network.heartbeat.watch(Handle(1), kept_lock);
        let asker = network.clone();
        thread::spawn(move || drop(other.link(&asker, &mut asker.deadline())));

        let (mut socket, _) = listener.accept().unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.write_all(&crate::net::meeting::welcome()).unwrap();
        let (mut decoder, mut is_holder) = (frame::Decoder::default(), HashMap::new());
        while is_holder.len() < 2 {
            let count = socket.read(decoder.space()).unwrap();
            assert_ne!(count, 0);
            decoder.filled(count);
            while let Some(frame) = decoder.frame::<Request>().unwrap() {
                is_holder.extend(match frame.message {
                    Request::Cluster(Cluster::RouteHolder { database, .. }) => Some((database.0, true)),
                    Request::Cluster(Cluster::Route { database, .. }) => Some((database.0, false)),
                    _ => None,
                });
            }
        }
        network.heartbeat.stop(Handle(1));
        assert_eq!(is_holder, [(1, true), (2, false)].into());
    }

    #[test]
    fn a_server_that_is_slow_to_read_costs_no_reservation_at_another() {
        let ((slow, mut slow_end, _one), (sound, mut sound_end, _other)) = (route(), route());
        let (link, heartbeat) = (slow.current().unwrap(), Heartbeat::default());
        let long = <Request>::Authenticate(pagefold_protocol::Token("x".repeat(15 << 20)));
        let upload = thread::spawn(move || drop(link.send(frame::ONE_WAY, &long)));
        slow_end.read_exact(&mut [0; 1024]).unwrap();
        heartbeat.start(Handle(1), &Course::along(slow), Beat::Renewal).unwrap();
        heartbeat.start(Handle(2), &Course::along(sound), Beat::Renewal).unwrap();
        let (mut decoder, mut renewals) = (frame::Decoder::default(), 0);
        while renewals < 3 {
            let count = sound_end.read(decoder.space()).unwrap();
            decoder.filled(count);
            renewals += std::iter::from_fn(|| decoder.frame::<Request>().unwrap()).count();
        }
        assert!(!upload.is_finished(), "the renewals waited for the other server's link");
        [1, 2].into_iter().for_each(|handle| heartbeat.stop(Handle(handle)));
    }
}
