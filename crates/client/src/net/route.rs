//! Finding a database's owner, and finding it again.
//!
//! A process has one search under way for a database, however many of its threads wait for that.

use std::sync::{Arc, Mutex, Weak};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Locator};
use pagefold_protocol::admin::{self, Cluster, Destination};
use pagefold_protocol::transaction::Snapshot;
use pagefold_protocol::{Answer, Name, Request};

use super::baton::Baton;
use super::call::Call;
use super::course::Succession;
use super::failure::Fault;
use super::gate::Gates;
use super::link::Link;
use super::outage::{Outage, Try};
use super::question::Question;
use super::relays::Relays;
use super::slow::PartialOutage;
use super::{Deadline, LEFT_AFTER, Lineage, Network, SLICE};
use crate::{Error, lock};

/// A candidate that has failed so often and is still offered can't even write down that it is the owner, though the server
/// that offers it reads the same store.
const TRIES_OF_A_CANDIDATE: usize = 2;

/// Where one database is, as far as this process knows.
pub struct Route {
    pub name: Name,
    pub id: DatabaseId,
    pub lineage: Arc<Lineage>,
    /// Whether the token allows writing.
    pub writable: bool,
    /// Those of the database, and of its group.
    pub outages: [Arc<Outage>; 2],
    /// That of the store from which the owner reads the pages that it lacks.
    pub read_outage: Arc<PartialOutage>,
    pub gates: Gates,
    pub relays: Arc<Relays>,
    pub succession: Succession,
    /// The request that shows a new owner what the process has seen.
    pub comparison: Baton<Option<(Call, Vec<Snapshot>)>>,
    step: Mutex<Step>,
    search: Baton<Search>,
}

/// The next thing to do to reach the owner.
#[derive(Clone)]
enum Step {
    /// The network may close a link that is idle.
    Use(Weak<Link>, String),
    Follow(Destination),
    /// Ask this server, or any.
    Ask(Option<String>),
    /// Ask any before dialling this owner, which has failed for another database and has probably been replaced.
    AskBefore(String),
    /// The name has yet to be looked up.
    LookUp,
}

#[derive(Default)]
struct Search {
    /// With when anybody last waited for it.
    question: Option<(Question, Instant)>,
    /// Whether the last try failed, so that the next has to wait its turn.
    has_failed: bool,
    failed_candidates: Vec<String>,
    /// Those of them that the cluster is asked to pass over.
    hopeless: Vec<String>,
    last_owner: Option<String>,
    /// The same, whether or not it was reached.
    last_dialled: Option<String>,
}

/// What has come of asking about an owner that seems unwell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inquiry {
    Replaced,
    /// This thread has waited a moment for the verdict, and should go on.
    UnderWay,
    /// The owner stays, or another thread is asking, or it is too soon to ask again.
    Over,
}

impl Route {
    pub fn new(
        network: &Network,
        name: Name,
        id: DatabaseId,
        writable: bool,
        destination: Destination,
    ) -> Self {
        Self::at(network, name, network.lineage(id), writable, Step::Follow(destination))
    }

    /// What stands for the route while a name can't be looked up. It leads to no database.
    pub fn unknown(network: &Network, name: Name) -> Self {
        let route = Self::at(network, name, Lineage::new(DatabaseId(0)), true, Step::LookUp);
        Self { outages: Default::default(), ..route }
    }

    /// A route to the same database that has yet to be found, for a forked child. It takes no lock.
    pub fn afresh(&self, network: &Network, lineage: Arc<Lineage>) -> Self {
        match self.id {
            DatabaseId(0) => Self::unknown(network, self.name.clone()),
            _ => Self::at(network, self.name.clone(), lineage, self.writable, Step::Ask(None)),
        }
    }

    fn at(network: &Network, name: Name, lineage: Arc<Lineage>, writable: bool, step: Step) -> Self {
        let (id, (read_outage, gates, comparison, search)) = (lineage.database, Default::default());
        let outages = [Arc::default(), network.outage_of(Locator::default().group_of(id))];
        Self {
            name,
            id,
            relays: Relays::new(lineage.clone()),
            succession: Succession::default(),
            lineage,
            writable,
            outages,
            read_outage,
            gates,
            comparison,
            step: step.into(),
            search,
        }
    }

    pub fn group(&self) -> u16 {
        Locator::default().group_of(self.id)
    }

    /// The link to the owner, if there is one already.
    pub fn current(&self) -> Option<Arc<Link>> {
        match &*lock(&self.step) {
            Step::Use(link, _) => link.upgrade().filter(|link| !link.is_broken()),
            _ => None,
        }
    }

    /// The same, or else to a relay that is ready.
    pub fn any_link(&self) -> Option<Arc<Link>> {
        self.relays.ready_besides(None).map(|way| way.link).or_else(|| self.current())
    }

    /// Why the database or its group is stuck, if it is.
    pub fn stuck(&self) -> Option<String> {
        self.outages.iter().find_map(|outage| outage.stuck())
    }

