//! A routine's cursors, and the opcodes that use them. A write changes no stored tree: it only finds the pages that it would change.

use std::cmp::Ordering;

use pagefold_bytecode::Opcode::*;
use pagefold_bytecode::affinity::NUMERIC;
use pagefold_bytecode::{P4, Sorting, Value};
use pagefold_format::tree::Direction::{self, Backward, Forward};
use pagefold_format::{PageNo, record};

use super::registers::holds;
use super::{Flow, Machine, Outcome, Run};
use crate::generated::{Generator, Rows};
use crate::program::Instruction;
use crate::sight::{Sight, Stop};
use crate::temporary::{Row, Table};
use crate::tree::TreeCursor;

const MOST_CURSORS: usize = 1 << 14;
/// A search of a tree takes about as long as so many instructions.
const STEPS_FOR_A_SEEK: usize = 20;
/// What a cell has besides its record, at most.
const CELL_OVERHEAD: usize = 14;
const OPFLAG_ISNOOP: u16 = 0x40;

#[derive(Clone, Default)]
pub struct Cursors {
    slots: Vec<Slot>,
    /// By the cursor that opened them.
    tables: Vec<Option<Table>>,
}

#[derive(Clone, Default)]
struct Slot {
    cursor: Cursor,
    /// The rowid to go to once its row is needed, the index's cursor that named it, and the address that said so.
    deferred: Option<(Value, i32, usize)>,
    sequence: i64,
}

#[derive(Clone, Default)]
enum Cursor {
    #[default]
    Closed,
    Tree(TreeCursor),
    Temporary {
        table: usize,
        row: Option<Row>,
    },
    /// One row, which is in a register.
    Pseudo(i32),
    Generated(Generator, Rows),
    /// One of another database, which has one unknown row wherever it looks.
    Foreign,
}

impl Cursors {
    fn slot(&mut self, cursor: i32) -> Outcome<&mut Slot> {
        let index = Some(cursor as usize).filter(|it| *it < MOST_CURSORS).ok_or(Stop::Malformed)?;
        if self.slots.len() <= index {
            self.slots.resize_with(index + 1, Slot::default);
            self.tables.resize_with(index + 1, || None);
        }
        Ok(&mut self.slots[index])
    }

    /// A cursor, and its table if that is a temporary one.
    fn get(&mut self, cursor: i32) -> Outcome<(&mut Cursor, Option<&mut Table>)> {
        self.slot(cursor)?;
        let cursor = &mut self.slots[cursor as usize].cursor;
        let table =
            if let Cursor::Temporary { table, .. } = cursor { self.tables[*table].as_mut() } else { None };
        Ok((cursor, table))
    }

    /// Goes to the nearest row on one side of a key, and says whether there is one.
    fn seek(
        &mut self,
        cursor: i32,
        key: &[Value],
        is_after: bool,
        side: Direction,
        run: &mut Run<'_>,
    ) -> Outcome<Option<bool>> {
        run.spent += STEPS_FOR_A_SEEK;
        self.slot(cursor)?.deferred = None;
        Ok(match self.get(cursor)? {
            (Cursor::Tree(tree), _) => {
                tree.seek(key, is_after, side, &mut run.sight).map(|()| tree.has_row())?
            }
            (Cursor::Temporary { row, .. }, Some(table)) => {
                *row = if key.contains(&Value::Unknown) { None } else { table.seek(key, is_after, side) };
                Some(row.is_some())
            }
            _ => None,
        })
    }

    /// Goes to the row that starts with a key, and says whether there is one.
    fn find(&mut self, cursor: i32, key: &[Value], run: &mut Run<'_>) -> Outcome<Option<bool>> {
        run.spent += STEPS_FOR_A_SEEK;
        let found = match self.get(cursor)? {
            (Cursor::Tree(tree), _) => tree.find(key, &mut run.sight)?,
            (Cursor::Temporary { row, .. }, Some(table)) if !key.contains(&Value::Unknown) => {
                *row = table.seek(key, false, Forward).filter(|it| it.compare(key) == Some(Ordering::Equal));
                Some(row.is_some()).filter(|is_found| *is_found || !table.is_partial)
            }
            _ => None,
        };
        self.slot(cursor)?.deferred = None;
        Ok(found)
    }

