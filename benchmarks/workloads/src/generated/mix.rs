//! Random mixes of transactions. Each transaction is a few operations, and each operation a few statements.

use std::fmt;

use fastrand::Rng;

use super::schema::{LOADED_ROWS, Queue, Schema, Table, Upkeep};
use super::statement::{Arguments, Form, Statement};
use super::{one_in, pick};
use crate::db::Db;
use crate::draw::Draw;
use crate::scenario::{Begin, Step, Stop};

const MOST_WRITES: usize = 5;
/// Of a hundred operations under a savepoint, so many are undone.
const UNDONE: i64 = 10;
/// The writes, the claim of a job, and a read.
pub const MOST_KINDS: usize = MOST_WRITES + 2;

pub struct Transaction {
    pub name: String,
    pub share: u32,
    pub begin: Begin,
    /// Each of its inserts is repeated between once and this often.
    largest_batch: i64,
    operations: Vec<Vec<Statement>>,
    /// Whether each operation draws the size of its batch anew.
    has_several_sizes: bool,
    /// Whether each has a savepoint, to which it now and then rolls back.
    has_savepoints: bool,
    /// In how many runs of a hundred it is rolled back at its end.
    rollbacks: i64,
}

#[derive(Clone, Copy)]
enum Operation {
    Insert,
    Update,
    ReadThenUpdate,
    DeleteThenInsert,
    ReadParent,
    ReadRange,
    UpsertCounter,
    ReadThenSetCounter,
}

pub fn random(rng: &mut Rng, schema: &Schema) -> Vec<Transaction> {
    let begin = pick(rng, &[(1, Begin::Immediate), (1, Begin::Deferred)]);
    let mut mix = vec![several_statements(rng, schema, begin)];
    for _ in 1..rng.u32(1..=MOST_WRITES as u32) {
        let is_lone = one_in(rng, 3);
        mix.push(if is_lone { lone_statement(rng, schema) } else { several_statements(rng, schema, begin) });
    }
    if let Some(queue) = schema.queue {
        // Jobs are claimed as often as they are added.
        mix[0].operations.push(vec![Statement::write("INSERT INTO jobs(done, due) VALUES (0, :now)", 1)]);
        mix.push(Transaction { share: mix[0].share, ..Transaction::new(rng, begin, claim(queue)) });
    }
    if rng.bool() {
        let table = any_table(rng, schema);
        let reads = [Operation::ReadParent, Operation::ReadRange].map(|read| read.statements(schema, table));
        mix.push(Transaction::new(rng, Begin::Read, reads.into_iter().flatten().collect()));
    }
    for (letter, transaction) in ('a'..).zip(&mut mix) {
        transaction.name = letter.into();
    }
    mix
}

fn several_statements(rng: &mut Rng, schema: &Schema, begin: Begin) -> Transaction {
    use Operation::*;
    let reads = [(1, ReadParent), (1, ReadRange)];
    let writes = [
        (10, Insert),
        (3, Update),
        (3, ReadThenUpdate),
        (1, DeleteThenInsert),
        (1, UpsertCounter),
        (1, ReadThenSetCounter),
    ];
    let mut operations = Vec::new();
    for (choices, count) in [(&reads[..], rng.u32(0..=1)), (&writes[..], rng.u32(1..=3))] {
        for _ in 0..count {
            operations.push(pick(rng, choices).statements(schema, any_table(rng, schema)));
        }
    }
    let largest_batch = pick(rng, &[(3, 1), (2, 3), (1, 15)]);
    Transaction { largest_batch, operations, ..Transaction::new(rng, begin, Vec::new()) }
}

fn lone_statement(rng: &mut Rng, schema: &Schema) -> Transaction {
    use Operation::*;
    loop {
        let operation = pick(rng, &[(3, Insert), (2, Update), (1, UpsertCounter)]);
        let statements = operation.statements(schema, any_table(rng, schema));
        if statements.len() == 1 {
            return Transaction::new(rng, Begin::Autocommit, statements);
        }
    }
}

fn claim(queue: Queue) -> Vec<Statement> {
    let sql = match queue {
        Queue::Deleted => "DELETE FROM jobs WHERE id = :seen",
        Queue::MarkedDone => "UPDATE jobs SET done = 1 WHERE id = :seen AND done = 0",
    };
    vec![
        Statement::poll("SELECT id FROM jobs WHERE done = 0 ORDER BY due LIMIT 1"),
        Statement::write(sql, -1),
    ]
}

fn any_table<'a>(rng: &mut Rng, schema: &'a Schema) -> &'a Table {
    &schema.tables[rng.u32(..schema.tables.len() as u32) as usize]
}

