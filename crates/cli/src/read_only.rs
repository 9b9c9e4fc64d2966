//! Running a user's SQL where it can read one database, and reach nothing else.

use anyhow::{bail, ensure};
use pagefold_client::{At, Name};
use pagefold_format::words;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{Connection, OpenFlags, Statement};

/// The pragmas that only describe, and those that SQLite's own modules use to read.
const PRAGMAS: [&str; 15] = [
    "application_id",
    "data_version",
    "encoding",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "page_count",
    "page_size",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
];

pub fn uri(database: &Name, at: At) -> String {
    match at {
        At::Latest => format!("file:{database}?vfs=pagefold"),
        At::Time(time) => format!("file:{database}?vfs=pagefold&at={}", words::time(time)),
        At::Version(version) => format!("file:{database}?vfs=pagefold&version={version}"),
    }
}

pub fn open(database: &Name, at: At) -> anyhow::Result<Connection> {
    open_with(database, at, "")
}

/// The same, after some pragmas of the caller's own.
pub fn open_with(database: &Name, at: At, pragmas: &str) -> anyhow::Result<Connection> {
    pagefold_sqlite::register()?;
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let mut db = Connection::open_with_flags(uri(database, at), flags)?;
    db.execute_batch(&format!("PRAGMA query_only = ON; {pragmas}"))?;
    db.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    db.authorizer(Some(|context: AuthContext<'_>| match context.action {
        AuthAction::Function { function_name: "load_extension" | "fts3_tokenizer" } => Authorization::Deny,
        AuthAction::Pragma { pragma_name, .. } if PRAGMAS.contains(&&*pragma_name.to_ascii_lowercase()) => {
            Authorization::Allow
        }
        AuthAction::Select
        | AuthAction::Read { .. }
        | AuthAction::Function { .. }
        | AuthAction::Recursive => Authorization::Allow,
        // A virtual table prepares its writes as it opens. None can run on this connection.
        AuthAction::Insert { .. } | AuthAction::Update { .. } | AuthAction::Delete { .. } => {
            Authorization::Allow
        }
        _ => Authorization::Deny,
    }))?;
    Ok(db)
}

/// One statement that gives rows and writes nothing.
pub fn prepare<'a>(db: &'a Connection, sql: &str) -> anyhow::Result<Statement<'a>> {
    const READ_ONLY: &str = "only SQL that reads this one database can run here";
    let statement = match db.prepare(sql) {
        Err(rusqlite::Error::SqlInputError { msg, .. } | rusqlite::Error::SqliteFailure(_, Some(msg))) => {
            bail!("{}", if msg.starts_with("not authorized") { READ_ONLY } else { &msg })
        }
        Err(rusqlite::Error::MultipleStatement) => bail!("run one statement at a time"),
        statement => statement?,
    };
    ensure!(statement.readonly() && statement.column_count() > 0, READ_ONLY);
    Ok(statement)
}
