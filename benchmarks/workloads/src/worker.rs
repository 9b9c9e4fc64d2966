//! A worker process, and the driver's handle on one. They exchange lines of JSON over pipes.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Instant, SystemTime};

use anyhow::{Context, anyhow};
use rusqlite::{Connection, OpenFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::db::Db;
use crate::draw::{Draw, Sizes, Writer};
use crate::scenario::Tables;
use crate::traffic::{Role, Traffic};
use crate::{Job, generated, postgres};

/// The exit status of a worker whose scenario made it die inside a transaction.
pub(crate) const DIED_ON_PURPOSE: i32 = 86;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Load a database unless it has tables already, and answer with its [`Survey`].
    Prepare(usize),
    /// Answer with a database's [`Sizes`].
    Sizes(usize),
    /// Answer with a database's [`Survey`] and the invariants that it breaks.
    Check(usize),
    /// Connect and say so; be told when counting starts; run; answer with a [`crate::tally::Tally`].
    Run { sizes: Vec<Sizes>, role: Role },
}

/// A database at rest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub balance: i64,
    pub file_bytes: i64,
    pub free_bytes: i64,
}

/// Serves a driver on standard input and output. The VFS must be registered already.
pub fn serve() -> anyhow::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let job: Job = receive(&mut input)?.context("this command is only for `pagefold bench` to run")?;
    while let Some(request) = receive(&mut input)? {
        match request {
            Request::Prepare(number) => send(&mut output, &prepare(&job, number)?)?,
            Request::Sizes(number) => send(&mut output, &sizes(&job, number)?)?,
            Request::Check(number) => send(&mut output, &check(&job, number)?)?,
            Request::Run { sizes, role } => {
                let traffic = Traffic::connect(&job, &sizes, role)?;
                send(&mut output, &())?;
                let start = receive(&mut input)?.context("the driver has gone")?;
                send(&mut output, &traffic.run(instant_of(start))?)?;
            }
        }
    }
    Ok(())
}

fn prepare(job: &Job, number: usize) -> anyhow::Result<Survey> {
    let mut db = job.open_patiently(number)?;
    if db.is_empty()? {
        // Rows go into a private database first, whose pages are then copied as they are. That
        // leaves them as full as use would, and the history free of a million commits of loading.
        let source = match &job.from {
            Some(file) => Db::Sqlite(Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?),
            None => generate(job, number)?,
        };
        db.copy_from(source.sqlite()?, job.scenario()?.postgres)
            .with_context(|| format!("cannot load database {number}"))?;
    }
    survey(job, &db)
}

fn generate(job: &Job, number: usize) -> anyhow::Result<Db> {
    let db = Db::Sqlite(Connection::open("")?);
    db.script("PRAGMA page_size = 4096; PRAGMA cache_size = -262144; PRAGMA journal_mode = OFF; BEGIN")?;
    let mut draw = Draw::new(number as u64, generated::initial_sizes(&job.scenario), Writer::default());
    (job.scenario()?.data.load)(&db, &mut draw, job.mb_of(number), job.keys)?;
    db.commit()?;
    Ok(db)
}

fn sizes(job: &Job, number: usize) -> anyhow::Result<Sizes> {
    let db = job.open_patiently(number)?;
    let query = match (&db, job.scenario()?.postgres) {
        (Db::Postgres(_), Some(Tables::Quayline)) => postgres::quayline::SIZES,
        _ => job.scenario()?.data.sizes,
    };
    Ok(db.one(query, [])?)
}

fn survey(job: &Job, db: &Db) -> anyhow::Result<Survey> {
    let [file_bytes, free_bytes] = db.size()?;
    Ok(Survey { balance: db.number(job.scenario()?.data.balance)?, file_bytes, free_bytes })
}

fn check(job: &Job, number: usize) -> anyhow::Result<(Survey, Vec<String>)> {
    let db = job.open_patiently(number)?;
    let mut broken = Vec::from_iter(match &db {
        Db::Sqlite(connection) => {
            db.script("PRAGMA cache_size = -262144; BEGIN")?;
            check_integrity(&db, connection)
        }
        Db::Postgres(session) => postgres::check_integrity(&mut session.borrow_mut()),
    });
    let rules = job.scenario()?.data.rules.iter();
    for (complaint, sql) in rules.filter(|(it, _)| !job.ids.may_have_gaps() || *it != crate::ids::GAPS) {
        match db.number(sql) {
            Ok(0) => {}
            Ok(count) => broken.push(format!("{complaint} ({count})")),
            Err(error) => broken.push(format!("could not learn whether {complaint}: {error}")),
        }
    }
    let survey = survey(job, &db).with_context(|| format!("cannot survey database {number} {broken:?}"))?;
    Ok((survey, broken))
}

/// What `integrity_check` complains of, in its own words.
///
/// It reports a page that it could not read as a row, like any other finding, and may go on to call sound pages
/// unused. Only the extension knows whether a read failed.
fn check_integrity(db: &Db, connection: &Connection) -> Option<String> {
    /// The first lines have the cause, and there can be a hundred.
    const MOST_LINES: usize = 5;
    let mut findings = String::new();
    let checked = connection.pragma_query(None, "integrity_check", |row| {
        findings.extend([row.get_ref(0)?.as_str()?, "\n"]);
        Ok(())
    });
    match checked {
        Ok(()) if findings == "ok\n" => return None,
        Ok(()) => {}
        Err(error) => findings += &error.to_string(),
    }
    let text = findings.lines().take(MOST_LINES).collect::<Vec<_>>().join("; ");
    Some(match db.last_failure() {
        Some(reason) => {
            format!("integrity_check could not read every page, because {reason}. It said: {text}")
        }
        None => format!("integrity_check found the file corrupt, and no read failed. It said: {text}"),
    })
}

/// Processes, and machines, agree on a moment by the wall clock, and then measure on their own.
pub(crate) fn instant_of(time: SystemTime) -> Instant {
    match time.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now() + ahead,
        Err(behind) => Instant::now() - behind.duration(),
    }
}

/// A running worker. It is killed when this is dropped.
pub(crate) struct Worker {
    pub child: Child,
    output: BufReader<ChildStdout>,
}

impl Worker {
    pub fn spawn(mut command: Command, job: &impl Serialize) -> anyhow::Result<Self> {
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = spawned.context("cannot start a worker; is `ulimit -n` or `ulimit -u` too low?")?;
        let output = BufReader::new(child.stdout.take().expect("it was piped"));
        let mut worker = Self { child, output };
        worker.tell(job)?;
        Ok(worker)
    }

    pub fn tell(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        send(self.child.stdin.as_mut().context("a worker has ended")?, message).context("a worker failed")
    }

    pub fn answer<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        match receive(&mut self.output)? {
            Some(answer) => Ok(answer),
            None => Err(anyhow!("a worker failed ({})", self.child.wait()?)),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) fn send(to: &mut impl Write, message: &impl Serialize) -> anyhow::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    to.write_all(&line)?;
    Ok(to.flush()?)
}

pub(crate) fn receive<T: DeserializeOwned>(from: &mut impl BufRead) -> anyhow::Result<Option<T>> {
    let line = from.lines().next().transpose()?;
    Ok(line.map(|line| serde_json::from_str(&line)).transpose()?)
}
