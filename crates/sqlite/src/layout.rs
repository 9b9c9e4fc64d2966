//! What we need of SQLite's own memory, because no function gives them.
//!
//! - A connection's `changes` and `total_changes` have no setter, and a statement that is run again must count once.
//! - A statement's bound values have no getter. `sqlite3_expanded_sql` rounds reals, cuts a text at a NUL, and takes
//!   45 ms for each megabyte of a blob.
//! - Part of a statement's program is not in its `EXPLAIN`. That is for `instructions`.
//!
//! No layout is assumed. Each place is searched for in a scratch connection of the same SQLite, and then proved through
//! the public functions. If that fails, whatever needs it is done without. journal/failed-operations.md and
//! journal/rows.md have the alternatives.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_int};
use std::ptr::null_mut;

use crate::api::Api;
use crate::{ffi, instructions};

/// `changes` and `total_changes`.
type Pair = [i64; 2];

/// Leaves a pair that no other field has.
const COUNTING: &CStr = c"CREATE TABLE t(x); \
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 46) INSERT INTO t SELECT i FROM n; \
    DELETE FROM t WHERE x <= 37";
const COUNTED: Pair = [37, 83];

/// With this many parameters, their values share one allocation with the statement's registers.
const PARAMETERS: c_int = 64;
const NEARBY: usize = 16 << 10;
/// Every version's statement is longer than this, and has the pointers to its values and its program within it.
pub const STATEMENT_WORDS: usize = 24;

/// Opcodes change from one version to the next, now and then in what they mean. This is the last that has been checked.
const NEWEST_UNDERSTOOD: c_int = 3_055_999;

thread_local! {
    /// The last SQLite that was probed.
    static KNOWN: Cell<Option<(Api, Layout)>> = const { Cell::new(None) };
}

/// Where one SQLite keeps them, as far as that has been proved.
#[derive(Clone, Copy, Default)]
pub struct Layout {
    /// The word of a connection at which the pair starts.
    counters: Option<usize>,
    /// The word of a statement that points to its values, and the bytes from one value to the next.
    bindings: Option<(usize, usize)>,
    instructions: Option<instructions::Place>,
}

/// A connection's counters at some moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Counters {
    last_insert_rowid: i64,
    changes: Pair,
}

impl Layout {
    pub fn of(api: Api) -> Self {
        let layout = match KNOWN.get() {
            Some((known, layout)) if known == api => layout,
            _ => Self::probe(api),
        };
        KNOWN.set(Some((api, layout)));
        layout
    }

    pub fn has_counters(self) -> bool {
        self.counters.is_some()
    }

    pub fn has_bindings(self) -> bool {
        self.bindings.is_some()
    }

    /// Where a statement's instructions are, if this is a version whose instructions are understood.
    pub fn instructions(self) -> Option<instructions::Place> {
        self.instructions
    }

    /// One of a statement's bound values, counted from 1. It must not be changed, or used once another is bound.
    pub unsafe fn binding(
        self,
        api: Api,
        statement: *mut ffi::Stmt,
        index: usize,
    ) -> Option<*mut ffi::Value> {
        // SAFETY: all statements of one SQLite have one layout, and this one has that many values.
        unsafe {
            let count = api.bind_parameter_count(statement) as usize;
            let (word, stride) = self.bindings.filter(|_| (1..=count).contains(&index))?;
            Some(value_at(statement, word, stride * (index - 1)))
        }
    }

    fn probe(api: Api) -> Self {
        let mut db = null_mut();
        // SAFETY: the connection is ours alone.
        unsafe {
            let is_open = api.open(c":memory:".as_ptr(), &mut db) == ffi::OK;
            let is_understood = api.libversion_number() <= NEWEST_UNDERSTOOD;
            let layout = is_open.then(|| Self {
                counters: find_counters(api, db),
                bindings: find_bindings(api, db),
                instructions: is_understood.then(|| instructions::Place::find(api, db)).flatten(),
            });
            api.close(db);
            layout.unwrap_or_default()
        }
    }
}

