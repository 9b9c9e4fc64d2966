//! Whether foreign keys are on for a script. Some tools that write migrations run them with foreign keys on, and others off.
//!
//! Until the script or the operator has chosen, a statement runs only if it leaves the same rows either way.

use std::collections::BTreeSet;

use anyhow::{anyhow, bail, ensure};
use pagefold_callbacks::sql::is_any;
use rusqlite::ffi;

use super::{execute, explain, text};
use crate::library::{Asked, Connection};

const HOW_TO_CHOOSE: &str = "say how its own tool runs it: --foreign-keys on for sqlx, Prisma and Drizzle on better-sqlite3, or \
    --foreign-keys off for Alembic and Drizzle on libSQL";

/// The fields of each [`Key`], as JSON.
const KEYS: &str = r#"SELECT json_group_array(json(key)) FROM (
    SELECT json_array(t.name, k."table", k.on_delete, k.on_update, group_concat(format('"%w" NOT NULL', k."from"), ' AND ')) AS key
    FROM main.sqlite_schema t, pragma_foreign_key_list(t.name, 'main') k WHERE t.type = 'table' GROUP BY t.name, k.id)"#;

/// All that a statement may run besides its own text. Tables have defaults.
const STORED_CODE: &str = "SELECT group_concat(sql, char(10)) FROM (SELECT sql FROM main.sqlite_schema UNION ALL SELECT sql FROM temp.sqlite_schema)";

#[derive(Clone, serde::Deserialize)]
struct Key {
    child: String,
    parent: String,
    on_delete: String,
    on_update: String,
    /// The condition that a row has a parent.
    is_set: String,
}

fn acts(action: &str) -> bool {
    !["NO ACTION", "RESTRICT"].contains(&action)
}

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
    /// It deletes or updates, as a key's action would.
    alters_rows: bool,
}

impl Effects {
    pub fn note(&mut self, Asked { action, first, second, .. }: Asked) {
        match (action, first) {
            (ffi::SQLITE_PRAGMA, Some(name)) if name.eq_ignore_ascii_case("foreign_keys") => {
                self.setting = second.map(Into::into)
            }
            (ffi::SQLITE_DROP_TABLE, name) => self.dropped = name.map(Into::into),
            // The first use of a table-valued function is heard as a change of the schema's table.
            (ffi::SQLITE_DELETE | ffi::SQLITE_UPDATE, Some(table)) => {
                self.alters_rows |= !table.starts_with("sqlite_")
            }
            _ => {}
        }
    }
}

#[derive(Default)]
pub struct ForeignKeys {
    chosen: Option<Choice>,
    /// The script's last word was `OFF`.
    is_turned_off: bool,
    /// The script has turned them off and on again. Drizzle goes on to rebuild more tables then, so no `DROP TABLE` may cascade.
    spares_children: bool,
    /// What SQLite has been told.
    are_enforced: bool,
    /// `None` if the schema may have changed.
    keys: Option<Vec<Key>>,
    /// The tables whose parents were dropped, and must be back by the commit.
    bereaved: BTreeSet<String>,
}

