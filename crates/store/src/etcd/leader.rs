//! Finding a group's leader, and noticing that it has been replaced.
//!
//! Only speed depends on this. Any member gives a right answer or none, but a follower adds a round
//! trip, and a request to a leader that has been deposed would wait for seconds.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use tokio::sync::broadcast::{self, error::RecvError};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::backoff::Backoff;
use super::channel::{CALL_LIMIT, Channel, Failure};
use super::kinship::Kinship;
use super::wire::{Request, ResponseHeader, StatusRequest};

/// A call that takes longer than this makes us ask around.
const SUSPICION: Duration = Duration::from_millis(100);
/// A survey asks ever less often, since trouble that outlasts an election may be too much work.
const FIRST_POLL: Duration = Duration::from_millis(20);
const LAST_POLL: Duration = Duration::from_millis(100);
/// Hundreds of servers ask the same group. While it is only slow, their questions must not keep it so.
const LONGEST_POLL: Duration = Duration::from_millis(640);
/// Longer than an election. After this we settle for a follower that can reach the leader.
const SEARCH_LIMIT: Duration = Duration::from_millis(1500);
/// A member that says nothing at all for this long is taken to be cut off from us.
const SILENCE_LIMIT: Duration = Duration::from_secs(2);
const DETOUR_RECHECK: Duration = Duration::from_secs(5);

/// Where calls go.
#[derive(Clone, Copy, PartialEq)]
struct Route {
    member: usize,
    term: u64,
    /// Whether the member leads, rather than knows who does.
    direct: bool,
    /// The number of the connection over which it said so. A later one may lead to a stranger.
    connection: u64,
}

/// A member's number, and the way to a leader that it offers, if any.
type Report = (usize, Result<Option<Route>, String>);

/// Asks each member for reports, at its own pace, until nobody listens. All slow calls share one: if each
/// asked for itself, a group that fell behind would be buried in questions.
struct Survey {
    reports: broadcast::Receiver<Report>,
    _askers: JoinSet<()>,
}

/// A survey's reports from now on.
struct Reports {
    receiver: broadcast::Receiver<Report>,
    _survey: Arc<Survey>,
}

impl Reports {
    async fn next(&mut self) -> Option<Report> {
        loop {
            match self.receiver.recv().await {
                Err(RecvError::Lagged(_)) => {}
                report => return report.ok(),
            }
        }
    }
}

pub struct Leader {
    members: Vec<Arc<Channel>>,
    kinship: Arc<Kinship>,
    survey: Mutex<Weak<Survey>>,
    route: Mutex<Option<Route>>,
    /// The shortest pause between two questions to a member. It grows whenever the leader turns out to be alive, or a member is slow.
    pause: Arc<Backoff>,
}

impl Leader {
    pub fn new(members: Vec<Arc<Channel>>, kinship: Arc<Kinship>) -> Arc<Self> {
        let pause = Backoff::new(FIRST_POLL, LONGEST_POLL).into();
        Arc::new(Self { members, kinship, survey: Mutex::default(), route: Mutex::default(), pause })
    }

    pub fn kinship(&self) -> &Arc<Kinship> {
        &self.kinship
    }

    /// Sends a request to the leader, once at most.
    pub async fn call<R: Request>(self: &Arc<Self>, request: &R) -> Result<R::Response, Failure> {
        let known = self.route().is_some();
        match self.call_once(request).await {
            // The usual way to learn that an idle connection's leader has died.
            Err(Failure::NotSent(_)) if known => self.call_once(request).await,
            outcome => outcome,
        }
    }

    /// Where the leader was last found.
    pub fn address(&self) -> Option<&str> {
        self.route().filter(|route| route.direct).map(|route| &*self.members[route.member].address)
    }

    /// A connection to each member, whether it leads or not.
    pub fn members(&self) -> &[Arc<Channel>] {
        &self.members
    }

    /// The member that the last call went to, unless that failed.
    pub fn current(&self) -> Option<Arc<Channel>> {
        self.route().map(|route| self.members[route.member].clone())
    }

    /// Notices from an answer that there has been an election, which may have made our member a follower.
    pub fn observe(&self, header: Option<&ResponseHeader>) {
        self.route().take_if(|route| header.is_some_and(|header| header.raft_term > route.term));
    }

    async fn call_once<R: Request>(self: &Arc<Self>, request: &R) -> Result<R::Response, Failure> {
        let known = *self.route();
        let route = match known.filter(|route| self.members[route.member].is_connected_by(route.connection)) {
            Some(route) => route,
            None => self.find().await?,
        };
        let channel = &self.members[route.member];
        let outcome = tokio::select! {
            biased;
            outcome = channel.call_in(self.kinship.ours(), CALL_LIMIT, request) => outcome,
            why = self.hopeless(route) => Err(channel.abandon(why)),
        };
        if outcome.is_err() {
            self.route().take_if(|current| *current == route);
        }
        outcome
    }

