//! The planner on thousands of unequal machines, in steps of a second.
//!
//! The assessments, the plans and the choices are the real ones. The machines are a model: each shares out what it has among
//! its databases, reports come every three seconds, and a move takes four. One machine in ten has four cores, cores differ in
//! speed, and one cell in five has no large machine. Each minute other databases become the busiest.
//!
//! For relays all machines are small, and pay for their network as such machines were measured to. Noisy ones differ in speed by two, and
//! their hosts steal up to 40% of whatever they would use. A part of what relays' trunks cost an owner's machine is not seen to be its.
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

const RACKS: usize = 6;
/// For each thousand machines there are 4,000 databases and 80,000 transactions a second, drawn by Zipf's law.
const DATABASES: usize = 4000;
const RATE: f32 = 80_000.0;
const SECONDS_A_TRANSACTION: f32 = 250e-6;
/// The same with the network: on an owner without relays, on one with them, on the relay that it goes through, and on each other.
const CHARGED: [f32; 4] = [475e-6, 108e-6, 380e-6, 6e-6];
const MOST_STOLEN: f32 = 0.4;
const UNSEEN: f32 = 0.4;
const WARM_UP_SECONDS: u32 = 3;
const MOVE_SECONDS: u32 = 4;
const SPELL: u32 = 60;

/// What kind of fleet it is.
#[derive(Clone, Copy)]
struct Shape {
    machines: usize,
    cell: usize,
    /// Those of the larger machines, and of the rest.
    cores: [f32; 2],
    is_noisy: bool,
}

const MIXED: Shape = Shape { machines: 1000, cell: 40, cores: [4.0, 1.0], is_noisy: false };
const SMALL: Shape = Shape { cores: [1.0; 2], ..MIXED };
const NOISY: Shape = Shape { machines: 360, cell: 12, cores: [2.0; 2], is_noisy: true };

struct Machine {
    cores: f32,
    speed: f32,
    /// The part of its busy time that its host takes at present.
    stolen: f32,
    easy_seconds: u8,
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
    shape: Shape,
    rng: Rng,
    now: u32,
    machines: Vec<Machine>,
    /// Each database's transactions a second.
    rates: Vec<f32>,
    /// One for each cell, or none at all.
    plans: Vec<Plan>,
    moves: Vec<(u32, Reason, DatabaseId)>,
    loans: usize,
    /// Present if the machines are small, and databases get relays.
    teams: Option<BTreeMap<DatabaseId, Team>>,
}

#[derive(Default)]
struct Team {
    sizer: Sizer,
    /// Each one's machine, and from when it serves.
    relays: Vec<(usize, u32)>,
    wanted: usize,
    lenders: Vec<u16>,
    dropped: Vec<String>,
}

impl Fleet {
    fn new(shape: Shape, seed: u64) -> Self {
        let (mut rng, cells) = (Rng::with_seed(seed), shape.machines / shape.cell);
        let machine = |number: usize| {
            let (cell, place) = (number / shape.cell, number % shape.cell);
            let cores = shape.cores[usize::from(place >= 5 || cell % 5 == 4)];
            let mut seen = server(&format!("{number}:1"), cores, &[]);
            seen.key = ServerKey::new(cell as u16, &seen.address);
            let report = std::sync::Arc::make_mut(&mut seen.report);
            report.rack = Some(format!("r{}", place % RACKS));
            report.leads.extend((place == 0).then_some(cell as u16));
            report.votes = place < 3;
            let speed = if shape.is_noisy { 0.65 + 0.65 * rng.f32() } else { 0.8 + 0.4 * rng.f32() };
            Machine {
                cores,
                speed,
                stolen: 0.0,
                easy_seconds: 0,
                others: cores * (0.1 + 0.15 * rng.f32()),
                is_up: true,
                assessor: Assessor::default(),
                databases: Vec::new(),
                relayed: Vec::new(),
                seen,
            }
        };
        let machines = Vec::from_iter((0..shape.machines).map(machine));
        let weights = Vec::from_iter((1..=DATABASES).map(|rank| (rank as f32).powf(-0.9)));
        let scale = RATE / weights.iter().sum::<f32>();
        let rates = weights.repeat(shape.machines.div_ceil(1000)).iter().map(|it| it * scale).collect();
        let plans = (0..cells).map(|_| Plan::new(true)).collect();
        let teams = (shape.cores[0] == shape.cores[1]).then(BTreeMap::new);
        let mut fleet =
            Self { shape, rng, now: 0, machines, rates, plans, moves: Vec::new(), loans: 0, teams };
        for id in 0..fleet.rates.len() as u64 {
            let group = fleet.rng.u16(..cells as u16);
            let demand = Demand { id: DatabaseId(id), group, ..demand(0.0) };
            let pool = fleet.pool(group);
            let owner = number_of(choice::owner_for(demand.id, 0.0, pool.iter()).unwrap());
            fleet.machines[owner].seen.count += 1;
            fleet.machines[owner].databases.push(Database { demand, cores: None, departure: None });
        }
        fleet
    }

