//! What a statement says about its transaction.

use pagefold_callbacks::sql::{is_any, tokens};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Begin,
    Commit,
    /// Of the whole transaction, and not to a savepoint.
    Rollback,
    Other,
}

impl Verb {
    /// That of the first statement.
    pub fn of(sql: &str) -> Self {
        let mut words = tokens(sql.as_bytes());
        match words.next().unwrap_or_default() {
            word if is_any(word, &["begin"]) => Self::Begin,
            word if is_any(word, &["commit", "end"]) => Self::Commit,
            word if is_any(word, &["rollback"]) && !words.take(3).any(|it| is_any(it, &["to"])) => {
                Self::Rollback
            }
            _ => Self::Other,
        }
    }
}

pub fn begins_with(sql: &str, words: &[&str]) -> bool {
    tokens(sql.as_bytes()).next().is_some_and(|word| is_any(word, words))
}

/// Whether the text does nothing but roll back.
pub fn only_rolls_back(sql: &str) -> bool {
    Verb::of(sql) == Verb::Rollback && tokens(sql.as_bytes()).skip(1).all(|it| is_any(it, &["transaction"]))
}
