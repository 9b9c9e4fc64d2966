//! Random histories under wrong clocks, pauses and failovers. `--no-capture` prints the counts for journal/two-clocks.md.

use fastrand::Rng;
use pagefold_format::Timestamp;

use super::confirmations::{Confirmations, Look, Source};
use super::disputes::{DISAGREEMENT, Disputes, Judge, MOST, Testimony};

const MILLI: i64 = 1000;
const SECOND: i64 = 1000 * MILLI;
const YEAR: i64 = 365 * 86_400 * SECOND;
const START: i64 = 57 * YEAR;
const SPAN: i64 = 1000 * SECOND;
const HISTORIES: u64 = 500;
const QUESTIONS: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Wrong {
    Nobody,
    /// One server at a time.
    Owners,
    /// The same, but it is paused with its oscillator, so that nothing on it shows a step.
    FrozenOwners,
    /// The same, and a commit from before the pause is heard after the first one since.
    OvertakenOwners,
    /// One writer at a time.
    Writers,
    /// Each commit names any date and any machine.
    Liars,
    /// The same, while the servers' dates step together now and then. The true time is theirs.
    LiarsAmidSteps,
    /// A server or a writer, one at a time.
    Either,
    /// A server and a writer at once, by different amounts.
    Both,
}

/// When an owner fails.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fails {
    /// Once the other servers have answered what it asked them at its last commit.
    Answered,
    /// Straight after that commit.
    AtOnce,
}

#[derive(Default)]
struct Machine {
    error: i64,
    boot: u64,
    /// Its oscillator's error in parts per million, and what that has missed.
    rate: i64,
    missed: i64,
    confirmations: Confirmations,
    compared: Option<(i64, i64)>,
}

impl Machine {
    /// Its count stands still for so long. It must not go back, as it would on a slow oscillator.
    fn miss(&mut self, time: i64) {
        self.missed += time + time * self.rate / 1_000_000;
    }

    fn look(&self, now: i64) -> Look {
        let count = 3 * YEAR + (now - START) + (now - START) * self.rate / 1_000_000 - self.missed;
        Look { boot: self.boot, count: count as u64, date: Timestamp((now + self.error) as u64) }
    }
}

struct Made {
    at: i64,
    dated: i64,
    /// How long its writer's date was under way, there and back.
    delay: i64,
}

#[derive(Debug, Default)]
struct Counts {
    /// Answers that the commits' times alone would get wrong.
    wrong_without: usize,
    wrong: usize,
    /// Those that are wrong by less than a commit was held up. They are not among the `wrong`.
    wrong_within_pause: usize,
    refused: usize,
    /// Those of them that would have been answered rightly.
    refused_needlessly: usize,
}

fn error(rng: &mut Rng) -> i64 {
    let size = rng.choice([SECOND, 8 * SECOND, 300 * SECOND, 3600 * SECOND, YEAR]).unwrap();
    rng.choice([-1, 1]).unwrap() * rng.i64(size..size * 3 / 2)
}

fn delay(rng: &mut Rng) -> i64 {
    if rng.u8(..100) == 0 { rng.i64(0..5 * SECOND) } else { rng.i64(0..2 * MILLI) }
}

/// As `witnesses/servers.rs` does in a server.
fn compare_servers(servers: &mut [Machine], now: i64) {
    let errors = Vec::from_iter(servers.iter().map(|it| it.error));
    for (own, server) in servers.iter_mut().enumerate() {
        let look = server.look(now);
        let mut is_due = server
            .compared
            .is_none_or(|(due, course)| due <= now || (course - look.course()).abs() > 125 * MILLI);
        let others = || errors.iter().enumerate().filter(|(other, _)| *other != own);
        for (other, _) in others().filter(|(_, error)| **error > server.error + 250 * MILLI) {
            is_due |= server.confirmations.retract(Source::Server(other as u64));
        }
        if is_due {
            let near =
                Vec::from_iter(others().filter(|(_, error)| (**error - server.error).abs() < 200 * MILLI));
            near.iter().for_each(|(other, _)| {
                server.confirmations.add(Source::Server(*other as u64), look, look.count)
            });
            server.compared = Some((now + if near.is_empty() { 20 } else { 120 } * SECOND, look.course()));
        }
    }
}

