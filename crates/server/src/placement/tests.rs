//! Plans for made-up clusters. The server that plans is `here:1`, at home in group 0.

use std::collections::BTreeSet;

use super::*;

fn server(address: &str, load: u64) -> Server {
    Server { address: address.into(), load, databases: 0, is_starved: false }
}

fn starved(address: &str) -> Server {
    Server { is_starved: true, ..server(address, 0) }
}

/// Each pool is that of the next group. The last is the one that was drawn at random.
fn servers<const N: usize>(pressure: Pressure, pools: [&[Server]; N]) -> Servers {
    let pools = (0..).zip(pools.map(<[_]>::to_vec)).collect();
    Servers { own_address: "here:1".into(), home: 0, pressure, any_group: N as u16 - 1, pools, seed: 0 }
}

fn database(id: u64, situation: Situation) -> Database {
    Database { id: DatabaseId(id), group: 0, situation }
}

fn unowned(id: u64, avoid: &[&str]) -> Database {
    database(id, Situation::Unowned { avoid: avoid.iter().map(|it| it.to_string()).collect() })
}

/// Each has its load for its id.
fn owned<const N: usize>(loads: [u64; N]) -> [Database; N] {
    loads.map(|load| database(load, Situation::Owned { load, received: None }))
}

fn steps(servers: &Servers, databases: &[Database]) -> Vec<(u64, String)> {
    plan(servers, databases).unwrap().steps.into_iter().map(|step| (step.database.0, step.server)).collect()
}

/// The databases that a busy server gives to the one other, which has this load.
fn moves<const N: usize>(loads: [u64; N], other: u64) -> Vec<u64> {
    let servers =
        servers(Pressure::Busy, [&[server("here:1", loads.iter().sum()), server("there:1", other)]]);
    steps(&servers, &owned(loads)).into_iter().map(|(id, _)| id).collect()
}

/// Every standby that a database may be given, whatever the seed.
fn standbys(mut servers: Servers, current: Option<(&str, bool, bool)>) -> Vec<String> {
    let current = current.map(|(address, is_alive, is_starved)| Standby {
        address: address.into(),
        is_alive,
        is_starved,
    });
    let (databases, mut all) = ([database(1, Situation::WantsStandby { current })], BTreeSet::new());
    for seed in 0..50 {
        servers.seed = seed;
        all.extend(steps(&servers, &databases).into_iter().map(|(_, server)| server));
    }
    all.into_iter().collect()
}

#[test]
fn a_dead_servers_databases_are_spread_over_the_others_that_are_not_much_busier() {
    let pool =
        [server("dead:1", 0), server("a:1", 0), server("b:1", 900), server("c:1", 5000), starved("d:1")];
    let databases = Vec::from_iter((0..300).map(|id| unowned(id, &["dead:1"])));
    let steps = steps(&servers(Pressure::Calm, [&pool]), &databases);
    let [a, b] = ["a:1", "b:1"].map(|address| steps.iter().filter(|(_, server)| server == address).count());
    assert!(a + b == 300 && a.min(b) > 100, "{a} and {b}");
}

#[test]
fn a_starved_server_is_better_than_no_owner() {
    let servers = servers(Pressure::Calm, [&[server("dead:1", 0), starved("a:1")]]);
    assert_eq!(
        steps(&servers, &[unowned(1, &["dead:1"]), unowned(2, &["dead:1", "a:1"])]),
        [(1, "a:1".into())]
    );
}

#[test]
fn another_server_pool_is_asked_for_only_if_the_databases_own_has_nobody() {
    let mut servers = servers(Pressure::Calm, [&[server("ours:1", 0)], &[server("theirs:1", 0)]]);
    let [any, avoiding] = [&[][..], &["theirs:1"]].map(|avoid| [Database { group: 1, ..unowned(1, avoid) }]);
    assert_eq!(steps(&servers, &avoiding), [(1, "ours:1".into())]);
    servers.pools.remove(&0);
    assert_eq!(steps(&servers, &any), [(1, "theirs:1".into())]);
    assert_eq!(plan(&servers, &avoiding), Err(Unsampled(0)));
}

