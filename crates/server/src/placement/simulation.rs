//! The planner on thousands of unequal machines, in steps of a second.
//!
//! The assessments, the plans and the choices are the real ones. The machines are a model: each shares out what it has among
//! its databases, reports come every three seconds, and a move takes four. One machine in ten has four cores, cores differ in
//! speed, and one cell in five has no large machine. Each minute other databases become the busiest.
//!
//! For relays every machine has one core, and pays for its network as small machines were measured to.
//!
//! `cargo test --release -p pagefold-server placement::simulation -- --nocapture`

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use pagefold_format::DatabaseId;

use super::relaying::{Change, Field, Sizer};
use super::tests::{demand, server};
use super::tidying::writes_for;
use super::*;

const CELL: usize = 40;
const RACKS: usize = 6;
/// For each thousand machines there are 4,000 databases and 80,000 transactions a second, drawn by Zipf's law.
const DATABASES: usize = 4000;
const RATE: f32 = 80_000.0;
const SECONDS_A_TRANSACTION: f32 = 250e-6;
/// The same with the network: on an owner without relays, on one with them, on the relay that it goes through, and on each other.
const CHARGED: [f32; 4] = [475e-6, 108e-6, 380e-6, 6e-6];
const WARM_UP_SECONDS: u32 = 3;
const MOVE_SECONDS: u32 = 4;
const SPELL: u32 = 60;

struct Machine {
    cores: f32,
    speed: f32,
    /// What etcd and Ceph take.
    others: f32,
    is_up: bool,
    assessor: Assessor,
    databases: Vec<Database>,
    /// Each database that it relays, with its transactions a second here, and the cores that those would take.
    relayed: Vec<(DatabaseId, f32, f32)>,
    /// Its last report.
    seen: Server,
}

struct Database {
    demand: Demand,
    cores: Option<f32>,
    /// When it leaves, and for which machine.
    departure: Option<(u32, usize)>,
}

struct Fleet {
    rng: Rng,
    now: u32,
    machines: Vec<Machine>,
    /// Each database's transactions a second.
    rates: Vec<f32>,
    /// One for each cell, or none at all.
    plans: Vec<Plan>,
    moves: Vec<(u32, Reason)>,
    loans: usize,
    /// Present if the machines are small, and databases get relays.
    teams: Option<BTreeMap<DatabaseId, Team>>,
}

#[derive(Default)]
struct Team {
    sizer: Sizer,
    /// Each one's machine, and from when it serves.
    relays: Vec<(usize, u32)>,
}

impl Fleet {
    fn new(count: usize, seed: u64) -> Self {
        Self::of(count, seed, 4.0)
    }

    fn small(count: usize, seed: u64) -> Self {
        let mut fleet = Self { teams: Some(BTreeMap::new()), ..Self::of(count, seed, 1.0) };
        fleet.plans.iter_mut().for_each(|plan| plan.spares_leaders = true);
        fleet
    }

    /// The larger machines have so many cores.
    fn of(count: usize, seed: u64, most_cores: f32) -> Self {
        let mut rng = Rng::with_seed(seed);
        let machine = |number: usize| {
            let (cell, place) = (number / CELL, number % CELL);
            let cores = if place < 5 && cell % 5 != 4 { most_cores } else { 1.0 };
            let mut seen = server(&format!("{number}:1"), cores, &[]);
            seen.key = ServerKey::new(cell as u16, &seen.address);
            let report = std::sync::Arc::make_mut(&mut seen.report);
            report.rack = Some(format!("r{}", place % RACKS));
            report.leads.extend((place == 0).then_some(cell as u16));
            let (speed, others) = (0.8 + 0.4 * rng.f32(), cores * (0.1 + 0.15 * rng.f32()));
            Machine {
                cores,
                speed,
                others,
                is_up: true,
                assessor: Assessor::default(),
                databases: Vec::new(),
                relayed: Vec::new(),
                seen,
            }
        };
        let machines = Vec::from_iter((0..count).map(machine));
        let weights = Vec::from_iter((1..=DATABASES).map(|rank| (rank as f32).powf(-0.9)));
        let scale = RATE / weights.iter().sum::<f32>();
        let rates = weights.repeat(count / 1000).iter().map(|weight| weight * scale).collect();
        let plans = (0..count / CELL).map(|_| Plan::default()).collect();
        let mut fleet =
            Self { rng, now: 0, machines, rates, plans, moves: Vec::new(), loans: 0, teams: None };
        for id in 0..fleet.rates.len() as u64 {
            let group = fleet.rng.u16(..(count / CELL) as u16);
            let demand = Demand { id: DatabaseId(id), group, ..demand(0.0) };
            let pool = fleet.pool(group);
            let owner = number_of(choice::owner_for(demand.id, 0.0, pool.iter()).unwrap());
            fleet.machines[owner].seen.count += 1;
            fleet.machines[owner].databases.push(Database { demand, cores: None, departure: None });
        }
        fleet
    }

