use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use pagefold_client::{Admin, At, Error, Inspector, Name};
use pagefold_format::search::Datum;
use pagefold_format::{DatabaseId, Timestamp, Version, words};
use pagefold_inspect::value;
use rustix::process::Resource;
use serde::{Deserialize, Serialize};

use super::sql::process;
use crate::each::Done;
use crate::options::{admin, check_moment, parse_moment};
use crate::output::{self, printable};
use crate::pattern::Pattern;
use crate::present::{self, CLOCK_SKEW};
use crate::{read_only, survey};

/// What one database's rows may take in a temporary file, and how much more for each of its own bytes.
const LEAST_FILE_BYTES: u64 = 1 << 30;
const FILE_BYTES_FOR_EACH_BYTE: u64 = 32;
/// So many rows of a table are aligned with each other.
const ROWS_IN_A_BLOCK: usize = 10_000;
/// A follower is waited for until a time is this old.
const USUAL_LAG: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(30);

/// Run one SELECT on many databases, and print all of their rows
///
/// The first column is the database's name, and the databases come in that order. One that fails gives no row, and is named on
/// standard error. The others go on, and the command fails at the end.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// The statement, or - for standard input. It can't write
    sql: String,
    /// Read them all as they were at this instant: `now`, or a time such as 2027-01-04T09:00:00Z or -5m. Otherwise each is
    /// read as it is when its turn comes
    #[arg(long, value_name = "WHEN", value_parser = check_moment, allow_hyphen_values = true)]
    at: Option<String>,
    /// Print CSV, with a header
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print a JSON list of objects
    #[arg(long)]
    json: bool,
    /// How many databases to read at once
    #[arg(long, default_value_t = survey::JOBS, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
    // Lets a heavy query finish, a gain that was not measured. Off because one tenant's endless view once kept all rows
    // from being printed. Turn it on if a query hits the limits and you trust the databases' schemas.
    // See journal/bugs/one-tenant-hangs-query.md.
    /// Let each database take any time and space. Otherwise it has 15 s of CPU time and 1 GB, and more as it is larger
    #[arg(long)]
    no_limits: bool,
    /// This is the process for that database, and its job is on standard input
    #[arg(long, hide = true)]
    only: Option<Name>,
}

/// What the process of one database is told.
#[derive(Serialize, Deserialize)]
struct Job {
    sql: String,
    at: At,
    rows: PathBuf,
}

/// One database's rows, as CSV. Or each is a line of JSON: the finished object, or else a list of its cells as text.
struct Answer {
    columns: Vec<String>,
    rows: File,
}

/// The instant at which all are read.
struct Moment {
    at: At,
    /// Until then, a server whose clock is behind may take it for the future.
    settled: Instant,
    /// Versions that were acknowledged before it, whatever their dates.
    heads: BTreeMap<DatabaseId, Version>,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    if let Some(name) = &args.only {
        return process::serve(|job| read(name, &args, serde_json::from_str(job)?));
    }
    if args.sql == "-" {
        args.sql = io::read_to_string(io::stdin()).context("cannot read the statement")?;
    }
    let (admin, pattern) = (admin()?, &args.pattern);
    let moment = args.at.as_deref().map(|at| Moment::fix(&admin, pattern, parse_moment(at)?)).transpose()?;
    let mut listings = pattern.list(&admin)?;
    ensure!(!listings.is_empty(), pattern.no_match());
    if let Some(Moment { at: At::Time(time), .. }) = moment {
        listings.retain(|listing| listing.created <= time);
        ensure!(!listings.is_empty(), "no database that matches {pattern} existed at {}", words::time(time));
    }
    let names = Vec::from_iter(listings.into_iter().map(|listing| listing.name));
    let (mut printer, mut failures) = (Printer::new(&args), BTreeMap::<_, Vec<_>>::new());
    let take = |name: &Name, answer: anyhow::Result<Answer>| {
        match answer.and_then(|answer| printer.check(&answer).map(|()| answer)) {
            Ok(answer) => printer.add(answer).map_err(output::failed)?,
            Err(error) => failures.entry(format!("{error:#}")).or_default().push(name.to_string()),
        }
        Ok(())
    };
    survey::run(&names, args.jobs, |name| ask(&admin, name, &args.sql, moment.as_ref()), take)?;
    printer.end().map_err(output::failed)?;
    for (why, failed) in &failures {
        let who = if failed.len() == names.len() { pattern.to_string() } else { failed.join(", ") };
        output::warn(&[format!("{who}: {why}")]);
    }
    let failed = failures.values().flatten().count();
    ensure!(failed == 0, "{failed} of {} failed", output::databases(names.len()));
    Ok(())
}

