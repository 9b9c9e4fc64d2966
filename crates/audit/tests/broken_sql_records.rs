//! Each checker of the SQL clients' record accepts a right record, and rejects one that breaks its promise.

use pagefold_audit::record::{Mark, Micros, SECOND};
use pagefold_audit::sql::call::{Call, Error, Kind, Output};
use pagefold_audit::sql::check::check;
use pagefold_audit::sql::record::{Exchange, Record, Reply, Session};
use pagefold_protocol::Ids;
use rusqlite::Connection;
use rusqlite::ffi::{
    SQLITE_ABORT, SQLITE_BUSY, SQLITE_BUSY_SNAPSHOT, SQLITE_CONSTRAINT_CHECK, SQLITE_CORRUPT_VTAB,
    SQLITE_ERROR, SQLITE_INTERRUPT, SQLITE_IOERR_FSYNC, SQLITE_IOERR_READ,
};
use tempfile::TempDir;

const SCHEMA: &str = "
    CREATE TABLE t(id INTEGER PRIMARY KEY, n CHECK (n >= 0)); INSERT INTO t VALUES (1, 0), (2, 0);
    CREATE TABLE bills(id INTEGER PRIMARY KEY AUTOINCREMENT, n);
    CREATE TABLE tags(name TEXT PRIMARY KEY); CREATE TABLE notes(text UNIQUE);
    CREATE VIRTUAL TABLE text4 USING fts4(body); INSERT INTO text4 VALUES ('one'), ('two');
    CREATE VIRTUAL TABLE text5 USING fts5(body); INSERT INTO text5 VALUES ('one'), ('two');
    CREATE VIRTUAL TABLE zones USING rtree(id, west, east); INSERT INTO zones VALUES (1, 0, 1);";
const ONE: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
const TWO: &str = "UPDATE t SET n = n + 1 WHERE id = 2";
const ADD: &str = "INSERT INTO t(n) VALUES (7) RETURNING id";
const BILL: &str = "INSERT INTO bills(n) VALUES (7) RETURNING id";
const SUM: &str = "SELECT sum(n) FROM t";
const REPLAY: &str = "serial replay";
const SILENT_LOSS: &str = "no silent loss";
const IDS: &str = "ids";
const ERRORS: &str = "honest errors in SQL";

/// Writes the record of a database that begins at version 1, one call at a time.
struct Story {
    record: Record,
    marks: Vec<Mark>,
    folder: TempDir,
    clock: Micros,
    in_transaction: bool,
    version: u64,
}

