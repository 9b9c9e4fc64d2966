use rusqlite::Connection;

use super::*;
use crate::draw::Writer;
use crate::scenario::Stop;

fn loaded(scenario: &Scenario) -> (Db, Draw) {
    let db = Db::Sqlite(Connection::open_in_memory().unwrap());
    let mut draw = Draw::new(0, initial_sizes(scenario.name), Writer::default());
    db.script("PRAGMA foreign_keys = ON; BEGIN").unwrap();
    (scenario.data.load)(&db, &mut draw, scenario.mb, Keys::Random).unwrap();
    db.commit().unwrap();
    assert_eq!(db.one(scenario.data.sizes, []).unwrap(), draw.sizes);
    (db, draw)
}

fn broken_rules(scenario: &Scenario, db: &Db) -> usize {
    scenario.data.rules.iter().filter(|(_, sql)| db.number(sql).unwrap() != 0).count()
}

#[test]
fn every_workload_passes_its_own_checks_on_plain_sqlite() {
    for seed in 0..24 {
        let (workload, scenario) = Workload::of(seed);
        let (db, mut draw) = loaded(scenario);
        let mut balance = db.number(scenario.data.balance).unwrap();
        let companion = scenario.companion.map(|companion| companion.kind);
        for kind in (0..10).flat_map(|_| scenario.kinds.iter().chain(&companion)) {
            db.script("BEGIN").unwrap();
            draw.change = 0;
            match (kind.body)(&db, &mut draw).and_then(|()| db.commit()) {
                Ok(()) => balance += kind.change + draw.change,
                Err(Stop::Refused) => db.roll_back().unwrap(),
                Err(error) => panic!("{}: {error}\n{workload}", kind.name),
            }
        }
        assert_eq!(db.number(scenario.data.balance).unwrap(), balance, "{workload}");
        assert_eq!(broken_rules(scenario, &db), 0, "{workload}");
    }
}

#[test]
fn the_checks_notice_a_row_too_many_or_too_few() {
    let (_, scenario) = Workload::of(0);
    let (db, _) = loaded(scenario);
    let balance = db.number(scenario.data.balance).unwrap();
    db.script("UPDATE t0 SET batch = 2 WHERE created = 1").unwrap();
    assert_eq!(broken_rules(scenario, &db), 1);
    db.script("DELETE FROM t0 WHERE created = 2").unwrap();
    assert_ne!(db.number(scenario.data.balance).unwrap(), balance);
}

#[test]
fn a_seed_always_gives_the_same_workload() {
    assert_eq!(Workload::new(7).to_string(), Workload::new(7).to_string());
    assert_eq!(scenario_named("generated-7").unwrap().name, "generated-7");
}

#[test]
fn a_few_dozen_seeds_cover_every_feature() {
    let all: String = (0..48).map(|seed| Workload::new(seed).to_string()).collect();
    let features = "AUTOINCREMENT|WITHOUT ROWID|:random_uuid|KEY(parent|UNIQUE|REFERENCES|TRIGGER|SET updated|\
                    ON CONFLICT|FROM jobs|DESC LIMIT|15 times|:large_text|IMMEDIATE|lone|Zipf|index of t0|\
                    fts5|audits|savepoints|rolled back|different sizes|migration";
    features.split('|').for_each(|feature| assert!(all.contains(feature), "no workload has {feature}"));
}

#[test]
fn a_run_is_held_to_the_best_rate_with_fewer_writers() {
    let run = |writers, rate| Figures { writers, rate, ..Figures::default() };
    let others = [run(1, 100.0), run(32, 1000.0), run(400, 5000.0)];
    assert_eq!(failures(run(200, 800.0), &others), []);
    assert_eq!(failures(run(200, 799.0), &others), [Failure::Collapses]);
    assert_eq!(failures(Figures { abort_rate: 0.05, longest_wait_seconds: 9.9, ..run(1, 1.0) }, &others), []);
    let bad = Figures { abort_rate: 0.051, longest_wait_seconds: 10.0, errors: 1, ..run(1, 1.0) };
    assert_eq!(failures(bad, &others), [Failure::Starves, Failure::Aborts, Failure::Errs]);
}
