//! A failure always reaches the application, and nothing succeeds after it.

use pagefold_callbacks::{CHECK_EVERY_READ, Machine, Recovery, codes, must_forget_savepoints};
use pagefold_format::PageNo;
use pagefold_transaction::Error;

use crate::world::{Connection, Statement, header, in_transaction, stepped, unlock, writer};

const MODULES: &str = "SELECT block FROM 'main'.'search_data'";

fn conflict() -> Error {
    Error::Conflict { page: PageNo(2), why: "it lost".into() }
}

fn outage() -> Error {
    Error::Unavailable("down".into())
}

/// A writer whose `COMMIT` has been refused.
fn refused() -> Machine<Connection> {
    let mut machine = writer();
    let failure = machine.commit_failed(Some(&in_transaction(&[stepped("COMMIT")])), conflict());
    assert_eq!(failure.code, codes::BUSY);
    machine
}

#[test]
fn a_sync_is_a_commit_only_if_page_1_has_a_new_change_counter() {
    let mut machine = writer();
    assert_eq!(machine.sync().unwrap(), None);
    for (counter, is_commit) in [(0, false), (1, true)] {
        machine.note_change(Some(Some(header(counter))), false).unwrap();
        assert_eq!(machine.sync().unwrap().is_some(), is_commit);
    }
}

#[test]
fn no_commit_is_confirmed_until_it_is_saved_and_nothing_is_written_after_that() {
    let mut machine = writer();
    assert!(machine.confirm(|| Ok(())).is_err());
    machine.note_saved(&header(1));
    assert!(machine.confirm(|| Ok(())).is_ok());
    assert!(machine.note_change(None, false).is_err());
}

#[test]
fn writes_that_were_never_saved_are_dropped_from_sqlites_cache() {
    let (mut machine, mut check) = (writer(), [0; 16]);
    unlock(&mut machine, &Connection::default(), codes::LOCK_NONE);
    machine.watch_counter(&mut check, 24);
    assert_eq!(check, [0xfe; 16]);
}

#[test]
fn a_refused_commit_poisons_the_transaction_until_it_is_rolled_back() {
    let (mut machine, rollback) = (refused(), stepped("ROLLBACK"));
    assert_eq!(machine.take_pragmas(false, false), [CHECK_EVERY_READ, "query_only = 1"]);
    assert!(machine.note_start(&in_transaction(&[rollback]), rollback).is_none());
    unlock(&mut machine, &in_transaction(&[rollback]), codes::LOCK_NONE);
    assert_eq!(machine.take_pragmas(false, false), ["mmap_size = 0", "query_only = 0"]);
    assert!(machine.check().is_ok() && machine.report_late(Some(&Connection::default())).is_ok());
}

#[test]
fn a_failed_transaction_that_is_left_open_is_rolled_back_and_its_next_statement_does_not_run() {
    let next = stepped("UPDATE t SET n = 1");
    let (failure, recovery) = refused().note_start(&in_transaction(&[next]), next).unwrap();
    assert_eq!((failure.code, recovery), (codes::INTERRUPT, Recovery::RollBackAndInterrupt));
}

#[test]
fn no_run_of_events_short_of_an_unlock_lets_a_failed_transaction_read_write_or_commit() {
    let texts = [
        "UPDATE t SET n = 1",
        "UPDATE t SET n = 1 RETURNING n",
        "SELECT 1",
        "COMMIT",
        "ROLLBACK TO s",
        MODULES,
    ];
    for seed in 0..2000 {
        let (mut rng, mut machine) = (fastrand::Rng::with_seed(seed), refused());
        for _ in 0..12 {
            let mut any = || Statement {
                is_at_a_row: rng.bool(),
                reprepares: rng.u32(..2),
                ..stepped(texts[rng.usize(..texts.len())])
            };
            let (statement, other) = (any(), any());
            let running = [statement, other][..rng.usize(1..=2)].into();
            let host = Connection { is_in_transaction: rng.bool(), running, page_accesses: 0 };
            match rng.u32(..7) {
                0 => _ = machine.note_start(&host, statement),
                1 => _ = machine.note_end(statement),
                2 => _ = machine.report_late(Some(&host)),
                3 => _ = machine.read_failed(Some(&host), &outage()),
                4 => _ = machine.note_failed_reset(&host),
                5 => machine.note_reopened(),
                _ => machine.heed(Ok(())),
            }
            assert!(machine.check_read(Some(&host)).is_err(), "seed {seed}");
            assert!(!machine.note_change(None, false).unwrap(), "seed {seed}");
            assert!(machine.check().is_err() && machine.confirm(|| Ok(())).is_err(), "seed {seed}");
        }
    }
}

#[test]
fn a_failed_read_that_sqlite_may_hide_fails_the_transaction_and_one_that_it_reports_does_not() {
    let query = stepped("SELECT * FROM search");
    for (running, code, has_failed) in
        [(&[query][..], codes::IOERR_READ, false), (&[stepped(MODULES), query], codes::BUSY_SNAPSHOT, true)]
    {
        let mut machine = writer();
        assert_eq!(machine.read_failed(Some(&in_transaction(running)), &outage()).failure.code, code);
        assert_eq!(machine.check().is_err(), has_failed);
    }
}

#[test]
fn an_integrity_check_is_interrupted_unless_the_page_really_is_damaged() {
    let host = in_transaction(&[stepped("PRAGMA integrity_check")]);
    let interrupts = |error| writer().read_failed(Some(&host), &error).interrupts;
    assert_eq!([outage(), Error::Damaged("torn".into())].map(interrupts), [true, false]);
}

