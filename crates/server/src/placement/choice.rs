//! Choosing an owner or a standby for one database.
//!
//! A standby is the plan for a failover and for a shutdown. So it is in another rack, and has room for the database along with
//! all else that it would get if the owner's rack were lost. Its cache has room for all that it follows.

use std::collections::BTreeMap;

use pagefold_format::DatabaseId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::escape::is_very_busy;
use super::round::{BARELY_FITS, UNTIL_MEASURED, cheapest};
use super::{Demand, Report, Server, ServerKey, Step, Task, host};

/// A database that uses fewer cores than this fits anywhere.
const LIGHT: f32 = 0.05;
/// A standby is kept until it would be this full, so that a passing load does not replace it.
const OVERFULL: f32 = 1.1;
/// Servers whose fullness differs by less count as equal. Otherwise hundreds of databases that are placed at once would all
/// go to the same one.
pub(super) const ALIKE: f32 = 0.3;

/// An owner for a database that has none, and that last used so many cores.
pub fn owner_for<'a>(
    database: DatabaseId,
    cores: f32,
    servers: impl Iterator<Item = &'a Server>,
) -> Option<&'a Server> {
    let (mut servers, trouble) = (Vec::from_iter(servers), |it: &&Server| (it.is_starved, it.is_robbed()));
    let least = servers.iter().map(trouble).min()?;
    servers.retain(|it| trouble(it) == least);
    let fullness = |it: &Server| it.report.headroom.map(|_| it.fullness(it.report.load + cores));
    if cores >= LIGHT {
        let cost = |it| fullness(it).unwrap_or(BARELY_FITS) + ALIKE * lot(database, it);
        return cheapest(servers.into_iter().map(|it| (it, cost(it))));
    }
    // A server gets more only as far as it has both more cores and a larger cache.
    let are_measured = servers.iter().all(|it| it.report.headroom.is_some());
    let cache = |it: &Server| it.report.cache_bytes.max(1) as f32;
    let [fewest_cores, least_cache] =
        [Server::cores, cache].map(|size| servers.iter().map(|it| size(it)).fold(f32::MAX, f32::min));
    let weight = |it: &Server| {
        if are_measured { (it.cores() / fewest_cores).min(cache(it) / least_cache) } else { 1.0 }
    };
    let rank =
        |it: &Server| if are_measured { -lot(database, it).ln() / weight(it) } else { lot(database, it) };
    servers.sort_by(|one, other| rank(one).total_cmp(&rank(other)));
    let [first, second, ..] = servers[..] else { return servers.pop() };
    let crowding = |it: &Server| it.count as f32 / weight(it);
    let prefers_second = match fullness(first).zip(fullness(second)) {
        Some((one, other)) if (one - other).abs() >= ALIKE => other < one,
        _ => crowding(second) * 1.0625 < crowding(first),
    };
    Some(if prefers_second { second } else { first })
}

/// A standby for a database that has none.
pub fn standby_for<'a>(demand: &Demand, owner: &Server, servers: &'a [Server]) -> Option<&'a Server> {
    Pledges::of(servers).best(demand, owner, servers).map(|(server, _)| server)
}

/// Up to `most` standbys that would be clearly better than those which the pool's databases have.
pub(super) fn better_standbys(
    home: u16,
    servers: &[Server],
    may_change: impl Fn(DatabaseId) -> bool,
    most: usize,
) -> Vec<Step<'_>> {
    let (mut pledges, by_key) =
        (Pledges::of(servers), BTreeMap::from_iter(servers.iter().map(|it| (it.key, it))));
    let pool = servers.iter().filter(|it| it.key.home == home);
    let mut all =
        Vec::from_iter(pool.flat_map(|owner| owner.report.databases.iter().map(move |it| (it, owner))));
    all.sort_by(|one, other| other.0.cores.total_cmp(&one.0.cores));
    let steps = all.into_iter().filter(|(it, _)| it.stay >= UNTIL_MEASURED && may_change(it.id)).filter_map(
        |(demand, owner)| {
            let current = by_key.get(&demand.standby?)?;
            pledges.add(owner, current.key, demand, -1.0);
            let flaws = pledges.flaws(demand, owner, current, OVERFULL);
            let best = (flaws > Flaws::default()).then(|| pledges.best(demand, owner, servers)).flatten();
            let other = best.filter(|(_, fewer)| *fewer < flaws).map(|(other, _)| other);
            pledges.add(owner, other.unwrap_or(current).key, demand, 1.0);
            Some(Step { database: demand.id, owner, other: other?, task: Task::AppointStandby })
        },
    );
    steps.take(most).collect()
}