impl Story {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (record, marks) = (Record::default(), Vec::new());
        let mut story = Self { record, marks, folder, clock: 0, in_transaction: false, version: 1 };
        story.holds(1, &[]).connect();
        story
    }

    fn connect(&mut self) -> &mut Self {
        self.record.sessions.push(Session { timeout: SECOND, ..Session::default() });
        self.in_transaction = false;
        self
    }

    fn traced(&mut self) -> &mut Self {
        self.record.sessions.last_mut().unwrap().is_traced = true;
        self
    }

    fn during_fault(&mut self) -> &mut Self {
        self.marks.push(Mark { recovered: Micros::MAX, ..Mark::default() });
        self
    }

    /// Adds a copy of a version, which is the first one after these statements.
    fn holds(&mut self, version: u64, statements: &[&str]) -> &mut Self {
        let path = Record::copy_path(self.folder.path(), version);
        let script = format!("PRAGMA synchronous = OFF; {SCHEMA} {}", statements.join(";"));
        Connection::open(&path).unwrap().execute_batch(&script).unwrap();
        self.record.copies.insert(version, path);
        self
    }

    fn call(&mut self, kind: Kind, sql: &str, output: Output) -> &mut Self {
        self.clock += 10;
        let (in_transaction, version) = (self.in_transaction, Some(self.version));
        let reply = Some(Reply { output, in_transaction, version, end: self.clock + 1 });
        let exchange = Exchange { start: self.clock, call: Call::new(kind, sql), reply };
        self.record.sessions.last_mut().unwrap().exchanges.push(exchange);
        self
    }

    fn begin(&mut self) -> &mut Self {
        self.call(Kind::Begin, "BEGIN", Output::default()).leaves_open(true)
    }

    fn commit(&mut self) -> &mut Self {
        self.call(Kind::Commit, "COMMIT", Output::default()).leaves_open(false)
    }

    fn lose_commit(&mut self) -> &mut Self {
        self.commit().fails(SQLITE_BUSY).leaves_open(true)
    }

    fn roll_back(&mut self) -> &mut Self {
        self.call(Kind::Rollback, "ROLLBACK", Output::default()).leaves_open(false)
    }

    fn write(&mut self, sql: &str) -> &mut Self {
        self.call(Kind::Write, sql, Output { changes: 1, ..Output::default() })
    }

    fn insert(&mut self, sql: &str, id: i64) -> &mut Self {
        let output = Output { rows: vec![id.to_string()], changes: 1, id: Some(id), ..Output::default() };
        self.call(Kind::Insert, sql, output)
    }

    fn add(&mut self, id: i64) -> &mut Self {
        self.insert(ADD, id)
    }

    fn bill(&mut self, id: i64) -> &mut Self {
        self.insert(BILL, id)
    }

    fn loose(&mut self) -> &mut Self {
        self.record.ids = Ids::Loose;
        self
    }

    fn exact_in(&mut self, table: &str) -> &mut Self {
        self.record.exact_tables.push(table.into());
        self
    }

    fn ordered(&mut self) -> &mut Self {
        self.record.ids = Ids::Ordered;
        self
    }

    fn declared(&mut self) -> &mut Self {
        self.record.ids = Ids::Declared;
        self
    }

    /// Inserts into the table that has another key.
    fn tag(&mut self, name: &str, id: i64) -> &mut Self {
        self.insert(&format!("INSERT INTO tags(name) VALUES ('{name}') RETURNING rowid"), id)
    }

    /// Adds a copy in which the bills have these ids.
    fn holds_bills(&mut self, version: u64, ids: &[i64], then: &str) -> &mut Self {
        let inserts = Vec::from_iter(ids.iter().map(|id| format!("INSERT INTO bills VALUES ({id}, 7)")));
        self.holds(version, &[&inserts.join(";"), then])
    }

    fn sum(&mut self, sum: u64) -> &mut Self {
        self.call(Kind::Read, SUM, Output { rows: vec![sum.to_string()], ..Output::default() })
    }

    // The methods from here on amend the last call.

    fn last(&mut self) -> &mut Option<Reply> {
        &mut self.record.sessions.last_mut().unwrap().exchanges.last_mut().unwrap().reply
    }

    fn amend(&mut self, change: impl FnOnce(&mut Reply)) -> &mut Self {
        change(self.last().as_mut().unwrap());
        self
    }

    fn at(&mut self, version: u64) -> &mut Self {
        self.version = version;
        self.amend(|reply| reply.version = Some(version))
    }

    fn leaves_open(&mut self, open: bool) -> &mut Self {
        self.in_transaction = open;
        self.amend(|reply| reply.in_transaction = open)
    }

    fn fails(&mut self, code: i32) -> &mut Self {
        self.amend(|reply| reply.output = Output { error: error(code), ..Output::default() })
    }

    fn fails_unheard(&mut self, code: i32) -> &mut Self {
        self.amend(|reply| reply.output.ignored = error(code))
    }

    fn times_out(&mut self, code: i32) -> &mut Self {
        self.clock += SECOND;
        self.fails(code).leaves_open(false).amend(|reply| reply.end += SECOND)
    }

    fn is_killed(&mut self) -> &mut Self {
        *self.last() = None;
        self.connect()
    }

    #[track_caller]
    fn breaks(&self, promises: &[&str]) {
        let mut verdicts = check(std::slice::from_ref(&self.record), &self.marks);
        verdicts.retain(|verdict| !verdict.violations.is_empty());
        assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| verdict.promise)), promises, "{verdicts:#?}");
    }
}

