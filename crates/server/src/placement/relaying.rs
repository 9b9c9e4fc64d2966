//! How many relays a database should have, and on which servers.
//!
//! A relay adds a hop to each of a writer's requests, and each costs the owner some time. So a database gets relays only once it
//! is about to outgrow its machine, and no more than the typical one of them needs. One that is much fuller than the rest is
//! replaced. They are on machines of their own, in as many racks as there are, and not beside etcd.

use std::time::Duration;

use super::assessment::{median, upper_quartile};
use super::choice::{ALIKE, lot};
use super::{Demand, Server, Strain, host};

/// A stall takes as long again to drain at this fullness, and six times as long at 85%.
const HALF_FULL: f32 = 0.5;
/// Requests queue noticeably from here on.
const TOO_FULL: f32 = 0.7;
/// A slow relay rests only if the typical one of the others is then no fuller.
const FULLEST_FOR_A_REST: f32 = 0.6;
/// Relays are added or removed until they would be this full, once the typical one is outside those bounds. Each has to follow
/// the whole log and costs the owner time, so more than are needed make all of them slower.
pub(super) const AIMED_AT: f32 = 0.5;
const BOUNDS: [f32; 2] = [0.4, 0.6];
/// Below this part of a machine, a database is not what fills that, and could do with less.
const QUARTER: f32 = 0.25;
/// A server that is fuller with other work gets a relay only for want of another.
pub(super) const HAS_ROOM: f32 = 0.3;
/// A processor is slow if it has less than this part of the speed of the better ones.
const SLOW: f32 = 0.85;
/// A large machine needs only this part idle, or a core if that is more, to ride out a fold.
const SLACK: f32 = 0.2;
/// The part of a machine's limit that a database has to take by itself.
const OWN_PART: f32 = 0.7;
/// With fewer a second, its work is more likely an import or a scan, which one client makes and a relay would not share out.
const FEWEST_REQUESTS: f32 = 500.0;
/// A database is busier than another if it commits so many times as often.
const BUSIER: f32 = 1.5;
/// Each client has two.
pub(super) const FEWEST: usize = 2;
const MOST: usize = 32;
/// A load that is so many times what it was some ten seconds ago is rising, and relays are counted for as much growth again.
const RISING: f32 = 1.15;
const MOST_FORESEEN: f32 = 1.5;
const LOOKING_BACK: Duration = Duration::from_secs(10);
/// How long it takes for a change to show in the reports.
const UNTIL_REPORTED: Duration = Duration::from_secs(5);

/// What to do about a database's relays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Have so many.
    Resize(usize),
    /// Do without this one, whose substitute is serving, or which can't wait for that.
    Drop(String),
}