impl Operation {
    fn statements(self, schema: &Schema, table: &Table) -> Vec<Statement> {
        const PAGE_OF_ROWS: i64 = 20;
        let (name, row, body) = (table.name, table.is_loaded_row(), table.body());
        let read_row = || Statement::read(format!("SELECT marks FROM {name} WHERE {row}"), 1);
        let update = |old| {
            Statement::write(format!("UPDATE {name} SET marks = {old} + 1, body = {body} WHERE {row}"), 1)
        };
        match self {
            Self::Insert => insert(table),
            Self::Update => vec![update("marks")],
            Self::ReadThenUpdate => vec![read_row(), update(":seen")],
            Self::DeleteThenInsert => vec![
                read_row(),
                Statement::write(format!("DELETE FROM {name} WHERE {row}"), 0),
                Statement::write(table.insert_loaded_row(":seen + 1", body), 1),
            ],
            Self::ReadParent => {
                vec![Statement::read("SELECT length(body) FROM parents WHERE id = :parent", 1)]
            }
            Self::ReadRange => vec![Statement::read(
                format!(
                    "SELECT marks FROM {name} WHERE parent = :parent ORDER BY created DESC LIMIT {PAGE_OF_ROWS}"
                ),
                PAGE_OF_ROWS.min(LOADED_ROWS / schema.parents),
            )],
            Self::UpsertCounter => vec![Statement::write(
                "INSERT INTO counters VALUES (:counter, 1) ON CONFLICT(name) DO UPDATE SET value = value + 1",
                1,
            )],
            Self::ReadThenSetCounter => vec![
                Statement::read("SELECT value FROM counters WHERE name = :counter", 1),
                Statement::write("UPDATE counters SET value = :seen + 1 WHERE name = :counter", 1),
            ],
        }
    }
}

fn insert(table: &Table) -> Vec<Statement> {
    let set = |what: &str| Statement::write(format!("UPDATE parents SET {what} WHERE id = :parent"), 0);
    let count = || set(&format!("{0}_count = {0}_count + :batch_size", table.name));
    let insert = Statement::insert(table);
    match table.upkeep {
        Upkeep::Nothing | Upkeep::CountedByTrigger => vec![insert],
        Upkeep::TouchedAfter => vec![insert, set("updated = :now")],
        Upkeep::CountedBefore => vec![count(), insert],
        Upkeep::CountedAfter => vec![insert, count()],
    }
}

impl Transaction {
    fn new(rng: &mut Rng, begin: Begin, statements: Vec<Statement>) -> Self {
        let share = pick(rng, &[(1, 1), (2, 4), (2, 16)]);
        let (name, has_several_sizes, has_savepoints, rollbacks) = Default::default();
        let operations = vec![statements];
        Self {
            name,
            share,
            begin,
            largest_batch: 1,
            operations,
            has_several_sizes,
            has_savepoints,
            rollbacks,
        }
    }

    /// Perhaps has it change its mind as it goes.
    pub fn add_second_thoughts(&mut self, rng: &mut Rng) {
        if matches!(self.begin, Begin::Immediate | Begin::Deferred) {
            (self.has_several_sizes, self.has_savepoints) = (rng.bool(), one_in(rng, 4));
            self.rollbacks = pick(rng, &[(4, 0), (1, 2), (1, 10)]);
        }
    }

    /// What a commit adds to [`Schema::balance`], unless it has undone something.
    pub fn change(&self) -> i64 {
        self.operations.iter().map(|operation| change_of(operation)).sum()
    }

    pub fn run(&self, db: &Db, draw: &mut Draw, schema: &Schema) -> Step {
        let mut arguments = Arguments::random(schema, draw, self.largest_batch);
        let at_savepoint = |sql| if self.has_savepoints { db.change(sql, []).map(drop) } else { Ok(()) };
        for operation in &self.operations {
            let earlier_ids = draw.new_ids.len();
            at_savepoint("SAVEPOINT operation")?;
            operation.iter().try_for_each(|statement| statement.run(db, draw, &mut arguments))?;
            if self.has_savepoints && draw.below(100) < UNDONE {
                at_savepoint("ROLLBACK TO operation")?;
                draw.new_ids.truncate(earlier_ids);
                draw.change -= change_of(operation);
            }
            at_savepoint("RELEASE operation")?;
            if self.has_several_sizes {
                arguments.batch_size = draw.any_of(self.largest_batch);
            }
        }
        if draw.below(100) < self.rollbacks { Err(Stop::Refused) } else { Ok(()) }
    }
}

fn change_of(statements: &[Statement]) -> i64 {
    statements.iter().map(|statement| statement.change).sum()
}

impl fmt::Display for Transaction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let begin = match self.begin {
            Begin::Immediate => "after BEGIN IMMEDIATE",
            Begin::Deferred | Begin::Read => "after BEGIN",
            Begin::Autocommit | Begin::LoneRead => "a lone statement",
        };
        write!(f, "{}, {begin}", self.name)?;
        if self.has_several_sizes && self.largest_batch > 1 {
            write!(f, ", with batches of different sizes")?;
        }
        if self.has_savepoints {
            write!(f, ", with savepoints that undo {UNDONE}% of its operations")?;
        }
        if self.rollbacks > 0 {
            write!(f, ", rolled back {}% of the time", self.rollbacks)?;
        }
        writeln!(f)?;
        self.operations.iter().flatten().try_for_each(|Statement { sql, form, .. }| {
            match (form, self.largest_batch) {
                (Form::Insert { .. }, most @ 2..) => writeln!(f, "{sql}; -- 1 to {most} times"),
                _ => writeln!(f, "{sql};"),
            }
        })
    }
}
