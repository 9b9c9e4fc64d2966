//! How commands show their answers and their progress.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use pagefold_client::{Attested, Gap, Outcome};
use pagefold_format::Version;
use pagefold_format::words::is_printable;
pub use pagefold_format::words::{duration, printable, time};
use pagefold_inspect::action_log::Entry;
use pagefold_recovery::Progress;
use serde_json::{Value, json};

/// The field that says that a subject and a note came in through a recovery. It is left out if they did not.
const RECOVERED: &str = "recovered";

/// Nobody reads standard output any more.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub struct Closed;

/// Prints a line, with nothing in it that a terminal would obey. If the reader has gone, the command goes on, so that
/// its work is finished and its status is true.
pub fn print(text: impl Display) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{}", printable(&text.to_string())).map_err(failed) {
        Err(error) if error.is::<Closed>() && !STOPS_WHEN_CLOSED.load(Relaxed) => Ok(()),
        printed => printed,
    }
}

/// Standard output for much text. Like [`print`], it lets the command go on if the reader has gone.
pub struct Stream(pub io::StdoutLock<'static>);

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unless_closed(self.0.write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unless_closed(self.0.flush(), ())
    }
}

fn unless_closed<T>(written: io::Result<T>, otherwise: T) -> io::Result<T> {
    written
        .or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(otherwise) } else { Err(error) })
}

static STOPS_WHEN_CLOSED: AtomicBool = AtomicBool::new(false);

/// For a command whose only work is to print, perhaps without end.
pub fn stop_when_closed() {
    STOPS_WHEN_CLOSED.store(true, Relaxed);
}

/// The same on standard error. An error's words may come from a database, a backup or a server.
pub fn complain(text: impl Display) {
    _ = writeln!(io::stderr(), "pagefold: {}", printable(&format!("{text:#}")));
}

/// The error for a write to standard output.
pub fn failed(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => Closed.into(),
        _ => error.into(),
    }
}

/// Text from a database, with nothing left in it that a terminal would obey or that could pass for another line.
pub fn harmless(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    text.chars().for_each(|c| if is_printable(c) { safe.push(c) } else { safe.extend(c.escape_default()) });
    safe
}

// A table for people, or JSON for programs. Both show the same fields under the same names.
#[derive(clap::Args)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    /// Shows objects that have the same fields, one in each row.
    pub fn rows(&self, rows: Vec<Value>) -> anyhow::Result<()> {
        if self.json {
            return print(Value::Array(rows));
        }
        let Some(first) = rows.first() else { return Ok(()) };
        let header = fields(first).map(|(name, _)| name.replace('_', " ").to_uppercase()).collect();
        let body = rows.iter().map(|row| fields(row).map(|(name, _)| cell(row, name)).collect());
        print(table([header].into_iter().chain(body)))
    }

    /// Shows one object, with a field in each row.
    pub fn record(&self, record: Value) -> anyhow::Result<()> {
        if self.json {
            return print(record);
        }
        print(table(fields(&record).map(|(name, _)| vec![name.replace('_', " "), cell(&record, name)])))
    }
}

/// A table has no column for the mark of a recovery, and shows it beside the subject.
fn fields(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten().filter(|(name, _)| *name != RECOVERED)
}

fn cell(object: &Value, name: &str) -> String {
    let value = &object[name];
    let text = match (value, value.as_u64()) {
        (_, Some(bytes)) if ["size", "stored"].contains(&name) || name.starts_with("bytes_") => size(bytes),
        (Value::String(text), _) => text.clone(),
        (Value::Null, _) => "-".into(),
        _ => value.to_string(),
    };
    if name == "subject" && object[RECOVERED] == true { format!("{text} ({RECOVERED})") } else { text }
}

/// Every object that has a subject goes through this.
pub fn marked(mut object: Value, is_recovered: bool) -> Value {
    if is_recovered {
        object[RECOVERED] = true.into();
    }
    object
}