    /// Says whether there is another row.
    fn step(&mut self, cursor: i32, side: Direction, sight: &mut Sight<'_>) -> Outcome<bool> {
        Ok(match self.get(cursor)? {
            (Cursor::Tree(tree), _) if tree.has_row() != Some(false) => {
                tree.step(side, sight)?;
                tree.has_row() != Some(false)
            }
            (Cursor::Temporary { row, .. }, Some(table)) => {
                *row = row.as_ref().and_then(|row| table.beyond(row, side));
                row.is_some()
            }
            _ => false,
        })
    }

    fn finish_seek(&mut self, cursor: i32, run: &mut Run<'_>) -> Outcome<()> {
        match self.slot(cursor)?.deferred.clone() {
            Some((rowid, ..)) => self.find(cursor, &[rowid], run).map(drop),
            None => Ok(()),
        }
    }

    fn rowid(&mut self, cursor: i32, sight: &mut Sight<'_>) -> Outcome<Value> {
        let slot = self.slot(cursor)?;
        Ok(match (&slot.deferred, &slot.cursor) {
            (Some((rowid, ..)), _) => rowid.clone(),
            (_, Cursor::Tree(tree)) => tree.rowid(sight)?,
            (_, Cursor::Temporary { row: Some(row), .. }) => row.key.last().cloned().unwrap_or_default(),
            _ => Value::Unknown,
        })
    }

    /// Whether a cursor is on no row, as that of an outer join's missing side is.
    fn is_on_no_row(&mut self, cursor: i32) -> Outcome<bool> {
        let slot = self.slot(cursor)?;
        Ok(slot.deferred.is_none()
            && match &slot.cursor {
                Cursor::Tree(tree) => tree.has_row() == Some(false),
                Cursor::Temporary { row, .. } => row.is_none(),
                _ => false,
            })
    }
}

impl Machine {
    pub fn open(&mut self, instruction: &Instruction, run: &Run<'_>) -> Outcome {
        let ([p1, p2, _], cursors) = (instruction.listed.operands, &mut self.frame.cursors);
        let columns = if let P4::Key(columns) = &instruction.listed.p4 { &columns[..] } else { &[] };
        cursors.slot(p1)?;
        let cursor = match instruction.opcode {
            OpenRead | OpenWrite | ReopenIdx => match instruction.root(run.program.database).map(PageNo) {
                Some(root) if matches!(cursors.get(p1)?.0, Cursor::Tree(it) if it.root() == root) => {
                    return Ok(Flow::Next);
                }
                Some(root) => Cursor::Tree(TreeCursor::new(root, Sorting::new(columns).to_order())),
                None => Cursor::Foreign,
            },
            OpenPseudo => Cursor::Pseudo(p2),
            OpenDup => cursors.get(p2)?.0.clone(),
            _ => {
                cursors.tables[p1 as usize] = Some(Table::new(columns));
                Cursor::Temporary { table: p1 as usize, row: None }
            }
        };
        *cursors.slot(p1)? = Slot { cursor, ..Slot::default() };
        Ok(Flow::Next)
    }

    /// The opcodes that move a cursor.
    pub fn seek(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let (opcode, [p1, p2, p3], count) =
            (instruction.opcode, instruction.listed.operands, instruction.count());
        let (cursors, registers) = (&mut self.frame.cursors, &self.frame.registers);
        let rowid = || [registers.get(p3).clone().with_affinity(NUMERIC)];
        let jumps = match opcode {
            Rewind | Sort | SorterSort | IfEmpty => {
                cursors.seek(p1, &[], false, Forward, run)?.map(|it| !it && p2 != 0)
            }
            Last => cursors.seek(p1, &[], true, Backward, run)?.map(|it| !it && p2 != 0),
            Next | SorterNext => Some(cursors.step(p1, Forward, &mut run.sight)?),
            Prev => Some(cursors.step(p1, Backward, &mut run.sight)?),
            SeekGE | SeekGT | SeekLE | SeekLT => {
                let is_table = matches!(cursors.get(p1)?.0, Cursor::Tree(tree) if tree.is_table());
                let key = if is_table { rowid().into() } else { registers.values(p3..p3 + count.max(1)) };
                let side = if matches!(opcode, SeekGE | SeekGT) { Forward } else { Backward };
                match is_table && key[0] == Value::Null {
                    true => Some(true),
                    false => {
                        cursors.seek(p1, &key, matches!(opcode, SeekGT | SeekLE), side, run)?.map(|it| !it)
                    }
                }
            }
            IdxGE | IdxGT | IdxLE | IdxLT => {
                let key = registers.values(p3..p3 + count);
                let order = match cursors.get(p1)?.0 {
                    Cursor::Tree(tree) => tree.compare(&key),
                    Cursor::Temporary { row: Some(row), .. } => row.compare(&key),
                    _ => None,
                };
                order.map(|order| holds(opcode, order))
            }
            SeekRowid | NotExists => match rowid() {
                key @ [Value::Integer(_) | Value::Unknown] => cursors.find(p1, &key, run)?.map(|it| !it),
                _ => Some(true),
            },
            Found | NotFound | NoConflict => {
                let record = registers.record(p3).filter(|_| count == 0);
                let key = record.unwrap_or_else(|| registers.values(p3..p3 + count.max(1)).into());
                match opcode {
                    // Most rows that are inserted are new.
                    NoConflict => {
                        Some(key.contains(&Value::Null) || cursors.find(p1, &key, run)? != Some(true))
                    }
                    _ => cursors.find(p1, &key, run)?.map(|it| it == (opcode == Found)),
                }
            }
            DeferredSeek if cursors.is_on_no_row(p1)? => Some(false),
            DeferredSeek => {
                cursors.slot(p3)?.deferred =
                    Some((cursors.rowid(p1, &mut run.sight)?, p1, self.frame.address));
                Some(false)
            }
            _ => cursors.finish_seek(p1, run).map(|()| Some(false))?,
        };
        self.branch(jumps, p2)
    }

