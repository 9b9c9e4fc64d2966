//! The routes that a process has, by name, and looking up those that it lacks.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use pagefold_protocol::Name;
use pagefold_protocol::admin::{self, Cluster};

use super::baton::Baton;
use super::route::Route;
use super::slow::PartialOutage;
use super::{Deadline, Network, SLICE};
use crate::{Error, lock};

/// Called now and then while a request is stuck, with the reason. An error ends the wait.
pub type WhileStuck<'a> = &'a mut dyn FnMut(&str) -> Result<(), Error>;

#[derive(Default)]
pub struct Names {
    routes: Mutex<HashMap<Name, Arc<Route>>>,
    /// Of the threads that want one name, one asks.
    wanted: Mutex<HashMap<Name, Arc<Baton<()>>>>,
    outage: Arc<PartialOutage>,
}

impl Names {
    /// The route that this process has for a name. It may be to a database that was dropped since.
    pub fn known(&self, name: &Name) -> Option<Arc<Route>> {
        lock(&self.routes).get(name).filter(|route| route.lineage.check().is_ok()).cloned()
    }

    /// Some of the routes.
    pub fn routes(&self, most: usize) -> Vec<Arc<Route>> {
        lock(&self.routes).values().take(most).cloned().collect()
    }

    /// Forgets a database that no longer exists, so that its name is looked up again.
    pub fn forget(&self, route: &Route) {
        let mut routes = lock(&self.routes);
        if routes.get(&route.name).is_some_and(|known| known.id == route.id) {
            routes.remove(&route.name);
        }
    }

    pub fn forget_all(&self) {
        lock(&self.routes).clear();
    }

    /// Asks for the route to a database. Says whether that was only recalled, by the server or by this process, so that it may
    /// be stale.
    pub fn look_up(
        &self,
        network: &Network,
        name: &Name,
        (create, may_recall): (bool, bool),
        while_stuck: WhileStuck<'_>,
    ) -> Result<(Arc<Route>, bool), Error> {
        let mut deadline = network.deadline();
        let mut slow = self.outage.join();
        let mut meanwhile = |deadline: &Deadline| match slow.is_stuck(deadline.spent()) {
            true => while_stuck(deadline.cause().unwrap_or("the cluster is slow to find it")),
            false => Ok(()),
        };
        let baton = {
            let mut wanted = lock(&self.wanted);
            wanted.retain(|_, baton| Arc::strong_count(baton) > 1);
            wanted.entry(name.clone()).or_default().clone()
        };
        let mut turn = None;
        while may_recall && turn.is_none() {
            turn = baton.take(SLICE);
            turn.iter_mut().for_each(|turn| turn.has_news = true);
            if let Some(route) = self.known(name) {
                return Ok((route, true));
            }
            // One that has run out of time goes on alone, and so fails with a reason of its own.
            if deadline.passed() || network.has_run_out_of_first_contact(&deadline) {
                break;
            }
            meanwhile(&deadline)?;
        }
        let request = Cluster::Open { name: name.clone(), create, may_recall };
        let answer = network.ask_first(network.server_for(name), request, &mut deadline, &mut meanwhile)?;
        slow.note_answer();
        let admin::Answer::Opened { database, directions, writable, is_recalled } =
            answer.map_err(|why| Error::refused(why, name))?
        else {
            return Err(Error::unexpected_answer());
        };
        network.learn(directions.others);
        // Connections that are open go on sharing what the process has learned of the database.
        let known = self.known(name).filter(|it| (it.id, it.writable) == (database, writable));
        let route = known.filter(|it| it.any_link().is_some()).unwrap_or_else(|| {
            Arc::new(Route::new(network, name.clone(), database, writable, directions.destination))
        });
        lock(&self.routes).insert(name.clone(), route.clone());
        Ok((route, is_recalled))
    }
}
