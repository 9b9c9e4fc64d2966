//! Each database's part of the work that a server has taken on and not finished.
//!
//! A writer that waits for its turn is not work: a crowded database is not an overloaded server.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::OptionFuture;
use pagefold_format::{DatabaseId, Locator};
use pagefold_protocol::transaction::Answer;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::{Arrival, DOMINANT, refuse};
use crate::access::throttle::LOG_BYTES;
use crate::request::{Step, Turn};

/// The requests of each kind that four cores may have under way in one group, and what a small and a large one count as.
const BACKLOG: usize = 256;
const SMALL: usize = 1;
const LARGE: usize = 4;
/// A large request keeps the database's next one waiting for as long as it takes, up to this, and then for
/// [`REST`] times as long again. One that takes longer is waiting itself, perhaps for that next one.
const LONGEST_TURN: Duration = Duration::from_millis(25);
const REST: u32 = 2;
/// How many large requests of one database may wait.
const MOST_LARGE: usize = 128;
/// For this long after a tenant's commit, the others' commits, unless they are small, leave it some of the commit store's time.
const WRITER_IS_MINDED_FOR: Duration = Duration::from_secs(2);

/// The kinds of work are counted apart, so that a slow log stops no reader.
#[derive(Clone, Copy)]
pub enum Work {
    Reads,
    Commits,
}

/// Large requests are paced where their database has neighbours.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Size {
    Small,
    /// A commit that takes so many of its tenant's [`LOG_BYTES`] while another tenant writes.
    Medium(u32),
    Large,
}

/// A server's unfinished work.
pub struct Backlog {
    /// The server's size, in fours of cores.
    size: usize,
    /// Work that waits for one group must not keep out another's.
    groups: Mutex<BTreeMap<u16, Arc<Totals>>>,
    writers: Mutex<LastWriters>,
}

/// One group's work of each kind. No database counts here for more than a [`DOMINANT`] part of the limit, so that one or two can't
/// close the admission queue on the rest. It is signed because threads can add and subtract out of order.
type Totals = [AtomicIsize; 2];

/// Enough to tell any tenant when another last committed. A tenant is known by the address of its throttle.
#[derive(Default)]
struct LastWriters {
    last: Option<(usize, Instant)>,
    other: Option<Instant>,
}

impl LastWriters {
    /// Notes a commit, and says whether another tenant has made one lately.
    fn note(&mut self, tenant: usize, now: Instant) -> bool {
        if let Some((_, time)) = self.last.replace((tenant, now)).filter(|(last, _)| *last != tenant) {
            self.other = Some(time);
        }
        self.other.is_some_and(|time| now < time + WRITER_IS_MINDED_FOR)
    }
}

/// One database's part.
pub struct DatabaseQuota {
    backlog: Arc<Backlog>,
    totals: Arc<Totals>,
    owed: [AtomicUsize; 2],
    /// Whether other databases here are in use. One that has the server to itself may have all of it.
    has_neighbours: AtomicBool,
    large_turns: Semaphore,
}

/// One request's part, until it is answered.
pub struct WorkPermit {
    share: Arc<DatabaseQuota>,
    work: Work,
    weight: usize,
    /// Whether it is left out of the count for now.
    is_deferred: bool,
    on_answer: Option<oneshot::Sender<()>>,
}

impl Default for Backlog {
    fn default() -> Self {
        let size = std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(4);
        Self { size, groups: Mutex::default(), writers: Mutex::default() }
    }
}

impl Backlog {
    /// That of the fullest group. At 1, the admission queue closes on its databases.
    pub fn fullness(&self, work: Work) -> f64 {
        let most = self.groups.lock().values().map(|totals| totals[work as usize].load(Relaxed)).max();
        most.unwrap_or(0) as f64 / self.limit() as f64
    }

    fn limit(&self) -> usize {
        self.size * BACKLOG
    }
}

impl DatabaseQuota {
    pub fn of(backlog: &Arc<Backlog>, database: DatabaseId) -> Arc<Self> {
        let totals = backlog.groups.lock().entry(Locator::default().group_of(database)).or_default().clone();
        let (owed, has_neighbours) = Default::default();
        Arc::new(Self {
            backlog: backlog.clone(),
            totals,
            owed,
            has_neighbours,
            large_turns: Semaphore::new(backlog.size),
        })
    }

    pub fn set_has_neighbours(&self, has_neighbours: bool) {
        self.has_neighbours.store(has_neighbours, Relaxed);
    }

    fn is_exceeded(&self, work: Work) -> bool {
        let most = self.backlog.limit() / if self.has_neighbours.load(Relaxed) { 2 } else { 1 };
        let owed = self.owed[work as usize].load(Relaxed);
        // Others' reads may be stuck on the pack store. A database that is served from memory has no part in that.
        let is_spared = matches!(work, Work::Reads) && owed == 0;
        owed >= most
            || !is_spared && self.totals[work as usize].load(Relaxed) >= self.backlog.limit() as isize
    }

    /// Follows a change in this database's part.
    fn count(&self, work: Work, before: usize, after: usize) {
        let [before, after] = [before, after].map(|owed| owed.min(self.backlog.limit() / DOMINANT) as isize);
        self.totals[work as usize].fetch_add(after - before, Relaxed);
    }

    fn owe(self: &Arc<Self>, work: Work, weight: usize) -> WorkPermit {
        let mut permit = WorkPermit { share: self.clone(), work, weight, is_deferred: true, on_answer: None };
        permit.resume();
        permit
    }
}

