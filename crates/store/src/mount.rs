//! Which directory a folder's path leads to. A mount can go and return between any two calls.
//!
//! So two looks by path prove nothing of what lies between them. A change or a look that must be sure goes by a [`Root`], which
//! is one directory for as long as it is open. [`Mount::changes`] then tells whether several of them had the same.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use tokio::task::spawn_blocking;

use crate::pack::PackError;

/// A change that has missed its directory so often in a row fails.
const TRIES: usize = 3;

#[derive(Debug)]
pub(crate) struct Mount {
    path: PathBuf,
    seen: Mutex<Seen>,
}

#[derive(Debug, Default)]
struct Seen {
    /// The device and inode of the last root that was opened, if there was one.
    identity: Option<(u64, u64)>,
    changes: u64,
}

/// The directory to which the path led at one moment, if it led to any.
pub(crate) struct Root(Option<OwnedFd>);

impl Root {
    fn has(&self, name: &str) -> io::Result<bool> {
        match self.0.as_ref().map(|root| rustix::fs::statat(root, name, AtFlags::empty())) {
            None | Some(Err(Errno::NOENT | Errno::NOTDIR)) => Ok(false),
            Some(found) => Ok(found.map(|_| true)?),
        }
    }

    /// A path that leads there for as long as this lives.
    pub fn path(&self) -> io::Result<PathBuf> {
        let root = self.0.as_ref().ok_or(ErrorKind::NotFound)?;
        let path = PathBuf::from(format!("/proc/self/fd/{}", root.as_raw_fd()));
        if path.is_dir() { Ok(path) } else { Err(io::Error::other("/proc is not mounted")) }
    }
}

impl Mount {
    pub fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self { path, seen: Mutex::default() })
    }

    /// How often a root has been another directory than the one that was opened before it.
    pub fn changes(&self) -> u64 {
        self.seen.lock().changes
    }

    /// It may wait for the file system.
    pub fn open(&self) -> io::Result<Root> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let root = match rustix::fs::open(&self.path, flags, Mode::empty()) {
            Err(Errno::NOENT | Errno::NOTDIR) => None,
            opened => Some(opened?),
        };
        let identity = root.as_ref().map(rustix::fs::fstat).transpose()?.map(|it| (it.st_dev, it.st_ino));
        let mut seen = self.seen.lock();
        *seen = Seen { identity, changes: seen.changes + u64::from(seen.identity != identity) };
        Ok(Root(root))
    }

    pub async fn has(self: &Arc<Self>, name: &str) -> io::Result<bool> {
        let (mount, name) = (self.clone(), name.to_owned());
        spawn_blocking(move || mount.open()?.has(&name)).await?
    }

    /// Puts or deletes an object by its path, until a root shows that it `is_there` or is not.
    pub async fn change<F: Future<Output = Result<(), PackError>>>(
        self: &Arc<Self>,
        name: &str,
        is_there: bool,
        change: impl Fn() -> F,
    ) -> Result<(), PackError> {
        let failed =
            |why: &dyn std::fmt::Display| PackError::Unavailable(format!("cannot change {name}: {why}"));
        for _ in 0..TRIES {
            change().await?;
            if self.has(name).await.map_err(|error| failed(&error))? == is_there {
                return Ok(());
            }
        }
        Err(failed(&format_args!("{} keeps leading elsewhere; check its mount", self.path.display())))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use crate::{Objects, PackStore, in_one_mount};

    /// Makes a call between two looks at a mark. The first time, the mount is away for just that call.
    async fn unmounted_between_looks<T>(call: impl AsyncFn(&Objects) -> T) -> (T, Vec<String>) {
        let folder = tempfile::tempdir().unwrap();
        let [path, real, bare] = ["packs", "real", "bare"].map(|name| folder.path().join(name));
        let (store, is_first) = (Objects::folder(&path).unwrap(), AtomicBool::new(true));
        for name in ["mark", "shop/old"] {
            store.put(name, name.into()).await.unwrap();
        }
        let calls = || async {
            assert!(store.has("mark").await?);
            let is_away = is_first.swap(false, Relaxed);
            if is_away {
                fs::rename(&path, &real).and_then(|()| fs::create_dir(&path)).unwrap();
            }
            let outcome = call(&store).await;
            if is_away {
                fs::rename(&path, &bare).and_then(|()| fs::rename(&real, &path)).unwrap();
            }
            assert!(store.has("mark").await?);
            Ok(outcome)
        };
        let outcome = in_one_mount(&store, calls).await.unwrap();
        (outcome, store.list("shop").await.unwrap().into_iter().map(|it| it.name).collect())
    }

    #[tokio::test]
    async fn a_call_that_has_met_the_bare_mount_point_is_repeated() {
        let put = async |store: &Objects| store.put("shop/new", "new".into()).await.unwrap();
        assert_eq!(unmounted_between_looks(put).await.1, ["shop/new", "shop/old"]);
        let delete = async |store: &Objects| store.delete("shop/old").await.unwrap();
        assert!(unmounted_between_looks(delete).await.1.is_empty());
        let list = async |store: &Objects| store.list_own("shop").await.unwrap().len();
        assert_eq!(unmounted_between_looks(list).await.0, 1);
    }
}
