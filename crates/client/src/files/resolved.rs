//! Following a path's links and `..`, as the kernel does, though the file need not exist.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};

/// Linux gives up after as many.
const MOST_LINKS: usize = 40;

/// Where a path leads, and how.
pub struct Resolved {
    /// It is absolute, and has no link and no `..`.
    pub path: PathBuf,
    /// Each link on the way, and what was left of the path after it.
    pub links: Vec<(PathBuf, PathBuf)>,
}

impl Resolved {
    /// Follows `path` from the working directory.
    pub fn new(path: &Path) -> Self {
        let mut rest = std::path::absolute(path).unwrap_or_else(|_| path.into());
        let (mut path, mut links) = (PathBuf::new(), Vec::new());
        loop {
            let mut parts = rest.components();
            match parts.next() {
                None => return Self { path, links },
                Some(Component::CurDir) => {}
                Some(Component::ParentDir) => _ = path.pop(),
                Some(part) => path.push(part),
            }
            rest = parts.as_path().into();
            // Not through the C library, which under `pagefold run` would ask the cluster for a missing file.
            let target =
                rustix::fs::readlink(&path, Vec::new()).map(|it| OsString::from_vec(it.into_bytes()));
            if let Some(target) = target.ok().filter(|_| links.len() < MOST_LINKS) {
                links.push((path.clone(), rest.clone()));
                path.pop();
                rest = Path::new(&target).join(rest);
            }
        }
    }

    /// The entry that `unlink` or `rename` would act on. They follow no link at the end of a path.
    pub fn entry(path: &Path) -> PathBuf {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        match (path.parent(), path.file_name()) {
            (Some(folder), Some(name)) => Self::new(folder).path.join(name),
            _ => Self::new(&path).path,
        }
    }

    /// The paths by way of each link, from the last link to the first.
    pub(super) fn spellings(&self) -> impl Iterator<Item = PathBuf> {
        let is_plain = |rest: &Path| rest.components().all(|part| part != Component::ParentDir);
        let plain = self.links.iter().rev().filter(move |(_, rest)| is_plain(rest));
        plain.map(|(link, rest)| link.components().chain(rest.components()).collect())
    }
}
