//! A tenant's requests that are well formed and short, and would cost a server dearly if it took them at their word.

use std::fs;
use std::net::TcpStream;

use pagefold_format::{CommitId, DatabaseId, Delta, PageNo, PageSize, Version, pages_above};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::rows::{Acquire, AllocationKind, Counter, IdRequest, Needs};
use pagefold_protocol::transaction::{Answer as Reply, Batch, Commit, Footprint, Request as Step};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, Response};
use pagefold_tests::*;
use rustix::process::{Resource, getrlimit, setrlimit};

use crate::guarded::{Guarded, eventually};
use crate::lines::charged;
use crate::raw::Raw;

/// The holder of a write token, with an empty database.
struct Attacker {
    client: Raw,
    database: DatabaseId,
}

impl Attacker {
    fn new(server: &Guarded) -> Self {
        Self::of(server, &server.keys.token("ours/*", "write"), "ours/evil")
    }

    fn of(server: &Guarded, token: &str, name: &str) -> Self {
        server.open(name, token).unwrap();
        let mut client = Raw::connect(&server.pagefold, Some(token));
        Self { database: client.id_of(name), client }
    }

    /// Sends a request until it is not put off.
    fn ask(&mut self, request: &Request) -> Response {
        loop {
            match self.client.ask(request) {
                Err(Refusal::Later(_) | Refusal::NoRoom) => {}
                Err(Refusal::Unavailable(why)) if why.contains("until the pack store takes the log") => {}
                response => return response,
            }
        }
    }

    fn step(&mut self, step: Step) -> Result<Reply, Refusal> {
        match self.ask(&Request::Transaction(self.database, Handle(0), step))? {
            Answer::Transaction(reply) => Ok(reply),
            other => panic!("{other:?}"),
        }
    }

    /// A commit on the newest version that changes nothing, and leaves a file of these dimensions.
    fn draft(&mut self, page_size: usize, page_count: u32) -> Commit {
        let begin = Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() };
        let Ok(Reply::Begun { snapshot, epoch, .. }) = self.step(begin) else { panic!() };
        let footprint = Footprint {
            snapshot: snapshot.version,
            reads: [1].into(),
            page_size: PageSize::new(page_size).unwrap(),
            page_count,
            exact: true,
            reshapes: true,
            ..Footprint::default()
        };
        let id = CommitId(snapshot.version.0.into());
        Commit { id, epoch, seen: None, footprint, writes: Vec::new(), batches: 0 }
    }

    #[track_caller]
    fn save(&mut self, commit: Commit) {
        let reply = self.step(Step::Commit(commit));
        assert!(matches!(reply, Ok(Reply::Saved { .. })), "{reply:?}");
    }

    /// Fills the empty file with these pages.
    fn fill(&mut self, pages: &[Vec<u8>]) {
        let mut commit = self.draft(pages[0].len(), pages.len() as u32);
        commit.footprint.allocated = pages_above(0, pages.len() as u32);
        commit.writes = (1..).map(PageNo).zip(pages.iter().map(|page| Delta::image(page))).collect();
        self.save(commit);
    }
}

fn peak_megabytes(server: &Guarded) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", server.pagefold.pid())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn padding_in_a_delta_never_reaches_the_log() {
    let server = Guarded::start();
    let mut attacker = Attacker::new(&server);
    attacker.fill(&[vec![0; 512]]);
    let padded = [&vec![0; 890_001][..], Delta::image(&[7; 512]).as_bytes()].concat();
    for _ in 0..100 {
        let mut commit = attacker.draft(512, 1);
        commit.writes = vec![(PageNo(1), Delta::from_bytes(padded.clone().into()))];
        attacker.save(commit);
    }
    let du = output(std::process::Command::new("du").arg("-sm").arg(server.pagefold.data()));
    assert!(du.split_whitespace().next().unwrap().parse::<u64>().unwrap() < 20, "{du}");
    let page = attacker.step(Step::Fetch { snapshot: Version(101), page: PageNo(1) });
    assert!(matches!(page, Ok(Reply::Page(Some(page))) if page.content == [7; 512][..]));
}

#[test]
fn a_huge_empty_file_takes_little_memory_to_reshape_take_over_verify_and_drop() {
    let mut server = Guarded::start();
    let mut attacker = Attacker::new(&server);
    let shapes = [(4096, 60_000_000), (512, 500_000_000), (512, 1), (512, 500_000_000), (1024, 250_000_000)];
    for (page_size, page_count) in shapes.repeat(4) {
        let commit = attacker.draft(page_size, page_count);
        attacker.save(commit);
    }
    // Cutting the file off means reading what is dropped, for the checksum.
    let commit = Commit { batches: 1, ..attacker.draft(1024, 249) };
    let Footprint { snapshot, page_size, .. } = commit.footprint;
    let batch = Batch { attempt: commit.id, number: 0, snapshot, page_size, pages: Vec::new() };
    attacker.step(Step::Stage(batch)).unwrap();
    attacker.save(commit);
    assert!(peak_megabytes(&server) < 500);

    server.pagefold.kill();
    server.pagefold.start();
    let admin = server.keys.token("ours/*", "admin");
    for command in ["verify ours/evil --version 19", "gc ours/evil", "verify ours/evil --version 20"] {
        server.command(&admin, command).unwrap();
    }
    assert!(peak_megabytes(&server) < 500);
    server.check_neighbour();
    server.command(&admin, "drop ours/evil").unwrap();
}

