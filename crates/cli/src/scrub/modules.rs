//! Clearing what virtual tables and `ANALYZE` keep of deleted rows. That is inside live rows of their own tables.

use anyhow::{Context, bail};
use pagefold_callbacks::sql::{is_any, pieces, unquoted};
use pagefold_inspect::value::identifier;
use rusqlite::Connection;

/// An R-tree's node begins with its depth and its number of cells. A cell is an id and its coordinates.
const NODE_HEADER: usize = 4;
const ID_BYTES: usize = 8;
const COORDINATE_BYTES: usize = 4;

/// Fails if some table may still have such remains.
pub fn clear(db: &Connection) -> anyhow::Result<()> {
    let tables = "SELECT name, sql, NOT coalesce(rootpage, 0) FROM sqlite_schema WHERE type = 'table'";
    let tables: Vec<(String, String, bool)> =
        db.prepare(tables)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    db.execute_batch("PRAGMA secure_delete = ON; PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF")?;
    db.set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    for (name, sql, is_virtual) in &tables {
        if ["sqlite_stat2", "sqlite_stat3", "sqlite_stat4"].contains(&name.as_str()) {
            db.execute_batch(&format!("DELETE FROM {name}"))?;
        } else if *is_virtual && tables.iter().any(|it| !it.2 && it.0.starts_with(&format!("{name}_"))) {
            clear_table(db, name, sql).with_context(|| format!("the table {name} may keep deleted rows"))?;
        }
    }
    Ok(())
}

fn clear_table(db: &Connection, name: &str, sql: &str) -> anyhow::Result<()> {
    let module = pieces(sql.as_bytes()).skip_while(|word| !is_any(word, &["using"])).nth(1);
    match &*String::from_utf8_lossy(unquoted(module.unwrap_or_default())).to_ascii_lowercase() {
        "fts3" | "fts4" => with_stock_tokenizer(db, name, sql, || optimize(db, name)),
        "fts5" => {
            with_stock_tokenizer(db, name, sql, || add_segments(db, name).and_then(|()| optimize(db, name)))
        }
        "rtree" | "rtree_i32" => {
            // Both have the id and the auxiliary columns, and the second has a node's number too.
            let coordinates =
                (columns(db, name)?.len() + 1).saturating_sub(columns(db, &format!("{name}_rowid"))?.len());
            clear_nodes(db, name, coordinates)
        }
        "geopoly" => clear_nodes(db, name, 4),
        "fts5vocab" | "fts4aux" | "fts3tokenize" | "dbstat" | "spellfix1" => Ok(()),
        module => bail!(
            "only its module, {module}, knows how they are stored; drop it, and make it anew in the copy"
        ),
    }
}

fn columns(db: &Connection, table: &str) -> rusqlite::Result<Vec<String>> {
    db.prepare("SELECT name FROM pragma_table_info(?)")?.query_map([table], |row| row.get(0))?.collect()
}

/// A node is a blob of a fixed size, and keeps old cells after its last.
fn clear_nodes(db: &Connection, name: &str, coordinates: usize) -> anyhow::Result<()> {
    let nodes = identifier(&format!("{name}_node")).to_string();
    let mut list = db.prepare(&format!("SELECT nodeno FROM {nodes}"))?;
    for number in list.query_map([], |row| row.get(0))?.collect::<Result<Vec<i64>, _>>()? {
        let read = format!("SELECT data FROM {nodes} WHERE nodeno = ?");
        let mut node: Vec<u8> = db.query_row(&read, [number], |row| row.get(0))?;
        let &[_, _, high, low] = node.first_chunk().context("a node is cut short")?;
        let cells = usize::from(u16::from_be_bytes([high, low]));
        let used = NODE_HEADER + cells * (ID_BYTES + coordinates * COORDINATE_BYTES);
        let unused = node.get_mut(used..).context("a node is cut short")?;
        if unused.iter().any(|byte| *byte != 0) {
            unused.fill(0);
            db.execute(&format!("UPDATE {nodes} SET data = ? WHERE nodeno = ?"), (node, number))?;
        }
    }
    Ok(())
}

/// A full-text index keeps a deleted row's words until its segments are merged.
fn optimize(db: &Connection, name: &str) -> rusqlite::Result<()> {
    let table = identifier(name);
    db.execute_batch(&format!("INSERT INTO {table}({table}) VALUES ('optimize')"))
}

/// FTS5 leaves a lone segment as it is, with the words of any row that came and went in one transaction. So another row
/// comes and goes.
fn add_segments(db: &Connection, name: &str) -> rusqlite::Result<()> {
    let (table, columns, id) = (identifier(name), columns(db, name)?, fastrand::i64(1..));
    let names: String = columns.iter().map(|column| format!(", {}", identifier(column))).collect();
    let words = ", 'word'".repeat(columns.len());
    db.execute_batch(&format!("INSERT INTO {table}(rowid{names}) VALUES ({id}{words})"))?;
    // Which of the two it takes depends on where the table has its content.
    db.execute_batch(&format!("INSERT INTO {table}({table}, rowid{names}) VALUES ('delete', {id}{words})"))
        .or_else(|_| db.execute_batch(&format!("DELETE FROM {table} WHERE rowid = {id}")))
}

/// Merging splits no text into words, yet a table can't be used without its tokenizer, which may be the application's own.
fn with_stock_tokenizer(
    db: &Connection,
    name: &str,
    sql: &str,
    work: impl FnOnce() -> rusqlite::Result<()>,
) -> anyhow::Result<()> {
    let define = |sql: &str| {
        db.execute_batch("PRAGMA writable_schema = ON")?;
        db.execute(
            "UPDATE sqlite_schema SET sql = ?1 WHERE type = 'table' AND name = ?2 AND sql != ?1",
            [sql, name],
        )?;
        db.execute_batch("PRAGMA writable_schema = RESET")
    };
    let mut stock = sql.to_owned();
    if let Some(argument) = tokenizer_in(sql) {
        stock.replace_range(argument, "tokenize=unicode61");
    }
    define(&stock)?;
    work()?;
    Ok(define(sql)?)
}

/// Where a table's definition has the argument that names its tokenizer.
fn tokenizer_in(sql: &str) -> Option<std::ops::Range<usize>> {
    let pieces = Vec::from_iter(pieces(sql.as_bytes()));
    let is_end = |piece: &[u8]| is_any(piece, &[",", ")"]);
    let is_start =
        |it: &[&[u8]]| is_any(it[0], &[",", "("]) && is_any(it[1], &["tokenize"]) && !is_end(it[2]);
    let rest = &pieces[pieces.windows(3).position(is_start)? + 1..];
    let offset = |piece: &[u8]| piece.as_ptr().addr() - sql.as_ptr().addr();
    Some(offset(rest[0])..offset(rest.iter().find(|piece| is_end(piece))?))
}
