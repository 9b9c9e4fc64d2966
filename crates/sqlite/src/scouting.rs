//! Handing a running statement to a scout. This only reads the statement: it runs no SQL in its connection, and calls nothing.

use std::hash::{BuildHasher, Hash, Hasher};

use pagefold_bytecode::Value;
use pagefold_callbacks::{HostView, StatementView};
use pagefold_scout::{Functions, Program};

use crate::api::Api;
use crate::host::{Host, Statement};
use crate::internals::Internals;
use crate::query::Calculator;

/// A text that is prepared anew for each run may get the same address each time. So many bound values tell those runs apart.
const TELLING_VALUES: usize = 4;

/// The statement that SQLite is most likely stepping. Newer versions still seem to be at the last row while they look for the next.
pub fn stepped(host: &Host) -> Option<Statement<'_>> {
    host.running().min_by_key(|it| it.may_be_at_a_row())
}

/// A number for one run of one statement.
pub fn identify(api: Api, statement: Statement<'_>) -> u64 {
    let mut hasher = foldhash::fast::FixedState::default().build_hasher();
    // SQLite counts each call of a trigger as a run. But a write does all of its work in one step, and its steps are counted after that.
    let run = if statement.writes() { statement.steps() } else { statement.runs() };
    (statement.id(), run, statement.sql()).hash(&mut hasher);
    for index in 1..=parameter_count(api, statement).min(TELLING_VALUES) {
        match statement.parameter(index) {
            Value::Integer(number) => number.hash(&mut hasher),
            Value::Text(bytes) | Value::Blob(bytes) => bytes.hash(&mut hasher),
            Value::Null | Value::Real(_) | Value::Unknown => {}
        }
    }
    hasher.finish()
}

/// A statement's program and bound values, for the pages of the connection's `database`.
pub fn program(api: Api, statement: Statement<'_>, database: usize) -> Option<Program> {
    let layout = Internals::of(api).layout()?;
    // SAFETY: the statement exists, and SQLite holds its connection's mutex.
    let routines = unsafe { layout.routines_for_scout(api, statement.raw()) }?;
    let reads_long_texts = Program::reads_long_texts(&routines);
    let parameter = |index| match reads_long_texts {
        // SAFETY: as above.
        true => unsafe { layout.long_binding(api, statement.raw(), index) },
        false => statement.parameter(index),
    };
    let parameters = (1..=parameter_count(api, statement)).map(parameter).collect();
    Some(Program::new(routines, parameters, database as i32))
}

fn parameter_count(api: Api, statement: Statement<'_>) -> usize {
    // SAFETY: the statement exists.
    unsafe { api.bind_parameter_count(statement.raw()) as usize }
}

impl Functions for Calculator {
    fn call(&mut self, name: &str, arguments: &[Value]) -> Value {
        Calculator::call(self, name, arguments)
    }
}
