//! Writers that take exact ids in several tables.

use pagefold_protocol::rows::AllocationKind::InOrder;

use super::*;

fn id_of(db: &Database, writer: Writer) -> Option<i64> {
    if let After(max_rowid) = db.outcome(writer) { Some(max_rowid) } else { None }
}

#[test]
fn rollbacks_among_many_who_queue_for_a_second_table_cost_nobody_else_an_attempt() {
    let mut db = Database::with(1..=100);
    (1..=100).for_each(|writer| _ = db.allocation(writer, ORDERS, InOrder, Some(1)));
    let (mut orders, mut left) = (HashMap::new(), Vec::from_iter(1..=100));
    while !left.is_empty() {
        let (writer, after) =
            left.iter().find_map(|it| Some((*it, id_of(&db, *it)?))).expect("all wait or have lost");
        let Some(order) = orders.insert(writer, after) else {
            db.allocation(writer, ITEMS, InOrder, None);
            continue;
        };
        left.retain(|other| *other != writer);
        match writer % 10 == 0 && writer < 60 {
            true => db.roll_back(writer),
            false => {
                assert_eq!(db.commit(writer, both(insert(ORDERS, order), insert(ITEMS, after))), Committed)
            }
        }
        db.flush();
    }
    assert_eq!(db.rows(ORDERS), Vec::from_iter((1..=95).map(|id| (id, 0))));
}

#[test]
fn one_whose_ids_are_wrong_is_told_so_while_it_waits_for_something_else() {
    let mut db = Database::with(1..=3);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(1))), [After(0), After(1)]);
    assert_eq!([3, 2].map(|writer| db.lock(writer, 1..=1, LockMode::Exclusive)), [Granted, Waiting]);
    db.roll_back(1);
    db.pass(6 * STEP);
    assert_eq!(db.outcome(2), Lost);
}

#[test]
fn writers_that_come_to_two_tables_in_different_orders_soon_stop_losing() {
    let mut db = Database::with(1..=2);
    let take = |db: &mut Database, writer, table| db.allocation(writer, table, InOrder, None);
    for _ in 0..2 {
        assert_eq!([take(&mut db, 1, ORDERS), take(&mut db, 2, ITEMS)], [After(0); 2]);
        assert_eq!([take(&mut db, 1, ITEMS), take(&mut db, 2, ORDERS)], [Waiting, Granted]);
        [2, 1].into_iter().for_each(|writer| db.roll_back(writer));
    }
    assert_eq!([take(&mut db, 1, ORDERS), take(&mut db, 2, ITEMS)], [After(0), Waiting]);
    assert_eq!(take(&mut db, 1, ITEMS), After(0));
    assert_eq!(db.commit(1, both(insert(ORDERS, 0), insert(ITEMS, 0))), Committed);
    assert_eq!([db.outcome(2), take(&mut db, 2, ORDERS)], [After(1); 2]);
}

#[test]
fn statements_take_their_tables_ids_in_one_order() {
    let mut db = Database::with(1..=3);
    let both_tables = |tables: [PageNo; 2]| {
        let request =
            |table| IdRequest { counter: Counter { table, sequence: None }, count: None, kind: InOrder };
        Needs { ids: tables.map(request).into(), ..Needs::default() }
    };
    assert_eq!(db.allocation(1, ORDERS, InOrder, None), After(0));
    assert_eq!(db.acquire(2, &both_tables([ORDERS, ITEMS])), Waiting);
    assert_eq!(db.acquire(3, &both_tables([ITEMS, ORDERS])), Waiting);
    assert_eq!(db.allocation(1, ITEMS, InOrder, None), After(0));
}

#[test]
fn one_who_has_locked_its_reads_goes_first_in_the_line_for_ids() {
    let mut db = Database::with(1..=3);
    assert_eq!(db.lock(3, 1..=1, LockMode::Exclusive), Granted);
    let asked = [1, 2, 3].map(|writer| db.allocation(writer, ORDERS, InOrder, None));
    assert_eq!(asked, [After(0), Waiting, Waiting]);
    assert_eq!(db.commit(1, insert(ORDERS, 0)), Committed);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Waiting, After(1)]);
}
