//! What the program's language does with its connections.

use std::sync::OnceLock;

/// Whether its drivers stay in a transaction for good if their `ROLLBACK` fails, as Node's TypeORM and PHP's PDO do.
/// Our package for Node tells TypeORM from the others.
#[allow(unsafe_code)]
pub fn needs_late_rollback() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    // Not `get_or_init`, which a fork could leave waiting for ever.
    ANSWER.get().copied().unwrap_or_else(|| {
        let answer = [c"napi_create_function", c"zend_execute"].iter().any(|name| {
            // SAFETY: the name is a C string, and the symbol is not used.
            unsafe { !libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()).is_null() }
        });
        *ANSWER.get_or_init(|| answer)
    })
}