    fn pool(&self, cell: u16) -> Vec<Server> {
        let machines = &self.machines[usize::from(cell) * self.shape.cell..][..self.shape.cell];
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
                let (to, demand) = (database.departure.unwrap().1, database.demand);
                let has_strained = self.machines[to].seen.report.headroom.map(|it| it.supply);
                self.arrive(to, Demand { has_strained, ..demand });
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
        if self.shape.is_noisy && machine.stolen <= MOST_STOLEN && self.rng.u8(..15) == 0 {
            machine.stolen = MOST_STOLEN * self.rng.f32().powi(2);
        }
        let (slowness, kept) = ((0.9 + 0.2 * self.rng.f32()) / machine.speed, 1.0 - machine.stolen);
        let owning = machine.databases.iter().map(|it| rate(it) * cost(it));
        let wanted = slowness * owning.chain(machine.relayed.iter().map(|it| it.2)).sum::<f32>();
        let trunks = machine.databases.iter().filter(|it| self.shape.is_noisy && cost(it) == CHARGED[1]);
        let unseen = slowness * UNSEEN * trunks.map(|it| rate(it) * cost(it)).sum::<f32>();
        let supply = machine.cores * kept - machine.others;
        let busy = (wanted + unseen) / supply;
        let (used, worked) = (wanted / busy.max(1.0), machine.others + busy.min(1.0) * supply);
        let usage = Usage {
            cores: machine.cores,
            used,
            idle: machine.cores - worked / kept,
            running: used / machine.cores,
            waiting: (busy.min(1.0) - used / machine.cores / kept).max(0.0) * busy.min(1.0),
            speed: Some(1.0 / slowness),
            ..Usage::IDLE
        };
        let usage = usage.slowed(worked, worked / kept - worked, 0.0);
        let headroom = machine.assessor.assess(usage, usage.used, 0.0, false);
        machine.easy_seconds =
            if machine.assessor.is_at_ease() { machine.easy_seconds.saturating_add(1) } else { 0 };
        let measured = slowness * usage.used / wanted.max(f32::EPSILON);
        for database in &mut machine.databases {
            let (served, cores) =
                (rate(database) / busy.max(1.0), rate(database) * cost(database) * measured);
            let demand = &mut database.demand;
            demand.cores = smooth(&mut database.cores, cores);
            (demand.requests, demand.commits) = (2.0 * served, served / 4.0);
            demand.stay += 1;
            demand.has_strained.take_if(|_| demand.stay >= 20 && machine.easy_seconds >= 20);
        }
        let report = std::sync::Arc::make_mut(&mut machine.seen.report);
        let has_news = headroom.strain > Strain::Calm || report.headroom.unwrap().strain > Strain::Calm;
        if has_news || (self.now as usize + number).is_multiple_of(3) {
            machine.databases.sort_by(|one, other| other.demand.cores.total_cmp(&one.demand.cores));
            (report.headroom, report.stolen) = (Some(headroom), machine.assessor.stolen());
            (report.stolen_now, report.speed) = (machine.assessor.stolen_now(), machine.assessor.speed());
            let team = machine.databases.first().and_then(|it| self.teams.as_ref()?.get(&it.demand.id));
            let serving = team.into_iter().flat_map(|it| &it.relays).filter(|(_, since)| *since <= self.now);
            report.relay_homes = serving.map(|(relay, _)| (relay / self.shape.cell) as u16).collect();
            let relayed = |&(id, _, cores): &_| Relayed { id, cores: cores * measured, traffic: 0.0 };
            report.relayed = machine.relayed.iter().map(relayed).collect();
            let owning = machine.databases.iter().map(|it| it.demand.cores);
            report.load = owning.chain(report.relayed.iter().map(|it| it.cores)).sum();
            report.databases = machine.databases.iter().take(32).map(|it| it.demand.clone()).collect();
            machine.seen.count = machine.databases.len() as u64;
        }
        if busy > 1.0 { offered } else { 0.0 }
    }