/// Aligned columns with no lines between them.
pub fn table(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    let rows = rows.into_iter().map(|row| row.iter().map(|cell| harmless(cell)).collect::<Vec<_>>());
    table.load_style(presets::NOTHING).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

pub fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

pub fn commit(commit: &Attested, last_recovered: Version) -> Value {
    let Attested { entry, author, .. } = commit;
    let object = json!({
        "version": entry.version,
        "time": time(entry.time),
        "subject": author.subject,
        "note": author.note,
        "pages_changed": entry.pages,
        "size": entry.shape.file_size(),
        "checksum": entry.checksum.to_string(),
        "digest": commit.digest().map(|digest| digest.to_string()),
    });
    marked(object, entry.version <= last_recovered && entry.version > Version(0))
}

/// A line of the log. The first commit after a lost interval says so.
pub fn commit_after(gaps: &[Gap], attested: &Attested, last_recovered: Version) -> Value {
    let mut row = commit(attested, last_recovered);
    if let Some(gap) = gaps.iter().find(|gap| gap.resumes == attested.entry.version) {
        row["lost"] = lost(gap);
    }
    row
}

pub fn lost(gap: &Gap) -> Value {
    json!({"after_version": gap.after, "from": time(gap.through), "to": time(gap.resumed)})
}

pub fn action(&Entry { action, is_recovered }: &Entry) -> Value {
    let object = json!({
        "time": time(action.time),
        "subject": action.subject,
        "database": action.database,
        "action": action.verb,
        "detail": action.detail,
        "outcome": match &action.outcome {
            Outcome::Requested => "requested".into(),
            Outcome::Done => "done".into(),
            Outcome::Refused(why) => format!("refused: {why}"),
        },
    });
    marked(object, is_recovered)
}

/// A bar that counts bytes. It shows only on a terminal, and vanishes when it is dropped.
pub fn progress(doing: &'static str, bytes: u64) -> ProgressBar {
    let template = "{msg} {bar:40} {decimal_bytes}/{decimal_total_bytes}, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(bytes).with_style(style).with_message(doing)
}

/// The same, counting databases.
pub fn database_progress(count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} databases, {eta} left");
    ProgressBar::new(count as u64).with_style(style.expect("the template is valid"))
}

/// The same, for work of unknown length.
pub fn spinner(doing: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(doing);
    spinner.enable_steady_tick(Duration::from_millis(100));
    spinner
}

/// Shows how a backup or a recovery is getting on: in a bar on a terminal, and otherwise in a line now and then.
pub async fn showing<T>(doing: &'static str, progress: &Progress, work: impl Future<Output = T>) -> T {
    const TICK: Duration = Duration::from_millis(200);
    const TICKS_BETWEEN_LINES: u64 = 25;
    let bar = ProgressBar::new_spinner();
    let show = async {
        for tick in 1.. {
            tokio::time::sleep(TICK).await;
            while progress.is_waiting() {
                bar.finish_and_clear();
                bar.reset();
                tokio::time::sleep(TICK).await;
            }
            let (done, all) = progress.databases();
            let line = format!("{doing}: {done} of {all} databases, {} copied", size(progress.copied()));
            if !bar.is_hidden() {
                bar.set_message(line);
            } else if tick % TICKS_BETWEEN_LINES == 0 {
                eprintln!("{line}");
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        () = show => unreachable!("the ticks never end"),
    }
}

/// Says what an operator should know of a command that has not failed for it.
pub fn warn(warnings: &[String]) {
    warnings.iter().for_each(|warning| complain(harmless(warning)));
}

/// The items of an indented list.
pub fn lines(items: &[String]) -> String {
    items.iter().map(|item| harmless(item)).collect::<Vec<_>>().join("\n  ")
}

pub fn databases(count: usize) -> String {
    format!("{count} database{}", if count == 1 { "" } else { "s" })
}
