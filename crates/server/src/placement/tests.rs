//! Plans for made-up pools. Each database's id is its demand in hundredths of a core.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::DatabaseId;

use super::*;

const GB: u64 = 1 << 30;

pub fn demand(cores: f32) -> Demand {
    Demand {
        id: DatabaseId((cores * 100.0).round() as u64),
        group: 0,
        cores,
        peak: 0.0,
        traffic: 0.0,
        bytes: 0,
        requests: 1000.0,
        commits: 0.0,
        is_in_use: true,
        is_current: true,
        stay: 100,
        has_strained: None,
        standby: None,
        moving_to: None,
        assigned: None,
    }
}

/// A server of pool 0. It is overloaded if its databases nearly fill it.
pub fn server(address: &str, capacity: f32, databases: &[f32]) -> Server {
    let load = databases.iter().sum();
    let strain = if load >= 0.85 * capacity && load > 0.0 { Strain::Overloaded } else { Strain::Calm };
    let report = Report {
        headroom: Some(Headroom {
            cores: capacity.ceil().max(1.0),
            supply: capacity,
            usual_supply: capacity,
            capacity,
            bandwidth: f32::INFINITY,
            strain,
        }),
        load,
        cache_bytes: 10 * GB,
        databases: databases.iter().copied().map(demand).collect(),
        ..Report::default()
    };
    let (key, count) = (ServerKey::new(0, address), databases.len() as u64);
    Server { key, address: address.into(), count, is_starved: false, report: report.into() }
}

impl Server {
    fn with(mut self, change: impl FnOnce(&mut Report)) -> Self {
        change(Arc::make_mut(&mut self.report));
        self
    }

    fn with_each(self, change: impl Fn(&mut Demand)) -> Self {
        self.with(|report| report.databases.iter_mut().for_each(change))
    }

    fn under(self, strain: Strain) -> Self {
        Self { is_starved: strain == Strain::Starved, ..self }
            .with(|it| it.headroom.as_mut().unwrap().strain = strain)
    }

    fn in_pool(self, home: u16) -> Self {
        Self { key: ServerKey::new(home, &self.address), ..self }
    }

    fn in_rack(self, rack: &str) -> Self {
        self.with(|it| it.rack = Some(rack.into()))
    }
}

fn in_words(steps: Vec<Step<'_>>) -> Vec<String> {
    let words = |Step { database, other, task, .. }| match task {
        Task::Move(reason) => format!("{} to {}: {reason:?}", database.0, other.address),
        Task::AppointStandby => format!("{} followed by {}", database.0, other.address),
    };
    steps.into_iter().map(words).collect()
}

fn steps(servers: &[Server]) -> Vec<String> {
    in_words(Plan::default().next_steps(Duration::ZERO, 0, servers))
}

const NONE: [&str; 0] = [];

#[test]
fn nothing_moves_from_a_server_that_copes_or_to_one_that_has_no_room() {
    assert_eq!(steps(&[server("a", 1.0, &[0.24, 0.23, 0.22]), server("idle", 4.0, &[])]), NONE);
    assert_eq!(steps(&[server("a", 0.8, &[0.4, 0.2]), server("idle", 1.0, &[])]), NONE);
    assert_eq!(steps(&[server("a", 1.0, &[0.5, 0.3, 0.15]), server("small", 0.16, &[])]), NONE);
    assert_eq!(steps(&[server("a", 1.0, &[0.5, 0.4]), server("b", 1.0, &[0.45])]), NONE);
}

#[test]
fn a_database_that_takes_much_of_its_machine_goes_to_a_roomier_one_before_that_is_overloaded() {
    let large = |name, supply, databases: &[f32]| {
        server(name, supply, databases).with(|it| it.headroom.as_mut().unwrap().cores = 4.0)
    };
    let [voter, free] = [large("voter", 2.8, &[]), large("free", 3.6, &[]).in_pool(1)];
    assert_eq!(steps(&[server("a", 1.0, &[0.3, 0.1]), voter.clone(), free.clone()]), ["30 to free: Growing"]);
    assert_eq!(steps(&[server("a", 1.0, &[0.3]).with_each(|it| it.requests = 20.0), voter.clone()]), NONE);
    assert_eq!(steps(&[large("a", 2.7, &[1.5]), voter]), NONE);
    assert_eq!(steps(&[large("a", 2.7, &[1.5]), free]), NONE, "an idle machine only looks larger");

    let leads = |supply| large("a", supply, &[0.5]).with(|it| it.leads.push(0));
    assert_eq!([2.5, 1.8].map(|supply| steps(&[leads(supply), large("b", 3.6, &[])]).len()), [0, 1]);

    let leader = large("leader", 3.0, &[]).with(|it| it.leads.push(0));
    let ebbing = |peak| large("a", 3.6, &[0.3]).with_each(|it| (it.commits, it.peak) = (150.0, peak));
    assert_eq!([3.0, 0.3].map(|peak| steps(&[ebbing(peak), leader.clone()]).len()), [0, 1]);
}

