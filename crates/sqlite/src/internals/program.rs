//! Reading a statement's own instructions and bound values. This runs no SQL, changes nothing, and never comes to a file.
//!
//! A pointer is followed only if it leads to memory that the statement or its connection owns. The one exception is a
//! table, which is looked at only while the schema is the one that the statement was prepared for.

use std::ffi::{CStr, c_int, c_void};
use std::slice;

use pagefold_bytecode::{
    Function, LONGEST_VALUE, Listed, Origin, P4, ROOT_IN_REGISTER, SortColumn, StrictColumn, Unsupported,
    Value,
};
use pagefold_client::TreeSet;
use pagefold_format::PageNo;
use pagefold_format::tree::Collation;

use super::structs::*;
use crate::api::Api;
use crate::{ffi, query};

/// A program that takes more memory than this, some 8,000 instructions, is not worth a dry run.
const FOR_DRY_RUN: Limits = Limits { listing: 640 << 10, value: LONGEST_VALUE, is_advice: false };
/// A scout's may have a list of as many values as SQLite can bind, or one text that holds them all.
const FOR_SCOUT: Limits = Limits { listing: 16 << 20, value: 4 << 20, is_advice: true };

/// The most bytes in a listing, and in a literal that it does not take for unknown.
#[derive(Clone, Copy)]
struct Limits {
    listing: usize,
    value: usize,
    /// Whether a function of any number of arguments is listed with as many as its call seems to have.
    is_advice: bool,
}

/// Its program where nothing is attached. It opens `main` for writing, and then `temp` if that exists.
const BEGIN_IMMEDIATE: [&str; 6] = ["Init", "Transaction", "Transaction", "AutoCommit", "Halt", "Goto"];

/// What differs between versions and builds of SQLite. `proof` finds it out.
pub struct Layout {
    /// The bytes from one instruction to the next, and from one bound value to the next.
    pub(super) instruction_size: usize,
    pub(super) value_size: usize,
    /// By their numbers.
    pub(super) opcodes: Vec<&'static str>,
    pub(super) p4_types: Vec<(i8, P4Type)>,
    /// The addresses of the functions behind SQLite's own collations.
    pub(super) collations: Vec<(usize, Collation)>,
}

/// What an instruction's `p4` is, by the names of SQLite's `P4_` constants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum P4Type {
    Int32,
    Int64,
    Real,
    Mem,
    CollSeq,
    KeyInfo,
    FuncDef,
    FuncCtx,
    IntArray,
    SubProgram,
    Table,
}

/// A copy of a statement's program. It is the same before, during and after a run.
#[derive(Debug)]
pub struct Listing {
    /// The statement's own, and then those of its triggers, in the order in which they are first called.
    pub routines: Vec<Vec<Listed>>,
    /// The memory that it takes, roughly.
    pub bytes: usize,
    /// The instructions of all routines as they were read, which is a fifth of the memory to go through.
    heads: Vec<Head>,
}

/// The heads are left out. They hold the counters that SQLite keeps in `Init` and `Once`, which each run changes.
impl PartialEq for Listing {
    fn eq(&self, other: &Self) -> bool {
        self.routines == other.routines && self.bytes == other.bytes
    }
}

/// All of an instruction but its `p4`.
#[derive(Debug, PartialEq)]
struct Head(u8, i8, u16, [c_int; 3]);

impl From<VdbeOp> for Head {
    fn from(raw: VdbeOp) -> Self {
        Self(raw.opcode, raw.p4_type, raw.p5, raw.operands)
    }
}

/// What a statement or its triggers can call that is not part of SQLite's core.
#[derive(Clone, Copy, Default)]
pub struct ForeignCode {
    /// A function that the application or an extension has defined.
    pub has_function: bool,
    /// One of those that is not declared deterministic.
    pub has_arbitrary_function: bool,
    pub has_virtual_table: bool,
}

impl ForeignCode {
    fn note_function(&mut self, flags: u32) {
        let is_foreign = flags & (SQLITE_FUNC_BUILTIN | SQLITE_FUNC_LIKE) == 0;
        self.has_function |= is_foreign;
        self.has_arbitrary_function |= is_foreign && flags & SQLITE_FUNC_CONSTANT == 0;
    }
}

/// One reading of a statement.
struct Reader<'a> {
    api: Api,
    layout: &'a Layout,
    statement: *mut Vdbe,
    /// The triggers' routines that have been met.
    called: Vec<*const SubProgram>,
    bytes: usize,
    limits: Limits,
}

