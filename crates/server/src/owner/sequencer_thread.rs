//! A thread that is lent to a busy owner, and does nothing but judge its requests.
//!
//! Otherwise the reactors take turns at that, and the sequencer's memory moves from one processor's cache to the next. The thread
//! sends no answer: each goes back to its reactor. It costs a core, and two wake-ups for each request, so an owner has one only
//! while its serial part is busy. journal/commit-pipeline.md has the measurements.

use std::num::NonZero;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use tokio::runtime::Handle;

use super::Owner;
use super::delivery::post_all;
use super::serial::{Decided, HistoryMoved};
use super::turns::now;

/// A server lends one thread for each so many of its cores.
const CORES_FOR_A_THREAD: usize = 8;
/// For how long the thread looks for more work before it sleeps.
const SPIN: Duration = Duration::from_micros(200);
/// It is given back if it has worked for less than this share of a [`PERIOD`].
const LEAST_SHARE: f32 = 0.2;
const PERIOD: Duration = Duration::from_millis(500);

static MOST_THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get) / CORES_FOR_A_THREAD);
static THREADS: AtomicUsize = AtomicUsize::new(0);

/// An owner's way to its thread, if it has one.
#[derive(Default)]
pub struct SequencerThread {
    /// For tests: whether it gets one however few cores there are.
    is_forced: bool,
    /// From when one is started until it has ended.
    is_taken: AtomicBool,
    /// While it sees to all submissions.
    thread: ArcSwapOption<Thread>,
    has_news: AtomicBool,
    has_history_moved: AtomicBool,
}

/// One of the server's [`MOST_THREADS`]. Dropping it leaves the work to the reactors again.
struct Loan(Arc<Owner>);

impl SequencerThread {
    pub fn new(is_forced: bool) -> Self {
        Self { is_forced, ..Self::default() }
    }

    pub fn is_running(&self) -> bool {
        self.thread.load().is_some()
    }

    /// Says that there is a submission. False if there is no thread to see to it.
    pub fn call(&self) -> bool {
        let thread = self.thread.load();
        let Some(thread) = &*thread else { return false };
        if !self.has_news.swap(true, SeqCst) {
            thread.unpark();
        }
        true
    }

    /// Says that more commits are durable. False if there is no thread to tell the sequencer.
    pub fn call_for_history(&self) -> bool {
        self.has_history_moved.store(true, SeqCst);
        self.call()
    }

    /// Returns once it has been called, or after a while.
    fn wait(&self) {
        let began = Instant::now();
        while !self.has_news.load(SeqCst) && began.elapsed() < SPIN {
            std::hint::spin_loop();
        }
        if !self.has_news.load(SeqCst) {
            thread::park_timeout(PERIOD);
        }
    }
}

/// Gives an owner a thread, unless it has one or the server has none to spare.
pub fn lend(owner: &Arc<Owner>) {
    if owner.sequencer_thread.is_taken.swap(true, SeqCst) {
        return;
    }
    let (others, loan, shared) = (THREADS.fetch_add(1, SeqCst), Loan(owner.clone()), Handle::current());
    if owner.sequencer_thread.is_forced || others < *MOST_THREADS {
        let run = move || {
            let _spawn_there = shared.enter();
            let loan = loan;
            loan.0.contain(|| run(&loan.0));
        };
        // Without it the reactors go on as before.
        _ = thread::Builder::new().name("sequencer".into()).spawn(run);
    }
}

fn run(owner: &Arc<Owner>) {
    let own = &owner.sequencer_thread;
    own.thread.store(Some(thread::current().into()));
    let (mut since, mut worked) = (Instant::now(), Duration::ZERO);
    while !owner.is_stopped() {
        let began = Instant::now();
        if began > since + PERIOD {
            if worked < (began - since).mul_f32(LEAST_SHARE) {
                return;
            }
            (since, worked) = (began, Duration::ZERO);
        }
        own.has_news.store(false, SeqCst);
        if own.has_history_moved.load(SeqCst) && own.has_history_moved.swap(false, SeqCst) {
            owner.ask(HistoryMoved);
        }
        let mut decided = Decided::new(now());
        let leader = owner.serial.lead();
        let is_idle = leader.is_none();
        if let Some(leader) = leader {
            owner.serial.judge(owner, leader, &mut decided);
            owner.wake(&mut decided);
        }
        // The reactors know how to make a tenant wait.
        let is_held_back = decided.throttle.as_ref().is_some_and(|it| it.delay().is_some());
        post_all(owner, decided.due);
        let took = began.elapsed();
        worked += took;
        owner.served.work_time.add(took);
        if is_held_back {
            return;
        }
        if is_idle {
            own.wait();
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let owner = &self.0;
        THREADS.fetch_sub(1, SeqCst);
        let had_thread = owner.sequencer_thread.thread.swap(None).is_some();
        owner.sequencer_thread.is_taken.store(false, SeqCst);
        // For those who have called it until now.
        if had_thread {
            owner.contain(|| owner.ask(HistoryMoved));
            owner.sweep_submissions();
        }
    }
}
