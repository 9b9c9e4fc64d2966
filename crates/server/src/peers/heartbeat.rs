//! What a server finds out about itself, and tells the cluster.

mod relay_load;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::{ProtocolVersion, Refusal};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::relay_load::RelayLoad;
use crate::commit_store::groups::Groups;
use crate::metrics::gauge::Gauge;
use crate::ownership::owner_table::OwnerTable;
use crate::peers::members::cache::OwnCache;
use crate::peers::members::{HEARTBEAT, Members, QUICK_BEAT};
use crate::placement::{Assessor, Headroom, Report, Server, ServerKey, Strain, Usage, host};
use crate::provenance::identity;
use crate::served::Served;

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A report names no more databases than this, so that its size does not depend on their number.
pub const MOST_REPORTED: usize = 32;

pub struct Heartbeat {
    pub cache: OwnCache,
    address: String,
    groups: Arc<Groups>,
    members: Arc<Members>,
    owners: Arc<OwnerTable>,
    cache_bytes: u64,
    pub rack: Mutex<Option<String>>,
    pub gauge: Mutex<Gauge>,
    /// Held while reporting, so that a heartbeat cannot put back a server that has left.
    reporting: tokio::sync::Mutex<()>,
    assessment: Mutex<(Assessor, Option<Headroom>)>,
    core_set: Mutex<Option<u64>>,
    relay_load: Mutex<RelayLoad>,
}

/// See [`Report::follows`].
pub type Follows = Vec<(pagefold_format::DatabaseId, bool)>;

impl Heartbeat {
    pub fn new(
        address: String,
        groups: Arc<Groups>,
        members: Arc<Members>,
        owners: Arc<OwnerTable>,
        cache_bytes: u64,
    ) -> Self {
        let ((rack, reporting, assessment), gauge): (_, Gauge) =
            (Default::default(), Box::new(|| Some(Usage::IDLE)));
        Self {
            cache: members.own_cache(&address),
            address,
            groups,
            members,
            owners,
            cache_bytes,
            rack,
            gauge: gauge.into(),
            reporting,
            assessment,
            core_set: Mutex::default(),
            relay_load: Mutex::default(),
        }
    }

    /// Requests a second.
    pub fn load(&self) -> u64 {
        self.owners.lively_entries().iter().map(|entry| entry.tracker.lock().load()).sum()
    }

    pub fn strain(&self) -> Strain {
        self.assessment.lock().1.map_or(Strain::Calm, |it| it.strain)
    }

    /// The cores that it may run on, once that has been measured.
    pub fn cores(&self) -> Option<f32> {
        self.assessment.lock().1.map(|it| it.cores)
    }

    /// What other programs leave it, if the last second gave no sign of strain.
    pub fn supply_if_at_ease(&self) -> Option<f32> {
        let (assessor, headroom) = &*self.assessment.lock();
        assessor.is_at_ease().then(|| headroom.map_or(0.0, |it| it.supply))
    }