impl Layout {
    /// Fails inside a trigger, where the statement does not point to its own instructions.
    ///
    /// The statement must be of the SQLite that `api` and this are of, and the caller must hold its connection's mutex.
    pub unsafe fn listing(&self, api: Api, statement: *mut ffi::Stmt) -> Result<Listing, Unsupported> {
        // SAFETY: the caller's promise.
        unsafe { self.listing_within(api, statement, FOR_DRY_RUN) }
    }

    /// The routines of a [`Layout::listing`] that may be far larger.
    pub unsafe fn routines_for_scout(&self, api: Api, statement: *mut ffi::Stmt) -> Option<Vec<Vec<Listed>>> {
        // SAFETY: the caller's promise.
        Some(unsafe { self.listing_within(api, statement, FOR_SCOUT) }.ok()?.routines)
    }

    unsafe fn listing_within(
        &self,
        api: Api,
        statement: *mut ffi::Stmt,
        limits: Limits,
    ) -> Result<Listing, Unsupported> {
        // SAFETY: the caller's promise. A statement owns its routines.
        unsafe {
            if self.is_in_routine(statement) {
                return Err(Unsupported::Malformed);
            }
            let statement = statement.cast::<Vdbe>();
            let mut reader = Reader { api, layout: self, statement, called: Vec::new(), bytes: 0, limits };
            let mut heads = Vec::new();
            let mut routines =
                vec![reader.routine((*statement).instructions, (*statement).count, &mut heads)?];
            while let Some(&next) = reader.called.get(routines.len() - 1) {
                routines.push(reader.routine((*next).instructions, (*next).count, &mut heads)?);
            }
            Ok(Listing { routines, bytes: reader.bytes, heads })
        }
    }

    /// Whether a statement has the program that this layout has once listed. Otherwise it is like [`Layout::listing`].
    pub unsafe fn has_program(&self, api: Api, statement: *mut ffi::Stmt, listing: &Listing) -> bool {
        // SAFETY: the caller's promise. A statement owns its routines.
        unsafe {
            if self.is_in_routine(statement) {
                return false;
            }
            let (statement, mut heads) = (statement.cast::<Vdbe>(), listing.heads.iter());
            let mut reader =
                Reader { api, layout: self, statement, called: Vec::new(), bytes: 0, limits: FOR_DRY_RUN };
            let mut next = Some(((*statement).instructions, (*statement).count));
            for (index, routine) in listing.routines.iter().enumerate() {
                let Some((first, _)) = next.filter(|(_, count)| *count as usize == routine.len()) else {
                    return false;
                };
                for ((address, own), head) in routine.iter().enumerate().zip(&mut heads) {
                    let raw = self.instruction(first, address).read();
                    let is_plainly_same = raw.p4_type == 0 && *head == raw.into();
                    if !is_plainly_same && !reader.is_same(own, raw) {
                        return false;
                    }
                }
                next = reader.called.get(index).map(|&called| ((*called).instructions, (*called).count));
            }
            next.is_none()
        }
    }

    /// Copies nothing, so a program may have any size. Otherwise it is like [`Layout::listing`].
    pub unsafe fn foreign_code(&self, statement: *mut ffi::Stmt) -> Option<ForeignCode> {
        // SAFETY: the caller's promise. A statement owns its routines, and SQLite says of what type each `p4` is.
        unsafe {
            if self.is_in_routine(statement) {
                return None;
            }
            let mut found = ForeignCode::default();
            self.each_instruction(statement.cast(), |raw| {
                found.has_virtual_table |= matches!(self.name(raw.opcode), "VOpen" | "VUpdate");
                match self.p4_type(raw) {
                    Some(P4Type::FuncDef) => found.note_function((*raw.p4.pointer.cast::<FuncDef>()).flags),
                    Some(P4Type::FuncCtx) => {
                        found.note_function((*(*raw.p4.pointer.cast::<Context>()).function).flags);
                    }
                    _ => {}
                }
            });
            Some(found)
        }
    }

