//! The database, its writers, and the independent record by which its readers are checked.

use std::collections::BTreeMap;
use std::sync::Mutex;

use fastrand::Rng;
use pagefold_tests::Sql;
use rusqlite::Connection;

/// What a row takes in the file, at nine to a page.
pub const ROW_BYTES: u64 = 4096 / 9;
const BODY_BYTES: usize = 420;
/// Neighbouring rows are about as busy as each other.
const NEIGHBOURS: u64 = 64;
/// The record has every change to one row in this many. The others are checked against their own seeds.
const RECORDED: u64 = 64;
const ROWS_A_LOAD: u64 = 400_000;

pub struct Notes {
    pub rows: u64,
    words: Vec<String>,
    /// The seed of a row's text, by the row and the time of the commit.
    record: Mutex<BTreeMap<(u64, u64), u32>>,
}

impl Notes {
    pub fn new(bytes: u64) -> Self {
        let mut rng = Rng::with_seed(35);
        let words = (0..2000).map(|_| (0..rng.usize(3..9)).map(|_| rng.lowercase()).collect()).collect();
        Self { rows: (bytes / ROW_BYTES).next_multiple_of(NEIGHBOURS), words, record: Mutex::default() }
    }

    fn body(&self, id: u64, seed: u32) -> String {
        let (mut rng, mut body) = (Rng::with_seed(id << 32 | u64::from(seed)), String::new());
        while body.len() < BODY_BYTES {
            body += &self.words[(rng.f64().powi(2) * self.words.len() as f64) as usize];
            body.push(' ');
        }
        body.truncate(BODY_BYTES);
        body
    }

    /// A tenth of the rows gets nearly half of the choices.
    fn choose(&self, rng: &mut Rng) -> u64 {
        let groups = self.rows / NEIGHBOURS;
        let rank = (rng.f64().powi(3) * groups as f64) as u64;
        rank * 2_654_435_761 % groups * NEIGHBOURS + rng.u64(..NEIGHBOURS)
    }

    pub fn load(&self, db: &Connection) {
        db.run("CREATE TABLE notes(id INTEGER PRIMARY KEY, seed BLOB, body TEXT)");
        let mut insert = db.prepare("INSERT INTO notes VALUES (?, zeroblob(4), ?)").unwrap();
        for start in (0..self.rows).step_by(ROWS_A_LOAD as usize) {
            db.run("BEGIN IMMEDIATE");
            for id in start..self.rows.min(start + ROWS_A_LOAD) {
                insert.execute((id as i64, self.body(id, 0))).unwrap();
            }
            db.run("COMMIT");
        }
    }

    /// Gives some rows new text, in one commit.
    pub fn rewrite(&self, db: &Connection, rows: u64, rng: &mut Rng) {
        let (ids, seed): (Vec<_>, _) = ((0..rows).map(|_| self.choose(rng)).collect(), rng.u32(1..));
        let attempt = || {
            let transaction = db.unchecked_transaction()?;
            for &id in &ids {
                let mut update = db.prepare_cached("UPDATE notes SET seed = ?, body = ? WHERE id = ?")?;
                update.execute((seed.to_le_bytes(), self.body(id, seed), id as i64))?;
            }
            transaction.commit()
        };
        while let Err(error) = attempt() {
            assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::DatabaseBusy), "{error}");
        }
        let time =
            db.text("PRAGMA pagefold_time").parse::<jiff::Timestamp>().unwrap().as_microsecond() as u64;
        let recorded = ids.into_iter().filter(|id| id % RECORDED == 0);
        self.record.lock().unwrap().extend(recorded.map(|id| ((id, time), seed)));
    }

    /// Reads a few rows of a snapshot, and checks them. Every commit up to its time must have been recorded.
    pub fn check(&self, snapshot: &Connection, time: u64, rng: &mut Rng) {
        let first = self.choose(rng) / RECORDED * RECORDED;
        let expected = self
            .record
            .lock()
            .unwrap()
            .range((first, 0)..=(first, time))
            .next_back()
            .map_or(0, |(_, it)| *it);
        let mut select = snapshot.prepare_cached("SELECT seed, body FROM notes WHERE id = ?").unwrap();
        for id in first..first + 3 {
            let (seed, body): ([u8; 4], String) =
                select.query_row([id as i64], |row| row.try_into()).unwrap();
            let seed = u32::from_le_bytes(seed);
            assert!(body == self.body(id, seed) && (id > first || seed == expected), "row {id} at {time}");
        }
    }
}