    /// The link to the owner.
    #[cfg(test)]
    pub fn link(&self, network: &Network, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        loop {
            if let Poll::Ready(link) = self.poll_link(network, deadline) {
                return link;
            }
        }
    }

    /// The same, but it waits only a moment.
    pub fn poll_link(&self, network: &Network, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        if let Some(link) = self.current() {
            return Poll::Ready(Ok(link));
        }
        if let Some(mut search) = self.search.take(SLICE) {
            let outcome = self.go_on(&mut search, network, deadline);
            search.has_news = outcome.is_err() || self.current().is_some();
            outcome?;
        }
        if let Some(link) = self.current() {
            return Poll::Ready(Ok(link));
        }
        self.outages.iter().for_each(|outage| outage.note_waiting());
        deadline.check(|| self.outages[0].reason().unwrap_or_else(|| "the database has no owner".into()))?;
        Poll::Pending
    }

    /// Notes that the server on `link` does not own the database. It will know who does.
    pub fn disown(&self, link: &Arc<Link>) {
        self.leave(link, Step::Ask(Some(link.address.clone())));
    }

    /// Has another server look into the owner on `link`, if that seems unwell. The verdict comes when the owner next renews its
    /// lease, or when the lease has run out. An owner that `does_not_read` can't be probed.
    pub fn inquire(&self, network: &Network, link: &Arc<Link>, does_not_read: bool) -> Inquiry {
        let has_left = || self.current().is_none_or(|current| current.address != link.address);
        let Some(mut search) = self.search.take(Duration::ZERO).filter(|_| !has_left()) else {
            return if has_left() { Inquiry::Replaced } else { Inquiry::Over };
        };
        search.drop_left_question();
        if search.question.as_ref().is_none_or(|(question, _)| question.sent().is_none())
            && !does_not_read
            && link.suspicion(Some(self.group())).is_none()
        {
            search.question = None;
            return Inquiry::Over;
        }
        if search.question.is_none() {
            network.note_failure(&link.address, Fault::Server);
            let is_due = link.may_inquire() && (!search.has_failed || self.outages[1].take_turn(Try::Search));
            let choose =
                || network.informant_on(&link.address, self.group()).or_else(|| network.other_server(link));
            let Some(server) = is_due.then(choose).flatten() else { return Inquiry::Over };
            search.question = Some((Question::to(server), Instant::now()));
        }
        if !does_not_read && self.stuck().is_none() {
            // An owner that hears from nobody is asked to release the database. One that turns out to answer should not be.
            link.keep_in_touch(self.id);
        }
        let suspects = || network.suspects(self.group(), [link.address.clone()], None);
        let next = match self.poll_question(&mut search, network, &mut network.deadline(), false, suspects) {
            Poll::Pending => return Inquiry::UnderWay,
            Poll::Ready(Ok(Ok(Destination::Owner(owner)))) if link.leads_to(&owner) => None,
            Poll::Ready(Ok(Ok(destination))) => Some(Step::Follow(destination)),
            // With a token that has ended, only this link can still tell what became of a commit.
            Poll::Ready(Ok(Err(_)) | Err(Error::Denied(_))) => None,
            Poll::Ready(Err(_)) => Some(Step::Ask(None)),
        };
        // A server that could not be asked has given no verdict.
        if !search.has_failed {
            link.note_verdict(next.is_some());
        }
        next.map(|next| self.leave(link, next)).map_or(Inquiry::Over, |()| Inquiry::Replaced)
    }

    /// Lets go of requests that nobody waits for, and so of their links.
    pub fn tidy(&self) {
        self.search.take(Duration::ZERO).iter_mut().for_each(|search| search.drop_left_question());
        if let Some(mut comparison) = self.comparison.take(Duration::ZERO) {
            comparison.take_if(|(call, _)| call.link.is_broken());
        }
    }

    /// Stops using `link`, unless another thread already has.
    fn leave(&self, link: &Arc<Link>, next: Step) {
        let mut step = lock(&self.step);
        if matches!(&*step, Step::Use(_, address) if *address == link.address) {
            *step = next;
        }
    }

