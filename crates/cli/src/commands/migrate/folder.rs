//! The files of a migration.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// A shorter number in a name is padded to this, so that `9_` comes before `10_`. Dates sort as they are.
const DIGITS: usize = 8;
/// Other tools keep the SQL that undoes a step in the same file, after one of these.
const UNDO_MARKS: [&str; 3] = ["-- migrate:down", "-- +goose down", "-- +migrate down"];

/// One file.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub name: String,
    pub hash: String,
    pub sql: String,
}

/// The steps in their order.
pub fn read(folder: &Path) -> anyhow::Result<Vec<Step>> {
    let mut steps = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot read the folder {}", folder.display()))?
    {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let ends_with = |end| name.to_ascii_lowercase().ends_with(end);
        if ends_with(".sql") && !ends_with(".down.sql") && !name.starts_with('.') {
            steps.push(
                Step::read(&entry.path(), name)
                    .with_context(|| format!("cannot use {}", entry.path().display()))?,
            );
        }
    }
    ensure!(!steps.is_empty(), "{} has no .sql file", folder.display());
    steps.sort_by_cached_key(|step| (padded(&step.name), step.name.clone()));
    Ok(steps)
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
        let undoes =
            |line: &&str| UNDO_MARKS.iter().any(|mark| line.trim().to_ascii_lowercase().starts_with(mark));
        if let Some(mark) = sql.lines().find(undoes) {
            anyhow::bail!(
                "what follows `{}` would be applied too; move it to a file that ends in .down.sql",
                mark.trim()
            );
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
    name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()).flat_map(pad).collect()
}
