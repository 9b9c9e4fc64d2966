//! A stream: one caller's connection to one database, and the SQL that it has stored.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use pagefold_web::Permit;
use rusqlite::ffi;

use crate::address::Address;
use crate::answer::{Outcome, Reply, Room};
use crate::batch;
use crate::callers::Caller;
use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::memory::Charge;
use crate::request::{Batch, Request, Sql};

/// About what a stored text takes beside itself.
const ENTRY_BYTES: usize = 100;

pub struct Stream {
    pub caller: Arc<Caller>,
    pub address: Address,
    state: State,
    stored: Stored,
    has_lost_database: bool,
    may_have_saved: bool,
    place: Permit,
}

enum State {
    Open(Connection),
    /// By its caller.
    Closed,
    /// By a failure.
    Ended,
}

#[derive(Default)]
struct Stored(HashMap<i32, (String, Charge)>);

impl Stored {
    fn text<'a>(&'a self, sql: &'a Sql) -> Result<&'a str, Failure> {
        match sql {
            Sql::Text(text) => Ok(text),
            Sql::Stored(id) => match self.0.get(id) {
                Some((text, _)) => Ok(text),
                None => Err(Kind::Invalid.because(format!("no SQL is stored with the id {id}"))),
            },
        }
    }
}

impl Stream {
    pub fn new(caller: Arc<Caller>, address: Address, connection: Connection, place: Permit) -> Self {
        let (state, stored) = (State::Open(connection), Stored::default());
        Self { caller, address, state, stored, has_lost_database: false, may_have_saved: false, place }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn is_closed_by_caller(&self) -> bool {
        matches!(self.state, State::Closed)
    }

    pub fn is_in_transaction(&self) -> bool {
        matches!(&self.state, State::Open(db) if !db.is_autocommit())
    }

    /// Whether a statement has found that the database was dropped.
    pub fn has_lost_database(&self) -> bool {
        self.has_lost_database
    }

    pub fn may_have_saved(&self) -> bool {
        self.may_have_saved
    }

    pub fn into_place(self) -> Permit {
        self.place
    }

    pub fn serve(&mut self, request: &Request, room: &mut Room, deadline: Instant) -> Result<Reply, Failure> {
        if matches!(request, Request::Close) {
            if let State::Open(db) = std::mem::replace(&mut self.state, State::Closed)
                // One to the past would answer without asking the cluster whether the token and the version are still good.
                && self.address.past.is_none()
            {
                self.caller.keep_spare(&self.address.name, db);
            }
            return Ok(Reply::Done("close"));
        }
        let reply = self.carry_out(request, room, deadline).map_err(|failure| room.charged(failure));
        self.may_have_saved |= matches!(&self.state, State::Open(db) if db.may_have_saved());
        match &reply {
            Ok(Reply::Batch(outcomes)) => {
                outcomes.iter().flatten().for_each(|it| self.note(it.as_ref().err()))
            }
            reply => self.note(reply.as_ref().err()),
        }
        reply
    }

    fn note(&mut self, failure: Option<&Failure>) {
        let Some(Failure { kind, .. }) = failure else { return };
        self.has_lost_database |= *kind == Kind::Sqlite(ffi::SQLITE_CANTOPEN as u8);
        if kind.ends_stream() && self.is_open() {
            self.state = State::Ended;
        }
    }

    fn carry_out(&mut self, request: &Request, room: &mut Room, deadline: Instant) -> Result<Reply, Failure> {
        let State::Open(db) = &mut self.state else {
            return Err(Kind::StreamEnded.because("this was not run, since the stream has ended"));
        };
        let _working = db.work_until(deadline);
        Ok(match request {
            Request::Execute(it) => {
                Reply::Execute(db.execute(self.stored.text(&it.sql)?, &it.arguments, it.wants_rows, room)?)
            }
            Request::Batch(Batch { steps }) => {
                batch::check(steps)?;
                let texts: Result<Vec<_>, _> =
                    steps.iter().map(|step| self.stored.text(&step.stmt.sql)).collect();
                let mut outcomes: Vec<Outcome> = batch::run(db, steps, &texts?, room, deadline);
                outcomes.resize_with(steps.len(), || None);
                Reply::Batch(outcomes)
            }
            Request::Sequence(sql) => {
                db.execute_all(self.stored.text(sql)?, room).map(|()| Reply::Done("sequence"))?
            }
            Request::Describe(sql) => Reply::Describe(db.describe(self.stored.text(sql)?, room)?),
            Request::StoreSql(id, text) => {
                let mut charge = self.caller.account.charge();
                charge.add(ENTRY_BYTES + text.len())?;
                if self.stored.0.insert(*id, (text.clone(), charge)).is_some() {
                    return Err(Kind::StreamEnded.because(format!("SQL is stored with the id {id} already")));
                }
                Reply::Done("store_sql")
            }
            Request::CloseSql(id) => {
                self.stored.0.remove(id);
                Reply::Done("close_sql")
            }
            Request::GetAutocommit => Reply::Autocommit(db.is_autocommit()),
            Request::Close => unreachable!("it has been served"),
        })
    }
}