/// What is wrong with a standby, the worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    is_starved: bool,
    shares_machine: bool,
    is_far_too_small: bool,
    is_too_small: bool,
    shares_rack: bool,
    lacks_cache: bool,
    is_busy: bool,
}

/// What the standbys have taken on.
#[derive(Default)]
struct Pledges<'a> {
    /// The cores and the traffic that each would have to find room for if a fault domain were lost.
    loads: BTreeMap<(ServerKey, &'a str), (f32, f32)>,
    /// The size of all that each follows.
    bytes: BTreeMap<ServerKey, f32>,
}

impl<'a> Pledges<'a> {
    fn of(servers: &'a [Server]) -> Self {
        let mut pledges = Self::default();
        for owner in servers {
            for demand in &owner.report.databases {
                demand.standby.into_iter().for_each(|standby| pledges.add(owner, standby, demand, 1.0));
            }
        }
        pledges
    }

    /// With a `sign` of -1 it takes the pledge back.
    fn add(&mut self, owner: &'a Server, standby: ServerKey, demand: &Demand, sign: f32) {
        let (cores, traffic) = self.loads.entry((standby, owner.fault_domain())).or_default();
        (*cores, *traffic) = (*cores + sign * demand.cores, *traffic + sign * demand.traffic);
        *self.bytes.entry(standby).or_default() += sign * demand.bytes as f32;
    }

    /// How full a standby would be after the loss of an owner's fault domain, with one more database.
    fn fullness(&self, demand: &Demand, owner: &Server, standby: &Server) -> f32 {
        let (cores, traffic) =
            self.loads.get(&(standby.key, owner.fault_domain())).copied().unwrap_or_default();
        let of_link = standby.link_fullness(standby.report.traffic + traffic + demand.traffic);
        standby.fullness(standby.report.load + cores + demand.cores).max(of_link)
    }

    /// Those of a standby that may be so full.
    fn flaws(&self, demand: &Demand, owner: &Server, standby: &Server, limit: f32) -> Flaws {
        let followed = self.bytes.get(&standby.key).unwrap_or(&0.0) + demand.bytes as f32;
        let fullness = if demand.cores < LIGHT { 0.0 } else { self.fullness(demand, owner, standby) };
        let Report { bytes, cache_bytes, .. } = *standby.report;
        Flaws {
            is_starved: standby.is_starved,
            shares_machine: host(&owner.address) == host(&standby.address),
            is_far_too_small: fullness > 2.0 * limit,
            is_too_small: fullness > limit,
            shares_rack: owner.fault_domain() == standby.fault_domain(),
            lacks_cache: followed > limit * cache_bytes.saturating_sub(bytes).min(cache_bytes / 2) as f32,
            is_busy: standby.owns_busy_database(),
        }
    }

    fn best<'s>(
        &self,
        demand: &Demand,
        owner: &Server,
        servers: &'s [Server],
    ) -> Option<(&'s Server, Flaws)> {
        let judge = |standby: &'s Server| {
            // Hundreds of quiet databases may choose from the same reports, and a server copies only so fast.
            let least = if demand.cores < LIGHT { 2.0 * ALIKE } else { 0.0 };
            let fullness = self.fullness(demand, owner, standby).max(least);
            // A busy database has a backlog to clear when it comes.
            let slowness = if is_very_busy(demand) { standby.slowness_beside(owner) } else { 0.0 };
            let flaws = self.flaws(demand, owner, standby, BARELY_FITS);
            (
                standby,
                (flaws, standby.has_busy_host(), standby.key.home != demand.group),
                fullness + slowness + ALIKE * lot(demand.id, standby),
            )
        };
        let others = servers.iter().filter(|it| it.address != owner.address).map(judge);
        let (standby, (flaws, ..), _) =
            others.min_by(|one, other| one.1.cmp(&other.1).then(one.2.total_cmp(&other.2)))?;
        Some((standby, flaws))
    }
}

/// A number between 0 and 1 that looks random, and on which all servers agree.
pub(super) fn lot(database: DatabaseId, server: &Server) -> f32 {
    ((xxh3_64_with_seed(server.address.as_bytes(), database.0) >> 41) + 1) as f32 / (1 << 23) as f32
}
