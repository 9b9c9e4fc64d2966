//! Random input for a running server and for `import`. `FUZZ_SCALE=100` makes a run a hundred times as
//! long, and `FUZZ_SEED` makes it another.

mod rows;

use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, thread};

use fastrand::Rng;
use pagefold_format::row::Chain;
use pagefold_format::search::Datum;
use pagefold_format::{
    CommitId, DatabaseId, Delta, Epoch, Label, Page, PageNo, PageSet, PageSize, Timestamp, Version,
};
use pagefold_protocol::admin::{Cluster, Manage};
use pagefold_protocol::audit::{Inquiry, Trace};
use pagefold_protocol::transaction::{
    self, AdvisoryLock, Batch, Commit, Footprint, Route, Snapshot, Want, WriterHints,
};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, frame};
use pagefold_tests::*;
use rusqlite::Connection;

use crate::guarded::{Guarded, attempt};
use crate::raw::Raw;

const THREADS: u64 = 6;
/// Interior pages, overflow chains, an index and a free list, in a few small pages.
const SAMPLE: &str = "PRAGMA page_size = 512; BEGIN; CREATE TABLE t(id INTEGER PRIMARY KEY, a, b);
    CREATE INDEX by_a ON t(a); CREATE TABLE w(k PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO w VALUES (1, 2);
    CREATE TABLE s(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO s DEFAULT VALUES;
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 120)
    INSERT INTO t SELECT i, i * 7919 % 1000, printf('%.*c', i * i % 700, 'x') FROM n;
    DELETE FROM t WHERE id BETWEEN 40 AND 60; COMMIT";

fn setting(name: &str) -> u64 {
    env::var(name).map_or(1, |text| text.parse().unwrap())
}

/// Runs `work` on each thread, with random numbers of its own.
fn on_threads(work: impl Fn(u64, Rng) + Sync) {
    let work = &work;
    thread::scope(|scope| {
        for number in 0..THREADS {
            scope.spawn(move || work(number, Rng::with_seed(setting("FUZZ_SEED") * THREADS + number)));
        }
    });
}

/// Changes a few bytes, most often near the start of one of the `unit`s, where headers are.
fn mutate(rng: &mut Rng, bytes: &mut [u8], unit: usize) {
    for _ in 0..rng.usize(1..4) {
        let reach = if rng.bool() { unit.min(24) } else { unit };
        let at = rng.usize(..bytes.len() / unit) * unit + rng.usize(..reach);
        let choices =
            [0, 1, 0x7f, 0x80, 0xff, bytes[at].wrapping_add(1), bytes[at] ^ 1 << rng.u8(..8), rng.u8(..)];
        bytes[at] = rng.choice(choices).unwrap();
    }
}

/// Makes requests that are nearly right for a database, since those get furthest.
struct Forger {
    rng: Rng,
    database: DatabaseId,
    epoch: Epoch,
    head: Snapshot,
    /// Out of 256 steps, how many are about rows. The others soon leave no tree whole.
    row_steps: u16,
}

impl Forger {
    fn rarely(&mut self) -> bool {
        self.rng.u8(..16) == 0
    }

    fn near(&mut self, right: u64) -> u64 {
        let wrong =
            [0, 1, right + 1, right.saturating_sub(1), right / 2, u64::MAX, u64::MAX - 1, self.rng.u64(..)];
        if self.rarely() { self.rng.choice(wrong).unwrap() } else { right }
    }

    fn version(&mut self) -> Version {
        let age = self.rng.u64(..6).saturating_sub(3);
        Version(self.near(self.head.version.0.saturating_sub(age)))
    }

    fn page(&mut self) -> PageNo {
        let page = self.rng.u64(1..=self.head.shape.page_count.clamp(1, 200).into());
        PageNo(self.near(page) as u32)
    }

    fn pages(&mut self, most: usize) -> PageSet {
        let mut pages: PageSet = (0..self.rng.usize(..=most)).map(|_| self.page().0).collect();
        if self.rng.u16(..2000) == 0 {
            pages.insert_range(self.page().0..);
        }
        pages
    }

    /// The same as [`Self::content`], as a whole page if it is one.
    fn staged_content(&mut self) -> Page {
        let image = self.content();
        image.expand(self.head.shape.page_size).unwrap_or_else(|_| image.as_bytes().clone())
    }

    /// An interior or leaf page whose cells point anywhere, or else noise.
    fn content(&mut self) -> Delta {
        let mut page = vec![0; self.head.shape.page_size.bytes()];
        page[..14].copy_from_slice(&[
            self.rng.choice([2, 5, 10, 13]).unwrap(),
            0,
            0,
            0,
            1,
            1,
            240,
            0,
            0,
            0,
            0,
            0,
            1,
            240,
        ]);
        page[8..12].copy_from_slice(&self.page().0.to_be_bytes());
        page[496..501].copy_from_slice(&[&self.page().0.to_be_bytes()[..], &[self.rng.u8(..)]].concat());
        if self.rng.bool() {
            mutate(&mut self.rng, &mut page, 512);
        }
        Delta::image(&page)
    }

    /// Batches count only for a commit with their id.
    fn staged_attempt(&self) -> CommitId {
        CommitId(self.head.version.0.into())
    }

    fn commit(&mut self) -> Commit {
        let count = self.head.shape.page_count;
        let (rewritten, freed) = (self.pages(3), if self.rarely() { self.pages(3) } else { PageSet::new() });
        let mut allocated: PageSet = (1..=self.rng.u32(..3)).map(|step| count.saturating_add(step)).collect();
        let page_count = self.near(allocated.max().unwrap_or(count).into()) as u32;
        if self.rarely() {
            allocated |= self.pages(2);
        }
        let written = &rewritten | &allocated;
        let footprint = Footprint {
            snapshot: self.version(),
            reads: self.pages(4) | &rewritten | &freed | PageSet::from([1]),
            allocated,
            freed,
            page_size: if self.rng.u16(..500) == 0 { PageSize::default() } else { self.head.shape.page_size },
            page_count,
            exact: self.rng.bool(),
            reshapes: self.rarely(),
            opaque: self.rarely(),
        };
        Commit {
            id: CommitId(self.rng.u128(..)),
            epoch: Epoch(self.near(self.epoch.0)),
            seen: Some(self.version()),
            footprint,
            writes: written.iter().take(8).map(|page| (PageNo(page), self.content())).collect(),
            batches: self.rarely().into(),
        }
    }

    fn advisory_lock(&mut self) -> AdvisoryLock {
        let route = Route {
            page: self.page(),
            tree: self.page(),
            parent: Some(self.page()),
            is_last_child: self.rng.bool(),
        };
        let page = Want::Page { route, is_cached: self.rng.bool() };
        AdvisoryLock {
            want: self.rng.choice([page, page, page, Want::Admission, Want::Protection]).unwrap(),
            snapshot: self.version(),
            reads: self.pages(2),
            ceiling: self.near(u32::MAX.into()) as u32,
            seen: Some(self.version()),
            class: self.page(),
            losses: self.near(0) as u8,
        }
    }

    fn lookups(&mut self) -> Vec<transaction::Lookup> {
        let count = self.rng.usize(..3).pow(5);
        let lookup = |_| transaction::Lookup {
            tree: self.page(),
            from: self.page(),
            is_cached: self.rng.bool(),
            key: [pagefold_format::row::Value::Integer(self.near(0) as i64)].into_iter().collect(),
            table: self
                .rng
                .bool()
                .then(|| transaction::Table { root: self.page(), cached: vec![self.page()] }),
        };
        (0..count).map(lookup).collect()
    }

    fn at(&mut self) -> At {
        let choices =
            [At::Latest, At::Version(self.version()), At::Time(Timestamp(self.near(self.head.time.0)))];
        self.rng.choice(choices).unwrap()
    }

    fn lock(&mut self) -> transaction::Request {
        let AdvisoryLock { snapshot, reads, ceiling, seen, losses, .. } = self.advisory_lock();
        let position = self.rng.bool().then_some(transaction::Position { snapshot, reads, ceiling, losses });
        transaction::Request::Lock {
            seen: seen.filter(|_| !self.rarely()),
            position,
            is_reclaimable: self.rng.bool(),
        }
    }

    fn step(&mut self) -> transaction::Request {
        use transaction::Request::*;
        if self.rng.u16(..256) < self.row_steps {
            return self.row_step();
        }
        let snapshot = self.version();
        // Seldom, since a holder keeps all others from committing until its own next commit or its end.
        if self.rng.u8(..64) == 0 {
            return self.lock();
        }
        match self.rng.u8(..32) {
            0..4 => {
                let writer_hints =
                    WriterHints { losses: self.near(0) as u8, alone: self.rarely(), tentative: false };
                Begin {
                    at: self.at(),
                    seen: Some(snapshot),
                    writer_hints: self.rng.bool().then_some(writer_hints),
                    lookups: self.lookups(),
                }
            }
            4..6 => Fetch { snapshot, page: self.page() },
            6 => LookUp { snapshot, lookups: self.lookups() },
            7 => FreePages(snapshot),
            8..16 => AdvisoryLock(self.advisory_lock(), self.lookups()),
            16 => {
                let pages = self
                    .pages(3)
                    .iter()
                    .take(8)
                    .map(|page| (PageNo(page), Some(self.staged_content())))
                    .collect();
                Stage(Batch {
                    attempt: self.staged_attempt(),
                    number: self.near(0) as u32,
                    snapshot,
                    page_size: self.head.shape.page_size,
                    pages,
                })
            }
            17..25 => {
                let mut commit = self.commit();
                if commit.batches > 0 {
                    commit.id = self.staged_attempt();
                }
                if self.rng.u8(..8) == 0 { CommitLocked(commit, Default::default()) } else { Commit(commit) }
            }
            25 => {
                Resolve { id: CommitId(self.rng.u128(..)), snapshot, epoch: Epoch(self.near(self.epoch.0)) }
            }
            26 => Renew,
            27 => GiveUp,
            28 => {
                let chain = |_| Chain { first: self.page(), length: self.near(3) as u32 };
                Prefetch { snapshot, chains: (0..3).map(chain).collect() }
            }
            _ => End { blamed: Some(self.page()) },
        }
    }

    fn inquiry(&mut self) -> Inquiry {
        let (newest, oldest) = (self.version(), self.version());
        match self.rng.u8(..10) {
            0 => Inquiry::Log { newest, oldest },
            1 => Inquiry::Commits(vec![newest, oldest]),
            2 => Inquiry::Timeline(vec![Timestamp(self.near(self.head.time.0))]),
            3 => Inquiry::Changed { from: oldest, to: newest },
            4 => Inquiry::Writers(self.page(), newest),
            _ => Inquiry::Trace(Trace {
                root: self.page(),
                key: vec![(Datum::Integer(self.rng.i64(0..200)), Default::default()); self.rng.usize(..3)],
                table: self.rng.bool().then(|| self.page()),
                encoding: Default::default(),
                reserved_bytes: self.near(0) as u8,
                newest,
                oldest: if self.rng.bool() { oldest } else { Version(1) },
            }),
        }
    }

    fn request(&mut self) -> Request {
        let (database, handle) = (
            DatabaseId(self.near(self.database.0 >> 1) << 1 | self.database.0 & 1),
            Handle(self.rng.u32(..4)),
        );
        match self.rng.u16(..1000) {
            0..10 => Request::Pin(database, handle, self.version()),
            10..20 => {
                Request::Manage(database, Manage::Log { from: self.at(), limit: self.near(3) as usize })
            }
            20..25 => Request::Cluster(Cluster::Route {
                database,
                suspects: vec!["x".into()],
                chosen: self.rng.bool(),
            }),
            25 => Request::Manage(database, Manage::Activity),
            26 if self.rarely() => {
                Request::Manage(database, Manage::Differences { from: self.version(), to: self.version() })
            }
            27 if self.rarely() => {
                Request::Manage(database, Manage::Retain(Duration::from_secs(self.near(60))))
            }
            28 if self.rarely() => Request::Manage(database, Manage::Collect(Timestamp(u64::MAX))),
            29..70 => Request::Manage(database, Manage::Inquire(self.inquiry())),
            70..100 => Request::Noted(database, handle, Label::truncated("a note"), self.step()),
            _ => Request::Transaction(database, handle, self.step()),
        }
    }

    /// One time in eight its bytes are changed too. Most frames that no longer parse are only parsed here,
    /// since the server would just hang up.
    fn frame(&mut self) -> Vec<u8> {
        let mut bytes = frame::encode(2, &self.request()).unwrap();
        if self.rng.u8(..8) == 0 {
            let body = &mut bytes[8..];
            mutate(&mut self.rng, body, body.len());
            let mut decoder = frame::Decoder::default();
            decoder.extend(&[&frame::GREETING[..], &bytes].concat());
            match decoder.frame::<Request>() {
                Err(_) if self.rng.u8(..) > 0 => bytes.clear(),
                // It would make the rest of the round pointless.
                Ok(Some(frame::Frame { message: Request::Manage(_, Manage::Drop), .. })) => bytes.clear(),
                _ => {}
            }
        }
        bytes
    }

    /// Learns the newest version, which also waits for the server to have read all that was sent.
    fn catch_up(&mut self, client: &mut Raw) -> std::io::Result<()> {
        let begin = transaction::Request::Begin {
            at: At::Latest,
            seen: None,
            writer_hints: None,
            lookups: Vec::new(),
        };
        match client.try_ask(&Request::Transaction(self.database, Handle(9), begin))? {
            Ok(Answer::Transaction(transaction::Answer::Begun { snapshot, epoch, .. })) => {
                (self.head, self.epoch) = (snapshot, epoch);
            }
            _ => {
                let route = Cluster::Route { database: self.database, suspects: Vec::new(), chosen: true };
                let _ = client.try_ask(&Request::Cluster(route))?;
            }
        }
        Ok(())
    }
}

#[test]
fn no_request_harms_the_server_or_another_tenant() {
    const BURSTS: u64 = 500;
    const BURST: u64 = 16;
    let server = Guarded::start();
    let (ours, all) = (server.keys.token("ours/*", "admin"), server.keys.token("*", "admin"));
    let commits = AtomicU64::new(0);
    on_threads(|thread, mut rng| {
        for round in 0..4 * setting("FUZZ_SCALE") {
            let name = format!("ours/{thread}-{round}");
            server.open(&name, &ours).unwrap().run(SAMPLE);
            server.command(&ours, &format!("set {name} ids loose")).unwrap();
            let mut client = Raw::connect(&server.pagefold, Some(&ours));
            let database = client.id_of(&name);
            let row_steps = [0, 256, 64, 250][round as usize % 4];
            let mut forger =
                Forger { rng: rng.fork(), database, epoch: Epoch(0), head: Snapshot::default(), row_steps };
            for _ in 0..BURSTS {
                let burst: Vec<u8> = (0..BURST).flat_map(|_| forger.frame()).collect();
                if let Err(error) =
                    client.socket.write_all(&burst).and_then(|()| forger.catch_up(&mut client))
                {
                    assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the server hangs");
                    client = Raw::connect(&server.pagefold, Some(&ours));
                }
            }
            // Whatever has become of its rows, the owner's account of its pages must be right.
            let verdict = client.ask(&Request::Manage(database, Manage::Verify(At::Latest)));
            assert!(!matches!(verdict, Err(Refusal::Damaged(_))), "{name}: {verdict:?}");
            commits.fetch_add(forger.head.version.0, Relaxed);
            let _ = server.command(&ours, &format!("drop {name}"));
        }
    });
    let log = fs::read_to_string(server.pagefold.path("log")).unwrap();
    assert!(!log.contains("panicked"), "{}", &log[log.find("panicked").unwrap()..][..300]);
    let theirs = server.open("theirs/shop", &all).unwrap();
    assert_eq!((theirs.number("SELECT a FROM t"), theirs.version()), (1, 2));
    theirs.run("INSERT INTO t VALUES (2)");
    println!(
        "{} requests, of which {commits:?} committed",
        THREADS * 4 * setting("FUZZ_SCALE") * BURSTS * BURST
    );
}

#[test]
fn a_damaged_file_is_refused_or_is_sound() {
    let pagefold = Pagefold::serve();
    Connection::open(pagefold.path("sample")).unwrap().run(SAMPLE);
    let sample = fs::read(pagefold.path("sample")).unwrap();
    let accepted = AtomicU64::new(0);
    on_threads(|thread, mut rng| {
        let name = format!("file{thread}");
        for _ in 0..40 * setting("FUZZ_SCALE") {
            let mut file = sample.clone();
            let length = rng.choice([file.len(), file.len(), 512, 100]).unwrap();
            mutate(&mut rng, &mut file[..length], length.min(512));
            fs::write(pagefold.path(&name), &file).unwrap();
            match attempt(pagefold.client(binary()).args(["import", &name, &name])) {
                Err(complaint) => assert!(complaint.starts_with("pagefold: cannot import"), "{complaint}"),
                Ok(_) => {
                    accepted.fetch_add(1, Relaxed);
                    let [original, imported] =
                        [Connection::open(pagefold.path(&name)).unwrap(), pagefold.open(&name)];
                    let verdict = |db: &Connection| {
                        db.query_row("PRAGMA quick_check", [], |row| row.get::<_, String>(0)).ok()
                    };
                    assert_eq!(verdict(&original), verdict(&imported), "{:?}", &file[..100]);
                    pagefold.command(&["drop", &name, "--forever", "--yes"]);
                }
            }
        }
    });
    println!("{} files, of which {accepted:?} were accepted", THREADS * 40 * setting("FUZZ_SCALE"));
}
