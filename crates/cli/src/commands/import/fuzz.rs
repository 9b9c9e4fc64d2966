//! Damaged files for `import`, against a server in this process, since a process for each file is too slow
//! for millions. `FUZZ_SCALE=100` makes a run a hundred times as long, and `FUZZ_SEED` makes it another.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use fastrand::Rng;
use indicatif::ProgressBar;
use pagefold_client::note::with_suffix;
use pagefold_client::{Client, Settings};
use pagefold_server::{CommitStores, Config, Options, Security, Server};
use pagefold_store::{Memory, Objects};
use rusqlite::{Connection, OpenFlags};
use tempfile::TempDir;

use crate::source::Source;

/// How many files one server is given. It keeps them all in memory.
const ROUND: usize = 2000;
const PAGE: usize = 512;
/// An interior page, an overflow chain, an index and a free list, in a dozen pages.
const CONTENT: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); CREATE INDEX i ON t(a);
    CREATE TABLE w(k PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO w VALUES (1, 2);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 24)
    INSERT INTO t SELECT i, i * 7919 % 1000, printf('%.*c', iif(i % 12, 30, 1100), 'x') FROM n;
    DELETE FROM t WHERE id = 12";

/// A database's file, and then any file beside it, each with its suffix.
type Sample = Vec<(&'static str, Vec<u8>)>;

fn sample(before: &str, after: &str, suffixes: &[&'static str]) -> Sample {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("sample");
    let db = Connection::open(&path).unwrap();
    db.execute_batch(&format!("PRAGMA page_size = {PAGE}; {before}; {CONTENT}; {after}")).unwrap();
    suffixes.iter().map(|suffix| (*suffix, fs::read(with_suffix(&path, suffix)).unwrap())).collect()
}

/// Changes a few bytes, most often where headers are, or now and then the length.
fn damage(rng: &mut Rng, bytes: &mut Vec<u8>) {
    if rng.u8(..32) == 0 {
        return bytes.resize(rng.usize(..bytes.len() + PAGE), 0);
    }
    for _ in 0..rng.usize(1..6) {
        let page = rng.usize(..bytes.len() / PAGE) * PAGE;
        let places = [rng.usize(..120), page + rng.usize(..24), page + rng.usize(..PAGE), rng.usize(..PAGE)];
        let byte = &mut bytes[rng.choice(places).unwrap()];
        let values = [0, 1, 0x7f, 0x80, 0xff, byte.wrapping_add(1), *byte ^ 1 << rng.u8(..8), rng.u8(..)];
        *byte = rng.choice(values).unwrap();
    }
}

fn config() -> Config {
    Config {
        listen: ([127, 0, 0, 1], 0).into(),
        advertise: None,
        supervisor: None,
        packs_are_given: false,
        home: 0,
        places: Default::default(),
        commits: CommitStores::Given(vec![Arc::new(Memory::default())]),
        packs: Arc::new(Objects::memory()),
        options: Options::default(),
        turn_lease: Duration::from_millis(50),
        forces_rows: false,
        schedules_at_random: false,
        security: Security::default(),
    }
}

/// What SQLite makes of a database.
fn opinion(path: impl AsRef<Path>) -> Option<(String, i64)> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let db = Connection::open_with_flags(path, flags).unwrap();
    let verdict = db.query_row("PRAGMA quick_check", [], |row| row.get(0)).ok()?;
    Some((verdict, db.query_row("PRAGMA page_count", [], |row| row.get(0)).ok()?))
}

/// Imports a file. If it is accepted, SQLite must make the same of the database as of the file.
fn import(file: &Path, url: &str, client: &Client, name: &str) -> anyhow::Result<()> {
    let source = Source::prepare(file)?;
    super::copy(&source, client.clone(), &name.parse()?, None, &ProgressBar::hidden())?;
    assert_eq!(opinion(format!("file:{name}?vfs=pagefold&url={url}")), opinion(&source.path), "{name}");
    Ok(())
}

#[test]
fn a_damaged_file_is_refused_or_arrives_as_it_was() {
    let setting = |name| env::var(name).map_or(1, |text| text.parse::<u64>().unwrap());
    let plain = sample("", "", &[""]);
    let unfinished = "PRAGMA cache_spill = 1; PRAGMA cache_size = 1; BEGIN; UPDATE t SET b = zeroblob(900)";
    // These go through a working copy, which takes ten times as long.
    let unsettled = [
        sample("PRAGMA auto_vacuum = FULL", "", &[""]),
        sample("PRAGMA journal_mode = WAL", "", &["", "-wal"]),
        sample("", unfinished, &["", "-journal"]),
    ];
    pagefold_sqlite::register().unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (mut rng, mut accepted) = (Rng::with_seed(setting("FUZZ_SEED")), 0);
    for round in 0..setting("FUZZ_SCALE") {
        let (server, folder) = (runtime.block_on(Server::start(config())).unwrap(), TempDir::new().unwrap());
        let url = format!("pagefold://{}", server.address());
        // It shares no cache with SQLite's, so what SQLite reads comes from the server.
        let client = Client::new(Settings { cache_bytes: 0, ..Settings::new(&url) }).unwrap();
        for number in 0..ROUND {
            let mut files = unsettled.get(rng.usize(..48)).unwrap_or(&plain).clone();
            let victim = rng.usize(..files.len());
            damage(&mut rng, &mut files[victim].1);
            let name = format!("{round}-{number}");
            let file = folder.path().join(&name);
            files.iter().for_each(|(suffix, bytes)| fs::write(with_suffix(&file, suffix), bytes).unwrap());
            match import(&file, &url, &client, &name) {
                Ok(()) => accepted += 1,
                Err(error) => assert!(!error.is::<pagefold_client::Error>(), "{name}: {error:#}"),
            }
        }
    }
    println!("{} files, of which {accepted} were accepted", setting("FUZZ_SCALE") * ROUND as u64);
    assert!(accepted > 0);
}
