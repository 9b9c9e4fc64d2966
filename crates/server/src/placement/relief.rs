//! Taking load off the servers that have too much.
//!
//! A database that is too much for its machine by itself goes to a larger one, whose smaller databases make room. Otherwise
//! the fewest databases leave that end the overload. Nothing moves merely because another server has less to do.
//!
//! A database that has relays, or is about to get them, stays where it is, and its neighbours leave.

use super::escape::is_very_busy;
use super::relaying::{AIMED_AT, HAS_ROOM, is_candidate};
use super::round::{Account, BARELY_FITS, FITS, NOTABLE, Round, UNTIL_MEASURED, cheapest};
use super::tidying::{ROOMY, SHORTEST_STAY};
use super::{Demand, Reason, Strain};

/// How full a server is left.
const RELIEVED: f32 = 0.6;
/// A saturated server's databases are taken to want this many times what they get. If it is more, the next round sees that.
const UNMET_DEMAND: f32 = 2.0;
/// A larger machine has this many times as much to give.
const LARGER: f32 = 1.5;
/// A database that has filled a calm server moves on only to one with this many times what that one had.
const ROOMIER: f32 = 1.2;
/// A server as full as this has no room at all.
const BRIMFUL: f32 = 0.95;
/// A database that takes less of a machine does not disturb it.
const NEGLIGIBLE: f32 = 0.002;
const FELT_BY_A_RELAY: f32 = 0.01;
/// Nor does any, while the owner of a database with relays is no fuller than this. Each move stalls its clients.
const AT_EASE: f32 = 0.4;
/// What counts for and against a server, each as if it were so much fuller.
const IS_WARM: f32 = -0.3;
const IS_BESIDE_LEADER: f32 = 0.2;
const IS_IN_OTHER_CELL: f32 = 0.25;
const HAS_RIVAL: f32 = 0.3;
const LACKS_CACHE: f32 = 0.2;

impl<'a> Round<'a> {
    /// Says whether it has found room for all. Only once it `has_asked` other pools does it settle for a tight fit.
    pub fn relieve_all(&mut self, has_asked: bool) -> bool {
        // A server's report says little until the last moves from it have had their effect.
        let is_due = |account: &Account<'_>| account.strain() > Some(Strain::Calm) && account.leaving == 0;
        let mut strained = Vec::from_iter(self.pool().filter(|at| is_due(&self.accounts[*at])));
        strained.sort_by(|one, other| self.accounts[*other].load.total_cmp(&self.accounts[*one].load));
        strained.into_iter().filter(|from| !self.relieve(*from, has_asked)).count() == 0
    }

    fn relieve(&mut self, from: usize, has_asked: bool) -> bool {
        let (growth, reason) = match self.accounts[from].strain() {
            Some(Strain::Starved) => (UNMET_DEMAND, Reason::Starvation),
            Some(Strain::Saturated) => (UNMET_DEMAND, Reason::Overload),
            Some(Strain::Overloaded | Strain::Calm) | None => (1.0, Reason::Overload),
        };
        let server = self.accounts[from].server;
        let is_due_relays = |it: &Demand| {
            self.accounts[from].strain() == Some(Strain::Saturated)
                && it.cores > server.report.load / 2.0
                && is_candidate((it.requests, it.cores), server.cores())
        };
        let (outgrown, mut rest): (Vec<_>, Vec<_>) = self.settled_on(from, UNTIL_MEASURED).partition(|it| {
            reason == Reason::Overload
                && (it.cores > FITS * server.capacity() || self.is_relayed(it) || is_due_relays(it))
        });
        // An operator's choice gives way only where the server has nothing left, and nothing else can go.
        let (is_brimful, is_assigned) =
            (self.is_brimful(from), |it: &&Demand| it.assigned == Some(server.key));
        for demand in outgrown.into_iter().filter(|it| is_brimful || !is_assigned(it)) {
            if let Some(to) =
                self.larger_for(demand, from, growth, has_asked).filter(|_| self.has_budget(from))
            {
                self.order(demand, from, to, growth, Reason::Outgrown);
                // A server that is lent is left to its own planner.
                if self.accounts[to].server.key.home == self.home && self.accounts[to].fullness() > FITS {
                    let smaller = self.making_way_for(demand, to).collect();
                    self.shed(to, smaller, 1.0, Reason::MakingRoom);
                }
            }
        }
        rest.retain(|it| if reason == Reason::Starvation { it.has_strained.is_none() } else { it.is_in_use });
        let (assigned, free) = rest.into_iter().partition(is_assigned);
        self.shed(from, free, growth, reason)
            || is_brimful && self.accounts[from].leaving == 0 && self.shed(from, assigned, growth, reason)
    }

    /// Moves the other databases off each machine whose busiest has relays, since that one can't be shared out any further.
    pub fn leave_room_for_relayed(&mut self) {
        for from in Vec::from_iter(self.pool().filter(|at| self.owns_relayed(*at))) {
            let here = self.accounts[from].server;
            let is_in_the_way = |it: &&Demand| {
                it.id != here.report.databases[0].id
                    && it.assigned.is_none()
                    && it.cores >= NEGLIGIBLE * here.cores()
            };
            for demand in Vec::from_iter(self.settled_on(from, UNTIL_MEASURED).filter(is_in_the_way)) {
                if self.accounts[from].fullness() <= AT_EASE {
                    break;
                }
                let to = self.taker_for(demand, from, 1.0, ROOMY).filter(|_| self.has_budget(from));
                if let Some(to) = to.filter(|to| {
                    !self.accounts[*to].server.shares_cores_with(here)
                        && !self.accounts[*to].server.is_robbed()
                }) {
                    self.order(demand, from, to, 1.0, Reason::MakingRoom);
                }
            }
        }
    }

