//! Moving a busy database to a larger machine before it is too much for its own.
//!
//! A machine that one database half fills stalls it whenever a fold or a neighbour takes the rest, long before it is overloaded.
//! And a move costs least while both machines still have time to spare.

use super::round::{Account, Round, UNTIL_MEASURED, cheapest};
use super::tidying::{ROOMY, SHORTEST_STAY};
use super::{Demand, Reason, Strain};

/// A database is large for a machine if it takes this part of its cores.
const LARGE: f32 = 0.25;
/// All of a cell's commits wait for etcd's leader. So smaller ones leave its machine too, while less than this part is idle.
const LEFT_TO_LEADER: f32 = 0.4;
/// With fewer a second, its work is more likely an import, which will end.
const FEWEST_REQUESTS: f32 = 150.0;
/// It goes where it would have this many times as much room.
const WORTH_A_MOVE: f32 = 1.25;
/// Another cell's machine is borrowed only for one that takes this part of its present room.
const WORTH_A_LOAN: f32 = 0.45;

impl Round<'_> {
    /// Says whether each database that is worth a loan has been moved.
    pub fn make_way_for_growth(&mut self) -> bool {
        let is_large = |it: &Demand, at: usize| {
            let (here, cores) = (&self.accounts[at], self.accounts[at].server.cores());
            let crowds_leader = here.is_beside_leader_of(it) && here.room() < LEFT_TO_LEADER * cores;
            it.requests >= FEWEST_REQUESTS
                && it.cores >= cores * if crowds_leader { LARGE / 5.0 } else { LARGE }
        };
        let calm = self.pool().filter(|at| self.accounts[*at].strain() == Some(Strain::Calm));
        let all = calm.flat_map(|from| self.settled_on(from, UNTIL_MEASURED).map(move |it| (it, from)));
        let mut large = Vec::from_iter(all.filter(|(it, at)| it.assigned.is_none() && is_large(it, *at)));
        large.sort_by(|one, other| other.0.cores.total_cmp(&one.0.cores));
        let mut is_content = true;
        for (demand, from) in large {
            let may_borrow = demand.cores >= WORTH_A_LOAN * (self.accounts[from].room() + demand.cores);
            match self.roomier_for(demand, from, may_borrow).filter(|_| self.has_budget(from)) {
                Some(to) => self.order(demand, from, to, 1.0, Reason::Growing),
                None => is_content &= !may_borrow,
            }
        }
        is_content
    }

    fn roomier_for(&self, demand: &Demand, from: usize, may_borrow: bool) -> Option<usize> {
        let here = &self.accounts[from];
        let is_larger = |there: &Account<'_>| match there.server.cores() - here.server.cores() {
            ..0.0 => false,
            // It has less else to run. Between small machines, that changes too often.
            0.0 => {
                here.server.cores() > 1.0
                    && demand.stay >= SHORTEST_STAY / 2
                    && there.supply() >= WORTH_A_MOVE.sqrt() * here.supply()
            }
            _ => true,
        };
        let suits = |there: &Account<'_>| {
            is_larger(there)
                && (may_borrow || [self.home, demand.group].contains(&there.server.key.home))
                && there.room() >= WORTH_A_MOVE * (here.room() + demand.cores)
                && there.fullness_with(demand, 1.0) <= here.fullness().max(ROOMY)
        };
        cheapest(self.takers(from).filter(|(_, it)| suits(it)).map(|(at, it)| (at, -it.room())))
    }
}
