//! Rounds of separate processes, on the SQLite that Python loads. `processes.py` has the load and its replay.

use std::collections::BTreeMap;

use pagefold_tests::{Pagefold, extension, output, repository};

use super::play_rounds;
use super::record::Counts;

const COUNTED: [&str; 4] = ["commits", "commits_beside_a_cursor", "snapshot_moves", "online_indexes"];

fn play(load: &str) -> Counts {
    let pagefold = Pagefold::serve();
    play_rounds(0..9, |seed| {
        let name = format!("{load}-{seed}");
        pagefold.command(&["create", &name]);
        pagefold.command(&["set", &name, "secure_delete", if seed % 2 == 0 { "off" } else { "on" }]);
        let mut python = pagefold.client("/usr/bin/python3");
        python.arg("-B").arg(repository().join("tests/tests/replay/processes.py")).arg(extension());
        let report = output(python.args([&pagefold.port().to_string(), &name, load, &seed.to_string()]));
        let (report, mut counts) =
            (serde_json::from_str::<BTreeMap<String, u64>>(&report).unwrap(), Counts::default());
        COUNTED.into_iter().for_each(|name| counts.add(name, report.get(name).copied().unwrap_or(0)));
        counts
    })
}

#[test]
fn processes_that_go_on_to_bulk_work_match_a_serial_run() {
    play("steady").assert_some(&COUNTED[..3]);
}

#[test]
fn processes_with_cursors_lost_answers_and_online_indexes_match_a_serial_run() {
    play("growing").assert_some(&COUNTED);
}
