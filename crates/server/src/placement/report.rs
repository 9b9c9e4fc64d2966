//! What a server says of itself and of its databases. Processor time is in cores: 0.5 is half a second in each second.
//! Traffic is in bytes a second, in the busier direction.

use pagefold_format::DatabaseId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::relaying::is_candidate;
use super::round::NOTABLE;

/// From the first of these parts of stolen time a server is given no work that can go elsewhere. From the second, its work leaves.
const SHUNNED_FROM: f32 = 0.3;
const ROBBED_FROM: f32 = 0.45;

/// Names a server in few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerKey {
    /// The group in whose server pool it is.
    pub home: u16,
    hash: u64,
}

impl ServerKey {
    pub fn new(home: u16, address: &str) -> Self {
        Self { home, hash: xxh3_64(address.as_bytes()) }
    }
}

/// A server that has reported lately.
#[derive(Clone, Debug)]
pub struct Server {
    pub key: ServerKey,
    pub address: String,
    /// How many databases it owns.
    pub count: u64,
    /// Unlike the report, this is known of the previous release's servers too.
    pub is_starved: bool,
    pub report: std::sync::Arc<Report>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub rack: Option<String>,
    /// `None` until it has been measured.
    pub headroom: Option<Headroom>,
    /// The cores that all of its databases use.
    pub load: f32,
    /// Their traffic with clients.
    pub traffic: f32,
    /// The size of those that are in use.
    pub bytes: u64,
    /// The room in its cache.
    pub cache_bytes: u64,
    /// The groups whose leaders are on its machine.
    pub leads: Vec<u16>,
    /// Some of the databases that it serves, the busiest first.
    pub databases: Vec<Demand>,
    /// Those that it stands by for, and whether it is warm for each.
    pub follows: Vec<(DatabaseId, bool)>,
    /// Those that it relays. They count in `load` and `traffic`. This and the rest are stored apart, where version 6 does not look.
    #[serde(skip)]
    pub relayed: Vec<Relayed>,
    /// Whether a member of etcd is on its machine.
    #[serde(skip)]
    pub votes: bool,
    /// As in [`Usage`](super::Usage), if it is known.
    #[serde(skip)]
    pub core_set: Option<u64>,
    /// As in [`Assessor::stolen`](super::Assessor::stolen).
    #[serde(skip)]
    pub stolen: f32,
    /// As in [`Assessor::stolen_now`](super::Assessor::stolen_now).
    #[serde(skip)]
    pub stolen_now: f32,
    /// The pools of the relays that serve its busiest database.
    #[serde(skip)]
    pub relay_homes: Vec<u16>,
    /// As in [`Assessor::speed`](super::Assessor::speed).
    #[serde(skip)]
    pub speed: Option<f32>,
}

/// What one database takes of a relay.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub id: DatabaseId,
    pub cores: f32,
    pub traffic: f32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Headroom {
    /// The cores that it may run on.
    pub cores: f32,
    /// What other programs leave of those.
    pub supply: f32,
    /// The same over the last dozen seconds or so.
    pub usual_supply: f32,
    /// What its databases could use of that. It is less if one thread or the network is the limit.
    pub capacity: f32,
    /// The traffic that other programs leave room for. It is infinite where the link's speed is not known.
    pub bandwidth: f32,
    pub strain: Strain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Strain {
    Calm,
    /// It has been nearly full for some time, so requests queue.
    Overloaded,
    /// It never catches up, so its databases want more than they are seen to use.
    Saturated,
    /// Its threads are late though it does little. Even an idle database is badly served there.
    Starved,
}

/// What one database takes of its owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub id: DatabaseId,
    pub group: u16,
    pub cores: f32,
    /// The most that it has used in the last few minutes.
    pub peak: f32,
    pub traffic: f32,
    /// The size of its newest version.
    pub bytes: u64,
    /// Requests a second.
    pub requests: f32,
    /// Commits a second.
    pub commits: f32,
    pub is_in_use: bool,
    /// Whether its owner has just renewed its lease, and knows of no recovery that has replaced it.
    pub is_current: bool,
    /// Seconds since it came, or 0 for a while after it could not be moved.
    pub stay: u16,
    /// If its owner was calm until this was handed to it, and has not been since: the supply that it had then. This may strain any
    /// server that has no more, since some of what it costs a machine is spent outside the server, as on its packets.
    pub has_strained: Option<f32>,
    pub standby: Option<ServerKey>,
    pub moving_to: Option<ServerKey>,
    /// Where an operator has put it.
    pub assigned: Option<ServerKey>,
}

