use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Seek, Write};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use pagefold_client::{Admin, At, Error, Name};
use pagefold_format::search::Datum;
use pagefold_format::words;
use pagefold_inspect::value;
use tempfile::SpooledTempFile;

use crate::options::{self, admin, parse_moment};
use crate::output::{self, printable};
use crate::pattern::Pattern;
use crate::{read_only, survey};

/// More of one database's rows than this wait in a temporary file.
const SPOOL_BYTES: usize = 1 << 20;
/// So many rows of a table are aligned with each other.
const ROWS_IN_A_BLOCK: usize = 10_000;
/// A server whose clock is behind takes the present for the future. It is asked again for so long.
const CLOCK_SKEW: Duration = Duration::from_secs(3);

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
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true)]
    at: Option<At>,
    /// Print CSV, with a header
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print a JSON list of objects
    #[arg(long)]
    json: bool,
    /// How many databases to read at once
    #[arg(long, default_value_t = survey::JOBS, value_parser = clap::value_parser!(u8).range(1..))]
    jobs: u8,
}

/// One database's rows. Each is a line of JSON: the finished object, or else a list of its cells as text.
struct Answer {
    columns: Vec<String>,
    rows: SpooledTempFile,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    if args.sql == "-" {
        args.sql = io::read_to_string(io::stdin()).context("cannot read the statement")?;
    }
    let (admin, pattern) = (admin()?, &args.pattern);
    args.at = args.at.map(|at| if at == At::Latest { At::Time(options::now()) } else { at });
    let mut listings = pattern.list(&admin)?;
    ensure!(!listings.is_empty(), pattern.no_match());
    if let Some(At::Time(time)) = args.at {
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
    survey::run(&names, args.jobs, |name| ask(&admin, name, &args), take)?;
    printer.end().map_err(output::failed)?;
    for (why, failed) in &failures {
        let who = if failed.len() == names.len() { pattern.to_string() } else { failed.join(", ") };
        output::warn(&[format!("{who}: {why}")]);
    }
    let failed = failures.values().flatten().count();
    ensure!(failed == 0, "{failed} of {} failed", output::databases(names.len()));
    Ok(())
}

fn ask(admin: &Admin, name: &Name, args: &Args) -> anyhow::Result<Answer> {
    let db = read_only::open(name, args.at.map_or(Ok(At::Latest), |at| locate(admin, name, at))?)?;
    let mut statement = read_only::prepare(&db, &args.sql)?;
    let mut columns = vec!["database".to_owned()];
    for name in statement.column_names() {
        let mut choices = [name.into()].into_iter().chain((1..).map(|number| format!("{name}:{number}")));
        columns.extend(choices.find(|choice| !columns.contains(choice)));
    }
    let (mut rows, mut spool) =
        (statement.query([])?, BufWriter::new(tempfile::spooled_tempfile(SPOOL_BYTES)));
    // Its cause would only say the same again.
    while let Some(row) = rows.next().map_err(|error| anyhow!("{error}"))? {
        ensure!(
            row.as_ref().column_count() == columns.len() - 1,
            "its schema changed meanwhile; pass --at now"
        );
        let own = (1..columns.len()).map(|at| value::datum(row.get_ref_unwrap(at - 1)));
        let values = Vec::from_iter([Datum::Text(name.as_str().into())].into_iter().chain(own));
        let text = if args.csv { value::field } else { value::text };
        match args.json {
            true => serde_json::to_writer(
                &mut spool,
                &value::object(columns.iter().map(String::as_str), &values),
            )?,
            false => serde_json::to_writer(&mut spool, &Vec::from_iter(values.iter().map(text)))?,
        }
        spool.write_all(b"\n")?;
    }
    spool.rewind()?;
    Ok(Answer { columns, rows: spool.into_parts().0 })
}

fn locate(admin: &Admin, name: &Name, at: At) -> Result<At, Error> {
    let mut inspector = admin.inspect(name.as_str())?;
    loop {
        match (inspector.locate(at), at) {
            (Err(Error::NotFound(_)), At::Time(time))
                if Duration::from_micros(options::now().0.abs_diff(time.0)) < CLOCK_SKEW =>
            {
                std::thread::sleep(CLOCK_SKEW / 100)
            }
            (located, _) => return located.map(|snapshot| At::Version(snapshot.version)),
        }
    }
}

struct Printer<'a> {
    args: &'a Args,
    out: BufWriter<io::Stdout>,
    /// Those of the first answer.
    columns: Option<Vec<String>>,
    /// The rows that have yet to be printed as a table or as CSV.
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
        if self.columns.replace(columns.clone()).is_none() && !self.args.json {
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
        if !self.args.csv {
            return writeln!(self.out, "{}", output::table(self.block.drain(..)));
        }
        // A file gets each value as it is, and a terminal nothing that it would obey.
        let (mut csv, is_terminal) = (csv::Writer::from_writer(Vec::new()), io::stdout().is_terminal());
        let safe = |cell: String| if is_terminal { printable(&cell) } else { cell };
        self.block.drain(..).try_for_each(|row| csv.write_record(row.into_iter().map(safe)))?;
        self.out.write_all(&csv.into_inner().map_err(csv::IntoInnerError::into_error)?)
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
