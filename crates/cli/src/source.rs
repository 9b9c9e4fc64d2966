//! A user's SQLite file, made ready to import without changing it or anything beside it.

use std::env;
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use nix::libc;
use pagefold_client::Resolved;
use pagefold_client::note::{is_barred, owner_of_journal, with_suffix};
use pagefold_format::Shape;
use pagefold_format::header::{self, Header};
use rusqlite::{Connection, OpenFlags};
use rustix::fs::{FlockOperation, flock};
use rustix::process::geteuid;
use tempfile::TempDir;

use crate::soundness::{self, DAMAGED, Doubt};

/// Files in which SQLite keeps a part of the truth about the file that they are named after.
pub const SIDE_FILES: [&str; 2] = ["-wal", "-journal"];
/// Those, and one that holds nothing of the database.
pub const ALL_SIDE_FILES: [&str; 3] = ["-wal", "-journal", "-shm"];

/// A checked database in one file, with no log and no journal.
pub struct Source {
    /// The user's file, or a private copy if it needed work.
    pub path: PathBuf,
    pub shape: Shape,
    pub doubts: Vec<Doubt>,
    /// The user's file, by its resolved path.
    pub original: PathBuf,
    seen: Vec<Option<Stamp>>,
    scratch: Option<Scratch>,
    /// The private copy, once it has no name.
    unlinked: Option<File>,
}

impl Source {
    pub fn prepare(file: &Path) -> anyhow::Result<Self> {
        // SQLite looks for side files beside a link's target.
        let original = resolve(file)?;
        ensure!(original.is_file(), "it is not a file");
        let seen = fingerprint(&original)?;
        let start = start_of(&original)?;
        if start.is_empty() && seen[1..].iter().all(Option::is_none) {
            return Self::empty(original, seen);
        }
        let header = Header::parse(&start)
            .context("it is not a SQLite database; if it is SQL text, load it into one with sqlite3 first")?;

        // The versions of the format to write and to read: both 1 with a journal, and both 2 with a log.
        ensure!(matches!(start[18..20], [1, 1] | [2, 2]), "{DAMAGED}: its header names an unknown format");

        // SQLite would take a folder for a log, whatever its length.
        let has_side_files = seen[1..].iter().flatten().any(|&(length, ..)| length > 0)
            || SIDE_FILES.iter().any(|suffix| with_suffix(&original, suffix).is_dir());
        Scratch::remove_abandoned();
        let scratch = (header.wal || has_side_files).then(Scratch::new).transpose()?;
        let path = scratch.as_ref().map_or_else(|| original.clone(), Scratch::file);
        let mut source = Self {
            path,
            shape: Shape::default(),
            doubts: Vec::new(),
            original,
            seen,
            scratch,
            unlinked: None,
        };
        let checked = source.settle().and_then(|()| check(&source.path));
        // A file that is being written to may look damaged, and this is the better explanation.
        source.ensure_unchanged()?;
        (source.shape, source.doubts) = checked?;
        Ok(source)
    }

    /// SQLite takes a file of no bytes for a database without tables. Ours gets the first page that it would write.
    fn empty(original: PathBuf, seen: Vec<Option<Stamp>>) -> anyhow::Result<Self> {
        let scratch = Scratch::new()?;
        let path = scratch.folder.path().join("copy");
        Connection::open(&path)?.execute_batch("PRAGMA user_version = 0")?;
        let (shape, doubts) = check(&path)?;
        Ok(Self { path, shape, doubts, original, seen, scratch: Some(scratch), unlinked: None })
    }

    /// We take no locks, since even a reader of a write-ahead log writes beside it. We look instead.
    pub fn ensure_unchanged(&self) -> anyhow::Result<()> {
        ensure!(
            fingerprint(&self.original)? == self.seen,
            "it changed while it was being read; stop its writers, or import a copy made by `VACUUM INTO`"
        );
        Ok(())
    }

    /// Takes the private copy's name away, so that an interruption leaves nothing behind. Only [`Self::open`] reaches it then.
    pub fn unlink_copy(&mut self) -> anyhow::Result<()> {
        if let Some(_folder) = self.scratch.take() {
            self.unlinked = Some(File::open(&self.path)?);
        }
        Ok(())
    }

