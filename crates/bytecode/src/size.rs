//! How long a statement's changes can be, which must be known beforehand of one that has to hold them in memory.

use crate::opcode::Opcode;
use crate::program::Operand;
use crate::{AccessSet, Environment, Program, Value};

/// No number, date or time is longer than this, with its place in a record's header.
const SHORT: usize = 64;

/// SQLite's own functions whose result is short, or no longer than their longest argument.
#[rustfmt::skip]
const NEVER_GROW: &[&str] = &[
    "->>", "abs", "avg", "changes", "count", "current_date", "current_time", "current_timestamp", "date", "datetime",
    "glob", "instr", "json_valid", "julianday", "last_insert_rowid", "length", "like", "lower", "ltrim", "max", "min",
    "nullif", "octet_length", "random", "round", "rtrim", "sign", "substr", "substring", "sum", "time", "total",
    "trim", "typeof", "unicode", "unixepoch", "upper",
];

/// What bounds the changes of a statement that makes no value longer than those that it is given or reads.
#[derive(Clone, Copy, Debug)]
pub struct SizeBound {
    /// The longest of its literals and bound values.
    longest_value: usize,
    /// How many values it writes, if it changes one row in each tree.
    columns: usize,
}

impl Program {
    /// `None` if it can make a long value of short ones, or is given one whose length is not known.
    pub fn size_bound(&self, environment: &impl Environment) -> Option<SizeBound> {
        let length = |value: &Value| match value {
            Value::Text(bytes) | Value::Blob(bytes) => Some(bytes.len()),
            Value::Null | Value::Integer(_) | Value::Real(_) => Some(0),
            Value::Unknown => None,
        };
        // An entry that is deleted from an index is sent whole.
        let (mut columns, mut longest_value) =
            (self.written_trees().map(|it| it.order.key_length()).sum(), 0);
        for instruction in self.routines.iter().flatten() {
            let bytes = match (instruction.opcode, &instruction.p4) {
                (Opcode::Concat, _) => None,
                (Opcode::Variable, _) => length(&environment.parameter(instruction.p1 as usize)),
                (Opcode::MakeRecord, _) => {
                    columns += instruction.p2 as usize;
                    Some(0)
                }
                (_, Operand::Function(it)) => {
                    it.builtin().filter(|name| NEVER_GROW.contains(name)).map(|_| 0)
                }
                (Opcode::Real, _) => Some(0),
                (_, Operand::Value(value)) => length(value),
                _ => Some(0),
            };
            longest_value = bytes?.max(longest_value);
        }
        Some(SizeBound { longest_value, columns })
    }
}

impl SizeBound {
    /// The most bytes that a run's changes can have, if no row that it reads is longer than `longest_row`.
    pub fn of(self, access_set: &AccessSet, longest_row: usize) -> usize {
        let writes_in = |root| access_set.writes.iter().filter(|write| write.tree.root == root).count();
        let rows = access_set.writes.iter().map(|write| writes_in(write.tree.root)).max().unwrap_or(0);
        rows * self.columns * (SHORT + self.longest_value.max(longest_row))
    }
}