    /// The opcodes that look at a cursor's row.
    pub fn read(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let [p1, p2, p3] = instruction.listed.operands;
        if instruction.opcode == Column {
            let value = self.column(instruction, run)?;
            return self.frame.registers.set(p3, value);
        }
        let (cursors, registers) = (&mut self.frame.cursors, &mut self.frame.registers);
        match (instruction.opcode, &mut cursors.slot(p1)?.cursor) {
            (Rowid | IdxRowid, _) => registers.set(p2, cursors.rowid(p1, &mut run.sight)?),
            (SorterData | RowData, Cursor::Temporary { row: Some(row), .. }) => {
                registers.set_record(p2, Some(row.record.clone()))
            }
            (SorterData | RowData, _) => registers.set_record(p2, None),
            (NullRow, cursor) => {
                match cursor {
                    Cursor::Tree(tree) => tree.park(),
                    Cursor::Temporary { row, .. } => *row = None,
                    Cursor::Generated(_, rows) => *rows = Rows::None,
                    Cursor::Closed | Cursor::Pseudo(_) | Cursor::Foreign => {}
                }
                cursors.slot(p1)?.deferred = None;
                Ok(Flow::Next)
            }
            (IfNotOpen, Cursor::Closed) => Ok(Flow::Jump(p2)),
            (IfNotOpen | IfNullRow, _) => match cursors.is_on_no_row(p1)? {
                true if instruction.opcode == IfNullRow => {
                    registers.set(p3, Value::Null).map(|_| Flow::Jump(p2))
                }
                is_on_no_row => self.branch(Some(is_on_no_row), p2),
            },
            (opcode, _) => {
                let sequence = cursors.slot(p1)?.sequence;
                cursors.slot(p1)?.sequence += 1;
                match opcode {
                    Sequence => registers.set(p2, Value::Integer(sequence)),
                    _ => self.branch(Some(sequence == 0), p2),
                }
            }
        }
    }