fn error(code: i32) -> Option<Error> {
    Some(Error { code, text: String::new() })
}

#[test]
fn a_right_record_is_accepted() {
    let mut story = Story::new();
    story.begin().write(ONE).sum(1).write(TWO).commit().at(2);
    story.begin().write(ONE).sum(3).lose_commit().lose_commit().roll_back();
    story.write("UPDATE t SET n = -1").fails(SQLITE_CONSTRAINT_CHECK).add(3).at(3).sum(9);
    story.holds(3, &[ONE, TWO, ADD]).breaks(&[]);
}

#[test]
fn a_record_without_copies_is_not_accepted() {
    let mut story = Story::new();
    story.record.copies.clear();
    story.breaks(&[REPLAY]);
}

#[test]
fn an_acknowledged_commit_that_is_lost_halved_or_repeated_is_caught() {
    for saved in [&[][..], &[TWO], &[ONE, TWO, ONE, TWO]] {
        Story::new().begin().write(ONE).write(TWO).commit().at(2).holds(2, saved).breaks(&[REPLAY]);
    }
    Story::new().write(ONE).at(2).breaks(&[REPLAY]);
}

#[test]
fn a_commit_on_stale_reads_is_caught_though_its_writes_are_right() {
    let mut story = Story::new();
    story.begin().sum(0).write(TWO).commit().at(3).connect();
    story.clock = 0;
    story.write(ONE).at(2).holds(3, &[ONE, TWO]).breaks(&[REPLAY]);
}

#[test]
fn a_wrong_answer_is_caught_in_an_attempt_that_fails() {
    Story::new().begin().write(ONE).sum(0).lose_commit().roll_back().breaks(&[REPLAY]);
    Story::new().begin().add(2).roll_back().breaks(&[REPLAY]);
    Story::new().begin().write("DELETE FROM t").roll_back().breaks(&[REPLAY]);
    Story::new().write(ONE).fails(SQLITE_CONSTRAINT_CHECK).breaks(&[REPLAY]);
    Story::new().sum(5).amend(|reply| reply.output.error = error(SQLITE_BUSY)).breaks(&[REPLAY]);
}

#[test]
fn a_write_that_was_refused_or_rolled_back_may_not_be_saved() {
    Story::new().write(ONE).fails(SQLITE_BUSY).holds(2, &[ONE]).breaks(&[REPLAY]);
    Story::new().begin().write(ONE).roll_back().holds(2, &[ONE]).breaks(&[REPLAY]);
    Story::new().begin().write(ONE).is_killed().holds(2, &[ONE]).breaks(&[REPLAY]);
    for (saved, broken) in [(&[TWO][..], &[][..]), (&[ONE, TWO], &[REPLAY])] {
        let mut story = Story::new();
        story.begin().write(ONE).fails(SQLITE_BUSY).write(TWO).commit().at(2).holds(2, saved).breaks(broken);
    }
}

#[test]
fn an_unknown_outcome_is_saved_whole_and_once_or_not_at_all() {
    let in_doubt = |killed| {
        let mut story = Story::new();
        story.begin().write(ONE).write(TWO).commit();
        _ = if killed { story.is_killed() } else { story.times_out(SQLITE_IOERR_FSYNC) };
        story
    };
    for killed in [false, true] {
        in_doubt(killed).breaks(&[]);
        in_doubt(killed).holds(2, &[ONE, TWO]).breaks(&[]);
        in_doubt(killed).holds(2, &[TWO]).breaks(&[REPLAY]);
        in_doubt(killed).holds(2, &[ONE, TWO]).holds(3, &[ONE, TWO, ONE, TWO]).breaks(&[REPLAY]);
    }
    Story::new().write(ONE).is_killed().holds(2, &[ONE]).breaks(&[]);
}

