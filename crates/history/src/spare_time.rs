//! Doing background work in the time that requests leave over.
//!
//! The work runs on the ordinary threads, in *slices* of about a millisecond. Between two slices it waits until a core has
//! nothing else to do, or until its rest is over. So a request waits for one slice at most, and the work ends under any load.
//!
//! The work does not itself get a low priority: it takes locks that requests need, and would be starved while it held them.
//! Only the *sensor* has that priority. It holds nothing, and that it runs at all shows that a core is free.
//! `journal/background-work.md` has the alternatives.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, mpsc};
use std::task::{Poll, ready};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::oneshot;

const SLICE: Duration = Duration::from_millis(1);
/// While no core is free, all of a process's background work together gets one slice in this time.
const REST: Duration = Duration::from_millis(8);
/// However many jobs wait, and however much one owes, it waits for no longer in a row, since a request may need the block
/// that it is loading.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// A step that runs over its slice waits for that many turns, up to this much.
const MOST_OWED: Duration = Duration::from_millis(30);
/// The kernel gives the sensor a seventieth of a busy core, which pays for this much once in a rest.
const SENSING: Duration = Duration::from_micros(100);
const LOWEST_PRIORITY: i32 = 19;

/// How far some work has fallen behind. At 0 or less it rests in full, and at 1 or more not at all.
pub type Urgency = Arc<dyn Fn() -> f64 + Send + Sync>;

/// How many turns have been given because a core was idle.
static IDLE_TURNS: AtomicU64 = AtomicU64::new(0);

/// About how much processor time this process has spent on background work that would have given way to requests.
pub fn spare_time_used() -> Duration {
    (SLICE + SENSING).mul_f64(IDLE_TURNS.load(SeqCst) as f64)
}

tokio::task_local! {
    static JOB: Job;
}

struct Job {
    urgency: Urgency,
    /// On a thread that may block: when to look at its processor time again, and up to where that has been paid for.
    since: Cell<Option<(Instant, Duration)>>,
}

/// Does `work` in slices. It must yield now and then, as a slice can end only there. What it offloads is sliced too, where that
/// calls [`give_way`]. A runtime of one thread does it at once, so that a simulation replays.
pub async fn in_spare_time<T>(urgency: Urgency, work: impl Future<Output = T>) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work.await;
    }
    let mut work = pin!(JOB.scope(Job { urgency: urgency.clone(), since: Cell::new(None) }, work));
    let (mut used, mut turn, mut paused) = (Duration::ZERO, None::<oneshot::Receiver<()>>, None);
    poll_fn(|context| {
        while turn.is_some() || used >= SLICE {
            match &mut turn {
                Some(granted) => {
                    _ = ready!(Pin::new(granted).poll(context));
                    turn = None;
                }
                None => {
                    let since = *paused.get_or_insert_with(Instant::now);
                    (used, turn) = (used - SLICE, ask_for_turn(urgency(), since));
                }
            }
        }
        paused = None;
        let began = processor_time();
        let outcome: Poll<T> = work.as_mut().poll(context);
        used = MOST_OWED.min(used + (processor_time() - began));
        outcome
    })
    .await
}

/// Makes `work` part of the caller's job, if that is done in spare time, on whichever blocking thread it then runs.
pub(crate) fn as_part_of_job<T, F: FnOnce() -> T>(work: F) -> impl FnOnce() -> T + use<T, F> {
    let urgency = JOB.try_with(|job| job.urgency.clone()).ok();
    move || match urgency {
        Some(urgency) => {
            let since = Cell::new(Some((Instant::now() + SLICE, processor_time())));
            JOB.sync_scope(Job { urgency, since }, || (work(), give_way()).0)
        }
        None => work(),
    }
}

/// Offloaded work calls this between its steps, with no lock held. It blocks if its slice is over.
pub(crate) fn give_way() {
    _ = JOB.try_with(|job| {
        let Some((_, paid)) = job.since.get().filter(|(due, _)| Instant::now() >= *due) else { return };
        let (mut used, since) = (MOST_OWED.min(processor_time() - paid), Instant::now());
        while used >= SLICE {
            _ = ask_for_turn((job.urgency)(), since).map(oneshot::Receiver::blocking_recv);
            used -= SLICE;
        }
        job.since.set(Some((Instant::now() + (SLICE - used), processor_time() - used)));
    });
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is not negative")
}

/// A job that waits to begin its next slice.
struct Waiter {
    since: Instant,
    rest: Duration,
    turn: oneshot::Sender<()>,
}

