//! Transactions that are validated by their pages.

use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::AbortReason;
use pagefold_transaction::{Error, Start};

use crate::world::{A, B, C, Owner, begin, numbers};

#[test]
fn a_commit_names_every_page_that_was_read_and_sends_only_those_that_changed() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.read(&mut transaction, A).unwrap();
    owner.edit(&mut transaction, B, 1, 7);
    let (plan, parcel) = owner.plan(&mut transaction).unwrap();
    assert_eq!(numbers(&plan.footprint().reads), [PageNo::FIRST, A, B]);
    assert_eq!(parcel.unwrap().inline.iter().map(|(number, _)| *number).collect::<Vec<_>>(), [B]);
}

#[test]
fn a_commit_that_changes_nothing_is_not_sent() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    let page = owner.read(&mut transaction, A).unwrap();
    owner.write(&mut transaction, A, &page).unwrap();
    assert!(owner.plan(&mut transaction).unwrap().1.is_none());
}

#[test]
fn a_rollback_drops_the_writes_and_keeps_the_reads() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.edit(&mut transaction, A, 1, 7);
    assert_ne!(owner.read(&mut transaction, A).unwrap(), owner.page(Version(0), A));
    transaction.roll_back();
    assert_eq!(numbers(transaction.file().read_set().reads()), [A]);
    assert_eq!(owner.read(&mut transaction, A).unwrap(), owner.page(Version(0), A));
}

#[test]
fn a_failed_read_fails_the_commit_until_the_rollback() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.edit(&mut transaction, A, 1, 7);
    owner.is_down = true;
    let error = owner.read(&mut transaction, B).unwrap_err();
    owner.is_down = false;
    assert_eq!(owner.plan(&mut transaction).err(), Some(error));
    transaction.roll_back();
    owner.edit(&mut transaction, A, 1, 7);
    assert!(owner.plan(&mut transaction).is_ok());
}

#[test]
fn a_loser_reads_on_and_cannot_commit_for_as_long_as_it_has_its_snapshot() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.update(B, 1, 9);
    owner.next_turn = Some(Err(AbortReason::Stale(A)));
    assert_eq!(owner.read(&mut transaction, B).unwrap(), owner.page(Version(0), B));
    transaction.roll_back();
    assert!(matches!(owner.plan(&mut transaction), Err(Error::Conflict { page: A, .. })));
    assert!(owner.plan(&mut transaction.end().begin(owner.writer())).is_ok());
}

#[test]
fn a_snapshot_that_has_moved_is_the_one_that_is_read_and_committed_on() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.next_turn = Some(Ok(owner.update(A, 1, 9)));
    assert_eq!(owner.read(&mut transaction, A).unwrap(), owner.page(Version(1), A));
    assert_eq!(owner.plan(&mut transaction).unwrap().0.footprint().snapshot, Version(1));
}

#[test]
fn only_a_padded_view_offers_to_move_and_not_after_a_rollback() {
    let mut owner = Owner::new();
    let mut transaction = begin(Start { headroom: None, ..owner.writer() });
    owner.read(&mut transaction, A).unwrap();
    assert_eq!(owner.ceiling, 0);
    let mut transaction = begin(owner.writer());
    owner.read(&mut transaction, A).unwrap();
    assert_eq!(owner.ceiling, C.0 + 1000);
    transaction.roll_back();
    owner.read(&mut transaction, B).unwrap();
    assert_eq!(owner.ceiling, 0);
}

#[test]
fn sqlite_keeps_its_cache_only_between_plain_reads_of_one_version() {
    for (first_writes, is_reader, is_newer, is_kept) in [
        (false, true, false, true),
        (true, true, false, false),
        (false, false, false, false),
        (false, true, true, false),
    ] {
        let mut owner = Owner::new();
        let mut transaction = begin(Start::reader(owner.head()));
        let before = owner.read(&mut transaction, PageNo::FIRST).unwrap();
        if first_writes {
            transaction.begin_write().unwrap();
        }
        let snapshot = if is_newer { owner.update(A, 1, 9) } else { owner.head() };
        let mut transaction = transaction.end().begin(Start { is_reader, ..Start::reader(snapshot) });
        assert_eq!(transaction.file().read_set().reads().is_empty(), !is_kept);
        assert_eq!(owner.read(&mut transaction, PageNo::FIRST).unwrap() == before, is_kept);
    }
}

#[test]
fn a_commit_that_follows_its_snapshot_carries_on_with_what_it_has_read() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.read(&mut transaction, A).unwrap();
    owner.commit(&mut transaction, B);
    owner.edit(&mut transaction, C, 1, 7);
    let (plan, _) = owner.plan(&mut transaction).unwrap();
    assert_eq!(plan.footprint().snapshot, Version(1));
    assert_eq!(numbers(&plan.footprint().reads), [PageNo::FIRST, A, B, C]);
}

#[test]
fn after_a_commit_that_others_came_before_a_cursor_reads_only_what_they_left_alone() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    owner.update(C, 1, 9);
    owner.commit(&mut transaction, A);
    assert_eq!(owner.read(&mut transaction, A).unwrap(), owner.page(Version(2), A));
    assert_eq!(owner.read(&mut transaction, B).unwrap(), owner.page(Version(2), B));
    assert!(matches!(owner.read(&mut transaction, C), Err(Error::Busy(_))));
    assert!(matches!(transaction.begin_write(), Err(Error::Busy(_))));
    assert_eq!(transaction.end().snapshot().version, Version(2));
}

#[test]
fn a_commit_names_the_content_that_sqlite_had_even_if_its_snapshot_was_moved_wrongly() {
    let mut owner = Owner::new();
    let mut transaction = begin(owner.writer());
    let given = owner.read(&mut transaction, A).unwrap();
    owner.next_turn = Some(Ok(owner.update(A, 2, 5)));
    owner.read(&mut transaction, B).unwrap();
    assert_eq!(transaction.latest(), owner.head());
    let base = pagefold_protocol::conditions::Base::whole(A, &given);
    assert_eq!(transaction.file().read_set().bases([A]).0, [(A, base)]);
}
