//! Registers, and the opcodes that compute or test them.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pagefold_bytecode::Opcode::{self, *};
use pagefold_bytecode::affinity::{NUMERIC, REAL};
use pagefold_bytecode::{Function, LONGEST_VALUE, Origin, P4, Sorting, Value};
use pagefold_format::tree::Collation;

use super::{Flow, Machine, Outcome, Run};
use crate::program::Instruction;
use crate::sight::Stop;
use crate::temporary::Values;

const MOST_REGISTERS: usize = 1 << 20;
const MOST_ROWIDS: usize = 1 << 20;
/// A call of one of SQLite's functions takes about as long as so many instructions.
const STEPS_FOR_A_CALL: usize = 20;

/// SQLite's own functions that a dry run leaves alone, since they read the clock, a setting or a subtype. For a guess they will do.
#[rustfmt::skip]
const NEARLY_REPEATABLE: &[&str] = &[
    "->", "ceil", "ceiling", "char", "concat", "concat_ws", "date", "datetime", "floor", "format", "json_array_length",
    "json_extract", "json_type", "julianday", "max", "min", "mod", "printf", "strftime", "time", "unixepoch",
];

/// Flags, by the names that SQLite's source gives them.
const OPFLAG_PERMUTE: u16 = 0x01;
const SQLITE_JUMPIFNULL: u16 = 0x10;
const SQLITE_NULLEQ: u16 = 0x80;
const SQLITE_AFF_MASK: u16 = 0x47;

#[derive(Clone, Default)]
pub struct Registers(Vec<Register>);

#[derive(Clone)]
enum Register {
    Value(Value),
    Record(Values),
    RowSet(Arc<BTreeSet<i64>>),
}

impl Registers {
    /// A register's value. One that has never been set is unknown.
    pub fn get(&self, register: i32) -> &Value {
        match self.0.get(register as usize) {
            Some(Register::Value(value)) => value,
            _ => &Value::Unknown,
        }
    }

    pub fn values(&self, registers: Range<i32>) -> Vec<Value> {
        registers.take(MOST_REGISTERS).map(|register| self.get(register).clone()).collect()
    }

    pub fn record(&self, register: i32) -> Option<Values> {
        if let Register::Record(record) = self.0.get(register as usize)? {
            Some(record.clone())
        } else {
            None
        }
    }

    pub fn set(&mut self, register: i32, value: Value) -> Outcome {
        self.put(register, Register::Value(value))
    }

    pub fn set_record(&mut self, register: i32, record: Option<Values>) -> Outcome {
        self.put(register, record.map_or(Register::Value(Value::Unknown), Register::Record))
    }

    fn put(&mut self, register: i32, content: Register) -> Outcome {
        *self.place(register)? = content;
        Ok(Flow::Next)
    }

    fn place(&mut self, register: i32) -> Outcome<&mut Register> {
        let index = Some(register as usize).filter(|it| *it < MOST_REGISTERS).ok_or(Stop::Malformed)?;
        if self.0.len() <= index {
            self.0.resize(index + 1, Register::Value(Value::Unknown));
        }
        Ok(&mut self.0[index])
    }

    /// Sets one register from another. `None` stands for an unknown result.
    fn update(&mut self, from: i32, to: i32, change: impl FnOnce(&Value) -> Option<Value>) -> Outcome {
        self.set(to, change(self.get(from)).unwrap_or_default())
    }

    /// Gives each of some registers an affinity.
    fn apply(&mut self, first: i32, affinities: &P4) -> Outcome {
        let P4::Value(Value::Text(letters)) = affinities else { return Ok(Flow::Next) };
        for (register, &letter) in (first..).zip(letters) {
            self.update(register, register, |value| Some(value.clone().with_affinity(letter)))?;
        }
        Ok(Flow::Next)
    }

