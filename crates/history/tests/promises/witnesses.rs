//! Whose clock speaks for a database's dates.

use std::time::{Duration, Instant};

use pagefold_format::Timestamp;
use pagefold_history::Clock;
use pagefold_history::witness::{OtherServers, WriterDate, Writers};

use crate::world::{Database, World};

const SECOND: Duration = Duration::from_secs(1);

/// Commits for a tenant's writer on some machine, whose clock is so many seconds behind the server's.
async fn write(world: &World, db: &mut Database, (machine, behind): (u64, u64)) {
    world.clock.pass(20 * SECOND);
    db.load(2).await;
    let (date, now) = (Timestamp(world.clock.wall().0 - behind * 1_000_000), Instant::now());
    let writer = WriterDate { date, not_before: now, not_after: now, told: now, machine: Some(machine) };
    Writers(&db.history).hear(&db.head(), writer, false);
}

async fn opens_just_before_the_head(db: &Database) -> bool {
    db.history.times().version_at(Timestamp(db.head().time.0 - 600_000)).await.is_ok()
}

#[tokio::test]
async fn a_writer_confirms_the_date_only_for_databases_that_it_may_write_to() {
    for is_earlier in [false, true] {
        let (world, liar, honest) = (World::new(), (1, 0), (2, 8));
        let server = world.server();
        let (mut ours, mut theirs) =
            (world.create_on(server.clone(), 1).await, world.create_on(server, 2).await);
        if is_earlier {
            write(&world, &mut theirs, liar).await;
        }
        write(&world, &mut ours, honest).await;
        if !is_earlier {
            write(&world, &mut theirs, liar).await;
        }
        assert!(!opens_just_before_the_head(&ours).await);
    }
}

#[tokio::test]
async fn other_servers_dispute_a_commit_that_has_no_other_clock_until_one_confirms_the_date() {
    let world = World::new();
    let server = world.server();
    let mut db = world.create_on(server.clone(), 1).await;
    let behind = Timestamp(world.clock.wall().0 - 1_000_000);
    OtherServers(&server).dissent(Some(behind..=behind));
    world.clock.pass(20 * SECOND);
    db.load(2).await;
    assert!(Writers(&db.history).hear_servers(&db.head()).unwrap().is_disputed);
    assert!(!opens_just_before_the_head(&db).await);
    world.clock.pass(SECOND);
    OtherServers(&server).confirm(7, Duration::default);
    assert!(opens_just_before_the_head(&db).await);
}
