//! Connecting to one server, for all of a process's threads at once.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use super::Credentials;
use super::link::Link;
use super::wire::Handshake;
use crate::lock;

/// The way to one server. One thread connects, and those who come meanwhile share what came of it.
#[derive(Default)]
pub struct Dial {
    state: Mutex<State>,
    /// Whether the last try reached something that has yet to finish its handshake.
    is_slow: AtomicBool,
}

#[derive(Default)]
struct State {
    link: Option<Arc<Link>>,
    unfinished: Option<Handshake>,
    /// When a try last failed, and why.
    failure: Option<(Instant, String)>,
}

impl Dial {
    /// The link, connected afresh if need be.
    pub fn link(&self, address: &str, credentials: &Credentials) -> Result<Arc<Link>, String> {
        let (asked, mut state) = (Instant::now(), lock(&self.state));
        state.link.take_if(|link| link.is_broken());
        match &*state {
            State { link: Some(link), .. } => return Ok(link.clone()),
            State { failure: Some((at, reason)), .. } if *at > asked => return Err(reason.clone()),
            _ => {}
        }
        let link = Link::connect(address, credentials, &mut state.unfinished).map(Arc::new);
        self.is_slow.store(state.unfinished.is_some(), Relaxed);
        state.link = link.clone().ok();
        state.failure = link.clone().err().map(|reason| (Instant::now(), reason));
        link
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    /// Whether it has no live link and no handshake, and nobody is connecting.
    pub fn is_idle(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1
            && !self.is_slow()
            && lock(&self.state).link.as_ref().is_none_or(|link| link.is_broken())
    }
}
