//! Connecting to one server, for all of a process's threads and databases at once.
//!
//! A name may have many addresses, and each may be another server. They are tried in turn, one that is slow goes on beside
//! the next, and the first server of the cluster that answers is used.

use std::collections::{HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use pagefold_protocol::identity::Identity;

use super::attempt::{Advance, Attempt};
use super::baton::Baton;
use super::failure::{Failure, Fault};
use super::link::Link;
use super::meeting::Meeting;
use super::resolver::Resolver;
use super::{LEFT_AFTER, Network, SLICE, pool};
use crate::lock;

/// How many of a name's addresses are tried side by side.
const MOST_ATTEMPTS: usize = 3;
/// After this long without an answer from the resolver, a caller may turn to another server.
const SLOW_RESOLVER: Duration = Duration::from_millis(400);

/// A new link, with its address if the name has others.
type Made = (Arc<Link>, Option<SocketAddr>);

/// The way to one server.
#[derive(Default)]
pub struct Dial {
    state: Mutex<State>,
    work: Baton<Work>,
}

#[derive(Default)]
struct State {
    link: Option<Arc<Link>>,
    /// When a try last failed or was found overdue.
    failure: Option<(Instant, Failure)>,
    is_slow: bool,
    /// The address at which the link was made, if the name has others.
    one_of_many: Option<SocketAddr>,
    dialled: Option<Instant>,
}

#[derive(Default)]
struct Work {
    resolver: Resolver,
    round: Option<Round>,
}

/// One pass over a name's addresses.
struct Round {
    addresses: Vec<SocketAddr>,
    untried: VecDeque<SocketAddr>,
    attempts: VecDeque<Attempt>,
    /// Where servers of another cluster have answered.
    strangers: HashSet<SocketAddr>,
    failure: Option<Failure>,
    advanced: Instant,
}

impl Dial {
    /// The link, connected afresh if need be, unless a try has failed in the last `rest`. It waits only a moment.
    pub fn poll(&self, name: &str, network: &Network, rest: Duration) -> Poll<Result<Arc<Link>, Failure>> {
        let asked = Instant::now();
        self.link().inspect(|link| link.retire_if_stalled());
        let known = || {
            let failure = || lock(&self.state).failure.clone().filter(|(at, _)| *at + rest > asked);
            self.link().map(Ok).or_else(|| Some(Err(failure()?.1))).map_or(Poll::Pending, Poll::Ready)
        };
        let work = known().is_pending().then(|| self.work.take(SLICE)).flatten();
        let Some(mut work) = work.filter(|_| known().is_pending()) else { return known() };
        let last = lock(&self.state).one_of_many;
        let outcome = work.go_on(name, last, network);
        work.has_news = outcome.is_ready();
        let mut state = lock(&self.state);
        (state.is_slow, state.dialled) = (work.is_slow(), Some(asked));
        match &outcome {
            Poll::Ready(Ok((link, one_of_many))) => {
                (state.link, state.failure, state.one_of_many) = (Some(link.clone()), None, *one_of_many);
                // The token may have changed since it was shown.
                link.retire_if_older(network.credentials.token().1);
            }
            Poll::Ready(Err(failure)) => state.failure = Some((Instant::now(), failure.clone())),
            Poll::Pending => {}
        }
        outcome.map_ok(|(link, _)| link)
    }

    /// The link, if there is one already.
    pub fn link(&self) -> Option<Arc<Link>> {
        let mut state = lock(&self.state);
        state.link.take_if(|link| link.is_broken());
        state.link.clone()
    }

    /// Whether the last try has reached something, or the resolver, and is waiting for that.
    pub fn is_slow(&self) -> bool {
        lock(&self.state).is_slow
    }

    /// Has the next caller connect to another of the name's servers, if it has others.
    pub fn pass_over(&self) {
        if let State { link: Some(link), one_of_many: Some(_), .. } = &*lock(&self.state)
            && !link.is_advertised()
        {
            link.retire();
        }
    }

    /// Closes the sockets that nobody waits for. Says when it last dialled, unless it has a link or is at work.
    pub fn tidy(&self) -> Option<Instant> {
        self.work.take(Duration::ZERO)?.round.take_if(|round| round.advanced.elapsed() > LEFT_AFTER);
        self.link().is_none().then(|| lock(&self.state).dialled)?
    }
}

impl Work {
    fn is_slow(&self) -> bool {
        match &self.round {
            Some(round) => round.attempts.iter().any(Attempt::has_connected),
            None => !self.resolver.delay().is_zero(),
        }
    }

    /// `last` is tried last.
    fn go_on(
        &mut self,
        name: &str,
        last: Option<SocketAddr>,
        network: &Network,
    ) -> Poll<Result<Made, Failure>> {
        let mut round = match self.round.take().filter(|round| round.advanced.elapsed() < LEFT_AFTER) {
            Some(round) => round,
            None => match self.resolver.poll(name) {
                Poll::Ready(Ok(addresses)) => Round::over(addresses, last),
                Poll::Ready(Err(error)) => {
                    return Poll::Ready(Err(Failure::elsewhere(format!(
                        "cannot connect to {name}: {error}"
                    ))));
                }
                Poll::Pending if self.resolver.delay() < SLOW_RESOLVER => return Poll::Pending,
                Poll::Pending => {
                    return Poll::Ready(Err(Failure::elsewhere(format!(
                        "the resolver is slow to find {name}"
                    ))));
                }
            },
        };
        let outcome = round.go_on(name, network);
        let has_others = round.addresses.len() > 1;
        let is_exhausted = round.attempts.is_empty() && round.untried.is_empty();
        if !is_exhausted && !matches!(outcome, Poll::Ready(Ok(_))) {
            self.round = Some(Round { advanced: Instant::now(), ..round });
        }
        outcome.map_ok(|(link, address)| (Arc::new(link), has_others.then_some(address)))
    }
}

impl Round {
    fn over(mut addresses: Vec<SocketAddr>, last: Option<SocketAddr>) -> Self {
        addresses.sort_by_key(|address| Some(*address) == last);
        let (untried, (attempts, strangers, failure)) = (addresses.clone().into(), Default::default());
        Self { addresses, untried, attempts, strangers, failure, advanced: Instant::now() }
    }

    /// It fails once every address has failed or is overdue. The latter may yet succeed.
    fn go_on(&mut self, name: &str, network: &Network) -> Poll<Result<(Link, SocketAddr), Failure>> {
        // Not the time after the wait, since this process may be stopped meanwhile.
        let now = Instant::now();
        let are_overdue = |attempts: &VecDeque<Attempt>| attempts.iter().all(|it| it.is_overdue(now));
        let attempt = match self.untried.front().filter(|_| are_overdue(&self.attempts)).copied() {
            Some(address) => {
                self.untried.pop_front();
                self.attempts.truncate(MOST_ATTEMPTS - 1);
                pool::with_room_for_socket(|| Attempt::start(address))
            }
            None => Ok(self.attempts.pop_front().expect("a round ends with its last attempt")),
        };
        let trust = network.credentials.trust.as_ref();
        let advance =
            attempt.and_then(|it| Ok((it.address, it.go_on(name, trust, || network.introduction())?)));
        match advance {
            Ok((_, Advance::Unfinished(it))) if it.is_overdue(now) => self.attempts.push_back(it),
            Ok((_, Advance::Unfinished(it))) => self.attempts.push_front(it),
            Ok((address, Advance::Met(meeting))) => match self.admit(name, address, *meeting, network) {
                Ok(Some(link)) => return Poll::Ready(Ok((link, address))),
                Ok(None) => self.untried.push_front(address),
                Err(failure) => self.note(failure),
            },
            Err(error) => self.note(Failure::to_connect(name, &error)),
        }
        if !self.untried.is_empty() || !are_overdue(&self.attempts) {
            return Poll::Pending;
        }
        let failure = self.failure.clone().filter(|_| self.attempts.is_empty());
        Poll::Ready(Err(failure.unwrap_or_else(|| Failure::of_server(format!("{name} does not answer")))))
    }

    /// That this machine has no IPv6 says less than that the server refuses its other address.
    fn note(&mut self, failure: Failure) {
        self.failure.take_if(|earlier| earlier.fault == Fault::Elsewhere);
        self.failure.get_or_insert(failure);
    }

    /// A link is made only to a server of the cluster, so a stranger never gets a request or the token. `None` if the server
    /// has to be asked again.
    fn admit(
        &mut self,
        name: &str,
        address: SocketAddr,
        (meeting, identity): (Meeting, Identity),
        network: &Network,
    ) -> Result<Option<Link>, Failure> {
        // Whatever has answered says more than the addresses at which nothing has.
        self.failure = None;
        // One stranger among a name's servers does not make it another cluster's name.
        if identity.knows_any == Ok(false) && !meeting.shown.known.is_empty() {
            self.strangers.insert(address);
            let servers = self.addresses.iter().filter(|it| it.is_ipv4() == address.is_ipv4()).count();
            if 2 * self.strangers.len() <= servers {
                return Err(Failure::of_server(format!(
                    "the server of {name} at {address} is of another cluster"
                )));
            }
        }
        if !network.admit(name, &meeting.shown, &identity).map_err(Failure::of_server)? {
            return Ok(None);
        }
        let (token, edition) = network.credentials.token();
        token
            .map_or(Ok(()), |it| meeting.wire.show_token(it))
            .map_err(|it| Failure::to_connect(name, &it))?;
        Ok(Some(Link::new(name, meeting, identity, edition)))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;
    use crate::Settings;
    use crate::net::{Credentials, meeting};

    #[test]
    fn a_name_leads_to_whichever_of_its_addresses_answers() {
        let listeners = [(); 6].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap()));
        let [_hung @ .., closed, well] = listeners;
        drop(closed);
        let server = std::thread::spawn(move || {
            let (mut socket, _) = well.accept().unwrap();
            socket.write_all(&meeting::welcome()).map(|()| socket)
        });
        let credentials = Credentials::new(&Settings::new("db.test")).unwrap();
        let network = Network::new(vec!["db.test:7433".into()], credentials, Duration::from_secs(120));
        let mut round = Round::over(addresses.clone(), None);
        let found =
            std::iter::repeat_with(|| round.go_on("db.test:7433", &network)).find_map(|it| match it {
                Poll::Ready(Ok((_, address))) => Some(address),
                _ => None,
            });
        assert_eq!(found.as_ref(), addresses.last());
        server.join().unwrap().unwrap();
    }
}
