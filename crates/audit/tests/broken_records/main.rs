//! Each checker accepts a right record, and rejects one that breaks its promise.

mod features;

use pagefold_audit::check::check;
use pagefold_audit::record::*;
use rusqlite::ffi::{
    SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_CORRUPT, SQLITE_IOERR_FSYNC, SQLITE_IOERR_READ, SQLITE_IOERR_WRITE,
};

const X: Key = 1;
const Y: Key = 2;
const WINDOW: Micros = 10 * SECOND;

// Positions in `right()`.
const FIRST: usize = 0;
const SECOND_WRITER: usize = 1;
const REFUSED: usize = 2;
const ABANDONED: usize = 3;
const READER: usize = 4;
const SNAPSHOT: usize = 5;
const SURVEY: usize = 6;

fn stamp(version: u64) -> Option<Stamp> {
    Some(Stamp { version, time: version as Micros * 100 })
}

fn failure(code: i32, text: &str) -> Option<Failure> {
    Some(Failure { code, from_commit: true, text: text.into() })
}

/// A transaction that reads both lists at a version, and then appends one element to both.
fn transaction(start: Micros, version: u64, seen: &[Element], append: Option<Element>) -> Transaction {
    let appends =
        append.into_iter().flat_map(|element| [Op::Append(X, element, 0), Op::Append(Y, element + 1, 0)]);
    let ops = [Op::Read(X, Y)].into_iter().chain(appends).collect();
    let mut transaction = Transaction {
        request: Request {
            client: start as u32,
            database: "db".into(),
            region: Region::First,
            timeout: None,
            mode: Mode::Deferred,
            ops,
            start,
        },
        answer: Answer { outcome: Outcome::Committed, end: Some(start + 50), ..Answer::default() },
    };
    read(&mut transaction, version, seen, seen);
    transaction.answer.committed = stamp(version + u64::from(append.is_some()));
    transaction
}

/// Makes a transaction report a version, and see these writers' appends in each list.
fn read(transaction: &mut Transaction, version: u64, in_x: &[Element], in_y: &[Element]) {
    let lists = [(X, in_x.to_vec()), (Y, in_y.iter().map(|element| element + 1).collect())];
    transaction.answer.reads = vec![(0, lists.into_iter().filter(|(_, list)| !list.is_empty()).collect())];
    transaction.answer.saw = stamp(version);
}

fn right() -> Record {
    let mut transactions = vec![
        transaction(180, 1, &[], Some(10)),
        transaction(280, 2, &[10], Some(20)),
        transaction(290, 2, &[10], Some(30)),
        transaction(400, 3, &[10, 20], Some(40)),
        transaction(500, 3, &[10, 20], None),
        transaction(600, 2, &[10], None),
        transaction(700, 3, &[10, 20], None),
    ];
    let refused = &mut transactions[REFUSED].answer;
    (refused.outcome, refused.committed, refused.failure) = (Outcome::Failed, None, failure(SQLITE_BUSY, ""));
    let abandoned = &mut transactions[ABANDONED].answer;
    (abandoned.outcome, abandoned.committed) = (Outcome::Abandoned, None);
    transactions[SNAPSHOT].request.mode = Mode::AtTime(299);
    transactions[SURVEY].request.mode = Mode::Survey;
    Record { transactions, windows: [("db".into(), WINDOW)].into(), ..Record::default() }
}

fn violated(record: &Record) -> Vec<&'static str> {
    check(record)
        .into_iter()
        .filter(|verdict| !verdict.violations.is_empty())
        .map(|verdict| verdict.promise)
        .collect()
}

#[track_caller]
fn assert_caught(promise: &str, damage: impl FnOnce(&mut [Transaction])) {
    let mut record = right();
    damage(&mut record.transactions);
    assert!(violated(&record).contains(&promise), "only {:?} objected", violated(&record));
}

fn lose_answer(transaction: &mut Transaction) {
    let answer = &mut transaction.answer;
    (answer.outcome, answer.committed, answer.end) = (Outcome::Unknown, None, None);
}

