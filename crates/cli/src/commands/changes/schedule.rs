//! Which database to ask next. This does no I/O, and is told the time.
//!
//! A database rests only while some server says that it owns it, at the very commit that was printed last. Any other is asked
//! again and again. So news that is lost with a server costs time, and never a commit.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_client::Name;
use pagefold_client::feed::Position;
use pagefold_format::Timestamp;

/// How long a server has to report on a database before that is asked itself.
const POLL_AFTER: Duration = Duration::from_millis(300);

/// Why a database is to be asked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// It is known to have commits.
    Behind,
    /// Nobody vouches for it. Its server may be down, so this can take long.
    Unknown,
}

#[derive(Default)]
pub struct Schedule {
    /// Of the databases that have yet to have a turn, those with a commit since then go first.
    began: Timestamp,
    databases: HashMap<Name, Database>,
    /// One for each cause.
    queues: [BTreeSet<(Instant, Name)>; 2],
}

#[derive(Default)]
struct Database {
    printed: Option<Position>,
    /// What servers say its head is. There are two for a moment after it has moved.
    reports: Vec<(Arc<str>, Position)>,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Resting,
    Queued(Cause, Instant),
    /// Its last turn failed, so no news makes it due sooner.
    Delayed,
    Busy,
}

impl Schedule {
    pub fn new(began: Timestamp) -> Self {
        Self { began, ..Self::default() }
    }

    /// Adds a database, unless it is known.
    pub fn add(&mut self, name: Name, printed: Option<Position>, now: Instant) {
        if !self.databases.contains_key(&name) {
            self.databases.insert(name.clone(), Database { printed, ..Database::default() });
            self.set(&name, State::Queued(Cause::Unknown, now));
        }
    }

    /// Takes a server's word on a database's head, or on its having left.
    pub fn report(&mut self, server: &Arc<str>, name: &Name, head: Option<Position>, now: Instant) {
        let Some(database) = self.databases.get_mut(name) else { return };
        database.reports.retain(|(other, _)| other != server);
        database.reports.extend(head.map(|head| (server.clone(), head)));
        self.judge(name, now, now + POLL_AFTER);
    }

    /// Voids all that a server has said.
    pub fn forget_server(&mut self, server: &Arc<str>, now: Instant) {
        let is_reported = |database: &Database| database.reports.iter().any(|(other, _)| other == server);
        let names = self.databases.iter().filter(|(_, it)| is_reported(it)).map(|(name, _)| name.clone());
        Vec::from_iter(names).iter().for_each(|name| self.report(server, name, None, now));
    }

    /// Begins the turn of the database that has been due for longest.
    pub fn take(&mut self, cause: Cause, now: Instant) -> Option<Name> {
        self.queues[cause as usize].first().filter(|(due, _)| *due <= now)?;
        let (_, name) = self.queues[cause as usize].pop_first()?;
        self.set(&name, State::Busy);
        Some(name)
    }

    /// Ends a turn.
    pub fn reach(&mut self, name: &Name, printed: Position, has_more: bool, now: Instant) {
        let database = self.databases.get_mut(name).expect("it had a turn");
        // A report that the owner does not bear out must not have it asked without pause.
        let soonest = if database.printed.replace(printed) == Some(printed) { now + POLL_AFTER } else { now };
        database.state = State::Resting;
        if has_more {
            self.set(name, State::Queued(Cause::Behind, now));
        } else {
            self.judge(name, soonest, now + POLL_AFTER);
        }
    }

    /// Ends a turn that has failed.
    pub fn delay(&mut self, name: &Name, until: Instant) {
        self.set(name, State::Delayed);
        self.queues[Cause::Unknown as usize].insert((until, name.clone()));
    }

    /// Ends a database's last turn.
    pub fn remove(&mut self, name: &Name) {
        self.databases.remove(name);
    }

    pub fn contains(&self, name: &Name) -> bool {
        self.databases.contains_key(name)
    }

    pub fn count(&self) -> usize {
        self.databases.len()
    }