#[test]
fn a_hot_database_stays_and_its_neighbours_leave() {
    assert_eq!(moves([0, 3000, 90_000, 900], 1000), [3000, 900]);
}

#[test]
fn two_hot_databases_part() {
    assert_eq!(moves([21_000, 20_000, 500], 3000), [20_000]);
}

#[test]
fn nothing_moves_if_it_would_only_move_back() {
    assert!(moves([5000, 5000], 5000).is_empty());
    assert!(moves([900, 500, 100], 0).is_empty());
    assert!(moves([90_000], 0).is_empty());
}

#[test]
fn a_server_gives_nothing_away_unless_it_is_busy_and_most_of_a_server_pool_is_not() {
    let (databases, quiet) = (owned([20_000, 10_000]), [server("quiet:1", 0)]);
    assert_eq!(plan(&servers(Pressure::Calm, [&quiet]), &databases), Ok(Plan::default()));
    let ours = [server("a:1", 0), server("b:1", 30_000), starved("c:1")];
    assert_eq!(plan(&servers(Pressure::Busy, [&ours]), &databases), Ok(Plan::default()));
    let step = Step { database: DatabaseId(10_000), server: "quiet:1".into(), home: 1 };
    assert_eq!(
        plan(&servers(Pressure::Busy, [&ours, &quiet]), &databases),
        Ok(Plan { steps: vec![step], is_uneven: true })
    );
}

#[test]
fn a_starved_server_gives_away_its_busiest_but_not_what_it_was_just_handed() {
    let mut databases = Vec::from(owned([1, 2, 3, 4, 5, 6, 7, 8, 9]));
    databases.push(database(50, Situation::Owned { load: 50, received: Some(SHORTEST_STAY / 2) }));
    let steps_with = |other| steps(&servers(Pressure::Starved, [&[starved("here:1"), other]]), &databases);
    assert_eq!(steps_with(server("a:1", 0)), [9, 8, 7, 6, 5, 4, 3, 2].map(|id| (id, "a:1".into())));
    assert_eq!(steps_with(starved("a:1")), []);
}

#[test]
fn a_standby_is_on_another_machine_if_any_is_fit_and_is_never_the_busiest() {
    let near = [server("here:1", 0), server("here:2", 0), starved("slow:1")];
    let far = [server("a:1", 1), server("b:1", 2), server("c:1", 3)];
    assert_eq!(standbys(servers(Pressure::Calm, [&near, &far]), None), ["a:1", "b:1"]);
    assert_eq!(standbys(servers(Pressure::Calm, [&near]), None), ["here:2"]);
    assert_eq!(standbys(servers(Pressure::Calm, [&near]), Some(("here:2", false, false))), ["slow:1"]);
}

#[test]
fn a_live_standby_is_replaced_only_if_it_is_starved_and_another_is_not() {
    let with = |other| servers(Pressure::Calm, [&[starved("a:1"), other]]);
    assert!(standbys(with(server("b:1", 0)), Some(("c:1", true, false))).is_empty());
    assert_eq!(standbys(with(server("b:1", 0)), Some(("a:1", true, true))), ["b:1"]);
    assert!(standbys(with(starved("b:1")), Some(("a:1", true, true))).is_empty());
}

#[test]
fn the_busiest_databases_have_standbys_and_do_not_lose_them_to_a_slightly_busier_one() {
    let wanted = |loads: &[(u64, bool)]| {
        let ids =
            worth_a_standby(loads.iter().map(|&(load, has_one)| (DatabaseId(load), load, has_one)), 200);
        Vec::from_iter(ids.into_iter().map(|id| id.0))
    };
    assert_eq!(wanted(&[(900, false), (500, false), (400, false), (300, true)]), [900, 300, 500]);
    assert_eq!(wanted(&[(199, false), (150, true)]), [150]);
}
