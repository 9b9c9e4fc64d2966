//! Following a program: its loops, subroutines and triggers.
//!
//! A branch that can't be decided falls through. SQLite compiles a `WHERE` so that this means that the row matches.

mod cursors;
mod registers;

use std::cmp::Ordering;

use foldhash::{HashMap, HashSet};
use pagefold_bytecode::Opcode::*;
use pagefold_bytecode::{P4, Value};

use self::cursors::Cursors;
use self::registers::Registers;
use crate::program::Instruction;
use crate::sight::{Sight, Stop};
use crate::{Functions, STEPS_FOR_A_MISS, STEPS_FOR_A_PAGE};

/// Triggers within triggers. A scout's own writes are not there to end a recursion.
const DEEPEST_TRIGGER: usize = 16;
/// Past a point at which the statement may stop, it runs ahead this many instructions, and so many for each that is behind it.
const FIRST_HORIZON: usize = 600;
const HORIZON_FOR_A_STEP: usize = 4;
const OE_IGNORE: i32 = 4;

pub enum Flow {
    Next,
    Jump(i32),
}

pub type Outcome<T = Flow> = Result<T, Stop>;

/// What a machine has for one stretch of its way.
pub struct Run<'a> {
    pub program: &'a crate::Program,
    pub sight: Sight<'a>,
    pub functions: &'a mut dyn Functions,
    pub ignores_limits: bool,
    /// The last `LIMIT` that was reached by a guess.
    pub guessed_limit: Option<Place>,
    ignored_limit: Option<Place>,
    /// The instructions that it has followed, and the worth of other work.
    pub spent: usize,
    budget: usize,
    /// How much it may have spent where the statement may stop.
    horizon: usize,
}

/// A routine, and an address in it.
pub type Place = (usize, usize);

impl<'a> Run<'a> {
    pub fn new(
        program: &'a crate::Program,
        sight: Sight<'a>,
        functions: &'a mut dyn Functions,
        budget: usize,
    ) -> Self {
        let (guessed_limit, ignored_limit, horizon) = (None, None, usize::MAX);
        Self {
            program,
            sight,
            functions,
            ignores_limits: false,
            guessed_limit,
            ignored_limit,
            spent: 0,
            budget,
            horizon,
        }
    }

    /// Gets ready for a copy of `machine` to run ahead.
    pub fn go_ahead(&mut self, machine: &Machine, ignored_limit: Option<Place>) {
        (self.sight.is_ahead, self.guessed_limit, self.ignored_limit) = (true, None, ignored_limit);
        (self.spent, self.budget) = (0, STEPS_FOR_A_MISS);
        // The rows that are left will match about as often as those before them have.
        let progress = ignored_limit.and_then(|place| machine.limits.get(&place));
        let expected = progress.map_or(usize::MAX, |it| machine.steps.saturating_mul(it.left) / it.counted);
        self.horizon = FIRST_HORIZON + expected.min(HORIZON_FOR_A_STEP * machine.steps);
    }

    pub fn steps_left(&self) -> usize {
        (self.budget + STEPS_FOR_A_PAGE * self.sight.lacked_count()).saturating_sub(self.spent)
    }

    fn may_stop(&self) -> Outcome {
        if self.spent > self.horizon { Err(Stop::Enough) } else { Ok(Flow::Next) }
    }
}

/// All of a statement's state.
#[derive(Clone, Default)]
pub struct Machine {
    pub frame: Frame,
    /// The frames that wait for a trigger to end, outermost first.
    callers: Vec<Frame>,
    /// The result of the last comparison.
    pub comparison: Option<Ordering>,
    has_guessed: bool,
    steps: usize,
    limits: HashMap<Place, Progress>,
}

/// How far a `LIMIT` has come.
#[derive(Clone, Default)]
struct Progress {
    counted: usize,
    left: usize,
}

/// One routine at work: the statement's own, or a trigger's.
#[derive(Clone, Default)]
pub struct Frame {
    routine: usize,
    trigger: Option<usize>,
    pub address: usize,
    pub registers: Registers,
    pub cursors: Cursors,
    /// The addresses of the `Once` instructions that have been passed.
    passed: HashSet<usize>,
}

impl Machine {
    pub fn run(&mut self, run: &mut Run<'_>) -> Stop {
        loop {
            if run.sight.is_full() {
                return Stop::Enough;
            }
            if run.steps_left() == 0 {
                return Stop::OutOfSteps;
            }
            match self.instruction(run, self.frame.address).and_then(|it| self.execute(it, run)) {
                Ok(Flow::Next) => self.frame.address += 1,
                Ok(Flow::Jump(address)) => self.frame.address = address as usize,
                Err(stop) => return stop,
            }
            (run.spent, self.steps) = (run.spent + 1, self.steps + 1);
        }
    }

