//! Only time that a database has really lived ends its window, its hold or its drop, whichever clusters it passes through.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use pagefold_format::{DatabaseId, Timestamp, Version};
use pagefold_history::{Archive, Clock, Error, History, Intake, Runtime};
use pagefold_store::PackStore;

use crate::checkpoints::label;
use crate::world::{DAY, Database, HOUR, World};

const WINDOW: Duration = Duration::from_secs(30 * 24 * 3600);
const ERRORS_IN_DAYS: [i64; 8] = [0, 0, 0, 40, 40, 4000, -40, -1];

fn later(time: Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.0 + by.as_micros() as u64)
}

/// One server at a time, with a date of its own.
struct Cluster {
    world: World,
    server: Arc<Archive>,
    error: i64,
}

impl Cluster {
    /// It is founded at the true time `now`, with its date off by some days.
    fn new(now: Timestamp, days: i64) -> Self {
        let world = World::new();
        world.clock.jump(now.0 as i64 - world.clock.wall().0 as i64);
        let mut cluster = Self { server: world.server(), world, error: 0 };
        cluster.set_error(days);
        cluster.start_server(cluster.world.clock.wall(), Runtime::default());
        cluster
    }

    fn set_error(&mut self, days: i64) {
        let error = days * DAY.as_micros() as i64;
        self.world.clock.jump(error - std::mem::replace(&mut self.error, error));
    }

    fn start_server(&mut self, tally: Timestamp, runtime: Runtime) {
        self.server = self.world.server();
        self.server.trusted_clock().second(tally);
        self.server.trusted_clock().catch_up_runtime(runtime);
    }

    fn restart_after(&mut self, outage: Duration) {
        let clock = self.server.trusted_clock();
        let (tally, runtime) = (clock.tally().unwrap(), clock.runtime().unwrap());
        self.world.clock.pass(outage);
        self.start_server(tally, runtime);
    }

    async fn open(&self, id: DatabaseId) -> Arc<History> {
        self.server.take_over(id, Some(label())).await.unwrap()
    }

    async fn create(&self) -> Database {
        let mut db = self.world.create_on(self.server.clone(), 1).await;
        db.history = self.open(db.id).await;
        db
    }

    /// As an operator does, whose machine has the same date.
    async fn collect(&self, history: &History) {
        history.times().vouch_for(self.world.clock.wall());
        history.collect_now().await.unwrap();
    }
}

struct Copy {
    cluster: Cluster,
    history: Arc<History>,
}

const COPY: DatabaseId = DatabaseId(9);

impl Copy {
    async fn follow(&self, db: &Database, source: &Cluster) {
        let mut intake = Intake::default();
        loop {
            let (_, through) = db.history.mirroring().close_for_mirror(source.world.clock.wall());
            let next =
                db.history.mirroring().ship(self.history.head(), intake.page(), 1 << 20, Some(through));
            let next = next.await.unwrap().unwrap();
            self.history.receive(&mut intake, next.batch, &|_, _| ()).await.unwrap();
            if !next.has_more {
                return;
            }
        }
    }
}

