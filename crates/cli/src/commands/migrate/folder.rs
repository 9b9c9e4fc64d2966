//! The files of a migration. Each is a step with one place in the order, or is known not to be a step, or is refused.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::naming::{Rank, flyway_kind, own_folder};
use super::undoing;
use crate::commands::sql::text::{self, Piece};
use crate::output;

/// The endings of steps that only another tool can run.
const FOREIGN: &str = "cjs clj cs ddl erb exs go groovy gz j2 java jinja js kt lua mjs php pl py rb rs sh tmpl tpl ts xml yaml yml";

/// A file with a deleted step's name and this ending says that a database may go without that step.
pub const SKIP: &str = ".skip";
/// One with this says that all of a step is meant to run, though a part seems to undo the rest.
const WHOLE: &str = ".whole";

pub fn is_marked(step: &Path, ending: &str) -> bool {
    let mut path = step.as_os_str().to_owned();
    path.push(ending);
    Path::new(&path).exists()
}

/// One file.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub name: String,
    pub hash: String,
    pub sql: String,
    /// Why it may not be applied, unless some database has had it already.
    #[serde(skip)]
    pub flaw: Option<String>,
    /// Why it may not be applied even then.
    #[serde(skip)]
    pub undoing: Option<String>,
}

/// The steps in their order.
pub fn read(folder: &Path) -> anyhow::Result<Vec<Step>> {
    let all = sql_files(folder).with_context(|| format!("cannot read the folder {}", folder.display()))?;
    let stems = HashSet::from_iter(all.iter().map(|path| undoing::stem(path)));
    let (mut left_out, paths): (Vec<_>, Vec<_>) =
        all.iter().map(String::as_str).partition(|path| undoing::is_undo_file(path, &all, &stems));
    let has_step =
        |stem: &str| [".up.sql", ".sql"].iter().any(|ending| paths.contains(&&*format!("{stem}{ending}")));
    left_out
        .retain(|path| !path.ends_with("/down.sql") && !path.strip_suffix(".down.sql").is_some_and(has_step));
    if !left_out.is_empty() {
        output::warn(&[format!("these undo a step, and are left out: {}", left_out.join(", "))]);
    }
    ensure!(!paths.is_empty(), "{} has no .sql file", folder.display());
    let read = |path: &str| {
        let file = folder.join(path);
        let step = step_name(path).and_then(|name| Step::read(&file, name, &all));
        step.with_context(|| format!("cannot use {}", file.display()))
    };
    let steps = in_order(paths.into_iter().map(read).collect::<Result<_, _>>()?)?;
    ensure_as_in_journal(folder, &steps).map(|()| steps)
}

/// Their paths within the folder. Hidden files are editors' and archivers'.
fn sql_files(folder: &Path) -> anyhow::Result<Vec<String>> {
    ensure!(fs::metadata(folder)?.is_dir(), "it is not a folder");
    let (walk, mut paths) =
        (WalkDir::new(folder).min_depth(1).follow_links(true).sort_by_file_name(), Vec::new());
    let is_hidden =
        |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    for entry in walk.into_iter().filter_entry(|entry| !is_hidden(entry.path())) {
        let entry = match entry {
            Err(error) if error.depth() > 0 && error.path().is_some_and(is_hidden) => continue,
            Ok(entry) if entry.file_type().is_dir() => continue,
            entry => entry?,
        };
        let path = entry.path().strip_prefix(folder)?.to_string_lossy().into_owned();
        let file = entry.file_name().to_string_lossy().to_ascii_lowercase();
        let Some((stem, ending)) = file.trim_end().rsplit_once('.') else { continue };
        let is_numbered = stem.trim_start_matches('v').starts_with(|c: char| c.is_ascii_digit());
        let is_foreign = FOREIGN.split(' ').any(|it| it == ending)
            || (stem.ends_with(".sql") && ["conf", "txt"].contains(&ending));
        ensure!(
            !(is_foreign && (is_numbered || ["up", "migration"].contains(&stem))),
            "{path} is named like a step, but only .sql files can be applied; move it out"
        );
        paths.extend((ending == "sql").then_some(path));
    }
    Ok(paths)
}

/// The name under which a file is recorded. Only Flyway looks for steps at any depth, and lets them move.
fn step_name(path: &str) -> anyhow::Result<&str> {
    let file = path.rsplit('/').next().unwrap_or(path);
    let event = file.strip_prefix("before").or(file.strip_prefix("after"));
    ensure!(
        !event.is_some_and(|event| event.starts_with(char::is_uppercase)),
        "it is a callback of Flyway's, and not a step; move it out"
    );
    match flyway_kind(file) {
        Some("R") => bail!("Flyway repeats it whenever it changes, but a step runs once; give it a version"),
        Some("B") => {
            bail!("it is a baseline, which stands for other steps; keep either it, as a V file, or them")
        }
        Some(_) => Ok(file),
        None if own_folder(path).unwrap_or(path).contains('/') => bail!(
            "a step in a subfolder must be its up.sql or migration.sql, or Flyway's; move it up, or out"
        ),
        None => Ok(path),
    }
}

