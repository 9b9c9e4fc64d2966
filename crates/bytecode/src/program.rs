//! A statement's program, in the form in which a dry run follows it.

use bytes::Bytes;
use pagefold_format::PageNo;
use pagefold_format::tree::{BTree, Collation};

use crate::function::Function;
use crate::listing::{Listed, P4, StrictColumn};
use crate::opcode::Opcode;
use crate::sorting::Sorting;
use crate::value::BLOB;
use crate::{Unsupported, Value};

/// A flag of `OpenRead` and `OpenWrite`: the root is in a register, as it is while a table is being created.
pub const ROOT_IN_REGISTER: u16 = 0x10;
/// No program of a short statement names a higher register or cursor.
const HIGHEST_OPERAND: i32 = 1 << 14;

/// A statement's program, with those of its triggers and foreign keys' actions.
#[derive(Debug, Default)]
pub struct Program {
    writes_virtual_table: bool,
    /// The statement's own comes first.
    pub(crate) routines: Vec<Vec<Instruction>>,
    /// The trees that it opens.
    pub(crate) trees: Vec<BTree>,
    /// Which of them it opens for writing.
    written: Vec<usize>,
    /// Which of them is `sqlite_sequence`, if AUTOINCREMENT uses that.
    pub(crate) sequence: Option<usize>,
    /// The roots of the tables that it inserts into, and whose PRIMARY KEY is not their rowid.
    tables_with_other_keys: Vec<PageNo>,
    schema_cookie: Option<u32>,
}

#[derive(Debug)]
pub struct Instruction {
    pub opcode: Opcode,
    pub p1: i32,
    pub p2: i32,
    pub p3: i32,
    pub p4: Operand,
    pub p5: u16,
}

/// What an instruction's `p4` means.
#[derive(Debug)]
pub enum Operand {
    None,
    Count(usize),
    Value(Value),
    /// Affinities, a letter for each value.
    Letters(Bytes),
    /// `None` for one that the application has defined.
    Collation(Option<Collation>),
    Sorting(Sorting),
    /// A place among [`Program::trees`].
    Tree(usize),
    /// A place among [`Program::routines`], and a number for its trigger.
    Routine {
        index: usize,
        trigger: usize,
    },
    Function(Function),
    /// For each column of a table, 1 more than its place in an index, or else 0. Or the order in which to compare.
    Columns(Vec<usize>),
    /// What to tell the user of an instruction that is not followed.
    Feature(String),
}

impl Program {
    /// The statement's own routine comes first.
    pub fn new(routines: &[Vec<Listed>]) -> Result<Self, Unsupported> {
        if routines.first().is_none_or(Vec::is_empty) {
            return Err(Unsupported::Malformed);
        }
        let mut program = Self::default();
        for routine in routines {
            let instructions: Vec<_> = routine.iter().map(|listed| program.instruction(listed)).collect();
            program.find_other_keys(routine, &instructions);
            program.routines.push(instructions);
        }
        program.find_sequence()?;
        Ok(program)
    }

    /// The schema that it was made for. It has none if it reads no table.
    pub fn schema_cookie(&self) -> Option<u32> {
        self.schema_cookie
    }

    /// The trees that it may change.
    pub fn written_trees(&self) -> impl Iterator<Item = &BTree> {
        self.written.iter().map(|index| &self.trees[*index])
    }

    /// Whether it may write to a virtual table.
    pub fn writes_virtual_table(&self) -> bool {
        self.writes_virtual_table
    }

    /// The name of a function of the application's that it may call, if there is one.
    pub fn application_function(&self) -> Option<&str> {
        self.routines.iter().flatten().find_map(|instruction| match &instruction.p4 {
            Operand::Function(function) if function.builtin().is_none() => Some(&*function.name),
            _ => None,
        })
    }

    /// Whether it may change the tree that has this place among its own.
    pub(crate) fn is_written(&self, tree: usize) -> bool {
        self.written.contains(&tree)
    }

    /// The root of `sqlite_sequence`, if AUTOINCREMENT uses that.
    pub fn sequence_root(&self) -> Option<PageNo> {
        self.sequence.map(|index| self.trees[index].root)
    }

    /// Whether SQLite's schema says that a table which it inserts into has a PRIMARY KEY other than its rowid.
    pub fn has_other_key(&self, table: PageNo) -> bool {
        self.tables_with_other_keys.contains(&table)
    }

    /// The functions that it calls, in lower case.
    pub fn functions(&self) -> impl Iterator<Item = &str> {
        self.instructions().filter_map(|instruction| match &instruction.p4 {
            Operand::Function(function) => Some(function.name.as_str()),
            _ => None,
        })
    }

