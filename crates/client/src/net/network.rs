//! The servers that a process knows of, and its links to them.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{self, Cluster};
use pagefold_protocol::identity::{Identity, Introduction, ProcessId};
use pagefold_protocol::{Answer, Change, Handle, Name, Refusal, Request, Response, recovery};

use super::acquaintance::{Acquaintance, Admission};
use super::contact::Contact;
use super::credentials::NewToken;
use super::crowd::Crowd;
use super::failure::{Failure, Fault};
use super::heartbeat::Heartbeat;
use super::link::Link;
use super::names::Names;
use super::neighbours::Neighbours;
use super::outage::{Outage, Try};
use super::pins::OpenSnapshots;
use super::pool::{self, Pool};
use super::question::Question;
use super::servers::Servers;
use super::{Attempts, Credentials, Deadline, LONGEST_WORK, Lineage};
use crate::{Error, lock};

/// A cluster that has never been reached is more likely misnamed than restarting.
const FIRST_CONTACT: Duration = Duration::from_secs(2);
/// How long an address that has failed is left alone.
const REST: Duration = Duration::from_millis(10);
/// The same for an advertised one, while its server answers at an address of the URL.
const GO_ROUND_FOR: Duration = Duration::from_secs(30);
/// How often to look for sockets that only abandoned work keeps open.
const TIDY_EVERY: Duration = Duration::from_secs(5);
/// So many routes are enough to tell whether the process has other work, which it has if their owners have answered this lately.
const ROUTES_LOOKED_AT: usize = 256;
const IN_USE_FOR: Duration = Duration::from_secs(600);

/// Called now and then during a wait, which an error ends.
type Meanwhile<'a> = &'a mut dyn FnMut(&Deadline) -> Result<(), Error>;

/// One process's view of the cluster.
pub struct Network {
    pub timeout: Duration,
    pub crowd: Arc<Crowd>,
    pub(super) open_snapshots: OpenSnapshots,
    pub(super) heartbeat: Heartbeat,
    pub(super) credentials: Credentials,
    pub(super) names: Names,
    pub(super) neighbours: Neighbours,
    pub(super) pool: Mutex<Pool>,
    acquaintance: Mutex<Acquaintance>,
    servers: Mutex<Servers>,
    lineages: Mutex<HashMap<DatabaseId, Arc<Lineage>>>,
    groups: Mutex<HashMap<u16, Arc<Outage>>>,
    /// That of the requests which any server can answer.
    outage: Outage,
    tidied: Mutex<Instant>,
    handles: AtomicU32,
    contact: Contact,
}

/// It leaves room for a billion more.
fn first_handle() -> u32 {
    Handle::LEAST_RANDOM + getrandom::u32().unwrap_or_else(|_| std::process::id().reverse_bits()) / 2
}

impl Network {
    pub fn new(seeds: Vec<String>, credentials: Credentials, timeout: Duration) -> Arc<Self> {
        let network = Arc::new_cyclic(|network| Self {
            timeout,
            crowd: Arc::default(),
            open_snapshots: OpenSnapshots::new(network.clone()),
            heartbeat: Heartbeat::default(),
            credentials,
            names: Names::default(),
            neighbours: Neighbours::default(),
            pool: Mutex::default(),
            contact: Contact::with(&seeds),
            acquaintance: Mutex::new(Acquaintance::new(seeds.clone())),
            servers: Mutex::new(Servers::new(seeds)),
            lineages: Mutex::default(),
            groups: Mutex::default(),
            outage: Outage::default(),
            tidied: Mutex::new(Instant::now()),
            handles: AtomicU32::new(first_handle()),
        });
        pool::register(&network);
        network
    }

    pub fn deadline(&self) -> Deadline {
        Deadline::after(self.timeout)
    }