    /// Adds the trees that a statement names in the database with this index, or those of the trigger that it is in. False if it
    /// rewrites a whole file. The contract is that of [`Layout::listing`].
    pub unsafe fn add_trees(&self, statement: *mut ffi::Stmt, index: usize, trees: &mut TreeSet) -> bool {
        let mut is_vacuum = false;
        let visit = |VdbeOp { opcode, operands: [p1, p2, p3], p5, .. }| {
            let (root, database, is_written) = match self.name(opcode) {
                "OpenRead" | "ReopenIdx" => (p2, p3, false),
                "OpenWrite" if p5 & ROOT_IN_REGISTER == 0 => (p2, p3, true),
                "Clear" => (p1, p2, true),
                "Destroy" => (p1, p3, true),
                "SetCookie" => (1, p1, true),
                name => return is_vacuum |= name == "Vacuum",
            };
            if database as usize == index {
                trees.add(PageNo(root as u32), is_written);
            }
        };
        // SAFETY: the caller's promise.
        unsafe { self.each_instruction(statement.cast(), visit) };
        !is_vacuum
    }

    /// Shows `visit` the instructions that a statement is running, and those of all routines that they can call.
    unsafe fn each_instruction(&self, statement: *mut Vdbe, mut visit: impl FnMut(VdbeOp)) {
        // SAFETY: the caller's promise. A statement owns its routines, and SQLite says of what type each `p4` is.
        unsafe {
            let (mut routines, mut done) = (vec![((*statement).instructions, (*statement).count)], 0);
            while let Some(&(first, count)) = routines.get(done) {
                for raw in (0..count as usize).map(|address| self.instruction(first, address).read()) {
                    if self.p4_type(raw) == Some(P4Type::SubProgram) {
                        let called = raw.p4.pointer.cast::<SubProgram>();
                        let called = ((*called).instructions, (*called).count);
                        routines.extend((!routines.contains(&called)).then_some(called));
                    }
                    visit(raw);
                }
                done += 1;
            }
        }
    }

    /// Whether a statement is inside a trigger or a foreign key's action. The contract is that of [`Layout::listing`].
    pub unsafe fn is_in_routine(&self, statement: *mut ffi::Stmt) -> bool {
        // SAFETY: every program has a first instruction. A statement's own jumps to its prologue, at the end.
        unsafe { (*(*statement.cast::<Vdbe>()).instructions).operands[1] == 1 }
    }

    /// Whether the connection still has in memory the schema that a statement was prepared for, by SQLite's own check.
    /// `None` unless it uses the main database alone. The contract is that of [`Layout::listing`].
    pub unsafe fn has_same_schema(&self, statement: *mut ffi::Stmt) -> Option<bool> {
        let statement = statement.cast::<Vdbe>();
        // SAFETY: a connection always has a main database, and that a schema. `Transaction` has a number in `p4`.
        unsafe {
            let mut checks = self.transactions(statement);
            let (Some(VdbeOp { operands: [0, _, cookie], p4, p5: 1.., .. }), None) =
                (checks.next(), checks.next())
            else {
                return None;
            };
            let schema = (*(*(*statement).connection).databases).schema;
            Some((cookie, p4.integer) == ((*schema).cookie, (*schema).generation))
        }
    }

    /// Whether a statement begins by opening the database with this index for writing. The contract is that of
    /// [`Layout::listing`].
    pub unsafe fn writes_database(&self, statement: *mut ffi::Stmt, index: usize) -> bool {
        // SAFETY: the caller's promise.
        unsafe { self.transactions(statement.cast()) }
            .any(|raw| raw.operands[0] as usize == index && raw.operands[1] != 0)
    }

    /// Has `BEGIN IMMEDIATE` open `main` twice from now on, and leave `temp` to whichever statement uses it. Nobody else can lock
    /// that. The contract is that of [`Layout::listing`].
    pub unsafe fn leave_temp_alone(&self, statement: *mut ffi::Stmt) {
        // SAFETY: the caller's promise. Opening a database that is open already does nothing.
        unsafe {
            if let Some([_, main, temp, ..]) = self.instructions_if(statement, BEGIN_IMMEDIATE) {
                (*temp).operands = (*main).operands;
            }
        }
    }

    /// Has a statement go straight to its end and fail there, or else run as SQLite meant it to. False for a program that does
    /// not end as usual, in a `Halt` just before its prologue. The contract is that of [`Layout::listing`].
    pub unsafe fn set_failure(&self, statement: *mut ffi::Stmt, code: Option<c_int>) -> bool {
        /// The kind of failure that leaves the transaction open.
        const ABORT: c_int = 2;
        let text =
            |code| if code == ffi::BUSY { c"database is locked" } else { c"see PRAGMA pagefold_error" };
        // SAFETY: the caller's promise. `Halt` takes a code, a kind and a text, which it copies and does not own.
        unsafe {
            let (init, count) = ((*statement.cast::<Vdbe>()).instructions, (*statement.cast::<Vdbe>()).count);
            let is_halt = |address: &c_int| {
                (1..count).contains(address)
                    && self.name((*self.instruction(init, *address as usize)).opcode) == "Halt"
            };
            let start = (*init).operands[1];
            let Some(end) = [start, start - 1].into_iter().find(is_halt) else { return false };
            let halt = self.instruction(init, end as usize);
            (*init).operands[1] = if code.is_some() { end } else { end + 1 };
            (*halt).operands = code.map_or([0; 3], |code| [code, ABORT, 0]);
            (*halt).p4.pointer = code.map_or(std::ptr::null(), |code| text(code).as_ptr()).cast_mut().cast();
        }
        true
    }

