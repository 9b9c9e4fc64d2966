//! The same for what goes on beside the clients: moves, migrations, the feed and a second region.

use pagefold_audit::evidence::{self, Count};
use pagefold_audit::feature::Feature;
use rusqlite::ffi::SQLITE_READONLY;

use super::*;

const FEED: &str = "exact feed";
const FOLLOWER: &str = "a true follower";

/// `promises` are among those that a right record breaks once it is changed. If there are none, it breaks none.
#[track_caller]
fn breaks(promises: &[&str], mut record: Record, change: impl FnOnce(&mut Record)) {
    assert_eq!(violated(&record), [""; 0], "{:#?}", check(&record));
    change(&mut record);
    let found = violated(&record);
    let is_expected = promises.iter().all(|it| found.contains(it)) && found.is_empty() == promises.is_empty();
    assert!(is_expected, "{:#?}", check(&record));
}

fn add_fault(record: &mut Record) {
    record.marks.push(Mark { recovered: 1000, ..Mark::default() });
}

fn with_move(to: Location) -> Record {
    let moved =
        Move { database: "db".into(), found: Some(to.clone()), to, failure: None, start: 270, end: 300 };
    Record { moves: vec![moved], ..right() }
}

#[test]
fn a_move_arrives_and_fails_no_transaction_unless_there_is_a_fault() {
    let mishaps: [fn(&mut Record); 3] = [
        |record| record.moves[0].found = Some(Location::Cell(7)),
        |record| record.moves[0].failure = Some("it did not take db".into()),
        |record| {
            record.transactions[REFUSED].answer.failure = failure(SQLITE_BUSY, "the cluster did not serve")
        },
    ];
    for to in [Location::Server("b:7433".into()), Location::Cell(1)] {
        for mishap in mishaps {
            breaks(&["moves"], with_move(to.clone()), mishap);
            breaks(&[], with_move(to.clone()), |record| [mishap, add_fault].iter().for_each(|it| it(record)));
        }
    }
}

/// One run applies file 1 between the two writers, and another applies file 2 before the reader.
fn with_migrations() -> Record {
    let run = |files, end| MigrationRun {
        files,
        applied: vec![("db".into(), files)],
        exit: Exit::Succeeded,
        start: end - 20,
        end,
    };
    let mut record = Record { migration_runs: vec![run(1, 270), run(2, 490)], ..right() };
    for (position, count) in [(FIRST, 0), (SECOND_WRITER, 1), (SNAPSHOT, 1), (READER, 2), (SURVEY, 2)] {
        record.transactions[position].answer.migrated = Some(Migrated::by(count));
    }
    record
}

#[test]
fn a_migration_is_applied_whole_once_and_in_order() {
    let half = (vec![1, 2], vec![1, 1, 2]);
    let twice = (vec![1, 2], vec![2, 2, 2, 2]);
    let unrecorded = (vec![1, 2], vec![2, 2, 3, 3]);
    let skipping = (vec![1, 3], vec![2, 2]);
    for (files, effects) in [half, twice, unrecorded, skipping] {
        breaks(&["migrations"], with_migrations(), |record| {
            record.transactions[READER].answer.migrated = Some(Migrated { files, effects });
        });
    }
}

#[test]
fn a_migration_that_was_seen_or_reported_stays() {
    breaks(&["migrations"], with_migrations(), |record| {
        record.transactions[FIRST].answer.migrated = Some(Migrated::by(2));
    });
    breaks(&["migrations"], with_migrations(), |record| record.migration_runs[1].files = 3);
    breaks(&[], with_migrations(), |record| {
        record.migration_runs.push(MigrationRun { files: 3, exit: Exit::Killed, ..MigrationRun::default() });
    });
}

#[test]
fn two_runs_never_apply_one_file_and_only_a_fault_fails_a_run() {
    breaks(&["migrations"], with_migrations(), |record| {
        record.migration_runs[1].applied.push(("db".into(), 1))
    });
    for (words, has_fault, promises) in [
        ("timed out", false, &["migrations"][..]),
        ("timed out", true, &[]),
        ("it already exists", true, &["migrations"]),
    ] {
        breaks(promises, with_migrations(), |record| {
            record.migration_runs[1].exit = Exit::Failed(words.into());
            has_fault.then(|| add_fault(record));
        });
    }
}

/// The line of a version in which both lists go from the appends of some writers to those of others.
fn line(version: u64, before: &[Element], after: &[Element]) -> FeedLine {
    let row = |key, writers: &[Element]| {
        let elements = Vec::from_iter(writers.iter().map(|element| element + key - X));
        (!elements.is_empty()).then_some(FeedRow { key, elements, pad: Some(0) })
    };
    let changes = [X, Y].map(|key| (key.to_string(), [row(key, before), row(key, after)])).into();
    FeedLine {
        database: "db".into(),
        stamp: stamp(version).unwrap(),
        snapshot: None,
        follows_loss: false,
        changes,
    }
}

