//! Moving a busy database to a larger machine before it is too much for its own.
//!
//! A machine that one database half fills stalls it whenever a fold or a neighbour takes the rest, long before it is overloaded.
//! And a move costs least while both machines still have time to spare.
//!
//! Measured room varies with the host and with the database itself, so an idle machine always looks better. A database therefore goes
//! only where there are more cores, or fewer [rivals](rivals) that can be named. Either can happen only so often.

use std::cmp::Ordering;

use super::round::{Account, NOTABLE, Round, UNTIL_MEASURED, cheapest};
use super::tidying::ROOMY;
use super::{Demand, Reason, Strain};

/// A database is large for a machine if it takes this part of its cores.
const LARGE: f32 = 0.25;
/// All of a cell's commits wait for etcd's leader. So notable ones leave its machine too, while less than this part is idle.
const LEFT_TO_LEADER: f32 = 0.4;
/// On a machine with no more, a notable database is one of hundreds, and there are too few machines to keep those apart.
const FEW_CORES: f32 = 2.0;
/// With fewer a second, its work is more likely an import, which will end.
const FEWEST_REQUESTS: f32 = 150.0;
/// It goes to more cores if it would have this many times as much room there.
const WORTH_A_MOVE: f32 = 1.25;
/// Databases tend to grow together. So machines are compared by their room under this many times their load.
const FORESEEN_GROWTH: f32 = 5.0;
/// The cores that count against a leader's machine, since etcd's work grows too, and against one of another cell.
const LEADS: f32 = 1.5;
const IS_IN_OTHER_CELL: f32 = 0.3;

impl Round<'_> {
    /// Says whether the pool's own machines will do. Only once it `has_asked` other pools does it put two notable databases together.
    pub fn make_way_for_growth(&mut self, has_asked: bool) -> bool {
        let calm = self.pool().filter(|at| self.accounts[*at].strain() == Some(Strain::Calm));
        let all = calm.flat_map(|from| self.settled_on(from, UNTIL_MEASURED).map(move |it| (it, from)));
        let mut cramped = Vec::from_iter(all.filter(|(it, at)| self.is_cramped(it, &self.accounts[*at])));
        cramped.sort_by(|one, other| other.0.cores.total_cmp(&one.0.cores));
        let mut is_content = true;
        for (demand, from) in cramped {
            let to = self.roomier_for(demand, from);
            let is_ideal = to.is_some_and(|to| {
                !self.accounts[to].has_notable() && self.accounts[to].server.report.leads.is_empty()
            });
            is_content &= is_ideal;
            if let Some(to) = to.filter(|_| (is_ideal || has_asked) && self.has_budget(from)) {
                self.order(demand, from, to, 1.0, Reason::Growing);
            }
        }
        is_content
    }

    fn roomier_for(&self, demand: &Demand, from: usize) -> Option<usize> {
        let (here, cores) = (&self.accounts[from], self.accounts[from].server.cores());
        let suits = |there: &Account<'_>| {
            let is_better = match there.server.cores().total_cmp(&cores) {
                Ordering::Greater => there.room() >= WORTH_A_MOVE * (here.room() + demand.cores),
                Ordering::Equal => {
                    let is_taken = there.has_notable()
                        || there.server.owns_busy_database()
                        || !there.server.report.relayed.is_empty();
                    rivals(there, is_taken) < rivals(here, here.busiest > demand.cores)
                }
                Ordering::Less => false,
            };
            is_better
                && !there.server.has_busy_host()
                && !there.server.shares_cores_with(here.server)
                && there.fullness_with(demand, 1.0) <= here.fullness().max(ROOMY)
        };
        let cost = |there: &Account<'_>| {
            FORESEEN_GROWTH * there.load - there.supply()
                + FORESEEN_GROWTH * demand.cores * there.server.slowness_beside(here.server)
                + LEADS * there.server.report.leads.len() as f32
                + IS_IN_OTHER_CELL * f32::from(there.server.key.home != demand.group)
        };
        cheapest(self.takers(from).filter(|(_, it)| suits(it)).map(|(at, it)| (at, cost(it))))
    }

    fn is_cramped(&self, demand: &Demand, here: &Account<'_>) -> bool {
        let cores = here.server.cores();
        let is_in_the_way = here.is_beside_leader_of(demand) && here.room() < LEFT_TO_LEADER * cores
            || here.busiest > demand.cores && cores > FEW_CORES
            || self.is_relayed(demand);
        demand.assigned.is_none()
            && demand.requests >= FEWEST_REQUESTS
            && demand.cores >= cores * if is_in_the_way { NOTABLE } else { LARGE }
    }
}

/// How much a database has to share a machine with: etcd's leader, any member of etcd, and another busy database.
fn rivals(account: &Account<'_>, has_database: bool) -> u8 {
    let report = &account.server.report;
    2 * u8::from(!report.leads.is_empty()) + u8::from(report.votes) + 2 * u8::from(has_database)
}
