mod process;
mod transactions;

use std::mem::take;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, anyhow, bail, ensure};
use pagefold_format::Label;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::ffi::SQLITE_IOERR_FSYNC;
use rusqlite::hooks::{AuthContext, Authorization};
use rusqlite::{Batch, Connection, ErrorCode, Statement};

use crate::each::{Each, UnknownOutcome};
use crate::options::admin;
use transactions::{Heard, Transactions};

/// How long one database's other writers are waited for.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

const TWO_SETTINGS: &str =
    "it writes both with foreign_keys on and with it off, which one transaction can't; split the file";
const UNWRITTEN: &str =
    "it has never been written, as after an interrupted import; if it is meant, name it in full";
const NOT_ALLOWED: &str = "ROLLBACK needs --no-transaction, and ATTACH a path that starts with / or ./";

/// Apply a file of SQL to many databases, and say how each went
///
/// Each database gets all of it or none, in one transaction under the exclusive lock. The file's own
/// BEGIN and COMMIT are left out, and it may set foreign_keys. Rows that it returns are not shown.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern as for SQLite's GLOB, such as 'tenants/*'
    pattern: String,
    /// The SQL, or - for standard input
    file: PathBuf,
    // Allows statements that can't run in a transaction. It has no gain in speed that was measured. Off
    // because a failure can leave the file half applied. Turn it on for `VACUUM` and the like. No journal
    // entry discusses it.
    /// Run the file as it is written, as VACUUM needs. Other writers may then come between its statements
    #[arg(long)]
    no_transaction: bool,
    // Lets a heavy migration finish, a gain that was not measured. Off because four databases with endless
    // triggers once stalled all the others. Turn it on if a migration hits the limits and you trust the
    // databases' schemas. See journal/bugs/endless-trigger-stalls-sql.md.
    /// Let each database take any time and memory. Otherwise it has 15 s of CPU time and 1 GB, and more as it is larger
    #[arg(long)]
    no_limits: bool,
    /// This is the process for that database, and the script is on standard input
    #[arg(long, hide = true)]
    only: Option<String>,
    #[command(flatten)]
    each: Each,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(name) = &args.only {
        return process::serve(|script| apply(&args, name, script));
    }
    let Args { pattern, file, each, .. } = args;
    let script =
        if file.as_os_str() == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(&file) };
    let script = script.with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(!script.contains('\0'), "{} has a NUL, at which SQLite would stop reading", file.display());
    let names = matching(&pattern)?;
    ensure!(!names.is_empty(), "no database matches {pattern}; `pagefold list` has their names");
    each.run(names.into_iter().map(|name| (name, ())).collect(), |name, ()| process::apply(name, &script))
}

fn apply(args: &Args, name: &str, script: &str) -> anyhow::Result<String> {
    if !args.no_limits {
        process::limit(name, script)?;
    }
    pagefold_sqlite::register()?;
    let note =
        Label::truncated(&format!("pagefold sql {}", args.file.file_name().unwrap_or_default().display()));
    let open = || open(name, &note);
    ensure!(name == args.pattern || version(&open()?)? != "0", UNWRITTEN);
    let db = match args.no_transaction {
        true => apply_as_written(open()?, script).context("what it had committed before is kept")?,
        false => apply_whole(open, script)?,
    };
    Ok(format!("applied, now at version {}", version(&db)?))
}

fn version(db: &Connection) -> rusqlite::Result<String> {
    db.query_row("PRAGMA pagefold_version", [], |row| row.get(0))
}

fn matching(pattern: &str) -> anyhow::Result<Vec<String>> {
    let (scratch, mut names) = (Connection::open_in_memory()?, Vec::new());
    for listing in admin()?.list()? {
        if scratch.query_row("SELECT ? GLOB ?", [listing.name.as_str(), pattern], |row| row.get(0))? {
            names.push(listing.name.as_str().into());
        }
    }
    Ok(names)
}