    async fn find(self: &Arc<Self>) -> Result<Route, Failure> {
        let route = self.search().await?;
        *self.route() = Some(route);
        if !route.direct {
            let leader = Arc::downgrade(self);
            tokio::spawn(async move {
                loop {
                    sleep(DETOUR_RECHECK).await;
                    let Some(leader) = leader.upgrade().filter(|it| *it.route() == Some(route)) else {
                        break;
                    };
                    if let Ok(better) = leader.search().await {
                        *leader.route() = Some(better);
                    }
                }
            });
        }
        Ok(route)
    }

    async fn search(&self) -> Result<Route, Failure> {
        let deadline = Instant::now() + SEARCH_LIMIT;
        while let Err(failure) = self.kinship.settle(&self.members).await {
            sleep(FIRST_POLL).await;
            if Instant::now() >= deadline {
                return Err(failure);
            }
        }
        let mut reports = self.reports();
        let mut detour = None;
        let mut trouble = None;
        while let Ok(Some((member, report))) = timeout_at(deadline, reports.next()).await {
            match report {
                Ok(Some(route)) if route.direct => return Ok(route),
                Ok(Some(route)) => detour = Some(route),
                Ok(None) => drop(detour.take_if(|route| route.member == member)),
                Err(failure) => trouble = Some(format!(" ({failure})")),
            }
        }
        detour.ok_or_else(|| {
            let trouble = trouble.unwrap_or_default();
            Failure::NotSent(format!(
                "etcd has no leader that can be reached; most of its members must be up{trouble}"
            ))
        })
    }

    /// Ends, with the reason, when a call on this route is no longer worth waiting for.
    async fn hopeless(&self, route: Route) -> &'static str {
        sleep(SUSPICION.max(self.pause.current())).await;
        let mut reports = self.reports();
        let mut heard = Instant::now();
        while let Ok(Some((member, report))) =
            timeout_at(heard + SILENCE_LIMIT + self.pause.current(), reports.next()).await
        {
            match report {
                Ok(Some(newer)) if newer.term > route.term => return "the leader changed",
                Ok(_) if member == route.member => heard = Instant::now(),
                _ => {}
            }
        }
        "it has gone silent"
    }

    /// Joins the survey that is under way, or starts one.
    fn reports(&self) -> Reports {
        let mut current = self.survey.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(survey) = current.upgrade() {
            return Reports { receiver: survey.reports.resubscribe(), _survey: survey };
        }
        let (sender, receiver) = broadcast::channel(16);
        let mut askers = JoinSet::new();
        for (member, channel) in self.members.iter().enumerate() {
            let (kinship, pause) = (self.kinship.clone(), self.pause.clone());
            askers.spawn(keep_asking(member, channel.clone(), kinship, pause, sender.clone()));
        }
        let survey = Arc::new(Survey { reports: receiver.resubscribe(), _askers: askers });
        *current = Arc::downgrade(&survey);
        Reports { receiver, _survey: survey }
    }

    fn route(&self) -> MutexGuard<'_, Option<Route>> {
        self.route.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn keep_asking(
    member: usize,
    channel: Arc<Channel>,
    kinship: Arc<Kinship>,
    least_pause: Arc<Backoff>,
    reports: broadcast::Sender<Report>,
) {
    let mut pause = FIRST_POLL;
    loop {
        let asked = Instant::now();
        let report = ask(member, &channel, &kinship).await;
        let still_leads = matches!(report, Ok(Some(Route { direct: true, .. })));
        if still_leads || report.is_ok() && asked.elapsed() > SUSPICION {
            least_pause.double();
        }
        if reports.send((member, report.map_err(|why| why.to_string()))).is_err() {
            return;
        }
        sleep(pause.max(least_pause.current())).await;
        pause = LAST_POLL.min(pause + pause / 16);
    }
}

async fn ask(member: usize, channel: &Channel, kinship: &Kinship) -> Result<Option<Route>, Failure> {
    let status = channel.call_within(SEARCH_LIMIT / 2, &StatusRequest {}).await?;
    kinship.check(member, channel, status.header.as_ref()).map_err(Failure::NotSent)?;
    let connection = channel.connections_made();
    let direct = status.header.is_some_and(|header| header.member_id == status.leader);
    Ok((status.leader != 0 && !status.is_learner).then_some(Route {
        member,
        term: status.raft_term,
        direct,
        connection,
    }))
}
