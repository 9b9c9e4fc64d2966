//! Tables and rows, from SQLite to PostgreSQL.

use postgres::Transaction;
use postgres::binary_copy::BinaryCopyInWriter;
use rusqlite::Connection;

use super::session::convert;

/// SQLite's words in a table's definition, and PostgreSQL's.
const WORDS: [(&str, &str); 3] = [
    ("INTEGER PRIMARY KEY AUTOINCREMENT", "BIGSERIAL PRIMARY KEY"),
    ("INTEGER PRIMARY KEY", "BIGINT PRIMARY KEY"),
    ("WITHOUT ROWID", ""),
];

/// Makes and fills the source's ordinary tables, in the order of their making, and then its indexes.
pub fn translate(source: &Connection, to: &mut Transaction) -> anyhow::Result<()> {
    let mut definitions = source.prepare(
        "SELECT object.name, object.type = 'table', sql
         FROM sqlite_schema AS object JOIN pragma_table_list AS list ON list.name = tbl_name
         WHERE list.type = 'table' AND object.type IN ('table', 'index') AND object.name NOT GLOB 'sqlite_*'
         ORDER BY 2 DESC, object.rowid",
    )?;
    for definition in definitions.query_map([], |row| row.try_into())? {
        let (name, is_table, sql): (String, bool, String) = definition?;
        if !is_table {
            to.batch_execute(&sql)?;
            continue;
        }
        let translated = WORDS.iter().fold(sql.clone(), |sql, (theirs, ours)| sql.replace(theirs, ours));
        // With some room in its page, a row's new version needs no new index entries.
        to.batch_execute(&format!("{translated} WITH (fillfactor = 90)"))?;
        copy_rows(source, &name, "", to)?;
        if sql.contains("AUTOINCREMENT") {
            to.batch_execute(&format!("SELECT setval('{name}_id_seq', max(id)) FROM {name}"))?;
        }
    }
    Ok(())
}

pub fn copy_rows(source: &Connection, table: &str, order: &str, to: &mut Transaction) -> anyhow::Result<()> {
    let query = format!("SELECT * FROM {table} {order}");
    let types: Vec<_> = to.prepare(&query)?.columns().iter().map(|column| column.type_().clone()).collect();
    let mut writer = BinaryCopyInWriter::new(to.copy_in(&format!("COPY {table} FROM STDIN BINARY"))?, &types);
    let mut statement = source.prepare(&query)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let values = types.iter().enumerate().map(|(column, wanted)| convert(row.get_ref(column)?, wanted));
        writer.write_raw(values.collect::<Result<Vec<_>, _>>()?.iter().map(|value| &**value))?;
    }
    writer.finish()?;
    Ok(())
}