#[tokio::test]
async fn no_dates_of_any_cluster_end_a_window_or_a_hold_early() {
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let error = |rng: &mut Rng| *rng.choice(&ERRORS_IN_DAYS).unwrap();
        let mut now = World::new().clock.wall();
        let mut cluster = Cluster::new(now, error(&mut rng));
        let (mut db, mut copy) = (cluster.create().await, None);
        if rng.bool() {
            let cluster = Cluster::new(now, error(&mut rng));
            let checkpoint = db.history.checkpoints().lend_folded().await.unwrap();
            cluster.server.adopt_as_mirror(COPY, checkpoint).await.unwrap();
            copy = Some(Copy { history: cluster.open(COPY).await, cluster });
        }
        // Each version that has been replaced, and the true time up to which it must be kept.
        let (mut due, mut held) = (Vec::<(Version, Timestamp)>::new(), Timestamp(0));
        let mut steps = Vec::new();
        for step in 0..40 {
            steps.push(rng.u8(..12));
            match steps[step] {
                0..3 => {
                    let time = DAY * rng.u32(1..20) + HOUR;
                    now = later(now, time);
                    cluster.world.clock.pass(time);
                    copy.iter().for_each(|it| it.cluster.world.clock.pass(time));
                }
                3 => cluster.set_error(error(&mut rng)),
                4 => copy.iter_mut().for_each(|it| it.cluster.set_error(error(&mut rng))),
                5 => {
                    cluster.restart_after(Duration::ZERO);
                    db.history = cluster.open(db.id).await;
                    if let Some(copy) = &mut copy {
                        copy.cluster.restart_after(Duration::ZERO);
                        copy.history = copy.cluster.open(COPY).await;
                    }
                }
                // A cluster that has never seen a right date can't know when a true date has come.
                6 if cluster.error == 0 => {
                    held = held.max(later(now, DAY * rng.u32(1..50)));
                    db.history.set_hold(held).await.unwrap();
                    due.retain(|(_, until)| now < *until);
                }
                7 => match copy.take() {
                    Some(copy) => {
                        copy.history.mirroring().promote(Some(cluster.world.clock.wall())).await.unwrap();
                        cluster = copy.cluster;
                        db.go_on_in(&cluster.world, COPY, cluster.open(COPY).await);
                    }
                    None => {
                        let checkpoint = db.history.checkpoints().lend().await.unwrap();
                        let (old, id) = (cluster.world.stores.clone(), DatabaseId(100 + step as u64));
                        cluster = Cluster::new(now, error(&mut rng));
                        for pack in old.packs.list("").await.unwrap() {
                            let content = old.packs.get(&pack.name).await.unwrap();
                            cluster.world.stores.packs.put(&pack.name, content).await.unwrap();
                        }
                        cluster.server.adopt(id, checkpoint, None).await.unwrap();
                        db.go_on_in(&cluster.world, id, cluster.open(id).await);
                    }
                },
                _ => {
                    due.push((db.head().version, later(now, WINDOW)));
                    db.load(200).await;
                }
            }
            if let Some(copy) = &copy {
                copy.follow(&db, &cluster).await;
                copy.cluster.collect(&copy.history).await;
            }
            cluster.collect(&db.history).await;
            due.retain(|(_, until)| now < held.max(*until));
            for history in copy.iter().map(|it| &it.history).chain([&db.history]) {
                assert!(
                    now >= held || history.hold().is_some(),
                    "seed {seed}: the hold ended after {steps:?}"
                );
                for (version, _) in &due {
                    assert!(
                        history.versions().pin(*version).is_ok(),
                        "seed {seed}: {version} went after {steps:?}"
                    );
                }
            }
        }
    }
}

#[tokio::test]
async fn a_recovered_database_catches_up_with_its_new_cluster_after_one_window() {
    let cluster = Cluster::new(World::new().clock.wall(), 0);
    let mut db = cluster.create().await;
    db.load(200).await;
    let checkpoint = db.history.checkpoints().lend().await.unwrap();
    cluster.world.clock.pass(100 * DAY);
    cluster.server.adopt(COPY, checkpoint, None).await.unwrap();
    db.go_on_in(&cluster.world, COPY, cluster.open(COPY).await);
    let replaced = db.head().version;
    db.load(200).await;
    for (days, is_kept) in [(29, true), (2, false)] {
        db.history.close();
        cluster.world.clock.pass(days * DAY);
        db.history = cluster.open(COPY).await;
        db.history.collect_now().await.unwrap();
        assert_eq!(db.history.versions().pin(replaced).is_ok(), is_kept);
    }
}

#[tokio::test]
async fn an_earlier_outage_lengthens_neither_the_window_of_an_idle_database_nor_a_drop() {
    let mut cluster = Cluster::new(World::new().clock.wall(), 0);
    cluster.restart_after(100 * DAY);
    let mut db = cluster.create().await;
    db.load(200).await;
    db.load(200).await;
    let dropped = db.history.drop_now();
    db.history.set_dropped(Some(dropped)).await.unwrap();
    db.history.close();
    // Neither a later outage nor a date is counted.
    for (outage, days, has_ended) in [(0, 29, false), (50, 0, false), (0, 2, true)] {
        cluster.restart_after(outage * DAY);
        cluster.world.clock.pass(days * DAY);
        assert_eq!(cluster.server.has_outlived(db.id, dropped).await.unwrap(), has_ended);
    }
    db.history = cluster.open(db.id).await;
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_err());
}

#[tokio::test]
async fn a_commit_that_is_dated_too_early_opens_no_expired_time() {
    let mut cluster = Cluster::new(World::new().clock.wall(), 0);
    let mut db = cluster.create().await;
    db.load(200).await;
    let time = later(db.head().time, HOUR);
    cluster.world.clock.pass(DAY);
    db.load(200).await;
    cluster.set_error(-40);
    cluster.world.clock.pass(8 * DAY);
    db.load(200).await;
    db.load(200).await;
    cluster.set_error(0);
    cluster.world.clock.pass(25 * DAY);
    let refusal = db.history.times().version_at(time).await;
    assert!(matches!(&refusal, Err(Error::OutOfRange(why)) if why.contains("expired")), "{refusal:?}");
    db.history.collect_now().await.unwrap();
    assert!(db.history.times().oldest().await.unwrap().version <= Version(3));
    assert_eq!(db.history.times().version_at(db.versions[3].0.time).await.unwrap().version, Version(3));
}
