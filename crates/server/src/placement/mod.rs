//! Where databases and their standbys should be. This only decides: it has no I/O, no clock and no randomness of its own, so a
//! simulation can call it. `ownership` gathers the facts, and acts. All of it is advice, and a wrong plan costs only time.
//!
//! - **A database without an owner** goes to the less burdened of two servers that its id picks.
//! - **A busy server** hands databases to a quieter one. It never moves its busiest, which would only stall the most clients
//!   and take the problem along. It moves the others away, and so a hot database gets room.
//! - **A starved server** is chosen last, and hands its own databases to servers that are not starved. If all are, nothing moves.
//! - **A standby** is on another machine if there is one, and in its database's server pool if that has one.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use pagefold_format::DatabaseId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Loads closer than this, in requests a second, count as equal.
const LOAD_STEP: u64 = 1000;
/// A gap smaller than this, in requests a second, is not worth a cold cache.
const MIN_GAP: u64 = 2000;
const MAX_MOVES: usize = 8;
/// A starved server keeps a database that it was handed less than this long ago. Under a small quota of processor
/// time it is the database that starves its owner, and would starve the next one too.
const SHORTEST_STAY: Duration = Duration::from_secs(600);
/// How many of a server's databases, the busiest, have a standby at all times.
const MOST_STANDBYS: usize = 3;

/// The servers, as the one that plans sees them.
pub struct Servers {
    pub own_address: String,
    /// The group in whose server pool that one is.
    pub home: u16,
    pub pressure: Pressure,
    /// One of the cluster's groups, drawn at random, so that server pools can help each other.
    pub any_group: u16,
    /// Samples of some groups' server pools.
    pub pools: BTreeMap<u16, Vec<Server>>,
    /// For choices that servers must not all make alike.
    pub seed: u64,
}

/// How the server that plans is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pressure {
    Calm,
    /// It uses enough processor time to delay its clients.
    Busy,
    /// Something else has had its cores for a while.
    Starved,
}

/// What a server has lately said of itself.
#[derive(Clone, Debug)]
pub struct Server {
    pub address: String,
    /// Requests a second.
    pub load: u64,
    pub databases: u64,
    pub is_starved: bool,
}

pub struct Database {
    pub id: DatabaseId,
    pub group: u16,
    pub situation: Situation,
}

pub enum Situation {
    /// It needs an owner, which must be none of these.
    Unowned { avoid: Vec<String> },
    /// The server that plans owns it. A plan that has one of these must have all.
    Owned {
        /// Requests a second.
        load: u64,
        /// How long ago it was handed over to that server, if it was and found it on time.
        received: Option<Duration>,
    },
    /// The server that plans owns it, and it should have a standby.
    WantsStandby { current: Option<Standby> },
}

pub struct Standby {
    pub address: String,
    pub is_alive: bool,
    pub is_starved: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// A database that has none stays as it is.
    pub steps: Vec<Step>,
    /// Whether the server that plans is busy and another has much less to do, even if no database is fit to move.
    pub is_uneven: bool,
}

/// Names a database's next owner, or its next standby if that is what it wants.
#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    pub database: DatabaseId,
    pub server: String,
    /// The group in whose server pool that is.
    pub home: u16,
}

/// The plan depends on the server pool of this group. Sampling one can take long, so none is asked for without need.
#[derive(Debug, PartialEq, Eq)]
pub struct Unsampled(pub u16);

/// What to do about some databases.
pub fn plan(servers: &Servers, databases: &[Database]) -> Result<Plan, Unsampled> {
    let (mut plan, mut owned, mut rng) = (Plan::default(), Vec::new(), Rng::with_seed(servers.seed));
    for database in databases {
        let choice = match &database.situation {
            Situation::Unowned { avoid } => servers.owner_for(database, avoid)?,
            Situation::WantsStandby { current } => {
                servers.standby_for(database, current.as_ref(), &mut rng)?
            }
            &Situation::Owned { load, received } => {
                owned.push(Owned { database, load, received });
                None
            }
        };
        plan.steps.extend(choice.map(|choice| choice.step_for(database)));
    }
    owned.sort_by_key(|it| Reverse(it.load));
    match servers.pressure {
        Pressure::Calm => {}
        Pressure::Busy => servers.make_room(&owned, &mut rng, &mut plan)?,
        Pressure::Starved => servers.evacuate(&owned, &mut plan)?,
    }
    Ok(plan)
}

/// Which of a server's databases should have a standby. Each comes with its requests a second, and whether it has one.
pub fn worth_a_standby(
    databases: impl Iterator<Item = (DatabaseId, u64, bool)>,
    least_load: u64,
) -> Vec<DatabaseId> {
    // One that has a standby counts double, or two with the same load would take turns.
    let mut loads = Vec::from_iter(databases.map(|(id, load, has_one)| (id, load << u32::from(has_one))));
    loads.sort_by_key(|(_, load)| Reverse(*load));
    loads.into_iter().take(MOST_STANDBYS).filter(|(_, load)| *load >= least_load).map(|(id, _)| id).collect()
}

/// The machine that a server is on.
pub fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

struct Owned<'a> {
    database: &'a Database,
    load: u64,
    received: Option<Duration>,
}

/// A server, and the group in whose server pool it is.
#[derive(Clone, Copy)]
struct Choice<'a>(&'a Server, u16);

impl Choice<'_> {
    fn step_for(self, database: &Database) -> Step {
        Step { database: database.id, server: self.0.address.clone(), home: self.1 }
    }
}

impl Server {
    /// Its load, by which a starved one comes after any other.
    fn burden(&self) -> u64 {
        if self.is_starved { u64::MAX } else { self.load }
    }