impl Headroom {
    /// With no more than so many cores to give.
    pub fn at_most(self, cores: f32) -> Self {
        let [supply, usual_supply, capacity] =
            [self.supply, self.usual_supply, self.capacity].map(|it| it.min(cores));
        Self { supply, usual_supply, capacity, ..self }
    }
}

impl Server {
    pub fn capacity(&self) -> f32 {
        self.report.headroom.map_or(0.0, |it| it.capacity)
    }

    pub fn cores(&self) -> f32 {
        self.report.headroom.map_or(1.0, |it| it.cores)
    }

    /// The part of its capacity that a load would take.
    pub fn fullness(&self, load: f32) -> f32 {
        // One that has nothing to spare is full even with no load.
        const SLIVER: f32 = 0.01;
        (load + SLIVER) / (self.capacity() + SLIVER)
    }

    /// The part of its link that some traffic would take.
    pub fn link_fullness(&self, traffic: f32) -> f32 {
        self.report.headroom.map_or(0.0, |it| traffic / it.bandwidth.max(1.0))
    }

    /// What it may be lost along with: its rack, or else its machine.
    pub fn fault_domain(&self) -> &str {
        self.report.rack.as_deref().unwrap_or(host(&self.address))
    }

    /// Whether its host has lately kept it waiting so much that its requests are slow.
    pub fn is_robbed(&self) -> bool {
        self.report.stolen >= ROBBED_FROM
    }

    /// Whether its host is keeping it waiting now, and not just for a moment.
    pub fn is_kept_waiting(&self) -> bool {
        self.report.stolen_now >= SHUNNED_FROM
    }

    /// Whether it is both, so that its databases are better off elsewhere.
    pub fn must_be_left(&self) -> bool {
        self.is_robbed() && self.is_kept_waiting()
    }

    /// Whether it is either, or may soon be again.
    pub fn has_busy_host(&self) -> bool {
        self.report.stolen >= SHUNNED_FROM || self.is_kept_waiting()
    }

    /// How many times as long its processor takes as another's, or 1 if that is not known.
    pub fn slowness_beside(&self, other: &Self) -> f32 {
        self.report.speed.zip(other.report.speed).map_or(1.0, |(own, others)| others / own)
    }

    /// Whether both draw on the same cores, so that neither can relieve the other.
    pub fn shares_cores_with(&self, other: &Self) -> bool {
        let is_local = |host: &str| host.starts_with("127.") || ["localhost", "[::1]"].contains(&host);
        let [one, another] = [self, other].map(|it| host(&it.address));
        (one == another || is_local(one) && is_local(another))
            && self.report.core_set.zip(other.report.core_set).is_none_or(|(one, other)| one == other)
    }

    /// Whether one of its databases takes so much of it that it may need relays.
    pub fn owns_busy_database(&self) -> bool {
        self.report.databases.first().is_some_and(|it| is_candidate((it.requests, it.cores), self.cores()))
    }

    /// Whether it is the relay of a busy database.
    pub fn relays_much(&self) -> bool {
        self.report.relayed.iter().any(|it| it.cores >= NOTABLE)
    }

    /// The cores that it spends as a database's relay.
    pub fn relaying(&self, database: DatabaseId) -> f32 {
        self.report.relayed.iter().find(|it| it.id == database).map_or(0.0, |it| it.cores)
    }

    pub fn demand(&self, database: DatabaseId) -> Option<&Demand> {
        self.report.databases.iter().find(|it| it.id == database)
    }
}

/// The machine that a server is on.
pub fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
