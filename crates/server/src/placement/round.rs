//! The books of one round of planning: what each server will carry once the moves so far have been made.

use std::collections::BTreeSet;

use pagefold_format::DatabaseId;

use super::{Demand, Reason, Server, ServerKey, Step, Strain, Task};

/// No database is moved to a server that would then be fuller than this, unless it comes from one that has no room at all.
pub const FITS: f32 = 0.7;
pub const BARELY_FITS: f32 = 0.8;
/// The budget: how many moves a pool, and one server of it, may have under way.
const MOVES_IN_A_POOL: usize = 24;
const MOVES_FROM_A_SERVER: usize = 8;
/// The seconds after which a database's demand on a new owner is known.
pub const UNTIL_MEASURED: u16 = 4;

#[derive(Clone, Copy)]
pub struct Move {
    pub database: DatabaseId,
    pub from: ServerKey,
    pub to: ServerKey,
    /// What it is expected to take there.
    cores: f32,
    bytes: u64,
}

impl Move {
    pub fn of(demand: &Demand, from: ServerKey, to: ServerKey, cores: f32) -> Self {
        Self { database: demand.id, from, to, cores, bytes: demand.bytes }
    }
}

/// One server's account.
pub struct Account<'a> {
    pub server: &'a Server,
    pub load: f32,
    pub bytes: u64,
    /// How many databases are on their way from it.
    pub leaving: usize,
}

impl Account<'_> {
    pub fn strain(&self) -> Option<Strain> {
        self.server.report.headroom.map(|it| it.strain)
    }

    /// How full it would be with so many more cores to find.
    pub fn fullness_with(&self, cores: f32) -> f32 {
        self.server.fullness(self.load + cores)
    }

    /// Half of a cache is left for standbys and for history.
    pub fn has_cache_for(&self, demand: &Demand) -> bool {
        self.bytes + demand.bytes <= self.server.report.cache_bytes / 2
    }

    pub fn is_beside_leader_of(&self, demand: &Demand) -> bool {
        self.server.report.leads.contains(&demand.group)
    }
}

/// Servers are named by their places in `accounts`.
pub struct Round<'a> {
    pub home: u16,
    pub accounts: Vec<Account<'a>>,
    moving: BTreeSet<DatabaseId>,
    new: Vec<(Move, Step<'a>)>,
}

impl<'a> Round<'a> {
    pub fn new(home: u16, servers: &'a [Server], under_way: impl Iterator<Item = Move>) -> Self {
        let open = |server: &'a Server| Account {
            server,
            load: server.report.load,
            bytes: server.report.bytes,
            leaving: 0,
        };
        let accounts = servers.iter().map(open).collect();
        let mut round = Self { home, accounts, moving: BTreeSet::new(), new: Vec::new() };
        under_way.for_each(|each| round.book(each));
        round
    }

    pub fn into_moves(self) -> Vec<(Move, Step<'a>)> {
        self.new
    }

    /// The servers of the pool.
    pub fn pool(&self) -> impl Iterator<Item = usize> {
        (0..self.accounts.len()).filter(|at| self.accounts[*at].server.key.home == self.home)
    }

    /// The servers that may be given a database of `from`.
    pub fn takers(&self, from: usize) -> impl Iterator<Item = (usize, &Account<'a>)> {
        let all = self.accounts.iter().enumerate();
        all.filter(move |(at, account)| *at != from && account.strain() == Some(Strain::Calm))
    }

    /// The databases that have been on a server for so many seconds, and are not leaving. The busiest is first.
    pub fn settled_on(&self, server: usize, seconds: u16) -> impl Iterator<Item = &'a Demand> {
        let all = self.accounts[server].server.report.databases.iter();
        all.filter(move |it| it.stay >= seconds && !self.moving.contains(&it.id))
    }

    pub fn moves_under_way(&self) -> usize {
        self.pool().map(|at| self.accounts[at].leaving).sum()
    }

    pub fn has_budget(&self, from: usize) -> bool {
        self.accounts[from].leaving < MOVES_FROM_A_SERVER && self.moves_under_way() < MOVES_IN_A_POOL
    }

    /// Orders a move of a database that is expected to take `cores` afterwards.
    pub fn order(&mut self, demand: &Demand, from: usize, to: usize, cores: f32, reason: Reason) {
        let (owner, other) = (self.accounts[from].server, self.accounts[to].server);
        let each = Move::of(demand, owner.key, other.key, cores);
        self.book(each);
        self.new.push((each, Step { database: demand.id, owner, other, task: Task::Move(reason) }));
    }

    fn book(&mut self, each: Move) {
        self.moving.insert(each.database);
        for account in self.accounts.iter_mut().filter(|it| [each.from, each.to].contains(&it.server.key)) {
            if let Some(reported) = account.server.demand(each.database) {
                account.load -= reported.cores;
                account.bytes = account.bytes.saturating_sub(reported.bytes);
            }
            if account.server.key == each.from {
                account.leaving += 1;
            } else {
                account.load += each.cores;
                account.bytes += each.bytes;
            }
        }
    }
}

/// The item with the lowest cost.
pub fn cheapest<T>(costs: impl Iterator<Item = (T, f32)>) -> Option<T> {
    costs.min_by(|one, other| one.1.total_cmp(&other.1)).map(|(item, _)| item)
}