    /// A statement's instructions, if they have just these names. It must outlive the result.
    unsafe fn instructions_if<const N: usize>(
        &self,
        statement: *mut ffi::Stmt,
        names: [&str; N],
    ) -> Option<[*mut VdbeOp; N]> {
        // SAFETY: the caller's promise.
        unsafe {
            let (first, count) =
                ((*statement.cast::<Vdbe>()).instructions, (*statement.cast::<Vdbe>()).count);
            let at = |address| self.instruction(first, address);
            let is_it = (0..count as usize).map(|address| self.name((*at(address)).opcode)).eq(names);
            is_it.then(|| std::array::from_fn(at))
        }
    }

    /// The instructions by which a statement opens its databases. It must outlive the result.
    unsafe fn transactions(&self, statement: *mut Vdbe) -> impl Iterator<Item = VdbeOp> {
        // SAFETY: the first instruction jumps to the prologue, which is the program's end.
        unsafe {
            let first = (*statement).instructions;
            let prologue = (*first).operands[1] as usize..(*statement).count as usize;
            prologue
                .map(move |address| self.instruction(first, address).read())
                .filter(|raw| self.name(raw.opcode) == "Transaction")
        }
    }

    /// One of a statement's bound values, counted from 1. The contract is that of [`Layout::listing`].
    pub unsafe fn binding(&self, api: Api, statement: *mut ffi::Stmt, index: usize) -> Value {
        // SAFETY: the caller's promise.
        unsafe { self.binding_up_to(api, statement, index, LONGEST_VALUE) }
    }

    /// The same for one that may be as long as a literal of [`Layout::routines_for_scout`].
    pub unsafe fn long_binding(&self, api: Api, statement: *mut ffi::Stmt, index: usize) -> Value {
        // SAFETY: the caller's promise.
        unsafe { self.binding_up_to(api, statement, index, FOR_SCOUT.value) }
    }

    unsafe fn binding_up_to(
        &self,
        api: Api,
        statement: *mut ffi::Stmt,
        index: usize,
        longest: usize,
    ) -> Value {
        // SAFETY: the statement has that many values.
        unsafe {
            if !(1..=api.bind_parameter_count(statement) as usize).contains(&index) {
                return Value::Unknown;
            }
            let value = (*statement.cast::<Vdbe>()).bindings.byte_add(self.value_size * (index - 1));
            query::copy_up_to(api, value, longest)
        }
    }

    /// How many of a statement's bound values are NULL. The contract is that of [`Layout::listing`].
    pub unsafe fn null_bindings(&self, api: Api, statement: *mut ffi::Stmt) -> usize {
        // SAFETY: the statement has that many values.
        unsafe {
            let first = (*statement.cast::<Vdbe>()).bindings;
            let is_null = |at: &usize| api.value_type(first.byte_add(self.value_size * at)) == ffi::NULL;
            (0..api.bind_parameter_count(statement) as usize).filter(is_null).count()
        }
    }

    pub(super) fn instruction(&self, first: *mut VdbeOp, address: usize) -> *mut VdbeOp {
        first.wrapping_byte_add(address * self.instruction_size)
    }

    fn p4_type(&self, raw: VdbeOp) -> Option<P4Type> {
        self.p4_types.iter().find(|(own, _)| *own == raw.p4_type).map(|(_, it)| *it)
    }

    fn name(&self, opcode: u8) -> &'static str {
        self.opcodes.get(usize::from(opcode)).copied().unwrap_or_default()
    }

    /// `None` if it is the application's, under whatever name.
    unsafe fn collation(&self, collation: *const CollSeq) -> Option<Collation> {
        if collation.is_null() {
            return Some(Collation::Binary);
        }
        // SAFETY: a collation lasts as long as its connection.
        let (encoding, compare) = unsafe { ((*collation).encoding, (*collation).compare.addr()) };
        let own =
            self.collations.iter().find(|(own, _)| *own == compare && c_int::from(encoding) == ffi::UTF8);
        own.map(|(_, collation)| *collation)
    }
}

