//! Whether foreign keys are on for a script. Some tools that write migrations run them with foreign keys on, and others off.
//!
//! Until the script or the operator has chosen, a statement runs only if it leaves the same rows either way.

use std::collections::BTreeSet;
use std::ffi::c_int;

use anyhow::{anyhow, ensure};
use rusqlite::ffi;

use super::{execute, explain, text};
use crate::library::{Asked, Connection, Statement};

const HOW_TO_CHOOSE: &str = "say how its own tool runs it: --foreign-keys on for sqlx and Prisma, or --foreign-keys off for \
    Alembic and Drizzle";

/// Each key's table and columns. `acts` is whether deleting the parent's row changes the child's.
const KEYS: &str = r#"SELECT t.name AS child, k."table" AS parent, k.on_delete NOT IN ('NO ACTION', 'RESTRICT') AS acts,
        k.on_update NOT IN ('NO ACTION', 'RESTRICT') AS follows,
        group_concat(format('"%w" NOT NULL', k."from"), ' AND ') AS is_set
    FROM main.sqlite_schema t, pragma_foreign_key_list(t.name, 'main') k WHERE t.type = 'table' GROUP BY t.name, k.id"#;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Choice {
    On,
    Off,
}

/// What the authorizer has learned of a statement.
#[derive(Default)]
pub struct Effects {
    setting: Option<String>,
    dropped: Option<String>,
    /// Its deletions and updates that no trigger makes, after those of its own table.
    knock_ons: BTreeSet<String>,
    own: Option<(c_int, String)>,
}

impl Effects {
    pub fn note(&mut self, Asked { action, first, second, trigger, .. }: Asked) {
        let Some(name) = first.filter(|_| trigger.is_none()) else { return };
        match action {
            ffi::SQLITE_PRAGMA if name.eq_ignore_ascii_case("foreign_keys") => {
                self.setting = second.map(Into::into)
            }
            ffi::SQLITE_DROP_TABLE => self.dropped = Some(name.into()),
            ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => {
                let (_, own) = self.own.get_or_insert_with(|| (action, name.into()));
                if action != ffi::SQLITE_INSERT && own != name {
                    self.knock_ons.insert(name.into());
                }
            }
            _ => {}
        }
    }
}

pub struct ForeignKeys {
    chosen: Option<Choice>,
    /// The script has turned them off, so its next `ON` only puts back this, which it found.
    suspended: Option<Option<Choice>>,
    /// What SQLite has been told.
    are_enforced: bool,
    /// The tables whose parents were dropped with nothing chosen.
    bereaved: BTreeSet<String>,
}

impl ForeignKeys {
    /// The connection must have them off.
    pub fn new(db: &Connection, chosen: Option<Choice>) -> anyhow::Result<Self> {
        let (suspended, are_enforced, bereaved) = Default::default();
        let mut this = Self { chosen, suspended, are_enforced, bereaved };
        this.enforce(db, chosen == Some(Choice::On)).map(|()| this)
    }

    pub fn are_chosen(&self) -> bool {
        self.chosen.is_some()
    }

    fn enforce(&mut self, db: &Connection, is_on: bool) -> anyhow::Result<()> {
        if std::mem::replace(&mut self.are_enforced, is_on) != is_on {
            db.enforce_foreign_keys(is_on)?;
        }
        Ok(())
    }

    /// Whether it must run in a transaction, so that it can be refused afterwards.
    pub fn will_check(&self, statement: &Statement) -> bool {
        let is_change = |verb: &str| {
            pagefold_callbacks::sql::is_any(
                verb.as_bytes(),
                &["insert", "update", "delete", "replace", "with"],
            )
        };
        !self.are_chosen() && statement.writes() && text::code(&statement.sql()).next().is_some_and(is_change)
    }

    /// Runs a statement by `work`, which returns what the authorizer has heard meanwhile.
    pub fn run(
        &mut self,
        db: &Connection,
        will_check: bool,
        effects: &Effects,
        work: impl FnOnce() -> anyhow::Result<Effects>,
    ) -> anyhow::Result<()> {
        if self.are_chosen() {
            return work().map(drop);
        }
        self.enforce(db, will_check)?;
        if !will_check {
            effects.dropped.iter().try_for_each(|table| self.allow_drop(db, table))?;
            return work().map(drop);
        }
        // With them on, and no key acting or broken in the end, the rows are those that it would leave with them off.
        db.execute("PRAGMA defer_foreign_keys = ON").map_err(|error| explain(db, error))?;
        let before = db.changes().1;
        let prepared_again = work()?;
        let (own, total) = db.changes();
        if total - before == own {
            return Ok(());
        }
        let (tables, own) = (&effects.knock_ons | &prepared_again.knock_ons, effects.own.as_ref());
        let is_suspect = |key: &Key| match own {
            Some((_, table)) if *table == key.child => key.child.eq_ignore_ascii_case(&key.parent),
            _ => tables.contains(&key.child),
        };
        match keys(db)?.into_iter().find(|key| (key.acts || key.follows) && is_suspect(key)) {
            Some(Key { child, .. }) => Err(depends(format!("it changes rows of {child}"))),
            None => Ok(()),
        }
    }

