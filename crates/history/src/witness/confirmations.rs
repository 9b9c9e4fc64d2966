//! Which other machines have borne this one's date out. It does no I/O, and reads no clock.
//!
//! A machine *confirms* the date when its own clock shows the same. That speaks for other moments too, as far as the date has
//! kept its *course*: its distance from the oscillator's count, which any step or slew changes.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

/// A clock that is surely within this of the date confirms it.
pub const AGREEMENT: Duration = Duration::from_millis(250);
/// An oscillator gains or loses no more than one part in so many.
const DRIFT: u64 = 10_000;
/// Servers that are asked to confirm the date have done so by then, after a few of their reports.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);
/// So many servers are remembered, and as many writers' machines. One of them may then go wrong at no cost.
pub const MOST_OF_A_KIND: usize = 2;

/// One look at this machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Look {
    /// Tells one count from another.
    pub boot: u64,
    /// The oscillator's count, in microseconds.
    pub count: u64,
    pub date: Timestamp,
}

impl Look {
    pub fn course(self) -> i64 {
        self.date.0.wrapping_sub(self.count) as i64
    }
}

/// Whose clock has been compared with the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A server's on another machine.
    Server(u64),
    /// A writer's on another machine.
    Writer(u64),
    /// That of a writer on this machine, or on one that it can't name. It speaks only against its like.
    Local,
}

impl Source {
    /// For how long its confirmation speaks for later moments. The count misses the pause of a virtual machine, so it can't be long.
    fn lasts(self) -> Duration {
        match self {
            Self::Server(_) => Duration::from_secs(300),
            Self::Writer(_) | Self::Local => Duration::from_secs(60),
        }
    }
}

/// What some writers have said against one course of the date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    boot: u64,
    course: i64,
    /// By how many microseconds their clocks were ahead of it, or else behind it, at least.
    lead: i64,
    /// The count at the first and the last of their commits.
    first: u64,
    last: u64,
    pub is_local: bool,
    /// Whether a confirmation from just before spoke against it, and none since has spoken for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_outweighed: bool,
}

impl Objection {
    pub fn new(now: Look, lead: i64, source: Source) -> Self {
        let (boot, course, is_local) = (now.boot, now.course(), source == Source::Local);
        Self { boot, course, lead, first: now.count, last: now.count, is_local, was_outweighed: false }
    }

    /// Whether it is outweighed, but is just what a right writer would say had this machine been frozen since, count and all.
    ///
    /// Such a machine is always behind. Only a later confirmation shows that it is not.
    pub fn is_provisional(self) -> bool {
        self.was_outweighed && self.lead > 0
    }

    /// Whether it is provisional, and its writers named dates that had still not come when their commits had been `made`.
    pub fn is_belied(self, made: Timestamp) -> bool {
        let named = i128::from(self.first) + i128::from(self.course) + i128::from(self.lead);
        self.is_provisional() && named > i128::from(made.0) + AGREEMENT.as_micros() as i128
    }

    /// No commit that it is about is dated before this, if its writers are ahead.
    pub fn earliest_date(self) -> Timestamp {
        Timestamp(self.first.wrapping_add_signed(self.course).saturating_sub(AGREEMENT.as_micros() as u64))
    }

    /// Whether both are against the same course.
    pub fn shares_course(self, other: Self) -> bool {
        self.boot == other.boot && u128::from(self.course.abs_diff(other.course)) < AGREEMENT.as_micros() / 5
    }

    /// One for both, if they say the same.
    pub fn and(self, other: Self) -> Option<Self> {
        let is_alike = (self.is_local, self.was_outweighed) == (other.is_local, other.was_outweighed)
            && self.lead.signum() == other.lead.signum();
        (is_alike && self.shares_course(other)).then(|| Self {
            lead: std::cmp::min_by_key(self.lead, other.lead, |lead| lead.unsigned_abs()),
            first: self.first.min(other.first),
            last: self.last.max(other.last),
            ..self
        })
    }
}

#[derive(Clone, Copy, Debug)]
struct Confirmation {
    source: Source,
    look: Look,
    /// A count that had been passed when the other machine read its clock. Its word may have lain unread through a freeze.
    read_after: u64,
}

impl Confirmation {
    fn speaks_against(&self, is_local: bool) -> bool {
        is_local || self.source != Source::Local
    }

    /// By how many microseconds the true course may differ from this one, at some count.
    fn slack(&self, count: u64) -> u64 {
        AGREEMENT.as_micros() as u64 + count.abs_diff(self.look.count) / DRIFT
    }