    /// The file that has the pages.
    pub fn open(&self) -> anyhow::Result<File> {
        match (&self.unlinked, &self.scratch) {
            (Some(copy), _) => Ok(copy.try_clone()?),
            (_, Some(_)) => Ok(File::open(&self.path)?),
            _ => open(&self.original, File::options().read(true)),
        }
    }

    /// The tables that have a hidden rowid beside their PRIMARY KEY.
    pub fn tables_with_other_keys(&self) -> rusqlite::Result<Vec<String>> {
        let db = Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let mut query = db.prepare(
            "SELECT t.name FROM pragma_table_list t, pragma_index_list(t.name) i
             WHERE t.type = 'table' AND NOT t.wr AND i.origin = 'pk' ORDER BY 1",
        )?;
        query.query_map([], |row| row.get(0))?.collect()
    }

    /// A table with rowids that refers to another. Transactions tend to add a varying number of rows to such a one.
    pub fn table_of_children(&self) -> rusqlite::Result<String> {
        Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_ONLY)?.query_row(
            "SELECT t.name FROM pragma_table_list t, pragma_foreign_key_list(t.name)
             WHERE t.type = 'table' AND NOT t.wr ORDER BY 1",
            [],
            |row| row.get(0),
        )
    }

    /// Lets SQLite replay the log or the journal in the private copy.
    fn settle(&self) -> anyhow::Result<()> {
        if self.path == self.original {
            return Ok(());
        }
        for suffix in [""].into_iter().chain(SIDE_FILES) {
            let from = with_suffix(&self.original, suffix);
            if is_present(&from)? {
                let mut from = open(&from, File::options().read(true))?;
                io::copy(&mut from, &mut File::create(with_suffix(&self.path, suffix))?)
                    .context("cannot make a working copy; set TMPDIR to a folder with room for it")?;
            }
        }
        let db = Connection::open(&self.path)?;
        db.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = DELETE").context(DAMAGED)?;
        Ok(())
    }
}

/// Checks the file, and returns the database's shape and the doubts about it.
fn check(path: &Path) -> anyhow::Result<(Shape, Vec<Doubt>)> {
    let doubts = soundness::check(path)?;
    let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let header = Header::parse(&start_of(path)?).context(DAMAGED)?;
    let shape = Shape {
        page_size: header.page_size,
        // The header's own count is stale if a SQLite before 3.7 wrote last, and SQLite knows when that is.
        page_count: db.query_row("PRAGMA page_count", [], |row| row.get(0))?,
        free_count: header.free_count,
        first_free: header.first_trunk,
    };
    ensure!(fs::metadata(path)?.len() >= shape.file_size(), "{DAMAGED}: its last page is cut short");
    Ok((shape, doubts))
}

/// Whether the file begins as a SQLite database does.
pub fn has_header(path: &Path) -> io::Result<bool> {
    Ok(start_of(path)?.starts_with(b"SQLite format 3\0"))
}

/// A file's header, or as much of one as it has.
pub fn start_of(path: &Path) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(path)?.take(header::LENGTH as u64).read_to_end(&mut start)?;
    Ok(start)
}

/// A private folder for the working copy. It is locked for as long as its import lives.
pub struct Scratch {
    folder: TempDir,
    _lock: File,
    _cleaner: Option<Cleaner>,
}

/// A process that removes a folder once this one has died, in whatever way. SQLite can't open a file that has no name.
struct Cleaner(Child);

impl Cleaner {
    fn of(folder: &Path) -> io::Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", r#"trap '' HUP INT TERM; read -r line; command -p rm -rf -- "$0""#]).arg(folder);
        // In a group of its own, which the terminal's signals don't reach.
        shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.spawn().map(Self)
    }
}

impl Drop for Cleaner {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Scratch {
    const PREFIX: &str = "pagefold-import-";

    pub fn new() -> io::Result<Self> {
        let folder = tempfile::Builder::new()
            .prefix(Self::PREFIX)
            .permissions(Permissions::from_mode(0o700))
            .tempdir()?;
        let lock = File::open(folder.path())?;
        // Where that can't be done, nobody else can lock it to remove it either.
        _ = flock(&lock, FlockOperation::LockExclusive);
        Ok(Self { _cleaner: Cleaner::of(folder.path()).ok(), folder, _lock: lock })
    }