#[test]
fn growing_databases_are_kept_apart_even_if_that_takes_another_cells_machine() {
    let [a, b, c] = [("a", 0.32), ("b", 0.31), ("c", 0.3)].map(|(name, cores)| server(name, 1.0, &[cores]));
    let (mut plan, own) = (Plan::default(), [a, b, c, server("x", 3.9, &[]), server("y", 3.1, &[])]);
    assert_eq!(in_words(plan.next_steps(Duration::ZERO, 0, &own)), ["32 to x: Growing", "31 to y: Growing"]);
    let all = [&own[..], &[server("z", 3.5, &[]).in_pool(1)]].concat();
    assert!(plan.needs_loan());
    assert_eq!(in_words(plan.next_steps(Duration::ZERO, 0, &all)), ["30 to z: Growing"]);
    assert_eq!(steps(&[server("x", 3.6, &[1.2, 0.8]), server("y", 3.6, &[])]), ["80 to y: Growing"]);
}

#[test]
fn the_busiest_database_leaves_an_etcd_follower_for_a_machine_without_one() {
    let voter = server("x", 3.1, &[1.5]).with(|it| it.votes = true);
    let beside = |votes| steps(&[voter.clone(), server("y", 3.7, &[]).with(|it| it.votes = votes)]);
    assert_eq!(beside(false), ["150 to y: Growing"]);
    assert!(beside(true).is_empty());
}

/// A server that spends so many cores as a relay of a database.
fn relay(address: &str, database: u64, cores: f32) -> Server {
    let relayed = vec![Relayed { id: DatabaseId(database), cores, traffic: 0.0 }];
    server(address, 1.0, &[]).with(|it| (it.load, it.relayed) = (cores, relayed))
}

#[test]
fn a_database_with_relays_has_its_machine_to_itself() {
    let pool = |owner| [owner, relay("r", 50, 0.3), server("b", 1.0, &[])];
    assert_eq!(steps(&pool(server("a", 1.0, &[0.5, 0.1]))), ["10 to b: MakingRoom"]);
    assert_eq!(steps(&pool(server("a", 2.0, &[0.5, 0.1]))), NONE);
}

#[test]
fn a_database_with_relays_moves_to_one_only_for_a_processor_that_is_measured_to_be_faster() {
    let with = |capacity, [own, one, other]: [Option<f32>; 3]| {
        let pool = [
            (server("a", capacity, &[0.5]), own),
            (relay("r", 50, 0.3), one),
            (relay("s", 50, 0.3), other),
            (server("cold", 1.0, &[]), Some(9.0)),
        ];
        steps(&pool.map(|(server, speed)| server.with(|it| it.speed = speed)))
    };
    assert_eq!(with(0.9, [1.0, 1.3, 1.5].map(Some)), ["50 to s: SlowProcessor"]);
    assert_eq!(with(0.5, [1.0, 1.5, 1.3].map(Some)), ["50 to r: SlowProcessor"]);
    assert_eq!(with(0.5, [1.0, 1.1, 0.7].map(Some)), NONE);
    assert_eq!(with(0.5, [None, Some(2.0), None]), NONE);
    assert_eq!(with(2.0, [1.0, 2.0, 2.0].map(Some)), NONE, "it has time to spare");
}

#[test]
fn a_relay_goes_to_a_fast_processor() {
    let servers = Vec::from_iter((0..12).map(|at| {
        server(&format!("{at}:1"), 1.0, &[]).with(|it| it.speed = Some(if at % 3 == 0 { 1.5 } else { 1.0 }))
    }));
    let (owner, mut relays) = (server("a", 1.0, &[0.6]), Vec::new());
    let field = relaying::Field {
        demand: &demand(0.6),
        owner: &owner,
        servers: &servers,
        failed: &[],
        dropped: &[],
        resting: &[],
        slowest: None,
    };
    (0..4).for_each(|_| relays.push(field.best_to_add(&relays).unwrap().address.clone()));
    relays.sort();
    assert_eq!(relays, ["0:1", "3:1", "6:1", "9:1"]);
}

