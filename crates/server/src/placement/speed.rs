//! Moving a database that has relays to a faster processor.
//!
//! Relays can't share out what is left of its owner's work, and equal machines' processors differ by half or more. It goes to one of its
//! relays, which is warm, and only for a gain that both have measured.

use std::time::Duration;

use super::round::{Account, Round, cheapest};
use super::{Demand, Reason, Server, Strain};

/// It moves only from a server that it leaves at least this full.
const PRESSED: f32 = 0.5;
/// A processor is worth a move if it is so many times as fast.
const FASTER: f32 = 1.2;
/// The other server may be so full with other work, which then leaves.
const FULLEST: f32 = 0.5;
/// The seconds that a database stays on a server first.
const SHORTEST_STAY: u16 = 10;
/// Its owner does not move it for this reason twice within this time, in case a busy processor seems slower than it is.
pub const BETWEEN_MOVES_FOR_SPEED: Duration = Duration::from_secs(300);

impl Server {
    /// Whether its busiest database would gain by a faster processor, if that has relays.
    pub(super) fn is_pressed(&self) -> bool {
        self.report.headroom.is_some_and(|it| it.strain > Strain::Calm)
            || self.report.databases.first().is_some_and(|it| self.fullness(it.cores) >= PRESSED)
    }
}

impl Round<'_> {
    pub fn leave_slow_processors(&mut self) {
        let pressed =
            self.pool().filter(|at| self.owns_relayed(*at) && self.accounts[*at].server.is_pressed());
        for from in Vec::from_iter(pressed) {
            let settled = self.settled_on(from, SHORTEST_STAY).next();
            if let Some(demand) = settled.filter(|it| self.is_relayed(it) && it.assigned.is_none())
                && let Some(to) = self.faster_relay(demand, from).filter(|_| self.has_budget(from))
            {
                self.order(demand, from, to, 1.0, Reason::SlowProcessor);
            }
        }
    }

    fn faster_relay(&self, demand: &Demand, from: usize) -> Option<usize> {
        let here = self.accounts[from].server;
        let offer = |(at, Account { server, load, .. }): (usize, &Account<'_>)| {
            let (spent, slowness) = (server.relaying(demand.id), server.slowness_beside(here));
            let suits = spent > 0.0
                && FASTER * slowness <= 1.0
                && server.cores() >= here.cores()
                && server.fullness(load - spent) <= FULLEST
                && !(server.has_busy_host() || server.report.votes || server.shares_cores_with(here));
            suits.then(|| (at, slowness / (1.0 - server.report.stolen)))
        };
        cheapest(self.takers(from).filter_map(offer))
    }
}
