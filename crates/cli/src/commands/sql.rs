use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use pagefold_format::Label;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::{Batch, Connection, ErrorCode};

use crate::each::Each;
use crate::options::admin;

/// How long one database's other writers are waited for.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// Apply a file of SQL to many databases, and say how each went
///
/// Each database gets all of it or none, in one transaction under the exclusive lock. A file that has its own
/// BEGIN, or sets foreign_keys, is run as it is written. Rows that it returns are not shown.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern as for SQLite's GLOB, such as 'tenants/*'
    pattern: String,
    /// The SQL, or - for standard input
    file: PathBuf,
    /// Run each statement in a transaction of its own, as VACUUM needs
    #[arg(long)]
    no_transaction: bool,
    #[command(flatten)]
    each: Each,
}

pub fn run(Args { pattern, file, no_transaction, each }: Args) -> anyhow::Result<()> {
    let script =
        if file.as_os_str() == "-" { io::read_to_string(io::stdin()) } else { fs::read_to_string(&file) };
    let script = script.with_context(|| format!("cannot read {}", file.display()))?;
    let note = Label::truncated(&format!("pagefold sql {}", file.file_name().unwrap_or_default().display()));
    pagefold_sqlite::register()?;
    let names = matching(&pattern)?;
    ensure!(!names.is_empty(), "no database matches {pattern}; `pagefold list` has their names");
    each.run(names.into_iter().map(|name| (name, ())).collect(), |name, ()| {
        let mut db = open(name, &note)?;
        if no_transaction || !apply_in_one_transaction(&mut db, &script)? {
            apply_as_written(&db, &script).context("what it had committed before is kept")?;
        }
        let version: String = db.query_row("PRAGMA pagefold_version", [], |row| row.get(0))?;
        Ok(format!("applied, now at version {version}"))
    })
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

/// False if the script can't be run so. Nothing has been changed then.
fn apply_in_one_transaction(db: &mut Connection, script: &str) -> anyhow::Result<bool> {
    execute(db, "BEGIN IMMEDIATE")?;
    let was_refused = Arc::new(AtomicBool::new(false));
    let refusal = was_refused.clone();
    db.authorizer(Some(move |context: AuthContext<'_>| {
        let needs_own_transactions = match context.action {
            AuthAction::Transaction { .. } => true,
            // Inside a transaction SQLite would ignore it.
            AuthAction::Pragma { pragma_name, pragma_value: Some(_) } => {
                pragma_name.eq_ignore_ascii_case("foreign_keys")
            }
            _ => false,
        };
        refusal.fetch_or(needs_own_transactions, Relaxed);
        if needs_own_transactions { Authorization::Deny } else { Authorization::Allow }
    }))?;
    let outcome = execute(db, script);
    db.authorizer(None::<fn(AuthContext<'_>) -> Authorization>)?;
    if was_refused.load(Relaxed) {
        return execute(db, "ROLLBACK").map(|()| false);
    }
    outcome.context("nothing was changed")?;
    execute(db, "COMMIT").map(|()| true)
}

fn apply_as_written(db: &Connection, script: &str) -> anyhow::Result<()> {
    execute(db, script)?;
    ensure!(db.is_autocommit(), "the file ends inside a transaction, which was rolled back");
    Ok(())
}

/// Runs every statement to its end.
fn execute(db: &Connection, script: &str) -> anyhow::Result<()> {
    let outcome = Batch::new(db, script)
        .for_each(|mut statement| statement.raw_query().map(|_| Ok(())).count().map(drop));
    outcome.map_err(|error| match error {
        // Its text would repeat the rest of the script.
        rusqlite::Error::SqlInputError { msg, .. } => anyhow!(msg),
        // SQLite's own words are only "database is locked" or "disk I/O error".
        _ if matches!(
            error.sqlite_error_code(),
            Some(ErrorCode::DatabaseBusy | ErrorCode::SystemIoFailure)
        ) =>
        {
            let reason = db.query_row("PRAGMA pagefold_error", [], |row| row.get::<_, String>(0));
            anyhow!("{error}: {}", reason.unwrap_or_default())
        }
        _ => anyhow!("{error}"),
    })
}