#[test]
fn a_right_record_is_accepted() {
    assert_eq!(violated(&right()), [""; 0]);
}

#[test]
fn a_commit_whose_answer_was_lost_may_be_saved_or_not() {
    let mut record = right();
    lose_answer(&mut record.transactions[SECOND_WRITER]);
    lose_answer(&mut record.transactions[REFUSED]);
    record.transactions[REFUSED].answer.failure = None;
    assert_eq!(violated(&record), [""; 0]);
}

#[test]
fn an_empty_record_is_not_accepted() {
    assert_eq!(violated(&Record::default()), ["recovers"]);
}

#[test]
fn a_lost_repeated_or_unreadable_commit_is_not_durable() {
    assert_caught("durable", |t| read(&mut t[SURVEY], 2, &[10], &[10]));
    assert_caught("durable", |t| read(&mut t[SURVEY], 4, &[10, 20, 20], &[10, 20, 20]));
    assert_caught("durable", |t| t[SURVEY].answer.reads.clear());
}

#[test]
fn a_commit_on_stale_reads_is_not_serializable() {
    for promise in ["serializable", "strict order (adya)"] {
        assert_caught(promise, |t| {
            t[SECOND_WRITER].request.start = 185;
            read(&mut t[SECOND_WRITER], 1, &[], &[]);
        });
    }
}

#[test]
fn a_commit_that_was_busy_but_saved_is_not_serializable() {
    for promise in ["serializable", "strict order (adya)"] {
        assert_caught(promise, |t| read(&mut t[SURVEY], 4, &[10, 20, 30], &[10, 20, 30]));
    }
}

#[test]
fn a_read_that_misses_an_acknowledged_commit_is_stale() {
    for promise in ["one version", "strict order (adya)"] {
        assert_caught(promise, |t| read(&mut t[READER], 2, &[10], &[10]));
    }
}

#[test]
fn even_a_transaction_that_fails_must_see_one_committed_version() {
    assert_caught("one version", |t| read(&mut t[REFUSED], 2, &[10], &[10, 20]));
    assert_caught("one version", |t| read(&mut t[ABANDONED], 3, &[10, 20, 30], &[10, 20, 30]));
    assert_caught("one version", |t| read(&mut t[ABANDONED], 3, &[10, 20], &[]));
}

#[test]
fn a_transaction_must_see_its_own_appends() {
    assert_caught("one version", |t| {
        t[REFUSED].request.ops.push(Op::Read(X, X));
        t[REFUSED].answer.reads.push((3, vec![(X, vec![10])]));
    });
}

#[test]
fn a_snapshot_must_be_the_last_commit_at_or_before_its_time() {
    assert_caught("exact history", |t| t[SNAPSHOT].request.mode = Mode::AtTime(300));
    assert_caught("exact history", |t| t[SNAPSHOT].request.mode = Mode::AtTime(199));
    assert_caught("exact history", |t| t[SNAPSHOT].request.mode = Mode::AtVersion(3));
    assert_caught("exact history", |t| read(&mut t[SNAPSHOT], 2, &[10, 20], &[10, 20]));
}

#[test]
fn a_time_is_refused_when_it_has_expired_and_not_before() {
    assert_caught("exact history", |t| {
        let failure = failure(SQLITE_CANTOPEN, "that time has expired");
        t[SNAPSHOT].answer =
            Answer { outcome: Outcome::Failed, failure, end: Some(650), ..Answer::default() };
    });
    assert_caught("exact history", |t| {
        (t[SNAPSHOT].request.start, t[SNAPSHOT].answer.end) = (2 * WINDOW, Some(3 * WINDOW))
    });
}

#[test]
fn a_time_far_in_the_future_is_refused() {
    assert_caught("exact history", |t| t[READER].request.mode = Mode::AtTime(3600 * SECOND));
}

#[test]
fn a_copy_must_equal_its_version() {
    for via in [Via::Fork, Via::Restore, Via::Export] {
        let mut record = right();
        record.transactions[SNAPSHOT].request.mode = Mode::Copy(via, stamp(2).unwrap());
        assert_eq!(violated(&record), [""; 0]);
        for wrong in [&[][..], &[10, 20], &[10, 50]] {
            read(&mut record.transactions[SNAPSHOT], 2, wrong, wrong);
            assert!(violated(&record).contains(&"equal copies"));
        }
    }
}

