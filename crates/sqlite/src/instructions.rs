//! What `EXPLAIN` leaves out of a program, read from SQLite's own array of instructions.
//!
//! The listing does not say which trigger an instruction calls. It rounds reals, cuts blobs at a NUL, and gives a
//! column's default without its type. An instruction has had the same fields since long before 3.40, and so have a
//! trigger's program and a collation. Where a statement keeps its array, and how long an instruction is, depend on the build, and are
//! searched for as in `layout`. Each instruction is then held against its listed row before it is believed.

use std::ffi::{c_int, c_void};
use std::slice;

use pagefold_bytecode::{Listed, Unlisted, Value};

use crate::api::Api;
use crate::ffi;
use crate::layout::STATEMENT_WORDS;
use crate::query::{self, Query};

/// The first instructions of this statement load these numbers, and its registers lie just behind them.
const PROBE: &[u8] = b"SELECT 1234567, 7654321";
const PROBED: [c_int; 2] = [1_234_567, 7_654_321];
const NEARBY: usize = 2 << 10;
/// With every option for debugging, an instruction is no longer than this.
const LONGEST_INSTRUCTION: usize = 64;

/// The start of SQLite's `VdbeOp`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Instruction {
    _opcode: u8,
    p4_type: i8,
    p5: u16,
    operands: [c_int; 3],
    p4: *mut c_void,
}

/// The start of SQLite's `SubProgram`.
#[repr(C)]
struct SubProgram {
    instructions: *const Instruction,
    count: c_int,
    _registers: c_int,
    _cursors: c_int,
    _once: *const u8,
    trigger: *const c_void,
}

/// The start of SQLite's `CollSeq`.
#[repr(C)]
struct Collation {
    _name: *const u8,
    _encoding: u8,
    _context: *const c_void,
    compare: *const c_void,
}

/// Where one SQLite keeps a statement's instructions.
#[derive(Clone, Copy)]
pub struct Place {
    /// The word of a statement that points to those that are being run.
    word: usize,
    /// The bytes from one to the next.
    stride: usize,
    /// The type of a `p4` that is a value.
    value_type: i8,
    /// The addresses of the functions behind SQLite's own collations.
    collations: [usize; 3],
}

/// Follows a listing through the instructions that it is made from.
pub struct Reader {
    api: Api,
    place: Place,
    /// The triggers' programs, in the order in which they are first called. That is how they are listed too.
    routines: Vec<*const SubProgram>,
    /// How many routines have begun, counting the statement's own.
    begun: usize,
}

impl Place {
    /// Searches a scratch connection, which must be open.
    pub unsafe fn find(api: Api, db: *mut ffi::Db) -> Option<Self> {
        // SAFETY: only words that point a little before the statement's registers are followed, and nothing beyond
        // those is read.
        unsafe {
            let mut probe = Query::prepare(api, db, PROBE)?;
            probe.step()?;
            let registers = api.column_value(probe.raw(), 0).addr();
            let strides = (size_of::<Instruction>()..=LONGEST_INSTRUCTION).step_by(align_of::<Instruction>());
            let mut candidates = (0..STATEMENT_WORDS).flat_map(|word| {
                strides.clone().map(move |stride| Self { word, stride, value_type: 0, collations: [0; 3] })
            });
            let place = candidates.find(|place| {
                let first = place.first(probe.raw());
                let is_near = (3 * place.stride..NEARBY).contains(&registers.wrapping_sub(first.addr()));
                is_near && first.is_aligned() && [1, 2].map(|at| place.read(first, at).operands[0]) == PROBED
            })?;
            Some(Self {
                value_type: place.find_value_type(api, db)?,
                collations: place.find_collations(api, db)?,
                ..place
            })
        }
    }

    unsafe fn find_value_type(self, api: Api, db: *mut ffi::Db) -> Option<i8> {
        // SAFETY: the place has been proved, and the listing says which instructions there are.
        unsafe {
            Query::prepare(api, db, b"CREATE TABLE defaulted(x DEFAULT 7)")?.step()?;
            let mut listing = Query::prepare(api, db, b"EXPLAIN SELECT x FROM defaulted")?;
            while listing.step()? {
                let listed = listing.listed()?;
                if listed.opcode == "Column" && listed.p4 == Some(b"7") {
                    return Some(self.read(self.first(listing.raw()), listed.address as usize).p4_type);
                }
            }
            None
        }
    }

