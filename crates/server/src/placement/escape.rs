//! Taking databases off a virtual machine whose host keeps it waiting.
//!
//! Such a machine is far from full, and yet each request may stand still for a tenth of a second. That lasts for minutes. Databases go
//! only to machines that lose half as much, so nothing moves where all hosts are busy, and a server remembers a bad spell for minutes.
//!
//! A very busy database holds up all of its applications' threads, so it need not have stayed long. One with relays goes to one of those, which is warm.

use super::relaying::HAS_ROOM;
use super::relief::cost;
use super::round::{Account, Round, cheapest};
use super::{Demand, Reason, Server};

/// How full a server may get by this.
const FULLEST: f32 = 0.6;
/// The seconds that a database stays on a server before it is moved for this, and those of a very busy one.
const SHORTEST_STAY: u16 = 45;
const SHORTEST_BUSY_STAY: u16 = 20;
/// With fewer a second, too few clients would gain.
const FEWEST_REQUESTS: f32 = 2.0;
const MANY_COMMITS: f32 = 200.0;
/// How many times more a machine's stolen time counts against it as the place for a very busy database.
const WARINESS: f32 = 2.0;

/// Whether a database has clients enough to notice where it is, and to notice a move.
pub fn is_at_work(demand: &Demand) -> bool {
    demand.requests >= FEWEST_REQUESTS
}

/// Whether so many of a database's writers wait for each other that any delay at its owner limits its rate.
pub fn is_very_busy(demand: &Demand) -> bool {
    demand.commits >= MANY_COMMITS
}

impl<'a> Round<'a> {
    /// Says whether it has found room for all.
    pub fn leave_busy_hosts(&mut self) -> bool {
        let robbed = self.pool().filter(|at| self.accounts[*at].server.must_be_left());
        let all = robbed.flat_map(|from| self.settled_on(from, SHORTEST_BUSY_STAY).map(move |it| (it, from)));
        let mut all = Vec::from_iter(all.filter(|(it, _)| {
            let may_leave = it.stay >= SHORTEST_STAY || is_very_busy(it) || self.is_relayed(it);
            it.assigned.is_none() && is_at_work(it) && may_leave
        }));
        all.sort_by(|one, other| other.0.requests.total_cmp(&one.0.requests));
        let mut has_room = true;
        for (demand, from) in all {
            // What the host steals here is part of its demand, and stays behind.
            let growth = (1.0 - self.accounts[from].server.report.stolen).max(0.5);
            match self.successor_among_relays(demand, from).or_else(|| self.refuge_for(demand, from, growth))
            {
                Some(to) if self.has_budget(from) => self.order(demand, from, to, growth, Reason::BusyHost),
                Some(_) => {}
                None => has_room = false,
            }
        }
        has_room
    }

    fn quicker_than(&self, from: usize) -> impl Iterator<Item = (usize, &Account<'a>)> {
        let here = self.accounts[from].server;
        self.takers(from).filter(move |(_, it)| {
            it.server.report.stolen <= here.report.stolen / 2.0
                && !it.server.is_kept_waiting()
                && !it.server.shares_cores_with(here)
        })
    }

    /// The best of a database's relays. What that spends on it now will be free.
    fn successor_among_relays(&self, demand: &Demand, from: usize) -> Option<usize> {
        let offer = |(at, Account { server, load, .. }): (usize, &Account<'_>)| {
            let spent = server.relaying(demand.id);
            let suits = spent > 0.0
                && server.cores() >= self.accounts[from].server.cores()
                && server.fullness(load - spent) <= HAS_ROOM
                && !server.report.votes;
            let slowness = server.slowness_beside(self.accounts[from].server);
            suits.then(|| (at, slowness + server.fullness(*load) + WARINESS * server.report.stolen))
        };
        cheapest(self.quicker_than(from).filter_map(offer))
    }

    fn refuge_for(&self, demand: &Demand, from: usize, growth: f32) -> Option<usize> {
        let wariness = if is_very_busy(demand) { WARINESS } else { 0.0 };
        let fit = self.quicker_than(from).filter(|(_, it)| it.fullness_with(demand, growth) <= FULLEST);
        let risk = |it: &Server| it.report.stolen + it.slowness_beside(self.accounts[from].server) / WARINESS;
        cheapest(fit.map(|(at, it)| (at, cost(it, demand, growth) + wariness * risk(it.server))))
    }
}