#[test]
fn a_stale_reader_misses_only_other_processes_latest_commits() {
    let verdict = |staleness, client| {
        let mut record = right();
        let reader = &mut record.transactions[READER];
        (reader.request.mode, reader.request.client) = (Mode::Stale(staleness), client);
        read(reader, 2, &[10], &[10]);
        violated(&record)
    };
    assert_eq!(verdict(200, 500), [""; 0]);
    assert_eq!(verdict(100, 500), ["one version"]);
    assert_eq!(verdict(200, right().transactions[SECOND_WRITER].request.client + 1), ["one version"]);
}

#[test]
fn an_abandoned_undone_or_partial_transaction_must_not_show() {
    assert_caught("all or nothing", |t| read(&mut t[SURVEY], 4, &[10, 20, 40], &[10, 20, 40]));
    assert_caught("all or nothing", |t| t[FIRST].request.ops[1] = Op::Undone(X, 10, 0));
    assert_caught("all or nothing", |t| {
        lose_answer(&mut t[ABANDONED]);
        read(&mut t[SURVEY], 4, &[10, 20, 40], &[10, 20]);
    });
    assert_caught("all or nothing", |t| {
        lose_answer(&mut t[SECOND_WRITER]);
        read(&mut t[READER], 3, &[10, 20], &[10]);
    });
}

#[test]
fn two_histories_are_a_fork() {
    assert_caught("no forks", |t| {
        (t[REFUSED].answer.outcome, t[REFUSED].answer.committed) = (Outcome::Committed, stamp(3))
    });
    assert_caught("no forks", |t| read(&mut t[READER], 3, &[10, 30], &[10, 30]));
    assert_caught("no forks", |t| t[READER].answer.saw = Some(Stamp { version: 3, time: 301 }));
}

#[test]
fn going_back_while_a_disk_is_replaced_is_a_stale_vote() {
    for position in [READER, SURVEY] {
        let mut record = right();
        record.marks.push(Mark { start: 250, end: 450, recovered: 550, lost_disk: true, ..Mark::default() });
        assert_eq!(violated(&record), [""; 0]);
        read(&mut record.transactions[position], 2, &[10], &[10]);
        assert!(violated(&record).contains(&"no stale votes"));
    }
}

#[test]
fn a_conflict_is_never_another_error() {
    for code in [SQLITE_IOERR_WRITE, SQLITE_CORRUPT] {
        assert_caught("honest errors", |t| t[REFUSED].answer.failure = failure(code, ""));
    }
}

#[test]
fn a_healthy_cluster_refuses_a_snapshot_only_for_its_time() {
    assert_caught("honest errors", |t| t[SNAPSHOT].answer.failure = failure(SQLITE_CANTOPEN, "no answer"));
}

