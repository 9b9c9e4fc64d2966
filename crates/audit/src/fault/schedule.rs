//! Which faults come, in what order and for how long: a function of the seed alone.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;

use super::isolation::Direction;
use Action::*;
use Target::*;

/// What is done to a victim.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    /// SIGKILL. The supervisor restarts it at once.
    Kill,
    /// SIGKILL, and no restart until the fault is lifted.
    KeepDown,
    /// SIGTERM.
    Restart,
    Pause,
    /// A pause of exactly so many milliseconds, to end on one side or the other of a timeout. A short one comes
    /// several times in a row, since each finds the clients at other places.
    Outage(u64),
    /// It runs for a tenth of the time, in pauses that are too short for anybody to suspect it.
    Slow,
    EmptyDisk,
    /// It comes back with damaged files.
    DamagedDisk,
    /// The whole cluster is killed, and this node's files are damaged before it is started again.
    DamagedInCrash,
    /// It comes back with a copy of its disk from the start of the fault.
    OldDisk,
    /// Every write to a file fails.
    FullDisk,
    /// Cut off from everyone.
    Cut(Direction),
    /// Cut off from etcd alone, so that clients still reach an owner that is being replaced.
    CutFromEtcd,
    /// Cut off from the other servers alone, so that clients still reach a relay that no longer hears from its owner.
    CutFromServers(Direction),
    /// Cut off from everyone but some clients, who can reach nobody else.
    SplitBrain,
    /// Clients' requests arrive but no answer does, and then the victim is killed.
    LoseAnswers,
    /// Every connection is reset, again and again.
    ResetConnections,
    ClockForward,
    ClockBack,
    /// Two replicas acknowledge writes that the third misses. Then one of the two is paused, the other
    /// comes back with an old disk, and the third returns: a majority that knows nothing of those writes.
    OldMajority,
    /// The same with an empty disk.
    EmptyMajority,
}

/// Who it is done to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Target {
    Server,
    AllServers,
    /// A server that relays a database.
    Relay,
    /// All relays of one database.
    AllRelays,
    EtcdLeader,
    EtcdFollower,
    /// All members but one.
    EtcdMajority,
    AllEtcd,
    Osd,
    AllOsds,
    Mon,
    /// All monitors but one.
    MonMajority,
    Mgr,
    Gateway,
    /// One client process of each database.
    Clients,
    /// Every node and the supervisor.
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Fault(pub Action, pub Target);

const CUTS: [Action; 3] = [Cut(Direction::Both), Cut(Direction::Out), Cut(Direction::In)];
const CUTS_FROM_SERVERS: [Action; 3] =
    [CutFromServers(Direction::Both), CutFromServers(Direction::Out), CutFromServers(Direction::In)];
const REPLICA: [Action; 7] = [Kill, KeepDown, Restart, Pause, EmptyDisk, OldDisk, FullDisk];

const DAMAGE: [Action; 2] = [DamagedDisk, DamagedInCrash];
/// A read gives up after `PAGEFOLD_TIMEOUT`, and a commit after three times that. These are for timeouts of 1 s and
/// 2 s. An outage that ends just after one read has failed is the worst, as the next read succeeds.
const SHORT_OUTAGES: [Action; 6] =
    [Outage(700), Outage(1200), Outage(1500), Outage(2400), Outage(3500), Outage(7000)];
/// The same for the default of 20 s. A reader's hold on its version lapses in between, after 30 s.
const LONG_OUTAGES: [Action; 4] = [Outage(16_000), Outage(24_000), Outage(45_000), Outage(66_000)];

/// Every kind of fault. etcd has no clock fault, because Go reads the clock without the C library.
const CATALOGUE: &[(Target, &[Action])] = &[
    (Server, &REPLICA),
    (Server, &CUTS),
    (Server, &[CutFromEtcd, SplitBrain, LoseAnswers, ClockForward, ClockBack]),
    (AllServers, &[Kill, Restart, Pause, EmptyDisk, LoseAnswers, ClockForward, ClockBack]),
    (EtcdLeader, &REPLICA),
    (EtcdLeader, &CUTS),
    (EtcdFollower, &REPLICA),
    (EtcdFollower, &CUTS),
    (EtcdMajority, &[Kill, KeepDown, Pause, Cut(Direction::Both)]),
    (AllEtcd, &[Kill, Pause, FullDisk, OldMajority, EmptyMajority]),
    (Osd, &REPLICA),
    (Osd, &CUTS),
    (Osd, &[ClockForward, ClockBack]),
    (AllOsds, &[Kill, Pause, OldMajority, EmptyMajority]),
    (Mon, &REPLICA),
    (Mon, &CUTS),
    (Mon, &[ClockForward, ClockBack]),
    (MonMajority, &[Kill, KeepDown, Pause]),
    (Mgr, &[Kill, Pause, EmptyDisk, Cut(Direction::Both)]),
    (Gateway, &[Kill, KeepDown, Restart, Pause, EmptyDisk, ClockForward, ClockBack]),
    (Gateway, &CUTS),
    (Clients, &[Kill, Pause, ClockForward, ClockBack]),
    (Clients, &CUTS),
    (Everything, &[Kill, Restart, ResetConnections]),
    (AllServers, &SHORT_OUTAGES),
    (AllServers, &LONG_OUTAGES),
    (AllEtcd, &SHORT_OUTAGES),
    (Server, &DAMAGE),
    (EtcdLeader, &DAMAGE),
    (EtcdFollower, &DAMAGE),
    (Osd, &DAMAGE),
    (Mon, &DAMAGE),
    (Relay, &[Kill, KeepDown, Restart, Pause, Slow, EmptyDisk, OldDisk, DamagedDisk]),
    (Relay, &CUTS),
    (Relay, &CUTS_FROM_SERVERS),
    (Relay, &[CutFromEtcd, SplitBrain, LoseAnswers]),
    (AllRelays, &[Kill, Pause, Slow, CutFromServers(Direction::Both)]),
    (Server, &CUTS_FROM_SERVERS),
    (Server, &[Slow]),
];

