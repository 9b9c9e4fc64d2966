//! Random writers in virtual time. They stall, give up, vanish and ask twice, and the log is slow.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use fastrand::Rng;
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::transaction::{AdvisoryLock, Route, Want, WriterHints};
use pagefold_sequencer::{Answer, Effects, Request, Sequencer, WriterId};

use crate::world::{Versions, interior, leaf};

const STEP: Duration = Duration::from_millis(1);
const STEPS_OF_TRAFFIC: u32 = 3000;
/// Once no more transactions begin, every wait must end well within this.
const STEPS_TO_DRAIN: u32 = 600_000;
/// Pages 2 and 3 are roots, and their leaves follow.
const LEAVES: std::ops::Range<u32> = 4..12;

#[test]
fn every_request_is_answered_once_and_nothing_stays_held() {
    let (mut commits, mut waits) = (0, 0);
    for seed in 0..150 {
        let mut run = Run::new(seed);
        (0..STEPS_OF_TRAFFIC).for_each(|_| run.step(true));
        let drained = (0..STEPS_TO_DRAIN).find(|_| {
            run.step(false);
            run.open.is_empty()
                && run.sequencer.is_idle()
                && run.writers.iter().all(|it| it.snapshot.is_none())
        });
        assert!(drained.is_some(), "seed {seed}: {:?} wait for ever", run.open);
        run.assert_nothing_is_held(seed);
        commits += run.sequencer.validator().head().0;
        waits += run.sequencer.report().iter().map(|tree| tree.waits).sum::<u64>();
    }
    assert!(commits > 1000 && waits > 1000, "{commits} commits and {waits} waits test too little");
}

#[test]
fn a_writer_whose_lease_has_run_out_overlaps_with_the_next_unless_it_has_ended() {
    let (slow, next) = (id(0), id(3));
    let is_contended = |meanwhile: &dyn Fn(&mut Sequencer<u64>, Instant), next| {
        let Run { mut sequencer, past, mut now, .. } = Run::new(0);
        sequencer.submit(slow, Request::Begin(WriterHints::default()), 0, &past, now);
        while sequencer.poll(&past, now).is_some() {}
        now += Duration::from_secs(10);
        sequencer.tick(now);
        assert!(sequencer.is_idle());
        meanwhile(&mut sequencer, now);
        sequencer.submit(next, Request::Begin(WriterHints::default()), 1, &past, now);
        sequencer.is_contended(now)
    };
    assert!(is_contended(&|_, _| (), next));
    assert!(!is_contended(&|_, _| (), slow));
    assert!(!is_contended(&|sequencer, now| sequencer.end(slow, None, now), next));
    assert!(!is_contended(&|sequencer, now| sequencer.disconnect(slow.link, now), next));
}

struct Run {
    rng: Rng,
    now: Instant,
    sequencer: Sequencer<u64>,
    past: Versions,
    writers: Vec<Writer>,
    /// The requests that have no answer yet, and whose they are.
    open: HashMap<u64, usize>,
    tokens: u64,
    log: VecDeque<Effects>,
}

#[derive(Default)]
struct Writer {
    /// Present while it is in a transaction.
    snapshot: Option<Version>,
    reads: Vec<u32>,
    losses: u8,
    /// The request whose answer it wants.
    awaits: Option<u64>,
    stalled_for: u32,
}