#[test]
fn two_makers_of_one_version_are_caught() {
    let mut story = Story::new();
    story.write(ONE).at(2).connect();
    story.clock = 0;
    story.write(ONE).holds(2, &[ONE]).breaks(&[REPLAY]);
}

#[test]
fn the_replay_finds_its_way_again_after_a_difference() {
    let mut story = Story::new();
    story.write(ONE).at(2).holds(2, &[TWO]).write(ONE).at(3).holds(3, &[TWO, ONE]).sum(2).sum(9);
    assert_eq!(check(&[story.record], &[])[0].violations.len(), 2);
}

#[test]
fn damage_is_caught_that_only_a_modules_own_check_sees() {
    let damages = [
        "UPDATE text5_data SET block = x'0101' WHERE id = 1",
        "DELETE FROM text4_segdir",
        "INSERT INTO zones_rowid VALUES (9, 1)",
    ];
    for damage in damages {
        Story::new().write(ONE).at(2).holds(2, &[ONE, damage]).breaks(&["sound files"]);
    }
}

#[test]
fn an_old_snapshot_is_caught() {
    Story::new().write(ONE).at(2).connect().sum(0).at(1).holds(2, &[ONE]).breaks(&["fresh snapshots in SQL"]);
}

#[test]
fn a_write_after_a_failed_commit_must_fail() {
    let doomed = || {
        let mut story = Story::new();
        story.begin().write(ONE).lose_commit().write(TWO);
        story
    };
    doomed().breaks(&[SILENT_LOSS]);
    doomed().fails(SQLITE_BUSY).breaks(&[]);
}

#[test]
fn a_transaction_that_has_written_ends_only_with_an_error_that_is_not_retried() {
    let doomed = || {
        let mut story = Story::new();
        story.begin().write(ONE).lose_commit().write(TWO).leaves_open(false);
        story
    };
    doomed().at(2).holds(2, &[TWO]).breaks(&[SILENT_LOSS]);
    doomed().fails(SQLITE_BUSY).breaks(&[SILENT_LOSS]);
    doomed().fails(SQLITE_INTERRUPT).write(TWO).at(2).holds(2, &[TWO]).breaks(&[]);
    Story::new()
        .begin()
        .add(3)
        .fails_unheard(SQLITE_BUSY)
        .leaves_open(false)
        .during_fault()
        .breaks(&[SILENT_LOSS]);
    Story::new().begin().write(ONE).commit().fails(SQLITE_BUSY_SNAPSHOT).breaks(&[SILENT_LOSS]);
}

#[test]
fn a_repeated_commit_may_succeed_only_by_saving() {
    Story::new().begin().write(ONE).lose_commit().commit().breaks(&[REPLAY]);
    Story::new().begin().write(ONE).lose_commit().commit().at(2).holds(2, &[ONE]).breaks(&[]);
}

#[test]
fn a_rollback_that_nobody_hears_of_is_caught() {
    let mut story = Story::new();
    story
        .begin()
        .write(ONE)
        .write(TWO)
        .leaves_open(false)
        .at(2)
        .holds(2, &[TWO])
        .breaks(&[REPLAY, SILENT_LOSS]);
}

#[test]
fn a_client_that_carries_on_after_a_reported_rollback_is_outside_a_transaction() {
    let mut story = Story::new();
    story
        .begin()
        .write(ONE)
        .sum(1)
        .times_out(SQLITE_IOERR_READ)
        .write(TWO)
        .at(2)
        .holds(2, &[TWO])
        .breaks(&[]);
}

#[test]
fn a_failure_that_only_finalize_reports_needs_a_fault_and_must_fail_the_next_use() {
    let unheard = || {
        let mut story = Story::new();
        story.add(3).fails_unheard(SQLITE_BUSY).begin().sum(0);
        story
    };
    unheard().during_fault().breaks(&[SILENT_LOSS]);
    unheard().fails(SQLITE_BUSY).breaks(&[SILENT_LOSS]);
    unheard().fails(SQLITE_BUSY).during_fault().breaks(&[]);
}

