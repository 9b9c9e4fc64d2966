//! The judge: plain SQLite, running one attempt at a time.
//!
//! It picks its own ids, except in two cases in which it *dictates* to SQLite those that the attempt was told: for an
//! attempt that did not commit, which may have had them from a rowid allocation, and for loose and ordered ids.

use std::collections::{BTreeMap, HashSet};
use std::slice;
use std::sync::{Arc, Mutex};

use pagefold_tests::Sql;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Rows, ffi};

use super::schema::{Kind, Schema};
use super::session::{Answer, Edit, Operation, PURE, Query, Session};
use super::{Ids, preupdate};
use crate::record::{Counts, Place};

/// For a row that is not going to be inserted. No row has it, and it raises no sequence.
const UNUSED_ID: i64 = -1 << 40;

/// One transaction, committed or not.
#[derive(Debug)]
pub struct Attempt {
    pub steps: Vec<Step>,
    pub place: Place,
    /// Who made it, and how many attempts that actor had made before.
    pub actor: usize,
    pub number: usize,
    /// As it was before the first step.
    pub last_insert_rowid: i64,
}

#[derive(Debug)]
pub struct Step {
    pub operation: Operation,
    pub answer: Answer,
    /// Whether the application had put [`odd_sign`] in the place of SQLite's `sign`.
    pub has_own_sign: bool,
    pub has_preupdate_hook: bool,
}

pub struct Judge<'a> {
    session: Session,
    schema: &'a Schema,
    script: Arc<Mutex<Script>>,
    /// Whether each id that it dictates has to be the highest of its table.
    are_ordered: bool,
    /// The tables whose ids are loose or ordered.
    loose: Vec<String>,
    /// Those of them that have AUTOINCREMENT.
    loose_sequences: Vec<String>,
    /// Every id that has been saved in those, and the highest that each sequence has been seen at.
    saved_ids: HashSet<(String, i64)>,
    sequences: BTreeMap<String, i64>,
    pub counts: Counts,
}

/// What the judge's own functions answer during one step.
#[derive(Default)]
struct Script {
    has_own_sign: bool,
    /// The tables whose ids are dictated, and the edits that the step was told of.
    tables: Vec<String>,
    edits: Vec<Edit>,
    calls: usize,
    /// The ids that have been dictated in this attempt.
    dictated: Vec<(String, i64)>,
}

impl Attempt {
    /// Whether it has tried to create or drop an index.
    pub fn touches_an_index(&self) -> bool {
        let is_one = |sql: &str| {
            ["CREATE INDEX", "CREATE UNIQUE INDEX", "DROP INDEX"].iter().any(|it| sql.starts_with(it))
        };
        self.steps.iter().any(|step| matches!(&step.operation, Operation::Run(query) if is_one(&query.sql)))
    }

    /// Whether one of its own statements has ended it. Any other is rolled back.
    fn has_ended_itself(&self) -> bool {
        self.steps.iter().any(|it| matches!(it.operation, Operation::Run(_)) && !it.answer.is_in_transaction)
    }

    /// For one that made no version: whether it tried to write, and has not been told that it committed.
    fn may_have_other_ids(&self) -> bool {
        let has = |test: fn(&Query, &Answer) -> bool| {
            self.steps
                .iter()
                .any(|step| matches!(&step.operation, Operation::Run(query) if test(query, &step.answer)))
        };
        has(|query, _| query.is_edit())
            && !has(|query, answer| ["COMMIT", "RELEASE t"].contains(&&*query.sql) && answer.error.is_none())
    }
}

