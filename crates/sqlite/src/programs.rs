//! The programs of a connection's statements, as `EXPLAIN` lists them.
//!
//! A program is kept for one prepared statement, until SQLite prepares that again or another takes its address. So
//! nothing here has to know what else might change a plan: a pragma, new statistics, a temporary trigger.

use std::sync::Arc;

use foldhash::HashMap;
use pagefold_bytecode::{Listed, Program, Unsupported};

use crate::host::{Host, Statement};
use crate::{outline, sql};

const MOST_PROGRAMS: usize = 1024;
/// A longer program, or statement, is not worth listing.
const MOST_INSTRUCTIONS: usize = 8192;
pub const LONGEST_TEXT: usize = 256 << 10;
/// A statement that has turned out to read too much is left alone for this many runs.
const REST_AFTER_TOO_LONG: u32 = 32;

/// What SQLite's own collations say, and what one that an application has put in their place is unlikely to.
const COLLATIONS: &[u8] = "SELECT 'B' < 'a' AND 'a' <> 'A' AND 'z' < 'ä' AND 'a' <> 'a ' AND '10' < '9' \
    AND 'a' = 'A' COLLATE NOCASE AND 'ä' <> 'Ä' COLLATE NOCASE AND 'z' < 'ä' COLLATE NOCASE \
    AND '_' < 'A' COLLATE NOCASE AND '10' < '9' COLLATE NOCASE \
    AND 'a' = 'a ' COLLATE RTRIM AND 'a' <> 'A' COLLATE RTRIM"
    .as_bytes();

/// A statement that can be given a dry run.
pub struct Compiled {
    pub program: Program,
    pub fingerprint: u64,
    /// Its text without its values.
    pub outline: Arc<str>,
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
    let program = program.finish()?;
    check_functions(host, &program)?;
    let is_standard =
        host.query(COLLATIONS).is_some_and(|mut query| query.step() == Some(true) && query.integer(0) == 1);
    if !is_standard {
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

/// An application's function may do anything, even under the name of one of SQLite's own.
fn check_functions(host: &Host, program: &Program) -> Result<(), Unsupported> {
    if program.functions().next().is_none() {
        return Ok(());
    }
    let mut query = host.query(b"PRAGMA function_list").ok_or(Unsupported::Malformed)?;
    let mut has_any = false;
    while query.step().ok_or(Unsupported::Malformed)? {
        has_any = true;
        let (name, is_builtin) = (query.text(0).unwrap_or_default(), query.integer(1) != 0);
        if let Some(name) =
            program.functions().find(|own| !is_builtin && own.as_bytes().eq_ignore_ascii_case(name))
        {
            return Err(Unsupported::Feature(format!("the application's function {name}")));
        }
    }
    // A build may leave that pragma out.
    if has_any { Ok(()) } else { Err(Unsupported::Feature("a function".into())) }
}
