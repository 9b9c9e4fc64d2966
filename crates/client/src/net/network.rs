//! The servers that a process knows of, and its links to them.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{self, Cluster};
use pagefold_protocol::identity::Introduction;
use pagefold_protocol::{Answer, Change, Handle, Name, Refusal, Request, Response, recovery};

use super::acquaintance::{Acquaintance, Admission};
use super::call::{Call, Progress};
use super::contact::Contact;
use super::dial::Dial;
use super::heartbeat::Heartbeat;
use super::link::Link;
use super::meeting::Meeting;
use super::pins::OpenSnapshots;
use super::route::Route;
use super::{Credentials, Deadline, LONGEST_WORK, Lineage};
use crate::{Error, lock};

/// How many servers to remember, beyond those of the URL.
const MAX_LEARNED: usize = 16;
/// How long a server that failed is passed over.
const SUSPECT_FOR: Duration = Duration::from_secs(5);
/// And how long it is not asked for names, which another can look up as well.
const SHUN_FOR: Duration = Duration::from_secs(600);
/// A cluster that has never been reached is more likely misnamed than restarting.
const FIRST_CONTACT: Duration = Duration::from_secs(2);
/// How long an advertised address that has failed is left alone, while its server answers at an address of the URL.
const GO_ROUND_FOR: Duration = Duration::from_secs(30);

/// One process's view of the cluster.
pub struct Network {
    pub timeout: Duration,
    pub(super) open_snapshots: OpenSnapshots,
    pub(super) heartbeat: Heartbeat,
    pub(super) credentials: Credentials,
    acquaintance: Mutex<Acquaintance>,
    dials: Mutex<HashMap<String, Arc<Dial>>>,
    servers: Mutex<Servers>,
    routes: Mutex<HashMap<Name, Arc<Route>>>,
    lineages: Mutex<HashMap<DatabaseId, Arc<Lineage>>>,
    handles: AtomicU32,
    contact: Contact,
}

struct Servers {
    seeds: Vec<String>,
    /// Those to ask, best first. One that fails goes to the back.
    queue: VecDeque<String>,
    suspects: HashMap<String, Instant>,
}

/// It leaves room for a billion more.
fn first_handle() -> u32 {
    Handle::LEAST_RANDOM + getrandom::u32().unwrap_or_else(|_| std::process::id().reverse_bits()) / 2
}

impl Network {
    pub fn new(seeds: Vec<String>, credentials: Credentials, timeout: Duration) -> Arc<Self> {
        let contact = Contact::with(&seeds);
        let mut queue = VecDeque::from(seeds.clone());
        // Processes with one URL should not all start with one server.
        queue.rotate_left(std::process::id() as usize % seeds.len());
        Arc::new_cyclic(|network| Self {
            timeout,
            open_snapshots: OpenSnapshots::new(network.clone()),
            heartbeat: Heartbeat::default(),
            credentials,
            acquaintance: Mutex::new(Acquaintance::new(seeds.clone())),
            dials: Mutex::default(),
            servers: Mutex::new(Servers { seeds, queue, suspects: HashMap::new() }),
            routes: Mutex::default(),
            lineages: Mutex::default(),
            handles: AtomicU32::new(first_handle()),
            contact,
        })
    }

    pub fn deadline(&self) -> Deadline {
        Deadline::after(self.timeout)
    }

    /// Asks whichever server will answer.
    pub fn ask_any(&self, request: Cluster) -> Result<Result<admin::Answer, Refusal>, Error> {
        self.ask_first(None, request)
    }

