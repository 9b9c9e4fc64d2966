//! Whether this program's questions about files come to us. One in Go, or one that is linked statically, asks the kernel itself.

use std::fs::File;
use std::iter;
use std::sync::OnceLock;

use elf::ElfStream;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use pagefold_client::Files;

/// Whether we hear this process and each under `pagefold run` that has led to it, since one may ask and its child open.
pub fn is_heard() -> bool {
    static IS_HEARD: OnceLock<bool> = OnceLock::new();
    // Not `get_or_init`, which a fork could leave waiting for ever.
    IS_HEARD.get().copied().unwrap_or_else(|| {
        let own = procfs::process::Process::myself().ok();
        let line = iter::successors(own, |child| {
            let parent = procfs::process::Process::new(child.stat().ok()?.ppid).ok()?;
            parent.environ().ok()?.contains_key(std::ffi::OsStr::new(Files::HOME)).then_some(parent)
        });
        let mut programs = line.filter_map(|process| File::open(format!("/proc/{}/exe", process.pid)).ok());
        let is_heard = !programs.any(|program| asks_kernel(program).unwrap_or(false));
        *IS_HEARD.get_or_init(|| is_heard)
    })
}

fn asks_kernel(program: File) -> Result<bool, elf::ParseError> {
    let mut elf = ElfStream::<AnyEndian, _>::open_stream(program)?;
    let is_static = !elf.segments().iter().any(|segment| segment.p_type == PT_INTERP);
    // Node asks through `syscall`, which we come before on x86-64 alone.
    let is_unheard_node = !cfg!(target_arch = "x86_64")
        && elf.dynamic_symbol_table()?.is_some_and(|(symbols, names)| {
            symbols.iter().any(|it| names.get(it.st_name as usize).is_ok_and(|name| name == "uv_fs_stat"))
        });
    Ok(is_static || is_unheard_node || elf.section_header_by_name(".go.buildinfo")?.is_some())
}