fn ask(admin: &Admin, name: &Name, sql: &str, moment: Option<&Moment>) -> anyhow::Result<Answer> {
    let located = moment.map(|moment| moment.locate(admin, name)).transpose()?;
    let rows = tempfile::tempfile().context("cannot make a temporary file")?;
    let job = Job {
        sql: sql.into(),
        at: located.as_ref().map_or(At::Latest, |(_, version)| At::Version(*version)),
        rows: Path::new("/proc/self/fd").canonicalize()?.join(rows.as_raw_fd().to_string()),
    };
    let done = process::apply(name.as_str(), &serde_json::to_string(&job)?)?;
    Ok(Answer { columns: serde_json::from_str(&done.words)?, rows })
}

/// Writes one database's rows, and gives the columns as JSON. It has a process to itself, since a view may never end.
fn read(name: &Name, args: &Args, job: Job) -> anyhow::Result<Done> {
    if !args.no_limits {
        let bytes = process::limit(name.as_str(), &job.sql)?.saturating_mul(FILE_BYTES_FOR_EACH_BYTE);
        process::lower(Resource::Fsize, bytes.saturating_add(LEAST_FILE_BYTES))?;
    }
    // The columns' names must be of the same version as the rows.
    let db = read_only::open_with(name, job.at, "BEGIN; SELECT 1 FROM sqlite_schema WHERE rowid IS NULL")?;
    let mut statement = read_only::prepare(&db, &job.sql)?;
    let mut columns = vec!["database".to_owned()];
    for name in statement.column_names() {
        let mut choices = [name.into()].into_iter().chain((1..).map(|number| format!("{name}:{number}")));
        columns.extend(choices.find(|choice| !columns.contains(choice)));
    }
    let (mut rows, mut spool) = (statement.query([])?, BufWriter::new(File::create(job.rows)?));
    // Its cause would only say the same again.
    while let Some(row) = rows.next().map_err(|error| anyhow!("{error}"))? {
        let own = (1..columns.len()).map(|at| value::datum(row.get_ref_unwrap(at - 1)));
        let values = Vec::from_iter([Datum::Text(name.as_str().into())].into_iter().chain(own));
        if args.csv {
            spool.write_all(&value::csv_line(&values))?;
            continue;
        }
        match args.json {
            true => serde_json::to_writer(
                &mut spool,
                &value::object(columns.iter().map(String::as_str), &values),
            )?,
            false => serde_json::to_writer(&mut spool, &Vec::from_iter(values.iter().map(value::text)))?,
        }
        spool.write_all(b"\n")?;
    }
    spool.flush()?;
    Ok(serde_json::to_string(&columns)?.into())
}

impl Moment {
    fn fix(admin: &Admin, pattern: &Pattern, at: At) -> anyhow::Result<Self> {
        let listings = if at == At::Latest { pattern.list(admin)? } else { Vec::new() };
        let heads = present::heads(admin, &listings);
        let date = admin.present()?.date;
        let times = listings.iter().map(|it| it.created).chain(heads.iter().flatten().map(|it| it.time));
        let time = match at {
            At::Latest => times.filter(|time| present::may_have_come(*time, date)).fold(date, Timestamp::max),
            At::Time(time) => time,
            At::Version(_) => return Ok(Self { at, settled: Instant::now(), heads: BTreeMap::new() }),
        };
        if let Some(early) = listings.iter().find(|it| it.created > time) {
            bail!(
                "the servers' clocks disagree: {} is dated {}, which is yet to come",
                early.name,
                words::time(early.created)
            );
        }
        if pattern.name().is_none() {
            await_follower(admin, time)?;
        }
        let is_recent = present::may_have_come(time, date) && present::may_have_come(date, time);
        Ok(Self {
            at: At::Time(time),
            settled: Instant::now() + if is_recent { CLOCK_SKEW } else { Duration::ZERO },
            heads: listings.iter().zip(heads).filter_map(|(it, head)| Some((it.id, head?.version))).collect(),
        })
    }

