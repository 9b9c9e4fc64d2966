//! The C library's `syscall`, by which a program can look at a file or list a folder too.

use std::ffi::c_int;

use crate::entry::Text;
use crate::listings::{Depth, HERE, listed};
use crate::looks::answered;

/// Node's `fs.stat` comes here, and not to `statx`.
///
/// It calls the kernel itself, since an allocator may call it before `dlsym` works. C's callers may pass fewer arguments,
/// and the kernel then ignores the rest.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(number: i64, a: i64, b: i64, c: i64, d: i64, e: i64, f: i64) -> i64 {
    const ERRORS: std::ops::Range<i64> = -4095..0;

    let call = |b: i64| {
        let result: i64;
        // SAFETY: this is the kernel's calling convention, the caller keeps the call's contract, and each thread has its own `errno`.
        unsafe {
            std::arch::asm!(
                "syscall", inlateout("rax") number => result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
                lateout("rcx") _, lateout("r11") _, options(nostack)
            );
            if ERRORS.contains(&result) {
                *libc::__errno_location() = -result as c_int;
                return -1;
            }
        }
        result
    };
    match number {
        // SAFETY: their first arguments are a folder, and a C string or null.
        libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_faccessat | libc::SYS_faccessat2 => unsafe {
            answered(a as c_int, b as Text, |path| call(path as i64))
        },
        // SAFETY: that path is a C string.
        libc::SYS_getdents64 => unsafe { listed(a as c_int, HERE, Depth::Folder, |_| call(b)) },
        _ => call(b),
    }
}
