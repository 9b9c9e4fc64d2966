//! The same for validation by rows and for ids as rowid allocations, with a far wider choice of statements.
//!
//! The server usually treats every writer as a concurrent one. journal/replay-of-rows.md says what this covers.

mod actor;
mod counters;
mod judge;
mod preupdate;
mod savepoints;
mod schema;
mod session;
mod statements;

use std::ops::Range;
use std::sync::RwLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use pagefold_client::{Ids, Setting, Validation};
use pagefold_tests::{Pagefold, Sql, connect};

use self::actor::Actor;
use self::judge::{Attempt, Judge};
use self::schema::Schema;
use self::session::Session;
use self::statements::Verb::{self, *};
use crate::pauses::{Order, Pauses};
use crate::play_rounds;
use crate::record::{Counts, Place};
use crate::workload::pick;

/// About how many attempts a round has.
const ATTEMPTS: usize = 1000;
const MIXES: [&[Verb]; 4] = [
    &[Select, Select, Select, Insert, Insert, Append, Update, Update, Delete],
    &[Select, Insert, Insert, Update, Delete],
    &[Select, Select, Update, Update, Update, Insert],
    &[Select, Select, Append, Append, Append, Append, Insert, Update, Delete],
];
const MIXES_OF_MERGES: [&[Verb]; 3] = [
    &[Merge, Merge, Merge, Stir, Stir, Touch, Peek],
    &[Merge, Merge, Merge, Merge, Merge, Stir, Stir, Touch, Peek, Peek, Append],
    &[Merge, Merge, Merge, Merge, Merge, Stir, Stir, Peek, Peek, Select, Insert, Insert, Update, Delete],
];

/// What a round's actors share.
pub struct Stage<'a> {
    focus: Focus,
    schema: Schema,
    /// What has made the database.
    setup: String,
    ids: Ids,
    verbs: &'static [Verb],
    /// Whether each transaction also has one `Append`, so that its ids can be foretold and rowid allocations stand in line.
    is_regular: bool,
    /// The seeds of the statements' texts. With few, predictions form and ids are foretold.
    shapes: Range<u64>,
    pauses: Pauses,
    /// Whether each connection falsifies what it hears of its statements.
    has_false_hints: bool,
    /// How many outages have begun, plus how many have ended.
    outages: &'a AtomicU32,
}

/// What the rounds are about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Focus {
    Rows,
    /// Every round has this setting, and most tables have hidden rowids.
    Ids(Ids),
    /// Most statements add to a few rows, or set some of their columns.
    Merges,
    /// Transactions roll back to savepoints across moves of their snapshots, with these ids.
    Savepoints(Ids),
}

/// What is done to the system while the rounds go on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Upheaval {
    None,
    /// It is killed again and again, and each database's `validation` is switched back and forth.
    CrashesAndSwitches,
    /// The hints by which statements are followed are dropped, repeated and falsified.
    FalseHints,
    /// The scheduler often answers at random.
    RandomScheduling,
    /// Rows are not forced, so a transaction that has turned to pages and lost is tried again by pages, as in real use.
    UnforcedRows,
}

#[test]
fn interleaved_rows_match_a_serial_run() {
    let counts = play("0", Order::Seeded, Upheaval::None, 0..24);
    counts.assert_some(&[
        "conflicts",
        "snapshot moves",
        "open cursors",
        "changes to a connection",
        "loose ids",
    ]);
}

#[test]
fn rows_under_locks_and_rowid_allocations_match_a_serial_run() {
    let counts = play("50ms", Order::Free, Upheaval::None, 100..109);
    counts.assert_some(&["snapshot moves", "failed attempts whose ids left a gap"]);
}

#[test]
fn rows_match_a_serial_run_through_crashes_and_switches_of_validation() {
    play("50ms", Order::Free, Upheaval::CrashesAndSwitches, 200..206).assert_some(&["commits as rows"]);
}

#[test]
fn retries_by_pages_beside_rows_match_a_serial_run() {
    for (turn_lease, order, seeds) in [("0", Order::Seeded, 940..949), ("50ms", Order::Free, 960..963)] {
        let counts = play(turn_lease, order, Upheaval::UnforcedRows, seeds);
        counts.assert_some(&["commits as rows", "statements that fell back", "conflicts"]);
    }
}