/// What is carried from one look at a database to the next. A new owner starts afresh.
#[derive(Default)]
pub struct Sizer {
    /// What has been called for, and since when.
    pending: Option<(Urge, Duration)>,
    quiet_until: Duration,
    /// A relay that is to leave once there are so many.
    replaced: Option<(String, usize)>,
    /// The database's requests a second, as they have lately been, and when that was worked out.
    usual_requests: Option<(f32, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Urge {
    More,
    Other,
    Fewer,
    None,
}

/// What the reports call for, and for how many seconds they have to do so.
struct Call {
    urge: Urge,
    count: usize,
    seconds: u64,
}

impl Sizer {
    /// The change that is due now, if any. `is_warming` if one of the relays is not yet serving.
    pub fn next(
        &mut self,
        now: Duration,
        field: &Field<'_>,
        relays: &[String],
        is_warming: bool,
    ) -> Option<Change> {
        let growth = self.growth(now, field.demand.requests);
        if is_warming {
            self.quiet_until = now + UNTIL_REPORTED;
        } else if let Some((address, count)) = self.replaced.take() {
            return Some(match relays.len() == count && relays.contains(&address) {
                true => Change::Drop(address),
                false => Change::Resize(count - 1),
            });
        }
        let Some(Call { urge, count, seconds }) = field.called_for(relays, growth) else {
            self.pending = None;
            return None;
        };
        self.pending.take_if(|(pending, _)| *pending != urge);
        let (_, since) = *self.pending.get_or_insert((urge, now));
        // Relays that never attach must not be tried for ever.
        if now < since + Duration::from_secs(seconds) || urge != Urge::None && now < self.quiet_until {
            return None;
        }
        if urge == Urge::More && relays.is_empty() && field.would_only_crowd_others() {
            return None;
        }
        (self.pending, self.quiet_until, self.replaced) = (None, now + UNTIL_REPORTED, None);
        if urge == Urge::Other {
            if let Some(server) = field.needed_by_busier(relays) {
                return Some(Change::Drop(server.address.clone()));
            }
            field
                .best_to_add(relays)
                .filter(|it| field.can_bear(it) && field.has_room(it) && !it.has_busy_host())?;
            self.replaced = Some((field.misfit(relays)?.address.clone(), count));
        }
        Some(Change::Resize(count))
    }

    /// How many times its load a database will have once new relays serve, if it goes on as it has.
    fn growth(&mut self, now: Duration, requests: f32) -> f32 {
        let (usual, at) = self.usual_requests.get_or_insert((requests, now));
        *usual +=
            (requests - *usual) * (now - std::mem::replace(at, now)).div_duration_f32(LOOKING_BACK).min(1.0);
        let growth = requests / usual.max(FEWEST_REQUESTS);
        if growth >= RISING { growth.min(MOST_FORESEEN) } else { 1.0 }
    }

    /// Whether it may soon need another server.
    pub fn is_seeking(&self) -> bool {
        matches!(self.pending, Some((Urge::More | Urge::Other, _)))
    }
}

/// Whether a database with so many requests a second, and cores, may need relays on a machine with `all` cores.
pub fn is_candidate((requests, cores): (f32, f32), all: f32) -> bool {
    is_in_demand(requests) && cores >= QUARTER * all
}

/// Whether a database with so many requests a second has many clients at work.
pub fn is_in_demand(requests: f32) -> bool {
    requests >= FEWEST_REQUESTS
}

/// The load that a machine carries well, if it has so much to give. It is half of a small one.
fn limit(supply: f32) -> f32 {
    (supply - (SLACK * supply).max(1.0)).max(HALF_FULL * supply)
}

fn fullness(server: &Server) -> f32 {
    server.fullness(server.report.load).max(server.link_fullness(server.report.traffic)).min(1.0)
}

fn is_saturated(server: &Server) -> bool {
    server.report.headroom.is_some_and(|it| it.strain == Strain::Saturated)
}

/// What the choice is made from.
pub struct Field<'a> {
    pub demand: &'a Demand,
    pub owner: &'a Server,
    pub servers: &'a [Server],
    /// Those that have lately failed as this database's relays.
    pub failed: &'a [String],
    /// Those that have lately been too slow for it.
    pub dropped: &'a [String],
    /// Its relays that [rest](super::Paces).
    pub resting: &'a [String],
    /// The one of those that has done so for longest, if that is long.
    pub slowest: Option<&'a str>,
}

/// What is wrong with a relay, the worst first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    is_starved: bool,
    is_useless: bool,
    has_failed: bool,
    is_resting: bool,
    has_busy_host: bool,
    /// How many of the owner and the other relays are on its machine.
    shares_machine: usize,
    /// The rack may have lost power, and a server's last report outlasts it.
    is_in_rack_of_failed: bool,
    is_full: bool,
    is_beside_leader: bool,
    /// It has an etcd member, or a part in another busy database.
    is_taken: bool,
    has_slow_processor: bool,
    /// The standby has the pages already, and is to take over with a relay's cache.
    is_not_standby: bool,
    /// As `shares_machine`.
    shares_rack: usize,
    is_in_other_cell: bool,
}