    /// Asks whichever server will answer.
    pub fn ask_any(&self, request: Cluster) -> Result<Result<admin::Answer, Refusal>, Error> {
        let mut attempts = None;
        let answer = self.attempt(None, request, &mut attempts, &mut self.deadline(), &mut |_| Ok(()));
        answer.map_err(|error| Attempts::give_up(attempts, error))
    }

    /// The same, but it starts with a server of the caller's choice, and does not wait for lost attempts to expire.
    pub(super) fn ask_first(
        &self,
        first: Option<String>,
        request: Cluster,
        deadline: &mut Deadline,
        meanwhile: Meanwhile<'_>,
    ) -> Result<Result<admin::Answer, Refusal>, Error> {
        self.attempt(first, request, &mut None, deadline, meanwhile)
    }

    fn attempt(
        &self,
        mut first: Option<String>,
        request: Cluster,
        attempts: &mut Option<Attempts>,
        deadline: &mut Deadline,
        meanwhile: Meanwhile<'_>,
    ) -> Result<Result<admin::Answer, Refusal>, Error> {
        let change = Change::Cluster(request);
        let work = work_of(&change.request(None));
        loop {
            let server = first.take().unwrap_or_else(|| self.any_server());
            let mut request = |link: &Link, left: &Deadline| Attempts::next(attempts, &change, link, left);
            let response = self.ask_at_while(&server, &mut request, work, deadline, meanwhile)?;
            match response.inspect(|_| self.outage.end()) {
                Ok(Err(refusal @ Refusal::Recount(due))) => {
                    first = Some(server);
                    if Attempts::recount(attempts, due) {
                        deadline.retry(&refusal.to_string())?;
                    }
                }
                Ok(Ok(Answer::Admin(answer))) => return Ok(Ok(answer)),
                Ok(Ok(_)) => return Err(Error::unexpected_answer()),
                Ok(Err(refusal)) => return Ok(Err(refusal)),
                Err(reason) => {
                    let is_first_failure = deadline.cause().is_none();
                    self.outage.note_failure(Try::Search, &reason);
                    deadline.retry(&reason)?;
                    meanwhile(deadline)?;
                    while !(is_first_failure || self.outage.await_turn(Try::Search) || deadline.passed()) {
                        meanwhile(deadline)?;
                    }
                }
            }
        }
    }

    /// Asks one server something that is safe to repeat. An error means that another may do better.
    pub fn ask_at(
        &self,
        address: &str,
        request: &Request,
        deadline: &mut Deadline,
    ) -> Result<Response, String> {
        self.ask_at_while(address, &mut |_, _| request.clone(), work_of(request), deadline, &mut |_| Ok(()))
            .map_err(|error| error.to_string())?
    }

    fn ask_at_while(
        &self,
        address: &str,
        request: &mut dyn FnMut(&Link, &Deadline) -> Request,
        work: Duration,
        deadline: &mut Deadline,
        meanwhile: Meanwhile<'_>,
    ) -> Result<Result<Response, String>, Error> {
        self.follow_token_file();
        let (mut question, mut work) = (Question::to(address.into()), Deadline::after(work));
        loop {
            if let Poll::Ready(response) = question.poll(self, deadline, &mut *request) {
                return Ok(response);
            }
            if deadline.passed() && work.passed() {
                return Ok(Err(
                    question.give_up(self, Failure::elsewhere(format!("{address} is slow to answer")))
                ));
            }
            meanwhile(deadline)?;
        }
    }

    /// What this process has seen of a database. It starts afresh once that has turned out to be of another history.
    pub(super) fn lineage(&self, database: DatabaseId) -> Arc<Lineage> {
        let mut lineages = lock(&self.lineages);
        let known = lineages.get(&database).filter(|lineage| lineage.check().is_ok()).cloned();
        known.unwrap_or_else(|| lineages.entry(database).insert_entry(Lineage::new(database)).get().clone())
    }

    pub(super) fn outage_of(&self, group: u16) -> Arc<Outage> {
        lock(&self.groups).entry(group).or_default().clone()
    }