#[test]
fn a_schema_whose_cells_and_children_are_all_the_same_is_soon_read() {
    const SIZE: usize = 65_536;
    let page = |start: usize, flag: u8, header: usize, count: u16, cell: &[u8]| {
        let (mut page, at) = (vec![0; SIZE], SIZE - cell.len());
        page[start] = flag;
        page[start + 3..][..2].copy_from_slice(&count.to_be_bytes());
        page[start + 11] = 2;
        let pointers = (at as u16).to_be_bytes().repeat(count.into());
        page[start + header..][..pointers.len()].copy_from_slice(&pointers);
        page[at..].copy_from_slice(cell);
        page
    };
    let varint = |number: usize| [128 | (number >> 14) as u8, 128 | (number >> 7) as u8, number as u8 & 127];
    let record = [&[7, 13][..], &varint(13 + 2 * 30_000), &[13, 1], &[0xff; 30_000], &[3]].concat();
    let row = [&varint(record.len())[..], &[1], &record].concat();

    let server = Guarded::start();
    let mut attacker = Attacker::new(&server);
    attacker.fill(&[page(100, 5, 12, 10_000, &[0, 0, 0, 2, 1]), page(0, 13, 8, 15_000, &row)]);
    let blame = Request::Transaction(attacker.database, Handle(0), Step::End { blamed: Some(PageNo(99)) });
    attacker.client.send(0, &blame).unwrap();
    for _ in 0..20 {
        attacker.draft(SIZE, 2);
        attacker.ask(&Request::Manage(attacker.database, Manage::Activity)).unwrap();
    }
    server.check_neighbour();
}

#[test]
fn claiming_to_have_read_millions_of_pages_loses_without_listing_them() {
    let mut server = Guarded::start();
    let mut attacker = Attacker::new(&server);
    let growth = attacker.draft(4096, 30_000_000);
    attacker.save(growth);
    // The next owner knows only that all of those pages have been touched since version 0.
    server.pagefold.kill();
    server.pagefold.start();
    let mut attacker = Attacker::new(&server);
    let mut stale = attacker.draft(4096, 30_000_000);
    let reads = pages_above(0, 30_000_000);
    stale.footprint = Footprint { snapshot: Version(0), reads, reshapes: false, ..stale.footprint };
    for id in 1..200 {
        let reply = attacker.step(Step::Commit(Commit { id: CommitId(id), ..stale.clone() }));
        assert!(matches!(reply, Ok(Reply::Lost(_))), "{reply:?}");
    }
    assert!(peak_megabytes(&server) < 120);
}

#[test]
fn renumbering_cannot_swell_a_short_commit_past_what_the_log_takes() {
    const SIZE: usize = 65_536;
    const PAGES: u32 = 200;
    let server = Guarded::start();
    let mut attacker = Attacker::new(&server);
    // Overflow pages full of noise, but for the places by which the server would find a block that has moved.
    let mut noise = vec![0; SIZE];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    noise.chunks_mut(32).for_each(|chunk| chunk[..8].fill(0));
    for page in 1..=PAGES + 1 {
        let mut commit = attacker.draft(SIZE, page);
        (commit.footprint.allocated, commit.writes) =
            ([page].into(), vec![(PageNo(page), Delta::image(&noise))]);
        attacker.save(commit);
    }
    let mut commit = attacker.draft(SIZE, 2000);
    for page in 2..=PAGES + 1 {
        commit.writes.push((PageNo(page), sliding(1000 + page)));
    }
    commit.footprint.allocated = pages_above(1001, 1001 + PAGES);
    commit
        .writes
        .extend(commit.footprint.allocated.iter().map(|page| (PageNo(page), Delta::image(&[0; SIZE]))));
    commit.footprint =
        Footprint { reads: pages_above(0, PAGES + 1), exact: false, reshapes: false, ..commit.footprint };
    let reply = attacker.step(Step::Commit(commit));
    assert!(matches!(reply, Ok(Reply::Lost(_))), "{reply:?}");
    server.check_neighbour();
}

/// A delta of 25 bytes for a page of 64 KiB, which links to `next` and moves the rest down by 13 bytes.
fn sliding(next: u32) -> Delta {
    let copy_65_519_bytes_from_13_on = [0xef, 0xff, 3, 26];
    let steps = [&[4][..], &next.to_be_bytes(), &copy_65_519_bytes_from_13_on, &[13], &[0; 15]];
    Delta::from_bytes(steps.concat().into())
}