    /// The opcodes that only set registers, and those that do nothing that matters here.
    pub fn compute(&mut self, instruction: &Instruction, program: &crate::Program) -> Outcome {
        let (opcode, [p1, p2, p3], p4) =
            (instruction.opcode, instruction.listed.operands, &instruction.listed.p4);
        // The newest versions keep a number of 64 bits in two operands.
        let bits = u64::from(p3 as u32) << 32 | u64::from(p1 as u32);
        match (opcode, p4) {
            (Integer, _) => self.set(p2, Value::Integer(p1.into())),
            (Int64, P4::None) => self.set(p2, Value::Integer(bits as i64)),
            (Real, P4::None) => self.set(p2, Value::Real(f64::from_bits(bits))),
            (Int64 | Real | Blob | String8, P4::Value(value)) => self.set(p2, value.clone()),
            (Int64 | Real | Blob | String8 | GetSubtype | Count | ZeroOrNull, _) => {
                self.set(p2, Value::Unknown)
            }
            (Variable, _) => self
                .set(p2, program.parameters.get((p1 as usize).wrapping_sub(1)).cloned().unwrap_or_default()),
            (SoftNull, _) => self.set(p1, Value::Null),
            (CollSeq, _) if p1 != 0 => self.set(p1, Value::Integer(0)),
            (Null | BeginSubrtn, _) => {
                (p2..=p2.max(p3)).try_fold(Flow::Next, |_, at| self.set(at, Value::Null))
            }
            (Move, _) => self.copy(p1, p2, p3),
            (Copy, _) => self.copy(p1, p2, p3 + 1),
            (SCopy | IntCopy, _) => self.copy(p1, p2, 1),
            (
                Add | Subtract | Multiply | Divide | Remainder | BitAnd | BitOr | ShiftLeft | ShiftRight
                | Concat | And | Or,
                _,
            ) => self.set(p3, self.get(p2).operate(opcode, self.get(p1))),
            (AddImm, _) => self.update(p1, p1, |it| Some(it.operate(Add, &Value::Integer(p2.into())))),
            (Not | BitNot, _) if *self.get(p1) == Value::Null => self.set(p2, Value::Null),
            (Not, _) => self.update(p1, p2, |it| Some(Value::boolean(!it.truth(false)?))),
            (BitNot, _) => self.update(p1, p2, |it| Some(Value::Integer(!it.integer()?))),
            (IsTrue, _) => self
                .update(p1, p2, |it| Some(Value::boolean(it.truth(p3 != 0)? != (instruction.count() != 0)))),
            (OffsetLimit, _) => {
                let offset = self.get(p3).integer().unwrap_or(0).max(0);
                let sum = |limit: i64| limit.checked_add(offset).filter(|_| limit > 0).unwrap_or(-1);
                self.update(p1, p2, |it| it.integer().map(sum).map(Value::Integer))
            }
            (RealAffinity, _) => self.update(p1, p1, |it| Some(it.clone().with_affinity(REAL))),
            (Cast, _) => self.update(p1, p1, |it| Some(it.clone().cast(p2 as u8))),
            (Affinity, _) => self.apply(p1, p4),
            (MakeRecord, _) => {
                self.apply(p1, p4)?;
                self.set_record(p3, Some(self.values(p1..p1 + p2).into()))
            }
            _ => Ok(Flow::Next),
        }
    }

    fn copy(&mut self, from: i32, to: i32, count: i32) -> Outcome {
        (0..count).try_fold(Flow::Next, |_, at| {
            let content = self.place(from + at)?.clone();
            self.put(to + at, content)
        })
    }

    /// The set of rowids in a register, to be changed. To copy one that is shared counts as `spent`.
    fn row_set(&mut self, register: i32, spent: &mut usize) -> Outcome<&mut BTreeSet<i64>> {
        let place = self.place(register)?;
        if !matches!(place, Register::RowSet(_)) {
            *place = Register::RowSet(Arc::default());
        }
        let Register::RowSet(rowids) = place else { return Err(Stop::Malformed) };
        *spent += if Arc::strong_count(rowids) > 1 { rowids.len() / 64 } else { 0 };
        Ok(Arc::make_mut(rowids))
    }
}

impl Machine {
    /// The conditional jumps on registers.
    pub fn test(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let (opcode, [p1, p2, p3]) = (instruction.opcode, instruction.listed.operands);
        let registers = &mut self.frame.registers;
        let condition = match opcode {
            If => registers.get(p1).truth(p3 != 0),
            IfNot => registers.get(p1).truth(p3 == 0).map(|truth| !truth),
            IsNull | NotNull => registers.get(p1).is_null().map(|is_null| is_null == (opcode == IsNull)),
            IfPos | IfNotZero => {
                let count = registers.get(p1).integer();
                if let Some(count @ 1..) = count {
                    registers.set(p1, Value::Integer(count - if opcode == IfPos { p3.into() } else { 1 }))?;
                }
                count.map(|count| if opcode == IfPos { count > 0 } else { count != 0 })
            }
            MustBeInt => {
                registers.update(p1, p1, |it| Some(it.clone().with_affinity(NUMERIC)))?;
                Some(p2 != 0 && !matches!(registers.get(p1), Value::Integer(_) | Value::Unknown))
            }
            RowSetRead => {
                let lowest = registers.row_set(p1, &mut run.spent)?.pop_first();
                registers.set(p3, lowest.map_or(Value::Null, Value::Integer))?;
                Some(lowest.is_none())
            }
            RowSetAdd | RowSetTest => {
                let rowid = registers.get(if opcode == RowSetAdd { p2 } else { p3 }).integer();
                let rowids = registers.row_set(p1, &mut run.spent)?;
                let is_known = rowid.is_some_and(|it| rowids.len() < MOST_ROWIDS && !rowids.insert(it));
                Some(opcode == RowSetTest && is_known)
            }
            ElseEq => self.comparison.map(Ordering::is_eq),
            Compare => return self.compare_keys(instruction, run),
            Jump => {
                return Ok(Flow::Jump([p1, p2, p3][self.comparison.map_or(0, |it| (it as i8 + 1) as usize)]));
            }
            _ => self.compare(instruction),
        };
        self.branch(condition, p2)
    }

