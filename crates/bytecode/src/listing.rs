//! A program as it is handed to this crate: SQLite's instructions, with each `p4` copied out of SQLite's memory.

use pagefold_format::tree::Collation;

use crate::{Function, SortColumn, Value};

/// One instruction.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    /// SQLite's name for its opcode.
    pub opcode: &'static str,
    /// Its `p1`, `p2` and `p3`.
    pub operands: [i32; 3],
    /// Its `p4`.
    pub p4: P4,
    /// Its `p5`.
    pub p5: u16,
}

/// What an instruction's `p4` holds or points to.
#[derive(Clone, Debug, PartialEq)]
pub enum P4 {
    /// It is not used.
    None,
    /// A count, most often.
    Integer(i32),
    /// A literal, a column's default, or a text of affinities.
    Value(Value),
    /// `None` for one that the application has defined.
    Collation(Option<Collation>),
    /// How the first columns of a key are sorted.
    Key(Vec<SortColumn>),
    /// A function, or an aggregate.
    Function(Function),
    /// A list of places.
    Integers(Vec<u32>),
    /// The columns of a STRICT table.
    Table(Vec<StrictColumn>),
    /// The table of an `Insert`, if it has a PRIMARY KEY that is not its rowid.
    TableWithOtherKey,
    /// What a `Program` calls.
    Routine {
        /// Its place among the routines, where the statement's own is 0.
        index: usize,
        /// A number for its trigger, which has a routine for each way of resolving conflicts.
        trigger: usize,
    },
    /// Something that has not been looked at.
    Other,
}

/// A column of a STRICT table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StrictColumn {
    /// SQLite's letter for it.
    pub affinity: u8,
    /// Whether it is computed from the others.
    pub is_generated: bool,
    /// Whether it is also left out of the record.
    pub is_virtual: bool,
}