    pub fn instruction<'a>(&self, run: &Run<'a>, address: usize) -> Outcome<&'a Instruction> {
        run.program.routines.get(self.frame.routine).and_then(|it| it.get(address)).ok_or(Stop::Malformed)
    }

    pub fn branch(&mut self, condition: Option<bool>, to: i32) -> Outcome {
        self.has_guessed |= condition.is_none();
        Ok(if condition == Some(true) { Flow::Jump(to) } else { Flow::Next })
    }

    fn execute(&mut self, instruction: &Instruction, run: &mut Run<'_>) -> Outcome {
        let ([p1, p2, p3], here) = (instruction.listed.operands, self.frame.address as i64);
        let registers = &mut self.frame.registers;
        match instruction.opcode {
            Init | Goto => self.branch(Some(p2 != 0), p2),
            Gosub => registers.set(p1, Value::Integer(here)).map(|_| Flow::Jump(p2)),
            Return => Ok(registers.get(p1).integer().map_or(Flow::Next, |to| Flow::Jump(to as i32 + 1))),
            InitCoroutine => {
                registers.set(p1, Value::Integer(i64::from(p3) - 1))?;
                self.branch(Some(p2 != 0), p2)
            }
            Yield => {
                let other = registers.get(p1).integer().ok_or(Stop::Malformed)?;
                registers.set(p1, Value::Integer(here)).map(|_| Flow::Jump(other as i32 + 1))
            }
            EndCoroutine => {
                let caller = registers.get(p1).integer().ok_or(Stop::Malformed)?;
                registers.set(p1, Value::Integer(here - 1))?;
                Ok(Flow::Jump(self.instruction(run, caller as usize)?.listed.operands[1]))
            }
            Once => Ok(if self.frame.passed.insert(here as usize) { Flow::Next } else { Flow::Jump(p2) }),
            Program => self.enter(instruction),
            Param => {
                let caller = self.callers.last().ok_or(Stop::Malformed)?;
                let first = run.program.routines[caller.routine][caller.address].listed.operands[0];
                self.frame.registers.set(p2, caller.registers.get(first + p1).clone())
            }
            // Its own writes are not there to be seen, so the statement is more likely to succeed than it seems.
            Halt if p1 != 0 => Ok(Flow::Next),
            Halt => {
                self.frame = self.callers.pop().ok_or(Stop::End)?;
                self.branch(
                    Some(p2 == OE_IGNORE),
                    self.instruction(run, self.frame.address)?.listed.operands[1],
                )
            }
            FkIfZero => Ok(Flow::Jump(p2)),
            // The application may never ask for another row.
            ResultRow => run.may_stop(),
            DecrJumpZero => self.count_down(p1, p2, run),
            If | IfNot | IsNull | NotNull | IfPos | IfNotZero | MustBeInt | Eq | Ne | Lt | Le | Gt | Ge
            | ElseEq | Compare | Jump | RowSetAdd | RowSetRead | RowSetTest => self.test(instruction, run),
            Function | PureFunc | AggStep | AggInverse | AggValue | AggFinal => self.call(instruction, run),
            OpenRead | OpenWrite | ReopenIdx | OpenEphemeral | OpenAutoindex | SorterOpen | OpenPseudo
            | OpenDup => self.open(instruction, run),
            Rewind | Sort | SorterSort | Last | Next | SorterNext | Prev | IfEmpty | SeekGE | SeekGT
            | SeekLE | SeekLT | IdxGE | IdxGT | IdxLE | IdxLT | SeekRowid | NotExists | Found | NotFound
            | NoConflict | DeferredSeek | FinishSeek => self.seek(instruction, run),
            Column | Rowid | IdxRowid | SorterData | RowData | NullRow | IfNullRow | IfNotOpen | Sequence
            | SequenceTest => self.read(instruction, run),
            NewRowid | Insert | IdxInsert | SorterInsert | Delete | IdxDelete | ResetSorter => {
                self.write(instruction, run)
            }
            Unsupported => self.generate(instruction, run),
            _ => registers.compute(instruction, run.program),
        }
    }

    /// One more row counts towards a `LIMIT`.
    fn count_down(&mut self, register: i32, end: i32, run: &mut Run<'_>) -> Outcome {
        let place = (self.frame.routine, self.frame.address);
        let rows = std::mem::take(&mut run.sight.hidden_rows).max(1) as i64;
        let Some(count @ 1..) = self.frame.registers.get(register).integer() else { return run.may_stop() };
        if count <= rows && (run.ignores_limits || run.ignored_limit == Some(place)) {
            return run.may_stop();
        }
        let left = (count - rows).max(0);
        self.frame.registers.set(register, Value::Integer(left))?;
        let progress = self.limits.entry(place).or_default();
        (progress.counted, progress.left) = (progress.counted + 1, left as usize);
        if left == 0 && (self.has_guessed || run.sight.is_ahead) {
            run.guessed_limit = Some(place);
        }
        self.branch(Some(left == 0), end)
    }

    fn enter(&mut self, instruction: &Instruction) -> Outcome {
        let P4::Routine { index: routine, trigger } = instruction.listed.p4 else {
            return Err(Stop::Malformed);
        };
        let is_running = self.callers.iter().chain([&self.frame]).any(|it| it.trigger == Some(trigger));
        if instruction.listed.p5 != 0 && is_running || self.callers.len() == DEEPEST_TRIGGER {
            return Ok(Flow::Next);
        }
        let frame = Frame { routine, trigger: Some(trigger), ..Frame::default() };
        self.callers.push(std::mem::replace(&mut self.frame, frame));
        Ok(Flow::Jump(0))
    }
}