    fn compare_keys(&mut self, instruction: &Instruction, run: &Run<'_>) -> Outcome {
        let ([p1, p2, count], P4::Key(columns)) = (instruction.listed.operands, &instruction.listed.p4)
        else {
            return Err(Stop::Malformed);
        };
        let places: Vec<i32> = match &self.instruction(run, self.frame.address.wrapping_sub(1))?.listed.p4 {
            P4::Integers(places) if instruction.listed.p5 & OPFLAG_PERMUTE != 0 => {
                places.iter().take(count as usize).map(|at| *at as i32).collect()
            }
            _ => (0..count).collect(),
        };
        let key =
            |first: i32| Vec::from_iter(places.iter().map(|at| self.frame.registers.get(first + at).clone()));
        self.comparison = Sorting::new(columns).compare(&key(p1), &key(p2));
        Ok(Flow::Next)
    }

    /// Whether `<` or one of its kin jumps.
    fn compare(&mut self, Instruction { opcode, listed }: &Instruction) -> Option<bool> {
        let [left, right] = [listed.operands[2], listed.operands[0]].map(|at| self.frame.registers.get(at));
        let has_null = *left == Value::Null || *right == Value::Null;
        if has_null && listed.p5 & SQLITE_NULLEQ == 0 {
            self.comparison = Some(Ordering::Greater);
            return Some(listed.p5 & SQLITE_JUMPIFNULL != 0);
        }
        let collation =
            if let P4::Collation(collation) = listed.p4 { collation } else { Some(Collation::Binary) };
        self.comparison = match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => Some(left.cmp(right)),
            _ if has_null => left.compare(right, None),
            _ => left.compare_as(right, (listed.p5 & SQLITE_AFF_MASK) as u8, collation),
        };
        self.comparison.map(|order| holds(*opcode, order))
    }

    /// Functions and aggregates. Only SQLite's own are worked out, and none in the application's connection.
    pub fn call(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let ([p1, p2, p3], P4::Function(function)) = (instruction.listed.operands, &instruction.listed.p4)
        else {
            return Err(Stop::Malformed);
        };
        let registers = &mut self.frame.registers;
        match instruction.opcode {
            AggFinal => registers.update(p1, p1, |state| Some(function.result(state.clone()))),
            AggValue => registers.update(p1, p3, |state| Some(function.result(state.clone()))),
            AggInverse => registers.set(p3, Value::Unknown),
            AggStep => {
                let argument = (instruction.listed.p5 > 0).then(|| registers.get(p2));
                registers
                    .set(p3, function.step(registers.get(p3).clone(), argument, Some(Collation::Binary)).0)
            }
            _ => {
                let arguments = function.arguments.map(|count| registers.values(p2..p2 + i32::from(count)));
                let is_plain = |value: &Value| *value != Value::Unknown && value.length() <= LONGEST_VALUE;
                let arguments =
                    arguments.filter(|it| it.iter().all(is_plain) && is_foreseeable(function, it));
                let result = arguments.map(|arguments| {
                    run.spent += STEPS_FOR_A_CALL;
                    run.functions.call(&function.name, &arguments)
                });
                registers.set(p3, result.unwrap_or_default())
            }
        }
    }
}

fn is_foreseeable(function: &Function, arguments: &[Value]) -> bool {
    function.is_repeatable(arguments)
        || function.origin == Origin::Builtin && NEARLY_REPEATABLE.contains(&function.name.as_str())
}

/// Whether a comparison's opcode jumps for operands in this order.
pub fn holds(opcode: Opcode, order: Ordering) -> bool {
    match opcode {
        Eq => order.is_eq(),
        Ne => order.is_ne(),
        Lt | IdxLT => order.is_lt(),
        Le | IdxLE => order.is_le(),
        Gt | IdxGT => order.is_gt(),
        _ => order.is_ge(),
    }
}