impl ForeignKeys {
    /// The connection must have them off.
    pub fn new(db: &Connection, chosen: Option<Choice>) -> anyhow::Result<Self> {
        let mut this = Self { chosen, ..Self::default() };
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

    fn keys(&mut self, db: &Connection) -> anyhow::Result<&[Key]> {
        if self.keys.is_none() {
            self.keys = Some(serde_json::from_str(&db.text(KEYS).map_err(|error| explain(db, error))?)?);
        }
        Ok(self.keys.get_or_insert_default())
    }

    /// Runs a statement by `work`, which returns what has been heard as it was prepared again. The script's own transactions are inside ours if it `is_nested`.
    pub fn run(
        &mut self,
        db: &Connection,
        (sql, writes): (&str, bool),
        effects: &Effects,
        is_nested: bool,
        work: impl FnOnce() -> anyhow::Result<Effects>,
    ) -> anyhow::Result<()> {
        let verb = text::code(sql).find(|it| *it != ";").unwrap_or_default().as_bytes();
        if writes && is_any(verb, &["insert", "update", "delete", "replace", "with"]) {
            if !self.are_chosen() && !self.keys(db)?.is_empty() {
                return self.run_both_ways(db, sql, effects, work);
            }
            return self.enforce(db, self.chosen == Some(Choice::On)).and_then(|()| work().map(drop));
        }
        if !is_nested && is_any(verb, &["commit", "end", "release"]) {
            self.check_children(db)?;
        }
        let dropped = effects.dropped.as_ref().filter(|_| !self.are_chosen() || self.spares_children);
        dropped.map(|table| self.allow_drop(db, table)).transpose()?;
        self.enforce(db, self.chosen == Some(Choice::On) && dropped.is_none())?;
        self.keys = None;
        work().map(drop)
    }

    /// If no key acts and none is broken in the end, it leaves the same rows with them on as with them off.
    fn run_both_ways(
        &mut self,
        db: &Connection,
        sql: &str,
        effects: &Effects,
        work: impl FnOnce() -> anyhow::Result<Effects>,
    ) -> anyhow::Result<()> {
        let may_act = self.keys(db)?.iter().any(|key| acts(&key.on_delete) || acts(&key.on_update));
        let is_alone = db.is_autocommit();
        self.enforce(db, true)?;
        is_alone.then(|| execute(db, "BEGIN IMMEDIATE")).transpose()?;
        execute(db, "PRAGMA defer_foreign_keys = ON")?;
        may_act.then(|| execute(db, "SAVEPOINT pagefold_keys")).transpose()?;
        let (before, rowid) = (db.changes().1, db.last_insert_rowid());
        let alters_rows = work()?.alters_rows || effects.alters_rows;
        let (own, between) = db.changes();
        // Only a second run tells a key's changes from a trigger's.
        if may_act && alters_rows && between - before != own {
            ensure!(!db.has_violations(), depends("it fails for a row that has no parent"));
            // The second run is the one that is saved. These would tell it from the first.
            let returns = text::code(sql).any(|word| is_any(word.as_bytes(), &["returning"]));
            let stored = db.text(STORED_CODE).map_err(|error| explain(db, error))?;
            let counts = asks_for_changes(sql) || asks_for_changes(&stored);
            ensure!(!returns && !counts, depends("it may change more rows"));
            execute(db, "ROLLBACK TO pagefold_keys")?;
            db.set_last_insert_rowid(rowid);
            self.enforce(db, false)?;
            let between_runs = db.changes().1;
            execute(db, sql)?;
            ensure!(db.changes().1 - between_runs == between - before, depends("it changes more rows"));
        }
        may_act.then(|| execute(db, "RELEASE pagefold_keys")).transpose()?;
        is_alone.then(|| execute(db, "COMMIT")).transpose().map(drop)
    }

    fn allow_drop(&mut self, db: &Connection, table: &str) -> anyhow::Result<()> {
        let is_child = |key: &&Key| key.parent.eq_ignore_ascii_case(table) && key.child != table;
        for Key { child, on_delete, is_set, .. } in
            Vec::from_iter(self.keys(db)?.iter().filter(is_child).cloned())
        {
            let query =
                format!(r#"SELECT 1 FROM main."{}" WHERE {is_set} LIMIT 1"#, child.replace('"', "\"\""));
            if !db.text(&query).map_err(|error| explain(db, error))?.is_empty() {
                // Outside a transaction it would be saved before the table can be seen to be back.
                let may_wait = self.spares_children || !acts(&on_delete) && !db.is_autocommit();
                ensure!(may_wait, depends(&format!("dropping {table} fails, or changes rows of {child}")));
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
            true => depends(&format!("it fails with \"{error}\"")),
            false => error,
        }
    }

    /// Follows the script's own pragma, which SQLite heeds only outside a transaction.
    pub fn follow(&mut self, db: &Connection, effects: &Effects) -> anyhow::Result<()> {
        let Some(value) = &effects.setting else { return Ok(()) };
        self.check_changes(db)?;
        let is_on = means_on(value)?;
        self.spares_children = std::mem::replace(&mut self.is_turned_off, !is_on) && is_on;
        (self.chosen, self.are_enforced) = (Some(if is_on { Choice::On } else { Choice::Off }), is_on);
        Ok(db.enforce_foreign_keys(is_on)?)
    }

    /// Fails if what has run with nothing chosen has broken a key.
    fn check_changes(&self, db: &Connection) -> anyhow::Result<()> {
        if self.are_chosen() {
            return Ok(());
        }
        ensure!(!db.has_violations(), depends("it fails for a row that has no parent"));
        execute(db, "PRAGMA defer_foreign_keys = OFF")
    }

    fn check_children(&mut self, db: &Connection) -> anyhow::Result<()> {
        for child in std::mem::take(&mut self.bereaved) {
            let query = format!(
                "SELECT 1 FROM main.sqlite_schema t, pragma_foreign_key_check(t.name, 'main') WHERE t.name = '{}' LIMIT 1",
                child.replace('\'', "''")
            );
            if !db.text(&query).map_err(|error| explain(db, error))?.is_empty() {
                ensure!(self.are_chosen(), depends(&format!("it can't drop the parent of rows of {child}")));
                bail!(
                    "it drops a table, and leaves a row of {child} with no parent; delete such rows first, or put \
                     PRAGMA foreign_keys = OFF before that DROP TABLE"
                );
            }
        }
        Ok(())
    }

    /// Comes at the script's end, by when a table that it rebuilds is back.
    pub fn finish(mut self, db: &Connection) -> anyhow::Result<()> {
        self.check_changes(db)?;
        self.enforce(db, false)?;
        self.check_children(db)
    }
}

/// Whether it calls `changes()` or `total_changes()`. A table of that name has something between its brackets.
fn asks_for_changes(sql: &str) -> bool {
    Vec::from_iter(text::code(sql)).windows(3).any(|words| {
        let name = words[0].trim_matches(['"', '`', '[', ']']);
        is_any(name.as_bytes(), &["changes", "total_changes"]) && words[1..] == ["(", ")"]
    })
}

fn depends(what: &str) -> anyhow::Error {
    anyhow!("it depends on foreign keys, since with them on {what}; {HOW_TO_CHOOSE}")
}

/// SQLite has its own ideas about values such as `1.5` and `256`.
fn means_on(value: &str) -> rusqlite::Result<bool> {
    let scratch = rusqlite::Connection::open_in_memory()?;
    scratch.pragma_update(None, "foreign_keys", value)?;
    scratch.pragma_query_value(None, "foreign_keys", |row| row.get(0))
}
