//! What a register holds: a value, or something of which it matters whether it is looked at.

use std::rc::Rc;

use crate::Value;
use crate::columns::Carried;

/// What a register holds.
#[derive(Clone, Debug)]
pub enum Register {
    Value(Value),
    /// A rowid that SQLite has picked in one of the program's trees. It matters only once it is looked at: an
    /// upsert that ends as an update never does.
    NewRowid {
        id: Value,
        tree: usize,
    },
    /// A stored column, whose value matters only once it is looked at.
    Carried(Rc<Carried>),
    /// A NULL that differs even from another NULL. `DISTINCT` starts with one for the row before the first.
    ClearedNull,
    Record(Rc<[Register]>),
    RowSet(Rc<[i64]>),
}

impl Default for Register {
    fn default() -> Self {
        Self::Value(Value::Unknown)
    }
}

impl Register {
    /// This does not look at a new rowid, or at a carried column.
    pub fn is_null(&self) -> Option<bool> {
        match self {
            Self::Value(value) => value.is_null(),
            Self::Carried(carried) => carried.value.is_null(),
            other => Some(matches!(other, Self::ClearedNull)),
        }
    }
}
