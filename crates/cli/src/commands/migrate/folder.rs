//! The files of a migration.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::output;

/// A shorter number in a name is padded to this, so that `9_` comes before `10_`. Dates sort as they are.
const DIGITS: usize = 8;
/// Prisma, Drizzle and Diesel give each step a folder, with one of these in it.
const STEP_IN_A_FOLDER: [&str; 2] = ["migration.sql", "up.sql"];
/// How other tools mark the SQL that undoes a step, in a file's name or in a comment.
const UNDOING: [&str; 5] = ["down", "downs", "undo", "rollback", "revert"];
/// What else such a comment may say, as in `-- +goose Down`.
const TOOLS: [&str; 3] = ["migrate", "migration", "goose"];

/// One file.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub name: String,
    pub hash: String,
    pub sql: String,
}

/// The steps in their order.
pub fn read(folder: &Path) -> anyhow::Result<Vec<Step>> {
    let mut names = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot read the folder {}", folder.display()))?
    {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let own = name.to_ascii_lowercase().ends_with(".sql").then(|| name.clone());
        let inner = STEP_IN_A_FOLDER.map(|file| format!("{name}/{file}"));
        names.extend(inner.into_iter().find(|inner| folder.join(inner).is_file()).or(own));
    }
    names.retain(|name| !name.starts_with('.'));
    let all = HashSet::from_iter(names.iter().map(|name| words(name)));
    let left_out = Vec::from_iter(names.extract_if(.., |name| undoes_a_step(name, &all)));
    let unusual = Vec::from_iter(left_out.into_iter().filter(|name| !name.ends_with(".down.sql")));
    if !unusual.is_empty() {
        output::warn(&[format!("these undo a step, and are left out: {}", unusual.join(", "))]);
    }
    ensure!(!names.is_empty(), "{} has no .sql file", folder.display());
    names.sort_by_cached_key(|name| (padded(name), name.clone()));
    let read = |name: String| {
        let path = folder.join(&name);
        Step::read(&path, name).with_context(|| format!("cannot use {}", path.display()))
    };
    names.into_iter().map(read).collect()
}

fn words(text: &str) -> Vec<String> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// Flyway's `V1_2__name.sql` is made of a letter, a version and a description.
fn flyway(name: &str) -> Option<(&str, &str, &str)> {
    let (head, description) = name.split_once("__")?;
    let (letter, version) = head.split_at_checked(1)?;
    (["V", "U"].contains(&letter) && version.starts_with(|c: char| c.is_ascii_digit())).then_some((
        letter,
        version,
        description,
    ))
}

/// `3_scale.down.sql` does. So does `3_scale_down.sql` beside `3_scale.sql` or `3_scale_up.sql`, but alone it is a step.
fn undoes_a_step(name: &str, all: &HashSet<Vec<String>>) -> bool {
    let own = words(name);
    let has_twin = |at: usize| {
        let twin = |word| [&own[..at], &words(word), &own[at + 1..]].concat();
        UNDOING.contains(&&*own[at]) && ["", "up", "do"].into_iter().any(|word| all.contains(&twin(word)))
    };
    name.to_lowercase().split('.').skip(1).any(|part| UNDOING.contains(&part))
        || flyway(name).is_some_and(|(letter, ..)| letter == "U")
        || (0..own.len()).any(has_twin)
}

/// A comment such as `-- Down` or `-- migrate:down`, if SQL follows it.
fn undo_mark(sql: &str) -> Option<&str> {
    let is_mark = |line: &&str| {
        let words = words(line.strip_prefix("--").unwrap_or_default());
        match &Vec::from_iter(words.iter().map(String::as_str))[..] {
            [word] | [word, "migration"] => UNDOING.contains(word),
            ["create", "above", "drop", "below"] => true,
            [tool, word, ..] => TOOLS.contains(tool) && UNDOING.contains(word),
            [] => false,
        }
    };
    let mut lines = sql.lines().map(str::trim);
    lines.find(is_mark).filter(|_| lines.any(|line| !line.is_empty() && !line.starts_with("--")))
}

impl Step {
    fn read(path: &Path, name: String) -> anyhow::Result<Self> {
        let sql = fs::read_to_string(path)?;
        ensure!(!sql.contains('\0'), "it has a NUL, at which SQLite would stop reading");
        // Either would be recorded as applied, though it has done nothing.
        ensure!(!sql.trim().is_empty(), "it is empty; if that is meant, write a comment in it");
        ensure!(
            sql.contains('\n') || !sql.contains('\r'),
            "its lines end in CR alone, which does not end a comment; save it with LF"
        );
        if let Some(mark) = undo_mark(&sql) {
            bail!("what follows `{mark}` would be applied too; move it to a file that ends in .down.sql");
        }
        // A checkout on Windows is the same file.
        let hash =
            blake3::hash(sql.trim_start_matches('\u{feff}').replace("\r\n", "\n").trim_end().as_bytes());
        Ok(Self { name, hash: hash.to_string(), sql })
    }
}

fn padded(name: &str) -> Vec<u8> {
    let pad = |run: &[u8]| {
        let zeros = if run[0].is_ascii_digit() { DIGITS.saturating_sub(run.len()) } else { 0 };
        [&b"0".repeat(zeros), run].concat()
    };
    // Version 1 comes before 1.1.
    let name =
        flyway(name).map_or(name.into(), |(letter, version, rest)| format!("{letter}{version} {rest}"));
    name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()).flat_map(pad).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_tools_folders_give_their_steps_in_order_and_nothing_that_undoes_one() {
        for (steps, others) in [
            (
                "1_a.up.sql 2_scale_down.sql 3_undo_log.sql",
                "0_gone.down.sql 1_a.down.sql ._1_a.sql old/1_a.sql",
            ),
            ("1-a-up.sql 2_b.sql 3.do.c.sql", "1-a-down.sql 2_b_rollback.sql 2_b.rollback.sql 3.undo.c.sql"),
            ("1_undo_log_up.sql 2_scale_down.sql", "1_undo_log_down.sql 2_scale_down_rollback.sql"),
            ("V1__a.sql V1.1__b.sql V2__shut_down.sql V10__d.sql", "U1__drop_a.sql"),
            ("2024_a/migration.sql 2025_b/up.sql", "2025_b/down.sql migration_lock.toml"),
        ] {
            let folder = tempfile::tempdir().unwrap();
            for path in steps.split(' ').chain(others.split(' ')).map(|name| folder.path().join(name)) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, "SELECT 1").unwrap();
            }
            assert_eq!(
                Vec::from_iter(read(folder.path()).unwrap().into_iter().map(|it| it.name)).join(" "),
                steps
            );
        }
    }

    #[test]
    fn sql_that_undoes_a_step_is_found_in_its_file() {
        for mark in ["-- Down", "--DOWN:", "-- !Downs", "-- //@UNDO", "-- Down Migration", "-- +goose Down"] {
            assert_eq!(undo_mark(&format!("CREATE TABLE t(a);\n{mark}\n---\nDROP TABLE t")), Some(mark));
            assert_eq!(undo_mark(&format!("CREATE TABLE t(a);\n{mark}\n-- DROP TABLE t\n")), None);
        }
        assert_eq!(undo_mark("-- Undo the mistake of step 3\nDROP TABLE t"), None);
    }
}
