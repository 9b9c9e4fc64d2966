//! Taking databases off a virtual machine whose host keeps it waiting.
//!
//! Such a machine is far from full, and yet each request may stand still for a tenth of a second. That lasts for minutes. Databases go
//! only to machines that lose half as much, so nothing moves where all hosts are busy, and a server remembers a bad spell for minutes.

use super::Reason;
use super::relief::cost;
use super::round::{Round, cheapest};

/// How full a server may get by this.
const FULLEST: f32 = 0.6;
/// The seconds that a database stays on a server before it is moved for this.
const SHORTEST_STAY: u16 = 45;
/// With fewer a second, too few clients would gain.
const FEWEST_REQUESTS: f32 = 2.0;

impl Round<'_> {
    /// Says whether it has found room for all.
    pub fn leave_busy_hosts(&mut self) -> bool {
        let robbed = self.pool().filter(|at| self.accounts[*at].server.is_robbed());
        let all = robbed.flat_map(|from| self.settled_on(from, SHORTEST_STAY).map(move |it| (it, from)));
        let mut all =
            Vec::from_iter(all.filter(|(it, _)| it.assigned.is_none() && it.requests >= FEWEST_REQUESTS));
        all.sort_by(|one, other| other.0.requests.total_cmp(&one.0.requests));
        let mut has_room = true;
        for (demand, from) in all {
            let here = self.accounts[from].server;
            // What the host steals here is part of its demand, and stays behind.
            let growth = (1.0 - here.report.stolen).max(0.5);
            let fit = self.takers(from).filter(|(_, it)| {
                it.server.report.stolen <= here.report.stolen / 2.0
                    && !it.server.shares_cores_with(here)
                    && it.fullness_with(demand, growth) <= FULLEST
            });
            match cheapest(fit.map(|(at, it)| (at, cost(it, demand, growth)))) {
                Some(to) if self.has_budget(from) => self.order(demand, from, to, growth, Reason::BusyHost),
                Some(_) => {}
                None => has_room = false,
            }
        }
        has_room
    }
}
