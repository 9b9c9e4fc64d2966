//! Finding a group's leader, and noticing that it has been replaced.
//!
//! Only speed depends on this. Any member gives a right answer or none, but a follower adds a round
//! trip, and a request to a leader that has been deposed would wait for seconds.
//!
//! A member that has a funnel is asked through that, which holds the question until there is news.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use tokio::sync::broadcast::{self, error::RecvError};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::backoff::Backoff;
use super::channel::{CALL_LIMIT, Channel, Failure};
use super::funnel::{HOLD, Look, View};
use super::kinship::Kinship;
use super::wire::{Request, ResponseHeader, StatusRequest, StatusResponse};

/// A call that takes longer than this, and than twice what others have lately taken, makes us ask around.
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
    view: View,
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
    /// For each member, the number of the last connection over which it has shown itself to be of our group.
    proven: Vec<Arc<AtomicU64>>,
    /// That of the calls which have no route, and that of those which are late. The first can't wait for a held question.
    search: Mutex<Weak<Survey>>,
    doubt: Mutex<Weak<Survey>>,
    route: Mutex<Option<Route>>,
    /// The shortest pause between two questions to a member. It grows whenever the leader turns out to be alive, or a member is slow.
    pause: Arc<Backoff>,
    late_after: Backoff,
}

impl Leader {
    pub fn new(members: Vec<Arc<Channel>>, kinship: Arc<Kinship>) -> Arc<Self> {
        let pause = Backoff::new(FIRST_POLL, LONGEST_POLL).into();
        let late_after = Backoff::new(SUSPICION, LONGEST_POLL);
        let (proven, (search, doubt, route)) =
            (members.iter().map(|_| Arc::default()).collect(), Default::default());
        Arc::new(Self { members, kinship, proven, search, doubt, route, pause, late_after })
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
        self.route().take_if(|route| header.is_some_and(|header| header.raft_term > route.view.term));
    }

