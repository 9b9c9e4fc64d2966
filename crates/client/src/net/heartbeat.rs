//! Telling owners that this process is alive, for as long as it has a reservation or is waiting for one.
//!
//! The application may think for a long time between two calls, so this takes a thread, while there is need.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use pagefold_protocol::{Handle, Request, frame, transaction};

use super::route::Route;
use crate::lock;

/// A fifth of the time for which a server before version 4 lets one who is alone be silent.
const PERIOD: Duration = Duration::from_millis(100);

/// The connections that keep their turn while the process lives.
#[derive(Clone, Default)]
pub struct Heartbeat(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    routes: HashMap<Handle, Arc<Route>>,
    is_running: bool,
}

impl Heartbeat {
    pub fn start(&self, handle: Handle, route: &Arc<Route>) -> io::Result<()> {
        let mut state = lock(&self.0);
        if !state.is_running {
            let this = self.clone();
            thread::Builder::new().name("pagefold".into()).spawn(|| this.run())?;
            state.is_running = true;
        }
        state.routes.insert(handle, route.clone());
        Ok(())
    }

    pub fn stop(&self, handle: Handle) {
        lock(&self.0).routes.remove(&handle);
    }

    fn run(self) {
        loop {
            thread::sleep(PERIOD);
            let mut state = lock(&self.0);
            if state.routes.is_empty() {
                state.is_running = false;
                return;
            }
            let routes = state.routes.clone();
            drop(state);
            for (handle, route) in routes {
                if let Some(link) = route.current() {
                    let renewal = Request::Transaction(route.id, handle, &transaction::Request::Renew);
                    // A link that has broken has lost the turn already.
                    let _ = link.send(frame::ONE_WAY, &renewal);
                }
            }
        }
    }
}
