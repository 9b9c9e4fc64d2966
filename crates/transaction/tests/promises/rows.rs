//! Transactions that are validated by their rows.

use pagefold_bytecode::{Environment, Listed, P4, Program, Value};
use pagefold_format::tree::Action;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::Ids;
use pagefold_protocol::rows::{Counter, GrantedLocks, RowidAllocation, ValidationMode};
use pagefold_transaction::{Error, FallbackReason, OnMiss, Planner, Start, StatementInfo, Transaction, Wish};

use crate::world::{A, B, Owner, begin, edited, numbers};

struct NoParameters;

impl Environment for NoParameters {
    fn parameter(&self, _: usize) -> Value {
        Value::Null
    }

    fn call(&mut self, _: &str, _: &[Value]) -> Value {
        Value::Unknown
    }

    fn parse_real(&mut self, _: &Value) -> Value {
        Value::Unknown
    }

    fn last_insert_rowid(&self) -> i64 {
        0
    }

    fn length_limit(&self) -> usize {
        usize::MAX
    }

    fn may_have_preupdate_hook(&self) -> bool {
        false
    }

    fn has_violations(&self) -> bool {
        false
    }
}

/// `UPDATE a SET n = 7 WHERE rowid = ...`
fn update(rowid: i32) -> Program {
    let instructions = [
        ("Init", [0, 1, 0], 0),
        ("Transaction", [0, 1, 0], 1),
        ("OpenWrite", [0, A.0 as i32, 0], 0),
        ("Integer", [rowid, 1, 0], 0),
        ("NotExists", [0, 8, 1], 0),
        ("Integer", [7, 2, 0], 0),
        ("MakeRecord", [2, 1, 3], 0),
        ("Insert", [0, 3, 1], 0),
        ("Halt", [0, 0, 0], 0),
    ];
    Program::new(&[instructions
        .map(|(opcode, operands, p5)| Listed { opcode, operands, p4: P4::None, p5 })
        .into()])
    .unwrap()
}

fn begin_with_rows(owner: &Owner) -> Transaction {
    begin(Start {
        validation_mode: Some(ValidationMode {
            ids: Ids::Exact,
            is_forced: false,
            is_by_columns: false,
            exact: Default::default(),
        }),
        ..owner.writer()
    })
}

fn planner<'a>(owner: &mut Owner, transaction: &'a mut Transaction, program: &'a Program) -> Planner<'a> {
    let statement = StatementInfo {
        program,
        fingerprint: 0,
        is_autocommit: false,
        answers_early: false,
        returns_rows: false,
    };
    let mut planner = transaction.plan_statement(statement, owner).unwrap();
    planner.check_schema(owner).unwrap();
    planner
}

fn start(owner: &mut Owner, mut planner: Planner<'_>) {
    let run = planner.dry_run(&mut NoParameters, OnMiss::Fetch, owner).unwrap();
    planner.start(run, true, &mut NoParameters, owner).unwrap();
}

/// Runs a statement that is foretold to change row 1 of [`A`], and in which SQLite does `work`.
fn run(
    owner: &mut Owner,
    transaction: &mut Transaction,
    work: impl FnOnce(&mut Owner, &mut Transaction),
) -> Result<(), FallbackReason> {
    let program = update(1);
    let planner = planner(owner, transaction, &program);
    start(owner, planner);
    work(owner, transaction);
    transaction.end_cache_flush(true);
    transaction.end_statement(None, owner)
}

fn as_foretold(owner: &mut Owner, transaction: &mut Transaction) {
    owner.edit(transaction, A, 1, 7);
}

fn after_one_statement() -> (Owner, Transaction) {
    let mut owner = Owner::new();
    let mut transaction = begin_with_rows(&owner);
    run(&mut owner, &mut transaction, as_foretold).unwrap();
    (owner, transaction)
}

#[test]
fn a_statement_that_goes_as_foretold_commits_as_a_range_and_a_change_and_no_page() {
    let (mut owner, mut transaction) = after_one_statement();
    let (plan, parcel) = owner.plan(&mut transaction).unwrap();
    assert_eq!(numbers(&plan.footprint().reads), [PageNo::FIRST]);
    assert!(parcel.unwrap().inline.is_empty());
    assert_eq!(plan.rows().ranges.iter().map(|it| it.tree.root).collect::<Vec<_>>(), [A]);
    assert_eq!(
        plan.rows().changes.iter().map(|it| (it.action, it.rowid)).collect::<Vec<_>>(),
        [(Action::Update, 1)]
    );
}