    /// Small differences are ignored, or hundreds of databases that are placed at once would all follow them.
    fn has_much_less_than(&self, other: &Self) -> bool {
        if self.burden().abs_diff(other.burden()) >= LOAD_STEP {
            return self.burden() < other.burden();
        }
        self.databases + self.databases / 16 < other.databases
    }
}

impl Servers {
    fn pool(&self, group: u16) -> Result<impl Iterator<Item = &Server>, Unsampled> {
        self.pools.get(&group).map(|pool| pool.iter()).ok_or(Unsampled(group))
    }

    fn others_in(&self, group: u16) -> Result<impl Iterator<Item = &Server>, Unsampled> {
        Ok(self.pool(group)?.filter(|server| server.address != self.own_address))
    }

    /// From its group's server pool, or else from ours. Always taking the least burdened would send all of a dead server's
    /// databases to one survivor.
    fn owner_for(&self, database: &Database, avoid: &[String]) -> Result<Option<Choice<'_>>, Unsampled> {
        for group in [database.group, self.home] {
            let mut pool = Vec::from_iter(self.pool(group)?.filter(|it| !avoid.contains(&it.address)));
            pool.sort_by_key(|it| (it.is_starved, xxh3_64_with_seed(it.address.as_bytes(), database.id.0)));
            match pool[..] {
                [first, second, ..] if second.has_much_less_than(first) => {
                    return Ok(Some(Choice(second, group)));
                }
                [first, ..] => return Ok(Some(Choice(first, group))),
                [] => {}
            }
        }
        Ok(None)
    }

    /// A standby that is alive is replaced only if it is starved, and only by one that is not.
    fn standby_for(
        &self,
        database: &Database,
        current: Option<&Standby>,
        rng: &mut Rng,
    ) -> Result<Option<Choice<'_>>, Unsampled> {
        let alive = current.filter(|it| it.is_alive);
        if alive.is_some_and(|it| !it.is_starved) {
            return Ok(None);
        }
        let is_other = |server: &Server| current.is_none_or(|it| it.address != server.address);
        match self.standby_among(database, |server| is_other(server) && !server.is_starved, rng)? {
            None if alive.is_none() => self.standby_among(database, is_other, rng),
            choice => Ok(choice),
        }
    }

    fn standby_among(
        &self,
        database: &Database,
        is_fit: impl Fn(&Server) -> bool,
        rng: &mut Rng,
    ) -> Result<Option<Choice<'_>>, Unsampled> {
        let mut neighbour = None;
        for group in [database.group, self.home, self.any_group] {
            let fit = self.others_in(group)?.filter(|server| is_fit(server));
            let (near, far) = fit.partition(|server| host(&server.address) == host(&self.own_address));
            if let Some(server) = quieter_of_two(far, rng) {
                return Ok(Some(Choice(server, group)));
            }
            neighbour = neighbour.or(quieter_of_two(near, rng).map(|server| Choice(server, group)));
        }
        Ok(neighbour)
    }

    /// Plans for a busy server. `owned` has its busiest database first.
    fn make_room(&self, owned: &[Owned<'_>], rng: &mut Rng, plan: &mut Plan) -> Result<(), Unsampled> {
        let own_load = owned.iter().map(|it| it.load).sum();
        if owned.len() < 2 || own_load < MIN_GAP {
            return Ok(());
        }
        let Some(successor) = self.far_below(own_load, rng)? else { return Ok(()) };
        plan.is_uneven = true;
        let (gap, mut given, mut moves) = (own_load - successor.0.load, 0, 0);
        for Owned { database, load, .. } in &owned[1..] {
            // Giving up half of the gap would level the two, but reports are a little old and others give too.
            // One database may be larger, or two hot ones would never part.
            let room = if moves == 0 { gap * 2 / 3 } else { gap / 3 };
            if *load > gap / 200 && given + load <= room && moves < MAX_MOVES {
                (given, moves) = (given + load, moves + 1);
                plan.steps.push(successor.step_for(database));
            }
        }
        Ok(())
    }

    /// A server with much less to do: of our server pool if most of that has, or else of another.
    fn far_below(&self, own_load: u64, rng: &mut Rng) -> Result<Option<Choice<'_>>, Unsampled> {
        let is_far_below = |it: &&Server| own_load.saturating_sub(it.burden()) >= MIN_GAP.max(own_load / 3);
        for group in [self.home, self.any_group] {
            let (quiet, rest): (Vec<_>, Vec<_>) = self.others_in(group)?.partition(is_far_below);
            if quiet.len() >= rest.len()
                && let Some(server) = quieter_of_two(quiet, rng)
            {
                return Ok(Some(Choice(server, group)));
            }
        }
        Ok(None)
    }

    /// Plans for a starved server, with its busiest database first.
    fn evacuate(&self, owned: &[Owned<'_>], plan: &mut Plan) -> Result<(), Unsampled> {
        let may_leave = owned.iter().filter(|it| it.received.is_none_or(|ago| ago >= SHORTEST_STAY));
        for Owned { database, .. } in may_leave.take(MAX_MOVES) {
            match self.owner_for(database, std::slice::from_ref(&self.own_address))? {
                Some(choice) if !choice.0.is_starved => plan.steps.push(choice.step_for(database)),
                _ => break,
            }
        }
        Ok(())
    }
}

/// Two at random, since every server would pick the same quietest.
fn quieter_of_two<'a>(mut servers: Vec<&'a Server>, rng: &mut Rng) -> Option<&'a Server> {
    rng.shuffle(&mut servers);
    servers.into_iter().take(2).min_by_key(|server| server.burden())
}
