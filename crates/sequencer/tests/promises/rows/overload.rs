//! Quayline's writes from machines that are slow or keep freezing, in the [model](super::model).

use super::model::{Conditions, log_normal, run};

/// Two fifths of the machines are frozen half of the time, and every thread is always busy.
const FREEZING: Conditions = Conditions {
    processes: 200,
    threads: 8,
    hosts: 200,
    relays: 1,
    resources: 600,
    rate: None,
    step: |rng| rng.usize(8..=13) as f64,
    slowness: |_| 1.0,
    log_write: 25,
    frozen_share: [|host| if host < 80 { 0.5 } else { 0.0 }, |_| 0.0],
    freeze: |rng| rng.usize(50..=300) as f64,
    stop: [0, 0],
    span: 10_000,
    seed: 1,
};

/// A real cell in which all steps were slow.
const SLOW_CELL: Conditions = Conditions {
    processes: 300,
    threads: 5,
    hosts: 20,
    relays: 12,
    resources: 2000,
    step: |rng| log_normal(rng, 20.0, 0.7),
    log_write: 22,
    frozen_share: [|it| if it % 4 == 0 { 0.3 } else { 0.07 }, |it| if it % 6 == 0 { 0.3 } else { 0.07 }],
    freeze: |rng| log_normal(rng, 15.0, 1.0).min(2000.0),
    span: 24_000,
    ..FREEZING
};

/// One in which three of the applications' machines were robbed.
const UNEVEN_CELL: Conditions = Conditions {
    step: |rng| log_normal(rng, 8.0, 0.8),
    slowness: |host| [4.9, 2.6, 2.6].get(host).copied().unwrap_or(1.24),
    log_write: 17,
    frozen_share: [|host| [0.49, 0.2, 0.2].get(host).copied().unwrap_or(0.03), |_| 0.01],
    freeze: |rng| log_normal(rng, 20.0, 1.1).min(2000.0),
    ..SLOW_CELL
};

/// The fleet, in which a few of 150 machines were robbed, and ten had far more threads to run than they could.
const FLEET: Conditions = Conditions {
    hosts: 150,
    threads: 8,
    step: |rng| log_normal(rng, 9.0, 0.8),
    slowness: |host| {
        if host < 10 {
            15.0
        } else if host < 20 {
            2.0
        } else {
            1.0
        }
    },
    log_write: 16,
    frozen_share: [
        |host| {
            if host < 3 {
                0.46
            } else if host < 10 {
                0.17
            } else {
                0.04
            }
        },
        |_| 0.05,
    ],
    ..UNEVEN_CELL
};

/// A quarter of the processes and a third of the relays are robbed of most of their time, after all have stopped for a moment.
const ROBBED: Conditions = Conditions {
    processes: 60,
    threads: 8,
    hosts: 60,
    relays: 6,
    resources: 200,
    rate: Some(1400.0),
    step: |rng| 5.0 + rng.f64() * 3.0,
    log_write: 14,
    frozen_share: [|it| if it % 4 == 0 { 0.6 } else { 0.07 }, |it| if it < 2 { 0.6 } else { 0.07 }],
    freeze: |rng| log_normal(rng, 30.0, 1.3).min(2000.0),
    stop: [2000, 4000],
    ..SLOW_CELL
};

/// It makes about 1,900 commits a second.
#[test]
fn a_line_of_ids_does_not_collapse_under_a_backlog() {
    let figures = run(FREEZING);
    println!("{figures}");
    assert!(figures.commits_a_second > 1100 && figures.losses < figures.commits / 20);
}

#[test]
#[ignore = "it only prints the figures of journal/spacing-of-ids.md"]
fn figures_of_cells() {
    let offered = Conditions { rate: Some(1400.0), ..UNEVEN_CELL };
    let cases = [
        ("slow", SLOW_CELL),
        ("uneven", UNEVEN_CELL),
        ("uneven, 1,400", offered),
        ("fleet", FLEET),
        ("robbed", ROBBED),
    ];
    for (name, conditions) in cases {
        (1..=3).for_each(|seed| println!("{name}: {}", run(Conditions { seed, ..conditions })));
    }
}
