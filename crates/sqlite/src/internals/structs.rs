//! The starts of SQLite's private structs, by their names in its source. They are the same from 3.40 to the newest
//! version that is understood, and no option of a build changes them.
//!
//! They are only ever reached through raw pointers, a field at a time, since SQLite leaves some fields unset.

use std::ffi::{c_char, c_int, c_void};

use crate::ffi;

/// A field that is not read.
type Pointer = *const c_void;

/// `sqlite3`.
#[repr(C)]
pub struct Connection {
    _vfs: Pointer,
    pub newest_statement: *const Vdbe,
    _collation_and_mutex: [Pointer; 2],
    /// The main one comes first.
    pub databases: *const Db,
    pub database_count: c_int,
}

#[repr(C)]
pub struct Db {
    pub name: *const c_char,
    /// Null until the database is opened.
    pub btree: Pointer,
    _safety: [u8; 2],
    pub schema: *const Schema,
}

#[repr(C)]
pub struct Schema {
    pub cookie: c_int,
    /// Rises whenever its tables are all freed.
    pub generation: c_int,
}

/// A statement.
#[repr(C)]
pub struct Vdbe {
    pub connection: *const Connection,
    _links: [Pointer; 3],
    _counts: [c_int; 6],
    _changes: i64,
    _savepoint: c_int,
    _time_and_violations: [i64; 4],
    pub registers: *const ffi::Value,
    _arguments_and_cursors: [Pointer; 2],
    pub bindings: *mut ffi::Value,
    /// Those of the routine that is running, which may be a trigger's.
    pub instructions: *mut VdbeOp,
    pub count: c_int,
}

/// An instruction. Options for debugging add fields at its end.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct VdbeOp {
    pub opcode: u8,
    pub p4_type: i8,
    pub p5: u16,
    pub operands: [c_int; 3],
    pub p4: P4Union,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub union P4Union {
    pub integer: c_int,
    pub pointer: *mut c_void,
}

/// A trigger's routine, or that of a foreign key's action.
#[repr(C)]
pub struct SubProgram {
    pub instructions: *mut VdbeOp,
    pub count: c_int,
    _registers_and_cursors: [c_int; 2],
    _once: Pointer,
    /// It may have been freed, and only tells one trigger from another.
    pub trigger: Pointer,
}

#[repr(C)]
pub struct KeyInfo {
    _references: u32,
    _encoding: u8,
    pub count: u16,
    _all_fields: u16,
    _connection: Pointer,
    pub flags: *const u8,
    /// A null one compares bytes.
    pub collations: [*const CollSeq; 0],
}

pub const KEYINFO_ORDER_DESC: u8 = 0x01;
pub const KEYINFO_ORDER_BIGNULL: u8 = 0x02;

#[repr(C)]
pub struct CollSeq {
    _name: Pointer,
    pub encoding: u8,
    pub context: Pointer,
    pub compare: Pointer,
}

/// A connection's use of a virtual table.
#[repr(C)]
pub struct VTable {
    _connection: Pointer,
    pub module: *const Module,
}

#[repr(C)]
pub struct Module {
    _methods: Pointer,
    pub name: *const c_char,
}

/// `sqlite3_context`.
#[repr(C)]
pub struct Context {
    _result: Pointer,
    pub function: *const FuncDef,
    _state: [Pointer; 2],
    _address_and_error: [c_int; 2],
    _flags: [u8; 2],
    /// How many arguments this call has. No proof covers it, so it is only for advice. Every version's struct goes beyond it.
    pub count: u8,
}

#[repr(C)]
pub struct FuncDef {
    /// Negative if it takes any number. Older versions have one byte here, and then one of zeroed padding.
    pub arguments: u16,
    pub flags: u32,
    _links_and_methods: [Pointer; 6],
    pub name: *const c_char,
}

/// SQLite's own `like`, even once `case_sensitive_like` has defined it anew. No application can set this.
pub const SQLITE_FUNC_LIKE: u32 = 0x0004;
pub const SQLITE_FUNC_CONSTANT: u32 = 0x0800;
pub const SQLITE_FUNC_BUILTIN: u32 = 0x0080_0000;

/// It belongs to the schema, and may be freed while a statement still points to it.
#[repr(C)]
pub struct Table {
    _name: Pointer,
    pub columns: *const Column,
    _parts: [Pointer; 3],
    _root_and_references: [u32; 2],
    pub flags: u32,
    /// The column that is its rowid, or else -1.
    pub rowid_column: i16,
    pub count: i16,
}

#[repr(C)]
pub struct Column {
    _name: Pointer,
    _constraint_and_type: u8,
    pub affinity: u8,
    _size_and_hash: [u8; 2],
    _default: u16,
    pub flags: u16,
}

pub const TF_HAS_PRIMARY_KEY: u32 = 0x04;
pub const COLFLAG_VIRTUAL: u16 = 0x20;
pub const COLFLAG_GENERATED: u16 = 0x60;