    pub fn file(&self) -> PathBuf {
        self.folder.path().join("copy")
    }

    /// Removes the copies that this user's commands have left when their cleaners died too, as in a power cut.
    pub fn remove_abandoned() {
        let entries = fs::read_dir(env::temp_dir()).into_iter().flatten().flatten();
        for entry in
            entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(Self::PREFIX.as_bytes()))
        {
            _ = Self::remove_if_abandoned(&entry.path());
        }
    }

    fn remove_if_abandoned(path: &Path) -> io::Result<()> {
        let folder =
            File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)?;
        // One that has no copy may have yet to be locked.
        if folder.metadata()?.uid() == geteuid().as_raw() && path.join("copy").exists() {
            flock(&folder, FlockOperation::NonBlockingLockExclusive)?;
            fs::remove_dir_all(path)?;
        }
        Ok(())
    }
}

/// A file's length, inode and time of change.
type Stamp = (u64, u64, SystemTime);

/// The stamps of a database and of each side file.
fn fingerprint(path: &Path) -> anyhow::Result<Vec<Option<Stamp>>> {
    let stamp = |suffix| {
        let Some(metadata) = examine(&with_suffix(path, suffix))? else { return Ok(None) };
        Ok(Some((metadata.len(), metadata.ino(), metadata.modified()?)))
    };
    [""].into_iter().chain(SIDE_FILES).map(stamp).collect()
}

/// A file's metadata, unless there is known to be no such file.
pub fn examine(path: &Path) -> anyhow::Result<Option<fs::Metadata>> {
    ensure!(
        !pagefold_sqlite::is_in_doubt(path),
        "the file's last transaction is in doubt; run `pagefold settle {}` first",
        path.display()
    );
    match fs::metadata(path) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename) => {
            Ok(None)
        }
        found => found.map(Some).with_context(|| format!("cannot examine {}", path.display())),
    }
}

pub fn has_content(path: &Path) -> anyhow::Result<bool> {
    Ok(examine(path)?.is_some_and(|metadata| metadata.len() > 0))
}

/// Where a path leads. An application may be able to write the folder, and must not borrow the operator's rights with a link.
pub fn resolve(file: &Path) -> anyhow::Result<PathBuf> {
    let (trusted, resolved) = ([0, geteuid().as_raw(), file.metadata()?.uid()], Resolved::new(file));
    for (link, _) in &resolved.links {
        ensure!(
            trusted.contains(&link.symlink_metadata()?.uid()),
            "{} is a link that belongs neither to you nor to the file's owner; if it is meant, give the path that it leads to",
            link.display()
        );
    }
    Ok(resolved.path)
}

/// Opens a regular file by a resolved path, and refuses it if a link has been put anywhere on the way.
pub fn open(path: &Path, options: &mut OpenOptions) -> anyhow::Result<File> {
    let not_plain = || format!("{} is a link, or no regular file", path.display());
    ensure!(path.symlink_metadata()?.is_file(), not_plain());
    // A pipe would keep us waiting.
    let file = options.custom_flags(libc::O_NONBLOCK).open(path)?;
    let opened = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
    ensure!(opened.ok().is_none_or(|opened| opened == path) && file.metadata()?.is_file(), not_plain());
    Ok(file)
}

/// Whether a database has this part. The folder or link that `pagefold run` puts in its place is none.
pub fn is_present(part: &Path) -> anyhow::Result<bool> {
    Ok(examine(part)?.is_some_and(|it| !it.is_dir())
        && !owner_of_journal(part).is_some_and(|it| is_barred(it) && part == with_suffix(it, "-journal")))
}

/// A hash of those files that exist, of the ones that have these suffixes to a resolved path.
pub fn hash(path: &Path, suffixes: &[&str]) -> anyhow::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    for part in suffixes.iter().map(|suffix| with_suffix(path, suffix)) {
        if is_present(&part)? {
            hasher.update_reader(open(&part, File::options().read(true))?)?;
        }
    }
    Ok(hasher.finalize())
}

#[test]
fn no_other_user_can_read_the_working_copy() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("file");
    Connection::open(&file).unwrap().execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE t(a)").unwrap();
    let source = Source::prepare(&file).unwrap();
    assert_eq!(source.path.parent().unwrap().metadata().unwrap().mode() & 0o077, 0);
}
