//! Guessing what a transaction will do from the statement that begins it.
//!
//! SQLite tells a file that it will write only after reading from it. The scheduler wants to know
//! sooner. A wrong guess costs a wait or a conflict, and never a right answer.

use pagefold_callbacks::{HostView, StatementView, sql};
use pagefold_client::{Purpose, Writers};

use crate::host::{Host, Statement};

/// What the transaction that is now taking its snapshot is likely to do to this file.
pub fn guess(host: &Host) -> Purpose {
    // A virtual table's own statements run inside the application's, which was prepared before them
    // and so comes later in the list.
    let Some(statement) = host.running().max_by_key(|statement| statement.writes()) else {
        // SQLite is loading the schema, or is the source of a backup.
        return Purpose::Read;
    };
    let text = statement.sql().unwrap_or_default();
    let unsure = || Purpose::Unsure {
        statement: sql::fingerprint(text),
        is_lookup: !statement.writes() && is_lookup(text),
    };
    if !statement.writes() {
        // `PRAGMA integrity_check` needs a reader's exact view, even if writes usually follow it.
        // It may run beside an open cursor, or have a module connected as it is prepared.
        let may_be_a_check = |it: Statement<'_>| it.has_verb(&["pragma"]) || it.looks_like_a_modules();
        return if host.autocommit() || host.running().any(may_be_a_check) {
            Purpose::Read
        } else {
            unsure()
        };
    }
    let is_vacuum = sql::tokens(text).next().is_some_and(|verb| sql::is_any(verb, &["vacuum"]));
    match of_writer(text) {
        Some(Purpose::Bulk | Purpose::Unsure { .. }) if host.is_written_by(statement) => Purpose::Bulk,
        // Nothing public says which of a connection's databases a statement writes.
        Some(Purpose::Bulk) if !is_vacuum && host.others().any(|other| !other.is_temp()) => unsure(),
        Some(purpose) => purpose,
        None if host.others().next().is_some() && !host.is_written_by(statement) => unsure(),
        None if needs_exclusive(host) => Purpose::Exclusive { is_asked_for: false },
        None => Purpose::Write,
    }
}

/// What a transaction is for, if a module takes its snapshot as its first statement is being prepared. FTS5 reads its settings then.
///
/// Such a statement is as likely to write as any, unless it is a check.
pub fn of_preparation(host: &Host) -> Option<Purpose> {
    let query = host.only_running().filter(|it| !host.autocommit() && it.looks_like_a_modules())?;
    Some(Purpose::Unsure { statement: sql::fingerprint(query.sql()?), is_lookup: true })
}

/// Whether a transaction that is about to write could not tell the application of a conflict.
///
/// That is so if it commits after its statement has answered. And a backup, which alone writes with no
/// statement at all, answers a busy error by repeating its commit for ever.
pub fn needs_exclusive(host: &Host) -> bool {
    host.may_commit_late() || host.autocommit() && host.is_between_statements()
}

/// Whether a write outside a transaction may return before its end: at a row, as some pragmas do, or because
/// a file that it locks after this one is busy.
pub fn may_stop_halfway(host: &Host) -> bool {
    let later_files = || host.schemas().skip_while(|it| !it.is_this_file()).skip(1);
    let may_stop =
        |it: Statement<'_>| it.returns_rows() || !it.begins() && later_files().any(|it| it.is_shared_file());
    host.autocommit() && host.only_writer().is_some_and(may_stop)
}

/// Whether the application has asked for the lock, for a transaction that is about to write.
pub fn asks_for_lock(host: &Host, writers: Writers) -> bool {
    let is_begin_exclusive = |it: Statement<'_>| it.sql().and_then(of_writer) == Some(Purpose::LOCKED);
    host.running().any(|it| it.writes() && (writers == Writers::One || is_begin_exclusive(it)))
}

/// Whether a statement that may write is `BEGIN IMMEDIATE`.
pub fn is_begin_immediate(statement: Statement<'_>) -> bool {
    statement.begins() && statement.sql().and_then(of_writer) == Some(Purpose::Write)
}

/// Whether a transaction that is writing this file is now doing so in bulk.
pub fn is_bulk(host: &Host) -> bool {
    let mut running = host.running().peekable();
    // Only a backup writes with no statement at all.
    running.peek().is_none()
        || running.any(|statement| {
            sql::tokens(statement.sql().unwrap_or_default()).next().is_some_and(is_bulk_verb)
        })
}

/// Whether a query picks some rows of the application's own tables.
fn is_lookup(text: &[u8]) -> bool {
    let is_sqlites = |token: &[u8]| {
        sql::unquoted(token).get(..7).is_some_and(|start| sql::is_any(start, &["sqlite_", "pragma_"]))
    };
    sql::tokens(text)
        .take_while(|token| !is_sqlites(token))
        .any(|token| sql::is_any(token, &["where", "limit"]))
}

fn is_bulk_verb(token: &[u8]) -> bool {
    sql::is_any(token, &["create", "alter", "drop", "vacuum", "reindex", "analyze"])
}

/// The purpose of a statement that is not read-only, where its first words settle it.
fn of_writer(text: &[u8]) -> Option<Purpose> {
    let mut tokens = sql::tokens(text);
    let verb = tokens.next()?;
    if !is_bulk_verb(verb) {
        let is_exclusive = tokens.next().is_some_and(|kind| sql::is_any(kind, &["exclusive"]));
        return sql::is_any(verb, &["begin"]).then_some(if is_exclusive {
            Purpose::LOCKED
        } else {
            Purpose::Write
        });
    }
    // Applications run `CREATE … IF NOT EXISTS` whenever they start, and it must not hold up others
    // each time. `CREATE TEMP` and `VACUUM INTO` write elsewhere. If one of these does write here
    // after all, `is_bulk` finds out before it has read more than page 1.
    let doubtful = tokens.take(3).any(|token| sql::is_any(token, &["if", "temp", "temporary", "into"]));
    Some(if doubtful {
        Purpose::Unsure { statement: sql::fingerprint(text), is_lookup: false }
    } else {
        Purpose::Bulk
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_schema_changes_that_surely_write_are_bulk() {
        let of = |text: &str| of_writer(text.as_bytes());
        assert_eq!(of("/* step 4 */ create index i on t(a)"), Some(Purpose::Bulk));
        assert_eq!(of("VACUUM;"), Some(Purpose::Bulk));
        assert_eq!(of("BEGIN IMMEDIATE"), Some(Purpose::Write));
        assert_eq!(of("begin exclusive transaction"), Some(Purpose::LOCKED));
        assert_eq!(of("INSERT INTO created VALUES (1)"), None);
        for text in
            ["CREATE UNIQUE INDEX IF NOT EXISTS i ON t(a)", "VACUUM main INTO 'x'", "CREATE TEMP TABLE t(a)"]
        {
            assert!(matches!(of(text), Some(Purpose::Unsure { .. })), "{text}");
        }
    }
}