    /// This server as it would report itself now, less what it follows.
    pub fn server(&self) -> Server {
        let entries = self.owners.lively_entries();
        let mut databases = Vec::from_iter(
            entries
                .iter()
                .map(|entry| entry.tracker.lock().demand(&entry.owner, self.groups.number_of(entry.id()))),
        );
        databases.sort_by(|one, other| other.cores.total_cmp(&one.cores));
        let relayed = self.relay_load.lock().report();
        let parts = databases
            .iter()
            .map(|it| (it.cores, it.traffic))
            .chain(relayed.iter().map(|it| (it.cores, it.traffic)));
        let (load, traffic) = parts.fold((0.0, 0.0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
        let bytes = databases.iter().filter(|it| it.is_in_use).map(|it| it.bytes).sum();
        let key = ServerKey::new(self.members.home.number, &self.address);
        // However idle they are, the planner must hear of those that belong elsewhere.
        let rest = databases.split_off(databases.len().min(MOST_REPORTED));
        databases.extend(rest.into_iter().find(|it| it.assigned.is_some_and(|assigned| assigned != key)));
        let mut leads = self.groups.all();
        let mut members =
            leads.iter().flat_map(|group| &group.urls).filter_map(|url| url.rsplit("://").next());
        let votes = members.any(|member| host(member) == host(&self.address));
        leads.retain(|group| group.store.leader().map(host) == Some(host(&self.address)));
        let (headroom, stolen, stolen_now, speed) = {
            let (assessor, headroom) = &*self.assessment.lock();
            (*headroom, assessor.stolen(), assessor.stolen_now(), assessor.speed())
        };
        let busiest = databases.first().and_then(|first| entries.iter().find(|it| it.id() == first.id));
        let relays = busiest.into_iter().flat_map(|it| it.tracker.lock().relays.clone());
        let relay_homes = BTreeSet::from_iter(relays.map(|it| it.home.number));
        let report = Report {
            rack: self.rack.lock().clone(),
            headroom,
            load,
            traffic,
            bytes,
            cache_bytes: self.cache_bytes,
            leads: leads.iter().map(|group| group.number).collect(),
            databases,
            follows: Vec::new(),
            relayed,
            votes,
            stolen,
            stolen_now,
            speed: speed.filter(|_| self.groups.upgrade().is_complete(ProtocolVersion::V8)),
            relay_homes: relay_homes.into_iter().collect(),
            core_set: *self.core_set.lock(),
        };
        Server {
            key,
            address: self.address.clone(),
            count: self.owners.count() as u64,
            is_starved: self.strain() == Strain::Starved,
            report: report.into(),
        }
    }

    pub async fn report(&self, follows: Follows) -> Result<(), Refusal> {
        // Whoever sees this report takes it that the group is no fresh copy.
        identity::forget_if_moved(&self.members.home, &self.groups, &self.members).await?;
        let _reporting = self.reporting.lock().await;
        self.owners.accepting()?;
        let mut server = self.server();
        Arc::make_mut(&mut server.report).follows = follows;
        let (reported, noted) = tokio::join!(
            self.members.report(server, self.load()),
            self.cache.note_if_forgotten(&self.members.home)
        );
        reported.and(noted)
    }

    /// Reports news without waiting for the heartbeat, which would repeat a report that fails.
    pub async fn keep_telling_news(&self, follows: impl Fn() -> Follows) {
        loop {
            self.owners.news.notified().await;
            let _ = self.report(follows()).await;
            // A report looks at every database, and where there are many, a few more make no difference.
            sleep((QUICK_BEAT * (1 + self.owners.count() as u32 / 256)).min(HEARTBEAT)).await;
        }
    }

    /// Takes the server off the list, once its table of owners is closed.
    pub async fn leave(&self) -> Result<(), Refusal> {
        let _reporting = self.reporting.lock().await;
        self.cache.note_if_forgotten(&self.members.home).await?;
        self.members.leave(&self.address).await
    }

    /// Measures the server and its databases, and those that it relays, until it is cancelled.
    pub async fn keep_measuring(&self, relayed: impl Fn() -> Vec<Arc<Served>>) {
        let mut since = Instant::now();
        loop {
            sleep(MEASURE_EVERY).await;
            self.take_stock(std::mem::replace(&mut since, Instant::now()).elapsed(), &relayed());
        }
    }

    fn take_stock(&self, period: Duration, relayed: &[Arc<Served>]) {
        let relaying = self.relay_load.lock().look(relayed);
        let (usage, entries) = (self.gauge.lock()(), self.owners.lively_entries());
        *self.core_set.lock() = usage.map(|it| it.core_set);
        let worked: Duration = entries.iter().map(|entry| entry.tracker.lock().new_work(&entry.owner)).sum();
        let worked = (worked + relaying.0).div_duration_f32(period);
        let bytes: u64 = entries.iter().map(|entry| entry.tracker.lock().new_bytes(&entry.owner)).sum();
        let traffic = (bytes + relaying.1) as f32 / period.as_secs_f32();
        let overhead = usage.map_or(1.0, |usage| self.assessment.lock().0.overhead(usage, worked, traffic));
        let was_late = self.groups.conditions().lag.take_punctual_time() < period * 2 / 3;
        // A server that clients can't reach has nothing to do, and would otherwise look like the best place for more.
        let is_shunned = self.groups.conditions().audibility.is_shunned(Instant::now());
        let (before, after) = {
            let (assessor, headroom) = &mut *self.assessment.lock();
            let new = usage.map(|usage| assessor.assess(usage, worked * overhead, traffic, was_late));
            let new = new.map(|it| if is_shunned { it.at_most(worked * overhead) } else { it });
            (std::mem::replace(headroom, new).map(|it| it.strain), new.map(|it| it.strain))
        };
        let is_at_ease = self.assessment.lock().0.is_at_ease();
        entries.iter().for_each(|entry| entry.weigh(period, overhead, is_at_ease));
        self.relay_load.lock().weigh(period, overhead);

        let [was_strained, is_strained] = [before, after].map(|strain| strain > Some(Strain::Calm));
        self.groups.conditions().lag.expect_delays(self.assessment.lock().0.is_crowded_out());
        match (was_strained, is_strained) {
            (false, true) => tracing::info!(?usage, "this server is overloaded"),
            (true, false) => tracing::info!("this server is no longer overloaded"),
            _ => {}
        }
        if is_strained || before != after {
            self.owners.news.notify_one();
        }
    }
}