#[test]
fn false_hints_cost_attempts_and_never_an_answer() {
    for (turn_lease, order, seeds) in [("0", Order::Seeded, 300..318), ("50ms", Order::Free, 400..406)] {
        let counts = play(turn_lease, order, Upheaval::FalseHints, seeds);
        counts.assert_some(&["commits as rows", "snapshot moves", "statements that fell back"]);
    }
}

#[test]
fn scheduling_is_only_advice_to_writers_of_rows() {
    for (focus, seeds) in [
        (Focus::Rows, 700..709),
        (Focus::Ids(Ids::Declared), 720..723),
        (Focus::Ids(Ids::Ordered), 740..743),
        (Focus::Merges, 860..863),
    ] {
        let counts = play_with(focus, "50ms", Order::Free, Upheaval::RandomScheduling, seeds);
        counts.assert_some(&["commits as rows", "snapshot moves", "conflicts"]);
    }
}

#[test]
fn declared_ids_match_a_serial_run_and_leave_the_other_tables_exact() {
    play_every_way(Ids::Declared, 500);
}

#[test]
fn loose_ids_in_every_table_match_a_serial_run() {
    play_every_way(Ids::Loose, 600);
}

#[test]
fn ordered_ids_match_a_serial_run_and_rise_in_the_order_of_commits() {
    play_every_way(Ids::Ordered, 1000);
    let counts = play_with(Focus::Savepoints(Ids::Ordered), "50ms", Order::Free, Upheaval::None, 1100..1103);
    counts.assert_some(&["commits as rows", "loose rowids that left a gap"]);
}

#[test]
fn interleaved_merges_match_a_serial_run() {
    let counts = play_with(Focus::Merges, "0", Order::Seeded, Upheaval::None, 700..724);
    counts.assert_some(&["merges", "conflicts", "snapshot moves"]);
}

#[test]
fn merges_match_a_serial_run_under_locks_crashes_and_false_hints() {
    for (turn_lease, order, upheaval, seeds) in [
        ("50ms", Order::Free, Upheaval::None, 800..806),
        ("50ms", Order::Free, Upheaval::CrashesAndSwitches, 820..823),
        ("0", Order::Seeded, Upheaval::FalseHints, 840..846),
    ] {
        play_with(Focus::Merges, turn_lease, order, upheaval, seeds).assert_some(&["merges"]);
    }
}

#[test]
fn rollbacks_to_savepoints_across_moves_of_the_snapshot_match_a_serial_run() {
    let counts = play_with(Focus::Savepoints(Ids::Exact), "0", Order::Seeded, Upheaval::None, 900..906);
    counts.assert_some(&["commits as rows", "snapshot moves"]);
}

#[test]
fn rollbacks_to_savepoints_across_marks_match_a_serial_run() {
    let counts = play_with(Focus::Savepoints(Ids::Loose), "0", Order::Seeded, Upheaval::None, 920..926);
    counts.assert_some(&["commits as rows", "loose rowids that left a gap"]);
}

fn play_every_way(ids: Ids, first: u64) {
    for (turn_lease, order, upheaval, seeds) in [
        ("0", Order::Seeded, Upheaval::None, first..first + 12),
        ("50ms", Order::Free, Upheaval::None, first + 20..first + 26),
        ("50ms", Order::Free, Upheaval::CrashesAndSwitches, first + 40..first + 43),
        ("0", Order::Seeded, Upheaval::FalseHints, first + 60..first + 66),
    ] {
        let counts = play_with(Focus::Ids(ids), turn_lease, order, upheaval, seeds);
        counts.assert_some(&["commits as rows", "loose rowids that left a gap"]);
    }
}

fn play(turn_lease: &str, order: Order, upheaval: Upheaval, usual_seeds: Range<u64>) -> Counts {
    play_with(Focus::Rows, turn_lease, order, upheaval, usual_seeds)
}