#[test]
fn a_very_busy_database_leaves_a_busy_host_soon_after_it_came_and_for_its_best_relay() {
    let losing = |server: Server, peak, now| server.with(|it| (it.stolen, it.stolen_now) = (peak, now));
    let with = |peak, now, commits| {
        steps(&[
            losing(server("a", 1.0, &[0.2]), peak, now).with_each(|it| (it.commits, it.stay) = (commits, 25)),
            server("b", 1.0, &[]),
        ])
        .len()
    };
    assert_eq!([with(0.35, 0.35, 300.0), with(0.5, 0.5, 20.0), with(0.5, 0.5, 300.0)], [0, 0, 1]);
    assert_eq!(with(0.6, 0.1, 300.0), 0, "the spell is over");

    let owner = losing(server("a", 1.0, &[0.7]), 0.5, 0.5).with(|it| it.relay_homes = vec![0, 1]);
    assert_eq!(Plan::pools_of_successors(std::slice::from_ref(&owner)), [1].into());
    let [robbed, slow, best] = [("robbed", 0.3, 0.3), ("slow", 0.5, 0.05), ("best", 0.4, 0.05)]
        .map(|(name, spent, part)| losing(relay(name, 70, spent), part, part));
    let idle = server("idle", 1.0, &[]);
    assert_eq!(steps(&[owner.clone(), idle.clone(), robbed.clone()]), ["70 to idle: BusyHost"]);
    assert_eq!(steps(&[owner, idle, robbed, slow, best.in_pool(1)]), ["70 to best: BusyHost"]);
}

#[test]
fn relays_are_added_early_for_a_load_that_is_rising() {
    let (servers, relays) = ([relay("x", 50, 0.45), relay("y", 50, 0.45)], ["x", "y"].map(String::from));
    let change_with = |rise: f32| {
        let (mut sizer, owner) = (relaying::Sizer::default(), server("a", 1.0, &[0.5]));
        (0..30u8).find_map(|now| {
            let demand = &Demand { requests: 500.0 + rise * f32::from(now), ..demand(0.5) };
            let field = relaying::Field {
                demand,
                owner: &owner,
                servers: &servers,
                failed: &[],
                dropped: &[],
                resting: &[],
                slowest: None,
            };
            sizer.next(Duration::from_secs(now.into()), &field, &relays, false)
        })
    };
    assert_eq!([change_with(0.0), change_with(25.0)], [None, Some(relaying::Change::Resize(3))]);
}

/// The first change to the relays of an owner's busiest database, and after how many seconds it comes.
fn first_change(owner: &Server, servers: &[Server], relays: &[&str]) -> Option<(u64, relaying::Change)> {
    let field = relaying::Field {
        demand: &owner.report.databases[0],
        owner,
        servers,
        failed: &[],
        dropped: &[],
        resting: &[],
        slowest: None,
    };
    let (mut sizer, relays) =
        (relaying::Sizer::default(), Vec::from_iter(relays.iter().map(|it| it.to_string())));
    (0..100).find_map(|now| Some((now, sizer.next(Duration::from_secs(now), &field, &relays, false)?)))
}

#[test]
fn a_database_that_a_large_machine_can_carry_gets_no_relays() {
    use relaying::Change::Resize;
    let on = |cores, supply, load| {
        let owner = server("a", supply, &[load]).with(|it| it.headroom.as_mut().unwrap().cores = cores);
        first_change(&owner, &[], &[])
    };
    assert_eq!([on(32.0, 31.0, 20.0), on(32.0, 6.0, 6.0), on(4.0, 3.8, 2.5)], [None, None, None]);
    assert_eq!([on(2.0, 1.8, 1.0), on(32.0, 31.0, 26.0)], [Some((3, Resize(2))), Some((3, Resize(2)))]);
    let may_move = first_change(&server("a", 1.0, &[0.6]), &[server("large", 4.0, &[])], &[]);
    assert_eq!(may_move, Some((12, Resize(2))));
}

#[test]
fn a_server_on_its_owners_cores_is_no_use_as_a_relay() {
    let on = |address, cores| server(address, 1.0, &[]).with(|it| it.core_set = Some(cores));
    let owner = on("127.0.0.1:1", 1);
    let field = relaying::Field {
        demand: &demand(0.6),
        owner: &owner,
        servers: &[],
        failed: &[],
        dropped: &[],
        resting: &[],
        slowest: None,
    };
    let all = [on("127.0.0.1:2", 1), on("127.0.0.2:1", 1), on("127.0.0.1:2", 2), on("10.0.0.1:1", 1)];
    assert_eq!(all.map(|it| field.can_bear(&it)), [false, false, true, true]);
}

