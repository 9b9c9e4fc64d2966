//! Finding a database's owner, and finding it again.

use std::sync::{Arc, Mutex};

use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{self, Cluster, Destination};
use pagefold_protocol::{Answer, Name, Request, frame};

use super::link::Link;
use super::{Deadline, Lineage, Network};
use crate::{Error, lock};

/// Where one database is, as far as this process knows.
pub struct Route {
    pub name: Name,
    pub id: DatabaseId,
    pub lineage: Arc<Lineage>,
    /// Whether the token allows writing.
    pub writable: bool,
    step: Mutex<Step>,
}

/// The next thing to do to reach the owner.
#[derive(Clone)]
enum Step {
    Use(Arc<Link>),
    Follow(Destination),
    /// Ask this server, or any.
    Ask(Option<String>),
}

impl Route {
    pub fn new(name: Name, lineage: Arc<Lineage>, writable: bool, destination: Destination) -> Self {
        Self { name, id: lineage.database, lineage, writable, step: Mutex::new(Step::Follow(destination)) }
    }

    /// A route to the same database that has yet to be found, for a forked child.
    pub fn afresh(&self, lineage: Arc<Lineage>) -> Self {
        Self { name: self.name.clone(), lineage, step: Mutex::new(Step::Ask(None)), ..*self }
    }

    /// The link to the owner, if there is one already.
    pub fn current(&self) -> Option<Arc<Link>> {
        match &*lock(&self.step) {
            Step::Use(link) if !link.is_broken() => Some(link.clone()),
            _ => None,
        }
    }

    /// The link to the owner.
    pub fn link(&self, network: &Network, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        loop {
            if let Some(link) = self.current() {
                return Ok(link);
            }
            let step = lock(&self.step).clone();
            let mut ask = |server: &str, chosen| self.ask(network, server, chosen, deadline, || ());
            let next = match step {
                Step::Use(broken) => network.link(&broken.address).map(Step::Use),
                Step::Follow(Destination::Owner(owner)) => network.link(&owner).map(Step::Use),
                Step::Follow(Destination::Candidate(server)) => ask(&server, true)?.map(Step::Follow),
                Step::Ask(server) => {
                    ask(&server.unwrap_or_else(|| network.any_server()), false)?.map(Step::Follow)
                }
            };
            *lock(&self.step) = next.clone().unwrap_or(Step::Ask(None));
            match next {
                Ok(Step::Use(link)) => return Ok(link),
                Ok(_) if !deadline.passed() => {}
                Ok(_) => deadline.retry("the database has no owner")?,
                Err(reason) => deadline.retry(&reason)?,
            }
        }
    }

    /// Notes that the server on `link` does not own the database. It will know who does.
    pub fn disown(&self, link: &Arc<Link>) {
        self.leave(link, Step::Ask(Some(link.address.clone())));
    }

    /// Has another server look into the owner on `link`, which seems unwell, and says if it was replaced.
    /// That takes until the owner next renews its lease, or until the lease has run out.
    pub fn replace(&self, network: &Network, link: &Arc<Link>) -> bool {
        // An owner that hears from nobody is asked to resign. One that turns out to answer should not be.
        let keep_in_touch = || {
            if link.is_answering() {
                link.send(frame::ONE_WAY, &<Request>::Probe(Some(self.id))).expect("a probe fits in a frame");
            }
        };
        self.replace_while(network, link, keep_in_touch)
    }

    /// The same, doing something else than probing `link` meanwhile.
    pub fn replace_while(&self, network: &Network, link: &Arc<Link>, meanwhile: impl Fn()) -> bool {
        network.suspect(&link.address);
        if self.current().is_none_or(|current| current.address != link.address) {
            return true;
        }
        let server = network.any_server();
        if link.leads_to(&server) {
            return false;
        }
        match self.ask(network, &server, false, &mut network.deadline(), meanwhile) {
            Ok(Ok(Destination::Owner(owner))) if link.leads_to(&owner) => return false,
            Ok(Ok(destination)) => self.leave(link, Step::Follow(destination)),
            // With a token that has ended, only this link can still tell what became of a commit.
            Ok(Err(_)) | Err(Error::Denied(_)) => return false,
            Err(_) => self.leave(link, Step::Ask(None)),
        }
        true
    }

    /// Stops using `link`, unless another thread already has.
    fn leave(&self, link: &Arc<Link>, next: Step) {
        let mut step = lock(&self.step);
        if matches!(&*step, Step::Use(current) if current.address == link.address) {
            *step = next;
        }
    }

    /// The inner error is the server's failure, and the outer one is final.
    fn ask(
        &self,
        network: &Network,
        server: &str,
        chosen: bool,
        deadline: &mut Deadline,
        meanwhile: impl Fn(),
    ) -> Result<Result<Destination, String>, Error> {
        let (database, suspects) = (self.id, network.suspects());
        let request = if network.heartbeat.keeps_lock_in(database) {
            Cluster::RouteHolder { database, suspects, chosen }
        } else {
            Cluster::Route { database, suspects, chosen }
        };
        match network.ask_at_while(server, &Request::Cluster(request), deadline, meanwhile) {
            Ok(Ok(Answer::Admin(admin::Answer::Routed(directions)))) => {
                network.learn(directions.others);
                Ok(Ok(directions.destination))
            }
            Ok(Ok(_)) => Err(Error::unexpected_answer()),
            Ok(Err(refusal)) => {
                network.forget(self);
                Err(Error::refused(refusal, &self.name))
            }
            Err(reason) => Ok(Err(reason)),
        }
    }
}