    fn column(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome<Value> {
        let [mut cursor, column, _] = instruction.listed.operands;
        let mut column = column as usize;
        if let Some((_, index, address)) = self.frame.cursors.slot(cursor)?.deferred
            && let P4::Integers(places) = &self.instruction(run, address)?.listed.p4
            && let Some(&place @ 1..) = places.get(column)
        {
            (cursor, column) = (index, place as usize - 1);
        }
        self.frame.cursors.finish_seek(cursor, run)?;
        let value = match &self.frame.cursors.slot(cursor)?.cursor {
            Cursor::Tree(tree) => tree.column(column, instruction.listed.p5, &mut run.sight)?,
            Cursor::Temporary { row, .. } => row.as_ref().and_then(|row| row.record.get(column).cloned()),
            Cursor::Pseudo(register) => match self.frame.registers.record(*register) {
                Some(record) => record.get(column).cloned(),
                None => Some(Value::Unknown),
            },
            _ => Some(Value::Unknown),
        };
        Ok(value.unwrap_or_else(|| {
            if let P4::Value(it) = &instruction.listed.p4 { it.clone() } else { Value::Null }
        }))
    }

    /// The opcodes that change a table.
    pub fn write(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let (opcode, [p1, p2, p3]) = (instruction.opcode, instruction.listed.operands);
        let (cursors, registers) = (&mut self.frame.cursors, &mut self.frame.registers);
        let flags = if opcode == Delete { p2 as u16 } else { instruction.listed.p5 };
        if matches!(opcode, Insert | Delete) && flags & OPFLAG_ISNOOP != 0 {
            return Ok(Flow::Next);
        }
        if opcode == NewRowid {
            cursors.seek(p1, &[], true, Backward, run)?;
            let last = if cursors.is_on_no_row(p1)? {
                Value::Integer(0)
            } else {
                cursors.rowid(p1, &mut run.sight)?
            };
            return registers.set(p2, last.operate(Add, &Value::Integer(1)));
        }
        cursors.finish_seek(p1, run)?;
        let record = registers.record(p2).unwrap_or_else(|| [Value::Unknown].into());
        let rowid = [registers.get(p3).clone()];
        match cursors.get(p1)? {
            (Cursor::Tree(tree), _) => {
                let key = match opcode {
                    IdxDelete => registers.values(p2..p2 + tree.key_length() as i32),
                    Insert => rowid.into(),
                    _ => record.iter().take(tree.key_length()).cloned().collect(),
                };
                run.spent += STEPS_FOR_A_SEEK;
                let is_there = opcode == Delete || tree.find_place(&key, &mut run.sight)?;
                let known =
                    record.iter().filter_map(Value::known).filter(|_| matches!(opcode, Insert | IdxInsert));
                let added = if matches!(opcode, Delete | IdxDelete) {
                    0
                } else {
                    record::encode(known).len() + CELL_OVERHEAD
                };
                if is_there {
                    tree.wish_for_overflow(&mut run.sight);
                }
                tree.wish_for_neighbours(added, is_there, &mut run.sight);
            }
            (Cursor::Temporary { row, .. }, Some(table)) => {
                run.spent += STEPS_FOR_A_SEEK + if table.is_full() { 0 } else { table.shared_rows() / 8 };
                let sorted_by = record.iter().take(table.key_length).cloned();
                match opcode {
                    ResetSorter => table.clear(),
                    Insert => table.insert(&rowid, &record),
                    // A sorter keeps equal keys, in the order in which they came.
                    SorterInsert => {
                        table.insert(&Vec::from_iter(sorted_by.chain([Value::Integer(table.added)])), &record)
                    }
                    IdxInsert => {
                        let length =
                            Some(instruction.count() as usize).filter(|it| *it > 0).unwrap_or(usize::MAX);
                        table.insert(&record[..length.min(record.len())], &record);
                    }
                    Delete => row.iter().for_each(|row| table.remove(row)),
                    _ => {
                        let key = registers.values(p2..p2 + p3);
                        let found = table
                            .seek(&key, false, Forward)
                            .filter(|it| it.compare(&key) == Some(Ordering::Equal));
                        found.iter().for_each(|row| table.remove(row));
                    }
                }
            }
            _ => {}
        }
        Ok(Flow::Next)
    }

    /// The opcodes of virtual tables. Any other that is not known here is passed over.
    pub fn generate(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let [p1, p2, p3] = instruction.listed.operands;
        let (cursors, registers) = (&mut self.frame.cursors, &mut self.frame.registers);
        let name = instruction.listed.opcode;
        if name == "VOpen" {
            cursors.slot(p1)?.cursor = Cursor::Generated(Generator::of(&instruction.listed.p4), Rows::None);
        }
        if !matches!(name, "VFilter" | "VNext" | "VColumn") {
            return Ok(Flow::Next);
        }
        let Cursor::Generated(generator, rows) = &mut cursors.slot(p1)?.cursor else {
            return Err(Stop::Malformed);
        };
        let jumps = match name {
            "VFilter" => {
                let [plan, count] = [p3, p3 + 1].map(|at| registers.get(at).integer().unwrap_or(0));
                let arguments = registers.values(p3 + 2..p3 + 2 + count as i32);
                run.spent += arguments.iter().map(Value::length).sum::<usize>() / 8;
                *rows = generator.start(plan, &arguments);
                !rows.has_row()
            }
            "VNext" => {
                rows.step();
                rows.has_row()
            }
            _ => return registers.set(p3, rows.column(p2 as usize)),
        };
        self.branch(Some(jumps), p2)
    }
}