fn in_order(steps: Vec<Step>) -> anyhow::Result<Vec<Step>> {
    let mut ranked = Vec::from_iter(steps.into_iter().map(|step| (Rank::of(&step.name), step)));
    // Whether steps that are numbered in different ways have an order is for the databases' records to say.
    ranked.sort_by(|(a, first), (b, second)| {
        let by_kind = || (a.is_numbered(), &a.series).cmp(&(b.is_numbered(), &b.series));
        a.compare(b).unwrap_or_else(by_kind).then(first.name.cmp(&second.name))
    });
    for [(_, Step { name: first, .. }), (_, Step { name: second, .. })] in ranked.array_windows() {
        ensure!(first != second, "{first} is in two subfolders; name the one that is meant");
    }
    Ok(ranked.into_iter().map(|(_, step)| step).collect())
}

/// Drizzle applies only what its journal lists, and in that order.
fn ensure_as_in_journal(folder: &Path, steps: &[Step]) -> anyhow::Result<()> {
    const JOURNAL: &str = "meta/_journal.json";
    let journal: serde_json::Value = match fs::read_to_string(folder.join(JOURNAL)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        text => {
            text?.trim_start_matches('\u{feff}').parse().with_context(|| format!("cannot read {JOURNAL}"))?
        }
    };
    let mut tags = journal["entries"].as_array().into_iter().flatten().map(|entry| entry["tag"].as_str());
    for Step { name, .. } in steps {
        ensure!(
            tags.any(|tag| tag == name.strip_suffix(".sql")),
            "{JOURNAL} lacks {name}, or has it in another place"
        );
    }
    Ok(())
}

impl Step {
    fn read(path: &Path, name: &str, all: &[String]) -> anyhow::Result<Self> {
        let sql = fs::read_to_string(path)?;
        // A checkout on Windows is the same file.
        let hash =
            blake3::hash(sql.trim_start_matches('\u{feff}').replace("\r\n", "\n").trim_end().as_bytes());
        let flaw =
            ensure_sound(name, &sql, all).err().map(|why| format!("cannot use {}: {why}", path.display()));
        let undoing = undoing::undo_mark(&sql).filter(|_| !is_marked(path, WHOLE)).map(|mark| {
            format!(
                "cannot use {0}: what follows `{mark}` would be applied too; move it to a file that ends in \
                 .down.sql, or add an empty {0}{WHOLE} if it is a part of the step",
                path.display()
            )
        });
        Ok(Self { name: name.into(), hash: hash.to_string(), sql, flaw, undoing })
    }
}

/// Fails if running all of the file may not be what its author meant.
fn ensure_sound(name: &str, sql: &str, all: &[String]) -> anyhow::Result<()> {
    text::ensure_whole(sql)?;
    ensure!(
        text::pieces(sql).any(|piece| !matches!(piece, Piece::Code(";"))),
        "it is empty; if that is meant, write a comment in it"
    );
    ensure!(
        !undoing::may_be_undo_file(name, all),
        "it is named as if it undid a step that is not there; move it out, or rename it if it is a step"
    );
    ensure!(
        flyway_kind(name).is_none() || !text::code(sql).any(|code| code.contains("${")),
        "Flyway would fill in its ${{placeholder}}; write the value, or '$' || '{{' if it is none"
    );
    for piece in text::pieces(sql) {
        let Piece::Comment(comment) = piece else { continue };
        let said = comment[2..].trim().to_ascii_lowercase();
        let is_conditional =
            [" context", " dbms:", " labels:", " ignore:", " runalways:"].iter().any(|it| said.contains(it));
        let is_directive = ["precondition-", "+goose envsub on", "atlas:txtar", "atlas:checkpoint"]
            .iter()
            .any(|it| said.starts_with(it));
        ensure!(
            !(is_directive || (said.starts_with("changeset ") && is_conditional)),
            "`{}` tells another tool what to run, and would not be obeyed; leave only the SQL that is meant",
            comment.trim()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_tools_folders_give_their_steps_in_order_and_nothing_that_undoes_one() {
        for (steps, others) in [
            (
                "1_a.up.sql 2_scale_down.sql 3_undo_log.sql",
                "0_gone.down.sql 1_a.down.sql ._1_a.sql .old/1_a.sql",
            ),
            ("1-a-up.sql 2_b.sql 3.do.c.sql", "1-a-down.sql 2_b_rollback.sql 2_b.rollback.sql 3.undo.c.sql"),
            ("1_undo_log_up.sql 2_scale_down.sql", "1_undo_log_down.sql 2_scale_down_rollback.sql"),
            ("V1__a.sql V1.1__b.sql V2__shut_down.sql V10__d.sql", "U1__drop_a.sql"),
            ("1_a.sql 1.1_b.sql 1.1b_c.sql 1_2_d.sql 2_2fa.sql 999999999.sql 1000000000.sql", "down/1_a.sql"),
            ("V1_1__a.sql V1.2__b.sql", "README.md"),
            ("a_start.sql b_more.sql", "b_more_downgrade.sql"),
            ("1_a/UP.SQL 2_b/migration.sql", "1_a/DOWN.SQL 2_b/down.sql"),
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
}