fn id(writer: usize) -> WriterId {
    WriterId { link: writer as u64 / 3, handle: writer as u32 }
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let roots = [interior("4 b 5 c 6 d 7"), interior("8 b 9 c 10 d 11")];
        let (past, validator) =
            Versions::new(roots.into_iter().chain(LEAVES.map(|_| leaf("a"))), LEAVES.end - 1);
        let lease = Duration::from_millis([0, 5, 50, 50][rng.usize(..4)]);
        let writers = (0..rng.usize(2..60)).map(|_| Writer::default()).collect();
        let (sequencer, open, log) = (Sequencer::new(validator, lease), HashMap::new(), VecDeque::new());
        Self { rng, now: Instant::now(), sequencer, past, writers, open, tokens: 0, log }
    }

    fn step(&mut self, is_traffic: bool) {
        self.now += STEP;
        for writer in 0..self.writers.len() {
            self.act(writer, is_traffic);
            self.poll();
        }
        if self.rng.bool() && !self.log.is_empty() {
            for effects in self.log.drain(..self.rng.usize(1..=self.log.len())).collect::<Vec<_>>() {
                self.past.append(&effects);
                self.sequencer.saved(effects.version, self.now);
            }
            self.poll();
        }
        self.sequencer.tick(self.now);
        self.poll();
        self.sequencer.check_invariants();
    }

    /// Only traffic has a timeout: afterwards, the scheduler alone must end every wait.
    fn act(&mut self, number: usize, is_traffic: bool) {
        let (writer, id, now) = (&mut self.writers[number], id(number), self.now);
        writer.stalled_for = writer.stalled_for.saturating_sub(1);
        if writer.stalled_for > 0 {
            return;
        }
        match if is_traffic { self.rng.u32(..2000) } else { self.rng.u32(100..2000) } {
            0..2 => self.sequencer.give_up(id, now),
            2 => self.sequencer.disconnect(id.link, now),
            3 => self.sequencer.turn_away(|request| matches!(request, Request::Commit(..)), now),
            4 => writer.awaits = None,
            5 => writer.stalled_for = self.rng.u32(..700),
            6 => *writer = Writer::default(),
            7 => {
                *writer = Writer::default();
                self.sequencer.end(id, None, now);
            }
            8..200 => self.sequencer.renew(id, now),
            200..1200 if writer.awaits.is_none() && (is_traffic || writer.snapshot.is_some()) => {
                let request = self.next_request(number);
                self.submit(number, request);
            }
            _ => {}
        }
    }

    fn next_request(&mut self, number: usize) -> Request {
        let (Writer { snapshot, reads, losses, .. }, rng) = (&mut self.writers[number], &mut self.rng);
        let Some(snapshot) = *snapshot else {
            reads.clear();
            return Request::Begin(WriterHints {
                losses: *losses,
                alone: *losses > 5 || rng.u32(..300) == 0,
                tentative: rng.u32(..10) == 0,
            });
        };
        // Half go to one last leaf, so that a line forms there.
        let page = if rng.bool() { 7 } else { rng.u32(LEAVES) };
        let (root, read_so_far) = (PageNo(page / 4 + 1), reads.iter().collect());
        let route = |page, parent| Route { page, tree: root, parent, is_last_child: page.0 % 4 == 3 };
        let (want, is_leaf) = match rng.u32(..100) {
            ..60 if reads.is_empty() => (Want::Admission, false),
            ..30 => {
                let write = (reads[rng.usize(..reads.len())], leaf(&rng.u32(..).to_string()));
                return Request::Commit(self.past.propose(snapshot, reads, &[write]).into(), ());
            }
            60 => (Want::Protection, false),
            61..75 => (Want::Page { route: route(root, None), is_cached: true }, false),
            _ => {
                reads.push(page);
                (Want::Page { route: route(PageNo(page), Some(root)), is_cached: true }, true)
            }
        };
        Request::AdvisoryLock {
            advisory_lock: advisory_lock(want, snapshot, read_so_far, root, *losses),
            is_leaf,
        }
    }

    fn submit(&mut self, writer: usize, request: Request) {
        self.tokens += 1;
        self.open.insert(self.tokens, writer);
        self.writers[writer].awaits = Some(self.tokens);
        self.sequencer.submit(id(writer), request, self.tokens, &self.past, self.now);
    }

    fn poll(&mut self) {
        while let Some((token, answer)) = self.sequencer.poll(&self.past, self.now) {
            let writer = &mut self.writers[self.open.remove(&token).expect("a request was answered twice")];
            let saved = self.sequencer.validator().saved();
            let (snapshot, losses) = match answer {
                Answer::Begin(_) => (Some(saved), writer.losses),
                Answer::Proceed { to, .. } => (Some(to), writer.losses),
                Answer::Save { effects, .. } => {
                    self.log.push_back(effects);
                    (None, 0)
                }
                Answer::Lost(_) => (None, writer.losses.saturating_add(1)),
                Answer::Malformed(why) => panic!("{why}"),
                Answer::TooLarge(limit) => panic!("the limit is {limit}"),
                Answer::Acquired { .. }
                | Answer::PredicateLocked
                | Answer::Locked
                | Answer::BehindConverter
                | Answer::Suspended
                | Answer::PassedOver
                | Answer::NoRoom
                | Answer::CannotWait
                | Answer::Missing(..) => {
                    panic!("no writer here has rows")
                }
            };
            assert!(snapshot <= Some(saved), "nobody reads a commit that is not durable");
            if writer.awaits.take_if(|awaited| *awaited == token).is_some() {
                (writer.snapshot, writer.losses) = (snapshot, losses);
            }
        }
    }

    /// A newcomer finds every concurrency limit empty and every page free.
    fn assert_nothing_is_held(&mut self, seed: u64) {
        let (saved, roots) = (self.sequencer.validator().saved(), [PageNo(2), PageNo(3)]);
        let mut ask = |writer, request| {
            self.sequencer.submit(id(writer), request, 0, &self.past, self.now);
            self.sequencer
                .poll(&self.past, self.now)
                .unwrap_or_else(|| panic!("seed {seed}: it has to wait"))
                .1
        };
        ask(0, Request::Begin(WriterHints::default()));
        let Answer::Begin(Some(lock_hints)) = ask(1, Request::Begin(WriterHints::default())) else {
            panic!("seed {seed}: two writers got no advice");
        };
        assert!(lock_hints.crowded.is_empty(), "seed {seed}: {lock_hints:?}");
        for page in (2..LEAVES.end).map(PageNo) {
            let route = Route { page, tree: roots[0], parent: None, is_last_child: false };
            let advisory_lock =
                advisory_lock(Want::Page { route, is_cached: true }, saved, PageSet::new(), roots[0], 1);
            ask(1, Request::AdvisoryLock { advisory_lock, is_leaf: !roots.contains(&page) });
        }
    }
}

