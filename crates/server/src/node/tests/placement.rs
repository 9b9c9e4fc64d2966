//! Where databases end up, as servers fill, fail and return.

use pagefold_protocol::admin::Destination;
use tokio::task::JoinSet;

use super::*;
use crate::placement::Usage;

/// A server that does its chores. Dropping it is a crash.
pub(super) struct Running(pub Arc<Node>, JoinSet<()>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.halt();
    }
}

pub(super) async fn run(stores: &Arc<Stores>, address: &str) -> Running {
    let (node, mut tasks) = (start_on(stores, address).await, JoinSet::new());
    let conditions = node.groups.conditions().clone();
    tasks.spawn(async move { conditions.lag.keep_sampling(async || ()).await });
    tasks.spawn(node.clone().keep_house());
    Running(node, tasks)
}

/// Servers `a`, `b` and `c`, and a database of `a` that is in packs.
async fn three(stores: &Arc<Stores>) -> ([Running; 3], DatabaseId) {
    let a = run(stores, "a").await;
    let database = Client::connect(&a.0, Arc::default()).create("shop").await;
    a.0.owner(database).unwrap().history().fold().await.unwrap();
    ([a, run(stores, "b").await, run(stores, "c").await], database)
}

/// Has a database take ten requests and a tenth of a core in each of so many seconds, for as long as it stays on a server.
async fn use_for(seconds: u64, Running(node, _): &Running, database: DatabaseId) {
    for _ in 0..seconds * 10 {
        if let Some(entry) = node.owners.entry(database) {
            entry.count_request();
            entry.owner.served.work_time.add(Duration::from_millis(10));
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Follows directions as a client does that can't reach `dead`.
async fn find(database: DatabaseId, servers: &[&Running], dead: &str) -> Result<String, Refusal> {
    sleep(Duration::from_millis(100)).await;
    let (mut asked, mut chosen) = (&servers[0].0, false);
    loop {
        match asked.route(database, vec![dead.into()], chosen, Access::Admin).await? {
            Destination::Owner(owner) => return Ok(owner),
            Destination::Candidate(next) => {
                (asked, chosen) = (&servers.iter().find(|it| it.0.address == next).unwrap().0, true);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_operators_move_lasts_through_a_failover_until_its_server_has_nothing_left() {
    let stores = Stores::new();
    let ([a, b, c], database) = three(&stores).await;
    sleep(Duration::from_secs(5)).await;
    a.0.handovers.move_to(&a.0.owner(database).unwrap(), "b").await.unwrap();
    use_for(60, &b, database).await;
    assert!(b.0.describe().unwrap().ends_with("from a, since an operator moved it"));

    drop(b);
    assert_ne!(find(database, &[&a, &c], "b").await.unwrap(), "b");
    let b = run(&stores, "b").await;
    use_for(30, &b, database).await;
    assert!(b.0.placement().databases[0].is_assigned);

    *b.0.heartbeat.gauge.lock() =
        Box::new(|| Some(Usage { used: 0.1, idle: 0.0, running: 0.1, waiting: 0.9, ..Usage::IDLE }));
    use_for(30, &b, database).await;
    *b.0.heartbeat.gauge.lock() = Box::new(|| Some(Usage::IDLE));
    sleep(Duration::from_secs(60)).await;
    let placed = [&a, &c].map(|it| it.0.placement().databases).concat();
    assert!(placed[0].why.as_ref().unwrap().starts_with("from b, since "), "{placed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_database_fails_over_to_another_rack_while_the_pack_store_hangs() {
    for far in ["b", "c"] {
        let stores = Stores::new();
        let ([a, b, c], database) = three(&stores).await;
        for Running(node, _) in [&a, &b, &c] {
            *node.heartbeat.rack.lock() = Some((node.address == far).to_string());
        }
        use_for(20, &a, database).await;
        stores.packs.is_hung.store(true, Relaxed);
        drop(a);
        assert_eq!(
            timeout(Duration::from_secs(60), find(database, &[&b, &c], "a")).await,
            Ok(Ok(far.into()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_replaced_when_it_dies_and_dismissed_when_its_database_falls_idle() {
    let ([a, b, c], database) = three(&Stores::new()).await;
    use_for(20, &a, database).await;
    let mut others = vec![b, c];
    others.retain(|it| it.0.standbys.follows().is_empty());
    use_for(30, &a, database).await;
    assert_eq!(Vec::from_iter(others.iter().map(|it| it.0.standbys.follows())), [[(database, true)]]);
    sleep(Duration::from_secs(100)).await;
    assert_eq!(others[0].0.standbys.follows(), []);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_puts_off_a_listing_that_hangs_only_if_the_last_owner_was_seen_at_work() {
    for was_seen in [true, false] {
        let stores = Stores::new();
        let ([a, mut b, _], database) = three(&stores).await;
        sleep(Duration::from_secs(20)).await;
        drop(a);
        if !was_seen {
            drop(b);
            b = run(&stores, "b").await;
        }
        *stores.packs.hung_folder.lock() = Some("");
        let takeover = b.0.route(database, vec!["a".into()], true, Access::Admin);
        assert_eq!(timeout(Duration::from_secs(60), takeover).await.is_ok_and(|it| it.is_ok()), was_seen);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_the_first_server_to_start_waits_a_while_for_the_last_owner() {
    for returns in [true, false] {
        let stores = Stores::new();
        let (all, database) = three(&stores).await;
        use_for(20, &all[0], database).await;
        Client::connect(&all[0].0, Arc::default()).commit(database, rewrite(1, 1, &[1], 1, 2)).await;
        drop(all);
        sleep(Duration::from_secs(30)).await;
        let (b, c) = (run(&stores, "b").await, run(&stores, "c").await);
        assert!(matches!(find(database, &[&b, &c], "a").await, Err(Refusal::Later(_))));
        if returns {
            // The others have scanned the logs by then.
            sleep(Duration::from_secs(13)).await;
            let a = run(&stores, "a").await;
            assert_eq!(find(database, &[&b, &c, &a], "a").await.unwrap(), "a");
        } else {
            sleep(Duration::from_secs(16)).await;
            assert_ne!(find(database, &[&b, &c], "a").await.unwrap(), "a");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_back_at_once_but_has_to_wait_for_its_store_takes_that_for_a_power_cut_too() {
    let stores = Stores::new();
    let (all, database) = three(&stores).await;
    use_for(20, &all[0], database).await;
    drop(all);
    let b = unannounced(&stores, "b", vec![stores.commits.clone()]);
    sleep(Duration::from_millis(1200)).await;
    b.announce().await.unwrap();
    let way = b.route(database, vec!["a".into()], false, Access::Admin).await;
    assert!(matches!(way, Err(Refusal::Later(_))), "{way:?}");
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_was_suspected_before_the_lease_ended_is_passed_over_only_if_it_still_is() {
    let stores = Stores::new();
    let ([a, b, c], database) = three(&stores).await;
    use_for(20, &a, database).await;
    let (standby, other) = if b.0.standbys.follows().is_empty() { (c, b) } else { (b, c) };
    let standby_address = standby.0.address.clone();
    drop((a, standby));
    sleep(Duration::from_millis(100)).await;
    let ask = || other.0.route(database, vec!["a".into(), standby_address.clone()], false, Access::Admin);
    assert_eq!(ask().await, Ok(Destination::Candidate(standby_address.clone())));
    assert_eq!(ask().await, Ok(Destination::Owner(other.0.address.clone())));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_has_no_requests_keeps_its_database_while_nobody_else_could_open_it() {
    let stores = Stores::new();
    let ([a, b, c], database) = three(&stores).await;
    sleep(Duration::from_secs(6)).await;
    let ask = async || {
        a.0.groups.note_watcher();
        find(database, &[&b, &c], "a").await.unwrap()
    };
    stores.packs.is_hung.store(true, Relaxed);
    assert_eq!(timeout(Duration::from_secs(60), ask()).await.unwrap(), "a");
    stores.packs.is_hung.store(false, Relaxed);
    assert_ne!(ask().await, "a");
}

async fn commit_and_fold(Running(node, _): &Running, database: DatabaseId, before: u8) {
    let commit = rewrite(before.into(), 1, &[1], before, before + 1);
    Client::connect(node, Arc::default()).commit(database, commit).await;
    node.owner(database).unwrap().history().fold().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_has_followed_the_commit_store_back_to_an_old_copy_does_not_serve_that() {
    let (stores, all) = (Stores::new(), Bytes::from("a")..Bytes::from("z"));
    let ([a, b, c], database) = three(&stores).await;
    use_for(20, &a, database).await;
    let copy = stores.commits.scan(all.clone(), usize::MAX).await.unwrap();
    commit_and_fold(&a, database, 1).await;
    a.0.owner(database).unwrap().history().checkpoints().checkpoint().await.unwrap();
    use_for(20, &a, database).await;

    drop(a);
    for ops in [vec![Op::Delete(all)], copy.into_iter().map(|(key, value)| Op::Put(key, value)).collect()] {
        stores.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    }
    sleep(Duration::from_secs(6)).await;
    find(database, &[&b, &c], "a").await.unwrap();
    assert!(b.0.owner(database).or(c.0.owner(database)).is_none(), "it serves version 1 again");
}

#[tokio::test(start_paused = true)]
async fn a_standby_has_the_layer_that_is_made_just_after_it_has_become_warm() {
    let stores = Stores::new();
    stores.disks.set(tempfile::tempdir().unwrap()).unwrap();
    let ([a, b, c], database) = three(&stores).await;
    while ![&b, &c].iter().any(|it| it.0.standbys.follows() == [(database, true)]) {
        a.0.owners.entry(database).unwrap().count_request();
        sleep(Duration::from_millis(10)).await;
    }
    let mut grow = resize(1, 200);
    for page in 2..=200 {
        grow.footprint.allocated.insert(page);
        grow.writes.push((PageNo(page), Delta::image(&[(); 4096].map(|()| fastrand::u8(..)))));
    }
    Client::connect(&a.0, Arc::default()).commit(database, grow).await;
    a.0.owner(database).unwrap().history().fold().await.unwrap();
    stores.packs.is_hung.store(true, Relaxed);
    drop(a);
    timeout(Duration::from_secs(60), find(database, &[&b, &c], "a")).await.unwrap().unwrap();
    let owner = b.0.owner(database).or(c.0.owner(database)).unwrap();
    let read = owner.history().versions().read(PageNo(100), Version(2));
    timeout(Duration::from_secs(60), read).await.expect("it lacks the layer").unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_of_many_idle_databases_is_looked_at_again_and_gets_a_standby_once_it_is_used() {
    let ([a, b, c], _) = three(&Stores::new()).await;
    for number in 1..=300 {
        let (group, name) = (a.0.groups.first(), format!("d{number}").parse().unwrap());
        let id = a.0.reserve(&name, &group, group.database_id(number)).await.unwrap().id;
        a.0.route(id, Vec::new(), true, Access::Admin).await.unwrap();
    }
    sleep(Duration::from_secs(3)).await;
    let last = a.0.groups.first().database_id(300);
    assert!(a.0.owners.lively_entries().iter().all(|it| it.id() != last));
    use_for(10, &a, last).await;
    assert_eq!([b.0.standbys.follows(), c.0.standbys.follows()].concat(), [(last, true)]);
}

/// These servers have no trunks, so their relays only ever warm up.
#[tokio::test(start_paused = true)]
async fn a_database_gets_relays_while_it_half_fills_its_owner_and_loses_them_minutes_later() {
    let ([a, b, c], database) = three(&Stores::new()).await;
    let relaying = || [&b, &c].map(|it| it.0.describe().unwrap().contains("databases that it relays: 1"));
    use_for(30, &a, database).await;
    assert_eq!(relaying(), [false; 2]);

    *a.0.heartbeat.gauge.lock() =
        Box::new(|| Some(Usage { used: 0.6, idle: 0.4, running: 0.4, ..Usage::IDLE }));
    let entry = a.0.owners.entry(database).unwrap();
    for _ in 0..150 {
        (0..200).for_each(|_| entry.count_request());
        entry.owner.served.work_time.add(Duration::from_millis(60));
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(relaying(), [true; 2]);
    assert!(a.0.describe().unwrap().contains("shop has relays: 0 of 2 serving"));

    *a.0.heartbeat.gauge.lock() = Box::new(|| Some(Usage::IDLE));
    sleep(Duration::from_secs(200)).await;
    assert_eq!(a.0.relayed_databases()[0].1.len(), 2);
    sleep(Duration::from_secs(130)).await;
    assert_eq!((relaying(), a.0.relayed_databases().len()), ([false; 2], 0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_standby_is_passed_over_only_for_a_server_that_can_open_the_database() {
    for (is_hung, is_standby_alive) in [(true, true), (false, true), (true, false)] {
        let stores = Stores::new();
        let ([a, b, c], database) = three(&stores).await;
        use_for(20, &a, database).await;
        let nonce = a.0.owner(database).unwrap().ownership().nonce().unwrap();
        let address = Standby::of(&a.0.groups.first(), database, nonce).await.unwrap().unwrap();
        let (mut standby, cold) = if address == "b" { (b, c) } else { (c, b) };
        // Without its chores, the standby takes nothing over by itself.
        standby.1.shutdown().await;
        stores.packs.is_hung.store(is_hung, Relaxed);
        drop(a);

        let holder = async || OwnershipRecord::of(&cold.0.groups, database).await.unwrap().unwrap().state;
        let dead = holder().await;
        let ask = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                let answer =
                    cold.0.route(database, vec!["a".into(), address.clone()], false, Access::Admin).await;
                if answer != Ok(Destination::Owner("a".into())) {
                    return answer;
                }
            }
        };
        let report = async {
            loop {
                if is_standby_alive {
                    standby.0.heartbeat.report(standby.0.standbys.follows()).await.unwrap();
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        // That is long enough for the scans to come upon it too.
        let wait =
            async { (timeout(Duration::from_secs(20), ask).await, sleep(Duration::from_secs(120)).await).0 };
        let answer = tokio::select! { answer = wait => answer, never = report => never };
        let is_left = is_hung && is_standby_alive;
        assert_eq!(holder().await == dead, is_left, "{is_hung}, {is_standby_alive}");
        if is_left {
            assert_eq!(answer, Ok(Ok(Destination::Candidate(address))));
        }
    }
}
