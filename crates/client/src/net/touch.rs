//! The signs of life of `pagefold follow` to one server. They have links of their own, so that they wait behind nothing.

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use pagefold_protocol::admin::Cluster;
use pagefold_protocol::{Answer, Refusal, Request, region};

use super::Network;
use super::link::Link;
use super::pool::Pool;
use crate::{Error, lock};

/// How long it waits for a link, and then for an answer.
const TO_ANSWER: Duration = Duration::from_secs(2);

/// The connections on which a server hears that `follow` is running.
pub struct Touch {
    server: String,
    pool: Mutex<Pool>,
}

impl Touch {
    /// For the server at an address.
    pub fn new(server: String) -> Self {
        Self { server, pool: Mutex::default() }
    }

    /// Asks once, and gives nothing if no answer comes soon. It fails if the server refuses the token, or is too old for this.
    pub(crate) fn ask(&self, network: &Network, request: region::Request) -> Result<Option<Answer>, Error> {
        let Some(link) = self.link(network) else { return Ok(None) };
        let request = <Request>::Cluster(Cluster::Region(request));
        if link.version < request.since() {
            return Err(Error::Invalid(format!("{} must be upgraded first", self.server)));
        }
        let id = link.expect();
        link.send(id, &request).expect("it fits in a frame");
        let response = link.receive(id, Instant::now() + TO_ANSWER).ok().flatten();
        link.forget(id);
        match response.map(|it| it.message) {
            Some(Ok(answer)) => return Ok(Some(answer)),
            Some(Err(refusal)) => {
                link.retire_if_denied();
                if let Refusal::Denied(why) = refusal {
                    return Err(Error::Denied(why));
                }
            }
            None => link.retire(),
        }
        Ok(None)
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