fn history(
    rng: &mut Rng,
    (wrong, fails): (Wrong, Fails),
    servers: usize,
    writers: usize,
) -> (Vec<Made>, Disputes) {
    let machine = |_| Machine { boot: rng.u64(..), rate: rng.i64(-90..90), ..Machine::default() };
    let (mut servers, mut writers) = (Vec::from_iter((0..servers).map(machine)), vec![0; writers]);
    let (mut now, mut dated, mut owner, mut is_any_wrong) = (START, 0, 0, false);
    let mut judge = Judge::new(Disputes::default(), Timestamp(0), servers[0].look(now));
    let (mut commits, mut logged, mut reached) = (Vec::new(), Disputes::default(), Timestamp(0));
    while now < START + SPAN {
        if judge.wants_confirmation() {
            servers[owner].compared = None;
            if fails == Fails::Answered {
                compare_servers(&mut servers, now);
                judge.review(&servers[owner].confirmations);
                logged = judge.disputes().clone();
            }
        }
        now += rng.i64(1..10 * SECOND);
        let (mut has_thawed, before) = (false, (now, servers[owner].look(now)));
        if rng.u8(..100) < if is_any_wrong { 10 } else { 2 } {
            servers.iter_mut().for_each(|it| it.error = rng.i64(-20 * MILLI..20 * MILLI));
            writers.iter_mut().for_each(|it| *it = rng.i64(-20 * MILLI..20 * MILLI));
            is_any_wrong = !is_any_wrong;
            let wrong = if wrong == Wrong::Either {
                rng.choice([Wrong::Owners, Wrong::Writers]).unwrap()
            } else {
                wrong
            };
            if is_any_wrong && matches!(wrong, Wrong::Owners | Wrong::Both) {
                servers[owner].error = error(rng);
            }
            if is_any_wrong && matches!(wrong, Wrong::FrozenOwners | Wrong::OvertakenOwners) {
                let pause = error(rng).abs().min(100 * SECOND);
                servers[owner].error = -pause;
                servers[owner].miss(pause);
                (now, has_thawed) = (now + pause, true);
            }
            if is_any_wrong && matches!(wrong, Wrong::Writers | Wrong::Both) {
                *rng.choice(&mut writers).unwrap() = error(rng);
            }
        }
        if wrong == Wrong::LiarsAmidSteps && rng.u8(..20) == 0 {
            let step = error(rng).abs().min(100 * SECOND);
            servers.iter_mut().for_each(|it| it.miss(step));
            now += step;
        }
        // The next owner has only what was logged, and a server that has restarted has no confirmation.
        let fails_over = rng.u8(..100) == 0;
        if fails_over {
            let boot = if rng.bool() { rng.u64(..) } else { servers[owner].boot };
            let server = &mut servers[owner];
            (server.boot, server.confirmations, server.compared) = (boot, Confirmations::default(), None);
            owner = rng.usize(..servers.len());
            judge = Judge::new(logged.clone(), reached, servers[owner].look(now));
            servers[owner].compared.take_if(|_| judge.wants_confirmation());
        }
        // A machine that thaws can take a commit before it reads a report.
        if !(has_thawed && fails == Fails::AtOnce) {
            compare_servers(&mut servers, now);
        }

        let (look, writer, delays) =
            (servers[owner].look(now), rng.usize(..writers.len()), [delay(rng), delay(rng)]);
        let (shown, source) = match wrong {
            Wrong::Liars | Wrong::LiarsAmidSteps if rng.bool() => (now + error(rng), Source::Local),
            Wrong::Liars | Wrong::LiarsAmidSteps => {
                (now + error(rng) * rng.i64(0..2), Source::Writer(rng.u64(..4)))
            }
            _ => (now + writers[writer], Source::Writer(writer as u64)),
        };
        let [earliest, latest] = [shown - delays[0], shown + delays[1]].map(|it| Timestamp(it as u64));
        dated = (look.date.0 as i64).max(dated + 1);
        let confirmations = &mut servers[owner].confirmations;
        judge.hear(
            (Timestamp(dated as u64), look),
            Testimony { source, earliest, latest, read_after: look.count - delays[1] as u64 },
            confirmations,
            || false,
        );
        commits.push(Made { at: now, dated, delay: delays[0] + delays[1] });
        if has_thawed && !fails_over && wrong == Wrong::OvertakenOwners {
            let ((sent, told), source) = (before, Source::Writer(rng.u64(..writers.len() as u64)));
            let [earliest, latest] = [sent, sent + MILLI].map(|it| Timestamp(it as u64));
            let testimony = Testimony { source, earliest, latest, read_after: told.count - MILLI as u64 };
            dated += 1;
            judge.hear((Timestamp(dated as u64), look), testimony, confirmations, || false);
            commits.push(Made { at: now, dated, delay: now - sent });
        }
        if judge.disputes().revision > logged.revision {
            logged = judge.disputes().clone();
        }
        // A fold saves it.
        reached = if rng.u8(..10) == 0 { judge.reached() } else { reached };
        assert!(logged.times().len() <= MOST);
    }
    if fails == Fails::Answered && judge.wants_confirmation() {
        servers[owner].compared = None;
        compare_servers(&mut servers, now);
        judge.review(&servers[owner].confirmations);
        logged = judge.disputes().clone();
    }
    (commits, logged)
}

