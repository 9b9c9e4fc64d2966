//! A script's comments and words, as SQLite parts them. Parsers drop the comments, and refuse SQL that is newer than they are.

use std::iter;

use anyhow::ensure;

#[derive(Clone, Copy)]
pub enum Piece<'a> {
    /// With its `--`, or its `/*` and `*/`.
    Comment(&'a str),
    /// A word, a sign, or something in quotes.
    Code(&'a str),
}

pub fn pieces(mut sql: &str) -> impl Iterator<Item = Piece<'_>> {
    iter::from_fn(move || {
        sql = sql.trim_start_matches(|c: char| c.is_ascii_whitespace() || c == '\u{feff}');
        let through =
            |start: usize, end: &str| sql[start..].find(end).map_or(sql.len(), |at| start + at + end.len());
        let ends_word = |c: char| c.is_ascii() && !c.is_ascii_alphanumeric() && c != '_';
        let (length, is_comment) = match sql.as_bytes() {
            [] => return None,
            [b'-', b'-', ..] => (through(2, "\n"), true),
            [b'/', b'*', ..] => (through(2, "*/"), true),
            [b'\'' | b'"' | b'`', ..] => (through(1, &sql[..1]), false),
            [b'[', ..] => (through(1, "]"), false),
            _ => (sql.find(ends_word).unwrap_or(sql.len()).max(1), false),
        };
        let piece;
        (piece, sql) = sql.split_at(length);
        Some(if is_comment { Piece::Comment(piece) } else { Piece::Code(piece) })
    })
}

/// All but the comments.
pub fn code(sql: &str) -> impl Iterator<Item = &str> {
    pieces(sql).filter_map(|piece| if let Piece::Code(code) = piece { Some(code) } else { None })
}

/// Fails if SQLite would pass over a part of the script without a word.
pub fn ensure_whole(sql: &str) -> anyhow::Result<()> {
    ensure!(!sql.contains('\0'), "it has a NUL, at which SQLite would stop reading");
    for piece in pieces(sql) {
        let Piece::Comment(comment) = piece else { continue };
        match comment.strip_prefix("/*") {
            Some(rest) => {
                ensure!(rest.ends_with("*/"), "it has a /* with no */, which hides all that follows")
            }
            None => ensure!(
                !comment.trim_end().contains('\r'),
                "its lines end in CR alone, which does not end a comment; save it with LF"
            ),
        }
    }
    Ok(())
}