    /// Whether it allows for the owner's date, and whether for the writers'. `None` if it says nothing of them.
    fn allows(&self, it: &Objection) -> Option<[bool; 2]> {
        let slack = self.slack(it.first).max(self.slack(it.last));
        let allows = |course: i64| course.abs_diff(self.look.course()) <= slack;
        (self.speaks_against(it.is_local) && self.look.boot == it.boot)
            .then(|| [it.course, it.course.saturating_add(it.lead)].map(allows))
    }

    fn lasts_until(&self, count: u64) -> bool {
        Duration::from_micros(count.saturating_sub(self.look.count)) <= self.source.lasts()
    }
}

/// The last few confirmations of one server's date, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Confirmations(Vec<Confirmation>);

impl Confirmations {
    pub fn add(&mut self, source: Source, look: Look, read_after: u64) {
        self.retract(source);
        let is_of_kind =
            |it: &Confirmation| std::mem::discriminant(&it.source) == std::mem::discriminant(&source);
        if self.0.iter().filter(|it| is_of_kind(it)).count() == MOST_OF_A_KIND {
            self.0.remove(self.0.iter().position(is_of_kind).expect("there are several"));
        }
        self.0.push(Confirmation { source, look, read_after });
    }

    /// These and some others.
    pub fn and(&self, others: &Self) -> Self {
        let mut all = [&self.0[..], &others.0].concat();
        all.sort_by_key(|it| it.look.count);
        Self(all)
    }

    /// A clock that disagrees no longer bears the date out. Says whether it did.
    pub fn retract(&mut self, source: Source) -> bool {
        self.0.extract_if(.., |it| it.source == source).count() > 0
    }

    /// What is left of an objection after the confirmations since. One that bears the owner out against the writers overturns it.
    ///
    /// If the writers are contradicted both before and after, it does not matter that all other dates have stepped in between.
    /// Writers that are ahead may tell of a freeze, and so only a clock that was read after their commits speaks against them.
    pub fn weigh(&self, mut objection: Objection) -> Option<Objection> {
        for later in self.0.iter().filter(move |it| it.look.count >= objection.last) {
            // The lead is only the least that it can be, and each freeze adds to the true course.
            let may_have_thawed =
                objection.lead > 0 && later.look.course() >= objection.course.saturating_add(objection.lead);
            match later.allows(&objection) {
                Some([false, _]) if may_have_thawed => objection.was_outweighed = false,
                Some([owner, false]) if owner || objection.was_outweighed => {
                    if objection.lead < 0 || later.read_after >= objection.last {
                        return None;
                    }
                    objection.first = objection.first.max(later.read_after);
                }
                Some([_, true]) => objection.was_outweighed = false,
                Some(_) | None => {}
            }
        }
        Some(objection)
    }

    /// Whether a machine bore the owner out shortly before an objection. That stands only until the machine retracts it.
    pub fn outweigh(&self, objection: &Objection) -> bool {
        self.0.iter().any(|it| it.lasts_until(objection.last) && it.allows(objection) == Some([true, false]))
    }

    /// Whether an objection is provisional, and other servers will soon have answered it.
    pub fn will_answer(&self, objection: &Objection, now: Look) -> bool {
        let is_recent = objection.boot == now.boot
            && Duration::from_micros(now.count.saturating_sub(objection.first)) < ANSWER_WITHIN;
        let is_server =
            |it: &Confirmation| matches!(it.source, Source::Server(_)) && it.lasts_until(now.count);
        objection.is_provisional() && is_recent && self.0.iter().any(is_server)
    }

    /// A time that has come, if another machine has just confirmed the date.
    pub fn reached(&self, now: Look) -> Option<Timestamp> {
        let holds = |it: &&Confirmation| {
            it.speaks_against(false)
                && it.lasts_until(now.count)
                && it.look.course().abs_diff(now.course()) <= it.slack(now.count)
        };
        self.0.iter().rfind(holds).map(|it| Timestamp(now.date.0.saturating_sub(2 * it.slack(now.count))))
    }

    /// A time by which a count had been passed, if the date has been confirmed since.
    pub fn passed(&self, count: u64, is_local: bool) -> Option<Timestamp> {
        let first = self.0.iter().find(|it| it.read_after >= count && it.speaks_against(is_local))?;
        Some(Timestamp(first.look.date.0.saturating_add(first.slack(first.look.count))))
    }
}
