//! The C library's functions that start a program, which keep this library in one that is given an environment of its own.
//!
//! It would otherwise make a listed file locally. It is told which files those are, so that it is refused them. It is given no
//! server and no token, which its parent may have meant to keep from it.
//! These are called after `vfork` and in signal handlers, so nothing is allocated.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::ptr::null;
use std::slice;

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
    fn execve(path: Text, words: List, given: List) -> c_int => |next| guarded(given, |it| next(path, words, it));
    fn execvpe(name: Text, words: List, given: List) -> c_int => |next| guarded(given, |it| next(name, words, it));
    fn fexecve(file: c_int, words: List, given: List) -> c_int => |next| guarded(given, |it| next(file, words, it));
    fn execv(path: Text, words: List) -> c_int => |next| if lacks_guard(environ) { execve(path, words, environ) } else { next(path, words) };
    fn execvp(name: Text, words: List) -> c_int => |next| if lacks_guard(environ) { execvpe(name, words, environ) } else { next(name, words) };
    fn posix_spawn(child: Opaque, path: Text, actions: Opaque, options: Opaque, words: List, given: List) -> c_int =>
        |next| guarded(given, |it| next(child, path, actions, options, words, it));
    fn posix_spawnp(child: Opaque, name: Text, actions: Opaque, options: Opaque, words: List, given: List) -> c_int =>
        |next| guarded(given, |it| next(child, name, actions, options, words, it));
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

    fn has_patterns(self) -> bool {
        !self.get("PAGEFOLD_FILES").is_empty() || !self.get(GUARDED_FILES).is_empty()
    }
}

unsafe fn lacks_guard(given: List) -> bool {
    // SAFETY: the list is as `execve` takes it.
    let given = unsafe { Environment::new(given) };
    GUARD.get().is_some() && !(given.has_library() && given.has_patterns())
}

/// Starts a child with that environment, and what it lacks of the guard.
unsafe fn guarded(given: List, start: impl Fn(List) -> c_int) -> c_int {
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
fn start_amended(given: Environment<'_>, guard: &Guard, start: &dyn Fn(List) -> c_int) -> Option<c_int> {
    let mut preload = [0; LONGEST_PRELOAD];
    let library = if given.has_library() { &[][..] } else { guard.library.to_bytes() };
    let colon = if library.is_empty() || given.get(PRELOAD).is_empty() { "" } else { ":" };
    let mut rest = &mut preload[..LONGEST_PRELOAD - 1];
    // The child's own come first, as a sanitizer must.
    for part in [PRELOAD.as_bytes(), b"=", given.get(PRELOAD), colon.as_bytes(), library] {
        rest.write_all(part).ok()?;
    }

    let kept = given.named(PRELOAD).filter(|(_, value)| value.is_none()).map(|(variable, _)| variable);
    let patterns = guard.variables.iter().filter(|_| !given.has_patterns()).map(|it| it.as_ptr());
    let mut list = [null(); MOST_VARIABLES + 1];
    for (at, variable) in kept.chain(patterns).chain([preload.as_ptr().cast()]).enumerate() {
        *list[..MOST_VARIABLES].get_mut(at)? = variable;
    }
    Some(start(list.as_ptr()))
}