fn open(name: &str, note: &Label) -> rusqlite::Result<Connection> {
    let db = Connection::open(format!("file:{name}?vfs=pagefold&mode=rw&writers=one"))?;
    db.busy_timeout(BUSY_TIMEOUT)?;
    // That is SQLite's default, which this build of it has changed. With it on, DROP TABLE deletes other tables' rows.
    db.pragma_update(None, "foreign_keys", false)?;
    db.pragma_update(None, "pagefold_note", note.as_str())?;
    Ok(db)
}

/// Applies all of the script or none, with `foreign_keys` as that has set it by its first write.
fn apply_whole(open: impl Fn() -> rusqlite::Result<Connection>, script: &str) -> anyhow::Result<Connection> {
    for foreign_keys in [false, true] {
        let mut db = open()?;
        db.pragma_update(None, "foreign_keys", foreign_keys)?;
        execute(&db, "BEGIN IMMEDIATE")?;
        if stage(&mut db, script, foreign_keys).context("nothing was changed")? {
            process::announce_saving()?;
            return execute(&db, "COMMIT").map(|()| db);
        }
    }
    bail!("nothing was changed: {TWO_SETTINGS}")
}

/// Runs the script in the open transaction. False if it writes with the other setting of `foreign_keys`.
fn stage(db: &mut Connection, script: &str, foreign_keys: bool) -> anyhow::Result<bool> {
    let shared = Arc::new(Mutex::new(Heard::default()));
    let (theirs, take_heard) =
        (shared.clone(), || take(&mut *shared.lock().expect("nothing panics with it")));
    db.authorizer(Some(move |context: AuthContext<'_>| {
        theirs.lock().expect("nothing panics with it").authorize(context.action)
    }))?;
    let (mut statements, mut transactions) = (Batch::new(db, script), Transactions::default());
    while let Some(statement) = statements.next().map_err(|error| explain(db, error))? {
        let (heard, writes, is_run) = (take_heard(), !statement.readonly(), statement.is_explain() == 0);
        if writes && transactions.foreign_keys != foreign_keys {
            return Ok(false);
        }
        finish(statement).map_err(|error| explain(db, error))?;
        if is_run {
            transactions.follow(db, heard, writes)?;
        }
        // A statement may be prepared again as it runs.
        take_heard();
    }
    ensure!(!transactions.is_open(), "the file ends inside a transaction");
    db.authorizer(None::<fn(AuthContext<'_>) -> Authorization>)?;
    Ok(true)
}

fn apply_as_written(db: Connection, script: &str) -> anyhow::Result<Connection> {
    process::announce_saving()?;
    execute(&db, script)?;
    ensure!(db.is_autocommit(), "the file ends inside a transaction, which was rolled back");
    Ok(db)
}

fn execute(db: &Connection, script: &str) -> anyhow::Result<()> {
    Batch::new(db, script).for_each(finish).map_err(|error| explain(db, error))
}

fn finish(mut statement: Statement<'_>) -> rusqlite::Result<()> {
    statement.raw_query().map(|_| Ok(())).count().map(drop)
}

fn explain(db: &Connection, error: rusqlite::Error) -> anyhow::Error {
    // Its text would repeat the rest of the script.
    if let rusqlite::Error::SqlInputError { msg, .. } = error {
        return anyhow!(msg);
    }
    // SQLite's own words are only "database is locked" or "disk I/O error".
    let with_reason = || {
        let reason = db.query_row("PRAGMA pagefold_error", [], |row| row.get::<_, String>(0));
        anyhow!("{error}: {}", reason.unwrap_or_default())
    };
    match error.sqlite_error().map(|it| (it.code, it.extended_code.get())) {
        Some((_, SQLITE_IOERR_FSYNC)) => with_reason().context(UnknownOutcome),
        Some((ErrorCode::DatabaseBusy | ErrorCode::SystemIoFailure, _)) => with_reason(),
        Some((ErrorCode::AuthorizationForStatementDenied, _)) => anyhow!(NOT_ALLOWED),
        _ => anyhow!("{error}"),
    }
}