#[test]
fn one_full_relay_gets_a_substitute_and_does_not_double_the_rest() {
    let servers = [
        relay("x", 50, 0.35),
        relay("y", 50, 0.4),
        relay("slow", 50, 1.0).under(Strain::Saturated),
        server("z", 1.0, &[]),
    ];
    let change = first_change(&server("a", 1.0, &[0.5]), &servers, &["x", "y", "slow"]);
    assert_eq!(change, Some((10, relaying::Change::Resize(4))));
}

#[test]
fn a_relay_that_has_failed_is_not_replaced_from_its_own_rack() {
    let servers = [("dead", "r1"), ("beside it", "r1"), ("far", "r2")]
        .map(|(name, rack)| server(name, 1.0, &[]).in_rack(rack));
    let (owner, failed) = (server("a", 1.0, &[]).in_rack("r2"), ["dead".into()]);
    let field = relaying::Field {
        demand: &demand(0.6),
        owner: &owner,
        servers: &servers,
        failed: &failed,
        dropped: &[],
        resting: &[],
        slowest: None,
    };
    assert_eq!(field.best_to_add(&[]).unwrap().address, "far");
}

#[test]
fn stolen_time_makes_a_database_dearer_and_its_machine_no_smaller() {
    let usage = Usage { cores: 2.0, used: 0.9, idle: 0.5, ..Usage::IDLE }.slowed(0.9, 0.6, 0.0);
    let supply = Assessor::default().assess(usage, usage.used, 0.0, false).supply;
    assert!((supply - 2.0).abs() < 0.01 && (usage.used - 1.5).abs() < 0.01);
}

#[test]
fn demand_includes_what_the_machine_spends_on_the_packets_and_no_more_of_a_neighbours_time() {
    let usage = |foreign, carried| Usage { used: 1.0, foreign, carried, ..Usage::IDLE };
    let demand = |foreign, carried| 0.5 * Assessor::default().overhead(usage(foreign, carried), 0.5, 80e6);
    let cores = [demand(0.0, 100e6), demand(1.5, 100e6), demand(20.0, 100e6), demand(20.0, 0.0)];
    assert_eq!(cores.map(|it| (it * 10.0).round()), [10.0, 22.0, 30.0, 10.0]);
}

#[test]
fn programs_that_take_a_core_are_not_billed_to_its_database_though_a_tunnel_is() {
    let demand = |before: Usage| {
        let mut assessor = Assessor::default();
        assessor.overhead(before, 0.1, 20e6);
        let full = Usage { used: 0.2, idle: 0.0, foreign: 0.8, carried: 20e6, ..Usage::IDLE };
        let seconds = (0..30).map(|_| 0.1 * assessor.overhead(full, 0.1, 20e6));
        (seconds.fold(0.0, f32::max) * 10.0).round()
    };
    let calm = |foreign| Usage { used: 0.3, idle: 0.7 - foreign, foreign, carried: 20e6, ..Usage::IDLE };
    assert_eq!([demand(calm(0.0)), demand(calm(0.4))], [2.0, 6.0]);
}

#[test]
fn a_machine_with_more_cores_gets_more_new_databases_only_if_its_cache_is_larger_too() {
    let share = |cache| {
        let mut pool = Vec::from_iter((0..20).map(|n| server(&format!("s{n}"), 1.0, &[])));
        pool.push(server("large", 4.0, &[]).with(|it| it.cache_bytes = cache));
        (0..2100)
            .filter(|id| choice::owner_for(DatabaseId(*id), 0.0, pool.iter()).unwrap().cores() > 1.0)
            .count()
    };
    assert!(share(10 * GB) < 140 && share(40 * GB) > 280);
}

#[test]
fn the_smallest_database_leaves_that_ends_the_overload() {
    assert_eq!(steps(&[server("a", 1.0, &[0.45, 0.35, 0.1]), server("b", 1.0, &[])]), ["35 to b: Overload"]);
}

#[test]
fn the_busiest_database_goes_to_a_larger_machine_and_smaller_ones_make_room() {
    let servers = [
        server("a", 1.0, &[0.95]).under(Strain::Saturated),
        server("large", 3.0, &[0.4, 0.3]),
        server("b", 1.0, &[]),
    ];
    assert_eq!(steps(&servers), ["95 to large: Outgrown", "40 to b: MakingRoom"]);
}

#[test]
fn a_database_that_would_fill_any_machine_stays_and_its_neighbours_leave() {
    let servers = [server("a", 1.0, &[0.9, 0.08]).under(Strain::Saturated), server("b", 1.2, &[])];
    assert_eq!(steps(&servers), ["8 to b: Overload"]);
}

