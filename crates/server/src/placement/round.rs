//! The books of one round of planning: what each server will carry once the moves so far have been made.

use std::collections::BTreeSet;

use pagefold_format::DatabaseId;

use super::relaying::is_in_demand;
use super::{Demand, Reason, Server, ServerKey, Step, Strain, Task};

/// No database is moved to a server that would then be fuller than this, unless it comes from one that has no room at all.
pub const FITS: f32 = 0.7;
pub const BARELY_FITS: f32 = 0.8;
/// A database that takes this part of a large machine's cores is worth keeping apart from others like it.
pub const NOTABLE: f32 = 0.05;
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
    traffic: f32,
    bytes: u64,
}

impl Move {
    pub fn of(demand: &Demand, from: ServerKey, to: ServerKey, growth: f32) -> Self {
        let (cores, traffic) = (demand.cores * growth, demand.traffic * growth);
        Self { database: demand.id, from, to, cores, traffic, bytes: demand.bytes }
    }
}

/// One server's account.
#[derive(Clone)]
pub struct Account<'a> {
    pub server: &'a Server,
    pub load: f32,
    /// The largest part of that which one database has.
    pub busiest: f32,
    pub traffic: f32,
    pub bytes: u64,
    /// How many databases are on their way from it.
    pub leaving: usize,
    /// Whether it has lately been strained, so that its calm may not last.
    pub is_recovering: bool,
}

impl Account<'_> {
    pub fn strain(&self) -> Option<Strain> {
        self.server.report.headroom.map(|it| it.strain)
    }

    /// How full its processors or its link are, whichever is fuller.
    pub fn fullness(&self) -> f32 {
        self.fullness_at(self.load, self.traffic)
    }

    /// The same with one more database, whose demand grows so many times.
    pub fn fullness_with(&self, demand: &Demand, growth: f32) -> f32 {
        self.fullness_at(self.load + demand.cores * growth, self.traffic + demand.traffic * growth)
    }

    fn fullness_at(&self, load: f32, traffic: f32) -> f32 {
        self.server.fullness(load).max(self.server.link_fullness(traffic))
    }

    /// The cores that other programs usually leave it.
    pub fn supply(&self) -> f32 {
        self.server.report.headroom.map_or(0.0, |it| it.usual_supply)
    }

    /// Those of them that are to spare.
    pub fn room(&self) -> f32 {
        self.supply() - self.load
    }

    /// Whether it is a large machine that has a [notable](NOTABLE) database.
    pub fn has_notable(&self) -> bool {
        self.server.cores() > 1.0 && self.busiest >= NOTABLE * self.server.cores()
    }

    pub fn remove(&mut self, demand: &Demand) {
        self.load -= demand.cores;
        self.traffic -= demand.traffic;
        self.bytes = self.bytes.saturating_sub(demand.bytes);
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
    /// The databases that any of them relays.
    relayed: BTreeSet<DatabaseId>,
    moving: BTreeSet<DatabaseId>,
    new: Vec<(Move, Step<'a>)>,
}

impl<'a> Round<'a> {
    pub fn new(home: u16, servers: &'a [Server], under_way: impl Iterator<Item = Move>) -> Self {
        let open = |server: &'a Server| Account {
            server,
            load: server.report.load,
            busiest: server.report.databases.first().map_or(0.0, |it| it.cores),
            traffic: server.report.traffic,
            bytes: server.report.bytes,
            leaving: 0,
            is_recovering: false,
        };
        let accounts = servers.iter().map(open).collect();
        // The relays may all be in pools that have not been read.
        let owners = servers.iter().filter(|it| !it.report.relay_homes.is_empty());
        let owned = owners.filter_map(|it| Some(it.report.databases.first()?.id));
        let relayed = servers.iter().flat_map(|it| &it.report.relayed).map(|it| it.id).chain(owned).collect();
        let mut round = Self { home, accounts, relayed, moving: BTreeSet::new(), new: Vec::new() };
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
        all.filter(move |(at, account)| {
            *at != from
                && account.strain() == Some(Strain::Calm)
                && !account.is_recovering
                && !self.owns_relayed(*at)
        })
    }

    /// Whether a database is busy, and has relays. Each move stalls all of its many clients.
    pub fn is_relayed(&self, demand: &Demand) -> bool {
        is_in_demand(demand.requests) && self.relayed.contains(&demand.id)
    }

    /// Whether the busiest database of a server is such a one.
    pub fn owns_relayed(&self, server: usize) -> bool {
        self.accounts[server].server.report.databases.first().is_some_and(|it| self.is_relayed(it))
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

    /// Orders a move of a database whose demand is expected to grow so many times afterwards.
    pub fn order(&mut self, demand: &Demand, from: usize, to: usize, growth: f32, reason: Reason) {
        let (owner, other) = (self.accounts[from].server, self.accounts[to].server);
        let each = Move::of(demand, owner.key, other.key, growth);
        self.book(each);
        self.new.push((each, Step { database: demand.id, owner, other, task: Task::Move(reason) }));
    }

    fn book(&mut self, each: Move) {
        self.moving.insert(each.database);
        for account in self.accounts.iter_mut().filter(|it| [each.from, each.to].contains(&it.server.key)) {
            account.server.demand(each.database).inspect(|reported| account.remove(reported));
            if account.server.key == each.from {
                account.leaving += 1;
            } else {
                account.load += each.cores;
                account.busiest = account.busiest.max(each.cores);
                account.traffic += each.traffic;
                account.bytes += each.bytes;
            }
        }
    }
}

/// The item with the lowest cost.
pub fn cheapest<T>(costs: impl Iterator<Item = (T, f32)>) -> Option<T> {
    costs.min_by(|one, other| one.1.total_cmp(&other.1)).map(|(item, _)| item)
}