impl Counters {
    /// The connection must be open.
    pub unsafe fn of(api: Api, db: *mut ffi::Db) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self { last_insert_rowid: api.last_insert_rowid(db), changes: changes(api, db) } }
    }

    pub fn last_insert_rowid(self) -> i64 {
        self.last_insert_rowid
    }

    /// Puts them back. The caller must hold the connection's mutex.
    pub unsafe fn restore(self, api: Api, db: *mut ffi::Db) {
        // SAFETY: all connections of one SQLite have one layout, and the place has been proved.
        unsafe {
            api.set_last_insert_rowid(db, self.last_insert_rowid);
            if let Some(word) = Layout::of(api).counters {
                pair_at(db, word).write(self.changes);
            }
        }
    }
}

unsafe fn changes(api: Api, db: *mut ffi::Db) -> Pair {
    // SAFETY: the connection is open.
    unsafe { [api.changes64(db), api.total_changes64(db)] }
}

fn pair_at(db: *mut ffi::Db, word: usize) -> *mut Pair {
    db.cast::<i64>().wrapping_add(word).cast()
}

unsafe fn value_at(statement: *mut ffi::Stmt, word: usize, offset: usize) -> *mut ffi::Value {
    // SAFETY: the caller names a word of the statement.
    unsafe { statement.cast::<*mut ffi::Value>().add(word).read().wrapping_byte_add(offset) }
}

unsafe fn find_counters(api: Api, db: *mut ffi::Db) -> Option<usize> {
    // SAFETY: nothing outside the connection's own allocation is touched.
    unsafe {
        let is_ready = api.exec(db, COUNTING.as_ptr(), null_mut(), null_mut(), null_mut()) == ffi::OK;
        let words = if is_ready { api.msize(db) as usize / size_of::<i64>() } else { 0 };
        let word = (0..words.saturating_sub(1)).find(|word| pair_at(db, *word).read() == COUNTED)?;
        let other = COUNTED.map(|count| count << 33);
        pair_at(db, word).write(other);
        let is_read_back = changes(api, db) == other;
        pair_at(db, word).write(COUNTED);
        is_read_back.then_some(word)
    }
}

unsafe fn find_bindings(api: Api, db: *mut ffi::Db) -> Option<(usize, usize)> {
    let sql = CString::new(format!("SELECT ?{}", ",?".repeat(PARAMETERS as usize - 1))).ok()?;
    let number = |round: i64, index: c_int| 0x5041_4745_0000_0000 + 1000 * round + i64::from(index);
    let mut statement = null_mut();
    // SAFETY: only words that point into the allocation of the statement's registers are followed, and only the one
    // that leads to the first bound number is taken for a value.
    unsafe {
        api.prepare_v2(db, sql.as_ptr(), -1, &mut statement, null_mut());
        let bind = |round| {
            (1..=PARAMETERS).all(|index| api.bind_int64(statement, index, number(round, index)) == ffi::OK)
        };
        let mut found = None;
        if !statement.is_null() && bind(0) && api.step(statement) == ffi::ROW {
            let [first, second] = [0, 1].map(|column| api.column_value(statement, column).addr());
            let stride = second.wrapping_sub(first);
            api.reset(statement);
            let leads_to_values = |word: &usize| {
                let value = value_at(statement, *word, 0).cast::<i64>();
                value.addr().abs_diff(first) < NEARBY && value.is_aligned() && value.read() == number(1, 1)
            };
            let is_proved = |word: &usize| {
                let bound =
                    |index: c_int| api.value_int64(value_at(statement, *word, stride * (index as usize - 1)));
                bind(2) && (1..=PARAMETERS).all(|index| bound(index) == number(2, index))
            };
            if stride * (PARAMETERS as usize) < NEARBY && bind(1) {
                found =
                    (0..STATEMENT_WORDS).find(leads_to_values).filter(is_proved).map(|word| (word, stride));
            }
        }
        api.finalize(statement);
        found
    }
}