impl WorkPermit {
    /// Takes it out of the backlog, for a request that may have to wait for another writer for any length of time.
    pub fn defer(&mut self) {
        if !std::mem::replace(&mut self.is_deferred, true) {
            let before = self.share.owed[self.work as usize].fetch_sub(self.weight, Relaxed);
            self.share.count(self.work, before, before - self.weight);
        }
    }

    /// Sees to it that it is in the backlog.
    pub fn resume(&mut self) {
        if std::mem::take(&mut self.is_deferred) {
            let before = self.share.owed[self.work as usize].fetch_add(self.weight, Relaxed);
            self.share.count(self.work, before, before + self.weight);
        }
    }
}

impl Drop for WorkPermit {
    fn drop(&mut self) {
        self.defer();
    }
}

impl Arrival {
    /// Counts the request into the backlog, and passes it on.
    pub fn proceed(mut self) {
        let tenant = self.reply.throttle.as_ref().map_or(0, |it| Arc::as_ptr(it).addr());
        let has_rival = matches!(self.work, Some((Work::Commits, _)))
            && self.share.backlog.writers.lock().note(tenant, Instant::now());
        let Some((work, size)) = self.work else { return self.hand_on() };
        let permit = self.share.owe(work, if size == Size::Large { LARGE } else { SMALL });
        match size {
            Size::Large if self.share.has_neighbours.load(Relaxed) => self.pace(permit, has_rival),
            Size::Medium(bytes) if has_rival => {
                tokio::spawn(self.take_turn(permit, Some(bytes), 0));
            }
            Size::Small | Size::Medium(_) | Size::Large => {
                self.reply.permit = Some(permit);
                self.hand_on();
            }
        }
    }

    fn hand_on(self) {
        self.handler.handle(self.caller, self.limits, self.step, self.reply);
    }

    /// Whether the backlog, and the database's other writers, allow this transaction to begin.
    pub(super) fn has_room(&self) -> bool {
        let is_beside_others =
            matches!(self.step, Step::Turn(Turn::Begin { .. } | Turn::BeginWithRows { .. }));
        !(is_beside_others && self.handler.owner().is_some_and(|it| it.status().is_full())
            || self.share.is_exceeded(Work::Reads)
            || matches!(self.step, Step::Turn(_)) && self.share.is_exceeded(Work::Commits))
    }

    fn pace(self, permit: WorkPermit, has_rival: bool) {
        // The holder of a reservation may be unable to report a refusal.
        if self.share.owed[permit.work as usize].load(Relaxed) > MOST_LARGE * LARGE
            && !(matches!(permit.work, Work::Commits)
                && self.handler.owner().is_some_and(|it| it.status().has_reservation(self.caller)))
        {
            return match permit.work {
                // A transaction can do without these pages, and a read must not fail.
                Work::Reads => self.reply.answer(Answer::Pages(Vec::new())),
                Work::Commits => refuse(vec![self], LONGEST_TURN * REST),
            };
        }
        let share = self.share.clone();
        tokio::spawn(async move {
            let _turn = share.large_turns.acquire().await;
            self.take_turn(permit, has_rival.then_some(LOG_BYTES), REST).await;
        });
    }

    /// Passes the request on once its tenant has so many `bytes` of the log free. It keeps those until it is answered, and
    /// `rest` times as long again.
    async fn take_turn(mut self, mut permit: WorkPermit, bytes: Option<u32>, rest: u32) {
        let (on_answer, answered) = oneshot::channel();
        permit.on_answer = Some(on_answer);
        let tenant = self.reply.throttle.clone();
        // Or many databases of one tenant would fill the backlog as they wait, and so keep its neighbours out.
        permit.defer();
        let wanted = tenant.as_ref().zip(bytes).map(|(tenant, bytes)| tenant.log_bytes.acquire_many(bytes));
        let _bytes = OptionFuture::from(wanted).await;
        permit.resume();
        self.reply.permit = Some(permit);
        let began = Instant::now();
        self.hand_on();
        let _ = timeout(LONGEST_TURN, answered).await;
        if rest > 0 {
            sleep(began.elapsed() * rest).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_has_a_rival_for_a_while_after_another_has_committed() {
        let (now, mut writers) = (Instant::now(), LastWriters::default());
        let commits = [(1, 0), (1, 0), (2, 1), (1, 1), (1, 2), (1, 3)];
        let rivals = commits.map(|(tenant, second)| writers.note(tenant, now + Duration::from_secs(second)));
        assert_eq!(rivals, [false, false, true, true, true, false]);
    }

    #[test]
    fn stuck_reads_shut_out_only_the_databases_that_have_some() {
        let backlog = Arc::new(Backlog::default());
        let stuck = [(); DOMINANT].map(|()| in_group(&backlog, 0));
        let _permits = stuck.each_ref().map(|share| share.owe(Work::Reads, backlog.limit() / DOMINANT));
        assert!(stuck.iter().all(|share| share.is_exceeded(Work::Reads)));
        assert!(!in_group(&backlog, 0).is_exceeded(Work::Reads));
    }

    #[test]
    fn stuck_commits_shut_out_only_the_writers_of_their_group() {
        let backlog = Arc::new(Backlog::default());
        let _permits =
            [(); DOMINANT].map(|()| in_group(&backlog, 1).owe(Work::Commits, backlog.limit() / DOMINANT));
        assert_eq!([0, 1].map(|group| in_group(&backlog, group).is_exceeded(Work::Commits)), [false, true]);
        assert_eq!(backlog.fullness(Work::Commits), 1.0);
    }

    fn in_group(backlog: &Arc<Backlog>, group: u16) -> Arc<DatabaseQuota> {
        DatabaseQuota::of(backlog, Locator::id_in(group, 1))
    }
}
