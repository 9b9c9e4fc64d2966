//! A seeded walk over `backup`, `recover`, `restore`, `drop`, `undrop` and `fork`. Each is killed at some moment, and so is
//! its server. It must then have had all of its effect or none, and succeed when it is run again.

use std::process::Stdio;

use fastrand::Rng;

use crate::*;

const NAMES: [&str; 3] = ["a", "b", "c"];
const ROUNDS: usize = 2;
const STEPS_IN_A_ROUND: usize = 24;
const READ: &str = "SELECT x FROM t";

/// The versions of a database that were acknowledged, each with the one number that it has.
type Versions = Vec<(String, u64)>;
type Numbers = BTreeMap<String, u64>;

#[derive(Clone, Default)]
struct Model {
    live: BTreeMap<&'static str, Versions>,
    /// Oldest first.
    dropped: Vec<(&'static str, Versions)>,
}

impl Model {
    fn numbers(&self) -> Numbers {
        self.live.iter().map(|(name, versions)| (name.to_string(), versions.last().unwrap().1)).collect()
    }

    fn check(&self, server: &Pagefold) {
        assert_eq!(numbers(server), self.numbers());
        let mut expected = Vec::from_iter(self.dropped.iter().map(|(name, _)| *name));
        let mut listed = names(server, &["--dropped"]);
        expected.sort();
        listed.sort();
        assert_eq!(listed, expected);
    }
}

fn numbers(server: &Pagefold) -> Numbers {
    // Looking a name up completes a drop that was interrupted.
    names(server, &[]).iter().for_each(|name| _ = attempt(server, &["info", name]));
    let read = |name: String| (name.clone(), try_shell(server, &name, READ).unwrap().parse().unwrap());
    names(server, &[]).into_iter().map(read).collect()
}

/// Kills a command and its server, after anything from a millisecond to half a second.
fn interrupt(server: &mut Pagefold, words: &[&str], rng: &mut Rng) {
    eprintln!("interrupting {words:?}");
    let mut child = server.client(binary()).args(words).stdout(Stdio::null()).spawn().unwrap();
    sleep(Duration::from_millis(1).mul_f64(500_f64.powf(rng.f64())));
    child.kill().unwrap();
    server.kill();
    child.wait().unwrap();
    server.start();
}

struct Walk {
    rng: Rng,
    server: Pagefold,
    model: Model,
    backup: String,
}

impl Walk {
    fn step(&mut self) {
        let [name, other] = [(); 2].map(|()| NAMES[self.rng.usize(..NAMES.len())]);
        let mut after = self.model.clone();
        let last_drop = after.dropped.iter().rposition(|(it, _)| *it == name);
        match (self.rng.u8(..8), after.live.remove(name)) {
            (0, _) => interrupt(&mut self.server, &["backup", "--to", &self.backup], &mut self.rng),
            (1 | 2, Some(versions)) => {
                after.dropped.push((name, versions));
                self.carry_out(&["drop", name], after);
            }
            (3 | 4, Some(mut versions)) if versions.len() > 1 => {
                let (version, number) = versions[self.rng.usize(..versions.len() - 1)].clone();
                versions.push((version.clone(), number));
                after.live.insert(name, versions);
                self.carry_out(&["restore", name, "--version", &version], after);
            }
            (1 | 2, None) if let Some(at) = last_drop => {
                after.live.insert(name, after.dropped.remove(at).1);
                self.carry_out(&["undrop", name], after);
            }
            (3 | 4, None) if let Some(parent) = after.live.get(other) => {
                after.live.insert(name, parent[parent.len() - 1..].to_vec());
                self.carry_out(&["fork", other, name], after);
            }
            _ => {
                let number = self.rng.u64(..1 << 60);
                let sql =
                    format!("BEGIN; DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT {number} AS x; COMMIT");
                try_shell(&self.server, name, &sql).unwrap();
                let version = json(&self.server, &["info", name])["version"].to_string();
                self.model.live.entry(name).or_default().push((version, number));
            }
        }
    }

    fn carry_out(&mut self, words: &[&str], after: Model) {
        interrupt(&mut self.server, words, &mut self.rng);
        let found = numbers(&self.server);
        if found != after.numbers() {
            assert_eq!(found, self.model.numbers(), "{words:?} was half done");
            self.server.command(words);
        }
        self.model = after;
        self.model.check(&self.server);
    }

    /// Recovers the backup on another server, and undoes every drop there.
    fn drill(&mut self) {
        self.server.command(&["backup", "--to", &self.backup]);
        let mut fresh = Pagefold::serve();
        interrupt(&mut fresh, &["recover", "--from", &self.backup], &mut self.rng);
        if let (true, rows) = attempt(&fresh, &["query", "*", READ, "--csv"]) {
            assert_eq!(rows.lines().count(), 1 + self.model.live.len(), "{rows}");
        }
        recover(&fresh, &["--from", &self.backup]);
        self.model.check(&fresh);
        let mut undropped = Vec::new();
        for (name, versions) in self.model.dropped.iter().rev() {
            if !undropped.contains(name) {
                undropped.push(name);
                fresh.command(&["undrop", name, "--replace"]);
                assert_eq!(numbers(&fresh)[*name], versions.last().unwrap().1);
            }
        }
    }

    /// Loses the commit store, and recovers in place. In between, it erases a database whose name has been dropped before.
    fn disaster(&mut self) {
        self.model.live.keys().for_each(|name| _ = self.server.command(&["gc", name]));
        lose_commit_store(&mut self.server);
        if let Some((name, _)) = self.model.dropped.iter().find(|(it, _)| self.model.live.contains_key(it)) {
            assert_eq!(shell(&self.server, name, "CREATE TABLE u(x)"), None);
            // It may not claim that nothing of that name is left.
            complaint(&self.server, &["drop", name, "--forever", "--yes"]);
            self.model.live.remove(name);
        }
        // This is now another cluster than that of the last recovery which was killed.
        let is_locked = || complaint(&self.server, &["recover", "--only", "nothing"]).contains("wait 20 s");
        eventually("the lock ran out", || !is_locked());
        interrupt(&mut self.server, &["recover", "--yes"], &mut self.rng);
        recover(&self.server, &["--yes"]);
        self.model.check(&self.server);
    }
}

fn walk(seed: u64) {
    let seed = seed + std::env::var("PAGEFOLD_SEED").map_or(0, |offset| offset.parse().unwrap());
    let server = Pagefold::serve();
    let backup = text(&server.path("backup")).into();
    let mut walk = Walk { rng: Rng::with_seed(seed), server, model: Model::default(), backup };
    for _ in 0..ROUNDS {
        (0..STEPS_IN_A_ROUND).for_each(|_| walk.step());
        walk.drill();
        walk.disaster();
        // A backup keeps what has been erased, which the model does not.
        walk.backup += "-next";
    }
}

#[test]
fn a_first_walk_with_kills_loses_nothing() {
    walk(1);
}

#[test]
fn a_second_walk_with_kills_loses_nothing() {
    walk(2);
}

#[test]
fn a_third_walk_with_kills_loses_nothing() {
    walk(3);
}
