//! The moves that nobody is waiting for. They are made one at a time, and leave their servers far from full, so that no
//! relief has to undo them.

use super::escape::is_at_work;
use super::relaying::is_in_demand;
use super::relief::cost;
use super::round::{Account, FITS, NOTABLE, Round, UNTIL_MEASURED, cheapest};
use super::{Demand, Reason, Strain};

pub const ROOMY: f32 = 0.5;
/// A database goes only where it has lately needed less than this part of the cores, so that it won't soon be too large there.
const SMALL: f32 = 0.15;
/// A move that only saves etcd some work leaves at least this part of the machine idle.
const LEFT_IDLE: f32 = 0.6;
/// Where moves are under way already, these wait.
const MOST_UNDER_WAY: usize = 2;
/// The seconds that a database stays on a server before it is moved for such a reason.
pub const SHORTEST_STAY: u16 = 30;
/// The same for going back to its cell, if it is at work. It is served as well where it is, and each move stalls its clients.
const SHORTEST_LOAN: u16 = 600;
/// The commits a second from which a database is worth a place beside etcd's leader.
const WRITES_OFTEN: f32 = 100.0;
/// A machine with no more cores is left to the leader.
const NEEDED_BY_LEADER: f32 = 2.0;
/// An owner puts the commits of about so many seconds into one write.
const GATHERING: f32 = 0.005;
/// At so many writes a second a group uses most of a core, and fewer owners are worth a move.
const MANY_WRITES: f32 = 400.0;
const FEWEST_WRITES_SAVED: f32 = 15.0;
/// So little fits on any server that is calm.
const TRIFLE: f32 = 0.02;

