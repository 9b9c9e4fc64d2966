//! Finding the library that `pagefold run` preloads. The extension lies beside it.

use std::env;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

const PRELOAD: &str = "libpagefold_preload.so";

/// Where a package installs the libraries, from the command's folder. A build has them in that folder itself.
const INSTALLED: &str = "../lib/pagefold";

/// See `build.rs`.
#[cfg(carries_libraries)]
static CARRIED: &[(&str, &[u8])] = &[
    (PRELOAD, include_bytes!(concat!(env!("LIBRARIES"), "/libpagefold_preload.so"))),
    ("libpagefold.so", include_bytes!(concat!(env!("LIBRARIES"), "/libpagefold.so"))),
];
#[cfg(not(carries_libraries))]
static CARRIED: &[(&str, &[u8])] = &[];

/// A path for `LD_PRELOAD`.
pub fn library() -> anyhow::Result<PathBuf> {
    let command = env::current_exe()?;
    let installed = command.with_file_name(INSTALLED);
    let folders = match CARRIED {
        [] => vec![command.with_file_name("."), installed],
        files => vec![unpack(files, &installed).with_context(|| {
            format!("cannot put the libraries in {}; run this once as its owner", installed.display())
        })?],
    };
    let found = folders.iter().find_map(|folder| folder.join(PRELOAD).canonicalize().ok());
    let path = found
        .with_context(|| format!("{PRELOAD} is not beside {}; `cargo build` makes it", command.display()))?;
    // The dynamic linker would only warn, and the program would write a local file.
    ensure!(
        !path.to_string_lossy().contains([' ', ':']),
        "LD_PRELOAD cannot name {}; move it to a path with no space or colon",
        path.display()
    );
    Ok(path)
}

/// Gives the files a folder that is named for their contents, since programs may still run on an earlier build's.
fn unpack(files: &[(&str, &[u8])], parent: &Path) -> std::io::Result<PathBuf> {
    let mut hasher = blake3::Hasher::new();
    files.iter().for_each(|(_, bytes)| _ = hasher.update(bytes));
    let folder = parent.join(&hasher.finalize().to_hex()[..16]);
    if folder.is_dir() {
        return Ok(folder);
    }
    fs::create_dir_all(parent)?;
    let draft = tempfile::Builder::new().permissions(Permissions::from_mode(0o755)).tempdir_in(parent)?;
    for (name, bytes) in files {
        let path = draft.path().join(name);
        fs::write(&path, bytes)?;
        fs::File::open(path)?.sync_all()?;
    }
    match fs::rename(draft.path(), &folder) {
        // Otherwise another process has done the same.
        Err(error) if !folder.is_dir() => Err(error),
        _ => Ok(folder),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_build_unpacks_its_own_files_once_however_many_start_together() {
        let parent = tempfile::tempdir().unwrap();
        let unpacked = |bytes: &[u8]| unpack(&[(PRELOAD, bytes)], parent.path()).unwrap().join(PRELOAD);
        let old = unpacked(b"old");
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| assert_eq!(fs::read(unpacked(b"new")).unwrap(), b"new"));
            }
        });
        assert_eq!(fs::read(old).unwrap(), b"old");
        assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 2);
    }
}