    /// Whether an open connection has SQLite's own `BINARY`, `NOCASE` and `RTRIM`. An application can replace them.
    pub unsafe fn has_own_collations(self, api: Api, db: *mut ffi::Db) -> bool {
        // SAFETY: the caller's promise.
        unsafe { self.find_collations(api, db) == Some(self.collations) }
    }

    unsafe fn find_collations(self, api: Api, db: *mut ffi::Db) -> Option<[usize; 3]> {
        let sql = b"EXPLAIN SELECT ? < ? COLLATE BINARY, ? < ? COLLATE NOCASE, ? < ? COLLATE RTRIM";
        let mut found = Vec::new();
        // SAFETY: the place has been proved, and a comparison that is listed with a `p4` has a collation there.
        unsafe {
            let mut listing = Query::prepare(api, db, sql)?;
            while listing.step()? {
                if let Listed { opcode: "Lt", p4: Some(_), address, .. } = listing.listed()? {
                    let collation =
                        self.read(self.first(listing.raw()), address as usize).p4.cast::<Collation>();
                    found.push((*collation).compare.addr());
                }
            }
        }
        found.try_into().ok()
    }

    /// Whether a statement that is being stepped is inside a trigger or a foreign key's action.
    pub unsafe fn is_in_routine(self, statement: *mut ffi::Stmt) -> bool {
        // SAFETY: every program has a first instruction. A statement's own jumps to its prologue, at the end.
        unsafe { self.read(self.first(statement), 0).operands[1] == 1 }
    }

    unsafe fn first(self, statement: *mut ffi::Stmt) -> *const Instruction {
        // SAFETY: the word is within the statement.
        unsafe { statement.cast::<*const Instruction>().add(self.word).read() }
    }

    unsafe fn read(self, first: *const Instruction, address: usize) -> Instruction {
        // SAFETY: the caller names an instruction that exists.
        unsafe { first.byte_add(address * self.stride).read() }
    }
}

impl Reader {
    pub fn new(api: Api, place: Place) -> Self {
        Self { api, place, routines: Vec::new(), begun: 0 }
    }

    /// The row that an `EXPLAIN` is at, with all that it leaves out. `None` if it is not what is in memory.
    ///
    /// The listing must be of the SQLite in which the place was found, and this must have seen all its earlier rows.
    pub unsafe fn read<'a>(&mut self, listing: &'a Query) -> Option<Listed<'a>> {
        let listed = listing.listed()?;
        self.begun += usize::from(listed.address == 0);
        // SAFETY: SQLite has just read the same instruction, and it says of what type `p4` is.
        unsafe {
            let first = match self.begun.checked_sub(2) {
                None => self.place.first(listing.raw()),
                Some(index) => {
                    let routine = &**self.routines.get(index)?;
                    (listed.address < routine.count).then_some(routine.instructions)?
                }
            };
            let Instruction { p4_type, p5, operands, p4, .. } =
                self.place.read(first, listed.address as usize);
            if (operands, p5) != (listed.operands, listed.p5) {
                return None;
            }
            let unlisted = match (listed.opcode, listed.p4) {
                (_, None) => Unlisted::Nothing,
                ("Program", Some(b"program")) => self.routine(p4.cast()),
                ("Real", _) => Unlisted::Value(Value::Real(p4.cast::<f64>().read())),
                ("Blob", _) => {
                    let bytes = slice::from_raw_parts(p4.cast::<u8>(), usize::try_from(operands[0]).ok()?);
                    Unlisted::Value(Value::Blob(bytes.to_vec().into()))
                }
                ("Column", _) if p4_type == self.place.value_type => {
                    Unlisted::Value(query::copy_of(self.api, p4.cast()))
                }
                _ => Unlisted::Nothing,
            };
            Some(Listed { unlisted, ..listed })
        }
    }

    unsafe fn routine(&mut self, routine: *const SubProgram) -> Unlisted {
        let index = self.routines.iter().position(|known| *known == routine).unwrap_or_else(|| {
            self.routines.push(routine);
            self.routines.len() - 1
        });
        // SAFETY: it lasts as long as the listing.
        Unlisted::Routine { index: index + 1, trigger: unsafe { (*routine).trigger.addr() } }
    }
}
