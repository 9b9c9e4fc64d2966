use std::io::{BufRead, BufReader, IsTerminal, stdin};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_bench::{Driver, Job, Part, Record, SCENARIOS};
use rusqlite::Connection;

use super::bench::worker_command;
use crate::daemon;
use crate::output::print;
use crate::rig::{Layout, Rig, this_program};

const WRITERS: usize = 16;
const OFFER_LASTS: Duration = Duration::from_secs(15);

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
    db.execute_batch("PRAGMA pagefold_note = 'tidying up'; DELETE FROM bookings")?;
    print(format!("4. Someone forgets a WHERE. Of {booked} bookings, {} are left.\n", count_bookings(&db)?))?;

    let past = format!("{uri}&at={time}");
    let found = count_bookings(&open(&past)?)?;
    ensure!(found == booked, "the past has {found} bookings, where it had {booked}");
    print(format!("5. The past is still there. {past} has all {found}.\n"))?;
    offer_console(&rig.url, &job.database_name(0)?)?;
    print("To keep a database of your own, run `pagefold serve`. The README goes on from there.")
}

/// Without a terminal, or an answer, the demonstration ends by itself.
fn offer_console(url: &str, database: &str) -> anyhow::Result<()> {
    print("6. `pagefold console` shows all of this in a browser: what changed, when, and by whom.")?;
    if !stdin().is_terminal() {
        return print("");
    }
    let (typed, lines) = mpsc::channel();
    thread::spawn(move || stdin().lines().map_while(Result::ok).try_for_each(|line| typed.send(line)));
    print(format!("   Start it for this database? [Y/n, or wait {} s]", OFFER_LASTS.as_secs()))?;
    if !lines.recv_timeout(OFFER_LASTS).is_ok_and(|answer| !answer.trim().starts_with(['n', 'N'])) {
        return print("");
    }
    let mut command = this_program()?;
    command.args(["console", "--listen=127.0.0.1:0"]).env("PAGEFOLD_URL", url);
    command.env(daemon::STOP_WITH_PARENT, std::process::id().to_string());
    let mut console = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let mut line = String::new();
    BufReader::new(console.stdout.take().expect("it was piped")).read_line(&mut line)?;
    let address = line.trim().strip_prefix("CONSOLE_URL=").context("the console did not start")?;
    print(format!("   Open {address}#db={database}&view=commits, and press Enter here when you are done."))?;
    _ = lines.recv();
    console.kill()?;
    Ok(console.wait().map(drop)?)
}

fn count_bookings(db: &Connection) -> rusqlite::Result<i64> {
    db.query_row("SELECT count(*) FROM bookings", [], |row| row.get(0))
}