    /// Whether the process uses a database that serves, and so has better work for its threads than to wait.
    pub fn has_other_work(&self) -> bool {
        self.has_work_beyond(None)
    }

    /// The same, on another server than that of `link`.
    pub(super) fn has_work_beyond(&self, link: Option<Arc<Link>>) -> bool {
        let is_in_use = |other: Arc<Link>| {
            link.as_ref().is_none_or(|link| !Arc::ptr_eq(link, &other))
                && other.idle_since().is_none_or(|since| since.elapsed() < IN_USE_FOR)
        };
        let routes = self.names.routes(ROUTES_LOOKED_AT);
        let mut well = routes.iter().filter(|it| !it.gates.is_any_narrow() && !it.outages[0].is_on());
        well.any(|route| route.stuck().is_none() && route.any_link().is_some_and(is_in_use))
    }

    pub(super) fn server_for(&self, name: &Name) -> Option<String> {
        lock(&self.servers).for_name(name)
    }

    pub(super) fn handle(&self) -> Handle {
        Handle(self.handles.fetch_add(1, Ordering::Relaxed))
    }

    /// The link to a server, connected afresh if need be. It waits only a moment.
    pub(super) fn poll_link(&self, address: &str) -> Poll<Result<Arc<Link>, String>> {
        self.tidy_if_due();
        self.poll_link_in(&self.pool, address)
    }

    /// The same from any pool.
    pub(super) fn poll_link_in(&self, pool: &Mutex<Pool>, address: &str) -> Poll<Result<Arc<Link>, String>> {
        let dial = |address: &str, rest| {
            let dial = lock(pool).dial(address);
            dial.poll(address, self, rest)
        };
        let dial_in_earnest = |address: &str| {
            dial(address, REST).map_err(|Failure { fault, reason }| {
                self.note_failure(address, fault);
                reason
            })
        };
        let way = lock(&self.acquaintance).way_to(address).map(|(seed, it)| (seed.to_owned(), it.is_alone));
        let Some((seed, is_alone)) = way else { return dial_in_earnest(address) };
        // Behind a tunnel, the address that a server advertises leads nowhere, or to another. The URL's still leads to it.
        // But that may be a load balancer's, and so is second best unless there is nothing to balance.
        if !is_alone && let Ok(link) = ready!(dial(address, GO_ROUND_FOR)) {
            return Poll::Ready(Ok(link));
        }
        match ready!(dial_in_earnest(&seed)) {
            Ok(link) if link.leads_to(address) => Poll::Ready(Ok(link)),
            Err(reason) if is_alone => Poll::Ready(Err(reason)),
            _ => dial_in_earnest(address),
        }
    }

    fn tidy_if_due(&self) {
        let mut tidied = lock(&self.tidied);
        if tidied.elapsed() > TIDY_EVERY {
            *tidied = Instant::now();
            drop(tidied);
            self.names.routes(usize::MAX).iter().for_each(|route| route.tidy());
            lock(&self.pool).tidy();
        }
    }

    pub fn token(&self) -> Option<pagefold_protocol::Token> {
        self.credentials.token().0
    }

    /// Reads the token's file if that is due.
    pub(super) fn follow_token_file(&self) {
        if self.credentials.is_due() {
            self.read_token_file();
        }
    }

    /// Whether a request that `link` was denied may do better over a new one.
    pub(super) fn has_newer_token_than(&self, link: &Link) -> bool {
        self.read_token_file();
        link.retire_if_older(self.credentials.token().1)
    }

    /// A link shows one token, so a new one takes new links. Open transactions carry on over them, as after any reset.
    fn read_token_file(&self) {
        if let Some(token) = self.credentials.refresh() {
            let (edition, links) = (self.credentials.token().1, lock(&self.pool).links());
            links.iter().for_each(|link| _ = link.retire_if_older(edition));
            lock(&self.pool).tidy();
            if token == NewToken::OtherRights {
                self.names.forget_all();
            }
        }
    }