#[test]
fn errors_that_are_not_the_documented_ones_are_caught() {
    Story::new().sum(0).fails(SQLITE_CORRUPT_VTAB).during_fault().breaks(&[ERRORS]);
    Story::new().write(ONE).fails(SQLITE_INTERRUPT).breaks(&[ERRORS]);
    Story::new().sum(0).fails(SQLITE_IOERR_READ).breaks(&[ERRORS]);
    Story::new().sum(0).fails(SQLITE_IOERR_READ).during_fault().breaks(&[]);
    Story::new().sum(0).times_out(SQLITE_IOERR_FSYNC).breaks(&[ERRORS]);
    Story::new().write(ONE).fails(SQLITE_IOERR_FSYNC).during_fault().breaks(&[ERRORS]);
    Story::new().sum(0).amend(|reply| reply.version = None).breaks(&[ERRORS]);
}

#[test]
fn only_a_write_in_a_traced_transaction_is_aborted_and_only_by_an_outage() {
    Story::new().traced().begin().write(ONE).fails(SQLITE_ABORT).during_fault().breaks(&[]);
    Story::new().traced().begin().write(ONE).fails(SQLITE_ABORT).breaks(&[ERRORS]);
    Story::new().traced().begin().sum(0).fails(SQLITE_ABORT).during_fault().breaks(&[ERRORS]);
    Story::new().traced().write(ONE).fails(SQLITE_ABORT).during_fault().breaks(&[ERRORS]);
    Story::new().begin().write(ONE).fails(SQLITE_ABORT).during_fault().breaks(&[ERRORS]);
}

#[test]
fn only_a_blob_may_fail_with_no_reason_and_only_in_an_outage() {
    let story = |kind, text: &str| {
        let (mut story, error) = (Story::new(), Some(Error { code: SQLITE_ERROR, text: text.into() }));
        story.call(kind, ONE, Output { error, ..Output::default() });
        story
    };
    let blob = Kind::Blob { row: 1, offset: 0, bytes: 0 };
    story(blob, "SQL logic error").during_fault().breaks(&[]);
    story(blob, "SQL logic error").breaks(&[ERRORS]);
    story(blob, "no such table: files").during_fault().breaks(&[ERRORS]);
    story(Kind::Write, "SQL logic error").during_fault().breaks(&[ERRORS]);
}

#[test]
fn only_an_attempt_that_does_not_commit_may_count_on_ids_to_come() {
    Story::new().begin().add(5).add(6).sum(14).lose_commit().roll_back().breaks(&[]);
    Story::new().begin().bill(5).roll_back().breaks(&[]);
    Story::new().begin().add(5).sum(14).roll_back().breaks(&[REPLAY]);
    Story::new().begin().add(5).add(4).roll_back().breaks(&[REPLAY, IDS]);
    Story::new().begin().add(5).amend(|reply| reply.output.id = Some(6)).roll_back().breaks(&[REPLAY]);
    let saved = ["INSERT INTO t VALUES (5, 7)"];
    Story::new().begin().add(5).commit().at(2).holds(2, &saved).breaks(&[REPLAY]);
    Story::new().begin().add(5).commit().is_killed().holds(2, &saved).breaks(&[REPLAY]);
    Story::new().declared().add(5).at(2).holds(2, &saved).breaks(&[REPLAY]);
    Story::new().loose().add(5).at(2).holds(2, &saved).breaks(&[]);
}

#[test]
fn declared_ids_are_loose_only_beside_another_primary_key() {
    let saved = ["INSERT INTO tags(rowid, name) VALUES (5, 'a')"];
    Story::new().declared().tag("a", 5).at(2).holds(2, &saved).breaks(&[]);
    Story::new().tag("a", 5).at(2).holds(2, &saved).breaks(&[REPLAY]);
    Story::new().declared().tag("a", 4).at(2).holds(2, &saved).breaks(&[REPLAY]);
    Story::new().declared().bill(5).at(2).holds_bills(2, &[5], "").breaks(&[REPLAY, IDS]);
    let (note, saved) = (
        "INSERT INTO notes(text) VALUES ('a') RETURNING rowid",
        ["INSERT INTO notes(rowid, text) VALUES (5, 'a')"],
    );
    Story::new().declared().insert(note, 5).at(2).holds(2, &saved).breaks(&[REPLAY]);
}

