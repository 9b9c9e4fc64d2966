//! Keeping open snapshots pinned.
//!
//! An owner lets go of a pin that is not renewed, and a new owner has none. An application may sit inside a
//! transaction for hours without calling us, so this takes the client's only background threads.
//!
//! A pin has a handle of its own. Under the connection's handle it would end with each write, since the owner
//! drops all that a handle holds on a rollback or a staged commit, though a cursor may go on reading.
//!
//! A short transaction has no pin, and its end is not told. An owner can't tell that from a process that was paused before it
//! could ask for one. So a process says when it has stopped taking snapshots of a database.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pagefold_format::{DatabaseId, Version};
use pagefold_protocol::{Handle, Request, transaction};

use super::background;
use super::course::Course;
use super::route::Route;
use super::{Departure, Network, Remote};
use crate::lock;

const RENEW_EVERY: Duration = Duration::from_secs(2);

/// The snapshots that a process has open.
pub struct OpenSnapshots {
    network: Weak<Network>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: HashMap<Handle, OpenSnapshot>,
    /// The databases whose owners have yet to be told that, and whether each was used in this round.
    unsettled: HashMap<DatabaseId, (Arc<Route>, bool)>,
    running: bool,
}

struct OpenSnapshot {
    course: Arc<Course>,
    snapshot: Version,
    /// Whether it has lasted through one round, on any snapshot. Short transactions never cost a message.
    old: bool,
    /// The handle under which the owner has been asked for a pin, on this snapshot or on an earlier one.
    pin: Option<Handle>,
}

/// One request for a pin.
#[derive(Clone)]
struct Renewal {
    connection: Handle,
    pin: Handle,
    course: Arc<Course>,
    snapshot: Version,
}

/// What one owner is told at a time.
#[derive(Default)]
struct Round {
    renewals: Vec<Renewal>,
    /// Present if those are all of the snapshots that are open there.
    settled: Option<Arc<Route>>,
}

impl OpenSnapshots {
    pub fn new(network: Weak<Network>) -> Self {
        Self { network, state: Mutex::default() }
    }

    /// Notes a connection's open snapshot, or moves it to another snapshot.
    ///
    /// It keeps its age when it is set again, or a busy connection would never come due.
    pub fn set(&self, connection: Handle, course: &Arc<Course>, snapshot: Version) {
        let (mut state, route) = (lock(&self.state), &course.route);
        let (old, pin) = state.open.get(&connection).map_or((false, None), |entry| (entry.old, entry.pin));
        state.open.insert(connection, OpenSnapshot { course: course.clone(), snapshot, old, pin });
        state.unsettled.entry(route.id).and_modify(|it| it.1 = true).or_insert_with(|| (route.clone(), true));
        if !state.running {
            let network = self.network.clone();
            state.running = background::spawn_loop(move || run(&network)).is_ok();
        }
    }

    /// Forgets a connection's open snapshot, and returns the handle of its pin if the owner has one.
    pub fn end(&self, connection: Handle) -> Option<Handle> {
        lock(&self.state).open.remove(&connection)?.pin
    }

    pub fn courses(&self) -> Vec<Arc<Course>> {
        lock(&self.state).open.values().map(|it| it.course.clone()).collect()
    }

    /// What each owner is to be told, or `None` if there is nothing left to look after and the thread should end.
    fn due(&self, network: &Network) -> Option<HashMap<DatabaseId, Round>> {
        let mut state = lock(&self.state);
        state.running = !state.open.is_empty() || !state.unsettled.is_empty();
        let mut due = HashMap::<_, Round>::new();
        for (&connection, entry) in &mut state.open {
            if std::mem::replace(&mut entry.old, true) {
                let pin = *entry.pin.get_or_insert_with(|| network.handle());
                let renewal =
                    Renewal { connection, pin, course: entry.course.clone(), snapshot: entry.snapshot };
                due.entry(entry.course.route.id).or_default().renewals.push(renewal);
            }
        }
        for (database, (route, _)) in state.unsettled.extract_if(|_, (_, was_used)| !std::mem::take(was_used))
        {
            due.entry(database).or_default().settled = Some(route);
        }
        state.running.then_some(due)
    }

    fn is_wanted(&self, renewal: &Renewal) -> bool {
        lock(&self.state).open.get(&renewal.connection).is_some_and(|entry| entry.pin == Some(renewal.pin))
    }
}

fn run(network: &Weak<Network>) {
    let mut renewing = HashMap::<DatabaseId, JoinHandle<()>>::new();
    loop {
        thread::sleep(RENEW_EVERY);
        let Some(network) = network.upgrade() else { return };
        let Some(mut due) = network.open_snapshots.due(&network) else { return };
        let start = |rounds: Vec<Round>| {
            let network = network.clone();
            background::spawn(move || send(rounds, &network))
        };
        // These wait for no answer, so one thread does for any number.
        let unpinned = Vec::from_iter(due.extract_if(|_, it| it.renewals.is_empty()).map(|(_, round)| round));
        if !unpinned.is_empty() {
            _ = start(unpinned);
        }
        // An owner that is out of reach takes seconds to give up on, and must not hold up another's pins.
        renewing.retain(|_, thread| !thread.is_finished());
        for (database, round) in due {
            if let Entry::Vacant(entry) = renewing.entry(database) {
                _ = start(vec![round]).map(|it| entry.insert(it));
            }
        }
    }
}

fn send(rounds: Vec<Round>, network: &Arc<Network>) {
    let mut settled = Vec::new();
    for round in rounds {
        // A renewal that came after the end would keep the snapshot for nobody.
        for renewal in round.renewals.into_iter().filter(|it| network.open_snapshots.is_wanted(it)) {
            Remote::renew(network.clone(), renewal.course, renewal.pin, renewal.snapshot);
        }
        if let Some(route) = round.settled {
            settled.extend(route.relays.links().into_iter().chain(route.current()).map(|it| (it, route.id)));
        }
    }
    settled.sort_unstable_by_key(|(link, _)| Arc::as_ptr(link));
    for same in settled.chunk_by(|one, other| Arc::ptr_eq(&one.0, &other.0)) {
        let end = |id| Request::Transaction(id, Handle::PROCESS, transaction::Request::End { blamed: None });
        same[0].0.tell_all_by(same.iter().map(|(_, id)| end(*id)), Departure::WithNext);
    }
}
