//! The table in which each database records its steps. A step's row is in the same commit as its changes, so the two can't
//! disagree, and a fork, a restore or a recovery takes the record along.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, bail, ensure};
use pagefold_client::{At, Name};
use pagefold_format::Label;

use super::folder::Step;
use super::naming::Rank;
use crate::commands::sql::{self, Engine, Passing, online};
use crate::each::{Done, Rows};
use crate::library::Library;
use crate::pattern::REHEARSAL;
use crate::read_only;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS main.pagefold_migrations(\
                     name TEXT PRIMARY KEY NOT NULL, hash TEXT NOT NULL, applied TEXT NOT NULL)";
/// How often a step is tried that loses its lock, or whose commit has no known outcome.
const TRIES: usize = 4;
/// A tenant could put a view in the table's place, and that may never end.
const MOST_INSTRUCTIONS: i32 = 10_000_000;

/// The hash of each step that a database has had, by its name, and the names in the order in which it had them.
pub struct Ledger(pub BTreeMap<String, String>, pub Vec<String>);

impl Ledger {
    pub fn read(database: &Name) -> anyhow::Result<Self> {
        let mut db = read_only::open(database, At::Latest)?;
        db.progress_handler(MOST_INSTRUCTIONS, Some(|| true))?;
        if !db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'pagefold_migrations'")?.exists([])? {
            return Ok(Self(BTreeMap::new(), Vec::new()));
        }
        let mut rows = db.prepare("SELECT name, hash FROM pagefold_migrations")?;
        let rows: Vec<(String, String)> =
            rows.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
        let order = rows.iter().map(|(name, _)| name.clone()).collect();
        Ok(Self(rows.into_iter().collect(), order))
    }

    pub fn has(&self, step: &Step) -> bool {
        self.0.get(&step.name) == Some(&step.hash)
    }

    /// The steps that it has yet to have. It fails if what it has had does not fit them.
    pub fn pending<'a>(&self, steps: &'a [Step]) -> anyhow::Result<&'a [Step]> {
        let (had, rest) =
            steps.split_at(steps.iter().take_while(|step| self.0.contains_key(&step.name)).count());
        had.iter().try_for_each(|step| ensure_unchanged(step, &self.0[&step.name]))?;
        for old in self.deleted(steps) {
            if let Some(Step { name, .. }) = rest.iter().find(|step| step.hash == self.0[old]) {
                bail!(
                    "{name} has been applied as {old}; give it that name again, or add a comment if it is to run once more"
                );
            }
        }
        if let Some(flaw) = rest.iter().find_map(|step| step.flaw.as_ref().or(step.undoing.as_ref())) {
            bail!("{flaw}");
        }
        if let Some(Step { name, .. }) = rest.iter().find(|step| self.0.contains_key(&step.name)) {
            bail!(
                "{} is new, but sorts before {name}, which has been applied; give it a later name",
                rest[0].name
            );
        }
        rest.iter().take(1).try_for_each(|next| ensure_later(next, self.deleted(steps)))?;
        Ok(rest)
    }

    /// The steps that it has had, and whose files are gone.
    pub fn deleted<'a>(&'a self, steps: &'a [Step]) -> impl Iterator<Item = &'a String> {
        let kept = HashSet::<_>::from_iter(steps.iter().map(|step| &step.name));
        self.0.keys().filter(move |name| !kept.contains(name))
    }
}

pub fn ensure_later<'a>(
    Step { name, .. }: &Step,
    mut applied: impl Iterator<Item = &'a String>,
) -> anyhow::Result<()> {
    let rank = Rank::of(name);
    match applied.find(|old| !rank.compare(&Rank::of(old)).is_none_or(Ordering::is_gt)) {
        Some(old) => bail!(
            "{name} is new, but sorts before {old} or has its number, and that has been applied; give it a later name"
        ),
        None => Ok(()),
    }
}

fn ensure_unchanged(Step { name, hash, .. }: &Step, applied: &str) -> anyhow::Result<()> {
    ensure!(hash == applied, "{name} was changed after it was applied; put it back, and add a new file");
    Ok(())
}

/// Makes a commit of each step that the database has not had by then. This is the work of its own process.
/// `work` is JSON: the names in its record, and the steps that are to follow.
pub fn apply(engine: &Engine, database: &str, work: &str) -> anyhow::Result<Done> {
    let (library, mut applied, mut rows) = (engine.start(database, work)?, Vec::new(), Rows::default());
    let (mut had, steps): (BTreeSet<String>, Vec<Step>) = serde_json::from_str(work)?;
    for step in steps {
        let begin = |number| match number == 1 && online::is_worth_trying(&step.sql) {
            true => online::BEGIN,
            false => "BEGIN IMMEDIATE",
        };
        let mut tries = (1..=TRIES)
            .map(|number| (number, apply_step(engine, &library, database, &step, &had, begin(number))));
        let may_pass =
            |outcome: &anyhow::Result<_>| outcome.as_ref().is_err_and(|error| error.is::<Passing>());
        let (_, outcome) =
            tries.find(|(number, it)| *number == TRIES || !may_pass(it)).expect("the last will do");
        let after =
            if applied.is_empty() { String::new() } else { format!(" (after {})", applied.join(", ")) };
        if let Some(more) = outcome.with_context(|| format!("{}{after}", step.name))? {
            applied.push(step.name.clone());
            rows.extend(more);
        }
        had.insert(step.name);
    }
    let words = format!("applied {}", applied.join(", "));
    Ok(if applied.is_empty() { Done::already() } else { Done { rows, ..words.into() } })
}

/// `None` if another run, or an earlier try, has made it.
fn apply_step(
    engine: &Engine,
    library: &Library,
    database: &str,
    step: &Step,
    expected: &BTreeSet<String>,
    begin: &str,
) -> anyhow::Result<Option<Rows>> {
    let mut db = sql::open(library, database, &Label::truncated(&format!("pagefold migrate {}", step.name)))?;
    let name = step.name.replace('\'', "''");
    sql::shape(&db, &step.sql)?;
    sql::execute(&db, &format!("{begin}; {TABLE}"))?;
    let applied = db.text(&format!("SELECT hash FROM main.pagefold_migrations WHERE name = '{name}'"));
    let applied = applied.map_err(|error| sql::explain(&db, error))?;
    if !applied.is_empty() {
        return ensure_unchanged(step, &applied).map(|()| None);
    }
    // Since the record was read, a run with another folder may have added to it, or a restore taken from it.
    let names = db.text("SELECT json_group_array(name) FROM main.pagefold_migrations");
    let names: BTreeSet<String> = serde_json::from_str(&names.map_err(|error| sql::explain(&db, error))?)?;
    if let Some(odd) = names.symmetric_difference(expected).next() {
        bail!(
            "its record of {odd} has changed meanwhile, as by a restore or a run with other files; run this again"
        );
    }
    let rows =
        engine.run(&mut db, &step.sql, database.ends_with(REHEARSAL)).context("nothing of it was saved")?;
    let row = format!("'{name}', '{}', strftime('%Y-%m-%dT%H:%M:%fZ')", step.hash);
    sql::execute(&db, &format!("INSERT INTO main.pagefold_migrations VALUES ({row})"))?;
    sql::commit(&db).map(|()| Some(rows))
}