    /// Moves the larger databases off each relay's machine, where others have room. More relays would each cost the owner time.
    pub fn leave_room_for_relays(&mut self) {
        for from in Vec::from_iter(self.pool().filter(|at| self.accounts[*at].server.relays_much())) {
            let here = self.accounts[from].server;
            let is_in_the_way = |it: &&Demand| {
                it.assigned.is_none() && it.cores >= FELT_BY_A_RELAY * here.cores() && !self.is_relayed(it)
            };
            for demand in Vec::from_iter(self.settled_on(from, SHORTEST_STAY).filter(is_in_the_way)) {
                if self.accounts[from].fullness() <= AIMED_AT || !self.has_budget(from) {
                    break;
                }
                let free = self.takers(from).filter(|(_, it)| {
                    it.fullness_with(demand, 1.0) <= HAS_ROOM
                        && it.server.report.relayed.is_empty()
                        && !(it.server.report.votes
                            || it.server.has_busy_host()
                            || it.server.shares_cores_with(here))
                });
                if let Some(to) = cheapest(free.map(|(at, it)| (at, cost(it, demand, 1.0)))) {
                    self.order(demand, from, to, 1.0, Reason::MakingRoom);
                }
            }
        }
    }

    fn is_brimful(&self, server: usize) -> bool {
        let account = &self.accounts[server];
        account.strain() >= Some(Strain::Saturated)
            || account.server.fullness(account.server.report.load) >= BRIMFUL
    }

    /// Moves some of `databases`, which has the busiest first. Says whether that is enough, or all that the budget allows.
    fn shed(&mut self, from: usize, mut databases: Vec<&'a Demand>, growth: f32, reason: Reason) -> bool {
        let server = self.accounts[from].server;
        let limit = if self.is_brimful(from) { BARELY_FITS } else { FITS };
        while self.has_budget(from) {
            let excess = match reason {
                Reason::Starvation if server.count > self.accounts[from].leaving as u64 => f32::MAX,
                _ => self.accounts[from].load * growth - RELIEVED * server.capacity(),
            };
            if excess <= 0.0 {
                break;
            }
            // The smallest that is enough by itself, or else the largest.
            let enough = databases.partition_point(|it| it.cores * growth >= excess);
            let place = |at: usize| Some((at, self.taker_for(databases[at], from, growth, limit)?));
            let Some((at, to)) = (0..enough).rev().chain(enough..databases.len()).find_map(place) else {
                return false;
            };
            let demand = databases.remove(at);
            self.order(demand, from, to, growth, reason);
        }
        true
    }

    fn taker_for(&self, demand: &Demand, from: usize, growth: f32, limit: f32) -> Option<usize> {
        let fit = self.takers(from).filter(|(_, it)| it.fullness_with(demand, 1.0) <= limit);
        cheapest(fit.map(|(at, it)| (at, cost(it, demand, growth))))
    }

    /// A server that can give a database much more than it has now, once smaller ones have left.
    fn larger_for(&self, demand: &Demand, from: usize, growth: f32, settles: bool) -> Option<usize> {
        let present = self.accounts[from].server.report.headroom?;
        let offer = |(at, account): (usize, &Account<'_>)| {
            let (headroom, mut cleared) = (account.server.report.headroom?, account.clone());
            self.making_way_for(demand, at).for_each(|it| cleared.remove(it));
            if self.is_relayed(demand) && headroom.cores <= present.cores {
                return None;
            }
            let is_larger = headroom.supply >= LARGER * present.supply
                && headroom.capacity - cleared.load >= LARGER * demand.cores
                && demand.has_strained.is_none_or(|supply| headroom.supply >= ROOMIER * supply);
            let fits = cleared.fullness_with(demand, if settles { 1.0 } else { growth }) <= BARELY_FITS;
            (is_larger && fits).then(|| (at, cost(account, demand, growth)))
        };
        cheapest(self.takers(from).filter_map(offer))
    }

    fn making_way_for(&self, larger: &Demand, server: usize) -> impl Iterator<Item = &'a Demand> {
        let all = self.settled_on(server, UNTIL_MEASURED);
        all.filter(|it| it.is_in_use && it.assigned.is_none() && it.cores < larger.cores / 2.0)
    }
}

/// How bad a place a server is for a database whose demand grows so many times.
pub fn cost(account: &Account<'_>, demand: &Demand, growth: f32) -> f32 {
    let circumstances = [
        (demand.standby == Some(account.server.key), IS_WARM),
        (account.is_beside_leader_of(demand), IS_BESIDE_LEADER),
        (!account.server.report.relayed.is_empty(), HAS_RIVAL),
        (account.server.report.databases.first().is_some_and(is_very_busy), HAS_RIVAL),
        (demand.group != account.server.key.home, IS_IN_OTHER_CELL),
        (account.has_notable() && demand.cores >= NOTABLE * account.server.cores(), HAS_RIVAL),
        (!account.has_cache_for(demand), LACKS_CACHE),
    ];
    account.fullness_with(demand, growth)
        + account.server.report.stolen
        + circumstances.iter().filter(|it| it.0).map(|it| it.1).sum::<f32>()
}