#[test]
fn a_database_that_has_brought_its_strain_along_moves_on_only_to_more_than_its_server_had() {
    let full = server("a", 0.3, &[0.3]).with_each(|it| it.has_strained = Some(1.0));
    assert_eq!(steps(&[full.clone(), server("b", 1.0, &[])]), NONE);
    assert_eq!(steps(&[full, server("b", 2.0, &[])]), ["30 to b: Outgrown"]);
    let beside_etcd = server("a", 1.5, &[1.5]).with(|it| it.headroom.as_mut().unwrap().cores = 4.0);
    let beside_etcd = beside_etcd.with_each(|it| it.has_strained = Some(2.5));
    assert_eq!(steps(&[beside_etcd, server("b", 3.8, &[])]), ["150 to b: Outgrown"]);
}

#[test]
fn a_full_link_overloads_a_server_and_its_databases_go_only_where_their_traffic_fits() {
    let on_link = |name, link_speed, databases: &[f32], is_remote: bool| {
        let server = server(name, 4.0, databases).with_each(|it| it.traffic = it.cores * 200e6);
        server.with(|it| {
            let (mut assessor, used, traffic) = (Assessor::default(), it.load, it.load * 200e6);
            let carried = if is_remote { traffic } else { 0.0 };
            let usage = Usage { cores: 4.0, used, idle: 4.0 - used, link_speed, carried, ..Usage::IDLE };
            (0..10).for_each(|_| it.headroom = Some(assessor.assess(usage, used, traffic, false)));
            it.traffic = traffic;
        })
    };
    let [full, narrow] = [on_link("a", 125e6, &[0.35, 0.25], true), on_link("narrow", 12e6, &[], true)];
    let small = server("small", 1.0, &[]);
    assert_eq!(steps(&[full.clone(), narrow.clone()]), NONE);
    assert_eq!(steps(&[full.clone(), narrow.clone(), small.clone()]), ["25 to small: Overload"]);
    assert_eq!(steps(&[on_link("a", 125e6, &[0.35, 0.25], false), small.clone()]), NONE);
    let pool = [narrow, small];
    assert_eq!(choice::standby_for(&full.report.databases[0], &full, &pool).unwrap().address, "small");
}

#[test]
fn quiet_databases_spread_their_standbys_evenly_and_leave_one_whose_cache_is_full() {
    let pool =
        Vec::from_iter((0..10).map(|n| server(&format!("s{n}"), if n == 1 { 4.0 } else { 1.0 }, &[0.2])));
    let standby = |id| choice::standby_for(&Demand { id: DatabaseId(id), ..demand(0.01) }, &pool[0], &pool);
    assert!((0..900).filter(|id| standby(*id).unwrap().address == "s1").count() < 150);

    let follow = |it: &mut Demand| (it.bytes, it.standby) = (3 * GB, Some(ServerKey::new(0, "x")));
    let pool =
        [server("a", 1.0, &[0.02, 0.01]).with_each(follow), server("x", 1.0, &[]), server("y", 1.0, &[])];
    assert_eq!(steps(&pool), ["2 followed by y"]);
}

#[test]
fn moves_under_way_are_not_ordered_twice_and_keep_their_room_under_a_new_planner_too() {
    let [a, b, spare] =
        [server("a", 1.0, &[0.5, 0.45]), server("b", 1.0, &[0.48, 0.44]), server("spare", 1.0, &[])];
    let (mut plan, servers) = (Plan::default(), [a.clone(), b.clone(), spare.clone()]);
    assert_eq!(in_words(plan.next_steps(Duration::ZERO, 0, &servers)), ["45 to spare: Overload"]);
    assert_eq!(in_words(plan.next_steps(Duration::from_secs(5), 0, &servers)), NONE);
    assert_eq!(plan.next_steps(Duration::from_secs(20), 0, &servers).len(), 1, "a lost order is given again");
    assert_eq!(steps(&[a.with(|it| it.databases[1].moving_to = Some(spare.key)), b, spare]), NONE);
}

#[test]
fn a_pool_moves_only_so_many_at_once() {
    let full = |number: u64| {
        let server = server(&format!("s{number}"), 1.0, &[0.03; 32]);
        server.with(|it| (0..).zip(&mut it.databases).for_each(|(at, it)| it.id.0 = number * 100 + at))
    };
    assert_eq!(steps(&[full(0), server("vast", 100.0, &[])]).len(), 8);
    assert_eq!(steps(&Vec::from_iter((0..9).map(full).chain([server("vast", 100.0, &[])]))).len(), 24);
}

