//! Changing a number in the row that a statement is about to give.

use crate::api::Api;
use crate::ffi;

/// Replaces the first column, if it is an integer and is found where every release keeps one: at the start of its value.
/// The statement must be at a row, and the caller must hold its connection's mutex.
pub unsafe fn replace_number(
    api: Api,
    statement: *mut ffi::Stmt,
    change: impl FnOnce(i64) -> i64,
) -> Option<()> {
    const SQLITE_INTEGER: i32 = 1;
    (super::is_allowed() == Ok(true)).then_some(())?;
    // SAFETY: the value is the statement's own register, which is longer than an integer, and aligned for one.
    unsafe {
        let value = api.column_value(statement, 0);
        let (place, number) = (value.cast::<i64>(), api.value_int64(value));
        (api.value_type(value) == SQLITE_INTEGER && place.read() == number)
            .then(|| place.write(change(number)))
    }
}
