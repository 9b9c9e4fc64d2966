//! Works out which rows a statement will read, by running its bytecode ahead of SQLite.
//!
//! A VFS sees that a statement read a page, but not which of the page's rows it looked at. The statement's
//! program has its joins, triggers, foreign keys and upserts all spelled out as seeks and loops. A
//! [`dry_run`] follows that program over the same pages and the same bound values, writes nothing, and notes each
//! range of keys that a cursor passes over. If those ranges hold the same rows in a later version, the statement
//! would go the same way there.
//!
//! It need not compute everything. A value that it can't be sure of, such as the time, is [`Value::Unknown`]. A branch
//! on such a value is followed both ways, and anything else that needs one ends the run with [`Unsupported`], as does
//! any opcode that is not known here. The statement is then validated by its pages.
//!
//! To read it, start with `program`, which turns a `listing` into instructions. `machine` follows one of the `paths`
//! through them, with a `frame` for each routine, and `value` and `function` say what can be known of their results.
//! `cursor` moves over the stored rows and those in a `store` of the run's own, and fills in the `access_set`.
//! `columns` says which parts of those rows matter. `foreign_keys` and `rowids` each keep one piece of SQLite's state,
//! and all work is paid for from one `budget`. The tests against real SQLite are in crates/sqlite/src/differential.
//!
//! This crate does no I/O and never calls SQLite. journal/rows.md says why it reads bytecode and not SQL, and
//! journal/generality.md how much of real applications it follows.

mod access_set;
mod budget;
mod columns;
mod cursor;
mod foreign_keys;
mod frame;
mod function;
mod listing;
mod machine;
mod opcode;
mod paths;
mod program;
mod register;
mod rowids;
mod size;
mod sorting;
mod store;
mod value;

use pagefold_format::PageNo;
use pagefold_format::tree::Pages;

pub use self::access_set::{AccessSet, Assignment, Read, Sequence, Write};
use self::budget::{Budget, Metered};
pub use self::function::{Function, Origin};
pub use self::listing::{Listed, P4, StrictColumn};
use self::machine::{Machine, Setup};
pub use self::opcode::Opcode;
use self::paths::Paths;
pub use self::program::{Program, ROOT_IN_REGISTER};
pub use self::size::SizeBound;
pub use self::sorting::{SortColumn, Sorting};
pub use self::value::{Value, affinity};

/// How much of a statement is worth following. One that needs more touches enough pages to be judged by those.
mod limits {
    /// Rows that the cursors of one path pass over.
    pub const ROWS: u32 = 400;
    /// Bytes in the bounds of all the ranges that it reads or writes. Each of those may be sent to the owner.
    pub const BOUND_BYTES: usize = 256 << 10;
    /// Ways through the branches that can't be decided.
    pub const PATHS: usize = 16;
    /// Triggers within triggers.
    pub const DEPTH: usize = 32;
}

/// A longer text or blob is no key, and counts as unknown.
pub const LONGEST_VALUE: usize = 4096;

/// No merge makes a longer row: a commit of rows has about half as many bytes of changes, and a merge keeps at most a page's worth.
/// Under a lower limit, the length of a column that is only kept could make a difference.
pub const LONGEST_MERGED_ROW: usize = 1_000_000;

/// What a statement runs with, besides the database.
pub trait Environment {
    /// A bound value, counted from 1.
    fn parameter(&self, index: usize) -> Value;
    /// The result of one of SQLite's own functions that depends on its arguments alone.
    fn call(&mut self, function: &str, arguments: &[Value]) -> Value;
    /// The real that SQLite makes of a decimal number. Its last bit depends on the version.
    fn parse_real(&mut self, text: &Value) -> Value;
    /// What `last_insert_rowid()` gives as the statement starts.
    fn last_insert_rowid(&self) -> i64;
    /// Whether the transaction has broken a foreign key and not yet mended it.
    fn has_violations(&self) -> bool;
    /// The longest record that SQLite will make.
    fn length_limit(&self) -> usize;
    /// Whether the application may be shown all of each row that is changed.
    fn may_have_preupdate_hook(&self) -> bool;
}

/// Why a statement has to be validated by its pages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    /// It does something that is not followed here.
    #[error("it uses {0}")]
    Feature(String),
    /// It adds a row to `sqlite_sequence`, for the table with this root and this name. Another may be about to do that.
    #[error("it uses AUTOINCREMENT for a table's first row")]
    FirstRow(PageNo, bytes::Bytes),
    /// It seeks a key, or sorts by one, that can't be known beforehand.
    #[error("a key depends on a value that can't be known beforehand")]
    UnknownKey,
    /// It has too many branches that can't be decided.
    #[error("too many of its conditions can't be known beforehand")]
    TooManyPaths,
    /// It goes through too many rows, or too many bytes.
    #[error("it goes through too many rows")]
    TooLong,
    /// SQLite has not done what the dry run foretold.
    #[error("it did not go as its dry run foretold")]
    Mismatch,
    /// A page or the program makes no sense.
    #[error("its program or one of its pages was not understood")]
    Malformed,
}

/// Follows a program over some pages. For each table in `max_rowids`, new rowids start above that one at least.
/// Unless it `is_by_columns`, each read is of keys or of whole rows, and no write can become a merge.
///
/// If a page is missing, the run goes on as best it can, to name as many as possible of the keys that will be
/// needed. The access set then says that it is not complete.
pub fn dry_run(
    program: &Program,
    environment: &mut impl Environment,
    max_rowids: &[(PageNo, i64)],
    is_by_columns: bool,
    pages: &mut impl Pages,
) -> Result<AccessSet, Unsupported> {
    let budget = &Budget::new();
    let pages = &mut Metered { pages, budget };
    let setup = Setup { program, max_rowids, budget, reads_overflow: false };
    let is_by_columns = is_by_columns
        && !environment.may_have_preupdate_hook()
        && environment.length_limit() >= LONGEST_MERGED_ROW;
    let mut access_set = AccessSet::new(program, is_by_columns);
    let mut outcome = follow_every_path(setup, environment, pages, &mut access_set);
    // Most statements only pass a long row's later columns on, so those are first taken for unknown.
    if access_set.lacks_overflow
        && matches!(outcome, Err(Unsupported::UnknownKey | Unsupported::TooManyPaths))
    {
        access_set = AccessSet::new(program, is_by_columns);
        outcome =
            follow_every_path(Setup { reads_overflow: true, ..setup }, environment, pages, &mut access_set);
    } else {
        access_set.lacks_overflow = false;
    }
    budget.check().and(outcome)?;
    if access_set.bound_bytes() > limits::BOUND_BYTES { Err(Unsupported::TooLong) } else { Ok(access_set) }
}

fn follow_every_path(
    setup: Setup<'_>,
    environment: &mut impl Environment,
    pages: &mut impl Pages,
    access_set: &mut AccessSet,
) -> Result<(), Unsupported> {
    let mut paths = Paths::default();
    for _ in 0..limits::PATHS {
        Machine::new(setup, environment, pages, &mut paths, access_set).run()?;
        if !access_set.is_complete || !paths.advance() {
            access_set.project();
            return access_set.simplify(setup.budget);
        }
    }
    Err(Unsupported::TooManyPaths)
}
