//! One server pool's plan: what is under way, and what to do next.
//!
//! Reports say where databases are, and which are moving. So a planner remembers only what it has ordered too lately to be
//! reported, and one that starts afresh loses next to nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::DatabaseId;
use serde::{Deserialize, Serialize};

use super::round::{Move, Round};
use super::{Server, ServerKey, Strain, choice};

/// Longer than it takes for an order to be carried out, or to show in a report.
const UNTIL_REPORTED: Duration = Duration::from_secs(8);
/// A new standby copies its database, so it is left alone for this long.
const STANDBY_KEPT_FOR: Duration = Duration::from_secs(60);
const STANDBYS_IN_A_ROUND: usize = 2;
/// Where all servers are nearly full, they would otherwise pass databases round as each one's strain comes and goes.
const TO_RECOVER: Duration = Duration::from_secs(10);

/// Why a database moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    Operator,
    Shutdown,
    Overload,
    Starvation,
    Outgrown,
    MakingRoom,
    BackToAssigned,
    BackToCell,
    BesideLeader,
    FullCache,
    FewerWrites,
    Growing,
    /// Only servers of version 7 report what calls for this, and only once the upgrade is complete.
    BusyHost,
    /// Likewise, for version 8.
    SlowProcessor,
}

impl Reason {
    /// Whether even a server that has none of its pages does better. One that is only overloaded does not: its successor may be
    /// cold because the pack store is slow, and would then serve next to nothing.
    pub fn takes_a_cold_server(self) -> bool {
        matches!(self, Self::Shutdown | Self::Starvation | Self::Outgrown)
    }

    /// Whether clients suffer until it has moved.
    pub fn is_urgent(self) -> bool {
        use Reason::*;
        match self {
            Shutdown | Overload | Starvation | Outgrown | MakingRoom => true,
            Operator | BackToAssigned | BackToCell | BesideLeader | FullCache | FewerWrites | Growing
            | BusyHost | SlowProcessor => false,
        }
    }

    /// Completes "it came from that server, since".
    pub fn words(self) -> &'static str {
        match self {
            Self::Operator => "an operator moved it",
            Self::Shutdown => "that server was stopping",
            Self::Overload => "that server was overloaded",
            Self::Starvation => "that server was starved of processor time",
            Self::Outgrown => "it needed a larger machine",
            Self::MakingRoom => "a busier database needed its room",
            Self::BackToAssigned => "an operator had put it here",
            Self::BackToCell => "its own cell has room again",
            Self::BesideLeader => "it commits sooner beside etcd's leader",
            Self::FullCache => "that server's cache was too small for its databases",
            Self::FewerWrites => "fewer owners cost etcd fewer writes",
            Self::Growing => "that machine was filling up",
            Self::BusyHost => "that machine's host kept it waiting",
            Self::SlowProcessor => "this machine has a faster processor",
        }
    }
}

/// What a database's owner is to do with another server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Move(Reason),
    AppointStandby,
}

#[derive(Debug)]
pub struct Step<'a> {
    pub database: DatabaseId,
    pub owner: &'a Server,
    pub other: &'a Server,
    pub task: Task,
}

#[derive(Default)]
pub struct Plan {
    /// Each with the time at which it is forgotten, unless a report shows it.
    moves: BTreeMap<DatabaseId, (Move, Duration)>,
    standbys_kept_until: BTreeMap<DatabaseId, Duration>,
    needs_loan: bool,
    has_funnels: bool,
    /// Until when each server that has been strained is given nothing.
    recovering_until: BTreeMap<ServerKey, Duration>,
}

impl Plan {
    /// For a pool whose group does or does not have funnels.
    pub fn new(has_funnels: bool) -> Self {
        Self { has_funnels, ..Self::default() }
    }

    /// Whether the last round has left a server overloaded or a large one filling up, so that other pools' servers might help.
    pub fn needs_loan(&self) -> bool {
        self.needs_loan
    }

    /// The groups whose pools some of these servers' databases would rather be in.
    pub fn pools_of_guests(pool: &[Server]) -> BTreeSet<u16> {
        let of = |server: &Server| {
            let homes = server.report.databases.iter().filter_map(|it| match it.assigned {
                Some(assigned) => Some(assigned.home),
                None => it.is_in_use.then_some(it.group),
            });
            Vec::from_iter(homes.filter(|home| *home != server.key.home))
        };
        pool.iter().flat_map(of).collect()
    }

    /// The other pools with relays that may have to take over from one of these servers.
    pub fn pools_of_successors(pool: &[Server]) -> BTreeSet<u16> {
        let of = |it: &Server| {
            Vec::from_iter(it.report.relay_homes.iter().copied().filter(|home| *home != it.key.home))
        };
        pool.iter().filter(|it| it.is_kept_waiting() || it.is_pressed()).flat_map(of).collect()
    }

    /// What the servers of the pool `home` should do now. Any others among `servers` may be given databases.
    pub fn next_steps<'a>(&mut self, now: Duration, home: u16, servers: &'a [Server]) -> Vec<Step<'a>> {
        self.follow_moves(now, servers);
        let mut round = Round::new(home, servers, self.moves.values().map(|(each, _)| *each));
        self.recovering_until.retain(|_, until| now < *until);
        for account in &mut round.accounts {
            if account.strain() > Some(Strain::Calm) {
                self.recovering_until.insert(account.server.key, now + TO_RECOVER);
            }
            account.is_recovering = self.recovering_until.contains_key(&account.server.key);
        }
        round.bring_back_assigned();
        let is_relieved = round.relieve_all(self.needs_loan);
        let have_escaped = round.leave_busy_hosts();
        self.needs_loan = !round.make_way_for_growth(self.needs_loan) || !is_relieved || !have_escaped;
        round.leave_slow_processors();
        round.leave_room_for_relayed();
        round.leave_room_for_relays();
        round.tidy(self.has_funnels);
        let mut steps = Vec::new();
        for (each, step) in round.into_moves() {
            self.moves.insert(each.database, (each, now + UNTIL_REPORTED));
            steps.push(step);
        }

        self.standbys_kept_until.retain(|_, until| now < *until);
        let is_settled = |id| !self.moves.contains_key(&id) && !self.standbys_kept_until.contains_key(&id);
        for step in choice::better_standbys(home, servers, is_settled, STANDBYS_IN_A_ROUND) {
            self.standbys_kept_until.insert(step.database, now + STANDBY_KEPT_FOR);
            steps.push(step);
        }
        steps
    }

    /// Forgets a step that was not ordered after all.
    pub fn withdraw(&mut self, database: DatabaseId) {
        self.moves.remove(&database);
        self.standbys_kept_until.remove(&database);
    }

    /// A move counts as under way until both servers' reports show what it has done.
    fn follow_moves(&mut self, now: Duration, servers: &[Server]) {
        for server in servers {
            for demand in &server.report.databases {
                if let Some(to) = demand.moving_to {
                    let reported = Move::of(demand, server.key, to, 1.0);
                    self.moves.entry(demand.id).or_insert((reported, now)).1 = now + UNTIL_REPORTED;
                }
            }
        }
        let stay = |server, id| Some(servers.iter().find(|it| it.key == server)?.demand(id)?.stay);
        self.moves.retain(|id, (each, until)| {
            now < *until && (stay(each.from, *id).is_some() || stay(each.to, *id) < Some(2))
        });
    }
}
