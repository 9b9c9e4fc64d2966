//! The demonstration's application: plain SQL, which knows nothing of Pagefold.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rusqlite::{Connection, ErrorCode, TransactionBehavior};

pub const SLOTS: u32 = 20_000;
const SEATS: u32 = 8;

#[derive(Default)]
pub struct Tally {
    pub saved: u32,
    pub repeated: u32,
}

pub fn create(db: &Connection) -> rusqlite::Result<()> {
    db.execute_batch(&format!(
        "BEGIN;
         CREATE TABLE slots(id INTEGER PRIMARY KEY, free INTEGER NOT NULL CHECK (free >= 0));
         CREATE TABLE bookings(id INTEGER PRIMARY KEY, slot INTEGER NOT NULL REFERENCES slots, guest TEXT NOT NULL);
         CREATE INDEX bookings_by_slot ON bookings(slot);
         WITH n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n LIMIT {SLOTS}) INSERT INTO slots SELECT id, {SEATS} FROM n;
         COMMIT"
    ))
}

/// Has each connection book on a thread of its own.
pub fn make(writers: Vec<Connection>, time: Duration) -> rusqlite::Result<Tally> {
    let end = Instant::now() + time;
    let threads = Vec::from_iter(writers.into_iter().map(|db| thread::spawn(move || keep_booking(db, end))));
    threads.into_iter().try_fold(Tally::default(), |sum, thread| {
        let tally = thread.join().expect("a writer does not panic")?;
        Ok(Tally { saved: sum.saved + tally.saved, repeated: sum.repeated + tally.repeated })
    })
}

fn keep_booking(mut db: Connection, end: Instant) -> rusqlite::Result<Tally> {
    let (mut tally, mut slot) = (Tally::default(), fastrand::u32(1..=SLOTS));
    while Instant::now() < end {
        match book(&mut db, slot) {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => tally.repeated += 1,
            outcome => {
                tally.saved += u32::from(outcome?);
                slot = fastrand::u32(1..=SLOTS);
            }
        }
    }
    Ok(tally)
}

/// Says whether the slot had a seat left.
fn book(db: &mut Connection, slot: u32) -> rusqlite::Result<bool> {
    let transaction = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let free: u32 = transaction
        .prepare_cached("SELECT free FROM slots WHERE id = ?")?
        .query_one([slot], |it| it.get(0))?;
    if free > 0 {
        transaction.prepare_cached("UPDATE slots SET free = ? WHERE id = ?")?.execute([free - 1, slot])?;
        let guest = format!("guest {}", fastrand::u16(..));
        transaction
            .prepare_cached("INSERT INTO bookings(slot, guest) VALUES (?, ?)")?
            .execute((slot, guest))?;
    }
    transaction.commit().map(|()| free > 0)
}

pub fn check(db: &Connection, tally: &Tally) -> anyhow::Result<()> {
    let sql = "SELECT (SELECT count(*) FROM bookings), (SELECT group_concat(integrity_check) FROM pragma_integrity_check),
        (SELECT count(*) FROM slots WHERE free + (SELECT count(*) FROM bookings WHERE slot = slots.id) <> ?)";
    let (found, soundness, wrong): (u32, String, u32) = db.query_one(sql, [SEATS], |row| row.try_into())?;
    ensure!(soundness == "ok", "integrity_check says {soundness}");
    ensure!(found == tally.saved, "{} bookings were acknowledged, and {found} are there", tally.saved);
    ensure!(wrong == 0, "the seats of {wrong} slots don't add up");
    Ok(())
}
