//! A connection that is no more than what can be seen of it.

use pagefold_callbacks::{HostView, Machine, StatementView, codes};
use pagefold_format::PageSize;
use pagefold_format::header::Header;

#[derive(Clone, Default)]
pub struct Connection {
    pub is_in_transaction: bool,
    pub running: Vec<Statement>,
    pub page_accesses: u32,
}

#[derive(Clone, Copy, Default)]
pub struct Statement {
    pub text: &'static str,
    pub is_running: bool,
    pub is_at_a_row: bool,
    pub is_expired: bool,
    pub runs: u32,
    pub reprepares: u32,
    pub steps: u32,
}

/// A statement that is being stepped.
pub fn stepped(text: &'static str) -> Statement {
    Statement { text, is_running: true, ..Statement::default() }
}

/// A connection on which `BEGIN` has run, and these now do.
pub fn in_transaction(running: &[Statement]) -> Connection {
    Connection { is_in_transaction: true, running: running.into(), page_accesses: 0 }
}

/// A file on which SQLite has taken its locks, and has changed a page.
pub fn writer() -> Machine<Connection> {
    let mut machine = Machine::default();
    machine.before_snapshot(Some(&Connection::default())).unwrap();
    machine.note_lock(codes::LOCK_RESERVED);
    assert!(machine.note_change(None, false).unwrap());
    machine
}

pub fn header(change_counter: u32) -> Header {
    Header {
        page_size: PageSize::default(),
        reserved_bytes: 0,
        wal: false,
        auto_vacuum: false,
        change_counter,
        page_count: 2,
        first_trunk: None,
        free_count: 0,
    }
}

pub fn unlock(machine: &mut Machine<Connection>, host: &Connection, level: i32) {
    machine.before_unlock(Some(host));
    machine.note_unlock(level, false);
}

impl HostView for Connection {
    type Statement<'a> = Statement;
    type Program = &'static str;

    fn is_program_of(program: &&'static str, statement: Statement) -> bool {
        *program == statement.text
    }

    fn has_routines(_: &&'static str) -> bool {
        false
    }

    fn autocommit(&self) -> bool {
        !self.is_in_transaction
    }

    fn running(&self) -> impl Iterator<Item = Statement> {
        self.running.iter().copied()
    }

    fn prepared(&self) -> impl Iterator<Item = Self::Statement<'_>> {
        self.running()
    }

    fn has_other_writer(&self) -> bool {
        false
    }

    fn writes_local_file(&self) -> bool {
        false
    }

    fn hits_and_misses(&self) -> [u32; 2] {
        [self.page_accesses, 0]
    }

    fn is_interrupted(&self) -> bool {
        false
    }

    fn has_failed_call(&self) -> bool {
        false
    }

    fn may_have_preupdate_hook(&self) -> bool {
        false
    }

    fn keeps_schema_for_cursors(&self) -> bool {
        false
    }

    fn total_changes(&self) -> i64 {
        0
    }

    fn cache_size(&self) -> i32 {
        0
    }
}

impl<'a> StatementView<'a> for Statement {
    fn id(self) -> usize {
        self.text.as_ptr().addr()
    }

    fn sql(self) -> Option<&'a [u8]> {
        Some(self.text.as_bytes()).filter(|text| !text.is_empty())
    }

    fn is_running(self) -> bool {
        self.is_running
    }

    fn is_expired(self) -> bool {
        self.is_expired
    }

    fn runs(self) -> u32 {
        self.runs
    }

    fn reprepares(self) -> u32 {
        self.reprepares
    }

    fn steps(self) -> u32 {
        self.steps
    }

    fn null_parameters(self) -> usize {
        0
    }

    fn may_be_at_a_row(self) -> bool {
        self.is_at_a_row
    }

    fn writes(self) -> bool {
        self.text.starts_with("UPDATE")
    }

    fn returns_rows(self) -> bool {
        self.text.starts_with("SELECT") || self.text.contains("RETURNING")
    }
}