/// One feed prints two versions and is stopped. The next prints the third.
fn with_feed() -> Record {
    let run = |start, lines, exit| FeedRun {
        databases: vec!["db".into()],
        region: Region::First,
        start,
        lines,
        exit,
    };
    let first = run(100, vec![line(1, &[], &[]), line(2, &[], &[10])], Exit::Stopped);
    Record { feed_runs: vec![first, run(800, vec![line(3, &[10], &[10, 20])], Exit::Succeeded)], ..right() }
}

#[test]
fn a_feed_leaves_out_no_commit_and_never_gives_up() {
    breaks(&[FEED], with_feed(), |record| _ = record.feed_runs[0].lines.remove(0));
    breaks(&[FEED], with_feed(), |record| record.feed_runs[0].lines.reverse());
    breaks(&[FEED], with_feed(), |record| record.feed_runs[1].lines.clear());
    breaks(&[FEED], with_feed(), |record| record.feed_runs[0].exit = Exit::Failed("timed out".into()));
}

#[test]
fn a_line_comes_again_only_after_a_kill_and_then_unchanged() {
    for (exit, again, promises) in
        [(Exit::Stopped, 10, &[FEED][..]), (Exit::Killed, 10, &[]), (Exit::Killed, 20, &[FEED])]
    {
        breaks(promises, with_feed(), |record| {
            record.feed_runs[0].exit = exit;
            record.feed_runs[1].lines.insert(0, line(2, &[], &[again]));
        });
    }
}

#[test]
fn a_line_has_exactly_what_its_commit_changed() {
    let late = FeedLine { stamp: Stamp { version: 3, time: 301 }, ..line(3, &[10], &[10, 20]) };
    let mut garbled = line(3, &[10], &[10, 20]);
    garbled.changes.values_mut().flat_map(|[_, after]| after).for_each(|row| row.pad = None);
    let (lacking, with_refused, wrong_before) =
        (line(3, &[10], &[10]), line(3, &[10], &[10, 20, 30]), line(3, &[], &[20]));
    for wrong in [late, garbled, lacking, with_refused, wrong_before] {
        breaks(&[FEED], with_feed(), |record| record.feed_runs[1].lines[0] = wrong);
    }
}

#[test]
fn a_line_that_nobody_was_told_of_is_all_of_a_commit_whose_answer_was_lost() {
    breaks(&[], with_feed(), |record| lose_answer(&mut record.transactions[SECOND_WRITER]));
    breaks(&[FEED], with_feed(), |record| {
        lose_answer(&mut record.transactions[SECOND_WRITER]);
        record.feed_runs[1].lines[0].changes.pop_last();
    });
}

#[test]
fn a_snapshot_has_all_of_its_version_and_comes_only_where_a_cursor_can_expire() {
    let cases = [
        (&[10, 20][..], true, &[][..]),
        (&[10, 20], false, &[FEED]),
        (&[10], true, &[FEED]),
        (&[10, 20, 30], true, &[FEED]),
    ];
    for (writers, has_window, promises) in cases {
        breaks(promises, with_feed(), |record| {
            record.windows.retain(|_, _| has_window);
            record.feed_runs[0].lines.pop();
            record.feed_runs[1].lines[0] =
                FeedLine { snapshot: Some("expired".into()), ..line(3, &[], writers) };
        });
    }
}

/// The follower has version 2 when the reader reads that there, and is promoted at version 3 before the survey.
fn with_promotion() -> Record {
    let promotion = Promotion {
        source_was_down: false,
        versions: [("db".into(), 3)].into(),
        whole_through: [("db".into(), 300)].into(),
        start: 660,
        end: 690,
    };
    let mut record = Record {
        promotion: Some(promotion),
        caught_up: vec![CaughtUp { through: 250, said: 450 }],
        ..right()
    };
    read(&mut record.transactions[READER], 2, &[10], &[10]);
    record.transactions[READER].answer.committed = stamp(2);
    [READER, SURVEY]
        .iter()
        .for_each(|&position| record.transactions[position].request.region = Region::Second);
    record
}

fn promote_at(record: &mut Record, version: u64, whole_through: Micros) {
    let promotion = record.promotion.as_mut().unwrap();
    promotion.versions.insert("db".into(), version);
    promotion.whole_through.insert("db".into(), whole_through);
    let kept = &[10, 20][..version as usize - 1];
    read(&mut record.transactions[SURVEY], version, kept, kept);
    record.transactions[SURVEY].answer.committed = stamp(version);
}

fn with_lost_source() -> Record {
    let mut record = with_promotion();
    record.promotion.as_mut().unwrap().source_was_down = true;
    promote_at(&mut record, 2, 299);
    record
}

#[test]
fn a_follower_shows_a_version_of_its_source_and_all_that_follow_says_it_has() {
    breaks(&["one version"], with_promotion(), |record| {
        read(&mut record.transactions[READER], 2, &[10], &[])
    });
    breaks(&[FOLLOWER], with_promotion(), |record| record.caught_up[0].through = 300);
    breaks(&["one version"], with_promotion(), |record| record.transactions[READER].request.start = 695);
}