    async fn call_once<R: Request>(self: &Arc<Self>, request: &R) -> Result<R::Response, Failure> {
        let known = *self.route();
        let route = match known.filter(|route| self.members[route.member].is_connected_by(route.connection)) {
            Some(route) => route,
            None => self.find().await?,
        };
        let (channel, began) = (&self.members[route.member], Instant::now());
        let outcome = tokio::select! {
            biased;
            outcome = channel.call_in(self.kinship.ours(), CALL_LIMIT, request) => outcome,
            why = self.hopeless(route) => Err(channel.abandon(why)),
        };
        if outcome.is_err() {
            self.route().take_if(|current| *current == route);
        } else {
            self.late_after.allow_for(began.elapsed());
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

    async fn search(self: &Arc<Self>) -> Result<Route, Failure> {
        let deadline = Instant::now() + SEARCH_LIMIT;
        while let Err(failure) = self.kinship.settle(&self.members).await {
            sleep(FIRST_POLL).await;
            if Instant::now() >= deadline {
                return Err(failure);
            }
        }
        let is_first = self.search.lock().unwrap_or_else(PoisonError::into_inner).strong_count() == 0;
        let mut reports = self.reports(&self.search, None);
        if is_first && self.members.iter().all(|it| it.entrance.is_some()) {
            self.go_on_searching();
        }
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

    /// Takes an answer that comes after its callers have given up. Otherwise a slow funnel would be asked in vain again and again.
    fn go_on_searching(self: &Arc<Self>) {
        let (leader, mut reports) = (Arc::downgrade(self), self.reports(&self.search, None));
        tokio::spawn(timeout_at(Instant::now() + CALL_LIMIT, async move {
            while let Some((_, report)) = reports.next().await {
                if let Ok(Some(route @ Route { direct: true, .. })) = report {
                    return leader.upgrade().into_iter().for_each(|it| *it.route() = Some(route));
                }
            }
        }));
    }

    /// Ends, with the reason, when a call on this route is no longer worth waiting for.
    async fn hopeless(&self, route: Route) -> &'static str {
        sleep(self.late_after.current().max(self.pause.current())).await;
        let mut reports = self.reports(&self.doubt, Some(route.view));
        let (mut heard, has_funnel) = (Instant::now(), self.members[route.member].entrance.is_some());
        let limit = if has_funnel { SILENCE_LIMIT + HOLD / 2 } else { SILENCE_LIMIT };
        while let Ok(Some((member, report))) =
            timeout_at(heard + limit + self.pause.current(), reports.next()).await
        {
            match report {
                Ok(Some(newer)) if newer.view.term > route.view.term => return "the leader changed",
                Ok(_) if member == route.member => heard = Instant::now(),
                _ => {}
            }
        }
        "it has gone silent"
    }

    /// Joins the survey that is under way, or starts one. Funnels hold that up for as long as their members have the `known` view.
    fn reports(&self, slot: &Mutex<Weak<Survey>>, known: Option<View>) -> Reports {
        let mut current = slot.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(survey) = current.upgrade() {
            return Reports { receiver: survey.reports.resubscribe(), _survey: survey };
        }
        let (sender, receiver) = broadcast::channel(16);
        let mut askers = JoinSet::new();
        for (member, channel) in self.members.iter().enumerate() {
            let (channel, kinship, proven) =
                (channel.clone(), self.kinship.clone(), self.proven[member].clone());
            let asker = Asker { member, channel, kinship, proven, known };
            askers.spawn(asker.keep_asking(self.pause.clone(), sender.clone()));
        }
        let survey = Arc::new(Survey { reports: receiver.resubscribe(), _askers: askers });
        *current = Arc::downgrade(&survey);
        Reports { receiver, _survey: survey }
    }

    fn route(&self) -> MutexGuard<'_, Option<Route>> {
        self.route.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Asker {
    member: usize,
    channel: Arc<Channel>,
    kinship: Arc<Kinship>,
    proven: Arc<AtomicU64>,
    /// What a funnel need not tell at once. After any other answer than a funnel's there is none.
    known: Option<View>,
}

impl Asker {
    async fn keep_asking(mut self, least_pause: Arc<Backoff>, reports: broadcast::Sender<Report>) {
        let (mut pause, mut absence) = (FIRST_POLL, Duration::ZERO);
        loop {
            let (asked, may_be_held) = (Instant::now(), self.known.is_some());
            let report = self.ask().await;
            let was_held = may_be_held && self.known.is_some();
            let still_leads = matches!(report, Ok(Some(Route { direct: true, .. })));
            if still_leads || report.is_ok() && !was_held && asked.elapsed() > SUSPICION {
                least_pause.double();
            }
            // The others tell of a leader. A member that is down need not be dialled by all servers fifty times a second.
            let is_down = report.is_err() && self.channel.entrance.is_some();
            absence = if is_down { (absence * 2).clamp(LAST_POLL, LONGEST_POLL) } else { Duration::ZERO };
            if reports.send((self.member, report.map_err(|why| why.to_string()))).is_err() {
                return;
            }
            if self.known.is_none() {
                sleep(pause.max(absence).max(least_pause.current())).await;
                pause = LAST_POLL.min(pause + pause / 16);
            }
        }
    }

    async fn ask(&mut self) -> Result<Option<Route>, Failure> {
        let (proven, known) = (self.proven.load(SeqCst), self.known.take());
        if self.channel.is_connected_by(proven)
            && let Some(sighting) = self.channel.sight(Look { known, ..Look::default() }).await.transpose()?
        {
            let status = sighting.status.ok_or(Failure::NotSent(sighting.trouble))?;
            let route = self.route_in(&status, proven)?;
            self.known = Some(View::from(&status));
            return Ok(route.filter(|_| self.channel.is_connected_by(proven)));
        }
        // Its connection is best made before it is needed.
        self.channel.entrance.as_ref().inspect(|it| _ = it.prepare(&self.channel));
        let status = self.channel.call_within(SEARCH_LIMIT / 2, &StatusRequest {}).await?;
        let connection = self.channel.connections_made();
        self.route_in(&status, connection).inspect(|_| self.proven.store(connection, SeqCst))
    }

    fn route_in(&self, status: &StatusResponse, connection: u64) -> Result<Option<Route>, Failure> {
        self.kinship.check(self.member, &self.channel, status.header.as_ref()).map_err(Failure::NotSent)?;
        let direct = status.header.is_some_and(|header| header.member_id == status.leader);
        let route = Route { member: self.member, view: status.into(), direct, connection };
        Ok((status.leader != 0 && !status.is_learner).then_some(route))
    }
}