impl Round<'_> {
    /// Brings busy databases back to where an operator has put them. Those don't wait for a calm, since the strain may be of their making.
    pub fn bring_back_assigned(&mut self) {
        let all =
            self.pool().flat_map(|from| self.settled_on(from, UNTIL_MEASURED).map(move |it| (it, from)));
        for (demand, from) in Vec::from_iter(all.filter(|(it, _)| is_in_demand(it.requests))) {
            if let Some(to) = self.assigned_place(demand, from).filter(|_| self.has_budget(from)) {
                self.order(demand, from, to, 1.0, Reason::BackToAssigned);
            }
        }
    }

    fn assigned_place(&self, demand: &Demand, from: usize) -> Option<usize> {
        let (to, account) = self.takers(from).find(|(_, it)| Some(it.server.key) == demand.assigned)?;
        // What it spends as this database's relay will be free.
        let left = Account { load: account.load - account.server.relaying(demand.id), ..account.clone() };
        (demand.cores < TRIFLE || left.fullness_with(demand, 1.0) <= FITS).then_some(to)
    }

    /// Orders one such move, if any is due.
    pub fn tidy(&mut self, has_funnels: bool) {
        if self.moves_under_way() >= MOST_UNDER_WAY {
            return;
        }
        let calm = || self.pool().filter(|at| self.accounts[*at].strain() == Some(Strain::Calm));
        let all = calm().flat_map(|from| self.settled_on(from, UNTIL_MEASURED).map(move |it| (it, from)));
        let mut all = Vec::from_iter(all.filter(|(it, _)| it.is_in_use || it.assigned.is_some()));
        all.sort_by(|one, other| other.0.commits.total_cmp(&one.0.commits));
        // A funnel merges the writes of all owners anyway.
        let unmerged = self.pool().filter(|_| !has_funnels);
        let writes: f32 = unmerged.map(|at| writes_for(commits_to(self.home, &self.accounts[at]))).sum();
        let better = |(demand, from)| Some((demand, from, self.better_place(demand, from, writes)?));
        // The quietest make room in a cache, since they need a large machine least.
        let cached =
            |(demand, from)| Some((demand, from, (self.cache_for(demand, from)?, Reason::FullCache)));
        let due = all.iter().copied().find_map(better).or_else(|| all.iter().copied().rev().find_map(cached));
        if let Some((demand, from, (to, reason))) = due {
            self.order(demand, from, to, 1.0, reason);
        }
    }

    /// The servers that a database may go to for such a reason.
    fn roomy(&self, demand: &Demand, from: usize) -> impl Iterator<Item = (usize, &Account<'_>)> {
        let may_leave = demand.assigned.is_none()
            && demand.stay >= SHORTEST_STAY
            && self.accounts[from].leaving == 0
            && !self.is_relayed(demand);
        self.takers(from).filter(move |(_, it)| {
            may_leave
                && !it.server.has_busy_host()
                && it.fullness_with(demand, 1.0) <= ROOMY
                && !it.server.relays_much()
                && demand.cores.max(demand.peak)
                    < it.server.cores() * if it.has_notable() { NOTABLE } else { SMALL }
        })
    }

    fn cache_for(&self, demand: &Demand, from: usize) -> Option<usize> {
        let here = &self.accounts[from];
        // It would take many small ones to make a difference.
        (here.bytes > here.server.report.cache_bytes && demand.bytes >= here.bytes / 32).then_some(())?;
        let fit = self
            .roomy(demand, from)
            .filter(|(_, it)| it.server.key.home == self.home && it.has_cache_for(demand));
        cheapest(fit.map(|(at, it)| (at, cost(it, demand, 1.0))))
    }

    fn better_place(&self, demand: &Demand, from: usize, writes: f32) -> Option<(usize, Reason)> {
        if demand.assigned.is_some() {
            return Some((self.assigned_place(demand, from)?, Reason::BackToAssigned));
        }
        let here = &self.accounts[from];
        let roomy = || self.roomy(demand, from);
        let best = |reason, suits: &dyn Fn(&Account<'_>) -> bool| {
            let costs = roomy().filter(|(_, it)| suits(it)).map(|(at, it)| (at, cost(it, demand, 1.0)));
            cheapest(costs).map(|to| (to, reason))
        };
        let has_cache = |it: &Account<'_>| it.server.key.home == self.home && it.has_cache_for(demand);
        let stays_idle = |it: &Account<'_>| it.room() - demand.cores >= LEFT_IDLE * it.server.cores();

        let mut place = None;
        if demand.commits >= WRITES_OFTEN && !here.is_beside_leader_of(demand) {
            place = best(Reason::BesideLeader, &|it| {
                it.is_beside_leader_of(demand) && stays_idle(it) && it.server.cores() > NEEDED_BY_LEADER
            });
        } else if demand.commits >= WRITES_OFTEN / 2.0 && here.is_beside_leader_of(demand) {
            return None;
        }
        let may_return = demand.stay >= SHORTEST_LOAN || !is_at_work(demand);
        if place.is_none() && demand.group != self.home && may_return {
            place = best(Reason::BackToCell, &|it| it.server.key.home == demand.group);
        }
        if place.is_none() && writes >= MANY_WRITES && demand.group == self.home {
            let added_to = |others: f32| writes_for(others + demand.commits) - writes_for(others);
            let most = added_to(commits_to(self.home, here) - demand.commits) - FEWEST_WRITES_SAVED;
            let costs =
                roomy().filter(|(_, it)| most > 0.0 && it.leaving == 0 && has_cache(it) && stays_idle(it));
            let costs = costs.filter(|(_, it)| !it.is_beside_leader_of(demand));
            let costs = costs.map(|(at, it)| (at, added_to(commits_to(self.home, it))));
            place = cheapest(costs.filter(|(_, added)| *added <= most)).map(|to| (to, Reason::FewerWrites));
        }
        place
    }
}

fn commits_to(group: u16, account: &Account<'_>) -> f32 {
    account.server.report.databases.iter().filter(|it| it.group == group).map(|it| it.commits).sum()
}

/// The writes a second in which one owner saves so many commits a second.
pub fn writes_for(commits: f32) -> f32 {
    commits / (1.0 + commits * GATHERING)
}
