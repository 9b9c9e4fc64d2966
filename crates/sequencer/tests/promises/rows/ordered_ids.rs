use super::*;

fn block(db: &mut Database, writer: Writer, count: u32) -> Outcome {
    db.allocation(writer, ORDERS, AllocationKind::Ordered { is_sure: true }, Some(count))
}

fn insert_ordered(max_rowid: i64) -> Rows {
    let max_rowids = vec![MaxRowid::AtMost(Counter { table: ORDERS, sequence: None }, max_rowid)];
    Rows { max_rowids, ..insert(ORDERS, max_rowid) }
}

#[test]
fn ids_that_are_left_over_or_given_back_cost_nobody_an_attempt() {
    let mut db = Database::with(1..=3);
    assert_eq!([1, 2, 3].map(|writer| block(&mut db, writer, 10)), [After(0), After(10), After(20)]);
    assert_eq!(db.commit(3, insert_ordered(20)), Waiting);
    assert_eq!([db.commit(1, insert_ordered(0)), db.outcome(3)], [Committed, Waiting]);
    db.roll_back(2);
    assert_eq!(db.outcome(3), Committed);
    db.flush();
    assert_eq!(db.rows(ORDERS), [(1, 0), (21, 0)]);
    assert_eq!(block(&mut db, 1, 10), After(21));
}

#[test]
fn a_lower_id_never_commits_after_a_higher_though_the_owner_knows_of_no_allocation() {
    let mut db = Database::with(1..=3);
    assert_eq!(
        [(1, 20), (2, 10), (3, 21)].map(|(writer, after)| db.commit(writer, insert_ordered(after))),
        [Committed, Lost, Committed]
    );
}

#[test]
fn an_exact_id_waits_until_the_ordered_ones_before_it_are_durable() {
    let mut db = Database::with(1..=3);
    assert_eq!(block(&mut db, 1, 10), After(0));
    assert_eq!(
        [db.allocation(2, ORDERS, AllocationKind::InOrder, Some(1)), block(&mut db, 3, 10)],
        [Waiting; 2]
    );
    assert_eq!([db.commit(1, insert_ordered(0)), db.outcome(2)], [Committed, Waiting]);
    db.flush();
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [After(1), After(2)]);
}
