//! Whether this program's questions about files come to us. One in Go, or one that is linked statically, asks the kernel itself.

use std::ffi::CStr;
use std::fs::File;
use std::iter;
use std::sync::OnceLock;

use elf::ElfBytes;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use memmap2::Mmap;
use pagefold_client::Files;
use rustix::fs::{Mode, OFlags, open, openat};

use crate::doubts;
use crate::entry::Text;

const READING: OFlags = OFlags::CLOEXEC.union(OFlags::NONBLOCK);

/// Whether the cluster has answered each look that any process of this `run` may have taken at this resolved file.
pub fn has_answered(file: &std::path::Path) -> bool {
    is_heard() && doubts::has_none(file)
}

/// Whether we hear this process and each under `pagefold run` that has led to it, since one may ask and its child open.
fn is_heard() -> bool {
    static IS_HEARD: OnceLock<bool> = OnceLock::new();
    // Not `get_or_init`, which a fork could leave waiting for ever.
    IS_HEARD.get().copied().unwrap_or_else(|| {
        let own = procfs::process::Process::myself().ok();
        let line = iter::successors(own, |child| {
            let parent = procfs::process::Process::new(child.stat().ok()?.ppid).ok()?;
            parent.environ().ok()?.contains_key(std::ffi::OsStr::new(Files::HOME)).then_some(parent)
        });
        let mut programs = line.filter_map(|process| File::open(format!("/proc/{}/exe", process.pid)).ok());
        let is_heard = !programs.any(|program| asks_kernel(&program));
        *IS_HEARD.get_or_init(|| is_heard)
    })
}

/// Call before starting the program at this path, which must be a C string or null. One that we can't hear may look
/// for a file and tell its parent. This allocates nothing, since it is called after `vfork`.
pub unsafe fn before_starting(path: Text) {
    // SAFETY: the caller's promise.
    let Some(path) = (unsafe { unless_harmless(path) }) else { return };
    if let Ok(program) = open(path, READING, Mode::empty()) {
        before_starting_file(&program.into());
    }
}

/// The same for a name that is to be looked up in `PATH`.
pub unsafe fn before_starting_named(name: Text) {
    // SAFETY: the caller's promise, and `getenv` gives a C string or null.
    unsafe {
        let Some(bare) = unless_harmless(name).filter(|it| !it.to_bytes().contains(&b'/')) else {
            return before_starting(name);
        };
        let folders = libc::getenv(c"PATH".as_ptr());
        let folders = if folders.is_null() { c"/bin:/usr/bin" } else { CStr::from_ptr(folders) };
        if let Some(program) = folders.to_bytes().split(|it| *it == b':').find_map(|it| open_in(it, bare)) {
            before_starting_file(&program);
        }
    }
}

/// The same for a program that is open.
pub fn before_starting_file(program: &File) {
    if asks_kernel(program) {
        doubts::raise_for_all();
    }
}

/// The C library's `ldconfig` is static and looks only for libraries. Python starts it to find one.
unsafe fn unless_harmless<'a>(path: Text) -> Option<&'a CStr> {
    // SAFETY: it is a C string, or null.
    let path = (!path.is_null()).then(|| unsafe { CStr::from_ptr(path) });
    path.filter(|it| it.to_bytes().rsplit(|it| *it == b'/').next() != Some(b"ldconfig"))
}

/// It takes much of the stack, so it is not to be part of its caller.
#[inline(never)]
fn open_in(folder: &[u8], name: &CStr) -> Option<File> {
    let mut text = [0; libc::PATH_MAX as usize];
    text[0] = b'.';
    text.get_mut(..folder.len())?.copy_from_slice(folder);
    let folder = open(CStr::from_bytes_until_nul(&text).ok()?, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    Some(openat(folder.ok()?, name, READING, Mode::empty()).ok()?.into())
}

fn asks_kernel(program: &File) -> bool {
    // SAFETY: the mapping is only read, and nobody shortens a program that is being run.
    let bytes = unsafe { Mmap::map(program) };
    bytes.is_ok_and(|it| is_static_or_go(&it).unwrap_or(false))
}

fn is_static_or_go(program: &[u8]) -> Result<bool, elf::ParseError> {
    let elf = ElfBytes::<AnyEndian>::minimal_parse(program)?;
    let is_static = !elf.segments().into_iter().flatten().any(|segment| segment.p_type == PT_INTERP);
    // Node asks through `syscall`, which we come before on x86-64 alone.
    let is_unheard_node = !cfg!(target_arch = "x86_64")
        && elf.dynamic_symbol_table()?.is_some_and(|(symbols, names)| {
            symbols.iter().any(|it| names.get(it.st_name as usize).is_ok_and(|name| name == "uv_fs_stat"))
        });
    Ok(is_static || is_unheard_node || elf.section_header_by_name(".go.buildinfo")?.is_some())
}