    pub(super) fn process(&self) -> ProcessId {
        lock(&self.acquaintance).process()
    }

    pub(super) fn introduction(&self) -> Introduction {
        lock(&self.acquaintance).introduction()
    }

    /// Fails unless the server that has answered at an address is of the cluster. False if it has to be asked again.
    pub(super) fn admit(
        &self,
        address: &str,
        shown: &Introduction,
        identity: &Identity,
    ) -> Result<bool, String> {
        let admission = lock(&self.acquaintance).admit(address, shown, identity)?;
        if admission == Some(Admission::NewCluster) {
            // Open connections keep their links while those last. Whatever they reach after that has to have their history.
            self.names.forget_all();
            lock(&self.pool).start_afresh(address);
            lock(&self.servers).forget_learned();
            lock(&self.groups).clear();
            self.neighbours.forget_all();
        }
        Ok(admission.is_some())
    }

    /// The server that has gone longest without failing.
    pub(super) fn any_server(&self) -> String {
        lock(&self.servers).best_first().next().expect("a URL names a server").clone()
    }

    /// The same among those that `link` does not lead to.
    pub(super) fn other_server(&self, link: &Link) -> Option<String> {
        lock(&self.servers).best_first().find(|server| !link.leads_to(server)).cloned()
    }

    /// The best server to ask what has become of an owner in a group, if any is better than the rest.
    pub(super) fn informant_on(&self, owner: &str, group: u16) -> Option<String> {
        let neighbour = self.neighbours.choose(group, owner, |it| !lock(&self.servers).has_just_failed(it));
        let link = self.link_to(owner);
        let is_another = |it: &str| it != owner && link.as_ref().is_none_or(|link| !link.leads_to(it));
        neighbour.or_else(|| lock(&self.servers).for_slow_group(group, is_another))
    }

    pub(super) fn has_other_server(&self, address: &str) -> bool {
        lock(&self.servers).best_first().any(|server| server != address)
    }

    pub(super) fn learn(&self, addresses: Vec<String>) {
        let acquaintance = lock(&self.acquaintance);
        let is_at_seed = |address: &String| acquaintance.way_to(address).is_some_and(|(_, it)| it.is_alone);
        lock(&self.servers).learn(addresses.into_iter().filter(|address| !is_at_seed(address)));
    }

    pub(super) fn note_failure(&self, address: &str, fault: Fault) {
        lock(&self.servers).note_failure(address, fault);
    }

    pub(super) fn note_success(&self, address: &str) {
        lock(&self.servers).note_success(address);
    }

    /// See [`super::dial::Dial::pass_over`].
    pub(super) fn pass_over(&self, address: &str) {
        lock(&self.pool).find(address).inspect(|dial| dial.pass_over());
    }

    /// Whether the last that is known of a server is that it could not be reached.
    pub(super) fn has_failed(&self, address: &str) -> bool {
        self.link_to(address).is_none() && lock(&self.servers).last_fault(address) == Some(Fault::Server)
    }

    fn link_to(&self, address: &str) -> Option<Arc<Link>> {
        lock(&self.pool).find(address)?.link()
    }

    /// The servers that the databases of a group should avoid, as the cluster knows them. One that has failed and has answered
    /// since is not among them, since a quiet server could lose a database by being named.
    pub(super) fn suspects(
        &self,
        group: u16,
        besides: impl IntoIterator<Item = String>,
        spared: Option<&str>,
    ) -> Vec<String> {
        let mut suspects = lock(&self.servers).suspects();
        suspects.retain(|address| {
            Some(&address[..]) != spared
                && self.link_to(address).is_none_or(|it| it.suspicion(Some(group)).is_some())
        });
        suspects.extend(besides);
        let acquaintance = lock(&self.acquaintance);
        let advertised = suspects.iter().map(|address| acquaintance.advertised(address).to_owned());
        std::collections::BTreeSet::from_iter(advertised).into_iter().collect()
    }

