//! What the program's language does with its connections.

use std::sync::OnceLock;

/// Whether requests use one connection at the same time, as in Node. Another's write may then come between a failure and its
/// `ROLLBACK`, and TypeORM never commits again if that fails. Our package for Node tells the two apart.
#[allow(unsafe_code)]
pub fn shares_connections() -> bool {
    static IS_NODE: OnceLock<bool> = OnceLock::new();
    // Not `get_or_init`, which a fork could leave waiting for ever.
    IS_NODE.get().copied().unwrap_or_else(|| {
        // SAFETY: the name is a C string, and the symbol is not used.
        let is_node = unsafe { !libc::dlsym(libc::RTLD_DEFAULT, c"napi_create_function".as_ptr()).is_null() };
        *IS_NODE.get_or_init(|| is_node)
    })
}
