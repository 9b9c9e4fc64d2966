//! Staged pages are hashed against their snapshot before they are validated, so the commit has to agree with that.

use std::time::Instant;

use pagefold_format::{CommitId, Delta, Page, PageNo, PageSet, PageSize, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::conditions::{Base, Bases, Conditions};
use pagefold_protocol::frame::ONE_WAY;
use pagefold_protocol::transaction::{
    Answer as Reply, BATCH_BYTES, Batch, Commit, Footprint, Request as Step,
};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request};
use pagefold_tests::{Pagefold, Sql};

use crate::guarded::Guarded;
use crate::lines::{Writers, lock};
use crate::raw::Raw;

/// Stages one page of a file of five, has `meanwhile` committed, and then commits with a footprint that `forge` alters.
fn keeps_its_checksum(page: u32, meanwhile: &str, forge: impl FnOnce(&mut Footprint)) {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("db");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES (zeroblob(14000))");
    let mut client = Raw::connect(&pagefold, None);
    let database = client.id_of("db");
    let mut ask = |step| client.ask(&Request::Transaction(database, Handle(1), step));
    let begun = ask(Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() });
    let Ok(Answer::Transaction(Reply::Begun { snapshot, epoch, .. })) = begun else { panic!("{begun:?}") };
    let (id, page_size, page_count) = (CommitId(1), snapshot.shape.page_size, snapshot.shape.page_count);
    let (snapshot, pages) = (snapshot.version, vec![(PageNo(page), Some(vec![7; page_size.bytes()].into()))]);
    ask(Step::Stage(Batch { attempt: id, number: 0, snapshot, page_size, pages })).unwrap();
    db.run(meanwhile);
    let mut footprint =
        Footprint { snapshot, reads: [1].into(), page_size, page_count, ..Footprint::default() };
    forge(&mut footprint);
    let outcome =
        ask(Step::Commit(Commit { id, epoch, seen: None, footprint, writes: Vec::new(), batches: 1 }));
    let verdict = client.ask(&Request::Manage(database, Manage::Verify(At::Latest)));
    assert!(!matches!(verdict, Err(Refusal::Damaged(_))), "{verdict:?}");
    assert!(matches!(outcome, Err(Refusal::Invalid(_))), "{outcome:?}");
}

#[test]
fn a_staged_commit_cannot_give_a_shorter_length_without_shortening_the_file() {
    keeps_its_checksum(2, "", |footprint| (footprint.reads, footprint.page_count) = ([1, 2].into(), 3));
}

#[test]
fn a_staged_page_that_had_content_in_the_snapshot_is_not_new_though_it_has_been_freed_since() {
    keeps_its_checksum(4, "DELETE FROM t", |footprint| footprint.allocated = PageSet::from([4]));
}

#[test]
fn a_commit_that_changes_the_page_size_must_be_staged() {
    let server = Guarded::start();
    let mut writer = Writers::connect(&server, &server.keys.token("ours/*", "write"));
    let mut commit = writer.commit(0);
    let page_size = PageSize::new(1024).unwrap();
    commit.footprint = Footprint { page_size, exact: true, reshapes: true, ..commit.footprint };
    let outcome = writer.ask(Step::Commit(commit));
    assert!(matches!(outcome, Err(Refusal::Invalid(_))), "{outcome:?}");
}

#[test]
fn uploads_that_are_never_committed_count_against_the_limits_on_size() {
    let server = Guarded::start_with(&["--max-database-size=1MiB", "--max-history-size=1MiB"]);
    let mut writer = Writers::connect(&server, &server.keys.token("ours/*", "write"));
    let (snapshot, page_size) = (writer.snapshot.version, PageSize::LARGEST);
    let mut stage = |number: u32| {
        let pages =
            (1..=14).map(|page| (PageNo(14 * number + page), Some(vec![7; page_size.bytes()].into())));
        writer.ask(Step::Stage(Batch {
            attempt: CommitId(1),
            number,
            snapshot,
            page_size,
            pages: pages.collect(),
        }))
    };
    stage(0).unwrap();
    assert!(matches!(stage(1), Err(Refusal::Invalid(_))));
    assert!((0..500).any(|_| stage(0).is_err()), "it may start again without end");
}

#[test]
fn uploads_that_together_want_too_much_memory_do_not_undo_each_other() {
    upload_side_by_side(Guarded::start(), false);
}

#[test]
fn uploads_by_holders_of_locks_do_not_undo_each_other() {
    upload_side_by_side(Guarded::start_with(&["--turn-lease=60s"]), true);
}