    fn pool(&self, cell: u16) -> Vec<Server> {
        let machines = &self.machines[usize::from(cell) * CELL..][..CELL];
        machines.iter().filter(|it| it.is_up).map(|it| it.seen.clone()).collect()
    }

    /// Lets a second pass. Returns the part of all transactions that went to machines which could not keep up.
    fn step(&mut self) -> f32 {
        self.now += 1;
        self.share_out_relays();
        let stuck: f32 = (0..self.machines.len()).map(|number| self.work(number)).sum();
        (0..self.plans.len() as u16).for_each(|cell| self.plan(cell));
        for number in 0..self.machines.len() {
            let is_due = |it: &mut Database| it.departure.is_some_and(|(at, _)| at <= self.now);
            for database in Vec::from_iter(self.machines[number].databases.extract_if(.., is_due)) {
                self.arrive(database.departure.unwrap().1, database.demand);
            }
            self.appoint_standbys(number);
            self.appoint_relays(number);
        }
        stuck / self.rates.iter().sum::<f32>()
    }

    fn work(&mut self, number: usize) -> f32 {
        let machine = &mut self.machines[number];
        let rate = |it: &Database| self.rates[it.demand.id.0 as usize];
        let is_relayed = |team: &Team| team.relays.iter().any(|(_, since)| *since <= self.now);
        let cost = |it: &Database| match &self.teams {
            Some(teams) => CHARGED[usize::from(teams.get(&it.demand.id).is_some_and(is_relayed))],
            None => SECONDS_A_TRANSACTION,
        };
        let offered: f32 =
            machine.databases.iter().map(rate).chain(machine.relayed.iter().map(|it| it.1)).sum();
        let slowness = (0.9 + 0.2 * self.rng.f32()) / machine.speed;
        let owning = machine.databases.iter().map(|it| rate(it) * cost(it));
        let wanted = slowness * owning.chain(machine.relayed.iter().map(|it| it.2)).sum::<f32>();
        let supply = machine.cores - machine.others;
        let (used, busy) = (wanted.min(supply), (wanted / supply).min(1.0));
        let running = used / machine.cores;
        let usage = Usage {
            cores: machine.cores,
            used,
            idle: supply - used,
            running,
            waiting: busy - running,
            ..Usage::IDLE
        };
        let headroom = machine.assessor.assess(usage, used, 0.0, false);
        for database in &mut machine.databases {
            let served = rate(database) * used / wanted;
            let cores = served * cost(database) * slowness;
            database.demand.cores = smooth(&mut database.cores, cores);
            database.demand.commits = served / 4.0;
            database.demand.stay += 1;
        }
        let report = std::sync::Arc::make_mut(&mut machine.seen.report);
        let has_news = headroom.strain > Strain::Calm || report.headroom.unwrap().strain > Strain::Calm;
        if has_news || (self.now as usize + number).is_multiple_of(3) {
            machine.databases.sort_by(|one, other| other.demand.cores.total_cmp(&one.demand.cores));
            report.headroom = Some(headroom);
            let relayed =
                |&(id, _, cores): &_| Relayed { id, cores: cores * slowness * used / wanted, traffic: 0.0 };
            report.relayed = machine.relayed.iter().map(relayed).collect();
            let owning = machine.databases.iter().map(|it| it.demand.cores);
            report.load = owning.chain(report.relayed.iter().map(|it| it.cores)).sum();
            report.databases = machine.databases.iter().take(32).map(|it| it.demand.clone()).collect();
            machine.seen.count = machine.databases.len() as u64;
        }
        if wanted > supply { offered } else { 0.0 }
    }

