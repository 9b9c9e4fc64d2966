//! Whether a SQLite file is damaged, as far as can be told without its application.
//!
//! The pages, the trees and the plain tables are the same for every SQLite, so a fault there is damage. The rest depends on the
//! application's own release, functions, collations and tokenizers, so what is found there is only a doubt.

mod scans;

use std::path::Path;

use anyhow::{Context, bail, ensure};
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use crate::{computed, library};

pub const DAMAGED: &str = "it is damaged; restore it from a backup, or try sqlite3's .recover";

/// How `integrity_check` begins what it finds in pages and trees. That comes before anything else.
const OF_STRUCTURE: &str = "*** in database";

/// A table that could not be shown to be sound.
pub struct Doubt {
    pub table: String,
    pub why: String,
    /// It could be checked, and no SQLite here finds it sound.
    pub seems_damaged: bool,
}

/// Fails if the file is damaged for any SQLite.
pub fn check(path: &Path) -> anyhow::Result<Vec<Doubt>> {
    let db = open(path)?;
    if scans::is_sound(&db, path) == Ok(true)
        || finding(&db, "integrity_check(1)").is_ok_and(|it| it.is_none())
    {
        return Ok(Vec::new());
    }
    check_structure(path)?;
    let mut tables = db.prepare("SELECT name, NOT rootpage FROM sqlite_schema WHERE type = 'table'")?;
    let mut doubts = Vec::new();
    for table in tables.query_map([], |row| Ok((row.get::<_, String>(0)?, row.get::<_, bool>(1)?)))? {
        let (table, is_virtual) = table.map_err(explain)?;
        let (why, is_certain) = match finding(&db, &check_of(&table)) {
            Ok(None) => continue,
            _ if is_virtual && is_sound_with_short_reals(path, &table) => continue,
            Ok(Some(finding)) => (finding, true),
            Err(error) if is_locked(&error) => return Err(explain(error)),
            Err(error) => (error.to_string(), !lacks_code(&error)),
        };
        if is_certain && !is_virtual && !db.prepare(&computed::query(&table))?.exists([])? {
            bail!("{DAMAGED}: {why}");
        }
        // The application may fill a full-text index of another table as it likes.
        let may_lag = why.contains("FTS4") && !db.table_exists(None, &*format!("{table}_content"))?;
        let seems_damaged = is_certain
            && !(may_lag || why.starts_with("unable to validate"))
            && (is_virtual || !is_sound_for_system(path, &table));
        doubts.push(Doubt { table, why, seems_damaged });
    }
    Ok(doubts)
}

/// A full-text index has the words of each value's text, and for a `REAL` that depends on the release.
fn is_sound_with_short_reals(path: &Path, table: &str) -> bool {
    open(path).inspect(library::use_short_reals).and_then(|db| finding(&db, &check_of(table))) == Ok(None)
}

/// The system's SQLite may be the application's. One before 3.44 checks no virtual table.
fn is_sound_for_system(path: &Path, table: &str) -> bool {
    let verdict = || {
        let escaped =
            String::from_iter(path.as_os_str().as_encoded_bytes().iter().map(|it| format!("%{it:02x}")));
        let library = library::Library::choose(None)?;
        let db = library.open(&format!("file:{escaped}?mode=ro&vfs=unix"))?;
        db.execute("PRAGMA ignore_check_constraints = ON")?;
        anyhow::Ok(db.text(&format!("PRAGMA {}", check_of(table)))?)
    };
    verdict().is_ok_and(|it| it == "ok")
}

fn open(path: &Path) -> rusqlite::Result<Connection> {
    let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    db.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    Ok(db)
}

fn is_locked(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy)
}

fn explain(error: rusqlite::Error) -> anyhow::Error {
    let why = if is_locked(&error) { "another program has it locked; stop that first" } else { DAMAGED };
    anyhow::Error::from(error).context(why)
}

fn check_of(table: &str) -> String {
    format!("integrity_check('{}')", table.replace('\'', "''"))
}

/// The first thing that a check finds.
fn finding(db: &Connection, pragma: &str) -> rusqlite::Result<Option<String>> {
    let verdict: String = db.query_row(&format!("PRAGMA {pragma}"), [], |row| row.get(0))?;
    Ok((verdict != "ok").then(|| verdict.replace('\n', " ")))
}

/// Whether SQLite could not go on for lack of a function, a collation or a tokenizer.
fn lacks_code(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code().is_none_or(|code| code == ErrorCode::Unknown)
}

/// Checks pages and trees, which takes none of the application's code. But SQLite wants something under each of its names.
fn check_structure(path: &Path) -> anyhow::Result<()> {
    let db = open(path)?;
    library::drop_modules(&db);
    db.collation_needed(|db, name| db.create_collation(name, |a: &str, b: &str| a.cmp(b)))?;
    let mut stood_in = Vec::new();
    loop {
        let error = match finding(&db, "quick_check(1)") {
            Ok(Some(finding)) if finding.starts_with(OF_STRUCTURE) => bail!("{DAMAGED}: {finding}"),
            Ok(_) => return Ok(()),
            Err(error) if lacks_code(&error) => error.to_string(),
            Err(error) => return Err(explain(error)),
        };
        let function = error.strip_prefix("unknown function: ").and_then(|rest| rest.split_once("()"));
        let function = function.with_context(|| format!("its structure can't be checked: {error}"))?.0;
        ensure!(!stood_in.contains(&error), "its structure can't be checked: {error}");
        db.create_scalar_function(function, -1, FunctionFlags::SQLITE_DETERMINISTIC, |_| Ok(0))?;
        stood_in.push(error);
    }
}
