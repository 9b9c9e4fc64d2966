//! A statement's program, read from what `EXPLAIN` lists.

use bytes::Bytes;
use pagefold_format::PageNo;
use pagefold_format::tree::{BTree, Collation};

use crate::function::{Function, Origin};
use crate::opcode::Opcode;
use crate::sorting::{Sorting, parse_collation};
use crate::value::{BLOB, INTEGER, REAL, TEXT};
use crate::{Unsupported, Value};

/// A flag of `OpenRead` and `OpenWrite`: the root is in a register, as it is while a table is being created.
const ROOT_IN_REGISTER: u16 = 0x10;
/// No program of a short statement names a higher register or cursor.
const HIGHEST_OPERAND: i32 = 1 << 14;

/// One row of `EXPLAIN`.
#[derive(Clone, Debug)]
pub struct Listed<'a> {
    /// Its `addr`. Each trigger's program follows the statement's own, and starts again from 0.
    pub address: i32,
    /// Its `opcode`.
    pub opcode: &'a str,
    /// Its `p1`, `p2` and `p3`.
    pub operands: [i32; 3],
    /// Its `p4`, unless that is NULL.
    pub p4: Option<&'a [u8]>,
    /// Its `p5`.
    pub p5: u16,
    /// What its `p4` stands for, where the text does not tell.
    pub unlisted: Unlisted,
}

/// What `EXPLAIN` leaves out of a row. Without it a value is unknown, and an instruction is not followed.
#[derive(Clone, Debug)]
pub enum Unlisted {
    /// Nothing, or nothing that could be found out.
    Nothing,
    /// The exact value of a literal, or of a column's default.
    Value(Value),
    /// What a `Program` calls.
    Routine {
        /// Its place in the listing, where the statement's own is 0.
        index: usize,
        /// A number for its trigger, which has a routine for each way of resolving conflicts.
        trigger: usize,
    },
}

/// A column of a STRICT table, as `PRAGMA table_xinfo` has it.
#[derive(Clone, Debug)]
pub struct StrictColumn {
    /// Its `type`.
    pub declared_type: String,
    /// Its `hidden`: 2 for a virtual generated column, and 3 for a stored one.
    pub hidden: i32,
}

/// A statement's program, with those of its triggers and foreign keys' actions.
#[derive(Debug, Default)]
pub struct Program {
    /// The statement's own comes first.
    pub(crate) routines: Vec<Vec<Instruction>>,
    /// The trees that it opens.
    pub(crate) trees: Vec<BTree>,
    /// Which of them it opens for writing.
    written: Vec<usize>,
    /// Which of them is `sqlite_sequence`, if AUTOINCREMENT uses that.
    pub(crate) sequence: Option<usize>,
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
    /// The name of a STRICT table, until [`Program::describe_tables`] has been told its types.
    Table(String),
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
    /// Takes the next row of the listing.
    pub fn push(&mut self, listed: Listed<'_>) {
        let Listed { address, operands: [p1, p2, p3], p5, .. } = listed;
        let opcode = Opcode::named(listed.opcode);
        let (opcode, p4) = match self.operand(opcode, &listed) {
            Ok(p4) => (opcode, p4),
            Err(feature) => (Opcode::Unsupported, Operand::Feature(feature)),
        };
        if address == 0 || self.routines.is_empty() {
            self.routines.push(Vec::new());
        }
        let last = self.routines.len() - 1;
        self.routines[last].push(Instruction { opcode, p1, p2, p3, p4, p5 });
    }

    /// Ends the listing.
    pub fn finish(mut self) -> Result<Self, Unsupported> {
        if self.routines.is_empty() {
            return Err(Unsupported::Malformed);
        }
        self.find_sequence()?;
        Ok(self)
    }

    /// The schema that it was made for. It has none if it reads no table.
    pub fn schema_cookie(&self) -> Option<u32> {
        self.schema_cookie
    }

    /// The trees that it may change.
    pub fn written_trees(&self) -> impl Iterator<Item = &BTree> {
        self.written.iter().map(|index| &self.trees[*index])
    }

    /// The root of `sqlite_sequence`, if AUTOINCREMENT uses that.
    pub fn sequence_root(&self) -> Option<PageNo> {
        self.sequence.map(|index| self.trees[index].root)
    }

    /// The functions that it calls, in lower case. It must be told of any that is not SQLite's own.
    pub fn functions(&self) -> impl Iterator<Item = &str> {
        self.instructions().filter_map(|instruction| match &instruction.p4 {
            Operand::Function(function) => Some(function.name.as_str()),
            _ => None,
        })
    }

    /// Whether it has triggers, or foreign keys' actions.
    pub fn has_routines(&self) -> bool {
        self.routines.len() > 1
    }

    /// Tells of a function that the application has defined, with any number of arguments.
    pub fn define(&mut self, name: &[u8], origin: Origin) {
        for instruction in self.routines.iter_mut().flatten() {
            if let Operand::Function(function) = &mut instruction.p4
                && function.name.as_bytes().eq_ignore_ascii_case(name)
            {
                function.origin = function.origin.max(origin);
            }
        }
    }