#[test]
fn a_change_that_was_not_foretold_makes_the_transaction_go_as_pages() {
    let mut owner = Owner::new();
    let mut transaction = begin_with_rows(&owner);
    assert!(
        run(&mut owner, &mut transaction, |owner, transaction| owner.edit(transaction, A, 2, 7)).is_err()
    );
    let (plan, _) = owner.plan(&mut transaction).unwrap();
    assert!(plan.rows().changes.is_empty());
    assert_eq!(numbers(&plan.footprint().reads), [PageNo::FIRST, A]);
}

#[test]
fn a_page_that_the_dry_run_did_not_visit_is_validated_as_a_page() {
    let mut owner = Owner::new();
    let mut transaction = begin_with_rows(&owner);
    run(&mut owner, &mut transaction, |owner, transaction| {
        owner.read(transaction, B).unwrap();
        as_foretold(owner, transaction);
    })
    .unwrap();
    assert_eq!(numbers(&owner.plan(&mut transaction).unwrap().0.footprint().reads), [PageNo::FIRST, B]);
}

#[test]
fn a_write_of_a_page_that_was_not_read_fails_every_later_read() {
    let mut owner = Owner::new();
    let mut transaction = begin_with_rows(&owner);
    let _ = run(&mut owner, &mut transaction, |owner, transaction| {
        let page = edited(&owner.page(Version(0), B), Action::Update, 1, 7);
        owner.write(transaction, B, &page).unwrap();
    });
    assert!(matches!(owner.read(&mut transaction, A), Err(Error::Busy(_))));
    assert!(matches!(owner.plan(&mut transaction), Err(Error::Busy(_))));
}

#[test]
fn pages_that_the_list_of_changes_does_not_explain_are_never_committed() {
    let (mut owner, mut transaction) = after_one_statement();
    transaction.lose_last_change();
    assert!(matches!(owner.plan(&mut transaction), Err(Error::Busy(_))));
}

#[test]
fn a_rollback_to_a_savepoint_is_known_by_the_pages_that_it_writes_back() {
    let (mut owner, mut transaction) = after_one_statement();
    let before = owner.page(Version(0), A);
    owner.write(&mut transaction, A, &before).unwrap();
    assert!(owner.plan(&mut transaction).unwrap().1.is_none());
}

#[test]
fn a_page_lock_cannot_move_a_snapshot_from_which_rows_have_been_read() {
    let (mut owner, mut transaction) = after_one_statement();
    owner.ceiling = u32::MAX;
    owner.read(&mut transaction, B).unwrap();
    assert_eq!(owner.ceiling, 0);
}

#[test]
fn after_a_move_the_changes_are_shown_on_the_later_snapshot() {
    let (mut owner, mut transaction) = after_one_statement();
    let (later, program) = (owner.update(A, 2, 9), update(2));
    let mut planner = planner(&mut owner, &mut transaction, &program);
    planner.take_answer([&[], &[]], &GrantedLocks::default(), Some(later), Vec::new(), &mut owner).unwrap();
    start(&mut owner, planner);
    let both = edited(&owner.page(later.version, A), Action::Update, 1, 7);
    assert_eq!(owner.read(&mut transaction, A).unwrap(), both);
}

#[test]
#[should_panic(expected = "the snapshot has moved since the dry run")]
fn no_statement_starts_from_a_dry_run_on_an_earlier_snapshot() {
    let mut owner = Owner::new();
    let (mut transaction, program) = (begin_with_rows(&owner), update(1));
    let mut planner = planner(&mut owner, &mut transaction, &program);
    let run = planner.dry_run(&mut NoParameters, OnMiss::Fetch, &mut owner).unwrap();
    let later = Some(owner.update(A, 1, 9));
    planner.take_answer([&[], &[]], &GrantedLocks::default(), later, Vec::new(), &mut owner).unwrap();
    let _ = planner.start(run, true, &mut NoParameters, &mut owner);
}

#[test]
fn one_whose_id_has_gone_to_another_asks_afresh_and_not_for_all_that_are_left() {
    let (mut owner, program) = (Owner::new(), update(1));
    let mut transaction = begin_with_rows(&owner);
    let (mut planner, counter) =
        (planner(&mut owner, &mut transaction, &program), Counter { table: A, sequence: None });
    let wish = Wish {
        is_loose: false,
        foretold: Some(1),
        is_proven: true,
        lately_most: 1,
        is_last_statement: false,
        needs_certainty: false,
    };
    planner.dry_run(&mut NoParameters, OnMiss::Fetch, &mut owner).unwrap();
    let first = planner.id_request(counter.clone(), 1, wish, &mut owner).unwrap();
    // The snapshot has row 1.
    let allocations = vec![RowidAllocation { table: A, max_rowid: 0, count: Some(1), loose: None }];
    planner.take_opening_grant(vec![first.clone()], &GrantedLocks { allocations, ..GrantedLocks::default() });
    assert_eq!(planner.id_request(counter, 1, wish, &mut owner).map(|it| it.count), Some(first.count));
}