impl<'a> Field<'a> {
    fn called_for(&self, relays: &[String], growth: f32) -> Option<Call> {
        let (id, owner, count) = (self.demand.id, self.owner.report.headroom?, relays.len());
        // A database that has lost all that it had would otherwise go on replacing them.
        let none = Call { urge: Urge::None, count: 0, seconds: 300 };
        if count == 0 {
            return Some(self.call_for_first(growth).unwrap_or(none));
        }
        let servers = || relays.iter().filter_map(|it| self.find(it));
        let whole = self.owner.report.load + servers().map(|it| it.relaying(id)).sum::<f32>();
        if whole < limit(owner.supply) / 2.0 {
            return Some(none);
        }
        if self.needed_by_busier(relays).is_some() {
            return Some(Call { urge: Urge::Other, count, seconds: 1 });
        }
        let at_work = || servers().filter(|it| !self.resting.contains(&it.address));
        let resting = servers().count() - at_work().count();
        let own_part = median(at_work().map(|it| it.fullness(it.relaying(id))));
        let (typical, own_part) =
            (median(at_work().map(fullness)) + own_part * (growth - 1.0), own_part * growth);
        let enough_for = |fullness: f32| {
            (((count - resting) as f32 * fullness / AIMED_AT).ceil() as usize).clamp(FEWEST, MOST)
        };
        let most = if growth > 1.0 { AIMED_AT } else { BOUNDS[1] };
        if count < FEWEST || typical > most && own_part > QUARTER && count < MOST {
            // A job or a busy host fills them for some seconds. So does a backlog, which shows no more than that they are too few.
            let seconds = if typical > TOO_FULL || growth > 1.0 || count < FEWEST { 3 } else { 20 };
            return Some(Call {
                urge: Urge::More,
                count: enough_for(typical).max(count + 1).min(2 * count),
                seconds,
            });
        }
        if count > FEWEST && (own_part < QUARTER || typical < BOUNDS[0]) {
            let count = enough_for(typical.min(BOUNDS[0])).min(count - 1);
            return Some(Call { urge: Urge::Fewer, count, seconds: 30 });
        }
        let seconds = if self.slowest.is_some() { 1 } else { 10 };
        self.misfit(relays).map(|_| Call { urge: Urge::Other, count: count + 1, seconds })
    }

    /// It is the machine that has to be full. Relays do nothing for one thread that is.
    fn call_for_first(&self, growth: f32) -> Option<Call> {
        let (&Demand { requests, cores, .. }, owner) = (self.demand, self.owner.report.headroom?);
        let is_pressed = is_candidate((requests, cores), owner.cores)
            && cores >= OWN_PART * limit(owner.supply)
            && self.owner.report.load >= limit(owner.supply);
        is_pressed.then_some(())?;
        let is_larger =
            |it: &Server| it.cores() > owner.cores && limit(it.capacity()) > it.report.load + cores;
        // A move is the better cure, also where other programs take the machine.
        let may_move = self.demand.moving_to.is_some()
            || owner.supply < HALF_FULL * owner.cores
            || self.servers.iter().any(is_larger);
        // A fold fills a small machine for a second or two, but saturation has lasted longer. Two would not last a steep rise.
        let (count, seconds) =
            if is_saturated(self.owner) || growth >= MOST_FORESEEN { (2 * FEWEST, 1) } else { (FEWEST, 3) };
        Some(Call { urge: Urge::More, count, seconds: if may_move { 12 } else { seconds } })
    }

    /// Whether its owner copes, while no server has room for a relay. That costs more in all than it takes off the owner.
    fn would_only_crowd_others(&self) -> bool {
        self.owner.fullness(self.demand.cores) < TOO_FULL
            && !is_saturated(self.owner)
            && self.best_to_add(&[]).is_some_and(|it| !self.has_room(it))
    }