fn play_with(
    focus: Focus,
    turn_lease: &str,
    order: Order,
    upheaval: Upheaval,
    usual_seeds: Range<u64>,
) -> Counts {
    let mut arguments = vec!["--turn-lease", turn_lease];
    arguments.extend((upheaval != Upheaval::UnforcedRows).then_some("--force-rows"));
    arguments.extend((upheaval == Upheaval::RandomScheduling).then_some("--schedule-at-random"));
    let pagefold = &RwLock::new(Pagefold::serve_with(&arguments));
    let outages = &AtomicU32::new(0);
    let crash = || {
        let mut pagefold = pagefold.write().unwrap();
        outages.fetch_add(1, SeqCst);
        pagefold.kill();
        pagefold.start();
        outages.fetch_add(1, SeqCst);
    };
    let rounds =
        || play_rounds(usual_seeds, |seed| play_round(pagefold, outages, focus, order, upheaval, seed));
    let counts = beside(upheaval, Duration::from_secs(4), crash, rounds);
    println!("{} on SQLite {}: {counts}", thread::current().name().unwrap(), rusqlite::version());
    if upheaval == Upheaval::None {
        assert!(counts.get("commits as rows") * 2 > counts.get("commits"), "most commits went as pages");
    }
    counts
}

/// Panics unless all that happened could have happened one transaction at a time.
fn play_round(
    pagefold: &RwLock<Pagefold>,
    outages: &AtomicU32,
    focus: Focus,
    order: Order,
    upheaval: Upheaval,
    seed: u64,
) -> Counts {
    let (mut rng, name) = (Rng::with_seed(seed), format!("round-{seed}"));
    let (uri, actors) = (pagefold.read().unwrap().uri(&name), rng.usize(2..8));
    let command = |arguments: &[&str]| pagefold.read().unwrap().command(arguments);
    let ids = if let Focus::Ids(ids) | Focus::Savepoints(ids) = focus { Some(ids) } else { None };
    let (mut schema, is_regular) = (Schema::new(ids.is_some(), &mut rng), rng.u32(..5) < 2);
    if focus == Focus::Merges {
        schema = schema.with_counters(&mut rng);
    }
    let is_for_savepoints = matches!(focus, Focus::Savepoints(_));
    if is_for_savepoints {
        schema = Schema::of_tables(&savepoints::TABLES, &mut rng);
    }
    let usual_ids = if schema.has_sequences() && seed.is_multiple_of(3) { Ids::Loose } else { Ids::Exact };
    let stage = Stage {
        focus,
        ids: ids.unwrap_or(usual_ids),
        verbs: if focus == Focus::Merges {
            pick(&mut rng, &MIXES_OF_MERGES)
        } else if is_regular {
            &[Select, Select, Select, Update, Update, Update, Delete]
        } else {
            pick(&mut rng, &MIXES)
        },
        is_regular,
        shapes: seed << 16..(seed << 16) + pick(&mut rng, &[2, 6, 20, 60]),
        pauses: Pauses::new(order, actors, rng.fork()),
        outages,
        has_false_hints: upheaval == Upheaval::FalseHints,
        setup: if is_for_savepoints { savepoints::SETUP.into() } else { schema.setup(&mut rng) },
        schema,
    };
    let (session, setup) = (Session::new(connect(&uri).unwrap()), &stage.setup);
    session.db.run(setup);
    command(&["set", &name, "ids", Setting::Ids(stage.ids).words().1]);
    let usual =
        Setting::Validation(if focus == Focus::Merges { Validation::Columns } else { Validation::default() });
    command(&["set", &name, "validation", usual.words().1]);
    let first = session.db.version();

    let mut settings = ["pages", "rows", usual.words().1].into_iter().cycle();
    let switch = || drop(command(&["set", &name, "validation", settings.next().unwrap()]));
    let (attempts, mut counts) =
        beside(upheaval, Duration::from_millis(150), switch, || act(&uri, &stage, actors, &mut rng));

    let mut judge = Judge::new(&stage.schema, setup, stage.ids);
    if let Err(complaint) = review(&mut judge, &attempts, first, &uri, || rng.u32(..100) == 0) {
        // The first version that is wrong says more than a later attempt that has noticed.
        let mut judge = Judge::new(&stage.schema, setup, stage.ids);
        let complaint = review(&mut judge, &attempts, first, &uri, || true).err().unwrap_or(complaint);
        panic!("{complaint}\nafter, with {:?} ids:\n{setup};\n{}", stage.ids, stage.schema.pragmas);
    }
    command(&["verify", &name]);
    command(&["drop", &name]);
    counts.absorb(judge.counts);
    counts.add("rounds", 1);
    counts.add("attempts", attempts.len() as u64);
    counts
}

