//! A program whose time of day is wrong.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::{Pagefold, Release, output};

const SHIFT_CLOCK: &str = "
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    char seconds[32] = {0};
    if (clock == CLOCK_REALTIME && readlink(SHIFT, seconds, 31) > 0) now->tv_sec += atol(seconds);
    return failed;
}
int open64(const char *path, int flags, int mode) {
    if (strstr(path, \"/random/boot_id\") && !access(SHIFT \"-boot\", F_OK)) path = SHIFT \"-boot\";
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}";

/// A clock that can be set, and the `pagefold` program that goes by it.
pub struct WrongClock(TempDir);

impl WrongClock {
    /// One that is right, for now.
    pub fn right() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let library = folder.path().join("shift.so");
        let script = format!(
            "#!/bin/sh\nLD_PRELOAD={} exec {} \"$@\"\n",
            library.display(),
            crate::binary().display()
        );
        fs::write(folder.path().join("shift.c"), SHIFT_CLOCK).unwrap();
        fs::write(folder.path().join("script"), script).unwrap();
        let build =
            r#"cc -shared -fPIC -DSHIFT=\"$PWD/shift\" -o shift.so shift.c && install script pagefold"#;
        output(Command::new("sh").args(["-c", build]).current_dir(&folder));
        Self(folder)
    }

    /// Sets it, for programs that are running too.
    pub fn set_ahead_by(&self, seconds: i64) {
        let [next, shift] = ["next", "shift"].map(|name| self.0.path().join(name));
        std::os::unix::fs::symlink(seconds.to_string(), &next).unwrap();
        fs::rename(next, shift).unwrap();
    }

    /// Programs that start from now on are in another boot, and so can't measure the time since earlier ones ran.
    pub fn reboot(&self) {
        fs::write(self.0.path().join("shift-boot"), fs::read("/proc/sys/kernel/random/uuid").unwrap())
            .unwrap();
    }

    /// What gives any program this clock, in `LD_PRELOAD`.
    pub fn library(&self) -> PathBuf {
        self.0.path().join("shift.so")
    }

    /// The program.
    pub fn program(&self) -> PathBuf {
        self.0.path().join("pagefold")
    }

    /// Starts a server that goes by it, with more arguments.
    pub fn serve(&self, more: &[&str]) -> Pagefold {
        Pagefold::serve_release(&Release { binary: self.program(), ..Release::current() }, more)
    }
}
