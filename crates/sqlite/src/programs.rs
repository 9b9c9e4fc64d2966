//! The programs of a connection's statements, as `EXPLAIN` lists them.
//!
//! A program is kept for one prepared statement, until SQLite prepares that again or another takes its address. So
//! nothing here has to know what else might change a plan: a pragma, new statistics, a temporary trigger.

use std::sync::Arc;

use foldhash::HashMap;
use pagefold_bytecode::{Environment, Listed, Origin, Program, StrictColumn, Unsupported, Value};

use crate::host::{Host, Statement};
use crate::query::Calculator;
use crate::{outline, sql};

const MOST_PROGRAMS: usize = 1024;
/// A longer program, or statement, is not worth listing.
const MOST_INSTRUCTIONS: usize = 8192;
pub const LONGEST_TEXT: usize = 256 << 10;
/// A statement that has turned out to read too much is left alone for this many runs.
const REST_AFTER_TOO_LONG: u32 = 32;

/// A statement that can be given a dry run.
pub struct Compiled {
    pub program: Program,
    pub fingerprint: u64,
    /// Its text without its values.
    pub outline: Arc<str>,
}

/// A statement's view of its connection.
pub struct Surroundings<'a> {
    pub host: &'a Host,
    pub statement: Statement<'a>,
    pub calculator: &'a mut Calculator,
}

impl Environment for Surroundings<'_> {
    fn parameter(&self, index: usize) -> Value {
        self.statement.parameter(index)
    }

    fn call(&mut self, function: &str, arguments: &[Value]) -> Value {
        self.calculator.call(function, arguments)
    }

    fn parse_real(&mut self, text: &Value) -> Value {
        self.calculator.parse_real(text)
    }

    fn last_insert_rowid(&self) -> i64 {
        self.host.counters().last_insert_rowid()
    }

    fn has_violations(&self) -> bool {
        self.host.has_violations()
    }
}

/// By their statements' addresses.
#[derive(Default)]
pub struct Programs(HashMap<usize, Entry>);

struct Entry {
    /// How often SQLite had prepared the statement again.
    reprepares: u32,
    compiled: Result<Arc<Compiled>, Unsupported>,
    /// For how many more runs it is not worth trying, and why.
    rest: Option<(u32, Unsupported)>,
}

impl Programs {
    /// Hears that a statement is starting, so as to tell a new one from the last that had its address.
    pub fn note_start(&mut self, statement: Statement<'_>) {
        if !self.0.is_empty() && statement.is_first_run() {
            self.0.remove(&statement.id());
        }
    }

    /// What is known of a statement, if anything.
    pub fn get(&mut self, statement: Statement<'_>) -> Option<Result<Arc<Compiled>, Unsupported>> {
        let entry =
            self.0.get_mut(&statement.id()).filter(|entry| entry.reprepares == statement.reprepares())?;
        if let Some((runs @ 1.., reason)) = &mut entry.rest {
            *runs -= 1;
            return Some(Err(reason.clone()));
        }
        Some(entry.compiled.clone())
    }

    pub fn insert(&mut self, statement: Statement<'_>, compiled: Result<Arc<Compiled>, Unsupported>) {
        if self.0.len() >= MOST_PROGRAMS {
            self.0.clear();
        }
        self.0.insert(statement.id(), Entry { reprepares: statement.reprepares(), compiled, rest: None });
    }

    /// Notes that a statement's dry run was of no use, at some cost.
    pub fn note_failure(&mut self, id: usize, reason: &Unsupported) {
        if let Some(entry) =
            self.0.get_mut(&id).filter(|_| matches!(reason, Unsupported::TooLong | Unsupported::Mismatch))
        {
            entry.rest = Some((REST_AFTER_TOO_LONG, reason.clone()));
        }
    }
}

