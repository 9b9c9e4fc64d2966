//! Backups, recoveries, drops, holds, damage, restored disks and second clusters, in an order that a seed chooses.
//!
//! Up to three clusters back up to one place. Whatever a backup held when it exited with 0 must come back at the end,
//! to an operator who does only what the commands tell them. `SEEDS=100..200` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;

use fastrand::Rng;
use pagefold_tests::{Pagefold, Sql, WrongClock, connect};
use tempfile::TempDir;

use crate::clocks::TWO_YEARS;
use crate::*;

const SEEDS: &str = "0..4";
const SEEDS_AT_ONCE: usize = 4;
const STEPS: usize = 120;
const HARSH_STEPS: usize = 40;
const MOST_CLUSTERS: usize = 3;
const MOST_DATABASES: usize = 5;

/// A commit. It added a row with its token, which is also its index.
struct Saved {
    version: String,
    time: String,
    /// The sum of the squares of the tokens after it, which stands for all the rows.
    rows: i64,
}

struct World {
    rng: Rng,
    backup: TempDir,
    /// Each with the copies that have been made of its disk.
    clusters: Vec<(Pagefold, Vec<TempDir>)>,
    databases: usize,
    commits: Vec<Saved>,
    /// The commits that finished backups had, by database.
    backed_up: BTreeMap<String, BTreeSet<usize>>,
    /// The databases that one of them saw under a hold.
    held: BTreeSet<String>,
    /// That of all the servers, in a world that is harsh.
    clock: Option<WrongClock>,
}

#[test]
fn nothing_that_a_finished_backup_held_is_lost() {
    for_each_seed(World::run);
}

#[test]
fn nor_is_it_with_wrong_clocks_shrinking_files_and_several_groups() {
    for_each_seed(World::run_harshly);
}

