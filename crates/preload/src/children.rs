//! The C library's functions that start a program, which keep this library in one that is given an environment of its own.
//!
//! It would otherwise make a listed file locally. It is told which files those are, so that it is refused them. It is given no
//! server and no token, which its parent may have meant to keep from it.
//! Those that need no shell are called after `vfork` and in signal handlers, so they allocate nothing.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::fs::File;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::ptr::null;
use std::slice;

use pagefold_client::Files;

use crate::hearing::{before_starting, before_starting_file, before_starting_named};
use crate::library::interpose;
use crate::setting::{GUARD, GUARDED_FILES, Guard};

/// An environment that would be longer than this, or have a longer `LD_PRELOAD`, is left as it is.
const MOST_VARIABLES: usize = 1024;
const LONGEST_PRELOAD: usize = 4096;

const PRELOAD: &str = "LD_PRELOAD";

type Text = *const c_char;
/// It ends with a null, or is null.
type List = *const Text;
type Opaque = *const c_void;

unsafe extern "C" {
    static mut environ: List;
}

interpose! {
    fn execve(path: Text, words: List, given: List) -> c_int => |next| { before_starting(path); guarded(given, |it| next(path, words, it)) };
    fn execvpe(name: Text, words: List, given: List) -> c_int => |next| { before_starting_named(name); guarded(given, |it| next(name, words, it)) };
    fn fexecve(file: c_int, words: List, given: List) -> c_int => |next| {
        if file >= 0 {
            before_starting_file(&ManuallyDrop::new(File::from_raw_fd(file)));
        }
        guarded(given, |it| next(file, words, it))
    };
    fn execv(path: Text, words: List) -> c_int => |_next| execve(path, words, environ);
    fn execvp(name: Text, words: List) -> c_int => |_next| execvpe(name, words, environ);
    fn posix_spawn(child: Opaque, path: Text, actions: Opaque, options: Opaque, words: List, given: List) -> c_int =>
        |next| { before_starting(path); guarded(given, |it| next(child, path, actions, options, words, it)) };
    fn posix_spawnp(child: Opaque, name: Text, actions: Opaque, options: Opaque, words: List, given: List) -> c_int =>
        |next| { before_starting_named(name); guarded(given, |it| next(child, name, actions, options, words, it)) };
    // The C library starts these shells without coming to any of the above.
    fn system(command: Text) -> c_int => |next| if lacks_guard(environ) { in_shell(command, |it| next(it)) } else { next(command) };
    fn popen(command: Text, mode: Text) -> Opaque =>
        |next| if lacks_guard(environ) { in_shell(command, |it| next(it, mode)) } else { next(command, mode) };
}

/// Defines functions that take the words as arguments, which Rust can't. Each passes them on as a list.
macro_rules! with_listed_words {
    ($(fn $name:ident => |$path:ident, $words:ident| $body:expr;)*) => {$(
        #[cfg(target_arch = "x86_64")]
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() -> c_int {
            unsafe extern "C" fn start($path: Text, $words: List) -> c_int {
                // SAFETY: the same contract.
                unsafe { $body }
            }
            // Five words come in registers, and the rest lie above the return address. That makes way for the five.
            std::arch::naked_asm!(
                "pop r11", "push r9", "push r8", "push rcx", "push rdx", "push rsi", "mov rsi, rsp", "push r11",
                "call {}", "pop r11", "add rsp, 40", "push r11", "ret", sym start
            )
        }
    )*};
}

with_listed_words! {
    fn execl => |path, words| execv(path, words);
    fn execlp => |name, words| execvp(name, words);
    fn execle => |path, words| execve(path, words, words.add(Environment::new(words).0.len() + 1).read().cast());
}

/// The variables that a child is to get, each a C string.
#[derive(Clone, Copy)]
struct Environment<'a>(&'a [Text]);

impl<'a> Environment<'a> {
    /// The list must be as `execve` takes it.
    unsafe fn new(list: List) -> Self {
        if list.is_null() {
            return Self(&[]);
        }
        // SAFETY: the caller's promise.
        unsafe {
            Self(slice::from_raw_parts(list, (0..).take_while(|at| !list.add(*at).read().is_null()).count()))
        }
    }

    /// Each variable, and its value if it has this name.
    fn named(self, name: &'a str) -> impl Iterator<Item = (Text, Option<&'a [u8]>)> {
        self.0.iter().map(move |&variable| {
            // SAFETY: each is a C string.
            let text = unsafe { CStr::from_ptr(variable) }.to_bytes();
            (variable, text.strip_prefix(name.as_bytes()).and_then(|rest| rest.strip_prefix(b"=")))
        })
    }

