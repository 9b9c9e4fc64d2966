//! A user's SQLite file, made ready to import without changing it or anything beside it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use pagefold_format::Shape;
use pagefold_format::header::{self, Header};
use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;

/// Files in which SQLite keeps a part of the truth about the file that they are named after.
pub const SIDE_FILES: [&str; 2] = ["-wal", "-journal"];
/// Those, and one that holds nothing of the database.
pub const ALL_SIDE_FILES: [&str; 3] = ["-wal", "-journal", "-shm"];

/// A checked database in one file, with no log, no journal and no pointer maps.
pub struct Source {
    /// The user's file, or a private copy if it needed work.
    pub path: PathBuf,
    pub shape: Shape,
    original: PathBuf,
    seen: Vec<Option<(u64, SystemTime)>>,
    _scratch: Option<TempDir>,
}

impl Source {
    pub fn prepare(file: &Path) -> anyhow::Result<Self> {
        // SQLite looks for side files beside a link's target.
        let original = file.canonicalize()?;
        ensure!(original.is_file(), "it is not a file");
        let seen = fingerprint(&original);
        let start = start_of(&original)?;
        let header = Header::parse(&start)
            .context("it is not a SQLite database; if it is SQL text, load it into one with sqlite3 first")?;

        // The versions of the format to write and to read: both 1 with a journal, and both 2 with a log.
        ensure!(matches!(start[18..20], [1, 1] | [2, 2]), "{DAMAGED}: its header names an unknown format");

        let has_side_files = seen[1..].iter().flatten().any(|&(length, _)| length > 0);
        let scratch = (header.wal || header.auto_vacuum || has_side_files).then(TempDir::new).transpose()?;
        let path = scratch.as_ref().map_or_else(|| original.clone(), |folder| folder.path().join("copy"));
        let mut source = Self { path, shape: Shape::default(), original, seen, _scratch: scratch };
        let checked = source.settle().and_then(|()| check(&source.path));
        // A file that is being written to may look damaged, and this is the better explanation.
        source.ensure_unchanged()?;
        source.shape = checked?;
        Ok(source)
    }

    /// We take no locks, since even a reader of a write-ahead log writes beside it. We look instead.
    pub fn ensure_unchanged(&self) -> anyhow::Result<()> {
        ensure!(
            fingerprint(&self.original) == self.seen,
            "it changed while it was being read; stop its writers, or import a copy made by `VACUUM INTO`"
        );
        Ok(())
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

    /// Lets SQLite replay the log or the journal, and drop the pointer maps, in the private copy.
    fn settle(&self) -> anyhow::Result<()> {
        if self.path == self.original {
            return Ok(());
        }
        for suffix in [""].into_iter().chain(SIDE_FILES) {
            let from = with_suffix(&self.original, suffix);
            if from.exists() {
                io::copy(&mut File::open(from)?, &mut File::create(with_suffix(&self.path, suffix))?)
                    .context("cannot make a working copy; set TMPDIR to a folder with room for it")?;
            }
        }
        let db = Connection::open(&self.path)?;
        db.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = DELETE").context(DAMAGED)?;
        if db.query_row("PRAGMA auto_vacuum", [], |row| row.get::<_, bool>(0))? {
            // VACUUM could paper over damage, so look first.
            check(&self.path)?;
            db.execute_batch("PRAGMA auto_vacuum = NONE; VACUUM")
                .context("cannot turn auto_vacuum off; run `PRAGMA auto_vacuum = NONE; VACUUM` on a copy")?;
        }
        Ok(())
    }
}

const DAMAGED: &str = "it is damaged; restore it from a backup, or try sqlite3's .recover";

/// Checks the file's structure, and returns the database's shape.
fn check(path: &Path) -> anyhow::Result<Shape> {
    let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    db.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    let verdict = |pragma| db.query_row(pragma, [], |row| row.get::<_, String>(0));
    let verdict = match verdict("PRAGMA integrity_check(1)") {
        // Comparing indexes with their tables takes the application's own functions and collations.
        Err(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::Unknown) => {
            stand_in_for_collations(&db)?;
            verdict("PRAGMA quick_check(1)")
        }
        verdict => verdict,
    };
    let verdict = verdict.context(DAMAGED)?;
    ensure!(verdict == "ok", "{DAMAGED}: {}", verdict.replace('\n', " "));
    let header = Header::parse(&start_of(path)?).context(DAMAGED)?;
    let shape = Shape {
        page_size: header.page_size,
        // The header's own count is stale if a SQLite before 3.7 wrote last, and SQLite knows when that is.
        page_count: db.query_row("PRAGMA page_count", [], |row| row.get(0))?,
        free_count: header.free_count,
        first_free: header.first_trunk,
    };
    ensure!(fs::metadata(path)?.len() >= shape.file_size(), "{DAMAGED}: its last page is cut short");
    Ok(shape)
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

/// `quick_check` opens every index, which takes a collation of the right name, but compares no keys.
fn stand_in_for_collations(db: &Connection) -> rusqlite::Result<()> {
    db.collation_needed(|db, name| db.create_collation(name, |a: &str, b: &str| a.cmp(b)))
}

/// The length and the time of change of a database and of each side file.
fn fingerprint(path: &Path) -> Vec<Option<(u64, SystemTime)>> {
    let stamp = |suffix| {
        let metadata = fs::metadata(with_suffix(path, suffix)).ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
    };
    [""].into_iter().chain(SIDE_FILES).map(stamp).collect()
}

pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