fn sweep(wrong: Wrong, fails: Fails, servers: usize, writers: usize) -> Counts {
    let (mut counts, exactness) = (Counts::default(), DISAGREEMENT.as_micros() as i64 + 50 * MILLI);
    for seed in 0..HISTORIES {
        let mut rng = Rng::with_seed(seed);
        let (commits, disputes) = history(&mut rng, (wrong, fails), servers, writers);
        let disputed = disputes.times();
        for time in (0..QUESTIONS).map(|_| START + rng.i64(0..SPAN)) {
            // By how much each commit is on the wrong side of the time.
            let misses = commits.iter().filter(|it| (it.dated <= time) != (it.at <= time));
            let misses = Vec::from_iter(misses.map(|it| ((it.at - time).abs() - exactness, it.delay)));
            let is_wrong = misses.iter().any(|(by, _)| *by > 0);
            let is_refused = disputed.iter().any(|it| it.has(Timestamp(time as u64)));
            let is_beyond_pause = misses.iter().any(|(by, delay)| by > delay);
            counts.wrong_without += usize::from(is_wrong);
            counts.wrong += usize::from(is_beyond_pause && !is_refused);
            counts.wrong_within_pause += usize::from(is_wrong && !is_beyond_pause && !is_refused);
            counts.refused += usize::from(is_refused);
            counts.refused_needlessly += usize::from(is_refused && !is_wrong);
        }
    }
    println!("{wrong:?}, {fails:?}, {servers} servers, {writers} writers: {counts:?}");
    counts
}

const SHAPES: [(usize, usize); 4] = [(1, 1), (1, 3), (2, 1), (3, 3)];

#[test]
fn right_clocks_cost_no_time() {
    for (servers, writers) in SHAPES {
        let counts = sweep(Wrong::Nobody, Fails::AtOnce, servers, writers);
        assert_eq!((counts.wrong_without, counts.refused), (0, 0));
    }
}

#[test]
fn one_wrong_clock_at_a_time_gives_no_wrong_answer() {
    for wrong in [Wrong::Owners, Wrong::FrozenOwners, Wrong::OvertakenOwners, Wrong::Either] {
        for (servers, writers) in SHAPES {
            for fails in [Fails::Answered, Fails::AtOnce] {
                let counts = sweep(wrong, fails, servers, writers);
                assert!(counts.wrong_without > 1000 && counts.wrong == 0);
            }
        }
    }
}

#[test]
fn no_writer_bars_a_time_while_servers_bear_each_other_out() {
    for wrong in [Wrong::Writers, Wrong::Liars, Wrong::LiarsAmidSteps] {
        for (servers, writers) in SHAPES {
            let counts = sweep(wrong, Fails::Answered, servers, writers);
            assert!(counts.wrong == 0 && (counts.refused == 0 || servers == 1));
        }
    }
}

/// An owner that fails before it is answered can't be told from one that was frozen.
#[test]
fn a_fast_writer_bars_few_times_when_its_owner_fails_at_once() {
    for wrong in [Wrong::Writers, Wrong::Liars] {
        let counts = sweep(wrong, Fails::AtOnce, 3, 3);
        assert!(counts.wrong == 0 && counts.refused < HISTORIES as usize * QUESTIONS / 1000);
    }
}

/// That is not promised.
#[test]
fn most_wrong_answers_are_refused_under_two_wrong_clocks() {
    for (servers, writers) in SHAPES {
        let counts = sweep(Wrong::Both, Fails::Answered, servers, writers);
        assert!(counts.wrong < counts.wrong_without / 4);
    }
}

/// Each commit is when it is heard, how far its writer is ahead, and the last count that this had been told.
fn is_disputed_after(commits: &[(i64, i64, i64)], time: i64) -> bool {
    let look =
        |count| Look { boot: 0, count: (START + count) as u64, date: Timestamp((START + count) as u64) };
    let (mut judge, mut confirmations) =
        (Judge::new(Disputes::default(), Timestamp(0), look(0)), Confirmations::default());
    for &(heard, ahead, told) in commits {
        let (source, shown) = (Source::Writer(ahead as u64), look(heard + ahead).date);
        let testimony = Testimony { source, earliest: shown, latest: shown, read_after: look(told).count };
        judge.hear((look(heard).date, look(heard)), testimony, &mut confirmations, || false);
    }
    judge.disputes().times().iter().any(|it| it.has(look(time).date))
}

#[test]
fn only_a_clock_that_was_read_after_a_commit_speaks_against_its_fast_writer() {
    let fast = (10 * SECOND, 8 * SECOND, 9 * SECOND);
    assert!(is_disputed_after(&[fast, (10 * SECOND + MILLI, 0, 9 * SECOND)], 15 * SECOND));
    // It was sent after the thaw, and held up for as long as the freeze had lasted.
    assert!(is_disputed_after(&[fast, (18 * SECOND, 0, 9 * SECOND)], 15 * SECOND));
    assert!(!is_disputed_after(&[fast, (11 * SECOND, 0, 10 * SECOND + MILLI)], 15 * SECOND));

    // A writer that never pauses still has its earlier commits overturned.
    let mut commits = Vec::from_iter((10..20).map(|at| (at * SECOND, 8 * SECOND, 0)));
    commits.push((19 * SECOND + MILLI, 0, 17 * SECOND));
    assert!(!is_disputed_after(&commits, 15 * SECOND) && is_disputed_after(&commits, 17 * SECOND));
}