fn for_each_seed(run: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 0..100");
    let seeds = std::sync::Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let failed = std::sync::Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..SEEDS_AT_ONCE {
            scope.spawn(|| {
                while let Some(seed) = { seeds.lock().unwrap().next() } {
                    let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                    if thread.spawn(move || run(seed)).unwrap().join().is_err() {
                        failed.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [0; 0], "these seeds failed");
}

/// Runs a command that may fail, and leaves a trace for whoever has to find out why a seed did.
fn run(pagefold: &Pagefold, arguments: &[&str]) -> (bool, String) {
    let (is_done, printed) = attempt(pagefold, arguments);
    note(&format!("{} {arguments:?}: {is_done}\n{}", pagefold.port(), printed.trim_end()));
    (is_done, printed)
}

fn note(what: &str) {
    println!("{}: {}", std::thread::current().name().unwrap(), what.replace('\n', " | "));
}

/// The rows at a database's head, which must be readable. It may have been recovered from before it had its table.
fn tokens(pagefold: &Pagefold, name: &str) -> BTreeSet<usize> {
    match try_shell(pagefold, name, "SELECT token FROM ledger") {
        Ok(rows) => rows.lines().map(|it| it.parse().unwrap()).collect(),
        Err(error) if error.lines().count() == 1 && error.contains("no such table: ledger") => {
            BTreeSet::new()
        }
        Err(error) => panic!("{name} cannot be read at {}: {error}", pagefold.port()),
    }
}

impl World {
    fn new(seed: u64, clock: Option<WrongClock>) -> Self {
        let mut world = Self {
            rng: Rng::with_seed(seed),
            backup: tempfile::tempdir().unwrap(),
            clusters: Vec::new(),
            databases: 0,
            commits: Vec::new(),
            backed_up: BTreeMap::new(),
            held: BTreeSet::new(),
            clock,
        };
        world.clusters.push((world.serve(), Vec::new()));
        world.create(0);
        world.back_up(0, &[]);
        world
    }

    fn serve(&self) -> Pagefold {
        self.clock.as_ref().map_or_else(Pagefold::serve, |clock| clock.serve(&[]))
    }

    fn run(seed: u64) {
        let mut world = Self::new(seed, None);
        (0..STEPS).for_each(|_| world.step());
        world.check(&Pagefold::serve());
    }

    fn run_harshly(seed: u64) {
        let (mut world, folder) = (Self::new(seed, Some(WrongClock::right())), tempfile::tempdir().unwrap());
        for _ in 0..HARSH_STEPS {
            let at = world.rng.usize(..world.clusters.len());
            match (world.rng.u32(..100), world.rng.choice(names(&world.clusters[at].0, &[]))) {
                (0..12, Some(name)) => world.with_a_wrong_clock(at, &name),
                (12..17, Some(name)) => world.shrink(at, &name),
                _ => world.step(),
            }
        }
        let new = crate::groups::cluster(&folder);
        world.check(&new);
        world.restore_and_drop_each(&new);
    }

    /// Backs up and drops while the clock is wrong. Once it is right, the drop is undone, and the next commit is dated now.
    fn with_a_wrong_clock(&mut self, at: usize, name: &str) {
        let (pagefold, clock) = (&self.clusters[at].0, self.clock.as_ref().unwrap());
        // An owner that takes over meanwhile can't know that the date has jumped.
        if !run(pagefold, &["gc", name]).0 || !run(pagefold, &["backup", "--to", text(self.backup.path())]).0
        {
            return;
        }
        let (id, seconds) = (id_of(pagefold, name), if self.rng.bool() { TWO_YEARS } else { -TWO_YEARS });
        note(&format!("the clock is ahead by {seconds} s"));
        clock.set_ahead_by(seconds);
        run(pagefold, &["backup", "--to", text(self.backup.path())]);
        let is_dropped = run(pagefold, &["drop", name]).0;
        clock.set_ahead_by(0);
        if is_dropped {
            pagefold.command(&["undrop", name, "--id", &id]);
        }
        self.write(at, name);
        assert!(self.commits.last().unwrap().time < in_seconds(2), "a commit is dated ahead");
    }

    /// Makes the file much shorter, and collects the versions between two backups.
    fn shrink(&mut self, at: usize, name: &str) {
        shell(&self.clusters[at].0, name, "UPDATE ledger SET filling = randomblob(30000)");
        self.write(at, name);
        self.shorten_window(at, name, "UPDATE ledger SET filling = NULL; VACUUM");
    }

    /// Each database can be put back to any commit, and outlives all those that are dropped before it.
    fn restore_and_drop_each(&mut self, new: &Pagefold) {
        let mut all = names(new, &[]);
        self.rng.shuffle(&mut all);
        for name in all {
            let has_it = |it: &&Saved| attempt(new, &["verify", &name, "--version", &it.version]).0;
            let kept = self.backed_up.get(&name).into_iter().flatten().map(|token| &self.commits[*token]);
            let head = json(new, &["log", &name])[0]["version"].to_string();
            for version in kept.filter(has_it).map(|it| &it.version).chain([&head]) {
                // From the head each time, so that all that lies between is crossed.
                for version in [version, &head] {
                    run(new, &["restore", &name, "--version", version]);
                    assert_eq!(
                        try_shell(new, &name, "PRAGMA integrity_check").as_deref(),
                        Ok("ok"),
                        "{name}"
                    );
                }
            }
            run(new, &["drop", &name, "--forever", "--yes"]);
        }
    }

    fn step(&mut self) {
        let at = self.rng.usize(..self.clusters.len());
        let (backup, dice) = (text(self.backup.path()).to_owned(), self.rng.u32(..100));
        let name = self.rng.choice(names(&self.clusters[at].0, &[]));
        let (pagefold, disks) = &mut self.clusters[at];
        match (dice, name.as_deref()) {
            (0..30, Some(name)) => (0..self.rng.u32(1..5)).for_each(|_| self.write(at, name)),
            (30..36, Some(name)) => _ = run(pagefold, &["gc", name]),
            (36..39, Some(name)) => _ = run(pagefold, &["drop", name]),
            (39..42, Some(name)) => _ = run(pagefold, &["drop", name, "--forever", "--yes"]),
            (42..44, Some(name)) if run(pagefold, &["hold", name, "--until", &in_seconds(86_400)]).0 => {
                assert!(!run(pagefold, &["drop", name, "--forever", "--yes"]).0);
            }
            (44..46, Some(name)) if self.databases < MOST_DATABASES => {
                self.databases += 1;
                run(pagefold, &["fork", name, &format!("db{}", self.databases)]);
            }
            (46, Some(name)) => self.shorten_window(at, name, ""),
            (47..50, _) => {
                names(pagefold, &["--dropped"]).iter().for_each(|it| _ = run(pagefold, &["undrop", it]))
            }
            (50..53, _) if self.databases < MOST_DATABASES => self.create(at),
            (53..70, _) => _ = self.back_up(at, &[]),
            (70..73, _) => self.kill_backup(at),
            (73..78, _) => disks.push(copy_disk(pagefold)),
            (78..82, _) if !disks.is_empty() => {
                note(&format!("{}'s disk is put back", pagefold.port()));
                restore_disk(pagefold, &disks[self.rng.usize(..disks.len())]);
            }
            (82..86, _) => {
                note(&format!("{} loses its commit store", pagefold.port()));
                lose_commit_store(pagefold);
                if self.rng.bool() {
                    run(pagefold, &["recover", "--from", &backup, "--history", "last"]);
                }
                run(pagefold, &["recover"]);
            }
            (86..89, _) => _ = run(pagefold, &["recover", "--from", &backup]),
            (89..93, _) => self.add_cluster(),
            (93..97, _) => self.damage_pack_store(at),
            (97.., _) => self.damage_backup(at),
            _ => {}
        }
    }

    fn create(&mut self, at: usize) {
        self.databases += 1;
        let name = format!("db{}", self.databases);
        shell(&self.clusters[at].0, &name, "CREATE TABLE ledger(token INTEGER PRIMARY KEY, filling)")
            .unwrap();
        self.write(at, &name);
    }

    fn write(&mut self, at: usize, name: &str) {
        let (token, length) = (self.commits.len(), self.rng.u32(..6000));
        let sql = format!(
            "INSERT INTO ledger VALUES ({token}, randomblob({length}));
             PRAGMA pagefold_version; PRAGMA pagefold_time; SELECT sum(token * token) FROM ledger"
        );
        // A database that is damaged may refuse.
        let Some(printed) = shell(&self.clusters[at].0, name, &sql) else { return };
        let [version, time, rows] = printed.lines().collect::<Vec<_>>()[..] else { panic!("{printed}") };
        note(&format!("{} writes {token} to {name}, as version {version}", self.clusters[at].0.port()));
        self.commits.push(Saved { version: version.into(), time: time.into(), rows: rows.parse().unwrap() });
    }

    /// If the backup succeeds, it has every version that the cluster can read.
    fn back_up(&mut self, at: usize, more: &[&str]) -> (bool, String) {
        let pagefold = &self.clusters[at].0;
        let outcome = run(pagefold, &[&["backup", "--to", text(self.backup.path())], more].concat());
        for name in names(pagefold, &[]).into_iter().filter(|_| outcome.0) {
            let backed_up = self.backed_up.entry(name.clone()).or_default();
            for token in &tokens(pagefold, &name) - backed_up {
                if attempt(pagefold, &["verify", &name, "--version", &self.commits[token].version]).0 {
                    backed_up.insert(token);
                }
            }
            if attempt(pagefold, &["hold", &name]).1.contains("is held") {
                self.held.insert(name);
            }
        }
        outcome
    }

    fn kill_backup(&mut self, at: usize) {
        let mut command = self.clusters[at].0.client(binary());
        command
            .args(["backup", "--to", text(self.backup.path())])
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let mut child = command.spawn().unwrap();
        sleep(Duration::from_millis(self.rng.u64(..100)));
        let _ = child.kill();
        child.wait().unwrap();
        note(&format!("{}'s backup is killed", self.clusters[at].0.port()));
        // A run that was killed while deleting would keep the next waiting for 20 s.
        fs::remove_dir_all(self.backup.path().join("backup/locks")).ok();
    }

    /// A backup knows no longer window than it has seen, so one comes first. `sql` runs after that.
    fn shorten_window(&mut self, at: usize, name: &str, sql: &str) {
        if self.back_up(at, &[]).0 && run(&self.clusters[at].0, &["retention", name, "1s"]).0 {
            if !sql.is_empty() {
                shell(&self.clusters[at].0, name, sql);
            }
            self.write(at, name);
            sleep(Duration::from_millis(1100));
            run(&self.clusters[at].0, &["gc", name]);
            self.back_up(at, &[]);
            self.clusters[at].0.command(&["retention", name, "30d"]);
        }
    }

    fn add_cluster(&mut self) {
        if self.clusters.len() == MOST_CLUSTERS {
            self.clusters.remove(self.rng.usize(..MOST_CLUSTERS));
        }
        let (new, backup) = (self.serve(), text(self.backup.path()));
        if let Some(history) = self.rng.choice(offered(&run(&new, &["recover", "--from", backup]).1)) {
            run(&new, &["recover", "--from", backup, "--history", &history]);
        }
        self.clusters.push((new, Vec::new()));
    }

    fn damage(&mut self, pack: &Path) {
        note(&format!("{} is damaged", pack.display()));
        match self.rng.u32(..4) {
            0 => fs::remove_file(pack).unwrap(),
            1 => fs::File::options().write(true).open(pack).unwrap().set_len(20).unwrap(),
            _ => flip_at(pack, |length| self.rng.usize(..length)),
        }
    }

    /// The cluster then comes back from what is left, with the backup's help or without.
    fn damage_pack_store(&mut self, at: usize) {
        self.clusters[at].0.stop();
        if let Some(pack) = self.rng.choice(packs_in(&packs_of(&self.clusters[at].0))) {
            self.damage(&pack);
        }
        let (pagefold, backup) = (&mut self.clusters[at].0, text(self.backup.path()));
        pagefold.start();
        if !(self.rng.bool() && run(pagefold, &["recover", "--from", backup, "--verify"]).0) {
            lose_commit_store(pagefold);
            run(pagefold, &["recover"]);
        }
    }

    /// `--verify` must mend it or name it. The only copy of a pack cannot be mended, and is put back by hand.
    fn damage_backup(&mut self, at: usize) {
        if !self.back_up(at, &[]).0 {
            return;
        }
        let Some(pack) = self.rng.choice(packs_in(self.backup.path())) else { return };
        let sound = fs::read(&pack).unwrap();
        self.damage(&pack);
        let (_, printed) = self.back_up(at, &["--verify"]);
        if fs::read(&pack).ok().as_ref() != Some(&sound)
            && printed.contains(text(pack.strip_prefix(self.backup.path()).unwrap()))
        {
            fs::create_dir_all(pack.parent().unwrap()).unwrap();
            fs::write(&pack, sound).unwrap();
            self.back_up(at, &["--verify"]);
        }
    }

    fn check(&mut self, new: &Pagefold) {
        self.clusters.clear();
        let recover = |more: &[&str]| {
            let printed = run(new, &[&["recover", "--from", text(self.backup.path())], more].concat()).1;
            names(new, &["--dropped"]).iter().for_each(|name| _ = new.command(&["undrop", name]));
            printed
        };
        // What comes back with no question asked hides nothing.
        let printed = recover(&[]);
        let mut histories = offered(&printed);
        let awaits_choice = |name: &String| {
            printed
                .lines()
                .any(|it| it.contains(&format!("{name} is not recovered")) && !offered(it).is_empty())
                && try_shell(new, name, "SELECT 1 FROM ledger").is_err_and(|it| it.contains("was lost"))
        };
        for name in names(new, &[]).into_iter().filter(|it| !awaits_choice(it)) {
            let lacking = self.backed_up.get(&name).map(|it| it - &tokens(new, &name));
            assert_eq!(lacking.unwrap_or_default(), BTreeSet::new(), "{name} lacks rows");
            assert!(
                !self.held.contains(&name) || new.command(&["hold", &name]).contains("is held"),
                "{name} is not held"
            );
        }
        histories.iter().for_each(|history| _ = recover(&["--history", history]));

        let (all, mut checked) = (names(new, &[]), 0);
        for (name, tokens) in &self.backed_up {
            for token in tokens {
                let Saved { version, time, rows } = &self.commits[*token];
                let has_it = |copy: &String| {
                    let past = connect(&format!("{}&at={time}", new.uri(copy))).ok()?;
                    let sql = "SELECT sum(token * token), sum(length(hex(filling))) FROM ledger";
                    let found: i64 = past.query_row(sql, [], |row| row.get(0)).ok()?;
                    (found == *rows && past.version().to_string() == *version).then_some(())
                };
                let mut copies = all.iter().filter(|copy| copy.starts_with(name));
                assert!(
                    copies.find_map(has_it).is_some(),
                    "{name} has lost commit {token}, version {version}"
                );
                checked += 1;
            }
        }
        histories.dedup();
        note(&format!("checked {checked} commits, with {} histories to choose from", histories.len()));
    }
}
