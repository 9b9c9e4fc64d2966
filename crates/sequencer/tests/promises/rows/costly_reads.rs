//! Where reads often cost attempts, the owner locks more than a client has asked for.

use pagefold_protocol::rows::LockMode::{Exclusive, Shared};

use super::*;

fn lose_some_counts(db: &mut Database) {
    let stale = db.increment(1);
    assert_eq!(db.commit(1, stale.clone()), Committed);
    db.flush();
    (0..3).for_each(|_| assert_eq!(db.commit(1, stale.clone()), Lost));
}

#[test]
fn a_shared_lock_is_not_shared_where_a_write_usually_follows() {
    let mut db = Database::with(1..=1);
    lose_some_counts(&mut db);
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Shared)), [Granted; 2]);
    (1..=2).for_each(|writer| db.roll_back(writer));
    for _ in 0..10 {
        assert_eq!([Shared, Exclusive].map(|mode| db.lock(1, 1..=1, mode)), [Granted; 2]);
        db.roll_back(1);
    }
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Shared)), [Granted, Waiting]);
}

#[test]
fn what_a_writer_has_read_without_asking_is_locked_at_its_next_request() {
    for (is_costly, outcome) in [(false, Granted), (true, Waiting)] {
        let mut db = Database::with(1..=1);
        if is_costly {
            lose_some_counts(&mut db);
        }
        let position = Position { snapshot: db.saved(), reads: PageSet::new(), ceiling: u32::MAX, losses: 0 };
        let next =
            Acquisition::new(&Needs::default(), position, Epoch(1)).after(&db.increment(1).ranges, &[]);
        assert_eq!(db.ask(1, Request::Acquire(next.into())), Granted);
        assert_eq!(db.lock(2, 1..=1, Exclusive), outcome);
    }
}
