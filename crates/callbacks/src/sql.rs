//! Just enough of SQL's syntax to tell what kind of statement some text is.
//!
//! It runs as each transaction begins, usually reads one word. A library's
//! parser would read and allocate the whole statement.

use std::hash::{BuildHasher, Hash, Hasher};
use std::iter;

/// The words and signs of `sql`, without spaces, comments, numbers and strings.
pub fn tokens(sql: &[u8]) -> impl Iterator<Item = &[u8]> {
    pieces(sql).filter(|piece| !matches!(piece, [b'\'' | b'0'..=b'9', ..]))
}

/// The same with the numbers and strings.
pub fn pieces(mut sql: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        loop {
            sql = sql.trim_ascii_start();
            let through = |start: usize, end: &[u8]| {
                let found = sql[start..].windows(end.len()).position(|window| window == end);
                found.map_or(sql.len(), |at| start + at + end.len())
            };
            let (length, kept) = match sql {
                [] => return None,
                // SQLite takes a byte order mark for a space.
                [0xef, 0xbb, 0xbf, ..] => (3, false),
                [b'-', b'-', ..] => (through(2, b"\n"), false),
                [b'/', b'*', ..] => (through(2, b"*/"), false),
                [b'\'', ..] => (through(1, b"'"), true),
                [b'"', ..] => (through(1, b"\""), true),
                [b'0'..=b'9', ..] => (run(sql, |byte| in_word(byte) || byte == b'.'), true),
                [first, ..] if in_word(*first) => (run(sql, in_word), true),
                [first, ..] => (1, *first != b';'),
            };
            let token;
            (token, sql) = sql.split_at(length);
            if kept {
                return Some(token);
            }
        }
    })
}

/// How many bytes at the start belong together.
fn run(sql: &[u8], belongs: impl Fn(u8) -> bool) -> usize {
    sql.iter().position(|&byte| !belongs(byte)).unwrap_or(sql.len())
}

#[inline]
fn in_word(byte: u8) -> bool {
    static TABLE: [bool; 256] = {
        let (mut table, mut byte) = ([true; 256], 0u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'_';
            byte += 1;
        }
        table
    };
    TABLE[usize::from(byte)]
}

/// A name without the double quotes that it may have.
pub fn unquoted(token: &[u8]) -> &[u8] {
    token.strip_prefix(b"\"").and_then(|name| name.strip_suffix(b"\"")).unwrap_or(token)
}

/// Whether `token` is one of `words`, in any case.
#[inline]
pub fn is_any(token: &[u8], words: &[&str]) -> bool {
    words.iter().any(|word| token.eq_ignore_ascii_case(word.as_bytes()))
}

/// Whether it is a `CREATE INDEX` or a `DROP INDEX`.
pub fn creates_or_drops_index(sql: &[u8]) -> bool {
    let mut words = tokens(sql).filter(|word| !is_any(word, &["unique"]));
    let mut next_is = |wanted: &[&str]| words.next().is_some_and(|word| is_any(word, wanted));
    next_is(&["create", "drop"]) && next_is(&["index"])
}

/// The savepoint's name in a `SAVEPOINT`, `RELEASE` or `ROLLBACK TO`, as it is written, with whatever follows it.
pub fn savepoint(sql: &[u8]) -> Option<&[u8]> {
    let after = |piece: &[u8]| &sql[piece.as_ptr_range().end.addr() - sql.as_ptr().addr()..];
    let mut rest = pieces(sql).skip_while(|piece| !is_any(piece, &["savepoint", "release", "to"]));
    let keyword = rest.next()?;
    Some(after(rest.next().filter(|word| is_any(word, &["savepoint"])).unwrap_or(keyword)))
}

/// A hash that is the same for statements that differ only in their literals.
pub fn fingerprint(sql: &[u8]) -> u64 {
    let mut hasher = foldhash::quality::FixedState::default().build_hasher();
    tokens(sql).for_each(|token| token.hash(&mut hasher));
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_and_comments_do_not_change_a_fingerprint() {
        let one = fingerprint(b"SELECT a1 FROM t WHERE b = 12 AND c = 'it''s'");
        assert_eq!(one, fingerprint(b"/* trace 7 */ SELECT a1 FROM t WHERE b=3.5e2 AND c = ''; -- end"));
        assert_ne!(one, fingerprint(b"SELECT a2 FROM t WHERE b = 12 AND c = 'it''s'"));
    }

    #[test]
    fn unfinished_text_ends_the_tokens() {
        for sql in ["a '", "a /*", "a /*/", "a --"] {
            assert_eq!(tokens(sql.as_bytes()).collect::<Vec<_>>(), [b"a"]);
        }
    }
}