#[test]
fn a_region_refuses_only_times_and_only_in_its_own_words() {
    const FENCED: &str = "this cluster is fenced";
    const BEHIND: &str = "it has not reached this follower yet";
    for (region, start, mode, text, is_honest) in [
        (Region::Second, 600, Mode::AtTime(599), BEHIND, true),
        (Region::Second, 600, Mode::AtTime(599), FENCED, false),
        (Region::Second, 600, Mode::AtVersion(2), BEHIND, false),
        (Region::First, 800, Mode::AtTime(799), FENCED, true),
        (Region::First, 800, Mode::AtTime(799), BEHIND, false),
        (Region::First, 600, Mode::AtTime(599), FENCED, false),
        (Region::Second, 800, Mode::AtTime(400), "what happened then was lost", true),
        (Region::Second, 800, Mode::AtTime(400), "no answer", false),
    ] {
        let mut record = with_lost_source();
        let Transaction { request, answer } = &mut record.transactions[SNAPSHOT];
        (request.region, request.start, request.mode) = (region, start, mode);
        (answer.failure, answer.end) = (failure(SQLITE_CANTOPEN, text), Some(start + 50));
        assert_eq!(violated(&record).contains(&"honest errors"), !is_honest, "{region:?} {start} {text}");
    }
}

#[test]
fn only_one_region_takes_writes() {
    breaks(&[FOLLOWER], with_promotion(), |record| {
        record.transactions[SECOND_WRITER].request.region = Region::Second
    });
    for record in [with_promotion(), with_lost_source()] {
        breaks(&[FOLLOWER], record, |record| {
            record.transactions.push(transaction(800, 3, &[10, 20], Some(50)))
        });
    }
    for (region, start, promises) in [
        (Region::First, 290, &["honest errors"][..]),
        (Region::Second, 290, &[]),
        (Region::First, 800, &[]),
        (Region::Second, 800, &["honest errors"]),
    ] {
        breaks(promises, with_promotion(), |record| {
            let Transaction { request, answer } = &mut record.transactions[REFUSED];
            (request.region, request.start) = (region, start);
            (answer.failure, answer.end) = (failure(SQLITE_READONLY, ""), Some(start + 50));
        });
    }
}

#[test]
fn a_promotion_loses_nothing_that_it_could_have_had_or_said_it_had() {
    breaks(&[FOLLOWER, "durable"], with_promotion(), |record| promote_at(record, 2, 299));
    breaks(&[FOLLOWER], with_lost_source(), |record| promote_at(record, 2, 300));
    breaks(&[FOLLOWER], with_lost_source(), |record| promote_at(record, 1, 199));
    breaks(&["durable"], with_lost_source(), |record| read(&mut record.transactions[SURVEY], 2, &[], &[]));
    breaks(&["all or nothing"], with_lost_source(), |record| {
        read(&mut record.transactions[SURVEY], 2, &[10, 20], &[10])
    });
}

/// The second writer is large, builds an index, and is overtaken by the first. Its version is then checked.
fn with_index_build() -> Record {
    let mut record = right();
    let builder = &mut record.transactions[SECOND_WRITER];
    (builder.request.start, builder.answer.effort) =
        (0, Effort { locked_trees: 1, online_indexes: 1, ..Effort::default() });
    let request = Request {
        mode: Mode::AtVersion(3),
        ops: vec![Op::CheckIntegrity],
        start: 800,
        ..builder.request.clone()
    };
    let answer =
        Answer { outcome: Outcome::Committed, committed: stamp(3), end: Some(850), ..Answer::default() };
    record.transactions.push(Transaction { request, answer });
    record
}

#[test]
fn an_index_or_a_large_commit_misses_nothing_that_was_written_beside_it() {
    breaks(&["honest errors"], with_index_build(), |record| {
        add_fault(record);
        record.transactions.last_mut().unwrap().answer.failure =
            failure(SQLITE_CORRUPT, "row 1 missing from index");
    });
    breaks(&["durable"], with_index_build(), |record| {
        read(&mut record.transactions[SURVEY], 3, &[20], &[20])
    });
}

fn is_tested(feature: Feature, record: Record) -> bool {
    !evidence::count(&Record { features: vec![feature], ..record }, &[]).iter().any(Count::is_lacking)
}

#[test]
fn a_feature_is_untested_until_it_has_really_happened() {
    for &feature in <Feature as clap::ValueEnum>::value_variants() {
        assert!(!is_tested(feature, right()), "{feature:?}");
    }
    assert!(!is_tested(Feature::Cells, with_move(Location::Server("b:7433".into()))));
    assert!(is_tested(Feature::Cells, with_move(Location::Cell(1))));
    assert!(is_tested(Feature::Migrations, with_migrations()));
    assert!(is_tested(Feature::Feed, with_feed()));
    assert!(is_tested(Feature::OnlineIndexes, with_index_build()));

    let mut alone = with_index_build();
    alone.transactions[SECOND_WRITER].request.start = 280;
    assert!(!is_tested(Feature::OnlineIndexes, alone));
    assert!(!is_tested(Feature::Promotion, with_promotion()), "nothing was written after it");
}
