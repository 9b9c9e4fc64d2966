//! A process's open connections, which its threads share as an application server's do.

use std::collections::VecDeque;
use std::sync::Mutex;

use crate::Job;
use crate::db::Db;
use crate::tally::Wire;

/// A connection's idle statements are prepared at this use. SQLite's list then has them before the ones that run.
const USES_BEFORE_IDLE_STATEMENTS: u64 = 20;

pub(crate) struct Pool {
    most_idle: usize,
    /// The one used last is at the back.
    idle: Mutex<VecDeque<Pooled>>,
}

pub(crate) struct Pooled {
    pub db: Db,
    number: usize,
    uses: u64,
    /// What it had sent and received when counting began. Nothing, if it has not been used since.
    wire_before: Option<Wire>,
}

impl Pool {
    pub fn new(most_idle: usize) -> Self {
        Self { most_idle, idle: Mutex::default() }
    }

    /// An idle connection to this database, or else a new one.
    pub fn take(&self, job: &Job, number: usize, counting: bool) -> anyhow::Result<Pooled> {
        let found = {
            let mut idle = self.idle.lock().expect("no holder panics");
            idle.iter().rposition(|pooled| pooled.number == number).and_then(|place| idle.remove(place))
        };
        let Some(mut pooled) = found else {
            return Ok(Pooled {
                db: job.open(number)?,
                number,
                uses: 0,
                wire_before: counting.then(Wire::default),
            });
        };
        pooled.uses += 1;
        if pooled.uses == USES_BEFORE_IDLE_STATEMENTS {
            pooled.db.prepare_idle(job.idle_statements)?;
        }
        if counting {
            pooled.wire_before.get_or_insert_with(|| pooled.db.wire());
        }
        Ok(pooled)
    }

    /// Takes a connection back. If that closes the one unused for longest, its traffic is added to `wire`.
    pub fn give_back(&self, pooled: Pooled, wire: &mut Wire) {
        let mut idle = self.idle.lock().expect("no holder panics");
        idle.push_back(pooled);
        let surplus = if idle.len() > self.most_idle { idle.pop_front() } else { None };
        drop(idle);
        surplus.into_iter().for_each(|pooled| pooled.close(wire));
    }

    pub fn close(self, wire: &mut Wire) {
        self.idle.into_inner().expect("no holder panics").into_iter().for_each(|pooled| pooled.close(wire));
    }
}

impl Pooled {
    fn close(self, wire: &mut Wire) {
        if let Some(before) = self.wire_before {
            wire.add(self.db.wire(), 1);
            wire.add(before, -1);
        }
    }
}
