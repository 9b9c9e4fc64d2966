//! A seeded walk over the operator's commands, with kills between and inside them, against what was acknowledged.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use fastrand::Rng;
use pagefold_tests::{Following, Pagefold, Sql, binary, connect};
use rusqlite::Connection;

use super::{assert_read_only, attempt, names, run};

const NAMES: [&str; 3] = ["a", "b", "c"];
const STEPS: usize = 40;

/// Each database has one number, which no other has had.
#[derive(Default)]
struct Model {
    live: BTreeMap<&'static str, i64>,
    /// The last drop of each name, if that can be undone.
    dropped: BTreeMap<&'static str, i64>,
    last: i64,
}

/// A connection that knows nothing of earlier databases of that name.
fn open(cluster: &Pagefold, name: &str) -> Connection {
    connect(&format!("{}&token={}", cluster.uri(name), fastrand::u64(..))).unwrap()
}

/// Runs a command, and kills it within a moment.
fn interrupt(cluster: &Pagefold, words: &str, rng: &mut Rng) {
    let mut command = cluster.client(binary());
    let mut child = command.args(words.split(' ')).stdout(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(rng.u64(..300)));
    child.kill().unwrap();
    child.wait().unwrap();
}

impl Model {
    fn change(&mut self, cluster: &Pagefold, rng: &mut Rng) {
        let name = NAMES[rng.usize(..NAMES.len())];
        match (rng.u8(..6), self.live.remove(name)) {
            (0 | 1, Some(number)) => {
                run(&cluster.url, &format!("drop {name}"));
                self.dropped.insert(name, number);
            }
            (2, Some(_)) => {
                crate::admin(&cluster.url).drop(name).unwrap();
                self.dropped.remove(name);
            }
            (0 | 1, None) if let Some(number) = self.dropped.remove(name) => {
                run(&cluster.url, &format!("undrop {name}"));
                self.live.insert(name, number);
            }
            _ => {
                self.last += 1;
                open(cluster, name)
                    .run(&format!("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT {}", self.last));
                self.live.insert(name, self.last);
            }
        }
    }

    fn check(&self, cluster: &Pagefold) {
        assert_eq!(names(cluster), Vec::from_iter(self.live.keys().copied()));
        for (name, number) in &self.live {
            assert_eq!(open(cluster, name).number("SELECT * FROM t"), *number, "{name}");
        }
    }

    fn check_undrops(&self, cluster: &Pagefold) {
        for (name, number) in &self.dropped {
            run(&cluster.url, &format!("undrop {name} --replace"));
            assert_eq!(open(cluster, name).number("SELECT * FROM t"), *number, "{name}");
        }
    }
}

fn walk(seed: u64) {
    let seed = seed + std::env::var("PAGEFOLD_SEED").map_or(0, |offset| offset.parse().unwrap());
    let (mut rng, mut model) = (Rng::with_seed(seed), Model::default());
    let [mut source, mut follower] = [(); 2].map(|()| Pagefold::serve());
    let place = source.path("backup").display().to_string();
    let backup = format!("backup --to {place}");
    let mut following = Some(Following::start(&source.url, &follower.url)).inspect(|it| _ = it.catch_up());
    for step in 0..STEPS {
        match rng.u8(..16) {
            0 | 1 => following = following.is_none().then(|| Following::start(&source.url, &follower.url)),
            2 => following.iter().for_each(|it| _ = it.catch_up()),
            3 => _ = run(&source.url, &backup),
            4 => {
                source.kill();
                source.start();
                run(&source.url, "promote --follower-was-not-promoted");
            }
            5 => {
                follower.kill();
                follower.start();
            }
            6 if step > STEPS / 2 => {
                interrupt(&follower, "promote", &mut rng);
                // The killed command's last request may still be on its way.
                source.kill();
                source.start();
                if attempt(&source.url, "promote --follower-was-not-promoted").is_err() {
                    break;
                }
            }
            _ => model.change(&source, &mut rng),
        }
    }
    run(&follower.url, "promote");
    model.check(&follower);
    model.live.keys().for_each(|name| assert_read_only(&open(&source, name), "DELETE FROM t"));

    (0..4).for_each(|_| model.change(&follower, &mut rng));
    run(&follower.url, &backup);
    _ = attempt(&source.url, &backup);
    let fresh = Pagefold::serve();
    run(&fresh.url, &format!("recover --from {place}"));
    for cluster in [&follower, &fresh] {
        model.check(cluster);
        model.check_undrops(cluster);
    }
}

#[test]
fn a_first_walk_loses_nothing() {
    walk(1);
}

#[test]
fn a_second_walk_loses_nothing() {
    walk(2);
}

#[test]
fn a_third_walk_loses_nothing() {
    walk(3);
}