    fn plan(&mut self, cell: u16) {
        let mut servers = self.pool(cell);
        let mut others = Plan::pools_of_guests(&servers);
        others.extend(Plan::pools_of_successors(&servers));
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
            let last_move = || self.moves.iter().rfind(|it| it.2 == database.demand.id).map(|it| it.1);
            if task == Task::Move(Reason::SlowProcessor)
                && last_move() == Some(Reason::SlowProcessor)
                && u64::from(database.demand.stay) < BETWEEN_MOVES_FOR_SPEED.as_secs()
            {
                continue;
            }
            database.demand.standby = Some(other.key);
            if let Task::Move(reason) = task {
                database.demand.moving_to = Some(other.key);
                database.departure = Some((self.now + MOVE_SECONDS, number_of(other)));
                self.moves.push((self.now, reason, database.demand.id));
                self.loans += usize::from(other.key.home != database.demand.group);
            }
        }
    }

    fn arrive(&mut self, number: usize, demand: Demand) {
        self.teams
            .iter_mut()
            .filter_map(|it| it.get_mut(&demand.id))
            .for_each(|it| it.sizer = Sizer::default());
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
                && !relaying::is_candidate((demand.requests, demand.cores), owner.cores())
            {
                continue;
            }
            let Team { sizer, relays, wanted, lenders, dropped } = teams.entry(demand.id).or_default();
            relays.retain(|(relay, _)| *relay != number);
            if relays.len() >= *wanted && !sizer.is_seeking() {
                lenders.clear();
            } else if lenders.is_empty() || self.now.is_multiple_of(5) {
                *lenders = self.rng.choose_multiple(0..self.plans.len() as u16, 3);
            }
            let mut pools = BTreeSet::from([demand.group, owner.key.home]);
            pools.extend(
                relays.iter().map(|(relay, _)| (relay / self.shape.cell) as u16).chain(lenders.clone()),
            );
            let servers = Vec::from_iter(pools.into_iter().flat_map(|it| self.pool(it)));
            let field = Field {
                demand,
                owner,
                servers: &servers,
                failed: &[],
                dropped: &dropped.clone(),
                resting: &[],
                slowest: None,
            };
            let addresses = |relays: &[(usize, u32)]| {
                Vec::from_iter(relays.iter().map(|(relay, _)| self.machines[*relay].seen.address.clone()))
            };
            let remove = |relays: &mut Vec<(usize, u32)>, address: &str| {
                relays.retain(|(relay, _)| self.machines[*relay].seen.address != address)
            };
            let is_warming = relays.iter().any(|(_, since)| *since > self.now);
            match sizer.next(Duration::from_secs(self.now.into()), &field, &addresses(relays), is_warming) {
                Some(Change::Resize(count)) => *wanted = count,
                Some(Change::Drop(address)) => {
                    remove(relays, &address);
                    *wanted = relays.len();
                    dropped.push(address);
                }
                None => {}
            }
            for _ in relays.len()..*wanted {
                let best = field.best_to_add(&addresses(relays)).filter(|it| field.can_bear(it));
                relays.extend(best.map(|it| (number_of(it), self.now + WARM_UP_SECONDS)));
            }
            for _ in *wanted..relays.len() {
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
            self.machines.iter_mut().enumerate().filter(|(number, _)| number % self.shape.cell % RACKS == 1)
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
            .filter(|(at, ..)| *at > began)
            .map(|(_, reason, _)| *reason)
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
    let mut fleet = Fleet::new(Shape { machines, ..MIXED }, seed);
    for spell in spells {
        match *spell {
            "hot spots move" => fleet.move_hot_spots(),
            "planners start afresh" => fleet.plans.fill_with(|| Plan::new(true)),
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
    let mut fleet = Fleet { plans: Vec::new(), ..Fleet::new(MIXED, 0) };
    assert_eq!(fleet.run_spell("no planner"), (SPELL as usize, 0));
}

#[test]
fn small_machines_keep_up_by_relays_and_give_them_back() {
    for seed in 0..2 {
        let mut fleet = Fleet::new(SMALL, seed);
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
            let racks =
                BTreeSet::from_iter(team.relays.iter().map(|(number, _)| number % SMALL.cell % RACKS));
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

/// On real machines like these, the busiest database once moved ten times in eight minutes, and had 15 relays.
#[test]
fn the_busiest_database_settles_on_noisy_machines_and_stays_put() {
    for seed in 0..8 {
        let mut fleet = Fleet::new(Shape { machines: 36, ..NOISY }, seed);
        fleet.rates[1..].fill(1.0);
        let (mut stuck, mut most) = (Vec::new(), 0);
        for _ in 0..480 {
            stuck.push(fleet.step() > 0.5);
            most = most.max(fleet.relays().count());
        }
        let moves =
            Vec::from_iter(fleet.moves.iter().filter(|it| it.2 == DatabaseId(0)).map(|it| (it.0, it.1)));
        let (settled, all) = (stuck.iter().position(|it| !it), stuck.iter().filter(|it| **it).count());
        println!(
            "seed {seed}: kept up after {settled:?} s, behind for {all} s; {most} relays at most; {moves:?}"
        );
        assert!(settled.is_some_and(|it| it <= 20) && most <= 9);
        // It leaves only a machine that is too slow for it.
        assert!(
            moves.len() <= 2
                && moves.iter().all(|(at, reason)| *at <= 10 || *reason == Reason::SlowProcessor)
        );
        assert!(all <= 90);
    }
}

#[test]
fn a_load_that_arrives_at_once_settles_in_small_cells_of_noisy_machines() {
    for shape in [NOISY, Shape { cell: 10, ..SMALL }] {
        let mut fleet = Fleet::new(shape, 0);
        let stuck = Vec::from_iter((0..300).map(|_| fleet.step()));
        let mean = |seconds: &[f32]| 100.0 * seconds.iter().sum::<f32>() / seconds.len() as f32;
        let late = Vec::from_iter(fleet.moves.iter().filter(|(at, _, id)| *at > 40 && id.0 < 20));
        let teams = Vec::from_iter(fleet.teams.iter().flatten().filter(|(_, it)| !it.relays.is_empty()));
        println!(
            "{} cores: {:.1?}% stuck in each 5 s, and {:.2}% after 40 s; {} moves, the busiest's late ones {late:?}; relays {:?}",
            shape.cores[0],
            Vec::from_iter(stuck[..40].chunks(5).map(mean)),
            mean(&stuck[40..]),
            fleet.moves.len(),
            Vec::from_iter(teams.iter().map(|(id, it)| (id.0, it.relays.len()))),
        );
        assert!(mean(&stuck[40..]) < 1.0 && late.len() <= 4);
        let owner =
            fleet.machines.iter().find(|it| it.databases.iter().any(|it| it.demand.id.0 == 0)).unwrap();
        let others: f32 =
            owner.databases.iter().filter(|it| it.demand.id.0 > 0).map(|it| it.demand.cores).sum();
        assert!(!owner.seen.report.votes && others < 0.05 * owner.cores, "{others} cores");
        assert!(fleet.relays().all(|it| !it.seen.report.votes));
    }
}

/// On real machines, a fifth lost about half of their time for minutes on end.
#[test]
fn databases_leave_machines_with_busy_hosts_unless_all_have_such() {
    let mut fleet = Fleet::new(NOISY, 1);
    (0..60).for_each(|_| _ = fleet.step());
    for (spell, one_in) in [(0, 5), (1, 5), (0, 1)] {
        let is_robbed = |number: usize| number % one_in == spell;
        for (number, machine) in fleet.machines.iter_mut().enumerate() {
            machine.stolen = if is_robbed(number) { 0.5 + 0.1 * fleet.rng.f32() } else { 0.1 };
        }
        let (began, mut parts) = (fleet.now, Vec::new());
        for _ in 0..60 {
            fleet.step();
            let robbed = fleet.machines.iter().enumerate().filter(|(number, _)| is_robbed(*number));
            let owned =
                robbed.flat_map(|(_, it)| &it.databases).map(|it| fleet.rates[it.demand.id.0 as usize]);
            parts.push(100.0 * owned.sum::<f32>() / RATE);
        }
        let moves = Vec::from_iter(fleet.moves.iter().filter(|it| it.0 > began && it.1 == Reason::BusyHost));
        let (each_10_s, last) =
            (Vec::from_iter(parts.iter().step_by(10)), moves.last().map(|it| it.0 - began));
        println!("one in {one_in}: {each_10_s:.1?}% there; {} moves, the last after {last:?} s", moves.len());
        assert!(if one_in == 1 { last < Some(30) } else { parts[40] < 1.0 });
    }
}

/// The load rises for 50 s and then stays, while hosts have long busy spells and short ones.
#[test]
fn a_rising_load_gets_its_relays_in_time_and_then_few_databases_move() {
    for seed in 0..2 {
        let mut fleet = Fleet::new(Shape { machines: 240, cell: 16, ..NOISY }, seed);
        let (rates, mut spells) = (fleet.rates.clone(), vec![0; fleet.machines.len()]);
        let (mut fullest, mut on_busy_host, mut robbed) = (0.0f32, 0, 0.0);
        for second in 1..=350 {
            fleet.rates = rates.iter().map(|it| it * (second as f32 / 50.0).min(1.0)).collect();
            for (machine, ends) in fleet.machines.iter_mut().zip(&mut spells) {
                match fleet.rng.u16(..1200) {
                    _ if *ends > second => {}
                    _ if *ends == second => machine.stolen = 0.1,
                    0 => (machine.stolen, *ends) = (0.55, second + 180),
                    1..3 => (machine.stolen, *ends) = (0.75, second + 5),
                    _ => {}
                }
            }
            fleet.step();
            let owns_busiest = |it: &&Machine| it.databases.iter().any(|it| it.demand.id.0 == 0);
            let relays = fleet.machines.iter().filter(|it| it.relayed.iter().any(|it| it.0 == DatabaseId(0)));
            if second <= 60 {
                fullest =
                    fullest.max(assessment::median(relays.map(|it| it.seen.fullness(it.seen.report.load))));
            } else {
                on_busy_host += usize::from(fleet.machines.iter().find(owns_busiest).unwrap().stolen >= 0.3);
                let owned =
                    fleet.machines.iter().filter(|it| it.stolen > MOST_STOLEN).flat_map(|it| &it.databases);
                robbed += owned.map(|it| rates[it.demand.id.0 as usize]).sum::<f32>() / RATE / 2.9;
            }
        }
        let mut late = BTreeMap::<Reason, usize>::new();
        fleet.moves.iter().filter(|it| it.0 > 60).for_each(|it| *late.entry(it.1).or_default() += 1);
        let busiest = fleet.moves.iter().filter(|it| it.0 > 60 && it.2 == DatabaseId(0)).count();
        let busy = fleet.moves.iter().filter(|it| it.0 > 60 && it.2.0 < 100).count();
        println!(
            "seed {seed}: the busiest's typical relay was {fullest:.2} full at most. After 60 s it was on a busy host for {on_busy_host} s and moved \
             {busiest} times, the 100 busiest moved {busy} times, and {robbed:.1}% of the load was on robbed machines. {late:?}; {} relays",
            fleet.relays().count()
        );
        assert!(fullest < 0.8 && busiest <= 2 && robbed < 3.0);
    }
}

fn number_of(server: &Server) -> usize {
    host(&server.address).parse().unwrap()
}
