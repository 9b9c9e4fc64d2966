mod bookings;

use std::io::{BufRead, BufReader, IsTerminal, stdin};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use rusqlite::Connection;
use rustix::process::{Pid, Signal, kill_process};

use crate::daemon;
use crate::output::print;

const DATABASE: &str = "shop";
const WRITERS: usize = 16;
const WRITING_LASTS: Duration = Duration::from_secs(3);
const OFFER_LASTS: Duration = Duration::from_secs(15);

/// Start a server, run concurrent writers on stock SQLite, and read the past
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let server =
        Service::start(|it| it.args(["serve", "--listen=127.0.0.1:0", "--data"]).arg(folder.path()))?;
    print(format!("1. A server is running at {}, with its data in a temporary folder.\n", server.url))?;

    pagefold_sqlite::register()?;
    let uri = format!("file:{DATABASE}?vfs=pagefold");
    let open = |uri: &str| Connection::open(format!("{uri}&url={}", server.url));
    let db = open(&uri)?;
    bookings::create(&db)?;
    print(format!("2. Stock SQLite opened {uri}, and made {} slots in it.\n", bookings::SLOTS))?;

    print(format!("3. {WRITERS} connections book seats in it, all at once."))?;
    let writers = (0..WRITERS).map(|_| open(&uri)).collect::<Result<_, _>>()?;
    let tally = bookings::make(writers, WRITING_LASTS)?;
    bookings::check(&db, &tally)?;
    print(format!(
        "   {:.0} durable commits a second, and {} had to be run again.\n   \
         integrity_check passes, and every slot and acknowledged booking adds up.\n",
        tally.saved as f64 / WRITING_LASTS.as_secs_f64(),
        tally.repeated,
    ))?;

    let booked = count_bookings(&db)?;
    let time: String = db.query_row("PRAGMA pagefold_time", [], |row| row.get(0))?;
    db.execute_batch("PRAGMA pagefold_note = 'tidying up'; DELETE FROM bookings")?;
    print(format!("4. Someone forgets a WHERE. Of {booked} bookings, {} are left.\n", count_bookings(&db)?))?;

    let past = format!("{uri}&at={time}");
    let found = count_bookings(&open(&past)?)?;
    ensure!(found == booked, "the past has {found} bookings, where it had {booked}");
    print(format!("5. The past is still there. {past} has all {found}.\n"))?;
    offer_console(&server.url)?;
    print("To keep a database of your own, run `pagefold serve`. The README goes on from there.")
}

/// Without a terminal, or an answer, the demonstration ends by itself.
fn offer_console(url: &str) -> anyhow::Result<()> {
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
    let console = Service::start(|it| it.args(["console", "--listen=127.0.0.1:0"]).env("PAGEFOLD_URL", url))?;
    print(format!(
        "   Open {}#db={DATABASE}&view=commits, and press Enter here when you are done.",
        console.url
    ))?;
    _ = lines.recv();
    Ok(())
}

/// Another command of this program, which prints its URL when it is ready. It stops when this is dropped.
struct Service {
    child: Child,
    url: String,
}

impl Service {
    fn start(describe: impl FnOnce(&mut Command) -> &mut Command) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.env(daemon::STOP_WITH_PARENT, std::process::id().to_string()).env("PAGEFOLD_LOG", "warn");
        let child = describe(&mut command).stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        let (mut service, mut line) = (Self { child, url: String::new() }, String::new());
        BufReader::new(service.child.stdout.take().expect("it was piped")).read_line(&mut line)?;
        let (_, url) =
            line.trim().split_once("_URL=").context("it did not start; the lines above say why")?;
        service.url = url.into();
        Ok(service)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        _ = self.child.wait();
    }
}

fn count_bookings(db: &Connection) -> rusqlite::Result<i64> {
    db.query_row("SELECT count(*) FROM bookings", [], |row| row.get(0))
}