/// Lists a statement's program. This comes back to the file, which must not be in use.
pub fn compile(host: &Host, statement: Statement<'_>) -> Result<Arc<Compiled>, Unsupported> {
    if host.other_main_file().is_some() {
        return Err(Unsupported::Feature("a temporary or attached database".into()));
    }
    let text = statement.sql().filter(|text| text.len() <= LONGEST_TEXT).ok_or(Unsupported::TooLong)?;
    let mut program = Program::default();
    list(host, statement, |listed| program.push(listed))?;
    let mut program = program.finish()?;
    program.describe_tables(|table| strict_columns(host, table));
    // A build may leave out the pragmas that tell.
    if program.functions().next().is_some() && define_functions(host, &mut program).is_none() {
        return Err(Unsupported::Feature("a function".into()));
    }
    if has_plain_collations(host) != Some(true) {
        return Err(Unsupported::Feature("a collation that the application has replaced".into()));
    }
    Ok(Arc::new(Compiled { program, fingerprint: sql::fingerprint(text), outline: outline::of(text).into() }))
}

/// Shows `visit` each row of a statement's `EXPLAIN`.
pub fn list(
    host: &Host,
    statement: Statement<'_>,
    mut visit: impl FnMut(Listed<'_>),
) -> Result<(), Unsupported> {
    let mut count = 0;
    let listed = host.explain(statement, |listed| {
        visit(listed);
        count += 1;
        count <= MOST_INSTRUCTIONS
    });
    listed.ok_or(Unsupported::Malformed)?;
    if count <= MOST_INSTRUCTIONS { Ok(()) } else { Err(Unsupported::TooLong) }
}

fn define_functions(host: &Host, program: &mut Program) -> Option<()> {
    const SQLITE_DETERMINISTIC: i64 = 0x800;
    let (mut query, mut has_any) = (host.query(b"PRAGMA function_list")?, false);
    while query.step()? {
        has_any = true;
        let (is_builtin, flags) = (query.integer(1) != 0, query.integer(5));
        if !is_builtin {
            let origin =
                if flags & SQLITE_DETERMINISTIC != 0 { Origin::Deterministic } else { Origin::Arbitrary };
            program.define(query.text(0)?, origin);
        }
    }
    has_any.then_some(())
}

/// Whether each collation that a listing seems to name is SQLite's own. It writes `B` for `BINARY`, puts `-` and `N.`
/// before names, and commas between them.
fn has_plain_collations(host: &Host) -> Option<bool> {
    let mut names = host.query(b"PRAGMA collation_list")?;
    while names.step()? {
        let name = names.text(1)?;
        let is_misleading = matches!(name, [] | b"B" | b"b" | [b'-', ..] | [b'N', b'.', ..] | [.., b')']);
        if is_misleading || name.contains(&b',') {
            return Some(false);
        }
    }
    Some(host.has_own_collations())
}

/// To run this pragma would begin a transaction. But its program has the whole answer in it, as constants.
fn strict_columns(host: &Host, table: &str) -> Option<Vec<StrictColumn>> {
    const TYPE_REGISTER: i32 = 3;
    const HIDDEN_REGISTER: i32 = 7;
    let sql = format!("EXPLAIN PRAGMA main.table_xinfo(\"{}\")", table.replace('"', "\"\""));
    let (mut listing, mut columns) = (host.query(sql.as_bytes())?, Vec::new());
    let (mut declared_type, mut hidden) = (None, None);
    while listing.step()? {
        let Listed { opcode, operands: [p1, p2, _], p4, .. } = listing.listed()?;
        match (opcode, p2) {
            ("String8", TYPE_REGISTER) => declared_type = Some(String::from_utf8_lossy(p4?).into_owned()),
            ("Integer", HIDDEN_REGISTER) => hidden = Some(p1),
            ("ResultRow", _) => {
                columns.push(StrictColumn { declared_type: declared_type.take()?, hidden: hidden.take()? })
            }
            _ => {}
        }
    }
    Some(columns)
}
