//! The signs of life of `pagefold follow` to one server.
//!
//! A server of 0.1.0 takes the end of such a connection for the end of `follow`. So these links are nobody else's, and one that is
//! silent is kept open until a later one has been answered.

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use pagefold_protocol::admin::Cluster;
use pagefold_protocol::region::Pledge;
use pagefold_protocol::{ProtocolVersion, Refusal, Request, Response, region};

use super::Network;
use super::link::Link;
use super::pool::Pool;
use crate::{Error, lock};

/// How long it waits for a link, and then for an answer.
const TO_ANSWER: Duration = Duration::from_secs(2);
/// The oldest of so many has been silent for too long for its end to count.
const MOST_LINKS: usize = 16;

/// The connections on which a server hears that `follow` is running.
pub struct Touch {
    server: String,
    pool: Mutex<Pool>,
    /// Oldest first.
    used: Vec<Arc<Link>>,
}

impl Touch {
    /// For the server at an address.
    pub fn new(server: String) -> Self {
        Self { server, pool: Mutex::default(), used: Vec::new() }
    }

    /// Gives one sign. If the server has taken it, this says whether that was as a pledge. It fails if the server refuses the token.
    pub(crate) fn give(&mut self, network: &Network, pledge: Pledge) -> Result<Option<bool>, Error> {
        let Some(link) = self.link(network) else { return Ok(None) };
        let is_pledged = link.version >= ProtocolVersion::V7;
        let request = if is_pledged { region::Request::Pledge(pledge) } else { region::Request::KeepInTouch };
        match self.ask(link, request) {
            Some(Err(Refusal::Denied(why))) => Err(Error::Denied(why)),
            answer => Ok(matches!(answer, Some(Ok(_))).then_some(is_pledged)),
        }
    }

    /// Says whether the server has heard it, or needs none.
    pub(crate) fn say_farewell(&mut self, network: &Network, pledge: Pledge) -> bool {
        self.link(network).is_some_and(|link| {
            link.version < ProtocolVersion::V7
                || matches!(self.ask(link, region::Request::Farewell(pledge)), Some(Ok(_)))
        })
    }

    fn ask(&mut self, link: Arc<Link>, request: region::Request) -> Option<Response> {
        self.used.retain(|it| !Arc::ptr_eq(it, &link));
        self.used.drain(..self.used.len().saturating_sub(MOST_LINKS));
        let id = link.expect();
        link.send(id, &<Request>::Cluster(Cluster::Region(request))).expect("it fits in a frame");
        let response = link.receive(id, Instant::now() + TO_ANSWER).ok().flatten();
        link.forget(id);
        let answer = response.map(|it| it.message);
        match &answer {
            Some(Ok(_)) => self.used.clear(),
            Some(Err(_)) => link.retire_if_denied(),
            None => link.retire(),
        }
        self.used.push(link);
        answer
    }

    fn link(&self, network: &Network) -> Option<Arc<Link>> {
        network.follow_token_file();
        let (token, until) = (network.credentials.token().1, Instant::now() + TO_ANSWER);
        lock(&self.pool).links().iter().for_each(|link| _ = link.retire_if_older(token));
        while Instant::now() < until {
            if let Poll::Ready(link) = network.poll_link_in(&self.pool, &self.server) {
                return link.ok();
            }
        }
        None
    }
}
