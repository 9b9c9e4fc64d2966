//! The rowids that SQLite picks on one path, and whether each can make a difference.
//!
//! An upsert picks one before it knows that it will end as an update. That needs no rowid allocation, unless something
//! looks at it.

use bytes::Bytes;

use crate::Assignment;

#[derive(Default)]
pub struct NewRowids {
    /// For each register in which AUTOINCREMENT counts, its table's name.
    counters: Vec<(i32, Bytes)>,
    tables: Vec<Table>,
}

struct Table {
    /// Its place among the program's trees.
    tree: usize,
    assignment: Assignment,
    matters: bool,
}

impl NewRowids {
    pub fn note_counter(&mut self, register: i32, table: Bytes) {
        self.counters.push((register, table));
    }

    /// The name of the table for which a register counts.
    pub fn counted_in(&self, register: i32) -> Option<Bytes> {
        self.counters.iter().find(|(own, _)| *own == register).map(|(_, name)| name.clone())
    }

    /// One has been picked. With AUTOINCREMENT that matters at once, since it raises the sequence, and the id is used up
    /// even if no row gets it.
    pub fn note_pick(&mut self, tree: usize, assignment: Assignment) {
        if self.tables.iter().all(|table| table.tree != tree) {
            self.tables.push(Table { tree, matters: assignment.sequence.is_some(), assignment });
        }
        for table in self.tables.iter_mut().filter(|table| table.tree == tree) {
            table.assignment.count += u32::from(table.assignment.sequence.is_some());
        }
    }

    /// A row has been added with one. False if none was picked in that tree.
    pub fn note_insert(&mut self, tree: usize) -> bool {
        let table = self.tables.iter_mut().find(|table| table.tree == tree);
        table.map(|table| table.assignment.count += u32::from(table.assignment.sequence.is_none())).is_some()
    }

    /// One of a tree's has been looked at, or else any of them may have been.
    pub fn note_look(&mut self, tree: Option<usize>) {
        for table in &mut self.tables {
            table.matters |= tree.is_none_or(|tree| tree == table.tree);
        }
    }

    /// Adds those that matter to what the other paths take.
    pub fn add_to(self, all: &mut Vec<Assignment>) {
        for Table { assignment, .. } in self.tables.into_iter().filter(|table| table.matters) {
            match all.iter_mut().find(|other| other.table == assignment.table) {
                Some(other) => other.count = other.count.max(assignment.count),
                None => all.push(Assignment { count: assignment.count.max(1), ..assignment }),
            }
        }
    }
}
