//! Recognising the SQL that undoes a step.
//!
//! Only a name that leaves no doubt gets a file left out. A doubtful name gets it refused, and so does a tool's mark or a
//! heading. A remark that merely has such a word does not.
//!
//! Add no more words or shapes. No list can be complete, and docs/tenants.md says that any other file runs whole.

use std::collections::HashSet;

use super::mirror;
use super::naming::{Rank, flyway_kind, words};
use crate::commands::sql::text::{Piece, pieces};

const UNDOING: &str =
    "down downs downgrade dn undo rollback revert reverse backward backwards backout teardown uninstall";
const UNDOING_ABROAD: &str = "annulation annulla annuler cofnij deshacer desfazer reverter revertir reversión reversão \
                              rückgängig terugdraaien wycofanie zurück ångra откат відкат 回滚 撤销 ロールバック 롤백";
/// The others have everyday meanings too, as in `ldap_dn` and `dns_reverse`.
const PLAINLY_UNDOING: &str = "down downs downgrade undo rollback revert";
/// What stands before the word in the marks of migration tools.
const TOOLS: [&str; 9] =
    ["migrate", "goose", "rambler", "dbmate", "micrate", "mig", "direction", "sql section", "create above"];
const DOING: &str = "up ups upgrade do forward forwards apply deploy install";
/// These add nothing to a comment that has one of the words above.
const FILLERS: &str = "above and begin below block change changes code command commands ddl end file for here how if \
                       instruction instructions it logic manual manually migrate migration migrations needed of only \
                       optional part plan procedure queries query run script scripts section sql start statement \
                       statements step steps strategy the this to";

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

/// The words of a file's path, without its ending.
pub fn stem(name: &str) -> Vec<String> {
    words(name.rsplit_once('.').map_or(name, |(stem, _)| stem))
}

/// Whether a file undoes a step for certain. `stems` are those of all the `names` in the folder.
pub fn is_undo_file(name: &str, names: &[String], stems: &HashSet<Vec<String>>) -> bool {
    let (own, lower) = (stem(name), name.to_lowercase());
    let has_twin = |at: usize| {
        let twin = |word: &str| [&own[..at], &words(word), &own[at + 1..]].concat();
        // `3_undo_log.sql` beside `3_log.sql` may well be a step.
        let bare = (at + 1 == own.len()).then_some(["", "migration"]).into_iter().flatten();
        is_among(PLAINLY_UNDOING, &own[at])
            && DOING.split(' ').chain(bare).any(|word| stems.contains(&twin(word)))
    };
    let has_part = |name: &str, list| name.to_lowercase().split('.').skip(1).any(|part| is_among(list, part));
    let is_its_step = |other: &String| {
        has_part(other, DOING) && Rank::of(other).compare(&Rank::of(name)).is_some_and(|it| it.is_eq())
    };
    [".down.sql", ".rollback.sql"].iter().any(|ending| lower.ends_with(ending))
        || name.rsplit('/').next().and_then(flyway_kind) == Some("U")
        || lower.split_once('/').is_some_and(|(folder, _)| is_among(UNDOING, folder))
        || (has_part(name, PLAINLY_UNDOING) && !has_part(name, DOING) && names.iter().any(is_its_step))
        || (0..own.len()).any(has_twin)
}

/// Whether a step is named as the undo file of a missing step would be. `others` are the folder's other files.
pub fn may_be_undo_file(name: &str, others: &[String]) -> bool {
    let (own, lower) = (stem(name), name.to_lowercase());
    let ending = |name: &str| {
        Some(name.to_lowercase().strip_suffix(".sql")?.rsplit_once(['_', '-', ' '])?.1.to_owned())
    };
    let is_undone = |other: &String| stem(other).split_last().is_some_and(|(_, rest)| rest == own);
    let is_forward = |other: &String| ending(other).is_some_and(|word| is_among(DOING, &word));
    let has_part = |list| lower.split('.').skip(1).any(|part| is_among(list, part));
    let ends_so = ending(name).is_some_and(|word| is_among(UNDOING, &word));
    flyway_kind(name).is_none()
        && !has_part(DOING)
        && (has_part(UNDOING) || (ends_so && others.iter().any(is_forward)))
        && !others.iter().any(is_undone)
}

/// The comment with which the undoing half of a file seems to begin.
pub fn undo_mark(sql: &str) -> Option<&str> {
    marked_half(sql).or_else(|| unmarked_half(sql)).or_else(|| mirror::axis(sql)).map(str::trim)
}

