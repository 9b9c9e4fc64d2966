use std::cell::Cell;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_store::{CommitStore, Memory, StoreError, Write};
use tokio::time::sleep;

use super::*;
use crate::commit_store::groups::Host;
use crate::commit_store::keys::Upgrade;

thread_local! {
    static START: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// The runtime's clock, which these tests pause.
fn uptime() -> Duration {
    let start = START.get().unwrap_or_else(Instant::now);
    START.set(Some(start));
    start.elapsed()
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// One server's way to the store.
struct Cable {
    store: Arc<Memory>,
    /// Calls wait until then.
    stalled_until: Mutex<Instant>,
    /// How long the answer to a write takes.
    latency: Mutex<Duration>,
    writes: AtomicU64,
}

impl Cable {
    fn stall_for(&self, time: Duration) {
        *self.stalled_until.lock() = Instant::now() + time;
    }

    async fn authorization(&self) {
        let until = *self.stalled_until.lock();
        sleep_until(until).await;
    }
}

#[async_trait]
impl CommitStore for Cable {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.authorization().await;
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.store.scan(range, limit).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.authorization().await;
        self.writes.fetch_add(1, Relaxed);
        let (outcome, latency) = (self.store.write(writes).await, *self.latency.lock());
        sleep(latency).await;
        outcome
    }
}

/// A holder and a watcher.
fn two_servers() -> [(Leases, Arc<Cable>); 2] {
    let store = Arc::new(Memory::default());
    [(); 2].map(|()| {
        let (stalled_until, latency) = (Instant::now().into(), millis(2).into());
        let cable = Arc::new(Cable { store: store.clone(), stalled_until, latency, writes: 0.into() });
        let records = Records::new(cable.clone(), Upgrade::default());
        let conditions = Arc::new(Conditions::new(uptime));
        (Leases::new(records.clone(), records, uptime, |task| drop(tokio::spawn(task)), conditions), cable)
    })
}

/// Takes a lease with short terms, which requests then keep using.
async fn take_and_use(holder: &Leases) -> Arc<Lease> {
    holder.conditions.allow_short_terms();
    let lease = holder.take().await.unwrap();
    let used = lease.clone();
    tokio::spawn(async move {
        loop {
            used.note_use();
            sleep(millis(10)).await;
        }
    });
    sleep(millis(1000)).await;
    lease
}

/// Has the watcher revoke a lease, and returns how long that took.
async fn revoke(watcher: &Leases, lease: &Lease, seems_dead: bool) -> Duration {
    let started = Instant::now();
    while !watcher.outlive(lease.id, async { seems_dead }).await.unwrap() {}
    assert!(lease.check().is_err(), "the holder still trusts its lease");
    started.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_seems_dead_gets_its_term_and_a_silent_one_its_grace_period() {
    for (seems_dead, expected) in [(true, millis(275)..millis(300)), (false, millis(400)..millis(430))] {
        let [(holder, cable), (watcher, _)] = two_servers();
        let lease = take_and_use(&holder).await;
        cable.stall_for(millis(60_000));
        assert!(expected.contains(&revoke(&watcher, &lease, seems_dead).await));
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_with_the_previous_releases_record_gets_the_previous_releases_term() {
    let [(holder, cable), (watcher, _)] = two_servers();
    let lease = holder.take().await.unwrap();
    let stored = cable.store.scan("lease/".into().."lease0".into(), 1).await.unwrap();
    assert_eq!(stored[0].1, postcard::to_stdvec(&0u64).unwrap());
    cable.stall_for(millis(60_000));
    assert!(revoke(&watcher, &lease, true).await >= millis(2200));
}

#[tokio::test(start_paused = true)]
async fn a_shorter_term_binds_its_holder_even_if_it_never_hears_that_it_was_stored() {
    let [(holder, cable), (watcher, _)] = two_servers();
    let lease = holder.take().await.unwrap();
    holder.conditions.allow_short_terms();
    *cable.latency.lock() = millis(60_000);
    sleep(LeaseDurations::LONG.renew_every() + millis(10)).await;
    assert!(revoke(&watcher, &lease, true).await < millis(300));
}

#[tokio::test(start_paused = true)]
async fn an_election_costs_no_lease_though_its_holder_finds_the_new_leader_late() {
    for election in (0..4000).step_by(130).map(millis) {
        let [(holder, its_cable), (watcher, cable)] = two_servers();
        let lease = take_and_use(&holder).await;
        its_cable.stall_for(millis(30) + election + millis(200));
        let stall = async {
            sleep(millis(30)).await;
            cable.stall_for(election);
        };
        assert_ne!(tokio::join!(watcher.outlive(lease.id, async { false }), stall).0, Ok(true));
        sleep(election + millis(1000)).await;
        assert_eq!(lease.check(), Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_server_keeps_its_lease_through_delays_that_would_cost_a_healthy_one_its_own() {
    let [(holder, cable), (watcher, _)] = two_servers();
    let conditions = holder.conditions.clone();
    tokio::spawn(async move { conditions.lag.keep_sampling(|| sleep(millis(250))).await });
    let lease = take_and_use(&holder).await;
    cable.stall_for(millis(800));
    assert_eq!(watcher.outlive(lease.id, async { false }).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn reads_go_on_when_the_store_is_slower_than_the_shortest_term() {
    let [(holder, cable), _] = two_servers();
    *cable.latency.lock() = millis(400);
    let lease = take_and_use(&holder).await;
    sleep(millis(2000)).await;
    for _ in 0..1000 {
        assert_eq!(lease.check(), Ok(()));
        sleep(millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_no_request_reaches_resigns() {
    let [(holder, _), (watcher, _)] = two_servers();
    holder.conditions.allow_short_terms();
    let lease = holder.take().await.unwrap();
    assert!(revoke(&watcher, &lease, false).await < millis(600));
}

#[tokio::test(start_paused = true)]
async fn a_quiet_holder_keeps_its_lease_however_often_it_is_told_of_requests() {
    let [(holder, _), (watcher, _)] = two_servers();
    holder.conditions.allow_short_terms();
    let lease = holder.take().await.unwrap();
    // A new lease counts as used at first.
    sleep(millis(500)).await;
    assert_eq!(watcher.judge(lease.id, async { false }).await, Ok(Verdict::Unused));
    for _ in 0..1000 {
        assert_eq!(watcher.tell_of_requests(lease.id).await, Ok(Verdict::Unused));
        assert!(lease.is_in_term() && !lease.is_lost());
        sleep(millis(3)).await;
    }
    assert!(lease.take_requests());
}

#[tokio::test(start_paused = true)]
async fn an_idle_holder_keeps_its_lease_if_it_learns_that_it_is_watched() {
    for (learns, expected) in [(true, Verdict::Unused), (false, Verdict::Over)] {
        let [(holder, _), (watcher, _)] = two_servers();
        holder.conditions.allow_short_terms();
        let lease = holder.take().await.unwrap();
        sleep(2 * IDLE_AFTER).await;
        let connect = async { learns.then(|| lease.note_watcher()).is_none() };
        assert_eq!(watcher.judge(lease.id, connect).await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_does_not_resign_because_an_election_has_sent_its_clients_elsewhere() {
    let [(holder, its_cable), (watcher, cable)] = two_servers();
    holder.conditions.allow_short_terms();
    let lease = holder.take().await.unwrap();
    its_cable.stall_for(millis(500));
    cable.stall_for(millis(900));
    assert_eq!(watcher.outlive(lease.id, async { false }).await, Ok(false));
}

#[tokio::test(start_paused = true)]
async fn a_standby_revokes_a_lease_unasked_only_if_its_holder_has_both_stopped_and_seems_dead() {
    for (has_stopped, seems_dead) in [(true, true), (true, false), (false, true)] {
        let [(holder, cable), (standby, _)] = two_servers();
        let lease = take_and_use(&holder).await;
        let stop = async {
            sleep(millis(500)).await;
            cable.stall_for(millis(if has_stopped { 60_000 } else { 0 }));
        };
        let revoke = timeout(millis(850), standby.revoke_when_dead(lease.id, async || seems_dead));
        let is_revoked = tokio::join!(revoke, stop).0.is_ok();
        assert_eq!(is_revoked, has_stopped && seems_dead);
        assert!(!(is_revoked && lease.is_in_term()));
    }
}

#[test]
fn a_lease_is_renewed_while_every_worker_is_busy_but_not_for_ever() {
    let records = Records::new(Arc::new(Memory::default()), Upgrade::default());
    let conditions = Conditions::new(Host::REAL.uptime).into();
    let leases = Leases::new(records.clone(), records, Host::REAL.uptime, on_lease_thread, conditions);
    // Once this call has returned, nothing runs the workers' tasks.
    let workers = Builder::new_current_thread().enable_all().build().unwrap();
    let lease = workers.block_on(leases.take()).unwrap();
    let first_term = lease.valid_until.load(Relaxed);
    while !matches!(lease.check(), Err(Refusal::Ailing(_))) {
        std::thread::sleep(millis(50));
    }
    assert!(lease.valid_until.load(Relaxed) > first_term);
}

#[tokio::test(start_paused = true)]
async fn renewals_share_the_logs_writes_and_the_term_counts_from_when_those_were_sent() {
    for (log_every, latency, most_writes) in [(40, 2, 0), (40, 20, 0), (600_000, 2, 81)] {
        let [(_, cable), (watcher, _)] = two_servers();
        let [log, renewals] = piggyback::join([cable.clone(), cable.clone()], uptime);
        let (records, conditions) =
            (Records::new(renewals, Upgrade::default()), Conditions::new(uptime).into());
        let holder =
            Leases::new(records.clone(), records, uptime, |task| drop(tokio::spawn(task)), conditions);
        *cable.latency.lock() = millis(latency);
        let (lease, its_cable) = (take_and_use(&holder).await, cable.clone());
        tokio::spawn(async move {
            loop {
                its_cable.writes.fetch_sub(1, Relaxed);
                assert_eq!(log.write(vec![Write::default()]).await.unwrap(), [true]);
                sleep(millis(log_every)).await;
            }
        });
        sleep(millis(200)).await;
        let before = cable.writes.load(Relaxed);
        for _ in 0..1000 {
            assert_eq!(lease.check(), Ok(()));
            sleep(millis(10)).await;
        }
        let writes = cable.writes.load(Relaxed) - before;
        assert!(writes <= most_writes, "{writes} writes of their own, at {latency} ms");
        *cable.latency.lock() = millis(1000);
        sleep(millis(130)).await;
        revoke(&watcher, &lease, true).await;
        for _ in 0..200 {
            assert!(!lease.is_in_term(), "a late answer has revived the lease");
            sleep(millis(10)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_holder_loses_nothing_though_its_links_take_a_second_to_wake() {
    let [(holder, _), (watcher, _)] = two_servers();
    holder.conditions.allow_short_terms();
    let lease = holder.take().await.unwrap();
    sleep(millis(60_000)).await;
    let reach = async {
        sleep(millis(1000)).await;
        lease.note_watcher();
        false
    };
    assert_eq!(watcher.judge(lease.id, reach).await, Ok(Verdict::Unused));
    assert!(!lease.may_be_cut_off());
    sleep(millis(2000)).await;
    assert!(lease.may_be_cut_off());
}

#[tokio::test(start_paused = true)]
async fn looks_that_get_through_a_stalled_store_do_not_use_up_the_grace_period() {
    let seen = Renewal { count: 0, durations: LeaseDurations::LONG };
    let mut watch = Watch::of(seen);
    tokio::time::sleep(Duration::from_secs(10)).await;
    (0..2 * FEWEST_LOOKS).for_each(|_| watch.note(seen, STALLED_LOOK));
    assert!(!watch.has_run_out(false));
    (0..FEWEST_LOOKS).for_each(|_| watch.note(seen, STALLED_LOOK / 2));
    assert!(watch.has_run_out(false));
}
