//! One path through a program. Each opcode does what SQLite's does, as far as later reads depend on it.

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;
use std::slice;

use pagefold_format::PageNo;
use pagefold_format::tree::{Collation, ColumnSet, Direction, Pages, Projection};

use crate::budget::{self, Budget};
use crate::columns::{Carried, small};
use crate::cursor::{CursorId, Cursors};
use crate::foreign_keys::Violations;
use crate::frame::{Frame, Open, Slot};
use crate::function::Origin;
use crate::opcode::Opcode::{self, *};
use crate::paths::Paths;
use crate::program::{Instruction, Operand};
use crate::register::Register;
use crate::rowids::NewRowids;
use crate::store::Values;
use crate::value::{NUMERIC, REAL, TEXT};
use crate::{AccessSet, Assignment, Environment, Value, limits};

type Outcome<T = Flow> = Result<T, crate::Unsupported>;
const MALFORMED: crate::Unsupported = crate::Unsupported::Malformed;
const UNKNOWN_KEY: crate::Unsupported = crate::Unsupported::UnknownKey;

/// Flags, by the names that SQLite's source gives them.
const OPFLAG_NCHANGE: u16 = 0x01;
const OPFLAG_PERMUTE: u16 = 0x01;
const OPFLAG_SEEKEQ: u16 = 0x02;
const OPFLAG_ISUPDATE: u16 = 0x04;
const OPFLAG_LASTROWID: u16 = 0x20;
const OPFLAG_ISNOOP: u16 = 0x40;
const SQLITE_JUMPIFNULL: u16 = 0x10;
const SQLITE_NULLEQ: u16 = 0x80;
const SQLITE_AFF_MASK: u16 = 0x47;
const OE_IGNORE: i32 = 4;

/// What all paths of a dry run have in common.
#[derive(Clone, Copy)]
pub struct Setup<'a> {
    pub program: &'a crate::Program,
    /// For some tables, the rowid above which new ones start.
    pub max_rowids: &'a [(PageNo, i64)],
    pub budget: &'a Budget,
    /// Whether columns that lie on overflow pages are read, or are taken for unknown.
    pub reads_overflow: bool,
}

/// The state of a dry run.
pub struct Machine<'a, E, P> {
    program: &'a crate::Program,
    environment: &'a mut E,
    max_rowids: &'a [(PageNo, i64)],
    budget: &'a Budget,
    paths: &'a mut Paths,
    cursors: Cursors<'a, P>,
    frame: Frame,
    /// The frames that wait for a trigger to end, outermost first.
    callers: Vec<Frame>,
    steps: u32,
    /// The result of the last comparison.
    comparison: Option<Ordering>,
    violations: Violations,
    rowids: NewRowids,
}

enum Flow {
    Next,
    Jump(i32),
    End,
}

impl<'a, E: Environment, P: Pages> Machine<'a, E, P> {
    pub fn new(
        Setup { program, max_rowids, budget, reads_overflow }: Setup<'a>,
        environment: &'a mut E,
        pages: &'a mut P,
        paths: &'a mut Paths,
        access_set: &'a mut AccessSet,
    ) -> Self {
        Self {
            program,
            max_rowids,
            budget,
            paths,
            cursors: Cursors::new(program, reads_overflow, budget, pages, access_set),
            frame: Frame::new(0, None, Value::Integer(environment.last_insert_rowid())),
            callers: Vec::new(),
            steps: 0,
            comparison: None,
            violations: Violations::new(environment.has_violations()),
            rowids: NewRowids::default(),
            environment,
        }
    }

    /// Runs to the end of the path, and adds what it finds to the access set.
    pub fn run(mut self) -> Outcome<()> {
        loop {
            self.budget.spend(budget::INSTRUCTION)?;
            self.steps += 1;
            let flow = self.instruction(self.frame.address).and_then(|instruction| self.execute(instruction));
            match flow {
                Ok(Flow::Next) => self.frame.address += 1,
                Ok(Flow::Jump(address)) => self.frame.address = address as usize,
                Ok(Flow::End) => break,
                Err(MALFORMED | UNKNOWN_KEY) if self.is_guessing() => break,
                Err(reason) => return Err(reason),
            }
        }
        self.may_stop();
        self.rowids.add_to(&mut self.cursors.access_set.assignments);
        self.cursors.close_all()
    }