#[test]
fn what_an_operator_has_placed_leaves_last_and_only_a_server_that_has_nothing_left() {
    let assign = |it: &mut Demand| it.assigned = Some(ServerKey::new(0, "a"));
    let with = |a: Server| steps(&[a, server("b", 1.0, &[]).with(|it| it.leads.push(0))]);
    assert_eq!(with(server("a", 1.0, &[0.2]).with_each(assign).with_each(|it| it.commits = 900.0)), NONE);
    assert_eq!(with(server("a", 1.0, &[0.5, 0.4]).with_each(assign)), NONE);
    assert_eq!(
        with(server("a", 1.0, &[0.55, 0.44]).with(|it| assign(&mut it.databases[1]))),
        ["55 to b: Overload"]
    );
    assert_eq!(with(server("a", 1.0, &[0.55, 0.44]).with_each(assign)), ["44 to b: Overload"]);
    let large = server("large", 4.0, &[]);
    assert_eq!(steps(&[server("a", 1.0, &[0.9]).with_each(assign), large.clone()]), NONE);
    assert_eq!(steps(&[server("a", 1.0, &[0.99]).with_each(assign), large]), ["99 to large: Outgrown"]);
    assert_eq!(
        steps(&[server("a", 1.0, &[]), server("b", 1.0, &[0.2]).with_each(assign)]),
        ["20 to a: BackToAssigned"]
    );
}

#[test]
fn a_cell_borrows_a_large_machine_and_gives_it_back() {
    let (mut plan, own) = (Plan::default(), [server("a", 1.0, &[0.95]), server("b", 1.0, &[])]);
    assert!(plan.next_steps(Duration::ZERO, 0, &own).is_empty() && plan.needs_loan());
    let all = [&own[..], &[server("theirs", 4.0, &[]).in_pool(1)]].concat();
    assert_eq!(in_words(plan.next_steps(Duration::ZERO, 0, &all)), ["95 to theirs: Outgrown"]);

    let host = server("a", 4.0, &[0.1]).with_each(|it| it.group = 1);
    assert_eq!(Plan::pools_of_guests(std::slice::from_ref(&host)), [1].into());
    let after = |stay, requests| {
        steps(&[
            host.clone().with_each(|it| (it.stay, it.requests) = (stay, requests)),
            server("home", 1.0, &[]).in_pool(1),
        ])
    };
    assert_eq!([after(100, 50.0), after(100, 1.0), after(700, 50.0)].concat(), ["10 to home: BackToCell"; 2]);
}

#[test]
fn a_starved_server_loses_even_its_idle_databases_unless_all_are_starved() {
    let starved = server("a", 0.0, &[0.01, 0.0]).with_each(|it| it.is_in_use = false).under(Strain::Starved);
    assert_eq!(
        steps(&[starved.clone(), server("b", 1.0, &[])]),
        ["1 to b: Starvation", "0 to b: Starvation"]
    );
    assert_eq!(steps(&[starved, server("b", 0.0, &[])]), NONE);
}

#[test]
fn a_database_that_commits_often_goes_beside_etcds_leader_if_that_has_ample_room() {
    let with = |commits, room| {
        steps(&[
            server("a", 2.0, &[0.4]).with_each(|it| it.commits = commits),
            server("b", room, &[]).with(|it| it.leads.push(0)),
        ])
    };
    assert_eq!([with(500.0, 3.0), with(500.0, 0.7), with(20.0, 3.0)].concat(), ["40 to b: BesideLeader"]);
}

#[test]
fn a_group_that_takes_many_writes_gets_fewer_owners() {
    let pool = |count, has_funnels| {
        let owner = |n: u8| {
            server(&format!("s{n}"), 1.0, &[f32::from(n) / 100.0])
                .with_each(|it| it.commits = f32::from(60 + n))
        };
        in_words(Plan::new(has_funnels).next_steps(
            Duration::ZERO,
            0,
            &Vec::from_iter((1..=count).map(owner)),
        ))
    };
    assert_eq!([pool(4, false), pool(12, false), pool(12, true)].concat(), ["12 to s11: FewerWrites"]);
}

#[test]
fn databases_that_overfill_a_cache_go_where_there_is_room_for_them() {
    let sized = |server: Server, each| {
        server
            .with_each(|it| (it.bytes, it.commits) = (each, it.cores))
            .with(|it| it.bytes = each * it.databases.len() as u64)
    };
    let with = |each| {
        steps(&[
            sized(server("a", 1.0, &[0.03, 0.02, 0.01]), each),
            sized(server("b", 4.0, &[0.04]), 3 * GB),
            server("c", 1.0, &[]),
        ])
    };
    assert_eq!([with(3 * GB), with(4 * GB), with(20 * GB)].concat(), ["1 to c: FullCache"]);
}

