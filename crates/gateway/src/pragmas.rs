//! The settings of a connection that a transaction or its end can change, and that its rollback does not put back.

use rusqlite::types::Value;
use rusqlite::{Connection, Result};

/// Each with what asks for it, if its name alone does not.
const LASTING: [(&str, Option<&str>); 8] = [
    ("busy_timeout", None),
    ("case_sensitive_like", Some("SELECT 'a' NOT LIKE 'A'")),
    ("defer_foreign_keys", None),
    ("ignore_check_constraints", None),
    ("legacy_alter_table", None),
    ("pagefold_note", None),
    ("query_only", None),
    ("recursive_triggers", None),
];

/// Their values at one time.
pub struct Pragmas(Vec<Value>);

impl Pragmas {
    pub fn of(db: &Connection) -> Result<Self> {
        let ask = |(name, question): &(&str, Option<&str>)| match question {
            Some(question) => db.query_row(question, [], |row| row.get(0)),
            None => db.pragma_query_value(None, name, |row| row.get(0)),
        };
        LASTING.iter().map(ask).collect::<Result<_>>().map(Self)
    }

    pub fn put_back(&self, db: &Connection) -> Result<()> {
        let changed = LASTING.iter().zip(self.0.iter().zip(Self::of(db)?.0));
        changed
            .filter(|(_, (then, now))| *then != now)
            .try_for_each(|((name, _), (then, _))| db.pragma_update(None, name, then))
    }
}