    fn plan(&mut self, cell: u16) {
        let mut servers = self.pool(cell);
        let mut others = Plan::pools_of_guests(&servers);
        if self.plans[usize::from(cell)].needs_loan() {
            others.extend((0..3).map(|_| self.rng.u16(..self.plans.len() as u16)).filter(|it| *it != cell));
        }
        others.into_iter().for_each(|other| servers.extend(self.pool(other)));
        let now = Duration::from_secs(self.now.into());
        for Step { database, owner, other, task } in
            self.plans[usize::from(cell)].next_steps(now, cell, &servers)
        {
            let mut owned = self.machines[number_of(owner)].databases.iter_mut();
            let Some(database) = owned.find(|it| it.demand.id == database) else { continue };
            database.demand.standby = Some(other.key);
            if let Task::Move(reason) = task {
                database.demand.moving_to = Some(other.key);
                database.departure = Some((self.now + MOVE_SECONDS, number_of(other)));
                self.moves.push((self.now, reason));
                self.loans += usize::from(other.key.home != database.demand.group);
            }
        }
    }

    fn arrive(&mut self, number: usize, demand: Demand) {
        let demand = Demand { stay: 0, standby: None, moving_to: None, ..demand };
        let number = match self.machines[number].is_up {
            true => number,
            false => {
                number_of(choice::owner_for(demand.id, demand.cores, self.pool(demand.group).iter()).unwrap())
            }
        };
        self.machines[number].databases.push(Database { demand, cores: None, departure: None });
    }

    fn appoint_standbys(&mut self, number: usize) {
        for at in 0..self.machines[number].databases.len() {
            let Machine { databases, seen, .. } = &self.machines[number];
            let Database { demand: demand @ Demand { standby: None, .. }, cores: Some(_), .. } =
                &databases[at]
            else {
                continue;
            };
            let servers = Vec::from_iter(
                BTreeSet::from([demand.group, seen.key.home]).into_iter().flat_map(|it| self.pool(it)),
            );
            let standby = choice::standby_for(demand, seen, &servers).map(|it| it.key);
            self.machines[number].databases[at].demand.standby = standby;
        }
    }

    /// Spreads each database's transactions over those of its relays that serve.
    fn share_out_relays(&mut self) {
        self.machines.iter_mut().for_each(|it| it.relayed.clear());
        for (id, team) in self.teams.iter_mut().flatten() {
            team.relays.retain(|(number, _)| self.machines[*number].is_up);
            let serving = Vec::from_iter(team.relays.iter().filter(|(_, since)| *since <= self.now));
            let (all, count) = (self.rates[id.0 as usize], serving.len() as f32);
            for (number, _) in serving {
                self.machines[*number].relayed.push((
                    *id,
                    all / count,
                    all / count * CHARGED[2] + all * CHARGED[3],
                ));
            }
        }
    }