impl Reader<'_> {
    unsafe fn routine(
        &mut self,
        first: *mut VdbeOp,
        count: c_int,
        heads: &mut Vec<Head>,
    ) -> Result<Vec<Listed>, Unsupported> {
        let count = usize::try_from(count).map_err(|_| Unsupported::Malformed)?;
        self.bytes += count.saturating_mul(size_of::<Listed>());
        let mut routine = Vec::with_capacity(count.min(self.limits.listing / size_of::<Listed>()));
        for address in 0..count {
            // SAFETY: the routine has that many.
            unsafe {
                let raw = self.layout.instruction(first, address).read();
                heads.push(raw.into());
                routine.push(self.instruction(raw));
            }
            if self.bytes > self.limits.listing {
                return Err(Unsupported::TooLong);
            }
        }
        Ok(routine)
    }

    /// Whether an instruction is one that has been listed. Its table can't be read once the schema has been dropped. In one
    /// connection that is the same all the same, since `Transaction` names the schema that it is from.
    unsafe fn is_same(&mut self, own: &Listed, raw: VdbeOp) -> bool {
        // SAFETY: the instruction is the statement's.
        unsafe {
            let later = self.instruction(raw);
            match (&own.p4, &later.p4) {
                (P4::Table(_) | P4::TableWithOtherKey, P4::Other) if !self.is_schema_current() => {
                    (own.opcode, own.operands, own.p5) == (later.opcode, later.operands, later.p5)
                }
                _ => *own == later,
            }
        }
    }

    /// An instruction as it was before it first ran. SQLite rewrites a few as it runs them.
    unsafe fn instruction(&mut self, raw: VdbeOp) -> Listed {
        let (name, [p1, p2, p3]) = (self.layout.name(raw.opcode), raw.operands);
        let (opcode, p1) = match name {
            "Init" | "Once" => (name, 0),
            "String" => ("String8", 0),
            "AggStep1" => (if p1 == 0 { "AggStep" } else { "AggInverse" }, p1),
            _ => (name, p1),
        };
        // SAFETY: the instruction is the statement's.
        Listed { opcode, operands: [p1, p2, p3], p4: unsafe { self.p4(name, raw) }, p5: raw.p5 }
    }

    unsafe fn p4(&mut self, opcode: &str, raw: VdbeOp) -> P4 {
        if raw.p4_type == 0 {
            return P4::None;
        }
        let p4_type = self.layout.p4_type(raw);
        // SAFETY: SQLite says of what type it is, or else the opcode does.
        unsafe {
            if p4_type == Some(P4Type::Int32) {
                return P4::Integer(raw.p4.integer);
            }
            let pointer = raw.p4.pointer;
            match (p4_type, opcode) {
                _ if pointer.is_null() => P4::None,
                (Some(P4Type::Int64), _) => P4::Value(Value::Integer(pointer.cast::<i64>().read())),
                (Some(P4Type::Real), _) => P4::Value(Value::Real(pointer.cast::<f64>().read())),
                (Some(P4Type::Mem), _) => {
                    let value = query::copy_of(self.api, pointer);
                    self.bytes += value.length();
                    P4::Value(value)
                }
                (Some(P4Type::CollSeq), _) => P4::Collation(self.layout.collation(pointer.cast())),
                (Some(P4Type::KeyInfo), _) => self.key(pointer.cast()),
                (Some(P4Type::FuncDef), _) => self.function(pointer.cast(), None),
                (Some(P4Type::FuncCtx), _) => {
                    let call = pointer.cast::<Context>();
                    self.function((*call).function, self.limits.is_advice.then(|| (*call).count))
                }
                (Some(P4Type::IntArray), _) => {
                    let count = pointer.cast::<u32>();
                    P4::Integers(self.copy(slice::from_raw_parts(count.add(1), *count as usize)))
                }
                (Some(P4Type::SubProgram), _) => self.call(pointer.cast()),
                (Some(P4Type::Table), "TypeCheck") if self.is_schema_current() => self.table(pointer.cast()),
                (Some(P4Type::Table), "Insert") if self.is_schema_current() => {
                    let table = pointer.cast::<Table>();
                    let has_other_key = (*table).flags & TF_HAS_PRIMARY_KEY != 0 && (*table).rowid_column < 0;
                    if has_other_key { P4::TableWithOtherKey } else { P4::Other }
                }
                (None, "String8" | "Affinity" | "MakeRecord") => {
                    self.literal(pointer, CStr::from_ptr(pointer.cast()).count_bytes(), |it| {
                        Value::Text(it.into())
                    })
                }
                // The statement holds on to its table, and that to its module.
                (None, "VOpen") => {
                    let name = CStr::from_ptr((*(*pointer.cast::<VTable>()).module).name);
                    P4::Value(Value::Text(self.copy(name.to_bytes()).into()))
                }
                (None, "String") => {
                    self.literal(pointer, raw.operands[0] as usize, |it| Value::Text(it.into()))
                }
                (None, "Blob") => {
                    self.literal(pointer, raw.operands[0] as usize, |it| Value::Blob(it.into()))
                }
                _ => P4::Other,
            }
        }
    }

    fn copy<T: Copy>(&mut self, items: &[T]) -> Vec<T> {
        self.bytes += size_of_val(items);
        items.to_vec()
    }

    unsafe fn literal(&mut self, start: *mut c_void, length: usize, make: fn(Vec<u8>) -> Value) -> P4 {
        if length > self.limits.value {
            return P4::Value(Value::Unknown);
        }
        // SAFETY: the caller names bytes that the statement owns.
        P4::Value(make(self.copy(unsafe { slice::from_raw_parts(start.cast(), length) })))
    }

    unsafe fn key(&mut self, key: *const KeyInfo) -> P4 {
        // SAFETY: it has a flag and a collation for each column.
        let columns: Vec<_> = unsafe {
            let collations = (&raw const (*key).collations).cast::<*const CollSeq>();
            let column = |at| SortColumn {
                collation: self.layout.collation(*collations.add(at)),
                is_descending: *(*key).flags.add(at) & KEYINFO_ORDER_DESC != 0,
                is_null_highest: *(*key).flags.add(at) & KEYINFO_ORDER_BIGNULL != 0,
            };
            (0..usize::from((*key).count)).map(column).collect()
        };
        self.bytes += size_of_val(&columns[..]);
        P4::Key(columns)
    }

    unsafe fn function(&mut self, function: *const FuncDef, count: Option<u8>) -> P4 {
        // SAFETY: a function lasts as long as its connection.
        let (name, arguments, flags) =
            unsafe { (CStr::from_ptr((*function).name), (*function).arguments, (*function).flags) };
        let origin = match (flags & SQLITE_FUNC_BUILTIN, flags & SQLITE_FUNC_CONSTANT) {
            // This one runs code that is not SQLite's.
            _ if name == c"load_extension" => Origin::Arbitrary,
            (1.., _) => Origin::Builtin,
            (0, 1..) => Origin::Deterministic,
            (0, 0) => Origin::Arbitrary,
        };
        let arguments = i8::try_from(arguments).ok().map(i8::unsigned_abs).or(count);
        self.bytes += name.count_bytes();
        P4::Function(Function { name: name.to_string_lossy().to_ascii_lowercase(), arguments, origin })
    }

    unsafe fn call(&mut self, routine: *const SubProgram) -> P4 {
        if !self.called.contains(&routine) {
            self.called.push(routine);
        }
        // SAFETY: the statement owns its routines.
        let is_same_trigger = |other: &*const SubProgram| unsafe { (**other).trigger == (*routine).trigger };
        let index = self.called.iter().take_while(|other| **other != routine).count() + 1;
        P4::Routine { index, trigger: self.called.iter().take_while(|it| !is_same_trigger(it)).count() }
    }

    unsafe fn table(&mut self, table: *const Table) -> P4 {
        // SAFETY: the caller has seen that the table is still there.
        let columns: Vec<_> = unsafe {
            let column = |at| {
                let column = (*table).columns.add(at);
                StrictColumn {
                    affinity: (*column).affinity,
                    is_generated: (*column).flags & COLFLAG_GENERATED != 0,
                    is_virtual: (*column).flags & COLFLAG_VIRTUAL != 0,
                }
            };
            (0..usize::try_from((*table).count).unwrap_or(0)).map(column).collect()
        };
        self.bytes += size_of_val(&columns[..]);
        P4::Table(columns)
    }

    /// If not, the statement's tables may have been freed.
    unsafe fn is_schema_current(&self) -> bool {
        let statement = self.statement.cast();
        // SAFETY: the contract of `Layout::listing`.
        unsafe { self.layout.has_same_schema(statement) == Some(true) && !self.api.expired(statement) }
    }
}
