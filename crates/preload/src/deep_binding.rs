//! The C library's `dlopen`, which here ignores `RTLD_DEEPBIND` for a module with `sqlite` in its name.
//!
//! That flag has a module prefer its own dependencies to us, and PHP loads all of its modules with it.

use std::arch::naked_asm;
use std::ffi::{CStr, c_char, c_int, c_void};

/// Returned in two registers.
#[repr(C)]
struct Call {
    function: *const c_void,
    flags: c_int,
}

/// It jumps to the real one, which finds its caller's search path by the return address.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn dlopen(path: *const c_char, flags: c_int) -> *mut c_void {
    naked_asm!("push rdi", "call {}", "pop rdi", "mov esi, edx", "jmp rax", sym prepare)
}

unsafe extern "C" fn prepare(path: *const c_char, flags: c_int) -> Call {
    // SAFETY: the path is a C string, or null.
    unsafe {
        let name = (!path.is_null()).then(|| CStr::from_ptr(path).to_string_lossy());
        let is_sqlites =
            name.is_some_and(|name| name.rsplit('/').next().is_some_and(|it| it.contains("sqlite")));
        let flags = if is_sqlites { flags & !libc::RTLD_DEEPBIND } else { flags };
        Call { function: libc::dlsym(libc::RTLD_NEXT, c"dlopen".as_ptr()), flags }
    }
}