#[test]
fn a_dead_servers_databases_are_spread_over_the_others_that_have_room() {
    let pool = [
        server("a", 1.0, &[]),
        server("b", 1.0, &[0.2]),
        server("c", 1.0, &[0.7]),
        server("d", 1.0, &[]).under(Strain::Starved),
    ];
    let owners =
        Vec::from_iter((0..300).map(|id| choice::owner_for(DatabaseId(id), 0.0, pool.iter()).unwrap()));
    let [a, b] = ["a", "b"].map(|address| owners.iter().filter(|it| it.address == address).count());
    assert!(a + b == 300 && a.min(b) > 100, "{a} and {b}");
    assert_eq!(choice::owner_for(DatabaseId(1), 0.0, pool[3..].iter()).unwrap().address, "d");
}

#[test]
fn a_standby_is_in_another_rack_or_else_on_another_machine_and_starved_only_if_all_are() {
    let all = [
        server("own:1", 1.0, &[]).in_rack("r1"),
        server("starved:1", 1.0, &[]).in_rack("r3").under(Strain::Starved),
        server("own:2", 9.0, &[]).in_rack("r1"),
        server("near:1", 4.0, &[]).in_rack("r1"),
        server("far:1", 1.0, &[0.5]).in_rack("r2"),
    ];
    for count in 2..=all.len() {
        assert_eq!(
            choice::standby_for(&demand(0.1), &all[0], &all[..count]).unwrap().key,
            all[count - 1].key
        );
    }
}

#[test]
fn a_standby_is_replaced_if_it_could_not_carry_all_that_a_lost_rack_would_bring_it() {
    let owner = |name, cores, rack| {
        server(name, 1.0, &[cores]).with_each(|it| it.standby = Some(ServerKey::new(0, "x"))).in_rack(rack)
    };
    let with = |rack| {
        steps(&[owner("a", 0.65, "r1"), owner("b", 0.6, rack), server("x", 1.0, &[]), server("y", 1.0, &[])])
    };
    assert_eq!([with("r2"), with("r1")].concat(), ["65 followed by y"]);
}

#[test]
fn a_standby_that_is_far_too_small_is_replaced_though_none_is_quite_large_enough() {
    let owner = server("a", 4.0, &[3.0]).with_each(|it| it.standby = Some(ServerKey::new(0, "x")));
    assert_eq!(steps(&[owner, server("x", 1.0, &[]), server("y", 3.2, &[])]), ["300 followed by y"]);
}

/// The headroom after so many seconds of a one-core server's use of the core, wait for it, and idle time.
fn assess(seconds: &[(usize, [f32; 3])]) -> Headroom {
    let mut assessor = Assessor::default();
    let all = seconds.iter().flat_map(|(count, second)| std::iter::repeat_n(*second, *count));
    let assess = |[used, waiting, idle]: [f32; 3]| {
        assessor.assess(Usage { used, idle, running: used, waiting, ..Usage::IDLE }, used, 0.0, false)
    };
    Vec::from_iter(all.map(assess)).pop().unwrap()
}

#[test]
fn a_server_is_strained_by_lasting_want_of_time_and_not_by_a_burst_or_a_busy_neighbour() {
    let (easy, full, throttled) = ([0.3, 0.0, 0.6], [0.6, 0.2, 0.05], [0.08, 0.9, 0.9]);
    assert_eq!(assess(&[(20, easy), (4, full)]).strain, Strain::Calm);
    assert_eq!(assess(&[(20, easy), (8, full)]).strain, Strain::Overloaded);
    let Headroom { strain, supply, .. } = assess(&[(20, easy), (6, throttled)]);
    assert!(strain == Strain::Saturated && supply < 0.15);
    let Headroom { strain, capacity, .. } = assess(&[(20, [0.01, 0.05, 0.0])]);
    assert!(strain == Strain::Calm && capacity < 0.02);
}