    /// The dynamic linker takes the last of a name.
    fn get(self, name: &'a str) -> &'a [u8] {
        self.named(name).filter_map(|(_, value)| value).last().unwrap_or_default()
    }

    /// A release at another path is as good.
    fn has_library(self) -> bool {
        self.get(PRELOAD).split(|it| b" :".contains(it)).any(|path| path.ends_with(b"libpagefold_preload.so"))
    }

    /// The variables of the guard that it needs and does not have.
    fn missing(self, guard: &Guard) -> impl Iterator<Item = &CString> {
        let patterns = self.get("PAGEFOLD_FILES");
        let of_patterns = if patterns.is_empty() && self.get(GUARDED_FILES).is_empty() {
            &guard.variables[..]
        } else if patterns == guard.patterns.as_encoded_bytes() && self.get(Files::HOME).is_empty() {
            &guard.home_variables[..]
        } else {
            &[]
        };
        of_patterns
            .iter()
            .chain(guard.doubts_variable.as_ref().filter(|_| self.get(Files::DOUBTS).is_empty()))
    }
}

unsafe fn lacks_guard(given: List) -> bool {
    // SAFETY: the list is as `execve` takes it.
    let given = unsafe { Environment::new(given) };
    GUARD.get().is_some_and(|guard| !given.has_library() || given.missing(guard).next().is_some())
}

/// Gives `start` a command that sets what this process's environment lacks of the guard, and then runs this one in a new shell.
///
/// The environment itself is left alone, since other threads may be reading it.
#[inline(never)]
unsafe fn in_shell<T>(command: Text, start: impl Fn(Text) -> T) -> T {
    if command.is_null() {
        return start(command);
    }
    // SAFETY: the command and each variable are C strings, and `environ` is as `execve` takes it.
    let script = unsafe {
        let own = Environment::new(environ).0;
        guarded(environ, |list| {
            let added = Environment::new(list).0.iter().filter(|it| !own.contains(it));
            let exports = added.flat_map(|it| [b"export ", &*quoted(CStr::from_ptr(*it)), b"; "].concat());
            let rest = [b"exec /bin/sh -c ", &*quoted(CStr::from_ptr(command)), b" sh\0"].concat();
            exports.chain(rest).collect::<Vec<u8>>()
        })
    };
    start(script.as_ptr().cast())
}

/// As one word for a shell.
fn quoted(text: &CStr) -> Vec<u8> {
    let parts: Vec<_> = text.to_bytes().split(|byte| *byte == b'\'').collect();
    [b"'", &*parts.join(&br"'\''"[..]), b"'"].concat()
}

/// Starts a child with that environment, and what it lacks of the guard.
unsafe fn guarded<T>(given: List, start: impl Fn(List) -> T) -> T {
    // SAFETY: the list is as `execve` takes it.
    let amended = unsafe {
        GUARD
            .get()
            .filter(|_| lacks_guard(given))
            .and_then(|it| start_amended(Environment::new(given), it, &start))
    };
    amended.unwrap_or_else(|| start(given))
}

/// It takes much of the stack, so it is not to be part of its caller.
#[inline(never)]
fn start_amended<T>(given: Environment<'_>, guard: &Guard, start: &dyn Fn(List) -> T) -> Option<T> {
    let mut preload = [0; LONGEST_PRELOAD];
    let library = if given.has_library() { &[][..] } else { guard.library.to_bytes() };
    let colon = if library.is_empty() || given.get(PRELOAD).is_empty() { "" } else { ":" };
    let mut rest = &mut preload[..LONGEST_PRELOAD - 1];
    // The child's own come first, as a sanitizer must.
    for part in [PRELOAD.as_bytes(), b"=", given.get(PRELOAD), colon.as_bytes(), library] {
        rest.write_all(part).ok()?;
    }

    let kept = given.named(PRELOAD).filter(|(_, value)| value.is_none()).map(|(variable, _)| variable);
    let patterns = given.missing(guard).map(|it| it.as_ptr());
    let mut list = [null(); MOST_VARIABLES + 1];
    for (at, variable) in kept.chain(patterns).chain([preload.as_ptr().cast()]).enumerate() {
        *list[..MOST_VARIABLES].get_mut(at)? = variable;
    }
    Some(start(list.as_ptr()))
}
