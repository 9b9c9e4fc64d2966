//! Lines and tables, with nothing in them that a terminal would obey.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use comfy_table::{Table, presets};
use pagefold_format::words::{is_printable, printable};
use serde_json::Value;

/// The field that says that a subject and a note came in through a recovery. It is left out if they did not.
pub const RECOVERED: &str = "recovered";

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
#[allow(missing_docs, reason = "clap would take it for the description of each command")]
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

/// A count of bytes, for people.
pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}
