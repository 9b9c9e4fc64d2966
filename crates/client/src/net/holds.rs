//! Keeping open snapshots pinned.
//!
//! An owner lets go of a pin that is not renewed, and a new owner has none. An application may sit inside a
//! transaction for hours without calling us, so this takes the client's only background threads.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pagefold_format::{DatabaseId, Version};
use pagefold_protocol::Handle;

use super::route::Route;
use super::{Network, Remote};
use crate::lock;

const RENEW_EVERY: Duration = Duration::from_secs(2);

/// The snapshots that a process has open.
pub struct Holds {
    network: Weak<Network>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: HashMap<Handle, Hold>,
    running: bool,
}

#[derive(Clone)]
struct Hold {
    route: Arc<Route>,
    snapshot: Version,
    /// Whether it has lasted through one round. Short transactions never cost a message.
    old: bool,
    /// Whether the owner has been asked for a pin, on this snapshot or on an earlier one.
    asked: bool,
}

impl Holds {
    pub fn new(network: Weak<Network>) -> Self {
        Self { network, state: Mutex::default() }
    }

    /// Says whether that ends a hold for which the owner has a pin.
    pub fn set(&self, handle: Handle, route: &Arc<Route>, snapshot: Option<Version>) -> bool {
        let mut state = lock(&self.state);
        let Some(snapshot) = snapshot else {
            return state.open.remove(&handle).is_some_and(|hold| hold.asked);
        };
        let asked = state.open.get(&handle).is_some_and(|hold| hold.asked);
        state.open.insert(handle, Hold { route: route.clone(), snapshot, old: false, asked });
        if !state.running {
            let network = self.network.clone();
            state.running = thread::Builder::new().name("pagefold".into()).spawn(|| run(network)).is_ok();
        }
        false
    }

    /// The holds to renew, or `None` if there are none at all and the thread should end.
    fn due(&self) -> Option<Vec<(Handle, Hold)>> {
        let mut state = lock(&self.state);
        state.running = !state.open.is_empty();
        let due =
            state.open.iter().filter(|(_, hold)| hold.old).map(|(handle, hold)| (*handle, hold.clone()));
        let due = due.collect();
        state.open.values_mut().for_each(|hold| (hold.asked, hold.old) = (hold.asked || hold.old, true));
        state.running.then_some(due)
    }
}

fn run(network: Weak<Network>) {
    let mut renewing = HashMap::<DatabaseId, JoinHandle<()>>::new();
    loop {
        thread::sleep(RENEW_EVERY);
        let Some(network) = network.upgrade() else { return };
        let Some(mut due) = network.holds.due() else { return };
        // An owner that is out of reach takes seconds to give up on, and must not hold up another's pins.
        renewing.retain(|_, thread| !thread.is_finished());
        due.sort_unstable_by_key(|(_, hold)| hold.route.id);
        for holds in due.chunk_by(|(_, a), (_, b)| a.route.id == b.route.id) {
            if let Entry::Vacant(entry) = renewing.entry(holds[0].1.route.id) {
                let (network, holds) = (network.clone(), holds.to_vec());
                let renew = move || {
                    for (handle, hold) in holds {
                        // A renewal that came after the end would keep the snapshot for nobody.
                        if lock(&network.holds.state).open.contains_key(&handle) {
                            Remote::renew(network.clone(), hold.route, handle, hold.snapshot);
                        }
                    }
                };
                _ = thread::Builder::new().name("pagefold".into()).spawn(renew).map(|it| entry.insert(it));
            }
        }
    }
}