    /// The version is kept for as long as the inspector is.
    fn locate(&self, admin: &Admin, name: &Name) -> Result<(Inspector, Version), Error> {
        let mut inspector = admin.inspect(name.as_str())?;
        let least = self.heads.get(&inspector.info().listing.id).copied().unwrap_or_default();
        loop {
            let is_settled = Instant::now() >= self.settled;
            match inspector.locate(self.at) {
                Err(Error::NotFound(_)) if !is_settled => thread::sleep(ASK_AGAIN),
                located => return Ok((inspector, located?.version.max(least))),
            }
        }
    }
}

/// Until a follower has reached a time, its list may lack databases that existed then.
fn await_follower(admin: &Admin, time: Timestamp) -> anyhow::Result<()> {
    loop {
        let present = admin.present()?;
        if present.copied_through.is_none_or(|through| through >= time) {
            return Ok(());
        }
        ensure!(
            Duration::from_micros(present.date.0.abs_diff(time.0)) < USUAL_LAG,
            "{} has not reached all of this follower yet, so it may lack some databases; name one in full, or wait",
            words::time(time)
        );
        thread::sleep(ASK_AGAIN);
    }
}

struct Printer<'a> {
    args: &'a Args,
    out: BufWriter<io::Stdout>,
    /// Those of the first answer.
    columns: Option<Vec<String>>,
    /// The rows that have yet to be printed as a table.
    block: Vec<Vec<String>>,
    has_printed: bool,
}

impl<'a> Printer<'a> {
    fn new(args: &'a Args) -> Self {
        Self { args, out: BufWriter::new(io::stdout()), columns: None, block: Vec::new(), has_printed: false }
    }

    /// Under one header, a value must not land in another's column.
    fn check(&self, Answer { columns, .. }: &Answer) -> anyhow::Result<()> {
        let first = self.columns.as_ref().filter(|_| !self.args.json).unwrap_or(columns);
        let [own, others] = [columns, first].map(|names| names[1..].join(", "));
        ensure!(
            first == columns,
            "its columns are {own}, and not {others}; name them in the statement, or pass --json"
        );
        Ok(())
    }

    fn add(&mut self, Answer { columns, rows }: Answer) -> io::Result<()> {
        let is_first = self.columns.replace(columns.clone()).is_none();
        if self.args.csv {
            let names = Vec::from_iter(columns.iter().map(|name| Datum::Text(name.as_str().into())));
            let header = if is_first { value::csv_line(&names) } else { Vec::new() };
            return self.print_csv(io::Read::chain(&header[..], BufReader::new(rows)));
        }
        if is_first && !self.args.json {
            self.block.push(columns);
        }
        for line in BufReader::new(rows).lines() {
            if self.args.json {
                let separator = if std::mem::replace(&mut self.has_printed, true) { ",\n" } else { "[" };
                write!(self.out, "{separator}{}", printable(&line?))?;
            } else {
                self.block.push(serde_json::from_str(&line?)?);
            }
            if self.block.len() == ROWS_IN_A_BLOCK {
                self.print_block()?;
            }
        }
        Ok(())
    }

    fn print_block(&mut self) -> io::Result<()> {
        writeln!(self.out, "{}", output::table(self.block.drain(..)))
    }

    /// A file gets each value as it is, and a terminal nothing that it would obey.
    fn print_csv(&mut self, mut csv: impl BufRead) -> io::Result<()> {
        if !io::stdout().is_terminal() {
            return io::copy(&mut csv, &mut self.out).map(drop);
        }
        csv.split(b'\n')
            .try_for_each(|line| writeln!(self.out, "{}", printable(&value::text(&Datum::Text(line?)))))
    }

    fn end(mut self) -> io::Result<()> {
        match self.args.json {
            true => writeln!(self.out, "{}", if self.has_printed { "]" } else { "[]" })?,
            false if self.block.is_empty() => {}
            false => self.print_block()?,
        }
        self.out.flush()
    }
}
