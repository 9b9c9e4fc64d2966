//! Writers of two releases on the same databases, and the check of all that they were told.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tempfile::NamedTempFile;

use crate::{Release, Sql, connect};

const SCHEMA: &str = "
    CREATE TABLE ledger(number INTEGER PRIMARY KEY, token TEXT);
    CREATE TABLE notes(id INTEGER PRIMARY KEY, token TEXT);
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT, filler);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
    INSERT INTO accounts SELECT i, 0, zeroblob(200) FROM n";
/// How many of a database's past versions are read back.
const SNAPSHOTS: usize = 50;

/// A commit that was acknowledged. Its times are of a clock that all processes share.
#[derive(Clone)]
struct Acknowledged {
    database: String,
    token: String,
    number: i64,
    version: u64,
    began: u64,
    ended: u64,
}

/// One process, since a process can load only one release's extension.
struct Writers {
    child: Child,
    /// Its standard error.
    errors: NamedTempFile,
    listener: JoinHandle<()>,
    commits: Arc<Mutex<Vec<Acknowledged>>>,
}

impl Writers {
    fn start(release: &Release, name: &str, url: &str, databases: &[&str]) -> Self {
        let mut python = Command::new("/usr/bin/python3");
        python.args(["-c", include_str!("mixed_load.py")]).arg(&release.extension).arg(name).args(databases);
        let errors = NamedTempFile::with_prefix(format!("{name}-writers")).unwrap();
        python.stderr(errors.reopen().unwrap());
        let mut child =
            python.env("PAGEFOLD_URL", url).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (lines, commits) =
            (BufReader::new(child.stdout.take().unwrap()).lines(), Arc::<Mutex<Vec<_>>>::default());
        let heard = commits.clone();
        let listener = thread::spawn(move || {
            for line in lines {
                let (database, token, number, version, began, ended) =
                    serde_json::from_str(&line.unwrap()).unwrap();
                heard.lock().unwrap().push(Acknowledged { database, token, number, version, began, ended });
            }
        });
        Self { child, errors, listener, commits }
    }

    /// What the process has complained of, after the name of its file, which says whose it is.
    fn errors(&self) -> String {
        format!("{}: {}", self.errors.path().display(), fs::read_to_string(&self.errors).unwrap())
    }

    /// Waits until a transaction that began after all those so far has committed in every database.
    fn progress(&mut self, databases: usize) {
        let since = self.commits.lock().unwrap().iter().map(|commit| commit.ended).max().unwrap_or(0);
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            thread::sleep(Duration::from_millis(100));
            let commits = self.commits.lock().unwrap();
            let later = commits.iter().filter(|commit| commit.began > since);
            if later.map(|commit| &commit.database).collect::<BTreeSet<_>>().len() == databases {
                return;
            }
            assert!(self.child.try_wait().unwrap().is_none(), "a writer failed: {}", self.errors());
            assert!(Instant::now() < deadline, "commits did not go on: {}", self.errors());
        }
    }

    fn finish(mut self) -> Vec<Acknowledged> {
        // Waiting closes its standard input, which tells it to stop.
        assert!(self.child.wait().unwrap().success(), "a writer failed: {}", self.errors());
        self.listener.join().unwrap();
        self.commits.lock().unwrap().clone()
    }
}

/// An earlier release's extension and this one's, both writing to each of some databases.
pub struct MixedLoad {
    url: String,
    databases: Vec<String>,
    writers: [Writers; 2],
}

impl MixedLoad {
    /// Creates the databases, and returns once commits are being made.
    pub fn start(previous: &Release, url: &str, databases: &[&str]) -> Self {
        for database in databases {
            connect(&format!("file:{database}?vfs=pagefold&url={url}")).unwrap().run(SCHEMA);
        }
        let writers = [(previous, "old"), (&Release::current(), "new")]
            .map(|(release, name)| Writers::start(release, name, url, databases));
        let databases = databases.iter().map(ToString::to_string).collect();
        let mut load = Self { url: url.into(), databases, writers };
        load.progress();
        load
    }

    /// Waits until both releases have committed to every database again.
    pub fn progress(&mut self) {
        self.writers.iter_mut().for_each(|writers| writers.progress(self.databases.len()));
    }

    /// Stops the writers. Asserts that none saw an error but a busy one, that exactly the acknowledged commits were
    /// saved, that none missed a commit acknowledged before it began, and that the history is as they saw it.
    pub fn check(mut self) {
        self.progress();
        let mut commits = self.writers.map(Writers::finish).concat();
        commits.sort_by_key(|commit| (commit.database.clone(), commit.number));
        for commits in commits.chunk_by(|one, other| one.database == other.database) {
            check_order(commits);
            check_saved(&format!("file:{}?vfs=pagefold&url={}", commits[0].database, self.url), commits);
        }
        println!("{} commits were checked", commits.len());
    }
}

fn check_order(commits: &[Acknowledged]) {
    let mut latest_begin = 0;
    for commit in commits {
        assert!(
            commit.ended > latest_begin,
            "{} comes after a commit that began once it was over",
            commit.token
        );
        latest_begin = latest_begin.max(commit.began);
    }
}

fn check_saved(uri: &str, commits: &[Acknowledged]) {
    let db = connect(uri).unwrap();
    let mut query = db.prepare("SELECT number, token FROM ledger ORDER BY number").unwrap();
    let saved = query.query_map([], |row| <(i64, String)>::try_from(row)).unwrap().map(Result::unwrap);
    let acknowledged = commits.iter().map(|commit| (commit.number, commit.token.clone()));
    assert!(saved.eq(acknowledged), "saved and acknowledged commits differ");
    let early_notes = "SELECT count(*) FILTER (WHERE number < before)
        FROM (SELECT number, lag(number) OVER (ORDER BY id) AS before FROM notes JOIN ledger USING (token))";
    assert_eq!(db.number(early_notes), 0, "ids do not rise in the order of commits");
    db.check();
    for commit in commits.iter().step_by(commits.len().div_ceil(SNAPSHOTS)) {
        let past = connect(&format!("{uri}&version={}", commit.version)).unwrap();
        assert_eq!(past.text("SELECT token FROM ledger ORDER BY number DESC LIMIT 1"), commit.token);
        assert_eq!(past.number("SELECT sum(balance) FROM accounts"), 0);
    }
}
