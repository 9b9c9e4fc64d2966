//! One routine at work: the statement's own, or a trigger's. Each has its own registers and cursors.

use std::collections::BTreeSet;

use crate::budget::Budget;
use crate::cursor::CursorId;
use crate::register::Register;
use crate::{Unsupported, Value};

/// No program of a short statement has more.
const MOST_REGISTERS: usize = 1 << 16;
const MOST_CURSORS: usize = 1 << 14;

#[derive(Default)]
pub struct Frame {
    pub routine: usize,
    /// A number for its trigger, unless it is the statement's own.
    pub trigger: Option<usize>,
    pub address: usize,
    pub last_insert_rowid: Value,
    registers: Vec<Register>,
    slots: Vec<Option<Slot>>,
    /// The addresses of the `Once` instructions that have been passed.
    passed: BTreeSet<usize>,
}

/// What a routine knows by a cursor's number.
#[derive(Clone, Copy)]
pub enum Slot {
    Open(Open),
    /// One row, which is in a register.
    Pseudo {
        register: i32,
    },
    /// No cursor, but the news of whether the subquery that has its number is the missing side of an outer join.
    Subquery {
        is_missing: bool,
    },
}

#[derive(Clone, Copy, Default)]
pub struct Open {
    pub id: CursorId,
    /// Whether its seeks are for equal keys only.
    pub seeks_equal: bool,
    /// The index whose entry names the row to go to, once that is needed, and the address that said so.
    pub deferred: Option<(CursorId, Option<i64>, usize)>,
    /// How many columns of a key have been found, for leaving an `IN` early.
    pub seek_hit: i32,
    pub sequence: i64,
}

impl Frame {
    pub fn new(routine: usize, trigger: Option<usize>, last_insert_rowid: Value) -> Self {
        Self { routine, trigger, last_insert_rowid, ..Self::default() }
    }

    /// What a register holds. One that has never been set is unknown.
    #[inline]
    pub fn register(&self, register: i32) -> Register {
        self.registers.get(register as usize).cloned().unwrap_or_default()
    }

    /// What all registers hold, from one on.
    pub fn registers_from(&self, first: i32) -> Vec<Register> {
        self.registers.get(first as usize..).unwrap_or_default().to_vec()
    }

    #[inline]
    pub fn put(&mut self, register: i32, content: Register, budget: &Budget) -> Result<(), Unsupported> {
        place(&mut self.registers, register, MOST_REGISTERS, budget).map(|place| *place = content)
    }

    #[inline]
    pub fn slot(&self, cursor: i32) -> Option<Slot> {
        self.slots.get(cursor as usize).copied().flatten()
    }

    pub fn fill_slot(&mut self, cursor: i32, slot: Slot, budget: &Budget) -> Result<(), Unsupported> {
        place(&mut self.slots, cursor, MOST_CURSORS, budget).map(|place| *place = Some(slot))
    }

    /// A cursor that must be open.
    #[inline]
    pub fn cursor(&mut self, cursor: i32) -> Result<&mut Open, Unsupported> {
        match self.slots.get_mut(cursor as usize) {
            Some(Some(Slot::Open(open))) => Ok(open),
            _ => Err(Unsupported::Malformed),
        }
    }

    /// Whether it has been at this address before, as far as it has asked there.
    pub fn has_passed(&mut self) -> bool {
        !self.passed.insert(self.address)
    }
}

/// A place in a list that grows as needed.
fn place<'a, T: Clone + Default>(
    list: &'a mut Vec<T>,
    index: i32,
    most: usize,
    budget: &Budget,
) -> Result<&'a mut T, Unsupported> {
    let index = usize::try_from(index).ok().filter(|index| *index < most).ok_or(Unsupported::Malformed)?;
    budget.spend(size_of::<T>() * (1 + index.saturating_sub(list.len())))?;
    if list.len() <= index {
        list.resize(index + 16, T::default());
    }
    Ok(&mut list[index])
}