#[test]
fn an_unasked_rollback_is_replaced_by_an_empty_transaction_that_cannot_commit() {
    let (mut machine, write, commit) = (writer(), stepped("UPDATE search SET body = 1"), stepped("COMMIT"));
    machine.note_start(&in_transaction(&[write]), write);
    machine.read_failed(Some(&in_transaction(&[stepped(MODULES), write])), &outage());
    unlock(&mut machine, &in_transaction(&[write]), codes::LOCK_NONE);
    assert_eq!(machine.note_end(write), Some(Recovery::Reopen));
    machine.note_reopened();
    assert!(machine.note_start(&in_transaction(&[commit]), commit).is_some());
}

#[test]
fn a_commit_that_fails_at_the_end_of_another_statement_fails_the_next_use() {
    let (busy, second) = (stepped("UPDATE t SET n = 1"), stepped("UPDATE u SET n = 2"));
    let running = |running| Connection { running, ..Connection::default() };
    for (at_start, is_reported) in [(vec![busy], false), (vec![second, busy], true)] {
        let (mut machine, host) = (writer(), running(vec![busy]));
        machine.note_write_start(&running(at_start));
        let failure = machine.commit_failed(Some(&host), outage());
        machine.note_unsaved(&host, &failure, false);
        unlock(&mut machine, &host, codes::LOCK_NONE);
        assert_eq!(machine.report_late(Some(&host)).is_err(), is_reported);
    }
}

#[test]
fn a_commit_that_fails_as_a_statement_is_reset_fails_the_next_use_once() {
    let reset = Statement { is_at_a_row: true, ..stepped("UPDATE t SET n = 1 RETURNING n") };
    let (mut machine, host) = (writer(), Connection { running: vec![reset], ..Connection::default() });
    let failure = machine.commit_failed(Some(&host), outage());
    machine.note_unsaved(&host, &failure, false);
    unlock(&mut machine, &host, codes::LOCK_NONE);
    let next = Connection { running: vec![stepped("SELECT 1")], ..Connection::default() };
    assert_eq!(machine.report_late(Some(&next)).unwrap_err().code, codes::IOERR_LOCK);
    assert!(machine.report_late(Some(&next)).is_ok());
}

#[test]
fn a_release_that_has_rolled_back_cannot_be_repeated() {
    let host = Connection { running: vec![stepped("RELEASE s")], ..Connection::default() };
    let forgets = |error| must_forget_savepoints(&host, &writer().commit_failed(Some(&host), error));
    assert_eq!([conflict(), Error::Unknown("lost".into())].map(forgets), [false, true]);
}

#[test]
fn a_cursor_that_outlives_a_rollback_is_kept_from_a_mixed_cache() {
    let (mut machine, host) = (writer(), Connection::default());
    assert!(machine.note_unlock(codes::LOCK_SHARED, true));
    assert!(machine.check_read(Some(&host)).is_err());
    unlock(&mut machine, &host, codes::LOCK_NONE);
    assert!(machine.check().is_ok());
}

#[test]
fn a_blob_that_only_reads_changes_no_cookie() {
    // A module may open one in the middle of a preparation, which SQLite would then fail.
    for (user, changes) in [(stepped(""), false), (stepped("SELECT * FROM search"), true)] {
        let (mut machine, mut header) = (writer(), [0; 100]);
        machine.read_failed(Some(&in_transaction(&[stepped(MODULES)])), &outage());
        unlock(&mut machine, &Connection::default(), codes::LOCK_NONE);
        machine.before_snapshot(Some(&Connection { running: vec![user], ..Connection::default() })).unwrap();
        machine.skew_cookie(&mut header, 0);
        assert_eq!(header != [0; 100], changes);
    }
}

/// Whether an empty transaction takes the place of one that has ended inside a write, to which this had happened.
fn stays_failed(happen: impl Fn(&mut Machine<Connection>, &Connection)) -> bool {
    let (mut machine, outside) = (Machine::default(), Connection::default());
    let [begin, write] = ["BEGIN", "INSERT OR ROLLBACK INTO t VALUES (1)"].map(stepped);
    let start = |machine: &mut Machine<Connection>, host: &Connection, statement| {
        machine.stand_in(host, statement);
        machine.note_start(host, statement);
    };
    let end = |machine: &mut Machine<Connection>, host: &Connection, statement| {
        machine.note_end(statement).or_else(|| machine.keep_stand_in(host, statement, false))
    };
    start(&mut machine, &outside, begin);
    end(&mut machine, &in_transaction(&[]), begin);
    start(&mut machine, &in_transaction(&[write]), write);
    happen(&mut machine, &in_transaction(&[write]));
    matches!(end(&mut machine, &outside, write), Some(Recovery::Reopen))
}

#[test]
fn a_transaction_that_rolls_itself_back_does_not_stay_failed() {
    let refuse = |error: fn() -> Error| {
        move |machine: &mut Machine<Connection>, host: &Connection| {
            let failure = machine.lock_failed(Some(host), &error());
            machine.note_failure(host, &failure);
        }
    };
    assert!(stays_failed(refuse(outage)));
    assert!(stays_failed(|machine, _| machine.note_interrupted_write()));
    assert!(!stays_failed(refuse(conflict)), "SQLite has asked again for a lock that was busy");
    assert!(!stays_failed(|machine, _| drop(machine.take_pragmas(false, true))), "its snapshot has moved");
}
