//! Connecting to one server, for all of a process's threads at once.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::Network;
use super::link::Link;
use super::meeting::Meeting;
use super::wire::{Handshake, Wire};
use crate::lock;

/// The way to one server. One thread connects, and those who come meanwhile share what came of it.
#[derive(Default)]
pub struct Dial {
    state: Mutex<State>,
    /// Whether the last try reached something that has yet to finish its handshake, or to say who it is.
    is_slow: AtomicBool,
}

#[derive(Default)]
struct State {
    link: Option<Arc<Link>>,
    handshake: Option<Handshake>,
    meeting: Option<Box<Meeting>>,
    /// When a try last failed, and why.
    failure: Option<(Instant, String)>,
}

impl Dial {
    /// The link, connected afresh if need be, unless a try has failed in the last `rest`.
    pub fn link(&self, address: &str, network: &Network, rest: Duration) -> Result<Arc<Link>, String> {
        let (asked, mut state) = (Instant::now(), lock(&self.state));
        state.link.take_if(|link| link.is_broken());
        match &*state {
            State { link: Some(link), .. } => return Ok(link.clone()),
            State { failure: Some((at, reason)), .. } if *at + rest > asked => return Err(reason.clone()),
            _ => {}
        }
        let link = state.connect(address, network).map(Arc::new);
        self.is_slow.store(state.handshake.is_some() || state.meeting.is_some(), Relaxed);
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

impl State {
    /// A link is made only to a server of the cluster, so a stranger never gets a request or the token.
    fn connect(&mut self, address: &str, network: &Network) -> Result<Link, String> {
        let cannot = |error: io::Error| format!("cannot connect to {address}: {error}");
        loop {
            let mut meeting = match self.meeting.take().filter(|meeting| !meeting.is_overdue()) {
                Some(meeting) => meeting,
                None => Wire::open(address, &network.credentials, &mut self.handshake)
                    .and_then(|wire| Meeting::start(wire, network.introduction()))
                    .map_err(cannot)?
                    .into(),
            };
            if !meeting.go_on().map_err(cannot)? {
                self.meeting = Some(meeting);
                return Err(format!("{address} does not answer"));
            }
            if network.admit(address, &meeting)? {
                meeting.wire.show_token(&network.credentials).map_err(cannot)?;
                return Ok(Link::new(address, *meeting));
            }
        }
    }
}