    fn appoint_relays(&mut self, number: usize) {
        let Some(mut teams) = self.teams.take() else { return };
        let Machine { databases, seen: owner, .. } = &self.machines[number];
        for Database { demand, .. } in databases {
            if !teams.contains_key(&demand.id)
                && !relaying::is_candidate((demand.requests, demand.cores), 0.0)
            {
                continue;
            }
            let Team { sizer, relays } = teams.entry(demand.id).or_default();
            relays.retain(|(relay, _)| *relay != number);
            let mut pools =
                BTreeSet::from([demand.group, owner.key.home, self.rng.u16(..self.plans.len() as u16)]);
            pools.extend(relays.iter().map(|(relay, _)| (relay / CELL) as u16));
            let servers = Vec::from_iter(pools.into_iter().flat_map(|it| self.pool(it)));
            let field = Field { demand, owner, servers: &servers, avoided: &[] };
            let addresses = |relays: &[(usize, u32)]| {
                Vec::from_iter(relays.iter().map(|(relay, _)| self.machines[*relay].seen.address.clone()))
            };
            let remove = |relays: &mut Vec<(usize, u32)>, address: &str| {
                relays.retain(|(relay, _)| self.machines[*relay].seen.address != address)
            };
            let (count, is_warming) = (relays.len(), relays.iter().any(|(_, since)| *since > self.now));
            let wanted = match sizer.next(
                Duration::from_secs(self.now.into()),
                &field,
                &addresses(relays),
                is_warming,
            ) {
                Some(Change::Resize(wanted)) => wanted,
                Some(Change::Replace(address)) => (remove(relays, &address), count).1,
                None => count,
            };
            for _ in relays.len()..wanted {
                let best = field.best_to_add(&addresses(relays)).filter(|it| field.can_bear(it));
                relays.extend(best.map(|it| (number_of(it), self.now + WARM_UP_SECONDS)));
            }
            for _ in wanted..count {
                let all = addresses(relays);
                remove(relays, field.best_to_remove(&all).unwrap());
            }
        }
        self.teams = Some(teams);
    }

    fn relays(&self) -> impl Iterator<Item = &Machine> {
        self.teams
            .iter()
            .flatten()
            .flat_map(|(_, team)| &team.relays)
            .map(|(number, _)| &self.machines[*number])
    }

    /// Has each database that needs a tenth of a core or more change places with any other.
    fn move_hot_spots(&mut self) {
        let hot =
            Vec::from_iter((0..self.rates.len()).filter(|at| self.rates[*at] * SECONDS_A_TRANSACTION >= 0.1));
        for one in hot {
            let other = self.rng.usize(..self.rates.len());
            self.rates.swap(one, other);
        }
    }

    /// Returns how many databases it had, and how many of those had no standby elsewhere.
    fn lose_rack(&mut self) -> (usize, usize) {
        let mut orphans = Vec::new();
        for (number, machine) in
            self.machines.iter_mut().enumerate().filter(|(number, _)| number % CELL % RACKS == 1)
        {
            machine.is_up = false;
            orphans.extend(machine.databases.drain(..).map(|it| (number, it.demand)));
        }
        let (all, mut cold) = (orphans.len(), 0);
        for (lost, demand) in orphans {
            let standby = self.machines.iter().position(|it| it.is_up && Some(it.seen.key) == demand.standby);
            cold += usize::from(standby.is_none());
            self.arrive(standby.unwrap_or(lost), demand);
        }
        (all, cold)
    }

    /// Runs for a minute. Returns the last second in which any machine could not keep up, and how many moves were urgent.
    fn run_spell(&mut self, title: &str) -> (usize, usize) {
        let (began, loans) = (self.now, self.loans);
        let stuck = Vec::from_iter((0..SPELL).map(|_| self.step()));
        let last = stuck.iter().rposition(|part| *part > 0.0).map_or(0, |second| second + 1);
        let (urgent, others): (Vec<_>, Vec<_>) = self
            .moves
            .iter()
            .filter(|(at, _)| *at > began)
            .map(|(_, reason)| *reason)
            .partition(|it| it.is_urgent());
        let commits = |it: &Machine| it.databases.iter().map(|it| it.demand.commits).sum();
        println!(
            "{} machines, {title}: {:.1}% stuck at first, {:.1}% after 10 s, {:.1}% at the end, some until second {last}; \
             {} urgent moves, {} others, {} to other cells; {:.0} writes a second; {} relays",
            self.machines.len(),
            100.0 * stuck[0],
            100.0 * stuck[9],
            100.0 * stuck[stuck.len() - 1],
            urgent.len(),
            others.len(),
            self.loans - loans,
            self.machines.iter().map(commits).map(writes_for).sum::<f32>(),
            self.relays().count(),
        );
        (last, urgent.len())
    }
}