impl<'a> Judge<'a> {
    pub fn new(schema: &'a Schema, setup: &str, ids: Ids) -> Self {
        let session = Session::new(Connection::open_in_memory().unwrap());
        let script = Arc::new(Mutex::new(Script::default()));
        let (for_ids, for_sign, hooks) = (script.clone(), script.clone(), session.hooks.clone());
        let new_id = move |call: &mut Context<'_>| {
            Ok(for_ids.lock().unwrap().new_id(call.get(0)?, call.get(1)?, &hooks.lock().unwrap().edits))
        };
        let plain = Connection::open_in_memory().unwrap();
        let sign = move |call: &mut Context<'_>| match for_sign.lock().unwrap().has_own_sign {
            true => odd_sign(call),
            false => plain
                .prepare_cached("SELECT sign(?)")?
                .query_row([call.get::<rusqlite::types::Value>(0)?], |row| row.get(0)),
        };
        session.db.create_scalar_function("new_id", 2, FunctionFlags::SQLITE_INNOCUOUS, new_id).unwrap();
        session.db.create_scalar_function("sign", 1, PURE, sign).unwrap();
        session.db.run(&uncomment(setup));
        session
            .db
            .run(&format!("{}; ATTACH ':memory:' AS judge; CREATE TABLE judge.last(x)", schema.pragmas));
        let loose = schema.tables.iter().filter(|table| table.has_loose_ids(ids));
        let loose_sequences = loose.clone().filter(|table| table.kind == Kind::Autoincrement);
        let loose_sequences = loose_sequences.map(|table| table.name.clone()).collect();
        let loose = loose.map(|table| table.name.clone()).collect();
        let (saved_ids, sequences, counts) = Default::default();
        let are_ordered = ids == Ids::Ordered;
        Self { session, schema, script, are_ordered, loose, loose_sequences, saved_ids, sequences, counts }
    }

    /// Replays an attempt, once every commit before it has been.
    pub fn replay(&mut self, attempt: &Attempt) -> Result<(), String> {
        if let Place::Made(_) = attempt.place {
            self.play(attempt, self.loose.clone())?;
            self.count_gaps();
            return self.check_loose_ids(attempt);
        }
        let read = |sql: String| (self.session.run(&Query::plain(&sql)), sql);
        let before: Vec<_> = self.contents().filter(|_| attempt.has_ended_itself()).map(read).collect();
        let all = self.schema.tables.iter().map(|table| table.name.clone());
        self.play(attempt, if attempt.may_have_other_ids() { all.collect() } else { self.loose.clone() })?;
        for (found, sql) in before {
            self.expect(&sql, &found).map_err(|it| format!("it made no version, yet it changes {it}"))?;
        }
        if let Some((table, id)) = self.script.lock().unwrap().dictated.first() {
            let highest = self.session.db.number(&format!("SELECT coalesce(max(rowid), 0) FROM {table}"));
            self.counts.add("failed attempts whose ids left a gap", u64::from(*id > highest + 1));
        }
        Ok(())
    }

    /// Whether a connection sees a sound file, which holds what the replay has come to.
    pub fn compare(&mut self, other: &Session) -> Result<(), String> {
        for sql in self.contents().chain(["PRAGMA integrity_check".into()]) {
            self.expect(&sql, &other.run(&Query::plain(&sql)))?;
        }
        for table in &self.loose_sequences {
            let sql = format!("SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = '{table}'");
            let (found, least) = (other.db.number(&sql), self.sequences.entry(table.clone()).or_default());
            *least = self.session.db.number(&sql).max(*least);
            if found < std::mem::replace(least, found) {
                return Err(format!("the sequence of {table} has fallen to {found}"));
            }
        }
        Ok(())
    }

    /// The queries that show all that a database holds.
    fn contents(&self) -> impl Iterator<Item = String> {
        let tables = self.schema.tables.iter().map(|it| format!("SELECT {}, * FROM {}", it.rowid(), it.name));
        let rest = ["SELECT name FROM sqlite_schema", "PRAGMA user_version"];
        let sequences = (self.schema.has_sequences() && self.loose_sequences.is_empty())
            .then_some("SELECT * FROM sqlite_sequence");
        tables.chain(rest.into_iter().chain(sequences).map(String::from))
    }

    fn expect(&self, sql: &str, found: &Answer) -> Result<(), String> {
        let expected = self.session.run(&Query::plain(sql));
        let is_same = (&found.rows, found.error) == (&expected.rows, expected.error);
        if is_same { Ok(()) } else { Err(format!("{sql}\n{}", difference(found, &expected))) }
    }

    fn play(&mut self, attempt: &Attempt, tables: Vec<String>) -> Result<(), String> {
        let db = &self.session.db;
        if db.last_insert_rowid() != attempt.last_insert_rowid {
            let sql = "REPLACE INTO judge.last(rowid) VALUES (?)";
            db.prepare_cached(sql).unwrap().execute([attempt.last_insert_rowid]).unwrap();
        }
        *self.session.hooks.lock().unwrap() = Default::default();
        *self.script.lock().unwrap() = Script { tables, ..Script::default() };
        let outcome = self.play_steps(&mut attempt.steps.iter(), None);
        let is_open = !db.is_autocommit();
        self.session.end_attempt();
        if attempt.touches_an_index() {
            self.session.reload_statistics();
        }
        match attempt.place {
            Place::Made(_) if is_open => outcome.and(Err("it was saved, though it was not told so".into())),
            _ => outcome,
        }
    }

    /// Goes on to the end, or until the cursor is closed.
    fn play_steps(
        &self,
        steps: &mut slice::Iter<'_, Step>,
        mut cursor: Option<&mut Rows<'_>>,
    ) -> Result<(), String> {
        while let Some(step) = steps.next() {
            let Step { operation, answer: found, .. } = step;
            let is_dictating = self.script.lock().unwrap().cue(step);
            preupdate::set(&self.session.db, step.has_preupdate_hook);
            // A read that was cut short must have given the first rows of the right answer.
            let most_rows = |usual: usize| if found.is_cut_short() { found.rows.len() } else { usual };
            let expected = match operation {
                Operation::Open(query) => {
                    let rest = self.session.with_cursor(query, |cursor| self.play_steps(steps, Some(cursor)));
                    rest.ok_or("it could not be prepared")??;
                    continue;
                }
                Operation::Close => break,
                Operation::Fetch(count) => self.session.fetch(cursor.as_mut().unwrap(), most_rows(*count)),
                Operation::Run(query)
                    if found.is_cut_short() && (query.is_edit() || found.rows.is_empty()) =>
                {
                    continue;
                }
                Operation::Run(query) if is_dictating && self.rests_on_unknown_id(query, found) => continue,
                Operation::Run(query) => {
                    // A rowid in the text can make SQLite check a foreign key after the insert, and not before.
                    let has_failed_early = found.error.is_some() && found.edits.is_empty();
                    let sql = if is_dictating && !has_failed_early {
                        uncomment(&query.sql)
                    } else {
                        with_triggers(&query.sql)
                    };
                    let earlier_ids = self.script.lock().unwrap().dictated.len();
                    let expected = self.session.run(&Query {
                        sql,
                        most_rows: most_rows(query.most_rows),
                        ..query.clone()
                    });
                    if self.are_ordered && expected.error.is_none() {
                        self.check_order(earlier_ids, &expected.edits)?;
                    }
                    if query.sql.contains("sqlite_sequence") && self.dictates_a_sequence() {
                        continue;
                    }
                    expected
                }
                Operation::Blob { .. } if found.is_cut_short() => continue,
                Operation::Blob { table, rowid, byte } => self.session.use_blob(table, *rowid, *byte),
            };
            if if found.is_cut_short() { found.rows != expected.rows } else { *found != expected } {
                let plan = match operation {
                    Operation::Run(query) => format!("\n  by the plan {:?}", self.session.plan(query)),
                    _ => String::new(),
                };
                return Err(format!("{operation:?}\n{}{plan}", difference(found, &expected)));
            }
        }
        Ok(())
    }

    /// No row is above an id that a statement has just been given, unless the statement went on to put it there.
    fn check_order(&self, earlier_ids: usize, edits: &[Edit]) -> Result<(), String> {
        for (table, id) in &self.script.lock().unwrap().dictated[earlier_ids..] {
            let later = edits.iter().filter(|edit| edit.table == *table).map(|edit| edit.rowid);
            let later: Vec<_> =
                later.skip_while(|rowid| rowid != id).map(|rowid| rowid.to_string()).collect();
            let sql = format!(
                "SELECT count(*) FROM {table} WHERE rowid > {id} AND rowid NOT IN ({})",
                later.join(",")
            );
            if !later.is_empty() && self.session.db.number(&sql) > 0 {
                return Err(format!("{table} was given the id {id} after a higher one"));
            }
        }
        Ok(())
    }

    /// Whether a new row was refused for its parent, which with another id it might itself have been.
    fn rests_on_unknown_id(&self, query: &Query, found: &Answer) -> bool {
        let mut tables = self.schema.tables.iter().enumerate();
        found.error == Some(ffi::SQLITE_CONSTRAINT_FOREIGNKEY)
            && found.edits.is_empty()
            && tables.any(|(number, it)| {
                it.parent == number && query.sql.contains(&format!("new_id('{}'", it.name))
            })
    }

    fn dictates_a_sequence(&self) -> bool {
        let dictated = &self.script.lock().unwrap().tables;
        self.schema.tables.iter().any(|it| it.kind == Kind::Autoincrement && dictated.contains(&it.name))
    }

    /// Counts the rows that a commit has added above an unused id, in tables without AUTOINCREMENT.
    fn count_gaps(&mut self) {
        let dictated = &self.script.lock().unwrap().dictated;
        for (table, id) in dictated.iter().filter(|(table, _)| !self.loose_sequences.contains(table)) {
            let sql = format!("SELECT total(rowid) = {id} FROM {table} WHERE rowid IN ({id} - 1, {id})");
            self.counts.add("loose rowids that left a gap", self.session.db.number(&sql) as u64);
        }
    }

    /// No id that AUTOINCREMENT picks in a commit has been saved before. In any table, a dictated id that is in use would
    /// have broken a constraint, or replaced a row.
    fn check_loose_ids(&mut self, attempt: &Attempt) -> Result<(), String> {
        let edits = attempt.steps.iter().flat_map(|step| &step.answer.edits);
        let inserted: HashSet<_> = edits
            .filter(|edit| edit.is_insert && self.loose_sequences.contains(&edit.table))
            .map(|edit| (edit.table.clone(), edit.rowid))
            .collect();
        for id @ (table, rowid) in &inserted {
            let is_saved =
                self.session.db.number(&format!("SELECT count(*) FROM {table} WHERE id = {rowid}")) > 0;
            let is_picked = self.script.lock().unwrap().dictated.contains(id);
            // `OR FAIL` keeps rows without raising the sequence, so SQLite itself gives their ids out again once they
            // have been deleted. They must still be new when they are picked.
            let is_uncounted = attempt.steps.iter().filter(|step| step.answer.error.is_none()).all(|step| {
                !step.answer.edits.iter().any(|it| it.is_insert && (&it.table, it.rowid) == (table, *rowid))
            });
            self.counts.add("loose ids", u64::from(is_saved && is_picked));
            if is_saved && !self.saved_ids.insert(id.clone()) && is_picked {
                return Err(format!("{table} has had the id {rowid} before"));
            }
            if is_saved && is_picked && is_uncounted {
                self.saved_ids.remove(id);
            }
        }
        Ok(())
    }
}

