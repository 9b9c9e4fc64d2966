//! A statement with named parameters, the values that those names stand for, and the answer that it must give.

use rusqlite::types::Value;

use super::schema::{LOADED_ROWS, Schema, Table};
use crate::db::Db;
use crate::draw::{Draw, micros_now};
use crate::ids::Source;
use crate::scenario::{Step, Stop, expect};

pub struct Statement {
    pub sql: String,
    /// What it adds to [`Schema::balance`], however often it is repeated.
    pub change: i64,
    pub form: Form,
}

#[derive(Clone, Copy)]
pub enum Form {
    /// It changes exactly one row.
    Write,
    /// It runs once for each row of the transaction's batch. Any ids that SQLite assigns are checked.
    Insert { table: &'static str, ids: Option<Source> },
    /// It gives at least so many rows. The number that it gives first becomes `:seen`.
    Read { least: i64 },
    /// The same, but without a row the transaction has nothing to do. So it must come before any write.
    Poll,
}

/// What the statements of one transaction share.
pub struct Arguments<'a> {
    schema: &'a Schema,
    parent: i64,
    row: i64,
    counter: i64,
    pub batch_size: i64,
    seen: i64,
}

impl Statement {
    pub fn write(sql: impl Into<String>, change: i64) -> Self {
        Self { sql: sql.into(), change, form: Form::Write }
    }

    pub fn insert(table: &Table) -> Self {
        let form = Form::Insert { table: table.name, ids: table.id_source() };
        Self { sql: table.insert_new_row(), change: 1, form }
    }

    pub fn read(sql: impl Into<String>, least: i64) -> Self {
        Self { sql: sql.into(), change: 0, form: Form::Read { least } }
    }

    pub fn poll(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), change: 0, form: Form::Poll }
    }

    pub fn run(&self, db: &Db, draw: &mut Draw, arguments: &mut Arguments) -> Step {
        match self.form {
            Form::Write => self.change_one(db, draw, arguments, true),
            Form::Insert { table, ids } => (0..arguments.batch_size).try_for_each(|place| {
                self.change_one(db, draw, arguments, place == 0)?;
                if let Some((source, id)) = ids.zip(db.last_id()) {
                    draw.was_given(table, source, id);
                }
                Ok(())
            }),
            Form::Read { least } => {
                expect(self.count_rows(db, draw, arguments)? >= least, "a query gave too few rows")
            }
            Form::Poll if self.count_rows(db, draw, arguments)? == 0 => Err(Stop::NothingToDo),
            Form::Poll => Ok(()),
        }
    }

    fn change_one(&self, db: &Db, draw: &mut Draw, arguments: &Arguments, is_first: bool) -> Step {
        let changed = self.bound(db, draw, arguments, is_first)?.raw_execute()?;
        expect(changed == 1, "a statement did not change exactly one row")
    }

    fn count_rows(&self, db: &Db, draw: &mut Draw, arguments: &mut Arguments) -> Step<i64> {
        let mut statement = self.bound(db, draw, arguments, true)?;
        let (mut rows, mut count) = (statement.raw_query(), 0);
        while let Some(row) = rows.next()? {
            if count == 0 {
                arguments.seen = row.get(0)?;
            }
            count += 1;
        }
        Ok(count)
    }

    fn bound<'db>(
        &self,
        db: &'db Db,
        draw: &mut Draw,
        arguments: &Arguments,
        is_first: bool,
    ) -> Step<rusqlite::CachedStatement<'db>> {
        let mut statement = db.sqlite()?.prepare_cached(&self.sql)?;
        for index in 1..=statement.parameter_count() {
            let name = statement.parameter_name(index).expect("every parameter has a name");
            let value = arguments.value(name, draw, is_first);
            statement.raw_bind_parameter(index, value)?;
        }
        Ok(statement)
    }
}

impl<'a> Arguments<'a> {
    pub fn random(schema: &'a Schema, draw: &mut Draw, largest_batch: i64) -> Self {
        let [parent, row, counter] = [schema.parents, LOADED_ROWS, schema.counters]
            .map(|count| if schema.is_skewed { draw.popular_of(count) } else { draw.any_of(count) });
        Self { schema, parent, row, counter, batch_size: draw.any_of(largest_batch), seen: 0 }
    }

    /// For loading the parent, the row or the counter with this number.
    pub fn loading(schema: &'a Schema, number: i64) -> Self {
        Self { schema, parent: number, row: number, counter: number, batch_size: 1, seen: 0 }
    }

    fn value(&self, name: &str, draw: &mut Draw, is_first: bool) -> Value {
        match name {
            ":parent" => self.id_of_parent(self.parent),
            ":counter" => format!("counter-{}", self.counter).into(),
            ":row" => self.row.into(),
            ":row_hash" => hash(self.row).into(),
            ":row_uuid" => uuid(self.row).into(),
            ":row_parent" => self.id_of_parent(1 + self.row % self.schema.parents),
            ":batch_size" => self.batch_size.into(),
            ":batch" => if is_first { self.batch_size } else { 0 }.into(),
            ":is_first" => is_first.into(),
            ":seen" => self.seen.into(),
            ":now" => micros_now().into(),
            ":random" => draw.id().into(),
            ":random_uuid" => uuid(draw.id()).into(),
            ":text" => draw.note().into(),
            ":large_text" => {
                let length = 2000 + draw.below(18_000);
                draw.text(length as usize).into()
            }
            _ => unreachable!("no statement is generated with {name}"),
        }
    }

    fn id_of_parent(&self, number: i64) -> Value {
        if self.schema.parents_have_uuids { uuid(number).into() } else { number.into() }
    }
}

fn hash(number: i64) -> i64 {
    fastrand::Rng::with_seed(number as u64).i64(1..1 << 62)
}

fn uuid(number: i64) -> String {
    let hex = format!("{:032x}", fastrand::Rng::with_seed(number as u64).u128(..));
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}
