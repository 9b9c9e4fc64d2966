//! Small changes of the schema, which can run beside any scenario because they have a table to themselves.

use super::prelude::*;

pub const KIND: Kind = Kind::write("alter", 1, 0, alter);

/// Makes the next of four changes.
fn alter(db: &Db, _: &mut Draw) -> Step {
    let columns = db.number("SELECT count(*) FROM pragma_table_info('drafts')")?;
    let indexes = db.number("SELECT count(*) FROM pragma_index_list('drafts')")?;
    db.script(match (columns, indexes) {
        (0, _) => "CREATE TABLE drafts(id INTEGER PRIMARY KEY)",
        (1, _) => "ALTER TABLE drafts ADD COLUMN title TEXT",
        (_, 0) => "CREATE INDEX drafts_by_title ON drafts(title)",
        _ => "DROP TABLE drafts",
    })
}
