//! What a process does for one of the SQL databases: create it, work on it, or copy its versions at the end.

mod driver;
mod workload;

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, OpenFlags};

use super::attempt::{Attempt, Outcome};
use super::record::{Event, Record};
use crate::cluster::run;
use crate::pragma::pragma;
use crate::record::{Micros, Recorder, now};
use driver::Driver;
use workload::Workload;
pub use workload::{DATABASES, Database};

/// At how many versions, evenly spread, the tables are compared with the replay's and checked for integrity.
const CHECKPOINTS: u64 = 60;
/// A connection lasts for this many scripts on average. Each new one loads the schema in its first statement.
const SCRIPTS_PER_CONNECTION: u32 = 25;
/// Keeps the record small, and the cluster from being short of time.
const REST: Duration = Duration::from_millis(4);

/// One database, and the folder with its record.
pub struct Site {
    pub database: &'static Database,
    pub uri: String,
    pub folder: PathBuf,
}

impl Site {
    pub fn create(&self) -> Result<()> {
        fs::create_dir_all(&self.folder)?;
        fs::write(Record::ids_path(&self.folder, self.database.ids), self.database.exact_tables.join("\n"))?;
        let db = Connection::open(&self.uri)?;
        db.pragma_update(None, "page_size", self.database.page_size)?;
        db.pragma_update(None, "encoding", self.database.encoding)?;
        db.execute_batch(concat!("BEGIN;", include_str!("schema.sql"), "COMMIT"))?;
        self.copy(self.newest_version()?)
    }

    /// Is one client, until it is dismissed. Prints the start of each script that saved something.
    pub fn work(&self, client: u32, seed: u64, timeout: Micros, dismissed: impl Fn() -> bool) -> Result<()> {
        let mut rng = Rng::with_seed(seed ^ u64::from(client) << 32);
        let mut workload = Workload::new(self.database, client, rng.fork());
        let mut recorder = Recorder::create(&self.folder, &format!("client-{client}"))?;
        while !dismissed() {
            thread::sleep(REST);
            let Ok(db) = self.open("") else { continue };
            recorder.write(&Event::Connected { client, timeout })?;
            let mut driver = Driver::new(db, &mut recorder, rng.fork())?;
            loop {
                let start = now();
                if driver.play(workload.next_script())? {
                    println!("{start}");
                }
                let scripts = if driver.is_stuck() { 5 } else { SCRIPTS_PER_CONNECTION };
                if dismissed() || rng.u32(..scripts) == 0 {
                    break;
                }
                thread::sleep(REST);
            }
        }
        Ok(())
    }

    /// Copies the last version, the checkpoints, and each version that no client was told of making, with the one
    /// before it.
    pub fn survey(&self) -> Result<()> {
        let record = Record::load(&self.folder)?;
        let made = |attempt: Attempt| match attempt.outcome() {
            Outcome::Made(version) => Some(version),
            _ => None,
        };
        let acknowledged: HashSet<u64> = Attempt::all(&record).into_iter().filter_map(made).collect();
        let (first, last) = (*record.copies.keys().next().context("no first copy")?, self.newest_version()?);
        let unacknowledged = (first + 1..=last).filter(|version| !acknowledged.contains(version));
        let mut wanted: BTreeSet<u64> = unacknowledged.flat_map(|version| [version - 1, version]).collect();
        wanted.extend((1..=CHECKPOINTS).map(|step| first + last.saturating_sub(first) * step / CHECKPOINTS));
        wanted.remove(&first);
        wanted.into_iter().rev().try_for_each(|version| self.copy(version))
    }

    /// Without the create flag, a database that the cluster has lost is an error and not an empty one.
    fn open(&self, parameters: &str) -> rusqlite::Result<Connection> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_URI;
        Connection::open_with_flags(format!("{}{parameters}", self.uri), flags)
    }

    fn newest_version(&self) -> Result<u64> {
        Ok(pragma(&self.open("")?, "pagefold_version").context("the version is not known")?.parse()?)
    }

    fn copy(&self, version: u64) -> Result<()> {
        let (source, unfinished) =
            (self.open(&format!("&version={version}"))?, self.folder.join("unfinished"));
        let mut copy = Connection::open(&unfinished)?;
        copy.execute_batch("PRAGMA synchronous = OFF")?;
        let step = Backup::new(&source, &mut copy)?.step(-1)?;
        ensure!(step == StepResult::Done, "copying version {version} gave {step:?}");
        drop(copy);
        // Free pages are zeros, and can be most of the file.
        run(Command::new("cp")
            .arg("--sparse=always")
            .arg(&unfinished)
            .arg(Record::copy_path(&self.folder, version)))?;
        Ok(fs::remove_file(unfinished)?)
    }
}
