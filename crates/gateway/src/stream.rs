//! A stream: one caller's connection to one database, and the SQL that it has stored.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use pagefold_web::Permit;

use crate::address::Address;
use crate::answer::{Reply, Room};
use crate::batch;
use crate::baton::Position;
use crate::callers::Caller;
use crate::failure::{Failure, Kind};
use crate::memory::Charge;
use crate::request::{Batch, Request, Sql};
use crate::session::Session;

/// About what a stored text takes beside itself.
const ENTRY_BYTES: usize = 100;

pub struct Stream {
    pub caller: Arc<Caller>,
    pub address: Address,
    session: Session,
    stored: Stored,
    is_closed_by_caller: bool,
    /// One that was never opened here has none.
    _place: Option<Permit>,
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
    pub fn new(caller: Arc<Caller>, address: Address, session: Session, place: Option<Permit>) -> Self {
        let stored = Stored::default();
        Self { caller, address, session, stored, is_closed_by_caller: false, _place: place }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.session, Session::Open(_))
    }

    /// `None` once its caller has closed it.
    pub fn position(&self) -> Option<Position> {
        (!self.is_closed_by_caller).then(|| self.session.position())
    }

    pub fn is_in_transaction(&self) -> bool {
        !self.session.is_autocommit()
    }

    pub fn serve(&mut self, request: &Request, room: &mut Room, deadline: Instant) -> Result<Reply, Failure> {
        self.carry_out(request, room, deadline).map_err(|failure| self.session.note(failure, room))
    }

    fn carry_out(&mut self, request: &Request, room: &mut Room, deadline: Instant) -> Result<Reply, Failure> {
        let Self { session, stored, .. } = self;
        let working = session.connection().map(|db| db.work_until(deadline));
        // What a stream that has ended had stored may be gone.
        let text =
            |sql| stored.text(sql).map_err(|unknown| working.as_ref().err().cloned().unwrap_or(unknown));
        Ok(match request {
            Request::Execute(it) => {
                Reply::Execute(session.execute(text(&it.sql)?, &it.arguments, it.wants_rows, room)?)
            }
            Request::Batch(Batch { steps }) => {
                batch::check(steps)?;
                let texts: Result<Vec<_>, _> = steps.iter().map(|step| text(&step.stmt.sql)).collect();
                Reply::Batch(batch::run(session, steps, &texts?, room, deadline))
            }
            Request::Sequence(sql) => {
                session.execute_all(text(sql)?, room).map(|()| Reply::Done("sequence"))?
            }
            Request::Describe(sql) => Reply::Describe(session.connection()?.describe(text(sql)?, room)?),
            Request::StoreSql(id, text) => {
                session.connection()?;
                let mut charge = self.caller.account.charge();
                charge.add(ENTRY_BYTES + text.len())?;
                if stored.0.insert(*id, (text.clone(), charge)).is_some() {
                    return Err(Kind::StreamEnded.because(format!("SQL is stored with the id {id} already")));
                }
                Reply::Done("store_sql")
            }
            Request::CloseSql(id) => {
                stored.0.remove(id);
                Reply::Done("close_sql")
            }
            Request::GetAutocommit => Reply::Autocommit(session.is_autocommit()),
            Request::Close => {
                (*session, self.is_closed_by_caller) = (Session::ended(Position::NoTransaction), true);
                Reply::Done("close")
            }
        })
    }
}
