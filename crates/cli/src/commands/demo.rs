use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_bench::{Driver, Job, Part, Record, SCENARIOS};
use rusqlite::Connection;

use super::bench::worker_command;
use crate::output::print;
use crate::rig::{Layout, Rig};

const WRITERS: usize = 16;

/// Start a server, run concurrent writers on stock SQLite, and read the past
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let rig = Rig::start(crate::rig::this_program()?, Layout::Server, folder.path(), None)?;
    print(format!("1. A server is running at {}, with its data in a temporary folder.\n", rig.url))?;

    let job = Job {
        mb: 20.0,
        processes: WRITERS,
        warmup: Duration::from_secs(1),
        duration: Duration::from_secs(3),
        ..Job::new(&SCENARIOS[0])
    };
    let driver = Driver { worker: &|| worker_command(Some(&rig.url), None), servers: Vec::new() };
    let mut record = Record::new(job.clone());
    driver.load(&mut record, Part::ALL)?;
    pagefold_sqlite::register()?;
    let uri = format!("file:{}?vfs=pagefold", job.database_name(0)?);
    let open = |uri: &str| Connection::open(format!("{uri}&url={}", rig.url));
    let db = open(&uri)?;
    let loaded = count_bookings(&db)?;
    print(format!("2. Stock SQLite opened {uri}, which has {loaded} bookings.\n"))?;

    print(format!("3. {WRITERS} processes book, pay, edit and cancel in it, all at once."))?;
    driver.run(&mut record, None)?;
    driver.check(&mut record, Part::ALL)?;
    let report = record.reports()?.pop().context("there was no run")?;
    ensure!(report.violations == 0, "the check failed: {}", report.complaints.join("; "));
    print(format!(
        "   {:.0} durable commits a second; {:.1}% of attempts were retried; 99% took under {:.1} ms.\n   \
         integrity_check passes, and every slot, payment and acknowledged booking adds up.\n",
        report.write_goodput,
        report.abort_rate * 100.0,
        report.write_p99_ms,
    ))?;

    let booked = count_bookings(&db)?;
    let time: String = db.query_row("PRAGMA pagefold_time", [], |row| row.get(0))?;
    db.execute("DELETE FROM bookings", [])?;
    print(format!("4. Someone forgets a WHERE. Of {booked} bookings, {} are left.\n", count_bookings(&db)?))?;

    let past = format!("{uri}&at={time}");
    let found = count_bookings(&open(&past)?)?;
    ensure!(found == booked, "the past has {found} bookings, where it had {booked}");
    print(format!("5. The past is still there. {past} has all {found}.\n"))?;
    print("To keep a database of your own, run `pagefold serve`. The README goes on from there.")
}

fn count_bookings(db: &Connection) -> rusqlite::Result<i64> {
    db.query_row("SELECT count(*) FROM bookings", [], |row| row.get(0))
}