#[test]
fn a_loose_rowid_is_free_and_above_the_transactions_own_rows() {
    let saved = ["INSERT INTO tags(rowid, name) VALUES (5, 'a')"];
    Story::new().declared().tag("a", 5).at(2).tag("b", 5).at(3).holds(3, &saved).breaks(&[REPLAY]);
    Story::new().declared().begin().tag("a", 5).tag("b", 9).roll_back().breaks(&[]);
    Story::new().declared().begin().tag("a", 5).tag("b", 4).roll_back().breaks(&[IDS]);
}

#[test]
fn exact_ids_are_never_skipped_or_out_of_order_and_loose_ones_may_be() {
    let billed = |[first, second]: [i64; 2]| {
        let mut story = Story::new();
        story.bill(first).at(2).bill(second).at(3).holds_bills(3, &[first, second], "");
        story
    };
    billed([1, 2]).breaks(&[]);
    for ids in [[2, 3], [1, 3], [2, 1]] {
        billed(ids).breaks(&[REPLAY, IDS]);
        billed(ids).loose().breaks(&[]);
        billed(ids).loose().exact_in("notes").breaks(&[]);
        billed(ids).loose().exact_in("bills").breaks(&[REPLAY, IDS]);
    }
    billed([2, 5]).ordered().breaks(&[]);
    billed([5, 2]).ordered().breaks(&[REPLAY, IDS]);
}

#[test]
fn an_id_is_never_given_twice_even_after_its_row_has_gone() {
    let mut story = Story::new();
    story.loose().bill(4).at(2).write("DELETE FROM bills").at(3).bill(4).at(4);
    story.holds_bills(4, &[4], "").breaks(&[IDS]);
}

#[test]
fn a_commit_of_unknown_outcome_shares_its_id_with_no_other() {
    const CLEAR: &str = "DELETE FROM bills";
    for (id, broken) in [(5, &[][..]), (4, &[IDS])] {
        let mut earlier = Story::new();
        earlier.loose().bill(4).is_killed().holds_bills(2, &[4], "");
        earlier.write(CLEAR).at(3).bill(id).at(4).holds_bills(4, &[id], "").breaks(broken);

        let mut later = Story::new();
        later.loose().bill(4).at(2).write(CLEAR).at(3).holds_bills(3, &[4], CLEAR);
        later.bill(id).is_killed().holds_bills(4, &[id], "").breaks(broken);
    }
}

#[test]
fn an_exact_id_of_unknown_outcome_is_in_order() {
    let mut story = Story::new();
    story.bill(1).at(2).bill(2).at(3).holds_bills(3, &[1, 2], "").bill(3).is_killed();
    story.holds_bills(4, &[1, 2, 3], "").breaks(&[]);
    story.bill(4).is_killed().holds_bills(5, &[0, 1, 2, 3], "").breaks(&[REPLAY, IDS]);
}

#[test]
fn the_loose_id_that_was_seen_is_the_one_saved() {
    Story::new().loose().bill(4).at(2).holds_bills(2, &[5], "").breaks(&[REPLAY]);
    Story::new().loose().begin().bill(4).commit().is_killed().holds_bills(2, &[5], "").breaks(&[REPLAY]);
    Story::new().loose().bill(4).is_killed().holds_bills(2, &[5], "").breaks(&[]);
}

#[test]
fn a_sequence_that_falls_is_caught() {
    let mut story = Story::new();
    story.loose().bill(4).at(2).bill(2).at(3);
    story.holds_bills(3, &[4, 2], "UPDATE sqlite_sequence SET seq = 2").breaks(&[REPLAY, IDS]);
}