/// A comment's words, with `MigrateDown` as two and `roll back` as one.
fn remark(comment: &str) -> Vec<String> {
    let mut spaced = String::new();
    for c in comment.chars() {
        spaced.extend((c.is_uppercase() && spaced.ends_with(char::is_lowercase)).then_some(' '));
        spaced.push(c);
    }
    words(&words(&spaced).join(" ").replace("roll back", "rollback").replace("drop below", "down"))
}

/// Whether a comment's line is a heading or a tool's directive with one of these words, and not a sentence that has one.
fn is_heading(line: &str, list: &str) -> bool {
    let text = line.trim().trim_start_matches("/*").trim_end_matches("*/");
    let text = text.strip_prefix("--").or(text.strip_prefix("* ")).unwrap_or(text).trim();
    let said = remark(text);
    let has_word = |words: &[String]| words.iter().any(|word| is_among(list, word));
    let title = remark(text.split([':', ',', '(']).flat_map(|part| part.split(" - ")).next().unwrap_or(text));
    let adds_nothing = |word: &String| {
        is_among(list, word) || is_among(FILLERS, word) || word.contains(|c: char| c.is_ascii_digit())
    };
    let is_bare = [&title, &said].iter().any(|words| has_word(words) && words.iter().all(adds_nothing));
    let is_file_name = matches!(&said[..], [.., word, ending] if is_among(list, word) && ending == "sql")
        && !text.contains(' ');
    let is_set_off = text.starts_with(['#', '=', '/', '[', '<', '*']) || text.starts_with("--");
    let leads = matches!(&said[..], [first, second, ..] if is_among(list, first)
        && is_among(FILLERS, second)
        && (is_set_off || is_among("up down downgrade rollback", first)));
    is_bare || is_file_name || leads || is_directive(line, list)
}

fn is_directive(line: &str, list: &str) -> bool {
    let (said, text) = (remark(line), line.trim_start_matches(['-', '/', '*', ' ', '\t']));
    let has_word = |words: &[String]| words.iter().any(|word| is_among(list, word));
    let is_mark_of = |tool: &&str| {
        said.strip_prefix(&words(tool)[..]).and_then(|rest| rest.get(..1)).is_some_and(has_word)
    };
    TOOLS.iter().any(is_mark_of) || (text.starts_with(['+', '!', '@']) && has_word(&said))
}

/// Whether a line above all the SQL says that this undoes a step. One that says more, as `Revert #12`, describes a step.
fn heads_undo_file(line: &str) -> bool {
    let is_bare = remark(line).iter().all(|word| is_among(UNDOING, word) || is_among(FILLERS, word));
    is_directive(line, UNDOING) || (is_bare && is_heading(line, UNDOING))
}

fn marked_half(sql: &str) -> Option<&str> {
    let (mut mark, mut has_upper_half, mut is_liquibase) = (None, false, false);
    // An unknown tool's mark is the line at the top of the file, with `down` for `up`.
    let (mut last_code, mut counterparts) = (None, Vec::new());
    for piece in pieces(sql) {
        match piece {
            Piece::Code(code) if code != ";" && mark.is_some() => return mark,
            Piece::Code(code) => last_code = Some(code),
            Piece::Comment(comment) => {
                for line in comment.lines() {
                    let said = remark(line);
                    is_liquibase |= said.starts_with(&words("liquibase formatted sql"));
                    let leads = said.first().is_some_and(|word| is_among("downgrade rollback revert", word));
                    let follows_up = (has_upper_half && leads) || counterparts.contains(&said);
                    if let Some(at) =
                        said.iter().position(|word| word == "up").filter(|_| last_code.is_none())
                    {
                        counterparts.push([&said[..at], &words("down"), &said[at + 1..]].concat());
                    }
                    // Liquibase keeps the undoing SQL in the comment itself.
                    let is_inline = is_liquibase && said.first().is_some_and(|word| word == "rollback");
                    let is_mark = match last_code.is_some() || has_upper_half {
                        true => is_heading(line, UNDOING) || is_heading(line, UNDOING_ABROAD),
                        false => heads_undo_file(line),
                    };
                    mark = mark.or((!is_inline && (follows_up || is_mark)).then_some(line));
                    has_upper_half |= is_heading(line, "up ups upgrade forward");
                }
            }
        }
    }
    None
}