    /// Asks for the columns of each STRICT table that it writes. The listing has only their names.
    pub fn describe_tables(&mut self, mut columns_of: impl FnMut(&str) -> Option<Vec<StrictColumn>>) {
        for Instruction { p2, p3, p4, .. } in self.routines.iter_mut().flatten() {
            if let Operand::Table(name) = p4
                && let Some(letters) = columns_of(name).and_then(|columns| affinities(&columns, *p2, *p3))
            {
                *p4 = Operand::Letters(letters);
            }
        }
    }

    fn instructions(&self) -> impl Iterator<Item = &Instruction> {
        self.routines.iter().flatten()
    }

    fn operand(&mut self, opcode: Opcode, listed: &Listed<'_>) -> Result<Operand, String> {
        use Opcode::*;
        let ([p1, p2, p3], bytes) = (listed.operands, listed.p4.unwrap_or_default());
        let text = str::from_utf8(bytes).unwrap_or_default();
        if text.starts_with("k(0") && opcode != String8 {
            return Err("a key of no columns".into());
        }
        let strange = || format!("a form of the opcode {} that is not understood", listed.opcode);
        let exact = match &listed.unlisted {
            Unlisted::Value(value) => value.clone(),
            _ => Value::Unknown,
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
        Ok(match opcode {
            Unsupported if listed.opcode.starts_with('V') => return Err("a virtual table".into()),
            Unsupported => return Err(format!("the opcode {}", listed.opcode)),
            Transaction if p1 != 0 => return Err("a temporary or attached database".into()),
            Transaction => {
                self.schema_cookie = Some(p3 as u32).filter(|_| listed.p5 != 0);
                Operand::None
            }
            OpenRead | OpenWrite | ReopenIdx => {
                if p3 != 0 || p2 <= 1 || listed.p5 & ROOT_IN_REGISTER != 0 {
                    return Err("the schema's own table".into());
                }
                let order = Sorting::parse(text)
                    .to_order()
                    .ok_or("an index with a collation of the application's")?;
                Operand::Tree(
                    self.open(BTree { root: PageNo(p2 as u32), order }, opcode == OpenWrite)
                        .ok_or_else(strange)?,
                )
            }
            OpenEphemeral | OpenAutoindex | SorterOpen | Compare => Operand::Sorting(Sorting::parse(text)),
            TypeCheck => Operand::Table(text.into()),
            Eq | Ne | Lt | Le | Gt | Ge | CollSeq => {
                Operand::Collation(parse_collation(text.rsplit_once('-').map_or(text, |(name, _)| name)))
            }
            Int64 if listed.p4.is_none() => Operand::Value(Value::Integer(bits as i64)),
            Int64 => Operand::Value(Value::Integer(text.parse().map_err(|_| strange())?)),
            Real if listed.p4.is_none() => Operand::Value(Value::Real(f64::from_bits(bits))),
            Real | Blob => Operand::Value(exact),
            Program => match listed.unlisted {
                Unlisted::Routine { index, trigger } => Operand::Routine { index, trigger },
                _ => return Err(strange()),
            },
            String8 => Operand::Value(Value::Text(Bytes::copy_from_slice(bytes))),
            // The value for a row that is older than its column.
            Column => Operand::Value(if listed.p4.is_none() { Value::Null } else { exact }),
            Affinity | MakeRecord => Operand::Letters(Bytes::copy_from_slice(bytes)),
            Function | PureFunc | AggStep | AggInverse | AggValue | AggFinal => {
                Operand::Function(self::Function::parse(text).ok_or_else(strange)?)
            }
            // The newest versions name the index, and leave an entry alone if the one in this register is the same.
            IdxDelete if listed.p4.is_some() && p3 != 0 => Operand::Count(p3 as usize),
            DeferredSeek | Permutation => {
                let places = text.trim_matches(['[', ']']).split(',').filter(|place| !place.is_empty());
                Operand::Columns(places.map(str::parse).collect::<Result<_, _>>().map_err(|_| strange())?)
            }
            SeekGE | SeekGT | SeekLE | SeekLT | IdxGE | IdxGT | IdxLE | IdxLT | Found | NotFound
            | NoConflict | IfNoHope | RowSetTest | IsTrue | IdxInsert => {
                Operand::Count(text.parse().unwrap_or(if text.is_empty() { 0 } else { usize::MAX }))
            }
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
    const VIRTUAL: i32 = 2;
    let letter = |column: &StrictColumn| match column.declared_type.to_ascii_uppercase().as_str() {
        "INT" | "INTEGER" => Some(INTEGER),
        "REAL" => Some(REAL),
        "TEXT" => Some(TEXT),
        "BLOB" | "ANY" => Some(BLOB),
        _ => None,
    };
    let stored = columns.iter().filter(|column| column.hidden != VIRTUAL);
    let is_whole_row = stored.clone().count() == count as usize;
    match p3 {
        0 if is_whole_row => stored.map(letter).collect(),
        // New versions name one column so. In old ones, all that counts is whether `p3` is 0.
        2.. if count == 1 && !is_whole_row => Some(vec![letter(columns.get(p3 as usize - 2)?)?].into()),
        2.. if count == 1 && columns.len() > 1 => None,
        // The generated columns are left as they are.
        1.. if is_whole_row => {
            stored.map(|it| if it.hidden == 0 { letter(it) } else { Some(BLOB) }).collect()
        }
        _ => None,
    }
}