#[test]
fn pins_count_against_their_tenant() {
    let server = Guarded::start_with(&["--metrics=+1"]);
    let mut attacker = Attacker::new(&server);
    for handle in 0..50_000 {
        attacker.client.send(0, &Request::Pin(attacker.database, Handle(handle), Version(0))).unwrap();
    }
    attacker.draft(512, 0);
    let metrics = server.pagefold.monitor("/metrics");
    let bytes = metrics.lines().find_map(|line| line.strip_prefix("pagefold_client_bytes ")).unwrap();
    assert!(bytes.parse::<f64>().unwrap() > 5e6, "{bytes}");
}

#[test]
fn a_database_that_cannot_be_opened_harms_no_other_and_can_be_dropped() {
    let mut server = Guarded::start_with(&["--replay-memory=1MB", "--metrics=+1"]);
    let [writer, admin, other] = [("ours/*", "write"), ("ours/*", "admin"), ("theirs/*", "admin")]
        .map(|(scope, access)| server.keys.token(scope, access));
    server.open("ours/shop", &writer).unwrap().run(&"INSERT INTO t VALUES (randomblob(500000));".repeat(4));
    server.pagefold.kill();
    server.pagefold.start();

    assert!(server.command(&admin, "info ours/shop").unwrap_err().contains("set aside"));
    assert!(server.pagefold.monitor("/metrics").contains("pagefold_set_aside 1"));
    server.check_neighbour();
    let database = Raw::connect(&server.pagefold, Some(&writer)).id_of("ours/shop");
    for token in [&writer, &other] {
        let response =
            Raw::connect(&server.pagefold, Some(token)).ask(&Request::Manage(database, Manage::Drop));
        assert!(matches!(response, Err(Refusal::Denied(_) | Refusal::NotOwner)), "{response:?}");
    }
    server.command(&admin, "drop ours/shop").unwrap();
    assert!(server.pagefold.monitor("/metrics").contains("pagefold_set_aside 0"));
    server.open("ours/shop", &writer).unwrap().run("CREATE TABLE t(a)");
}

#[test]
fn a_crowd_of_unauthenticated_peers_keeps_no_client_out() {
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files).unwrap();
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "read");
    let mut early = Raw::connect(&server.pagefold, Some(&token));
    early.id_of("ours/shop");
    let count = files.current.map_or(5000, |files| 5000.min(files / 2));
    let _crowd: Vec<_> =
        (0..count).map(|_| TcpStream::connect(("127.0.0.1", server.pagefold.port())).unwrap()).collect();
    Raw::connect(&server.pagefold, Some(&token)).id_of("ours/shop");
    early.id_of("ours/shop");
}

#[test]
fn a_server_takes_only_so_many_huge_empty_files() {
    let server = Guarded::start_with(&["--max-database-size=2TiB"]);
    let token = server.keys.token("ours/*", "write");
    let is_refused = |number| {
        let mut attacker = Attacker::of(&server, &token, &format!("ours/{number}"));
        let commit = attacker.draft(512, 1 << 31);
        matches!(attacker.step(Step::Commit(commit)), Err(Refusal::Invalid(_)))
    };
    assert!((0..100).position(is_refused) > Some(0));
    server
        .open("theirs/shop", &server.keys.token("theirs/*", "write"))
        .unwrap()
        .run("INSERT INTO t VALUES (zeroblob(5000000))");
}

/// A statement that asks for loose ids in some tables.
fn loose_ids(snapshot: Version, tables: impl Iterator<Item = u32>) -> Step {
    let request = |table| {
        let counter = Counter { table: PageNo(table), sequence: None };
        IdRequest { counter, count: Some(1), kind: AllocationKind::Loose }
    };
    let needs = Needs { ids: tables.map(request).collect(), ..Needs::default() };
    let (reads, ranges, changed) = ([1].into(), Vec::new(), Vec::new());
    Step::Acquire(
        Acquire { needs, snapshot, seen: None, reads, ranges, changed, ceiling: u32::MAX, losses: 0 }.into(),
    )
}

#[test]
fn loose_ids_count_against_their_tenant_until_the_database_is_idle() {
    let server = Guarded::start_with(&["--metrics=+1"]);
    let mut attacker = Attacker::new(&server);
    attacker.fill(&vec![[&[13, 0, 0, 0, 0, 2][..], &[0; 506]].concat(); 4096]);
    for first in (2..4080).step_by(16) {
        attacker.draft(512, 0);
        attacker.step(loose_ids(Version(1), first..first + 16)).unwrap();
    }
    eventually(|| {
        attacker.draft(512, 0);
        charged(&server) >= 3
    });
    drop(attacker);
    eventually(|| charged(&server) == 0);
}

#[test]
fn idle_writers_count_against_their_tenant() {
    let server = Guarded::start_with(&["--metrics=+1", "--turn-lease=60s"]);
    let mut attacker = Attacker::new(&server);
    for handle in 1..8000 {
        let enrol = Request::Transaction(attacker.database, Handle(handle), loose_ids(Version(0), 0..0));
        attacker.client.send(0, &enrol).unwrap();
    }
    attacker.draft(512, 0);
    eventually(|| charged(&server) >= 3);
    drop(attacker);
    eventually(|| charged(&server) == 0);
}