impl Target {
    /// The role in `nodes.json`.
    pub fn role(self) -> &'static str {
        match self {
            Server | AllServers | Relay | AllRelays | Everything => "server",
            EtcdLeader | EtcdFollower | EtcdMajority | AllEtcd => "etcd",
            Osd | AllOsds => "osd",
            Mon | MonMajority => "mon",
            Mgr => "mgr",
            Gateway => "gateway",
            Clients => "client",
        }
    }
}

impl Fault {
    pub fn needs_isolation(self) -> bool {
        self.partitions() || matches!(self.0, FullDisk | ResetConnections | ClockForward | ClockBack)
    }

    /// Whether it is left out of a round without relays.
    pub fn needs_relays(self) -> bool {
        matches!(self, Self(Slow | CutFromServers(_), _) | Self(_, Relay | AllRelays))
    }

    fn partitions(self) -> bool {
        matches!(
            self.0,
            Cut(_) | CutFromServers(_) | CutFromEtcd | SplitBrain | LoseAnswers | OldMajority | EmptyMajority
        )
    }

    /// Whether a server's date goes back by over five minutes, as it begins or as it is lifted.
    pub fn sets_date_far_back(self) -> bool {
        matches!(self, Self(ClockBack, Server | AllServers) | Self(ClockForward, AllServers))
    }

    pub fn loses_disk(self) -> bool {
        matches!(self.0, EmptyDisk | OldDisk | OldMajority | EmptyMajority) || DAMAGE.contains(&self.0)
    }

    /// Whether it lasts until it is lifted.
    fn lasts(self) -> bool {
        !matches!(self.0, Kill | Restart | EmptyDisk | Outage(_) | Slow | DamagedDisk | DamagedInCrash)
    }

    fn is_scripted(self) -> bool {
        self.1 == Everything
            || matches!(self.0, OldMajority | EmptyMajority | Outage(_))
            || DAMAGE.contains(&self.0)
    }

    /// Nothing is promised if two replicas lose their disks at once, and there is one partition at a time.
    fn goes_with(self, other: Self) -> bool {
        let both = |property: fn(Self) -> bool| property(self) && property(other);
        !(both(Self::loses_disk) || both(Self::partitions) || self.is_scripted() || other.is_scripted())
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}:{:?}", self.1, self.0)
    }
}

/// Faults that are injected together and lifted together.
#[derive(Debug, PartialEq)]
pub(crate) struct Episode {
    pub faults: Vec<Fault>,
    pub length: Duration,
    /// Chooses the victims.
    pub rng: Rng,
}

impl Episode {
    /// Whether commits may be impossible for its whole length, so that an outcome may stay unknown.
    pub fn is_outage(&self) -> bool {
        let count = |role| self.faults.iter().filter(|fault| fault.1.role() == role).count();
        let total = |&Fault(action, target): &Fault| match target {
            EtcdMajority | AllEtcd => true,
            Everything => action != ResetConnections,
            _ => matches!(action, DamagedInCrash | Outage(55_000..)),
        };
        count("etcd") > 1 || self.faults.iter().any(total)
    }
}

/// Deals the kinds of fault like cards, so that each comes once before any comes again.
pub(crate) struct Schedule {
    kinds: Vec<Fault>,
    deck: Vec<Fault>,
    rng: Rng,
}

impl Schedule {
    pub fn new(seed: u64, wanted: impl Fn(Fault) -> bool) -> Self {
        let all = CATALOGUE
            .iter()
            .flat_map(|&(target, actions)| actions.iter().map(move |&action| Fault(action, target)));
        Self {
            kinds: all.filter(|&fault| wanted(fault)).collect(),
            deck: Vec::new(),
            rng: Rng::with_seed(seed),
        }
    }
}

impl Iterator for Schedule {
    type Item = Episode;

    fn next(&mut self) -> Option<Episode> {
        if self.deck.is_empty() {
            self.deck.clone_from(&self.kinds);
            self.rng.shuffle(&mut self.deck);
        }
        let mut faults = vec![self.deck.pop()?];
        for _ in 0..[0, 0, 0, 1, 1, 2][self.rng.usize(..6)] {
            let extra = self.kinds[self.rng.usize(..self.kinds.len())];
            if faults.iter().all(|&fault| fault != extra && fault.goes_with(extra)) {
                faults.push(extra);
            }
        }
        let milliseconds = match self.rng.u8(..40) {
            _ if !faults.iter().any(|fault| fault.lasts()) => 500,
            0..14 => self.rng.u64(200..2_000),
            14..37 => self.rng.u64(3_000..6_000),
            37..39 => 12_000,
            // Longer than the longest lease, which is a reader's hold on its version.
            _ => 40_000,
        };
        Some(Episode { faults, length: Duration::from_millis(milliseconds), rng: self.rng.fork() })
    }
}
