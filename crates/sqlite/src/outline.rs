//! A statement's text without its values, which may leave the application's machine.

use pagefold_callbacks::sql;
use pagefold_client::LONGEST_STATEMENT;

/// After one of these words, whatever is in double quotes is a name.
const BEFORE_NAMES: &[&str] = &["as", "from", "into", "join", "set", "update"];
const GAP: &str = " ... ";

/// Each literal and parameter becomes `?`, and a list of them becomes one. Comments are left out, and so is the middle
/// of a long statement.
pub fn of(text: &[u8]) -> String {
    let pieces: Vec<&[u8]> = sql::pieces(text).collect();
    let mut kept: Vec<&[u8]> = Vec::with_capacity(pieces.len());
    for (at, &piece) in pieces.iter().enumerate() {
        let [before, after] =
            [at.wrapping_sub(1), at + 1].map(|at| pieces.get(at).copied().unwrap_or_default());
        let is_value = match piece {
            [b'\'' | b'?' | b'0'..=b'9', ..] => true,
            b"x" | b"X" => after.starts_with(b"'"),
            // SQLite takes it for a string if no column has that name.
            [b'"', ..] => !is_surely_a_name(before, after),
            _ => false,
        };
        match kept[..] {
            _ if !is_value => kept.push(piece),
            [.., b"?"] => {}
            [.., b"?", b","] => _ = kept.pop(),
            _ => kept.push(b"?"),
        }
    }
    shorten(String::from_utf8_lossy(&join(&kept)).into_owned())
}

fn is_surely_a_name(before: &[u8], after: &[u8]) -> bool {
    before == b"." || after == b"." || sql::is_any(before, BEFORE_NAMES) || (before, after) == (b",", b"=")
}

fn join(pieces: &[&[u8]]) -> Vec<u8> {
    let (mut text, mut before) = (Vec::new(), &b"("[..]);
    for &piece in pieces {
        let is_one_sign =
            matches!((before, piece), (b"<" | b">" | b"!" | b"=" | b"-", b"=" | b">") | (b"|", b"|"));
        if !is_one_sign
            && !matches!(before, b"(" | b"." | b":" | b"@" | b"$")
            && !matches!(piece, b")" | b"." | b",")
        {
            text.push(b' ');
        }
        text.extend_from_slice(piece);
        before = piece;
    }
    text
}

fn shorten(mut text: String) -> String {
    if text.len() > LONGEST_STATEMENT {
        let half = (LONGEST_STATEMENT - GAP.len()) / 2;
        text.replace_range(text.floor_char_boundary(half)..text.ceil_char_boundary(text.len() - half), GAP);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_is_left() {
        let text = br#"UPDATE "t" SET "a" = 'it''s', "b" = "secret" /* 7 */ WHERE "t"."c" IN (1, 2.5, x'0a', ?4) AND d >= -3"#;
        assert_eq!(of(text), r#"UPDATE "t" SET "a" = ?, "b" = ? WHERE "t"."c" IN (?) AND d >= - ?"#);
    }

    #[test]
    fn a_long_statement_keeps_both_ends() {
        let outline = of(format!("SELECT {} FROM t WHERE id = 1", ["größe"; 500].join(",")).as_bytes());
        assert!(outline.len() <= LONGEST_STATEMENT);
        assert!(outline.starts_with("SELECT größe, ") && outline.ends_with("FROM t WHERE id = ?"));
    }
}