    /// Whether a loop may end before its keys do, as with `LIMIT`, `EXISTS` and `min`.
    pub fn may_stop_early(&self) -> bool {
        let has = |opcode| self.instructions().any(|instruction| instruction.opcode == opcode);
        (has(Opcode::Next) || has(Opcode::Prev))
            && (has(Opcode::DecrJumpZero) || self.functions().any(|name| matches!(name, "min" | "max")))
    }

    /// Whether it has triggers, or foreign keys' actions.
    pub fn has_routines(&self) -> bool {
        self.routines.len() > 1
    }

    fn instruction(&mut self, listed: &Listed) -> Instruction {
        let (&Listed { operands: [p1, p2, p3], p5, .. }, opcode) = (listed, Opcode::named(listed.opcode));
        self.writes_virtual_table |= listed.opcode == "VUpdate";
        let (opcode, p4) = match self.operand(opcode, listed) {
            Ok(p4) => (opcode, p4),
            Err(feature) => (Opcode::Unsupported, Operand::Feature(feature)),
        };
        Instruction { opcode, p1, p2, p3, p4, p5 }
    }

    fn instructions(&self) -> impl Iterator<Item = &Instruction> {
        self.routines.iter().flatten()
    }

    fn operand(&mut self, opcode: Opcode, listed: &Listed) -> Result<Operand, String> {
        use Opcode::*;
        let [p1, p2, p3] = listed.operands;
        let strange = || format!("a form of the opcode {} that is not understood", listed.opcode);
        let sorting = || match &listed.p4 {
            P4::Key(columns) if columns.is_empty() => Err("a key of no columns".into()),
            P4::Key(columns) => Ok(Sorting::new(columns)),
            P4::None | P4::Integer(_) => Ok(Sorting::default()),
            _ => Err(strange()),
        };
        // The newest versions keep a number of 64 bits in two operands.
        let bits = u64::from(p3 as u32) << 32 | u64::from(p1 as u32);
        let has_free_operands = matches!(
            opcode,
            Init | Trace
                | Integer
                | Int64
                | Real
                | Transaction
                | TableLock
                | OpenRead
                | OpenWrite
                | ReopenIdx
                | Function
                | PureFunc
                | Blob
        );
        if !has_free_operands && [p1, p2, p3].iter().any(|operand| *operand > HIGHEST_OPERAND) {
            return Err(strange());
        }
        Ok(match (opcode, &listed.p4) {
            (Unsupported, _) if listed.opcode.starts_with('V') => return Err("a virtual table".into()),
            (Unsupported, _) => return Err(format!("the opcode {}", listed.opcode)),
            (Transaction, _) if p1 != 0 => return Err("a temporary or attached database".into()),
            (Transaction, _) => {
                self.schema_cookie = Some(p3 as u32).filter(|_| listed.p5 != 0);
                Operand::None
            }
            (OpenRead | OpenWrite | ReopenIdx, _) => {
                if p3 != 0 || p2 <= 1 || listed.p5 & ROOT_IN_REGISTER != 0 {
                    return Err("the schema's own table".into());
                }
                let order = sorting()?.to_order().ok_or("an index with a collation of the application's")?;
                let tree = BTree { root: PageNo(p2 as u32), order };
                Operand::Tree(self.open(tree, opcode == OpenWrite).ok_or_else(strange)?)
            }
            (OpenEphemeral | OpenAutoindex | SorterOpen | Compare, _) => Operand::Sorting(sorting()?),
            (TypeCheck, P4::Table(columns)) => {
                Operand::Letters(affinities(columns, p2, p3).ok_or_else(strange)?)
            }
            (Eq | Ne | Lt | Le | Gt | Ge | CollSeq, p4) => Operand::Collation(match p4 {
                P4::Collation(collation) => *collation,
                P4::None => Some(Collation::Binary),
                _ => None,
            }),
            (Int64, P4::None) => Operand::Value(Value::Integer(bits as i64)),
            (Real, P4::None) => Operand::Value(Value::Real(f64::from_bits(bits))),
            // For `Column`, it is the value for a row that is older than its column.
            (Int64 | Real | Blob | String8 | Column, P4::Value(value)) => Operand::Value(value.clone()),
            (Column, P4::None) => Operand::Value(Value::Null),
            (Int64 | Real | Blob | String8 | Column, _) => Operand::Value(Value::Unknown),
            (Program, &P4::Routine { index, trigger }) => Operand::Routine { index, trigger },
            (Affinity | MakeRecord, P4::Value(Value::Text(letters))) => Operand::Letters(letters.clone()),
            (Affinity | MakeRecord | DeferredSeek, P4::None) => Operand::None,
            (Function | PureFunc | AggStep | AggInverse | AggValue | AggFinal, P4::Function(function)) => {
                Operand::Function(function.clone())
            }
            // The newest versions name the index, and leave an entry alone if the one in this register is the same.
            (IdxDelete, p4) if *p4 != P4::None && p3 != 0 => Operand::Count(p3 as usize),
            (DeferredSeek | Permutation, P4::Integers(places)) => {
                Operand::Columns(places.iter().map(|place| *place as usize).collect())
            }
            (
                SeekGE | SeekGT | SeekLE | SeekLT | IdxGE | IdxGT | IdxLE | IdxLT | Found | NotFound
                | NoConflict | IfNoHope | RowSetTest | IsTrue | IdxInsert,
                p4,
            ) => Operand::Count(match p4 {
                P4::None => 0,
                P4::Integer(count) => usize::try_from(*count).unwrap_or(usize::MAX),
                _ => return Err(strange()),
            }),
            (
                TypeCheck | Program | Affinity | MakeRecord | DeferredSeek | Permutation | Function
                | PureFunc | AggStep | AggInverse | AggValue | AggFinal,
                _,
            ) => return Err(strange()),
            _ => Operand::None,
        })
    }

