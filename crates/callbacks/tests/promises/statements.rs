//! A statement is validated by its rows only if it alone has used pages, and has run the program that was followed.

use pagefold_callbacks::{Account, Next, StatementView, Tracker};

use crate::world::{Connection, Statement, in_transaction, stepped};

const QUERY: &str = "SELECT n FROM t";
const RETURNING: &str = "UPDATE t SET n = 1 RETURNING n";
const ABANDON: Option<Next> = Some(Next::Account(Account::Abandon));

/// A statement that the client has begun, and that SQLite has then started to run.
fn begun(text: &'static str) -> (Tracker<Connection>, Connection, Statement) {
    let (mut tracker, statement) = (Tracker::default(), stepped(text));
    let host = in_transaction(&[statement]);
    assert_eq!(tracker.note_start(&host, statement, false, false), None);
    let run = tracker.prepare(statement, text);
    tracker.note_begun(&host, statement, run, 0);
    let statement = Statement { runs: 1, steps: 9, ..statement };
    (tracker, in_transaction(&[statement]), statement)
}

fn ended(statement: Statement) -> Statement {
    Statement { is_running: false, ..statement }
}

#[test]
fn a_query_is_finished_only_if_every_page_that_was_used_was_its_own() {
    for strays in [0, 1] {
        let (mut tracker, mut host, query) = begun(QUERY);
        assert_eq!(tracker.note_fetch(&host, false), None);
        host.page_accesses = 1 + strays;
        let finish = Some(Next::Finish { statement: query.id(), steps: 9 });
        assert_eq!(tracker.note_end(&host, ended(query), true), if strays == 0 { finish } else { ABANDON });
    }
}

#[test]
fn one_that_has_been_prepared_again_or_run_twice_is_abandoned() {
    for (reprepares, runs) in [(1, 1), (0, 2)] {
        let (mut tracker, host, query) = begun(QUERY);
        assert_eq!(tracker.note_end(&host, Statement { reprepares, runs, ..ended(query) }, true), ABANDON);
    }
}

#[test]
fn another_statement_inside_it_spoils_it_and_its_own_trigger_does_not() {
    let (mut tracker, host, write) = begun(RETURNING);
    assert_eq!(tracker.note_start(&host, write, true, false), None);
    let overlap = Account::Overlap { gives_up_lock: true, abandons: true };
    assert_eq!(tracker.note_start(&host, stepped(QUERY), true, false), Some(overlap));
    assert!(!tracker.has_run());
}

#[test]
fn one_that_is_reset_early_is_finished_at_the_next_start_unless_a_page_has_been_used_since() {
    for strays in [0, 1] {
        let (mut tracker, mut host, query) = begun(QUERY);
        assert_eq!(tracker.note_end(&host, query, true), None);
        host.page_accesses = strays;
        assert_eq!(matches!(tracker.settle_last_run(&host), Some(Next::Finish { .. })), strays == 0);
    }
}

#[test]
fn one_that_fails_its_check_of_the_schema_is_taken_back_and_planned_again() {
    let (mut tracker, host, query) = begun(QUERY);
    let expired = Statement { is_expired: true, steps: 2, ..ended(query) };
    assert_eq!(tracker.note_end(&host, expired, true), Some(Next::StartAgain { cancels: true }));
}

#[test]
fn a_commit_beside_an_open_cursor_goes_as_pages() {
    let (mut tracker, host, write) = begun(RETURNING);
    assert_eq!(
        tracker.note_commit(&host, false),
        Account::Commit { statement: Some(write.id()), is_alone: true }
    );
    let (mut tracker, mut host, _) = begun(RETURNING);
    host.running.push(Statement { is_at_a_row: true, ..stepped(QUERY) });
    assert_eq!(tracker.note_commit(&host, false), Account::Commit { statement: None, is_alone: false });
}

#[test]
fn under_a_predicate_lock_only_its_own_statement_has_pages_and_only_until_its_first_row() {
    let (mut tracker, _, write) = begun(RETURNING);
    let mut use_page = |running: &[Statement], is_in_transaction| {
        tracker.note_use_under_lock(&Connection {
            is_in_transaction,
            running: running.into(),
            page_accesses: 0,
        })
    };
    let (waiting, kept_out) = (
        Statement { is_at_a_row: true, ..write },
        Account::Overlap { gives_up_lock: false, abandons: false },
    );
    assert_eq!(use_page(&[write], false), None);
    assert_eq!(use_page(&[waiting], false), Some(kept_out));
    assert_eq!(use_page(&[stepped(QUERY), waiting], false), Some(kept_out));
    assert_eq!(use_page(&[waiting], true), Some(Account::Overlap { gives_up_lock: true, abandons: true }));
}

#[test]
fn a_statement_that_was_not_heard_to_start_gets_no_page_once_the_journal_is_outdated() {
    let (mut tracker, host) = (Tracker::default(), in_transaction(&[stepped(QUERY)]));
    assert!(tracker.check_read(&host, false, true).is_err());
    tracker.note_start(&host, host.running[0], false, false);
    assert!(tracker.check_read(&host, false, true).is_ok());
}