/// `None` if the job, which has been waiting `since` then, may go on at once.
fn ask_for_turn(urgency: f64, since: Instant) -> Option<oneshot::Receiver<()>> {
    static LINE: LazyLock<mpsc::Sender<Waiter>> = LazyLock::new(|| {
        let (line, waiters) = mpsc::channel();
        start_thread("spare-time", || give_turns(waiters));
        line
    });
    let rest = Some(REST.mul_f64(1.0 - urgency.clamp(0.0, 1.0)))
        .filter(|rest| !rest.is_zero() && since.elapsed() < LONGEST_WAIT)?;
    let (turn, granted) = oneshot::channel();
    LINE.send(Waiter { since, rest, turn }).ok().map(|()| granted)
}

/// This thread wakes the jobs, and not the sensor, since waking a task takes the runtime's locks.
fn give_turns(waiters: mpsc::Receiver<Waiter>) {
    let (sightings, asker) = (Arc::new(AtomicU64::new(0)), thread::current());
    let counted = sightings.clone();
    let sensor = start_thread("idle-sensor", move || sense(&counted, &asker));
    for Waiter { since, rest, turn } in waiters {
        let (asked, before) = (Instant::now(), sightings.load(SeqCst));
        let until = (asked + rest).min(since + LONGEST_WAIT);
        sensor.unpark();
        while sightings.load(SeqCst) == before
            && let Some(left) = until.checked_duration_since(Instant::now())
        {
            thread::park_timeout(left);
        }
        // A late sighting may be only the sensor's own share of a busy core.
        IDLE_TURNS.fetch_add((sightings.load(SeqCst) != before && asked.elapsed() < REST / 2).into(), SeqCst);
        _ = turn.send(());
    }
}

/// Each time that it is woken, it runs for a moment and then says so. It takes no lock, and allocates nothing.
fn sense(sightings: &AtomicU64, asker: &Thread) {
    // On Linux this is for the calling thread alone.
    if let Err(error) = rustix::process::setpriority_process(None, LOWEST_PRIORITY) {
        tracing::warn!(%error, "background work can't give way to requests, since no thread may lower its priority");
    }
    loop {
        thread::park();
        let began = Instant::now();
        while began.elapsed() < SENSING {}
        sightings.fetch_add(1, SeqCst);
        asker.unpark();
    }
}

fn start_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Thread {
    thread::Builder::new().name(name.into()).spawn(run).expect("a thread can be started").thread().clone()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::offload;

    fn work_for_a_slice() {
        let end = processor_time() + SLICE;
        while processor_time() < end {}
    }

    /// It is asked for once for each turn.
    fn counting_urgency() -> (Urgency, Arc<AtomicU64>) {
        let turns = Arc::new(AtomicU64::new(0));
        let counted = turns.clone();
        (Arc::new(move || counted.fetch_add(1, SeqCst) as f64 * 0.0), turns)
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_job_waits_for_a_turn_after_each_slice_on_any_thread() {
        let (urgency, turns) = counting_urgency();
        let blocking = || (0..5).for_each(|_| (work_for_a_slice(), give_way()).1);
        offload(blocking).await.unwrap();
        let job = async {
            for _ in 0..5 {
                work_for_a_slice();
                tokio::task::yield_now().await;
            }
            assert!(turns.load(SeqCst) >= 5);
            tokio::spawn(offload(blocking)).await.unwrap().unwrap();
        };
        in_spare_time(urgency, job).await;
        assert!(turns.load(SeqCst) >= 10);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_long_step_waits_for_as_many_turns_as_it_has_taken() {
        let (urgency, turns) = counting_urgency();
        let job = async {
            (0..5).for_each(|_| work_for_a_slice());
            offload(|| (0..5).for_each(|_| work_for_a_slice())).await.unwrap();
            tokio::task::yield_now().await;
        };
        in_spare_time(urgency, job).await;
        assert!(turns.load(SeqCst) >= 10);
    }

    #[tokio::test]
    async fn a_simulation_and_urgent_work_wait_for_nothing() {
        let (urgency, turns) = counting_urgency();
        let job = async {
            work_for_a_slice();
            tokio::task::yield_now().await;
        };
        in_spare_time(urgency, job).await;
        assert_eq!(turns.load(SeqCst), 0);
        assert!(ask_for_turn(1.0, Instant::now()).is_none());
    }

    #[test]
    fn a_job_that_has_waited_for_the_longest_time_waits_for_no_more_turns() {
        assert!(ask_for_turn(0.0, Instant::now() - LONGEST_WAIT).is_none());
    }
}