    fn allow_drop(&mut self, db: &Connection, table: &str) -> anyhow::Result<()> {
        let is_child = |key: &Key| key.parent.eq_ignore_ascii_case(table) && key.child != table;
        for Key { child, acts, is_set, .. } in keys(db)?.into_iter().filter(is_child) {
            let query =
                format!(r#"SELECT 1 FROM main."{}" WHERE {is_set} LIMIT 1"#, child.replace('"', "\"\""));
            if !db.text(&query).map_err(|error| explain(db, error))?.is_empty() {
                ensure!(!acts, depends(format!("dropping {table} changes rows of {child}")));
                self.bereaved.insert(child);
            }
        }
        Ok(())
    }

    /// An error may be one that the statement gives only with foreign keys on.
    pub fn advise(&self, error: anyhow::Error) -> anyhow::Error {
        let words = error.to_string();
        let is_of_keys =
            ["FOREIGN KEY constraint", "foreign key mismatch"].iter().any(|it| words.starts_with(it))
                || self.are_enforced && words.starts_with("no such table: main.");
        match is_of_keys && !self.are_chosen() {
            true => depends(format!("it fails with \"{error}\"")),
            false => error,
        }
    }

    /// Follows the script's own pragma, which SQLite heeds only outside a transaction.
    pub fn follow(&mut self, db: &Connection, effects: &Effects) -> anyhow::Result<()> {
        let Some(value) = &effects.setting else { return Ok(()) };
        self.check_changes(db)?;
        self.chosen = match means_on(value)? {
            true => self.suspended.take().unwrap_or(Some(Choice::On)),
            false => {
                self.suspended.get_or_insert(self.chosen);
                Some(Choice::Off)
            }
        };
        self.are_enforced = self.chosen == Some(Choice::On);
        Ok(db.enforce_foreign_keys(self.are_enforced)?)
    }

    /// Comes before a commit. Fails if what has run with nothing chosen has broken a key.
    pub fn check_changes(&self, db: &Connection) -> anyhow::Result<()> {
        if self.are_chosen() {
            return Ok(());
        }
        ensure!(!db.has_violations(), depends("it fails for a row that has no parent".into()));
        execute(db, "PRAGMA defer_foreign_keys = OFF")
    }

    /// Comes at the script's end, by when a table that it rebuilds is back.
    pub fn finish(mut self, db: &Connection) -> anyhow::Result<()> {
        self.check_changes(db)?;
        self.enforce(db, false)?;
        for child in &self.bereaved {
            let query = format!(
                "SELECT 1 FROM main.sqlite_schema t, pragma_foreign_key_check(t.name, 'main') WHERE t.name = '{}' LIMIT 1",
                child.replace('\'', "''")
            );
            let orphan = db.text(&query).map_err(|error| explain(db, error))?;
            ensure!(orphan.is_empty(), depends(format!("it fails for a row of {child} that has no parent")));
        }
        Ok(())
    }
}

#[derive(serde::Deserialize)]
struct Key {
    child: String,
    parent: String,
    acts: bool,
    follows: bool,
    is_set: String,
}

fn keys(db: &Connection) -> anyhow::Result<Vec<Key>> {
    let query = format!(
        "SELECT json_group_array(json_array(child, parent, json(iif(acts, 'true', 'false')), json(iif(follows, 'true', 'false')), is_set))
        FROM ({KEYS})"
    );
    Ok(serde_json::from_str(&db.text(&query).map_err(|error| explain(db, error))?)?)
}

fn depends(what: String) -> anyhow::Error {
    anyhow!("with foreign keys on {what}, and with them off it does not; {HOW_TO_CHOOSE}")
}

/// SQLite has its own ideas about values such as `1.5` and `256`.
fn means_on(value: &str) -> rusqlite::Result<bool> {
    let scratch = rusqlite::Connection::open_in_memory()?;
    scratch.pragma_update(None, "foreign_keys", value)?;
    scratch.pragma_query_value(None, "foreign_keys", |row| row.get(0))
}