/// A comment in any words, after which the file drops what it has only just made and has made no use of.
fn unmarked_half(sql: &str) -> Option<&str> {
    let (mut unused, mut statement, mut comment) = (HashSet::new(), Vec::new(), None);
    for piece in pieces(sql).chain([Piece::Code(";")]) {
        match piece {
            Piece::Comment(text) if statement.is_empty() && !text.contains("statement-breakpoint") => {
                comment = comment.or(Some(text));
            }
            Piece::Comment(_) => {}
            Piece::Code(";") => {
                let has = |word| statement.iter().any(|it| it == word);
                match Vec::from_iter(statement.iter().map(String::as_str))[..] {
                    _ if has("select") || has("rename") => unused.clear(),
                    ["create", kind, name, ..] | ["alter", "table", kind, "add", name, ..] if !has(".") => {
                        unused.insert([kind, name].map(String::from));
                        comment = None;
                    }
                    ["drop", kind, name] | ["alter", "table", kind, "drop", name] => {
                        if unused.remove(&[kind, name].map(String::from)) && comment.is_some() {
                            return comment;
                        }
                    }
                    ["insert", ..] => unused.retain(|[kind, _]| kind != "trigger"),
                    [] | ["begin" | "commit" | "pragma", ..] => {}
                    _ => unused.clear(),
                }
                statement.clear();
            }
            Piece::Code(code) => {
                let word = code.trim_matches(['"', '`', '[', ']']).to_lowercase();
                statement.extend((!is_among("if not exists column virtual", &word)).then_some(word));
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sql_that_undoes_a_step_is_found_in_its_file() {
        let marks = "-- Down|--DOWN:|-- !Downs|-- //@UNDO|-- Down Migration|-- +goose Down|-- rambler down|/* Down */|\
                     -- Down script|-- DOWN (rollback)|---- create above / drop below ----|-- migrate:down transaction:false|\
                     -- To roll back, run:|-- Rollback: remove the table|-- ==== REVERT THE ROOMS TABLE ====|-- @MigrateDown|\
                     -- Undo the changes above|-- SQL section 'Down' is executed when this migration is rolled back";
        for mark in marks.split('|') {
            assert_eq!(undo_mark(&format!("CREATE TABLE t(a);\n{mark}\n---\nDROP TABLE t")), Some(mark));
            assert_eq!(undo_mark(&format!("UPDATE t SET a = 1; {mark}\nUPDATE t SET a = 0")), Some(mark));
            assert_eq!(undo_mark(&format!("CREATE TABLE t(a);\n{mark}\n-- DROP TABLE t\n")), None);
            assert_eq!(undo_mark(&format!("CREATE TABLE t(a);\n{mark}\n/*\nDROP TABLE t;\n*/")), None);
        }
        for sql in [
            "CREATE TABLE t(a);\n-- Zurück\nDROP TABLE IF EXISTS \"t\"",
            "ALTER TABLE t ADD b;\n-- Zurück\nALTER TABLE t DROP COLUMN b;",
        ] {
            assert_eq!(undo_mark(sql), Some("-- Zurück"));
        }
        for (up, down) in [
            ("UPDATE t SET a = a * 100", "UPDATE t SET a = a / 100"),
            ("UPDATE t SET a = 'x' WHERE a = 'y'", "UPDATE t SET a = 'y' WHERE a = 'x'"),
            (
                "UPDATE t SET a = 1 WHERE b; UPDATE u SET a = 1",
                "UPDATE t SET a = 0 WHERE b; UPDATE u SET a = 0",
            ),
            ("INSERT INTO t VALUES (1, 'x')", "DELETE FROM t WHERE b = 'x'"),
            ("ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"),
        ] {
            assert_eq!(undo_mark(&format!("{up};\n-- Kumoa\n{down}")), Some("-- Kumoa"), "{up}");
        }
        for sql in [
            "-- Rollback: drop the table\nCREATE TABLE t(a)",
            "UPDATE t SET a = a * 100;\n-- Fee\nUPDATE t SET a = a + 50",
            "UPDATE t SET a = 0;\n-- Staff\nUPDATE t SET a = 1 WHERE b",
            "UPDATE t SET a = 1 WHERE b = 0;\n-- Others\nUPDATE t SET a = 0 WHERE b = 1",
            "INSERT INTO t VALUES ('new');\n-- Tidy\nDELETE FROM t WHERE a = 'old'",
            "-- Undo the mistake of step 3\nDROP TABLE t",
            "SELECT 1;\n-- Round the prices down to whole cents\nUPDATE t SET a = 1",
            "INSERT INTO t VALUES ('\n-- Down\n'); SELECT 1",
            "CREATE TABLE s(a); INSERT INTO t SELECT * FROM s;\n-- Tidy\nDROP TABLE s",
        ] {
            assert_eq!(undo_mark(sql), None, "{sql}");
        }
    }
}