    /// Notes a tree, and returns its place. `None` if it has been opened with another order.
    fn open(&mut self, tree: BTree, is_written: bool) -> Option<usize> {
        let index = self.trees.iter().position(|known| known.root == tree.root).unwrap_or_else(|| {
            self.trees.push(tree.clone());
            self.trees.len() - 1
        });
        if is_written && !self.written.contains(&index) {
            self.written.push(index);
        }
        (self.trees[index] == tree).then_some(index)
    }

    /// An `Insert` names its table's definition, and the last `OpenWrite` of its cursor names the root.
    fn find_other_keys(&mut self, routine: &[Listed], instructions: &[Instruction]) {
        for (address, insert) in routine.iter().enumerate().filter(|(_, it)| it.p4 == P4::TableWithOtherKey) {
            let is_opening =
                |it: &&Instruction| it.opcode == Opcode::OpenWrite && it.p1 == insert.operands[0];
            if let Some(Instruction { p4: Operand::Tree(tree), .. }) =
                instructions[..address].iter().rfind(is_opening)
            {
                self.tables_with_other_keys.push(self.trees[*tree].root);
            }
        }
    }

    /// AUTOINCREMENT reads `sqlite_sequence` in the prologue, where nothing else opens a table, and writes it back
    /// at the end. Any further use of it is the application's.
    fn find_sequence(&mut self) -> Result<(), Unsupported> {
        let tree_of = |instruction: &Instruction| match instruction.p4 {
            Operand::Tree(index) => Some(index),
            _ => None,
        };
        let main = &self.routines[0];
        let prologue = main.get(main[0].p2 as usize..).filter(|_| main[0].p2 > 1).unwrap_or_default();
        let counted: Vec<usize> = prologue.iter().filter_map(tree_of).collect();
        let Some(&sequence) = counted.first() else { return Ok(()) };
        let uses = self.instructions().filter(|instruction| tree_of(instruction) == Some(sequence)).count();
        if uses != 2 * counted.len() || counted.iter().any(|index| *index != sequence) {
            return Err(Unsupported::Feature("sqlite_sequence beside AUTOINCREMENT".into()));
        }
        self.sequence = Some(sequence);
        Ok(())
    }
}

/// The affinities that a `TypeCheck` with these operands applies to its registers.
fn affinities(columns: &[StrictColumn], count: i32, p3: i32) -> Option<Bytes> {
    let stored = columns.iter().filter(|column| !column.is_virtual);
    let is_whole_row = stored.clone().count() == count as usize;
    match p3 {
        0 if is_whole_row => Some(stored.map(|column| column.affinity).collect()),
        // New versions name one column so. In old ones, all that counts is whether `p3` is 0.
        2.. if count == 1 && !is_whole_row => Some(vec![columns.get(p3 as usize - 2)?.affinity].into()),
        2.. if count == 1 && columns.len() > 1 => None,
        // The generated columns are left as they are.
        1.. if is_whole_row => {
            Some(stored.map(|it| if it.is_generated { BLOB } else { it.affinity }).collect())
        }
        _ => None,
    }
}