    /// The same, but it starts with a server of the caller's choice.
    fn ask_first(
        &self,
        mut first: Option<String>,
        request: Cluster,
    ) -> Result<Result<admin::Answer, Refusal>, Error> {
        let (change, mut count, mut deadline) = (Change::Cluster(request), None, self.deadline());
        loop {
            let server = first.take().unwrap_or_else(|| self.any_server());
            match self.ask_at(&server, &change.request(count), &mut deadline) {
                Ok(Err(refusal @ Refusal::Recount(due))) => {
                    first = Some(server);
                    if count.replace(due).is_some() {
                        deadline.retry(&refusal.to_string())?;
                    }
                }
                Ok(Ok(Answer::Admin(answer))) => return Ok(Ok(answer)),
                Ok(Ok(_)) => return Err(Error::unexpected_answer()),
                Ok(Err(refusal)) => return Ok(Err(refusal)),
                Err(reason) => deadline.retry(&reason)?,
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
        self.ask_at_while(address, request, deadline, || ())
    }

    /// The same, and it calls `meanwhile` now and then as it waits.
    pub(super) fn ask_at_while(
        &self,
        address: &str,
        request: &Request,
        deadline: &mut Deadline,
        meanwhile: impl Fn(),
    ) -> Result<Response, String> {
        let link = self.link(address).inspect_err(|_| {
            if !self.dial(address).is_slow() {
                self.hurry_if_unreached(deadline);
            }
        })?;
        self.note_contact(deadline);
        if request.oldest_server() > link.version {
            return Ok(Err(link.too_old()));
        }
        let mut call = Call::send(link, None, request, &|| false).map_err(|error| error.to_string())?;
        let mut work = Deadline::after(work_of(request));
        let reason = loop {
            match call.wait(self.timeout) {
                Progress::Responded(frame) => {
                    match frame.message {
                        Err(Refusal::Later(reason) | Refusal::Ailing(reason)) => break reason,
                        // A server that loses the race to take a database over says that it is not the owner.
                        Err(refusal @ (Refusal::Abandoned | Refusal::NotOwner | Refusal::NoRoom)) => {
                            break refusal.to_string();
                        }
                        response => {
                            self.trust(address);
                            return Ok(response);
                        }
                    }
                }
                Progress::Suspect(reason) | Progress::Broken(reason) => break reason,
                Progress::Waiting => {
                    if deadline.passed() && work.passed() {
                        break call.overdue();
                    }
                    meanwhile();
                }
            }
        };
        self.suspect(address);
        Err(reason)
    }

    /// The route that this process has for a name. It may be to a database that was dropped since.
    pub(super) fn known_route(&self, name: &Name) -> Option<Arc<Route>> {
        lock(&self.routes).get(name).filter(|route| route.lineage.check().is_ok()).cloned()
    }

    /// What this process has seen of a database. It starts afresh once that has turned out to be of another history.
    pub(super) fn lineage(&self, database: DatabaseId) -> Arc<Lineage> {
        let mut lineages = lock(&self.lineages);
        let known = lineages.get(&database).filter(|lineage| lineage.check().is_ok()).cloned();
        known.unwrap_or_else(|| lineages.entry(database).insert_entry(Lineage::new(database)).get().clone())
    }

    /// Asks for the route to a database. Says whether the server only recalled it, so that it may be as stale.
    pub(super) fn look_up(
        &self,
        name: &Name,
        create: bool,
        may_recall: bool,
    ) -> Result<(Arc<Route>, bool), Error> {
        let request = Cluster::Open { name: name.clone(), create, may_recall };
        let admin::Answer::Opened { database, directions, writable, is_recalled } =
            self.ask_first(self.server_for(name), request)?.map_err(|why| Error::refused(why, name))?
        else {
            return Err(Error::unexpected_answer());
        };
        self.learn(directions.others);
        let route =
            Arc::new(Route::new(name.clone(), self.lineage(database), writable, directions.destination));
        lock(&self.routes).insert(name.clone(), route.clone());
        Ok((route, is_recalled))
    }

    /// The server that every process with this URL asks for a name, and that therefore knows it by heart.
    fn server_for(&self, name: &Name) -> Option<String> {
        let Servers { seeds, suspects, .. } = &*lock(&self.servers);
        let is_well = |seed: &&String| suspects.get(*seed).is_none_or(|since| since.elapsed() > SHUN_FOR);
        seeds.iter().filter(is_well).max_by_key(|seed| FixedState::default().hash_one((name, seed))).cloned()
    }

    /// Forgets a database that no longer exists, so that its name is looked up again.
    pub(super) fn forget(&self, route: &Route) {
        let mut routes = lock(&self.routes);
        if routes.get(&route.name).is_some_and(|known| known.id == route.id) {
            routes.remove(&route.name);
        }
    }

    pub(super) fn handle(&self) -> Handle {
        Handle(self.handles.fetch_add(1, Ordering::Relaxed))
    }

    /// The link to a server, connected afresh if need be.
    pub(super) fn link(&self, address: &str) -> Result<Arc<Link>, String> {
        let dial = |address: &str, rest| self.dial(address).link(address, self, rest);
        let way = lock(&self.acquaintance).way_to(address).map(|(seed, it)| (seed.to_owned(), it.is_alone));
        let Some((seed, is_alone)) = way else {
            return dial(address, Duration::ZERO).inspect_err(|_| self.suspect(address));
        };
        // Behind a tunnel, the address that a server advertises leads nowhere, or to another. The URL's still leads to it.
        // But that may be a load balancer's, and so is second best unless there is nothing to balance.
        if !is_alone && let Ok(link) = dial(address, GO_ROUND_FOR) {
            return Ok(link);
        }
        match dial(&seed, Duration::ZERO).inspect_err(|_| self.suspect(&seed)) {
            Ok(link) if link.leads_to(address) => Ok(link),
            Err(reason) if is_alone => Err(reason),
            _ => dial(address, Duration::ZERO).inspect_err(|_| self.suspect(address)),
        }
    }

    pub(super) fn introduction(&self) -> Introduction {
        lock(&self.acquaintance).introduction()
    }

    /// Fails unless the server that has answered at an address is of the cluster. False if it has to be asked again.
    pub(super) fn admit(&self, address: &str, meeting: &Meeting) -> Result<bool, String> {
        let admission = lock(&self.acquaintance).admit(address, &meeting.shown, meeting.identity.as_ref())?;
        if admission == Some(Admission::NewCluster) {
            // Open connections keep their links while those last. Whatever they reach after that has to have their history.
            lock(&self.routes).clear();
            lock(&self.dials).retain(|dialled, _| dialled == address);
            let Servers { seeds, queue, suspects } = &mut *lock(&self.servers);
            queue.retain(|known| seeds.contains(known));
            suspects.clear();
        }
        Ok(admission.is_some())
    }

    fn dial(&self, address: &str) -> Arc<Dial> {
        let mut dials = lock(&self.dials);
        dials.get(address).cloned().unwrap_or_else(|| {
            dials.retain(|_, dial| !dial.is_idle());
            dials.entry(address.into()).or_default().clone()
        })
    }

    /// The server that has gone longest without failing.
    pub(super) fn any_server(&self) -> String {
        lock(&self.servers).queue[0].clone()
    }

    pub(super) fn learn(&self, addresses: Vec<String>) {
        let acquaintance = lock(&self.acquaintance);
        let Servers { seeds, queue, .. } = &mut *lock(&self.servers);
        for address in addresses.into_iter().take(MAX_LEARNED) {
            if queue.contains(&address) || acquaintance.way_to(&address).is_some_and(|(_, it)| it.is_alone) {
                continue;
            }
            if queue.len() >= seeds.len() + MAX_LEARNED
                && let Some(worst) = queue.iter().rposition(|known| !seeds.contains(known))
            {
                queue.remove(worst);
            }
            queue.insert(1, address);
        }
    }

    pub(super) fn suspect(&self, address: &str) {
        let mut servers = lock(&self.servers);
        servers.suspects.insert(address.into(), Instant::now());
        servers.queue.make_contiguous().sort_by_key(|known| known == address);
    }

    /// The servers that have failed lately, as the cluster knows them.
    pub(super) fn suspects(&self) -> Vec<String> {
        let acquaintance = lock(&self.acquaintance);
        let mut servers = lock(&self.servers);
        servers.suspects.retain(|_, since| since.elapsed() < SHUN_FOR);
        let recent = servers.suspects.iter().filter(|(_, since)| since.elapsed() < SUSPECT_FOR);
        recent.map(|(address, _)| acquaintance.advertised(address).into()).collect()
    }

    fn hurry_if_unreached(&self, deadline: &mut Deadline) {
        let Servers { seeds, suspects, .. } = &*lock(&self.servers);
        if !self.contact.was_made() && seeds.iter().all(|seed| suspects.contains_key(seed)) {
            deadline.shorten(FIRST_CONTACT);
        }
    }

    /// The cluster is not misnamed after all, so it gets its full time.
    fn note_contact(&self, deadline: &mut Deadline) {
        self.contact.made();
        deadline.restore();
    }

    fn trust(&self, address: &str) {
        lock(&self.servers).suspects.remove(address);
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
        network.suspect(&slow);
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