    /// Takes the next step, or part of it.
    fn go_on(&self, search: &mut Search, network: &Network, deadline: &mut Deadline) -> Result<(), Error> {
        if self.current().is_some() || search.has_failed && !self.await_turn(network) {
            return Ok(());
        }
        search.has_failed = false;
        search.drop_left_question();
        let step = lock(&self.step).clone();
        if let Step::Follow(Destination::Owner(owner)) = &step {
            search.last_dialled = Some(owner.clone());
        }
        let next = match step {
            Step::LookUp => return Err(Error::no_database(&self.name)),
            Step::Use(_, address) => {
                search.question = None;
                match network.has_failed(&address) && network.has_other_server(&address) {
                    true => Step::AskBefore(address),
                    false => Step::Follow(Destination::Owner(address)),
                }
            }
            Step::Follow(Destination::Owner(owner)) => match network.poll_link(&owner) {
                Poll::Pending => return Ok(()),
                Poll::Ready(Ok(link)) => {
                    if search
                        .last_owner
                        .replace(link.address.clone())
                        .is_some_and(|last| last != link.address)
                    {
                        self.gates.note_new_owner();
                    }
                    network.neighbours.add(self.group(), &link);
                    Step::Use(Arc::downgrade(&link), link.address.clone())
                }
                Poll::Ready(Err(reason)) => {
                    self.note_failure(search, &reason);
                    Step::Ask(None)
                }
            },
            step => match self.ask(search, step, network, deadline)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(next) => next,
            },
        };
        *lock(&self.step) = next;
        Ok(())
    }

    /// The databases of a group take turns, since they are likely to wait for the same store. But a new owner waits only so
    /// long for the holder of a lock.
    fn await_turn(&self, network: &Network) -> bool {
        let [own, group] = &self.outages;
        own.await_turn(Try::Search)
            && (network.heartbeat.keeps_lock_in(self.id) || group.await_turn(Try::Search))
    }

    fn note_failure(&self, search: &mut Search, reason: &str) {
        search.has_failed = true;
        self.outages.iter().for_each(|outage| outage.note_failure(Try::Search, reason));
    }

    fn ask(
        &self,
        search: &mut Search,
        step: Step,
        network: &Network,
        deadline: &mut Deadline,
    ) -> Poll<Result<Step, Error>> {
        let (server, candidate, spared) = match &step {
            Step::Follow(Destination::Candidate(server)) => (Some(server), Some(server), None),
            Step::AskBefore(owner) => (None, None, Some(&owner[..])),
            Step::Ask(server) => (server.as_ref(), None, None),
            _ => (None, None, None),
        };
        let neighbour = || network.informant_on(search.last_dialled.as_ref()?, self.group());
        let choose = || server.cloned().or_else(neighbour).unwrap_or_else(|| network.any_server());
        let new = || (Question::to(choose()), Instant::now());
        let is_older =
            search.question.get_or_insert_with(new).0.sent().is_some_and(|it| it < deadline.began());
        let hopeless = search.hopeless.clone();
        let suspects = || network.suspects(self.group(), hopeless, spared);
        Poll::Ready(Ok(
            match ready!(self.poll_question(search, network, deadline, candidate.is_some(), suspects)) {
                Ok(Ok(Destination::Candidate(offered))) if search.gives_up_on(&offered) => Step::Ask(None),
                Ok(Ok(destination)) => {
                    if let Destination::Owner(_) = destination {
                        (search.failed_candidates, search.hopeless) = Default::default();
                    }
                    Step::Follow(destination)
                }
                Ok(Err(_)) => {
                    let is_counted = |it: &&String| search.failures_of(it) < TRIES_OF_A_CANDIDATE;
                    search.failed_candidates.extend(candidate.filter(is_counted).cloned());
                    Step::Ask(None)
                }
                // The database may have been brought back before this caller came.
                Err(_) if is_older => step,
                Err(error) => return Poll::Ready(Err(error)),
            },
        ))
    }

    /// The inner error is the server's failure, and the outer one is final.
    fn poll_question(
        &self,
        search: &mut Search,
        network: &Network,
        deadline: &mut Deadline,
        chosen: bool,
        suspects: impl FnOnce() -> Vec<String>,
    ) -> Poll<Result<Result<Destination, String>, Error>> {
        let request = |_: &Link, _: &Deadline| match (self.id, suspects()) {
            (database, suspects) if network.heartbeat.keeps_lock_in(database) => {
                Request::Cluster(Cluster::RouteHolder { database, suspects, chosen })
            }
            (database, suspects) => Request::Cluster(Cluster::Route { database, suspects, chosen }),
        };
        let (mut question, _) = search.question.take().expect("the caller has put one");
        let Poll::Ready(response) = question.poll(network, deadline, request) else {
            search.question = Some((question, Instant::now()));
            return Poll::Pending;
        };
        search.has_failed = false;
        Poll::Ready(match response {
            Ok(Ok(Answer::Admin(admin::Answer::Routed(directions)))) => {
                network.learn(directions.others);
                Ok(Ok(directions.destination))
            }
            Ok(Ok(_)) => Err(Error::unexpected_answer()),
            Ok(Err(refusal)) => {
                network.names.forget(self);
                Err(Error::refused(refusal, &self.name))
            }
            Err(reason) => {
                self.note_failure(search, &reason);
                Ok(Err(reason))
            }
        })
    }
}

impl Search {
    fn drop_left_question(&mut self) {
        self.question.take_if(|(_, waited)| waited.elapsed() > LEFT_AFTER);
    }

    fn failures_of(&self, candidate: &str) -> usize {
        self.failed_candidates.iter().filter(|it| *it == candidate).count()
    }

    /// Whether the time has just come to ask for another than this candidate.
    fn gives_up_on(&mut self, offered: &String) -> bool {
        let is_time = self.failures_of(offered) >= TRIES_OF_A_CANDIDATE && !self.hopeless.contains(offered);
        self.hopeless.extend(is_time.then(|| offered.clone()));
        is_time
    }
}
