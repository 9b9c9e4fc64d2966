//! Connections that have only ever run a query by itself, kept for the next such request. That saves two round trips and the schema.
//!
//! A query changes nothing in its connection, and SQLite checks the schema as it reads. One that fails or reads nothing may have gone
//! by an old schema or a dropped database, so it is asked again on a new connection. No stream that goes on ever gets one of these.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_client::Name;
use parking_lot::Mutex;
use rusqlite::ffi;

use crate::answer::{Room, Rows};
use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::memory::Account;
use crate::request::{Request, Sql, Statement};
use crate::verb::begins_with;

const MOST: usize = 256;

/// One token's, the latest last.
#[derive(Default)]
pub struct Readers(Mutex<Vec<(Name, Instant, Connection)>>);

/// A stream that is one `SELECT`, and is then closed.
pub struct LoneQuery<'a>(&'a str, &'a Statement);

impl<'a> LoneQuery<'a> {
    pub fn of(requests: &'a [Request]) -> Option<Self> {
        let [Request::Execute(statement @ Statement { sql: Sql::Text(sql), .. }), Request::Close] = requests
        else {
            return None;
        };
        begins_with(sql, &["select"]).then_some(Self(sql, statement))
    }
}

impl Readers {
    /// `open` makes a new connection, whose failure is the outer one.
    pub fn ask(
        &self,
        name: &Name,
        LoneQuery(sql, statement): LoneQuery,
        (account, room): (&Arc<Account>, &mut Room),
        deadline: Instant,
        open: impl FnOnce() -> Result<Connection, Failure>,
    ) -> Result<Result<Rows, Failure>, Failure> {
        let mut ask = |mut db: Connection| {
            room.go_back_to(0);
            let working = db.work_until(deadline);
            let result = db.execute(sql, &statement.arguments, statement.wants_rows, room);
            drop(working);
            // A function such as FTS4's `optimize` writes.
            let (has_read, has_saved) = (db.take_has_read(), db.may_have_saved());
            let is_final = has_saved || result.as_ref().map_or_else(is_not_of_the_schema, |_| has_read);
            if result.is_ok() && has_read && !has_saved && account.is_half_free() {
                self.keep(name, db);
            }
            (result, is_final)
        };
        match self.take(name).map(&mut ask) {
            Some((result, true)) => Ok(result),
            _ => Ok(ask(open()?).0),
        }
    }

    fn take(&self, name: &Name) -> Option<Connection> {
        let mut kept = self.0.lock();
        let place = kept.iter().rposition(|(its, ..)| its == name)?;
        Some(kept.remove(place).2)
    }

    fn keep(&self, name: &Name, db: Connection) {
        let mut kept = self.0.lock();
        kept.push((name.clone(), Instant::now(), db));
        let oldest = (kept.len() > MOST).then(|| kept.remove(0));
        drop((kept, oldest));
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn take_unused(&self, time: Duration) -> Vec<Connection> {
        self.0.lock().extract_if(.., |(_, since, _)| since.elapsed() > time).map(|(.., db)| db).collect()
    }
}

/// Another try would only take as long again.
fn is_not_of_the_schema(Failure { kind, .. }: &Failure) -> bool {
    kind.ends_stream() || [Kind::Busy, Kind::Sqlite(ffi::SQLITE_IOERR as u8)].contains(kind)
}