impl Script {
    /// Gets ready for a step, and says whether any ids are dictated.
    fn cue(&mut self, step: &Step) -> bool {
        self.edits = step.answer.edits.clone();
        (self.has_own_sign, self.calls) = (step.has_own_sign, 0);
        !self.tables.is_empty()
    }

    /// The id for a table's next row, after the judge's own edits so far. `None` leaves it to SQLite.
    fn new_id(&mut self, table: String, is_batch: bool, so_far: &[Edit]) -> Option<i64> {
        self.tables.contains(&table).then_some(())?;
        let is_here = |edit: &Edit| edit.is_insert && edit.table == table;
        let place = if is_batch { self.calls } else { so_far.iter().filter(|edit| is_here(edit)).count() };
        self.calls += usize::from(is_batch);
        let next = self.edits.iter().enumerate().filter(|(_, edit)| is_here(edit)).nth(place);
        // An id whose row has yet to be deleted is meant for a later insert. This one is going to be skipped.
        let is_free = |(at, insert): &(usize, &Edit)| {
            let until_then = self.edits.get(so_far.len()..*at).unwrap_or_default();
            until_then.iter().all(|edit| (&edit.table, edit.rowid) != (&insert.table, insert.rowid))
        };
        let id = next.filter(is_free).map_or(UNUSED_ID - place as i64, |(_, edit)| edit.rowid);
        self.dictated.push((table, id));
        Some(id)
    }
}

/// What an application puts in the place of SQLite's `sign`.
pub fn odd_sign(call: &mut Context<'_>) -> rusqlite::Result<Option<i64>> {
    Ok(Some(if let ValueRef::Integer(number) = call.get_raw(0) { number % 5 } else { 4 }))
}

fn uncomment(sql: &str) -> String {
    sql.replace("/*[", "").replace("]*/", "")
}

/// The application's own text, except that a new trigger must be able to dictate ids later.
fn with_triggers(sql: &str) -> String {
    if sql.starts_with("CREATE TRIGGER") { uncomment(sql) } else { sql.into() }
}

fn difference(found: &Answer, expected: &Answer) -> String {
    let only = |one: &Answer, other: &Answer| {
        let rows = one.rows.iter().filter(|row| !other.rows.contains(row)).take(5).cloned().collect();
        format!("{} rows, and {:?}", one.rows.len(), Answer { rows, ..one.clone() })
    };
    format!("  Pagefold gave {}\n  SQLite gives {}", only(found, expected), only(expected, found))
}
