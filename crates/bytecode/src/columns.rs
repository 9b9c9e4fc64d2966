//! Which columns of a row make a difference to a statement, and what an update makes of the others.
//!
//! An `UPDATE` loads every column of its row, only to write most of them back. So a column of a tree that the statement
//! writes is [`Carried`] in its register, and its value matters only once an instruction looks at it. To copy it, to add
//! a known integer to it, to test it for NULL and to give it an affinity are no looks: those go the same way for every
//! value of its [`Class`], and every column's class is validated. To compare it with a known integer takes a guard.

use bytes::Bytes;
use pagefold_format::tree::{Action, Change, Class, ColumnSet, Columns, Entry, Merge, Projection};
use pagefold_format::{record, row};

use crate::Value;
use crate::value::{REAL, TEXT};

/// A column of a stored row, perhaps plus an integer.
#[derive(Clone, Debug)]
pub struct Carried {
    /// What it comes to in this snapshot.
    pub value: Value,
    /// A place among the program's trees.
    pub tree: usize,
    pub row: Entry,
    pub column: usize,
    pub added: i64,
}

/// What a statement has made use of in one tree's rows, on any of its paths.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    pub is_whole: bool,
    pub columns: Columns,
    /// Those that have been tested for NULL. This only says what is worth a lock.
    pub tested: ColumnSet,
}

/// How a write makes a row's new record of its old one.
#[derive(Clone, Debug, PartialEq)]
pub struct Rewrite {
    pub merge: Merge,
    /// Each column that is added to, with how much.
    additions: Vec<(usize, i64)>,
    old: Bytes,
}

impl Carried {
    /// Whether a stored value can be carried.
    pub fn is_possible(column: usize, value: &Value) -> bool {
        column < ColumnSet::LAST && value.known().is_some_and(|value| Class::of(value) != Class::Other)
    }

    pub fn is_changed_by(&self, affinity: u8) -> bool {
        self.value.integer().is_some() && matches!(affinity, TEXT | REAL)
    }

    /// This plus another value, if both are integers and all that has been added stays small.
    pub fn plus(&self, more: i64) -> Option<Self> {
        let added = small(&Value::Integer(self.added.checked_add(more)?))?;
        Some(Self { value: Value::Integer(self.value.integer()? + more), added, ..self.clone() })
    }
}

/// An integer that can be added to a carried one, or compared with it.
pub fn small(value: &Value) -> Option<i64> {
    value.integer().filter(|number| Class::of(row::Value::Integer(*number)) == Class::Integer)
}

impl Usage {
    pub fn projection(&self) -> Projection {
        if self.is_whole { Projection::Rows } else { Projection::Columns(self.columns.clone()) }
    }
}

impl Rewrite {
    /// Each new value comes with what has been added, if it is carried from the same column of `old`. Any other is the
    /// same in every version in which the statement's reads hold.
    ///
    /// If that other is what its column holds, and the column is among those whose values are `validated`, it is kept.
    /// So a real that is only written back stands in nobody's way.
    pub fn new(old: Bytes, new: &[Value], added: &[Option<i64>], validated: ColumnSet) -> Self {
        let (mut merge, mut additions, mut stored) = (Merge::default(), Vec::new(), record::values(&old));
        for (column, (value, added)) in new.iter().zip(added).enumerate() {
            let is_same =
                stored.next().zip(value.known()).is_some_and(|(old, new)| old.compare(&new).is_eq());
            match added {
                Some(0) => {}
                Some(added) => additions.push((column, *added)),
                None if is_same && validated.contains(column) => {}
                None => merge.set |= ColumnSet::of(column),
            }
        }
        drop(stored);
        merge.added = additions.iter().map(|(column, _)| *column).collect();
        Self { merge, additions, old }
    }

    /// The merge that stands for a change of SQLite's, if it gives that very record from the row that SQLite had.
    pub fn merge_for(&self, change: &Change) -> Option<Change> {
        let given = record::values(&change.record).enumerate().map(|(column, value)| {
            match self.additions.iter().find(|(other, _)| *other == column) {
                Some((_, added)) => row::Value::Integer(*added),
                None if self.merge.set.contains(column) => value,
                None => row::Value::Null,
            }
        });
        let record = record::encode(given);
        let is_exact = change.action == Action::Update
            && self.merge.apply(&record, &self.old).is_ok_and(|it| it == change.record);
        is_exact.then(|| Change { action: Action::Merge(self.merge), record, ..change.clone() })
    }
}