fn upload_side_by_side(server: Guarded, hold_locks: bool) {
    const UPLOADS: usize = 100;
    const BATCHES: u32 = 20;
    let in_each = if hold_locks { 1 } else { 4 };
    let token = server.keys.token("ours/*", "write");
    let mut client = Raw::connect(&server.pagefold, Some(&token));
    let mut create = |number| {
        let name = format!("ours/{number}");
        server.open(&name, &token).unwrap().run("CREATE TABLE t(a)");
        client.id_of(&name)
    };
    let databases: Vec<_> = (0..UPLOADS / in_each).map(&mut create).collect();
    for (writer, database) in databases.iter().enumerate().filter(|_| hold_locks) {
        let locked = client.ask(&Request::Transaction(*database, Handle(writer as u32 + 1), lock()));
        assert!(matches!(locked, Ok(Answer::Transaction(Reply::Locked { .. }))), "{locked:?}");
    }
    let (page_size, snapshot) = (PageSize::new(4096).unwrap(), Version(1));
    let (content, count) = (Page::from(vec![7; page_size.bytes()]), (BATCH_BYTES / page_size.bytes()) as u32);

    // They take turns, a batch each, and one that is put off starts again. Each ends when all its batches are there.
    let (mut sent, mut wasted, began) = ([0; UPLOADS], 0, Instant::now());
    while sent != [BATCHES; UPLOADS] {
        for (writer, number) in sent.iter_mut().enumerate().filter(|(_, number)| **number < BATCHES) {
            let request =
                |step| Request::Transaction(databases[writer / in_each], Handle(writer as u32 + 1), step);
            let pages = (0..if *number == 0 { 1 } else { count })
                .map(|page| (PageNo(3 + *number * count + page), Some(content.clone())));
            let batch =
                Batch { attempt: CommitId(1), number: *number, snapshot, page_size, pages: pages.collect() };
            match client.ask(&request(Step::Stage(batch))) {
                Ok(Answer::Transaction(Reply::Staged)) => *number += 1,
                Ok(Answer::Transaction(Reply::NotSaved(_))) | Err(Refusal::NoRoom) => {
                    wasted += std::mem::take(number)
                }
                other => panic!("{other:?}"),
            }
            if *number == BATCHES {
                client.send(ONE_WAY, &request(Step::End { blamed: None })).unwrap();
            }
        }
        // The server tries one more in each second.
        let most = BATCHES * (UPLOADS as u32 + began.elapsed().as_secs() as u32);
        assert!(wasted < most, "more was thrown away than there was to send");
    }
}

const LEAF: PageNo = PageNo(2);

/// Changes a row in the leaf as it was so many versions ago, and commits that on the newest. Returns the rows afterwards.
fn commit_from(
    age: u64,
    is_staged: bool,
    base_of: fn(PageNo, &[u8]) -> Base,
) -> (Result<Answer, Refusal>, String) {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("db");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES ('a'), ('b'); UPDATE t SET a = 'B' WHERE a = 'b'");
    let mut client = Raw::connect(&pagefold, None);
    let database = client.id_of("db");
    let mut ask = |step| client.ask(&Request::Transaction(database, Handle(1), step));
    let begun = ask(Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() });
    let Ok(Answer::Transaction(Reply::Begun { snapshot, epoch, .. })) = begun else { panic!("{begun:?}") };
    let fetched = ask(Step::Fetch { snapshot: Version(snapshot.version.0 - age), page: LEAF });
    let Ok(Answer::Transaction(Reply::Page(Some(base)))) = fetched else { panic!("{fetched:?}") };
    let page = Page::from([&base.content[..base.content.len() - 1], b"A"].concat());
    let bases = Bases(vec![(LEAF, base_of(LEAF, &base.content))]);

    let (id, page_size, page_count) = (CommitId(1), snapshot.shape.page_size, snapshot.shape.page_count);
    let snapshot = snapshot.version;
    let footprint =
        Footprint { snapshot, reads: [1, LEAF.0].into(), page_size, page_count, ..Footprint::default() };
    let commit = Commit { id, epoch, seen: None, footprint, writes: Vec::new(), batches: is_staged.into() };
    let outcome = if is_staged {
        let batch = Batch { attempt: id, number: 0, snapshot, page_size, pages: vec![(LEAF, Some(page))] };
        ask(Step::stage(batch, bases)).and(ask(Step::Commit(commit)))
    } else {
        let writes = vec![(LEAF, Delta::between(&base.content, &page))];
        ask(Step::commit(Commit { writes, ..commit }, Conditions { bases, ..Conditions::default() }))
    };
    (outcome, db.text("SELECT group_concat(a) FROM t"))
}

#[test]
fn a_change_to_an_older_content_of_a_page_is_never_applied() {
    for is_staged in [false, true] {
        for base_of in [Base::whole, Base::in_use] {
            let (outcome, rows) = commit_from(0, is_staged, base_of);
            assert!(outcome.is_ok() && rows == "A,B", "{outcome:?}, {rows}");
            let (outcome, rows) = commit_from(1, is_staged, base_of);
            assert!(matches!(outcome, Err(Refusal::Invalid(_))) && rows == "a,B", "{outcome:?}, {rows}");
        }
    }
}