    fn judge(&mut self, name: &Name, if_behind: Instant, if_unknown: Instant) {
        let Database { printed, reports, state } = &self.databases[name];
        let is_news =
            |head: &Position| printed.map_or(head.time > self.began, |it| head.version > it.version);
        let is_behind = reports.iter().any(|(_, head)| is_news(head));
        let next = match *state {
            State::Busy | State::Delayed | State::Queued(Cause::Behind, _) => return,
            _ if is_behind => State::Queued(Cause::Behind, if_behind),
            _ if reports.iter().any(|(_, head)| Some(*head) == *printed) => State::Resting,
            State::Queued(Cause::Unknown, _) => return,
            State::Resting => State::Queued(Cause::Unknown, if_unknown),
        };
        self.set(name, next);
    }

    fn set(&mut self, name: &Name, state: State) {
        let database = self.databases.get_mut(name).expect("it has been added");
        if let State::Queued(cause, due) = std::mem::replace(&mut database.state, state) {
            self.queues[cause as usize].remove(&(due, name.clone()));
        }
        if let State::Queued(cause, due) = state {
            self.queues[cause as usize].insert((due, name.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefold_format::Version;

    use super::*;

    fn at(version: u64, time: u64) -> Position {
        Position { version: Version(version), time: Timestamp(time) }
    }

    /// Why a database that was printed up to version 5 is asked within an hour, after some news.
    fn cause_after(news: impl Fn(&mut Schedule, &Name, Instant)) -> Option<Cause> {
        let (mut schedule, name, now) =
            (Schedule::default(), "shop".parse::<Name>().unwrap(), Instant::now());
        schedule.add(name.clone(), Some(at(5, 50)), now);
        schedule.report(&"a".into(), &name, Some(at(5, 50)), now);
        news(&mut schedule, &name, now);
        let later = now + Duration::from_secs(3600);
        [Cause::Behind, Cause::Unknown].into_iter().find(|cause| schedule.take(*cause, later).is_some())
    }

    #[test]
    fn a_database_rests_only_while_a_server_vouches_for_what_was_printed() {
        let after_report = |head| cause_after(|it, name, now| it.report(&"a".into(), name, head, now));
        assert_eq!(after_report(Some(at(5, 50))), None);
        assert_eq!(after_report(Some(at(6, 60))), Some(Cause::Behind));
        for head in [None, Some(at(5, 51)), Some(at(4, 40))] {
            assert_eq!(after_report(head), Some(Cause::Unknown), "{head:?}");
        }
        assert_eq!(cause_after(|it, _, now| it.forget_server(&"a".into(), now)), Some(Cause::Unknown));
        assert_eq!(cause_after(|it, _, now| it.forget_server(&"b".into(), now)), None);
    }

    #[test]
    fn at_the_start_a_busy_database_does_not_wait_behind_the_idle_ones() {
        let (mut schedule, now) = (Schedule::new(Timestamp(50)), Instant::now());
        let [idle, busy] = ["a", "b"].map(|name| name.parse::<Name>().unwrap());
        for (name, time) in [(&idle, 40), (&busy, 60)] {
            schedule.add(name.clone(), None, now);
            schedule.report(&"server".into(), name, Some(at(5, time)), now);
        }
        assert_eq!([Cause::Behind, Cause::Unknown].map(|it| schedule.take(it, now)), [busy, idle].map(Some));
    }

    #[test]
    fn news_that_comes_during_a_turn_is_not_lost() {
        let during_turn = |head| {
            cause_after(|it, name, now| {
                it.report(&"a".into(), name, Some(at(6, 60)), now);
                it.take(Cause::Behind, now).unwrap();
                it.report(&"a".into(), name, head, now);
                it.reach(name, at(6, 60), false, now);
            })
        };
        assert_eq!(
            [Some(at(6, 60)), Some(at(7, 70)), None].map(during_turn),
            [None, Some(Cause::Behind), Some(Cause::Unknown)]
        );
    }
}
