//! A statement's program, read from what `EXPLAIN` lists.

use bytes::Bytes;
use pagefold_format::PageNo;
use pagefold_format::tree::{BTree, Collation, Column, Order};

use crate::opcode::Opcode;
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
    Order(Order),
    /// A place among [`Program::trees`].
    Tree(usize),
    /// A place among [`Program::routines`], and a number for its trigger.
    Routine {
        index: usize,
        trigger: usize,
    },
    Function {
        name: String,
        arguments: usize,
    },
    /// For each column of a table, 1 more than its place in an index, or else 0.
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

    /// The functions that it calls, in lower case. They must be SQLite's own for a dry run to mean anything.
    pub fn functions(&self) -> impl Iterator<Item = &str> {
        self.instructions().filter_map(|instruction| match &instruction.p4 {
            Operand::Function { name, .. } => Some(name.as_str()),
            _ => None,
        })
    }

    /// Whether it may compare texts by anything but their bytes.
    pub fn uses_collations(&self) -> bool {
        let is_special =
            |order: &Order| (0..order.key_length()).any(|at| order.column(at).collation != Collation::Binary);
        self.trees.iter().any(|tree| is_special(&tree.order))
            || self.instructions().any(|instruction| match &instruction.p4 {
                Operand::Collation(collation) => *collation != Some(Collation::Binary),
                Operand::Order(order) => is_special(order),
                _ => false,
            })
    }

    fn instructions(&self) -> impl Iterator<Item = &Instruction> {
        self.routines.iter().flatten()
    }

    fn operand(&mut self, opcode: Opcode, listed: &Listed<'_>) -> Result<Operand, String> {
        use Opcode::*;
        let ([p1, p2, p3], bytes) = (listed.operands, listed.p4.unwrap_or_default());
        let text = str::from_utf8(bytes).unwrap_or_default();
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
                let order = if text.starts_with("k(") { parse_order(text)? } else { Order::ROWID };
                Operand::Tree(
                    self.open(BTree { root: PageNo(p2 as u32), order }, opcode == OpenWrite)
                        .ok_or_else(strange)?,
                )
            }
            OpenEphemeral | OpenAutoindex | SorterOpen | Compare => {
                Operand::Order(if text.starts_with("k(") { parse_order(text)? } else { Order::ROWID })
            }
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
            Function | PureFunc | AggStep | AggFinal => {
                let (name, count) =
                    text.strip_suffix(')').and_then(|text| text.rsplit_once('(')).ok_or_else(strange)?;
                // For a function that takes any number of arguments, the listing does not say how many it is given.
                let arguments = count.parse().unwrap_or(usize::MAX);
                Operand::Function { name: name.to_ascii_lowercase(), arguments }
            }
            DeferredSeek => {
                let places = text.trim_matches(['[', ']']).split(',').filter(|place| !place.is_empty());
                Operand::Columns(places.map(str::parse).collect::<Result<_, _>>().map_err(|_| strange())?)
            }
            SeekGE | SeekGT | SeekLE | SeekLT | IdxGE | IdxGT | IdxLE | IdxLT | Found | NotFound
            | NoConflict | IfNoHope | RowSetTest | IsTrue => {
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

/// Reads a key's description, such as `k(3,-NOCASE,B,)`.
fn parse_order(text: &str) -> Result<Order, String> {
    let columns = text.trim_end_matches(')').split(',').skip(1).map(|column| {
        let name = column.strip_prefix('-').unwrap_or(column);
        let collation = parse_collation(name).ok_or_else(|| format!("the sort order {name}"))?;
        Ok(Column { collation, is_descending: column.starts_with('-') })
    });
    let order: Order = columns.collect::<Result<_, String>>()?;
    if order.is_rowid() { Err("a key of no columns".into()) } else { Ok(order) }
}

fn parse_collation(name: &str) -> Option<Collation> {
    match name.to_ascii_uppercase().as_str() {
        "" | "B" | "BINARY" => Some(Collation::Binary),
        "NOCASE" => Some(Collation::NoCase),
        "RTRIM" => Some(Collation::RTrim),
        _ => None,
    }
}