    /// Notes what has come of a dial. A cluster that has been reached is not misnamed, and so gets its full time. So does one
    /// that is only slow, even if an earlier try was given up.
    pub(super) fn note_contact(&self, address: &str, is_made: bool, deadline: &mut Deadline) {
        if is_made {
            self.contact.made();
        }
        if is_made || lock(&self.pool).dial(address).is_slow() {
            deadline.restore();
        } else if !self.contact.was_made() && lock(&self.servers).have_all_seeds_failed() {
            deadline.shorten(FIRST_CONTACT);
        }
    }

    pub(super) fn has_run_out_of_first_contact(&self, deadline: &Deadline) -> bool {
        !self.contact.was_made() && deadline.spent() > FIRST_CONTACT
    }
}

/// How long a server that is well may work on a request, if that is longer than the timeout.
fn work_of(request: &Request) -> Duration {
    match request {
        // It may compare all of a held history.
        Request::Cluster(Cluster::Recovery(recovery::Request::Adopt { .. })) => LONGEST_WORK,
        // These go through all databases.
        Request::Cluster(Cluster::Recovery(
            recovery::Request::CallOthers(_) | recovery::Request::ReplaceStoreIfCovered(_),
        )) => LONGEST_WORK,
        // It waits for its turn, and may copy or delete all of a cell.
        Request::Cluster(Cluster::Retire(_)) | Request::Counted(_, Change::Cluster(Cluster::Retire(_))) => {
            LONGEST_WORK
        }
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use pagefold_protocol::frame;

    use super::*;
    use crate::Settings;

    /// The address of a server that answers probes at once, and nothing else before `ready`.
    fn serve_from(ready: Instant) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            let ((mut socket, _), mut decoder) = (listener.accept().unwrap(), frame::Decoder::default());
            socket.write_all(&crate::net::meeting::welcome()).unwrap();
            let mut waiting = Vec::new();
            while let Ok(count @ 1..) = socket.read(decoder.space()) {
                decoder.filled(count);
                while let Some(request) = decoder.frame::<Request>().unwrap() {
                    waiting.push((request.id, matches!(request.message, Request::Probe(_))));
                }
                for (id, _) in waiting.extract_if(.., |(_, is_probe)| *is_probe || Instant::now() >= ready) {
                    let _ = socket.write_all(&frame::encode(id, &Response::Ok(Answer::Done)).unwrap());
                }
            }
        });
        address
    }

    #[test]
    fn a_new_process_that_first_tries_a_dead_server_waits_for_one_that_is_slow() {
        let (dead, slow) = ("127.0.0.1:1".to_owned(), serve_from(Instant::now() + 2 * FIRST_CONTACT));
        let credentials = Credentials::new(&Settings::new(&slow)).unwrap();
        let network = Network::new(vec![dead.clone(), slow.clone()], credentials, Duration::from_secs(120));
        let (request, mut deadline) = (Request::Cluster(Cluster::Status), network.deadline());
        network.note_failure(&slow, Fault::Server);
        network.ask_at(&dead, &request, &mut deadline).unwrap_err();
        while let Err(reason) = network.ask_at(&slow, &request, &mut deadline) {
            deadline.retry(&reason).unwrap();
        }
    }

    #[test]
    fn a_new_process_does_not_give_up_before_it_has_tried_every_server() {
        let (dead, untried) = ("127.0.0.1:1".to_owned(), "127.0.0.1:2".to_owned());
        let credentials = Credentials::new(&Settings::new(&dead)).unwrap();
        let network = Network::new(vec![dead.clone(), untried], credentials, Duration::from_secs(120));
        let (request, mut deadline) = (Request::Cluster(Cluster::Status), network.deadline());
        let until = Instant::now() + 2 * FIRST_CONTACT;
        while Instant::now() < until {
            let reason = network.ask_at(&dead, &request, &mut deadline).unwrap_err();
            deadline.retry(&reason).unwrap();
        }
    }
}
