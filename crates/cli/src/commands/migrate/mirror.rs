//! Recognising an undoing half by what it does to rows and names, whatever its comment says.

use std::collections::BTreeSet;

use crate::commands::sql::text::{Piece, pieces};

/// Beyond so many statements, only those next to a comment are compared.
const LONGEST_HALF: usize = 200;

/// The comment after which a file takes back its statement before, or each of them.
pub fn axis(sql: &str) -> Option<&str> {
    let (mut statements, mut comments) = (Vec::new(), Vec::new());
    let (mut words, mut comment) = (Vec::<String>::new(), None);
    for piece in pieces(sql).chain([Piece::Code(";")]) {
        match piece {
            Piece::Comment(text) if words.is_empty() && !text.contains("statement-breakpoint") => {
                comment = comment.or(Some(text));
            }
            Piece::Comment(_) => {}
            Piece::Code(";") => {
                let words = std::mem::take(&mut words);
                if words.first().is_some_and(|verb| !["begin", "commit", "pragma"].contains(&&**verb)) {
                    statements.push(words);
                    comments.push(comment.take());
                }
            }
            Piece::Code(code) if code.starts_with('\'') => words.push(code.into()),
            Piece::Code(code) => words.push(code.trim_matches(['"', '`', '[', ']']).to_lowercase()),
        }
    }
    let statements =
        Vec::from_iter(statements.iter().map(|it| Vec::from_iter(it.iter().map(String::as_str))));
    let is_axis = |at: usize| {
        let (before, after) = statements.split_at(at);
        takes_back(&before[at - 1], &after[0])
            || (at == after.len()
                && at <= LONGEST_HALF
                && after.iter().all(|later| before.iter().any(|earlier| takes_back(earlier, later))))
    };
    (1..statements.len()).find_map(|at| comments[at].filter(|_| is_axis(at)))
}

fn takes_back(earlier: &[&str], later: &[&str]) -> bool {
    let is_rearranged = || earlier != later && operands(earlier) == operands(later);
    match (earlier, later) {
        (["alter", "table", _, "rename", ..], ["alter", "table", _, "rename", ..]) => is_rearranged(),
        (["update", table, "set", column, first @ ..], ["update", same, "set", again, second @ ..]) => {
            let is_overwritten = !second.contains(column)
                && !second.contains(&"from")
                && (condition(second).is_empty() || condition(second) == condition(first));
            let is_elsewhere = condition(second) != condition(first) && !condition(second).contains(column);
            (table, column) == (same, again) && (is_overwritten || (is_rearranged() && !is_elsewhere))
        }
        (["insert", "into", table, rows @ ..], ["delete", "from", same, rest @ ..]) => {
            let is_its_own = |word: &&str| {
                let is_value = word.starts_with(|c: char| c == '\'' || c.is_ascii_digit());
                !["not", "null", "select", "!", "<", ">"].contains(word) && (!is_value || rows.contains(word))
            };
            table == same && !rows.contains(&"select") && rest.iter().all(is_its_own)
        }
        _ => false,
    }
}

/// Its names and values, without the signs.
fn operands<'a>(statement: &[&'a str]) -> BTreeSet<&'a str> {
    statement
        .iter()
        .copied()
        .filter(|it| it.starts_with(|c: char| "'_".contains(c) || c.is_alphanumeric()))
        .collect()
}

fn condition<'a>(statement: &'a [&'a str]) -> &'a [&'a str] {
    &statement[statement.iter().position(|word| *word == "where").unwrap_or(statement.len())..]
}