    fn needed_by_busier(&self, relays: &[String]) -> Option<&'a Server> {
        relays.iter().filter_map(|it| self.find(it)).find(|it| self.owns_busier(it))
    }

    /// Whether a server owns a busier database that has relays, and so can't share out its work any further.
    fn owns_busier(&self, server: &Server) -> bool {
        let is_busier = |it: &Demand| it.id != self.demand.id && it.commits > BUSIER * self.demand.commits;
        !server.report.relay_homes.is_empty() && server.report.databases.first().is_some_and(is_busier)
    }

    /// How many of some relays the others could do without.
    pub fn spare(&self, relays: &[String]) -> usize {
        let servers = || relays.iter().filter_map(|it| self.find(it));
        let whole: f32 = servers().map(|it| it.fullness(it.relaying(self.demand.id))).sum();
        let room = FULLEST_FOR_A_REST - median(servers().map(|it| self.other_work(it)));
        servers().count().saturating_sub((whole / room.max(f32::EPSILON)).ceil() as usize)
    }

    /// A relay that has long been resting, or whose machine is slow, is kept waiting by its host, or is taken by other work.
    fn misfit(&self, relays: &[String]) -> Option<&'a Server> {
        let all = relays.iter().filter_map(|it| self.find(it));
        let rests = |it: &Server| self.slowest == Some(&it.address);
        all.filter(|it| rests(it) || !self.can_bear(it) || it.is_kept_waiting() || fullness(it) > TOO_FULL)
            .max_by(|one, other| {
                rests(one).cmp(&rests(other)).then(fullness(one).total_cmp(&fullness(other)))
            })
    }

    /// Whether a server would be of any use as this database's relay.
    pub fn can_bear(&self, server: &Server) -> bool {
        !server.is_starved
            && !server.shares_cores_with(self.owner)
            && !self.owns_busier(server)
            && self.other_work(server) <= HALF_FULL
    }

    fn has_room(&self, server: &Server) -> bool {
        self.other_work(server) <= HAS_ROOM
    }

    /// How full a server is without this database's relay.
    fn other_work(&self, server: &Server) -> f32 {
        let load = server.report.load - server.relaying(self.demand.id);
        server.report.headroom.map_or(0.0, |_| server.fullness(load))
    }

    /// The best server to join some relays.
    pub fn best_to_add(&self, relays: &[String]) -> Option<&'a Server> {
        let free = self
            .servers
            .iter()
            .filter(|it| it.address != self.owner.address && !relays.contains(&it.address));
        let good_speed = self.good_speed();
        let judged = free.map(|server| {
            let cost = self.other_work(server).min(1.0)
                + 2.0 * server.report.stolen
                + ALIKE * lot(self.demand.id, server);
            (server, self.flaws(server, relays, good_speed), cost)
        });
        judged.min_by(|one, other| one.1.cmp(&other.1).then(one.2.total_cmp(&other.2))).map(|it| it.0)
    }

    /// The one of some relays that would be missed least. One that no longer reports is the first.
    pub fn best_to_remove<'r>(&self, relays: &'r [String]) -> Option<&'r String> {
        let good_speed = self.good_speed();
        relays.iter().max_by_key(|address| {
            let flaws = self.find(address).map(|server| self.flaws(server, relays, good_speed));
            (flaws.is_none(), flaws)
        })
    }

    fn find(&self, address: &str) -> Option<&'a Server> {
        self.servers.iter().find(|it| it.address == address)
    }

    fn good_speed(&self) -> f32 {
        upper_quartile(self.servers.iter().filter_map(|it| it.report.speed))
    }

    fn flaws(&self, server: &Server, relays: &[String], good_speed: f32) -> Flaws {
        let others = relays.iter().filter(|it| **it != server.address).filter_map(|it| self.find(it));
        let others = Vec::from_iter(others.chain([self.owner]));
        let is_in_its_rack = |it: &Server| it.fault_domain() == server.fault_domain();
        Flaws {
            is_starved: server.is_starved,
            is_useless: !self.can_bear(server),
            has_failed: self.failed.contains(&server.address) || self.dropped.contains(&server.address),
            is_resting: self.resting.contains(&server.address),
            has_busy_host: server.has_busy_host(),
            shares_machine: others.iter().filter(|it| host(&it.address) == host(&server.address)).count(),
            is_in_rack_of_failed: self.failed.iter().filter_map(|it| self.find(it)).any(is_in_its_rack),
            is_full: !self.has_room(server),
            is_beside_leader: !server.report.leads.is_empty(),
            is_taken: server.report.votes
                || server.owns_busy_database()
                || server.report.relayed.iter().any(|it| it.id != self.demand.id),
            has_slow_processor: server.report.speed.is_some_and(|it| it < SLOW * good_speed),
            is_not_standby: self.demand.standby != Some(server.key),
            shares_rack: others.iter().filter(|it| is_in_its_rack(it)).count(),
            is_in_other_cell: server.key.home != self.demand.group,
        }
    }
}