/// Runs the actors, and returns their attempts in the serial order.
fn act(uri: &str, stage: &Stage, actors: usize, rng: &mut Rng) -> (Vec<Attempt>, Counts) {
    let (mut attempts, mut counts) = (Vec::new(), Counts::default());
    thread::scope(|scope| {
        let start = |number| {
            // Each spelling of the address gets a cache of its own, as another process would.
            let (uri, rng) = (uri.to_owned() + &"/".repeat(rng.usize(..3)), rng.fork());
            scope.spawn(move || {
                let (_presence, mut actor) = (stage.pauses.enter(number), Actor::new(stage, number, rng));
                actor.act(&uri, ATTEMPTS / actors);
                actor
            })
        };
        for thread in (0..actors).map(start).collect::<Vec<_>>() {
            let actor = thread.join().expect("an actor failed");
            attempts.extend(actor.attempts);
            counts.absorb(actor.counts);
        }
    });
    attempts.sort_by_key(|attempt| match attempt.place {
        Place::Made(version) => (version, false),
        Place::Read(version) => (version, true),
    });
    (attempts, counts)
}

/// Has the judge replay every attempt, and compare a few past versions and the last.
fn review(
    judge: &mut Judge<'_>,
    attempts: &[Attempt],
    first: u64,
    uri: &str,
    mut is_sampled: impl FnMut() -> bool,
) -> Result<(), String> {
    let mut version = first;
    for attempt in attempts {
        if let Place::Made(_) = attempt.place {
            version += 1;
        }
        if ![Place::Made(version), Place::Read(version)].contains(&attempt.place) {
            return Err(format!("{:?} does not follow version {version}", attempt.place));
        }
        let mut verdict = judge.replay(attempt);
        if attempt.place == Place::Made(version) && is_sampled() {
            let past = Session::new(connect(&format!("{uri}&version={version}")).unwrap());
            verdict = verdict.and_then(|()| judge.compare(&past));
        }
        verdict.map_err(|complaint| format!("{complaint}\n{}", describe_among(attempt, attempts)))?;
    }
    let last = Session::new(connect(uri).unwrap());
    judge.compare(&last)?;
    if last.db.version() == version { Ok(()) } else { Err(format!("nobody made version {}", version + 1)) }
}

/// An attempt, and those that may have left something behind for it, in its connection or in the judge.
fn describe_among(attempt: &Attempt, all: &[Attempt]) -> String {
    let recent = attempt.number.saturating_sub(3)..attempt.number;
    let own = all.iter().filter(|it| it.actor == attempt.actor && recent.contains(&it.number));
    let (Place::Made(version) | Place::Read(version)) = attempt.place;
    let neighbours = all
        .iter()
        .take_while(|it| !std::ptr::eq(*it, attempt))
        .filter(|it| [Place::Made(version), Place::Read(version)].contains(&it.place));
    format!(
        "in:\n{}\nThe actor's last attempts were:\n{}\nBefore it, the judge had replayed at that version:\n{}",
        describe(attempt),
        own.map(describe).collect::<String>(),
        neighbours.map(describe).collect::<String>(),
    )
}

fn describe(attempt: &Attempt) -> String {
    let steps = attempt
        .steps
        .iter()
        .map(|step| format!("  {:?}\n    {:.400}\n", step.operation, format!("{:?}", step.answer)));
    let Attempt { place, actor, number, .. } = attempt;
    format!("{place:?}, attempt {number} of actor {actor}\n{}", steps.collect::<String>())
}

/// Does some work, and if there is to be an upheaval, disturbs it at intervals.
fn beside<T>(
    upheaval: Upheaval,
    interval: Duration,
    mut disturb: impl FnMut() + Send,
    work: impl FnOnce() -> T,
) -> T {
    let (working, is_done) = mpsc::channel::<()>();
    thread::scope(move |scope| {
        // It is dropped when the work ends, even by a panic.
        let _working = working;
        scope.spawn(move || {
            while upheaval == Upheaval::CrashesAndSwitches
                && is_done.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
            {
                disturb();
            }
        });
        work()
    })
}
