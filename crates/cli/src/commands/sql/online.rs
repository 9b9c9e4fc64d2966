//! Which scripts are first tried beside other writers, so that their indexes are built while the tables are written.

use pagefold_callbacks::sql;

/// Begins such a try. It may be busy, and the script is then run under the lock.
pub const BEGIN: &str = "BEGIN IMMEDIATE TRANSACTION concurrent; PRAGMA pagefold_online_indexes";

const MAY_USE_ROWS: &[&str] = &[
    "select", "insert", "update", "delete", "replace", "drop", "reindex", "analyze", "pragma", "virtual",
    "attach",
];

/// Whether it seems to make an index, and otherwise only to add to the schema. A wrong guess costs a try.
pub fn is_worth_trying(script: &str) -> bool {
    let words: Vec<_> = sql::tokens(script.as_bytes()).collect();
    // A foreign key has `ON DELETE`.
    let uses_rows = |(place, word): (usize, &&[u8])| {
        sql::is_any(word, MAY_USE_ROWS) && !words[..place].last().is_some_and(|it| sql::is_any(it, &["on"]))
    };
    words.iter().any(|word| sql::is_any(word, &["index"])) && !words.iter().enumerate().any(uses_rows)
}