fn keeps_up_with_hot_spots(machines: usize, seed: u64, spells: &[&str]) {
    let mut fleet = Fleet::new(machines, seed);
    for spell in spells {
        match *spell {
            "hot spots move" => fleet.move_hot_spots(),
            "planners start afresh" => fleet.plans.fill_with(Plan::default),
            "a rack is lost" => {
                let (all, cold) = fleet.lose_rack();
                assert!(cold * 200 < all, "{cold} of {all} had no standby in another rack");
            }
            _ => {}
        }
        let (last_stuck, urgent) = fleet.run_spell(spell);
        assert!(last_stuck <= 40, "machines were behind until second {last_stuck}");
        let budget = if *spell == "planners start afresh" { 0 } else { machines / 8 };
        assert!(urgent <= budget, "{urgent} databases were moved");
    }
    assert!(fleet.loans > 0, "no cell has borrowed a machine");
}

#[test]
fn a_thousand_machines_keep_up_with_hot_spots_that_move() {
    let spells = [
        "start",
        "hot spots move",
        "hot spots move",
        "planners start afresh",
        "hot spots move",
        "a rack is lost",
    ];
    (0..3).for_each(|seed| keeps_up_with_hot_spots(1000, seed, &spells));
}

#[test]
fn ten_thousand_machines_do_so_as_quickly() {
    keeps_up_with_hot_spots(10_000, 0, &["start", "hot spots move", "a rack is lost"]);
}

#[test]
fn without_planners_machines_stay_behind() {
    let mut fleet = Fleet { plans: Vec::new(), ..Fleet::new(1000, 0) };
    assert_eq!(fleet.run_spell("no planner"), (SPELL as usize, 0));
}

#[test]
fn small_machines_keep_up_by_relays_and_give_them_back() {
    for seed in 0..2 {
        let mut fleet = Fleet::small(1000, seed);
        let keeps_up = |fleet: &mut Fleet, spell, within| {
            let (last_stuck, _) = fleet.run_spell(spell);
            assert!(last_stuck <= within, "machines were behind until second {last_stuck}");
        };
        keeps_up(&mut fleet, "start", 40);
        let needed = fleet.relays().count();
        keeps_up(&mut fleet, "steady", 0);
        assert!((20..=70).contains(&needed) && fleet.relays().count() <= needed + 5, "{needed} relays");
        assert!(fleet.relays().all(|it| it.seen.report.leads.is_empty()));
        let leaders = fleet.machines.iter().filter(|it| !it.seen.report.leads.is_empty());
        assert!(leaders.flat_map(|it| &it.databases).all(|it| it.demand.cores < 0.3));
        for (id, team) in fleet.teams.iter().flatten().filter(|(_, team)| !team.relays.is_empty()) {
            let racks = BTreeSet::from_iter(team.relays.iter().map(|(number, _)| number % CELL % RACKS));
            assert!(racks.len() >= 2 && fleet.rates[id.0 as usize] > 300.0, "{id} has {:?}", team.relays);
        }
        fleet.lose_rack();
        keeps_up(&mut fleet, "a rack is lost", 20);
        fleet.move_hot_spots();
        keeps_up(&mut fleet, "hot spots move", 40);
        if seed == 0 {
            fleet.rates.iter_mut().for_each(|rate| *rate /= 30.0);
            (0..6).for_each(|_| keeps_up(&mut fleet, "night", 0));
            assert_eq!(fleet.relays().count(), 0);
        }
    }
}

fn number_of(server: &Server) -> usize {
    host(&server.address).parse().unwrap()
}