fn advisory_lock(want: Want, snapshot: Version, reads: PageSet, class: PageNo, losses: u8) -> AdvisoryLock {
    AdvisoryLock { want, snapshot, reads, ceiling: u32::MAX, seen: None, class, losses }
}

#[test]
fn clients_that_always_want_to_be_alone_leave_others_half_of_the_time() {
    const SECOND: Duration = Duration::from_secs(1);
    const HOURS: usize = 3 * 3600;
    // However long each keeps the database before it queues again.
    for stay in [1, 200, HOURS] {
        let (past, validator) = Versions::new([leaf("a")], 2);
        let (mut sequencer, mut now) = (Sequencer::new(validator, 2 * SECOND), Instant::now());
        let begin = |sequencer: &mut Sequencer<usize>, writer, now| {
            let writer_hints = WriterHints { alone: writer > 0, losses: 200, tentative: false };
            sequencer.submit(id(writer), Request::Begin(writer_hints), writer, &past, now);
        };
        (1..50).for_each(|hog| begin(&mut sequencer, hog, now));
        let (mut inside, mut served) = (HashMap::new(), vec![false; HOURS]);
        for (second, is_served) in served.iter_mut().enumerate() {
            now += SECOND;
            for (hog, _) in inside.extract_if(|_, since| second >= *since + stay) {
                begin(&mut sequencer, hog, now);
            }
            inside.keys().for_each(|hog| sequencer.renew(id(*hog), now));
            // The other writer gives up after a second, and tries again.
            begin(&mut sequencer, 0, now);
            sequencer.tick(now);
            while let Some((writer, answer)) = sequencer.poll(&past, now) {
                match (writer, answer) {
                    (0, answer) => *is_served |= matches!(answer, Answer::Begin(_)),
                    (hog, _) => drop(inside.insert(hog, second)),
                }
            }
        }
        let longest_wait = served.split(|served| *served).map(<[bool]>::len).max().unwrap();
        assert!((290..310).contains(&longest_wait), "{longest_wait} s, with stays of {stay}");
        assert!(served.iter().filter(|served| **served).count() > HOURS * 45 / 100, "with stays of {stay}");
    }
}
