//! The files that a script attaches inside our transaction.

use std::cell::RefCell;
use std::ffi::c_int;
use std::fs;
use std::path::Path;

use anyhow::ensure;
use rusqlite::ffi::{self, SQLITE_IGNORE};

use super::text::{Piece, pieces};
use crate::library::{Asked, Connection, Statement};

const NOT_A_PATH: &str = "without --no-transaction, ATTACH needs a path in quotes that starts with / or ./";
const NOT_A_NAME: &str = "without --no-transaction, DETACH needs a plain name";
const DETACHED: &str =
    "it uses a file that it has detached; write the schema before a table that several have, as in main.t";
const SEARCHES: &str = "its pragma could read a file that it has detached; name the schema, as in pragma_table_info('t', 'main')";
const UNSAVED: &str = "it attaches a file again whose changes are not yet saved; leave that attached";
const REHEARSED: &str = "a rehearsal cannot make or change a file that it attaches";

#[derive(Default)]
pub struct Attachments {
    is_rehearsal: bool,
    files: Vec<String>,
    /// Those that were attached when one may have been changed.
    written: Vec<String>,
    may_have_used_one: bool,
    /// SQLite lets go of no file that it has used inside a transaction, so these stay attached until its end.
    detached: Vec<String>,
    /// What a pragma finds before it gets to those, each as a type and a name. `None` while we ask.
    own_names: Option<Vec<Vec<String>>>,
}

impl Attachments {
    pub fn new(is_rehearsal: bool) -> Self {
        Self { is_rehearsal, ..Self::default() }
    }

    /// The authorizer's answer if this has one, or why the statement is refused.
    pub fn authorize(&mut self, asked: Asked) -> Result<Option<c_int>, &'static str> {
        let schema = if asked.action == ffi::SQLITE_ALTER_TABLE { asked.first } else { asked.schema };
        let is_attached = schema.is_some_and(|it| !["main", "temp"].contains(&it));
        self.may_have_used_one |= is_attached
            || (schema.is_none() && [ffi::SQLITE_READ, ffi::SQLITE_PRAGMA].contains(&asked.action));
        let changes = [ffi::SQLITE_INSERT, ffi::SQLITE_UPDATE, ffi::SQLITE_DELETE, ffi::SQLITE_ALTER_TABLE];
        if is_attached && changes.contains(&asked.action) {
            self.written.clone_from(&self.files);
        }
        match (asked.action, asked.first) {
            (ffi::SQLITE_PRAGMA, Some(pragma))
                if schema.is_none() && self.may_find_detached(pragma, asked.second) =>
            {
                return Err(SEARCHES);
            }
            (ffi::SQLITE_ATTACH, Some(":memory:")) => {}
            (ffi::SQLITE_ATTACH, file) => {
                // Any other name would create a Pagefold database, whatever became of the transaction.
                let file = file.filter(|file| file.starts_with(['/', '.'])).ok_or(NOT_A_PATH)?;
                if self.is_rehearsal && !Path::new(file).exists() {
                    return Err(REHEARSED);
                }
                let is_same = |it: &String| {
                    fs::canonicalize(it).is_ok_and(|it| fs::canonicalize(file).ok() == Some(it))
                };
                if self.written.iter().any(is_same) {
                    return Err(UNSAVED);
                }
                self.files.push(file.into());
            }
            (ffi::SQLITE_DETACH, _) if !self.may_have_used_one => {}
            (ffi::SQLITE_DETACH, name) => {
                self.detached.push(name.ok_or(NOT_A_NAME)?.into());
                return Ok(Some(SQLITE_IGNORE));
            }
            _ if schema.is_some_and(|it| self.detached.iter().any(|name| name.eq_ignore_ascii_case(it))) => {
                return Err(DETACHED);
            }
            (ffi::SQLITE_READ, _) => {}
            (ffi::SQLITE_PRAGMA, _) if asked.second.is_none() => {}
            _ if self.is_rehearsal && !self.files.is_empty() && is_attached => return Err(REHEARSED),
            _ => {}
        }
        Ok(None)
    }

    fn may_find_detached(&self, pragma: &str, argument: Option<&str>) -> bool {
        let (pragma, Some(own)) = (pragma.to_ascii_lowercase(), &self.own_names) else { return false };
        let searches = ["table_", "index_", "foreign_key_"].iter().any(|it| pragma.starts_with(it));
        let types: &[_] =
            if ["index_info", "index_xinfo"].contains(&&*pragma) { &["index"] } else { &["table", "view"] };
        let is_own = |name| own.iter().any(|it| types.contains(&&*it[0]) && it[1].eq_ignore_ascii_case(name));
        ["table_list", "database_list"].contains(&&*pragma)
            || (searches && argument.is_some_and(|name| !is_own(name)))
    }
}

/// Fails if a statement would read a detached file. The authorizer is not told of all reads, but the program shows them.
pub fn ensure_unused(
    attachments: &RefCell<Attachments>,
    db: &Connection,
    statement: &Statement,
) -> anyhow::Result<()> {
    // Others, such as `DROP TABLE IF EXISTS`, open every file.
    const READING: [&str; 8] =
        ["create", "delete", "insert", "replace", "select", "update", "values", "with"];
    let detached = attachments.borrow().detached.clone();
    if detached.is_empty() {
        return Ok(());
    }
    let own_names = attachments.borrow_mut().own_names.take();
    let mut files = rows(db, "PRAGMA database_list")?;
    files.retain(|file| detached.iter().any(|name| name.eq_ignore_ascii_case(&file[1])));
    attachments.borrow_mut().own_names = own_names;
    let sql = statement.sql();
    let verb = pieces(&sql).find_map(|piece| match piece {
        Piece::Code(code) if code != ";" => Some(code),
        _ => None,
    });
    let Some(verb) = verb.filter(|verb| READING.iter().any(|it| verb.eq_ignore_ascii_case(it))) else {
        return Ok(());
    };
    let program = rows(db, &format!("EXPLAIN {}", &sql[verb.as_ptr().addr() - sql.as_ptr().addr()..]))?;
    let opens_one =
        |step: &Vec<String>| step[1] == "Transaction" && files.iter().any(|file| file[0] == step[2]);
    ensure!(!program.iter().any(opens_one), DETACHED);
    Ok(())
}

/// Must follow each statement, since the next may be a pragma, which is carried out as it is prepared.
pub fn note_own_names(attachments: &RefCell<Attachments>, db: &Connection) -> anyhow::Result<()> {
    if !attachments.borrow().detached.is_empty() {
        let names = rows(
            db,
            "SELECT type, name FROM main.sqlite_schema UNION ALL SELECT type, name FROM temp.sqlite_schema",
        )?;
        attachments.borrow_mut().own_names = Some(names);
    }
    Ok(())
}

fn rows(db: &Connection, sql: &str) -> anyhow::Result<Vec<Vec<String>>> {
    let mut rows = Vec::new();
    for (_, statement) in db.statements(sql) {
        let statement = statement?;
        while statement.step()? {
            rows.push(Vec::from_iter(statement.row().1.into_iter().map(Option::unwrap_or_default)));
        }
    }
    Ok(rows)
}
