//! A reader of the past, which holds what it reads to what was there when that was the present.
//!
//! It is a process of its own with next to no cache, so that its pages come from the servers both times.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use jiff::Timestamp;
use rusqlite::ErrorCode;
use rusqlite::types::Value;

use crate::Job;
use crate::db::Db;
use crate::incidents::Incident;
use crate::scenario::{Begin, Stop};
use crate::tally::Tally;
use crate::traffic::seconds_since;

/// It goes back by at most this part of the window, and of the run.
const REACH: f64 = 0.5;
/// One snapshot in so many is kept open, and is read only when it is this many windows old.
const HELD_ONE_IN: u32 = 8;
const HELD_FOR: f64 = 1.5;
const ROWS: usize = 20;

/// Some rows of one version.
struct Sighting {
    database: usize,
    version: String,
    time: Timestamp,
    seen: Instant,
    /// Where in each table they are, from 0 to 1.
    place: f64,
    rows: Vec<Vec<Value>>,
    held: Option<Db>,
}

/// Runs until the job ends, with `pause` between its looks at the present.
pub(crate) fn read(job: &Job, pause: Duration, start: Instant) -> Tally {
    let (mut tally, mut due, end) = (Tally::default(), BTreeMap::new(), start + job.duration);
    let fail = |tally: &mut Tally, database, began: Instant, error: anyhow::Error| {
        let words = format!("reading the past: {error:#}");
        tally.incidents.note_error(Incident::new(database, seconds_since(start), began.elapsed(), words));
        tally.past_failures += 1;
    };
    while Instant::now() < end {
        sleep(pause.mul_f64(2.0 * fastrand::f64()).min(end - Instant::now()));
        let (database, began) = (job.draw_database(), Instant::now());
        match Sighting::of_present(job, database) {
            Ok((age, sighting)) => drop(due.insert(began + age, sighting)),
            Err(error) => fail(&mut tally, database, began, error),
        }
        while let Some(entry) = due.first_entry().filter(|it| (*it.key()..end).contains(&Instant::now())) {
            let (sighting, began) = (entry.remove(), Instant::now());
            match sighting.check(job) {
                Ok(None) => tally.past_reads += 1,
                Ok(Some(what)) => tally.violation(format!(
                    "database {}, version {}: {what}",
                    sighting.database, sighting.version
                )),
                Err(error) => fail(&mut tally, sighting.database, began, error),
            }
        }
    }
    tally
}

impl Sighting {
    /// It comes with the age at which to check it.
    fn of_present(job: &Job, database: usize) -> anyhow::Result<(Duration, Self)> {
        let (seen, place, db) = (Instant::now(), fastrand::f64(), job.open(database)?);
        let rows = some_rows(&db, place).with_context(|| db.last_failure().unwrap_or_default())?;
        let [version, time] =
            ["pagefold_version", "pagefold_time"].map(|it| db.pragma(it).context("it needs Pagefold"));
        let mut this =
            Self { database, version: version?, time: time?.parse()?, seen, place, rows, held: None };
        let Some(window) = job.retention.filter(|it| *it < job.duration && fastrand::u32(..HELD_ONE_IN) == 0)
        else {
            let window = job.retention.unwrap_or(Duration::MAX).min(job.duration);
            return Ok((window.mul_f64(REACH * fastrand::f64()), this));
        };
        this.held = Some(job.open_with(database, &format!("&version={}", this.version))?);
        Ok((window.mul_f64(HELD_FOR), this))
    }

    /// Reads the rows again, and says what is wrong.
    fn check(&self, job: &Job) -> anyhow::Result<Option<String>> {
        let window = job.retention.unwrap_or(job.duration);
        let reopened = match &self.held {
            Some(_) => None,
            None if self.seen.elapsed() > window => {
                anyhow::bail!("the reader was held up until the version had expired")
            }
            // The last commit of a quiet database may be older than the window.
            None if self.time + window.mul_f64(REACH) > Timestamp::now() && fastrand::bool() => {
                Some(job.open_with(self.database, &format!("&at={:.6}", self.time))?)
            }
            None => Some(job.open_with(self.database, &format!("&version={}", self.version))?),
        };
        let db = self.held.as_ref().or(reopened.as_ref()).expect("one of them is open");
        let is_corrupt =
            |error: &rusqlite::Error| error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt);
        Ok(match (some_rows(db, self.place), db.pragma("pagefold_version").unwrap_or_default()) {
            (Err(Stop::Sqlite(error)), _) if is_corrupt(&error) => Some(error.to_string()),
            (Err(error), _) => return Err(error).context(db.last_failure().unwrap_or_default()),
            (_, version) if version != self.version => Some(format!("its time has opened version {version}")),
            (Ok(rows), _) => (rows != self.rows).then(|| "its rows have changed".into()),
        })
    }
}

/// The first rows of each table, and if it has rowids, those at one place and the last, which most commits change.
fn some_rows(db: &Db, place: f64) -> Result<Vec<Vec<Value>>, Stop> {
    const TABLES: &str =
        "SELECT name, wr FROM pragma_table_list WHERE schema = 'main' AND type = 'table' ORDER BY name";
    db.begin(Begin::Read)?;
    let mut rows = Vec::new();
    for table in db.all(TABLES, [])? {
        let name = format!("\"{}\"", table.text(0).replace('"', "\"\""));
        let middle = format!("WHERE rowid >= {place} * (SELECT max(rowid) FROM {name})");
        for part in ["", &middle, "ORDER BY rowid DESC"].iter().take(if table.int(1) == 0 { 3 } else { 1 }) {
            rows.extend(
                db.all(&format!("SELECT * FROM {name} {part} LIMIT {ROWS}"), [])?
                    .into_iter()
                    .map(|row| row.0),
            );
        }
    }
    db.commit().map(|()| rows)
}