#[test]
fn a_time_is_in_doubt_only_where_a_wrong_clock_could_not_be_overruled() {
    const ALL: &str = "AllServers:ClockForward";
    const DOUBT: &str = "a server's clock was wrong";
    let is_excused = |kind: &str, start, mode, text| {
        let mut record = right();
        record.clock_error = kind.ends_with(" of several machines").into();
        if kind.ends_with(" that dates a commit") {
            record.transactions[READER].answer.saw = Some(Stamp { version: 3, time: 120 * SECOND });
        }
        let end = if kind.ends_with(" with no commit") { start + 10 } else { start + 50 };
        let kinds = vec![kind.split(' ').next().unwrap().into()];
        record.marks.push(Mark { kinds, start, end, recovered: end, wrong_clock: true, ..Mark::default() });
        record.transactions[SNAPSHOT].request.mode = mode;
        record.transactions[SNAPSHOT].answer.failure = failure(SQLITE_CANTOPEN, text);
        !violated(&record).contains(&"honest errors")
    };
    assert!(is_excused(ALL, 250, Mode::AtTime(299), DOUBT));
    assert!(!is_excused(ALL, 250, Mode::AtTime(299), "no answer"));
    assert!(!is_excused("Server:ClockForward of several machines", 250, Mode::AtTime(299), DOUBT));
    assert!(!is_excused("Server:ClockBack of several machines", 250, Mode::AtTime(255), DOUBT));
    assert!(!is_excused("Server:ClockForward", 250, Mode::AtTime(299), DOUBT));
    assert!(is_excused("Server:ClockForward that dates a commit", 250, Mode::AtTime(299), DOUBT));
    assert!(is_excused("AllServers:ClockBack", 250, Mode::AtTime(201), DOUBT));
    assert!(
        !is_excused("AllServers:ClockBack", 250, Mode::AtTime(199), DOUBT),
        "a time before a sound commit"
    );
    assert!(!is_excused("Server:ClockForward that dates a commit", 250, Mode::AtTime(121 * SECOND), DOUBT));
    assert!(is_excused("AllServers:ClockBack", 250, Mode::AtTime(255), DOUBT));
    assert!(!is_excused("AllServers:ClockBack", 250, Mode::AtTime(301), DOUBT));
    assert!(!is_excused("AllServers:ClockBack with no commit", 250, Mode::AtTime(255), DOUBT));
    assert!(!is_excused("Server:ClockBack with no commit", 250, Mode::AtTime(255), DOUBT));
    assert!(!is_excused("Server:Kill", 250, Mode::AtTime(255), DOUBT));
    assert!(!is_excused(ALL, 250, Mode::AtTime(249), DOUBT), "a time before the jump");
    assert!(!is_excused(ALL, 250, Mode::AtTime(601 * SECOND), DOUBT), "a date that no clock showed");
    assert!(!is_excused(ALL, 250, Mode::AtTime(300), DOUBT), "a commit's own time");
    assert!(!is_excused(ALL, 250, Mode::AtVersion(2), DOUBT));
    assert!(!is_excused(ALL, 800, Mode::AtTime(900), DOUBT), "a refusal before the jump");
}

#[test]
fn a_brief_fault_neither_damages_a_pack_nor_ends_an_open_snapshot() {
    let verdict = |text| {
        let mut record = right();
        record.marks.push(Mark { start: 250, end: 450, recovered: 550, ..Mark::default() });
        record.transactions[REFUSED].answer.failure =
            failure(SQLITE_IOERR_READ, text).map(|failure| Failure { from_commit: false, ..failure });
        violated(&record)
    };
    assert_eq!(verdict("no answer"), [""; 0]);
    assert_eq!(verdict("version 2 has expired"), ["honest errors"]);
    assert_eq!(verdict("the history is damaged"), ["honest errors"]);
}

#[test]
fn a_server_that_is_asked_to_stop_fails_no_transaction() {
    let mut record = right();
    let kinds = vec!["Server:Restart".into()];
    record.marks.push(Mark { kinds, start: 250, end: 450, recovered: 550, ..Mark::default() });
    record.transactions[SNAPSHOT].answer.failure = failure(SQLITE_CANTOPEN, "no answer");
    record.transactions[SNAPSHOT].request.start = 500;
    assert_eq!(violated(&record), ["honest errors"]);
}

#[test]
fn an_outcome_may_be_unknown_only_in_an_outage_that_outlasts_the_timeout() {
    let mut record = right();
    let answer = &mut record.transactions[REFUSED].answer;
    (answer.outcome, answer.failure) = (Outcome::Unknown, failure(SQLITE_IOERR_FSYNC, ""));
    record.marks.push(Mark { start: 250, end: 450, recovered: 550, ..Mark::default() });
    record.transactions[REFUSED].answer.end = Some(60 * SECOND);
    assert_eq!(violated(&record), ["honest errors"]);
    record.marks[0].outage = true;
    assert_eq!(violated(&record), [""; 0]);
    record.transactions[REFUSED].answer.end = Some(7 * SECOND);
    assert_eq!(violated(&record), ["honest errors"]);
}
