//! No date deletes.

use pagefold_format::{Timestamp, Version};
use pagefold_history::Clock;

use crate::world::{DAY, HOUR, World};

/// Under 30 days pass in all, so nothing may expire. All machines and the operator show the same date.
#[tokio::test]
async fn no_steps_of_every_date_together_cost_a_version_of_the_window() {
    for seed in 0..40 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut server = world.server();
        server.trusted_clock().set(world.clock.wall());
        let (mut db, mut error) = (world.create_on(server.clone(), 1).await, 0);
        for _ in 0..29 {
            match random.u8(..5) {
                0 => world.clock.pass(DAY),
                1 => {
                    let next = [0, 0, 1, 40, 4000, -1, -40][random.usize(..7)] * 24 * HOUR.as_micros() as i64;
                    world.clock.jump(next - std::mem::replace(&mut error, next));
                }
                2 => {
                    let tally = server.trusted_clock().tally().unwrap_or(Timestamp(0));
                    server = world.server();
                    server.trusted_clock().second(tally);
                    db.move_to(server.clone()).await;
                }
                _ => _ = db.load(20).await,
            }
            server.trusted_clock().compare_with(vec![world.clock.wall(); 2]);
            db.history.times().vouch_for(world.clock.wall());
            db.history.purger().purge().await.unwrap();
            assert!(db.history.versions().pin(Version(0)).is_ok(), "seed {seed}");
        }
    }
}
