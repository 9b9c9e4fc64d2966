//! Whether a user's SQLite file is damaged.
//!
//! SQLite's check also computes again what the application has stored, such as the keys of an index on an expression.
//! We lack its functions, collations and tokenizers, and our release of SQLite may round otherwise. So a difference
//! there proves nothing. Any other finding is damage.

use std::path::Path;

use anyhow::{bail, ensure};
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Null;
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};

/// How each finding ends that may come from a value that we compute otherwise. So may the default of an added column,
/// if that is a word or a number other than a small integer.
const DOUBTFUL_ENDS: &str = "
    WITH t AS (SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0),
    doubtful AS (
        SELECT t.name AS tbl, i.name, i.partial, i.origin = 'pk' AS is_key
        FROM t, pragma_index_list(t.name) i, pragma_index_xinfo(i.name) x
        LEFT JOIN pragma_table_xinfo(t.name) c ON c.cid = x.cid
        WHERE i.partial OR x.cid = -2 OR c.hidden OR upper(x.coll) NOT IN ('BINARY', 'NOCASE', 'RTRIM')
            OR c.dflt_value NOT LIKE '''%' AND c.dflt_value NOT LIKE 'NULL'
                AND c.dflt_value <> CAST(CAST(c.dflt_value AS INTEGER) AS TEXT))
    SELECT words || name FROM doubtful,
        (SELECT column1 AS words FROM (VALUES (' missing from index '), (' differ from index '), ('non-unique entry in index ')))
    UNION SELECT 'wrong # of entries in index ' || name FROM doubtful WHERE partial
    UNION SELECT 'row not in PRIMARY KEY order for ' || tbl FROM doubtful WHERE is_key
    UNION SELECT ' value in ' || t.name || '.' || c.name FROM t, pragma_table_xinfo(t.name) c WHERE c.hidden";

/// Fails if the file is damaged. Otherwise returns a finding that only the application's own SQLite can judge, if there is one.
pub fn check(path: &Path) -> anyhow::Result<Option<String>> {
    let doubt = match open(path)?.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)) {
        Ok(verdict) if verdict == "ok" => return Ok(None),
        // No tokenizer explains an index that can't be read.
        Ok(verdict) if verdict.starts_with("fts5: corrupt") => bail!(verdict),
        Ok(verdict) => Some(verdict.replace('\n', " ")),
        Err(error) if lacks_something(&error) => None,
        Err(error) => return Err(error.into()),
    };
    let db = open(path)?;
    leave_out_modules(&db);
    db.collation_needed(|db, name| db.create_collation(name, |a: &str, b: &str| a.cmp(b)))?;
    let ends: Vec<String> =
        db.prepare(DOUBTFUL_ENDS)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
    let finding = match certain_finding(&db, "integrity_check", &ends) {
        // An index's expression has failed, perhaps on a stand-in's result.
        Err(error) if lacks_something(&error) => certain_finding(&db, "quick_check", &ends),
        finding => finding,
    }?;
    ensure!(finding.is_none(), finding.unwrap_or_default().replace('\n', " "));
    Ok(doubt)
}

fn open(path: &Path) -> rusqlite::Result<Connection> {
    let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    db.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    Ok(db)
}

fn lacks_something(error: &rusqlite::Error) -> bool {
    matches!(error, rusqlite::Error::SqlInputError { .. })
        || error.sqlite_error_code() == Some(ErrorCode::Unknown)
}

/// The first finding of this pragma that has none of these ends. Each function that is missing gets a stand-in.
fn certain_finding(db: &Connection, pragma: &str, ends: &[String]) -> rusqlite::Result<Option<String>> {
    let mut stand_ins = Vec::new();
    let mut statement = loop {
        let error = match db.prepare(&format!("PRAGMA {pragma}({})", i32::MAX)) {
            Ok(statement) => break statement,
            Err(error) => error,
        };
        let words = error.to_string();
        let name = words
            .strip_prefix("unknown function: ")
            .and_then(|rest| Some(rest.split_once("()")?.0.to_owned()));
        let Some(name) = name.filter(|name| !stand_ins.contains(name)) else { return Err(error) };
        let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
        db.create_scalar_function(&*name, -1, flags, |_| Ok(Null))?;
        stand_ins.push(name);
    };
    let is_doubtful =
        |finding: &String| !finding.starts_with("***") && ends.iter().any(|end| finding.ends_with(end));
    let mut findings = statement.query_map([], |row| row.get::<_, String>(0))?;
    findings.find(|finding| !finding.as_ref().is_ok_and(|it| it == "ok" || is_doubtful(it))).transpose()
}

/// Full-text tables are then checked only as the ordinary tables that hold their data. An R-tree needs nothing of the application.
#[allow(unsafe_code)]
fn leave_out_modules(db: &Connection) {
    let mut kept = [c"rtree".as_ptr(), c"rtree_i32".as_ptr(), std::ptr::null()];
    // SAFETY: the connection is open, the list ends with a null, and rusqlite has no wrapper for this.
    unsafe { ffi::sqlite3_drop_modules(db.handle(), kept.as_mut_ptr()) };
}