/// These are a real server's figures, as it copied databases that were to come to it.
#[test]
fn a_crowd_of_other_work_is_a_strain_only_if_it_lasts() {
    let crowded = Usage { cores: 2.0, used: 0.6, idle: 0.03, running: 0.14, waiting: 0.78, ..Usage::IDLE };
    let calm = Usage { idle: 0.7, waiting: 0.3, ..crowded };
    let mut assessor = Assessor::default();
    let mut strain = |usage| assessor.assess(usage, 0.8, 0.0, false).strain;
    for second in 0..160 {
        assert_eq!(strain(if second % 16 < 7 { crowded } else { calm }), Strain::Calm);
    }
    (0..16).for_each(|_| _ = strain(calm));
    assert_eq!((0..20).position(|_| strain(crowded) > Strain::Calm), Some(11));
}

#[test]
fn a_server_that_has_just_been_strained_is_given_nothing() {
    let mut plan = Plan::default();
    let mut moves = |now, b: &[f32]| {
        let pool = [server("a", 1.0, &[0.5, 0.4]), server("b", 1.0, b)];
        plan.next_steps(Duration::from_secs(now), 0, &pool).len()
    };
    assert_eq!([moves(0, &[0.9]), moves(1, &[]), moves(9, &[]), moves(10, &[])], [0, 0, 0, 1]);
}

#[test]
fn a_relay_that_fills_up_sheds_its_larger_databases_to_servers_with_room() {
    let with = |cores, other: Server| {
        let relayed = vec![Relayed { id: DatabaseId(50), cores, traffic: 0.0 }];
        let relay =
            server("r", 1.0, &[0.1, 0.005]).with(|it| (it.load, it.relayed) = (it.load + cores, relayed));
        steps(&[relay, other])
    };
    assert_eq!(with(0.45, server("b", 1.0, &[])), ["10 to b: MakingRoom"]);
    assert_eq!(with(0.2, server("b", 1.0, &[])), NONE);
    assert_eq!(with(0.45, server("b", 1.0, &[0.25])), NONE);
    assert_eq!(with(0.45, relay("b", 50, 0.01)), NONE);
}

#[test]
fn a_busy_database_goes_back_to_its_assigned_server_from_one_that_it_overloads() {
    let owner = server("a", 0.5, &[0.5]).with_each(|it| it.assigned = Some(ServerKey::new(0, "r")));
    assert_eq!(steps(&[owner, relay("r", 50, 0.3)]), ["50 to r: BackToAssigned"]);
}

#[test]
fn a_very_busy_databases_standby_has_a_fast_processor() {
    let with = |address: &str, speed| server(address, 2.0, &[]).with(|it| it.speed = Some(speed));
    let (owner, demand) = (with("a", 1.5), Demand { commits: 1000.0, ..demand(0.5) });
    for fast in 0..6 {
        let servers =
            Vec::from_iter((0..6).map(|at| with(&at.to_string(), if at == fast { 1.5 } else { 1.0 })));
        assert_eq!(choice::standby_for(&demand, &owner, &servers).unwrap().address, fast.to_string());
    }
}

#[test]
fn the_owner_of_a_busier_database_with_relays_is_no_relay_though_none_can_take_its_place() {
    let with = |commits| {
        let busier = relay("x", 50, 0.3).with(|it| {
            (it.databases, it.relay_homes) = (vec![Demand { commits, ..demand(0.1) }], vec![0]);
        });
        let owner = server("a", 1.0, &[0.5]).with_each(|it| it.commits = 100.0);
        first_change(&owner, &[busier, relay("y", 50, 0.3)], &["x", "y"])
    };
    assert_eq!([with(1000.0), with(100.0)], [Some((1, relaying::Change::Drop("x".into()))), None]);
}

#[test]
fn where_no_server_has_room_a_database_gets_relays_only_once_it_fills_its_owner() {
    let with =
        |own, others| first_change(&server("a", 1.0, &[own]), &[server("b", 1.0, &[others])], &[]).is_some();
    assert_eq!([with(0.55, 0.1), with(0.55, 0.4), with(0.75, 0.4)], [true, false, true]);
}

/// On real machines the busiest database kept 17 such relays, which doubled each one's delay.
#[test]
fn relays_that_are_a_third_full_become_fewer_though_one_rests() {
    let relays = Vec::from_iter((0..17).map(|it| it.to_string()));
    let (servers, owner) =
        (Vec::from_iter(relays.iter().map(|it| relay(it, 70, 0.33))), server("a", 1.0, &[0.7]));
    let field = relaying::Field {
        demand: &demand(0.7),
        owner: &owner,
        servers: &servers,
        failed: &[],
        dropped: &[],
        resting: &relays[..1],
        slowest: None,
    };
    let mut sizer = relaying::Sizer::default();
    let change = (0..60).find_map(|now| sizer.next(Duration::from_secs(now), &field, &relays, false));
    assert_eq!(change, Some(relaying::Change::Resize(11)));
}