    fn instruction(&self, address: usize) -> Outcome<&'a Instruction> {
        self.program
            .routines
            .get(self.frame.routine)
            .and_then(|routine| routine.get(address))
            .ok_or(MALFORMED)
    }

    /// Whether a page has been missing, so that all that is left to do is to guess at the next keys.
    fn is_guessing(&self) -> bool {
        !self.cursors.access_set.is_complete
    }

    /// Notes that SQLite's count of steps may stop here.
    fn may_stop(&mut self) {
        if let Some(stops) = &mut self.cursors.access_set.stops {
            stops.push(self.steps);
        }
    }

    /// Jumps if a condition holds. If that is not known, this path goes one way and another will go the other.
    fn branch(&mut self, condition: Option<bool>, to: i32) -> Outcome {
        let jumps = condition.unwrap_or_else(|| !self.is_guessing() && self.paths.jumps());
        Ok(if jumps { Flow::Jump(to) } else { Flow::Next })
    }

    fn execute(&mut self, instruction: &'a Instruction) -> Outcome {
        let &Instruction { opcode, p1, p2, p3, ref p4, p5 } = instruction;
        let here = Value::Integer(self.frame.address as i64);
        match opcode {
            Unsupported => match p4 {
                Operand::Feature(feature) => Err(crate::Unsupported::Feature(feature.clone())),
                _ => Err(MALFORMED),
            },
            Noop | Explain | TableLock | CursorHint | ColumnsUsed | CursorLock | CursorUnlock
            | ResetCount | Stale | Abortable | ReleaseReg | ClrSubtype | FilterAdd | Transaction | Close
            | Trace | SetSubtype | Permutation => Ok(Flow::Next),
            Filter | SeekScan => self.take_long_way(),
            // A build with SQLITE_DEBUG includes that instruction in the loop, which shows in its count of steps.
            Goto if p5 != 0 && self.instruction((p2 - 1) as usize)?.opcode == ReleaseReg => {
                Ok(Flow::Jump(p2 - 1))
            }
            Init | Goto => self.branch(Some(p2 != 0), p2),
            Gosub => self.set(p1, here).map(|_| Flow::Jump(p2)),
            Return => match self.get(p1) {
                Value::Integer(address) => Ok(Flow::Jump(address as i32 + 1)),
                Value::Null if p3 == 1 => Ok(Flow::Next),
                _ => Err(MALFORMED),
            },
            InitCoroutine => {
                self.set(p1, Value::Integer(i64::from(p3) - 1))?;
                self.branch(Some(p2 != 0), p2)
            }
            Yield => {
                let other = self.integer(p1)?;
                self.set(p1, here).map(|_| Flow::Jump(other as i32 + 1))
            }
            EndCoroutine => {
                let caller = self.integer(p1)?;
                self.set(p1, Value::Integer(self.frame.address as i64 - 1))?;
                Ok(Flow::Jump(self.instruction(caller as usize)?.p2))
            }
            Once => {
                let is_passed = self.frame.has_passed();
                self.branch(Some(is_passed), p2)
            }
            Program => self.enter(p4, p5 != 0),
            Param => {
                let caller = self.callers.last().ok_or(MALFORMED)?;
                let first = self.program.routines[caller.routine][caller.address].p1;
                let register = caller.register(first + p1);
                self.put(p2, register)
            }
            Halt => {
                // `RAISE` may have its message in a register.
                self.look_at_columns(&self.raw(p3));
                self.halt(p1, p2)
            }
            HaltIfNull => match self.raw(p3).is_null() {
                Some(true) => self.halt(p1, p2),
                Some(false) => Ok(Flow::Next),
                None => self.may_fail(),
            },
            ResultRow => {
                self.values(p1..p1 + p2);
                // The application has the connection now, and may set this.
                self.frame.last_insert_rowid = Value::Unknown;
                self.may_fail()
            }
            FkCheck => self.may_fail(),
            FkCounter => {
                self.violations.add(p1 != 0, p2);
                Ok(Flow::Next)
            }
            FkIfZero if self.is_guessing() => Ok(Flow::Jump(p2)),
            FkIfZero => match self.violations.are_none(p1 != 0) {
                Some(are_none) => self.branch(Some(are_none), p2),
                None => {
                    self.violations.lose_count();
                    self.take_long_way()
                }
            },
            If | IfNot | IsNull | NotNull | IfPos | IfNotZero | DecrJumpZero | MustBeInt | Eq | Ne | Lt
            | Le | Gt | Ge | ElseEq | Compare | Jump => self.test(instruction),
            Function | PureFunc | AggStep | AggInverse | AggValue | AggFinal => self.call(instruction),
            CollSeq if p1 != 0 => self.set(p1, Value::Integer(0)),
            CollSeq => Ok(Flow::Next),
            RowSetAdd | RowSetRead | RowSetTest => self.use_row_set(instruction),
            OpenRead | OpenWrite | ReopenIdx | OpenEphemeral | OpenAutoindex | SorterOpen | OpenPseudo
            | OpenDup => self.open(instruction),
            Rewind | Sort | SorterSort | Last | Next | SorterNext | Prev | IfEmpty | Count | SeekGE
            | SeekGT | SeekLE | SeekLT | IdxGE | IdxGT | IdxLE | IdxLT | SeekHit | IfNoHope | SeekRowid
            | NotExists | Found | NotFound | NoConflict | DeferredSeek | FinishSeek => self.seek(instruction),
            Column | Rowid | IdxRowid | SorterData | RowData | NullRow | IfNullRow | IfNotOpen | Sequence
            | SequenceTest => self.read(instruction),
            NewRowid | Insert | IdxInsert | SorterInsert | Delete | IdxDelete | ResetSorter => {
                self.write(instruction)
            }
            _ => self.compute(instruction),
        }
    }

    /// SQLite may stop here with an error, or wait for the application, which may never come back.
    fn may_fail(&mut self) -> Outcome {
        self.may_stop();
        Ok(Flow::Next)
    }

    /// Passes by a short cut that leaves the result as it is. We then read more than SQLite, never less.
    fn take_long_way(&mut self) -> Outcome {
        self.cursors.access_set.stops = None;
        Ok(Flow::Next)
    }

    fn enter(&mut self, routine: &Operand, is_not_recursive: bool) -> Outcome {
        let &Operand::Routine { index: routine, trigger } = routine else { return Err(MALFORMED) };
        let trigger = Some(trigger);
        if is_not_recursive && self.callers.iter().chain([&self.frame]).any(|frame| frame.trigger == trigger)
        {
            return Ok(Flow::Next);
        }
        if self.callers.len() == limits::DEPTH {
            return if self.is_guessing() { Ok(Flow::End) } else { Err(crate::Unsupported::TooLong) };
        }
        let frame = Frame::new(routine, trigger, self.frame.last_insert_rowid.clone());
        self.callers.push(std::mem::replace(&mut self.frame, frame));
        Ok(Flow::Jump(0))
    }

    fn halt(&mut self, code: i32, action: i32) -> Outcome {
        if code != 0 {
            // A guess may have led here, and the statement is more likely to succeed.
            return Ok(if self.is_guessing() { Flow::Next } else { Flow::End });
        }
        let Some(caller) = self.callers.pop() else { return Ok(Flow::End) };
        self.frame = caller;
        self.branch(Some(action == OE_IGNORE), self.instruction(self.frame.address)?.p2)
    }

    /// The conditional jumps on registers.
    fn test(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, p5 }: &Instruction) -> Outcome {
        let condition = match opcode {
            If => self.get(p1).truth(p3 != 0),
            IfNot => self.get(p1).truth(p3 == 0).map(|truth| !truth),
            IsNull | NotNull => {
                if let Register::Carried(it) = self.raw(p1) {
                    self.cursors.usage(it.tree).tested |= ColumnSet::of(it.column);
                }
                self.raw(p1).is_null().map(|is_null| is_null == (opcode == IsNull))
            }
            IfPos | IfNotZero | DecrJumpZero => {
                let count = self.get(p1).integer();
                let less = count.map(|count| match opcode {
                    DecrJumpZero => count.saturating_sub(1),
                    _ if count <= 0 => count,
                    IfPos => count - i64::from(p3),
                    _ => count - 1,
                });
                self.set(p1, less.map_or(Value::Unknown, Value::Integer))?;
                count.map(|count| match opcode {
                    IfPos => count > 0,
                    IfNotZero => count != 0,
                    _ => count == 1,
                })
            }
            MustBeInt => {
                let value = self.get_as(p1, NUMERIC);
                let fails = value.known().map(|_| value.integer().is_none());
                // A rowid that SQLite has picked is an integer already, and stays known as one of those.
                if !matches!(self.raw(p1), Register::NewRowid { .. }) {
                    self.set(p1, value)?;
                }
                match (p2, fails) {
                    (0, Some(true)) => return Ok(Flow::End),
                    (0, _) => return self.may_fail(),
                    _ => fails,
                }
            }
            ElseEq => self.comparison.map(Ordering::is_eq),
            Compare => {
                let Operand::Sorting(sorting) = p4 else { return Err(MALFORMED) };
                let offsets: Vec<i32> = match &self.instruction(self.frame.address.wrapping_sub(1))?.p4 {
                    _ if p5 & OPFLAG_PERMUTE == 0 => (0..p3).collect(),
                    Operand::Columns(places) => {
                        places.iter().take(p3 as usize).map(|at| *at as i32).collect()
                    }
                    _ => return Err(MALFORMED),
                };
                let [a, b] =
                    [p1, p2].map(|first| offsets.iter().map(|at| self.get(first + at)).collect::<Values>());
                self.comparison = sorting.compare(&a, &b);
                Some(false)
            }
            Jump => {
                return Ok(Flow::Jump(
                    [p1, p2, p3][(self.comparison.ok_or(UNKNOWN_KEY)? as i8 + 1) as usize],
                ));
            }
            _ => self.compare(opcode, p3, p1, p4, p5),
        };
        self.branch(condition, p2)
    }

    /// Whether `<` or one of its kin jumps.
    fn compare(
        &mut self,
        opcode: Opcode,
        left: i32,
        right: i32,
        collation: &Operand,
        flags: u16,
    ) -> Option<bool> {
        let affinity = (flags & SQLITE_AFF_MASK) as u8;
        let is_cleared = matches!(self.raw(left), Register::ClearedNull);
        let (left, right) = match self.carried_and_known(left, right, true).filter(|_| affinity != TEXT) {
            Some((it, limit, is_swapped)) => {
                self.cursors.usage(it.tree).columns.add_guard(it.column, limit - it.added);
                let (value, limit) = (it.value.clone(), Value::Integer(limit));
                if is_swapped { (limit, value) } else { (value, limit) }
            }
            None => (self.get_number(left, affinity), self.get_number(right, affinity)),
        };
        let collation = if let Operand::Collation(collation) = collation { *collation } else { None };
        let has_null = left == Value::Null || right == Value::Null;
        if has_null && flags & SQLITE_NULLEQ == 0 {
            self.comparison = Some(Ordering::Greater);
            return Some(flags & SQLITE_JUMPIFNULL != 0);
        }
        self.comparison = match has_null {
            true if is_cleared => Some(Ordering::Less),
            true => left.compare(&right, None),
            false => left.compare_as(&right, affinity, collation),
        };
        self.comparison.map(|order| match opcode {
            Eq => order.is_eq(),
            Ne => order.is_ne(),
            Lt => order.is_lt(),
            Le => order.is_le(),
            Gt => order.is_gt(),
            _ => order.is_ge(),
        })
    }

    /// One of two registers as a carried integer, if the other is a small one, which is looked at. Also says whether
    /// they have changed places.
    fn carried_and_known(
        &mut self,
        left: i32,
        right: i32,
        may_swap: bool,
    ) -> Option<(Rc<Carried>, i64, bool)> {
        let as_carried = |register| match self.raw(register) {
            Register::Carried(it) if it.value.integer().is_some() => Some(it),
            _ => None,
        };
        // Of two, the one that has been added to is the one that others will change.
        let (carried, other, is_swapped) = match (as_carried(left), as_carried(right).filter(|_| may_swap)) {
            (Some(it), other) if it.added != 0 || other.as_ref().is_none_or(|it| it.added == 0) => {
                (it, right, false)
            }
            (_, other) => (other?, left, true),
        };
        Some((carried, small(&self.get(other))?, is_swapped))
    }

    /// The result of `Add` or `Subtract`, if that is still a carried column.
    fn carry_sum(&mut self, opcode: Opcode, left: i32, right: i32) -> Option<Register> {
        let (carried, amount, _) = self.carried_and_known(left, right, opcode == Add)?;
        Some(Register::Carried(carried.plus(if opcode == Add { amount } else { -amount })?.into()))
    }

    /// The opcodes that only set registers.
    fn compute(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, p5 }: &Instruction) -> Outcome {
        let constant = || if let Operand::Value(value) = p4 { value.clone() } else { Value::Unknown };
        let letters = if let Operand::Letters(letters) = p4 { &letters[..] } else { &[] };
        match opcode {
            Integer => self.set(p2, Value::Integer(p1.into())),
            Int64 | Real | Blob => self.set(p2, constant()),
            // A LIKE that uses an index makes a second pass, for blobs.
            String8 => match (p3 > 0 && self.integer(p3)? == i64::from(p5), constant()) {
                (true, Value::Text(bytes)) => self.set(p2, Value::Blob(bytes)),
                (_, text) => self.set(p2, text),
            },
            Variable => {
                let value = self.environment.parameter(p1 as usize);
                self.budget.spend(value.length())?;
                self.set(p2, value)
            }
            GetSubtype => self.set(p2, Value::Unknown),
            SoftNull => self.set(p1, Value::Null),
            Null | BeginSubrtn => {
                let null = if p1 == 0 || opcode == BeginSubrtn {
                    Register::Value(Value::Null)
                } else {
                    Register::ClearedNull
                };
                (p2..=p2.max(p3)).try_fold(Flow::Next, |_, register| self.put(register, null.clone()))
            }
            Move | Copy | SCopy | IntCopy => {
                let count = match opcode {
                    Move => p3,
                    Copy => p3 + 1,
                    _ => 1,
                };
                (0..count).try_fold(Flow::Next, |_, at| self.put(p2 + at, self.raw(p1 + at)))
            }
            Add | Subtract | Multiply | Divide | Remainder | BitAnd | BitOr | ShiftLeft | ShiftRight
            | Concat | And | Or => {
                if let Some(sum) =
                    matches!(opcode, Add | Subtract).then(|| self.carry_sum(opcode, p2, p1)).flatten()
                {
                    return self.put(p3, sum);
                }
                let affinity =
                    if matches!(opcode, Add | Subtract | Multiply | Divide) { NUMERIC } else { TEXT };
                let result = self.get_number(p2, affinity).operate(opcode, &self.get_number(p1, affinity));
                self.set(p3, result)
            }
            AddImm => self
                .update(p1, p1, |value| value.integer().map(|n| Value::Integer(n.wrapping_add(p2.into())))),
            Not | BitNot if self.get(p1) == Value::Null => self.set(p2, Value::Null),
            Not => self.update(p1, p2, |value| value.truth(false).map(|truth| Value::boolean(!truth))),
            BitNot => self.update(p1, p2, |value| value.integer().map(|number| Value::Integer(!number))),
            IsTrue => {
                let &Operand::Count(inverts) = p4 else { return Err(MALFORMED) };
                self.update(p1, p2, |value| {
                    value.truth(p3 != 0).map(|truth| Value::boolean(truth != (inverts != 0)))
                })
            }
            ZeroOrNull => {
                let other = self.get(p3);
                let zero = |value: &Value| {
                    value.is_null().map(|it| if it { Value::Null } else { Value::Integer(0) })
                };
                self.update(p1, p2, |value| Some(zero(&value)?.operate(Add, &zero(&other)?)))
            }
            OffsetLimit => {
                let (limit, offset) = (self.integer(p1)?, self.integer(p3)?);
                self.set(
                    p2,
                    Value::Integer(limit.checked_add(offset.max(0)).filter(|_| limit > 0).unwrap_or(-1)),
                )
            }
            MemMax => {
                let highest = self.get(p2).integer().zip(self.counter(p1)).map(|(a, b)| a.max(b));
                self.set_counter(p1, highest)
            }
            RealAffinity if matches!(self.raw(p1), Register::Carried(it) if !it.is_changed_by(REAL)) => {
                Ok(Flow::Next)
            }
            RealAffinity => self.update(p1, p1, |value| match value {
                Value::Integer(number) => Some(Value::Real(number as f64)),
                other => Some(other),
            }),
            // Unlike the rest of `CAST`, these two treat a decimal text as a column would.
            Cast if matches!(p2 as u8, NUMERIC | REAL) && self.get(p1).is_decimal() => {
                self.apply(p1, &[p2 as u8])
            }
            Cast => self.update(p1, p1, |value| Some(value.cast(p2 as u8))),
            // That is a generated column. Older releases keep it a real that a temporary table stores as an integer.
            Affinity if letters == [REAL] && matches!(self.get(p1), Value::Integer(_)) => {
                self.set(p1, Value::Unknown)
            }
            Affinity => self.apply(p1, letters),
            TypeCheck if letters.is_empty() => Err(MALFORMED),
            TypeCheck => self.apply(p1, letters).and_then(|_| self.may_fail()),
            MakeRecord => {
                self.apply(p1, letters)?;
                self.budget.spend(budget::VALUE * p2.unsigned_abs() as usize)?;
                self.put(p3, Register::Record((p1..p1 + p2).map(|register| self.raw(register)).collect()))
            }
            _ => Err(MALFORMED),
        }
    }

    /// Gives each of some registers an affinity.
    fn apply(&mut self, first: i32, affinities: &[u8]) -> Outcome {
        for (register, &affinity) in (first..).zip(affinities) {
            let may_change = match self.raw(register) {
                Register::Value(_) => true,
                Register::Carried(carried) => carried.is_changed_by(affinity),
                // No other affinity changes a new rowid, which is then still not looked at.
                _ => matches!(affinity, TEXT | REAL),
            };
            if may_change {
                let value = self.get_as(register, affinity);
                self.set(register, value)?;
            }
        }
        Ok(Flow::Next)
    }

    /// Functions and aggregates.
    fn call(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, p5 }: &Instruction) -> Outcome {
        let Operand::Function(function) = p4 else { return Err(MALFORMED) };
        // It might open a blob. While a query runs, every use of a page is heard of, but not while a write does.
        if function.origin == Origin::Arbitrary && self.program.written_trees().next().is_some() {
            return Err(crate::Unsupported::Feature(format!("the application's function {}", function.name)));
        }
        if function.origin == Origin::Arbitrary {
            self.frame.last_insert_rowid = Value::Unknown;
        }
        // A function that compares is told its collation by the instruction before it.
        let (collation, skip_flag) = match self.instruction(self.frame.address.wrapping_sub(1))? {
            Instruction { opcode: CollSeq, p1, p4: Operand::Collation(collation), .. } => (*collation, *p1),
            _ => (Some(Collation::Binary), 0),
        };
        self.may_stop();
        match opcode {
            AggFinal => self.update(p1, p1, |state| Some(function.result(state))),
            AggValue => self.update(p1, p3, |state| Some(function.result(state))),
            AggStep | AggInverse => {
                let (arguments, so_far) = (self.values(p2..p2 + i32::from(p5)), self.get(p3));
                let (state, is_skipped) = match opcode {
                    AggStep => function.step(so_far, arguments.first(), collation),
                    _ => (Value::Unknown, None),
                };
                if skip_flag != 0 {
                    self.set(skip_flag, is_skipped.map_or(Value::Unknown, Value::boolean))?;
                }
                self.set(p3, state)
            }
            _ if function.builtin() == Some("last_insert_rowid") => {
                self.set(p3, self.frame.last_insert_rowid.clone())
            }
            _ => {
                let Some(count) = function.arguments else {
                    // Any new rowid may be among its arguments.
                    self.rowids.note_look(None);
                    // They start at a register that is known, and it is 0 if there are none.
                    let candidates = if p2 > 0 { self.frame.registers_from(p2) } else { Vec::new() };
                    self.budget.spend(size_of_val(&candidates[..]))?;
                    candidates.iter().for_each(|register| self.look_at_columns(register));
                    return self.set(p3, Value::Unknown);
                };
                let arguments = self.values(p2..p2 + i32::from(count));
                let is_known = collation == Some(Collation::Binary) && function.is_repeatable(&arguments);
                if !is_known {
                    return self.set(p3, Value::Unknown);
                }
                self.budget.spend_on_call(&arguments)?;
                let result = self.environment.call(&function.name, &arguments);
                self.budget.spend(result.length())?;
                self.set(p3, result)
            }
        }
    }

    fn use_row_set(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, .. }: &Instruction) -> Outcome {
        let mut rowids =
            if let Register::RowSet(rowids) = self.raw(p1) { rowids.to_vec() } else { Vec::new() };
        self.budget.spend(2 * size_of_val(&rowids[..]))?;
        if opcode == RowSetRead {
            let Some(lowest) = rowids.iter().min().copied() else { return Ok(Flow::Jump(p2)) };
            rowids.retain(|rowid| *rowid != lowest);
            self.put(p1, Register::RowSet(rowids.into()))?;
            return self.set(p3, Value::Integer(lowest));
        }
        let rowid = match self.get(if opcode == RowSetAdd { p2 } else { p3 }).integer() {
            Some(rowid) => rowid,
            None if self.is_guessing() => return Ok(Flow::Next),
            None => return Err(UNKNOWN_KEY),
        };
        // The terms of an OR each give a row at most once, so it does not matter which term has added it.
        if opcode == RowSetTest && !matches!(p4, Operand::Count(0)) && rowids.contains(&rowid) {
            return Ok(Flow::Jump(p2));
        }
        rowids.push(rowid);
        self.put(p1, Register::RowSet(rowids.into()))
    }

    fn open(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, p5 }: &Instruction) -> Outcome {
        let slot = match p4 {
            Operand::Tree(tree) => {
                let open = self.frame.cursor(p1).ok().copied();
                let open = open
                    .filter(|open| opcode == ReopenIdx && self.cursors.tree_index(open.id) == Some(*tree));
                let open = open.unwrap_or_else(|| Open { id: self.cursors.open(*tree), ..Open::default() });
                Slot::Open(Open { seeks_equal: p5 & OPFLAG_SEEKEQ != 0, ..open })
            }
            Operand::Sorting(sorting) => {
                if p3 > 0 && opcode != SorterOpen {
                    self.put(p3, Register::Record([].into()))?;
                }
                Slot::Open(Open { id: self.cursors.open_temporary(sorting), ..Open::default() })
            }
            _ if opcode == OpenDup => {
                let original = self.frame.cursor(p2)?.id;
                Slot::Open(Open { id: self.cursors.duplicate(original), ..Open::default() })
            }
            _ => Slot::Pseudo { register: p2 },
        };
        self.frame.fill_slot(p1, slot, self.budget).map(|()| Flow::Next)
    }

    /// The opcodes that move a cursor.
    fn seek(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, .. }: &Instruction) -> Outcome {
        use Direction::{Backward, Forward};
        let count =
            if let Operand::Count(count) = p4 { i32::try_from(*count).map_err(|_| MALFORMED)? } else { 0 };
        let Open { id, seek_hit, .. } = *self.frame.cursor(p1)?;
        if !matches!(opcode, DeferredSeek | FinishSeek | SeekHit) {
            self.frame.cursor(p1)?.deferred = None;
        }
        let jumps = match opcode {
            Rewind | Sort | SorterSort => {
                self.cursors.seek(id, &[], false, Forward)?.map(|found| !found && p2 != 0)
            }
            Last => self.cursors.seek(id, &[], true, Backward)?.map(|found| !found && p2 != 0),
            IfEmpty => self.cursors.is_empty(id)?,
            Next | SorterNext | Prev => {
                let found = self.cursors.step(id, if opcode == Prev { Backward } else { Forward })?;
                if found != Some(true) {
                    self.limit_by(p2 as usize, p1)?;
                }
                Some(found == Some(true))
            }
            Count => {
                let (mut rows, mut found) = (0, self.cursors.seek(id, &[], false, Forward)?);
                while found == Some(true) {
                    (rows, found) = (rows + 1, self.cursors.step(id, Forward)?);
                }
                return self.set(p2, if self.is_guessing() { Value::Unknown } else { Value::Integer(rows) });
            }
            SeekGE | SeekGT | SeekLE | SeekLT => return self.seek_range(opcode, p1, p2, p3..p3 + count),
            IdxGE | IdxGT | IdxLE | IdxLT => {
                let key = self.values(p3..p3 + count);
                let is_beyond = self.cursors.compare(id, &key)?.map(|order| match opcode {
                    IdxGE => order.is_ge(),
                    IdxGT => order.is_gt(),
                    IdxLE => order.is_le(),
                    _ => order.is_lt(),
                });
                if is_beyond != Some(false) {
                    self.limit_by(self.frame.address, p1)?;
                }
                is_beyond
            }
            SeekHit => {
                self.frame.cursor(p1)?.seek_hit = seek_hit.min(p3).max(p2);
                Some(false)
            }
            IfNoHope if seek_hit >= count => Some(false),
            NotExists | NoConflict if self.is_blind_check(p3..p3 + count.max(1))? => {
                self.cursors.assume_new(id, count.max(1) as usize)?;
                Some(true)
            }
            SeekRowid | NotExists => match self.get_as(p3, NUMERIC) {
                key @ (Value::Integer(_) | Value::Unknown) => {
                    self.cursors.find(id, &[key])?.map(|found| !found)
                }
                _ => Some(true),
            },
            Found | NotFound | NoConflict | IfNoHope => {
                let key = if count > 0 { self.values(p3..p3 + count) } else { self.record(p3)? };
                let is_null = opcode == NoConflict && key.contains(&Value::Null);
                let found = if is_null { Some(false) } else { self.cursors.find(id, &key)? };
                if opcode == IfNoHope && found == Some(true) {
                    self.frame.cursor(p1)?.seek_hit = count;
                }
                found.map(|found| found == (opcode == Found))
            }
            DeferredSeek if self.cursors.is_on_no_row(id) => Some(false),
            DeferredSeek => {
                let deferred = (id, self.cursors.rowid(id)?.integer(), self.frame.address);
                let table = self.frame.cursor(p3)?;
                table.deferred = Some(deferred);
                let table = table.id;
                self.cursors.leads_to(id, table);
                Some(false)
            }
            _ => self.finish_seek(p1).map(|_| Some(false))?,
        };
        self.branch(jumps, p2)
    }

    /// Whether this instruction looks for a key that is not known, only to fail the statement if it is there.
    fn is_blind_check(&self, key: Range<i32>) -> Outcome<bool> {
        let next = self.instruction(self.frame.address + 1)?;
        let nulls = || key.clone().map(|register| self.raw(register).is_null());
        let is_unknown = || nulls().any(|it| it.is_none()) && nulls().all(|it| it != Some(true));
        Ok(next.opcode == Halt && next.p1 != 0 && !self.is_guessing() && is_unknown())
    }

    fn seek_range(&mut self, opcode: Opcode, cursor: i32, otherwise: i32, registers: Range<i32>) -> Outcome {
        let Open { id, seeks_equal, .. } = *self.frame.cursor(cursor)?;
        let is_table = self.cursors.order(id).is_rowid();
        let mut is_after = matches!(opcode, SeekGT | SeekLE);
        let key = match is_table {
            true => [as_rowid(self.get_as(registers.start, NUMERIC), &mut is_after)].into(),
            false => self.values(registers),
        };
        if is_table && key[0] == Value::Null {
            return Ok(Flow::Jump(otherwise));
        }
        let direction =
            if matches!(opcode, SeekGE | SeekGT) { Direction::Forward } else { Direction::Backward };
        let mut found = self.cursors.seek(id, &key, is_after, direction)?;
        if !seeks_equal || is_table {
            if found == Some(false) {
                self.limit_by(self.frame.address + 1, cursor)?;
            }
            return self.branch(found.map(|found| !found), otherwise);
        }
        // It does the work of the instruction after it, too.
        if found == Some(true) {
            found = self.cursors.compare(id, &key)?.map(Ordering::is_eq);
        }
        if found != Some(true) {
            self.cursors.limit(id, &key, direction == Direction::Forward, direction);
        }
        Ok(Flow::Jump(if found == Some(false) { otherwise } else { self.frame.address as i32 + 2 }))
    }

    /// If the instruction at an address would end a cursor's loop at some key, nothing beyond that key matters.
    fn limit_by(&mut self, address: usize, cursor: i32) -> Outcome<()> {
        let &Instruction { opcode, p1, p3, p4: Operand::Count(count), .. } = self.instruction(address)?
        else {
            return Ok(());
        };
        let (is_after, direction) = match opcode {
            IdxGT | IdxGE if p1 == cursor => (opcode == IdxGT, Direction::Forward),
            IdxLT | IdxLE if p1 == cursor => (opcode == IdxLE, Direction::Backward),
            _ => return Ok(()),
        };
        let (id, key) = (self.frame.cursor(cursor)?.id, self.values(p3..p3 + count as i32));
        self.cursors.limit(id, &key, is_after, direction);
        Ok(())
    }

    /// A scan of a table has come to a missing page. If its loop goes on to compare the rowid in this register with a limit,
    /// it will want all pages up to that.
    fn guess_limit(&mut self, id: CursorId, rowid: i32) -> Outcome<()> {
        let &Instruction { opcode, p1, p3, .. } = self.instruction(self.frame.address + 1)?;
        let (is_after, direction) = match opcode {
            Gt | Ge if p3 == rowid => (opcode == Gt, Direction::Forward),
            Lt | Le if p3 == rowid => (opcode == Le, Direction::Backward),
            _ => return Ok(()),
        };
        if let limit @ Value::Integer(_) = self.get(p1) {
            self.cursors.limit(id, &[limit], is_after, direction);
        }
        Ok(())
    }

    /// Takes a table's cursor to the row that an index has named.
    fn finish_seek(&mut self, cursor: i32) -> Outcome<CursorId> {
        let open = self.frame.cursor(cursor)?;
        let (id, deferred) = (open.id, open.deferred.take());
        if let Some((_, rowid, _)) = deferred
            && self.cursors.find(id, &[rowid.map_or(Value::Unknown, Value::Integer)])? == Some(false)
        {
            return Err(MALFORMED);
        }
        Ok(id)
    }

    /// The opcodes that look at a cursor's row.
    fn read(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, .. }: &Instruction) -> Outcome {
        let default = if let Operand::Value(default) = p4 { default } else { &Value::Unknown };
        let open = match (self.frame.slot(p1), opcode) {
            (Some(Slot::Open(open)), _) => open,
            (Some(Slot::Pseudo { register }), Column) => {
                let value = self.record(register)?.get(p2 as usize).unwrap_or(default).clone();
                return self.set(p3, value);
            }
            (None | Some(Slot::Subquery { .. }), NullRow) => {
                return self
                    .frame
                    .fill_slot(p1, Slot::Subquery { is_missing: p2 == 0 }, self.budget)
                    .map(|()| Flow::Next);
            }
            (Some(Slot::Subquery { is_missing: true }), Column) => return self.set(p3, Value::Null),
            (Some(Slot::Subquery { is_missing: true }), Rowid) => return self.set(p2, Value::Null),
            (Some(Slot::Subquery { is_missing: true }), IfNullRow) => {
                return self.set(p3, Value::Null).map(|_| Flow::Jump(p2));
            }
            (None | Some(Slot::Subquery { .. }), IfNullRow) => return Ok(Flow::Next),
            // Versions differ in whether this empties the row.
            (Some(Slot::Pseudo { register }), NullRow) => return self.set(register, Value::Unknown),
            (None, IfNotOpen) => return Ok(Flow::Jump(p2)),
            _ => return Err(MALFORMED),
        };
        match opcode {
            Column => {
                let in_index =
                    open.deferred.and_then(|(index, _, address)| match &self.instruction(address).ok()?.p4 {
                        Operand::Columns(places) => Some((index, places.get(p2 as usize)?.checked_sub(1)?)),
                        _ => None,
                    });
                let (id, column) =
                    if let Some(place) = in_index { place } else { (self.finish_seek(p1)?, p2 as usize) };
                let content = self.cursors.column(id, column, default)?;
                self.put(p3, content)
            }
            Rowid | IdxRowid => {
                let rowid = match open.deferred {
                    Some((_, rowid, _)) => rowid.map_or(Value::Unknown, Value::Integer),
                    None => self.cursors.rowid(open.id)?,
                };
                if self.program.sequence.is_some()
                    && self.cursors.tree_index(open.id) == self.program.sequence
                {
                    self.note_sequence(p2)?;
                }
                if opcode == Rowid && self.is_guessing() && self.cursors.is_on_unknown_row(open.id) {
                    self.guess_limit(open.id, p2)?;
                }
                self.set(p2, rowid)
            }
            SorterData | RowData => {
                let id = self.finish_seek(p1)?;
                let record = self.cursors.whole_row(id)?.ok_or(MALFORMED)?;
                self.budget.spend(budget::VALUE * record.len())?;
                self.put(p2, Register::Record(record.iter().cloned().map(Register::Value).collect()))
            }
            NullRow if p2 != 0 => Err(MALFORMED),
            NullRow => {
                self.frame.cursor(p1)?.deferred = None;
                self.cursors.park(open.id).map(|()| Flow::Next)
            }
            IfNullRow if open.deferred.is_none() && self.cursors.is_on_no_row(open.id) => {
                self.set(p3, Value::Null).map(|_| Flow::Jump(p2))
            }
            IfNullRow => Ok(Flow::Next),
            IfNotOpen => self.branch(Some(self.cursors.is_on_no_row(open.id)), p2),
            _ => {
                self.frame.cursor(p1)?.sequence += 1;
                match opcode {
                    Sequence => self.set(p2, Value::Integer(open.sequence)),
                    _ => self.branch(Some(open.sequence == 0), p2),
                }
            }
        }
    }

    /// AUTOINCREMENT has found its row. It keeps the table's name, the count and that row's key side by side.
    fn note_sequence(&mut self, register: i32) -> Outcome<()> {
        let (Value::Text(name), Some(root)) = (self.get(register - 2), self.program.sequence_root()) else {
            return Err(MALFORMED);
        };
        self.rowids.note_counter(register - 1, name.clone());
        let sequences = &mut self.cursors.access_set.sequences;
        let sequence = crate::Sequence { root, name };
        if !sequences.contains(&sequence) {
            sequences.push(sequence);
        }
        Ok(())
    }

    /// The opcodes that change a tree.
    fn write(&mut self, &Instruction { opcode, p1, p2, p3, ref p4, p5 }: &Instruction) -> Outcome {
        let flags = if opcode == Delete { p2 as u16 } else { p5 };
        // A row that is about to be replaced has a `Delete` too, which only calls the hook.
        if opcode == Delete {
            let id = self.finish_seek(p1)?;
            if flags & OPFLAG_ISNOOP != 0 {
                self.cursors.expose(id)
            } else {
                self.cursors.look_at_whole_row(id)
            }
        }
        if matches!(opcode, Insert | Delete) && flags & OPFLAG_ISNOOP != 0 {
            return Ok(Flow::Next);
        }
        let id = self.finish_seek(p1)?;
        let (tree, key_length) = (self.cursors.tree_index(id), self.cursors.order(id).key_length());
        match opcode {
            NewRowid => return self.new_rowid(id, p2, p3),
            ResetSorter => self.cursors.clear(id),
            Insert => {
                let is_new =
                    matches!(self.raw(p3), Register::NewRowid { tree: own, .. } if Some(own) == tree);
                if !is_new && flags & OPFLAG_ISUPDATE == 0 {
                    self.note_given_rowid(tree);
                }
                let key: Values = [self.get(p3)].into();
                if flags & OPFLAG_LASTROWID != 0 {
                    self.frame.last_insert_rowid = key[0].clone();
                } else if self.merge(id, key.clone(), p2)? {
                    return Ok(Flow::Next);
                }
                let record = self.record(p2)?;
                if !(is_new && tree.is_some_and(|tree| self.rowids.note_insert(tree))) {
                    self.cursors.depend_on(id, &key, Projection::Rows)?;
                }
                self.cursors.write(id, key, Some(record))?;
            }
            IdxInsert | SorterInsert => {
                if tree.is_some() && flags & OPFLAG_NCHANGE != 0 {
                    let Register::Record(record) = self.raw(p2) else { return Err(MALFORMED) };
                    let key = record.iter().take(key_length).map(|register| self.reveal(register)).collect();
                    if self.merge(id, key, p2)? {
                        return Ok(Flow::Next);
                    }
                }
                let record = self.record(p2)?;
                let mut key = record[..key_length.min(record.len())].to_vec();
                if opcode == SorterInsert {
                    // A sorter keeps equal keys, in the order in which they came.
                    key.push(Value::Integer(self.cursors.written_count(id) as i64));
                } else if tree.is_none() {
                    // It replaces an entry that is the same in so many columns, or else in all.
                    let length = if let Operand::Count(count @ 1..) = p4 { *count } else { record.len() };
                    key = record.get(..length).ok_or(MALFORMED)?.to_vec();
                } else if flags & OPFLAG_NCHANGE != 0 {
                    // It is a row of a table WITHOUT ROWID, which REPLACE may overwrite without a look.
                    self.cursors.depend_on(id, &key, Projection::Rows)?;
                }
                self.cursors.write(id, key.into(), Some(record))?;
            }
            IdxDelete => {
                let key = self.values(p2..p2 + key_length as i32);
                self.cursors.write(id, key, None)?;
                if let Operand::Count(_) = p4 {
                    return self.take_long_way();
                }
            }
            Delete => {
                // An update deletes its row only if the rowid may change, or a foreign key needs that.
                if flags & OPFLAG_ISUPDATE != 0 {
                    self.note_given_rowid(tree);
                }
                self.cursors.delete(id)?
            }
            _ => return Err(MALFORMED),
        }
        Ok(Flow::Next)
    }

    /// Writes a record over the row that the cursor is on, if that can be a merge. Each column that goes back to where
    /// it came from stays unseen.
    fn merge(&mut self, cursor: CursorId, key: Values, register: i32) -> Outcome<bool> {
        let Some(row) = self.cursors.row_to_merge(cursor, &key)? else { return Ok(false) };
        let Register::Record(record) = self.raw(register) else { return Err(MALFORMED) };
        let (values, added): (Vec<_>, Vec<_>) = (record.iter().enumerate())
            .map(|(column, register)| match register {
                Register::Carried(it) if it.row.is_at(&row) && it.column == column => {
                    (it.value.clone(), Some(it.added))
                }
                other => (self.reveal(other), None),
            })
            .unzip();
        self.cursors.merge(cursor, &row, [key, values.into()], &added).map(|()| true)
    }

    fn note_given_rowid(&mut self, tree: Option<usize>) {
        let given = &mut self.cursors.access_set.given_rowids;
        let root = tree.map(|tree| self.program.trees[tree].root).filter(|root| !given.contains(root));
        given.extend(root);
    }

    fn new_rowid(&mut self, cursor: CursorId, register: i32, counter: i32) -> Outcome {
        let mut max_rowid = self.cursors.last_rowid(cursor)?.integer();
        let Some(tree) = self.cursors.tree_index(cursor) else {
            let id = max_rowid.and_then(|max_rowid| max_rowid.checked_add(1));
            return self.set(register, id.map_or(Value::Unknown, Value::Integer));
        };
        let sequence = self.rowids.counted_in(counter);
        let table = self.program.trees[tree].root;
        if counter != 0 && sequence.is_none() {
            // AUTOINCREMENT keeps the table's name beside its count.
            return Err(match self.callers.first().unwrap_or(&self.frame).register(counter - 1) {
                Register::Value(Value::Text(name)) => crate::Unsupported::FirstRow(table, name),
                _ => MALFORMED,
            });
        }
        if self.program.sequence == Some(tree) && !self.is_guessing() {
            return Err(crate::Unsupported::Feature("AUTOINCREMENT for a table's first row".into()));
        }
        if counter != 0 {
            max_rowid = max_rowid.zip(self.counter(counter)).map(|(last, counted)| last.max(counted));
        }
        if let Some((_, least)) = self.max_rowids.iter().find(|(root, _)| *root == table) {
            max_rowid = max_rowid.map(|max_rowid| max_rowid.max(*least));
        }
        // After the highest rowid there is, SQLite picks at random.
        let id = max_rowid.and_then(|max_rowid| max_rowid.checked_add(1));
        if id.is_none() && !self.is_guessing() {
            return Err(UNKNOWN_KEY);
        }
        if self.program.sequence != Some(tree) {
            self.rowids.note_pick(tree, Assignment { table, count: 0, sequence });
        }
        if counter != 0 {
            self.set_counter(counter, id)?;
        }
        self.put(register, Register::NewRowid { id: id.map_or(Value::Unknown, Value::Integer), tree })
    }

    /// AUTOINCREMENT counts in a register of the statement's own frame, even from a trigger.
    fn counter(&self, register: i32) -> Option<i64> {
        match self.callers.first().unwrap_or(&self.frame).register(register) {
            Register::Value(value) => value.integer(),
            _ => None,
        }
    }

    fn set_counter(&mut self, register: i32, count: Option<i64>) -> Outcome {
        let frame = self.callers.first_mut().unwrap_or(&mut self.frame);
        frame
            .put(register, Register::Value(count.map_or(Value::Unknown, Value::Integer)), self.budget)
            .map(|()| Flow::Next)
    }

    /// A register, for copying.
    fn raw(&self, register: i32) -> Register {
        self.frame.register(register)
    }

    /// A register's value, for a use that may make a difference.
    fn get(&mut self, register: i32) -> Value {
        self.reveal(&self.raw(register))
    }

    /// The same, with an affinity.
    fn get_as(&mut self, register: i32, affinity: u8) -> Value {
        self.get_number(register, affinity).with_affinity(affinity)
    }

    /// The same, but all that a numeric affinity does is to make a real of a decimal text. Only SQLite can do that.
    fn get_number(&mut self, register: i32, affinity: u8) -> Value {
        let value = self.get(register);
        if affinity >= NUMERIC && value.is_decimal() { self.environment.parse_real(&value) } else { value }
    }

    /// Every value that an instruction works on comes through here, and is paid for by its length.
    fn reveal(&mut self, register: &Register) -> Value {
        self.look_at_columns(register);
        let value = match register {
            Register::Value(value) => value.clone(),
            Register::Carried(carried) => carried.value.clone(),
            Register::NewRowid { id, tree } => {
                self.rowids.note_look(Some(*tree));
                id.clone()
            }
            Register::ClearedNull => Value::Null,
            Register::Record(_) | Register::RowSet(_) => Value::Unknown,
        };
        self.budget.spend_on(slice::from_ref(&value)).map_or(Value::Unknown, |()| value)
    }

    /// Notes that the value of each carried column in a register makes a difference.
    fn look_at_columns(&mut self, register: &Register) {
        match register {
            Register::Carried(it) => self.cursors.usage(it.tree).columns.values |= ColumnSet::of(it.column),
            Register::Record(record) if self.budget.spend(record.len() + 1).is_ok() => {
                record.iter().for_each(|part| self.look_at_columns(part))
            }
            _ => {}
        }
    }

    fn integer(&mut self, register: i32) -> Outcome<i64> {
        self.get(register).integer().ok_or(UNKNOWN_KEY)
    }

    fn values(&mut self, registers: Range<i32>) -> Values {
        registers.map(|register| self.get(register)).collect()
    }

    fn record(&mut self, register: i32) -> Outcome<Values> {
        let Register::Record(record) = self.raw(register) else { return Err(MALFORMED) };
        Ok(record.iter().map(|register| self.reveal(register)).collect())
    }

    fn put(&mut self, register: i32, content: Register) -> Outcome {
        self.frame.put(register, content, self.budget).map(|()| Flow::Next)
    }

    fn set(&mut self, register: i32, value: Value) -> Outcome {
        self.put(register, Register::Value(value))
    }

    /// Sets one register from another. `None` stands for an unknown result.
    fn update(&mut self, from: i32, to: i32, change: impl FnOnce(Value) -> Option<Value>) -> Outcome {
        let value = change(self.get(from)).unwrap_or_default();
        self.set(to, value)
    }
}

/// SQLite seeks a real as the rowid next to it. That is the same place, but it may be reached through another leaf.
fn as_rowid(key: Value, is_after: &mut bool) -> Value {
    let Value::Real(real) = key else { return key };
    let rowid = Value::Integer(real as i64);
    *is_after = rowid.compare(&key, None).filter(|order| order.is_ne()).map_or(*is_after, Ordering::is_lt);
    rowid
}
