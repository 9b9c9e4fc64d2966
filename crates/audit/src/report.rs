//! What a round did and what it found, in words and as a chart.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::check::check;
use crate::client::{DATABASES, Load};
use crate::evidence::{self, Count};
use crate::record::{Mark, Micros, Mode, Op, Outcome, Record, SECOND, Transaction, Via};
use crate::sql;

/// How many violations of one promise are printed, and how much of each. `violations.txt` has them all.
const SHOWN: (usize, usize) = (3, 700);

type Filter<'a> = &'a dyn Fn(&Transaction) -> bool;

/// What a round has shown.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Judgement {
    /// Every promise was kept.
    Kept,
    /// One was broken.
    Violated,
    /// None was broken, but one of the round's features never happened.
    Untested,
}

/// Checks the record of the round in `folder`, and prints a report.
///
/// It leaves `report.txt`, `chart.svg`, `stalls.txt` and `violations.txt` there.
pub fn judge(folder: &Path) -> Result<Judgement> {
    let record = Record::load(&folder.join("record"))?;
    crate::chart::draw(&record, &folder.join("chart.svg"))?;
    let sql_records = sql::record::Record::load_all(&folder.join("record"))?;
    let evidence = evidence::count(&record, &sql_records);
    let mut report =
        counts(&record)? + &sql::counts::describe(&sql_records) + &features(&evidence)? + &stalls(&record)?;
    let mut verdicts = check(&record);
    if !sql_records.is_empty() {
        verdicts.extend(sql::check::check(&sql_records, &record.marks));
    }
    let mut all = String::new();
    for verdict in verdicts {
        match verdict.violations.len() {
            0 => writeln!(report, "kept      {}", verdict.promise)?,
            count => writeln!(report, "VIOLATED  {}, {count} times", verdict.promise)?,
        }
        for (position, violation) in verdict.violations.iter().enumerate() {
            writeln!(all, "{}: {violation}", verdict.promise)?;
            if position < SHOWN.0 {
                writeln!(report, "          {violation:.0$}", SHOWN.1)?;
            }
        }
    }
    for Count { feature, what, .. } in evidence.iter().filter(|count| count.is_lacking()) {
        writeln!(report, "UNTESTED  {feature:?}: 0 {what}")?;
    }
    print!("{report}");
    fs::write(folder.join("report.txt"), report)?;
    fs::write(folder.join("stalls.txt"), every_stall(&record)?)?;
    fs::write(folder.join("violations.txt"), &all)?;
    Ok(match (all.is_empty(), evidence.iter().any(Count::is_lacking)) {
        (false, _) => Judgement::Violated,
        (true, true) => Judgement::Untested,
        (true, false) => Judgement::Kept,
    })
}

fn features(evidence: &[Count]) -> Result<String> {
    let mut text = String::new();
    for counts in evidence.chunk_by(|one, other| one.feature == other.feature) {
        writeln!(text, "{:?}", counts[0].feature)?;
        counts.iter().try_for_each(|Count { times, what, .. }| writeln!(text, "{times:9} {what}"))?;
        text.push('\n');
    }
    Ok(text)
}

/// How much of each thing there was to check, so that an empty check cannot pass for a clean one.
fn counts(record: &Record) -> Result<String> {
    let ended = |transaction: &Transaction, outcome| transaction.answer.outcome == outcome;
    let has = |transaction: &Transaction, op: fn(&Op) -> bool| transaction.request.ops.iter().any(op);
    let copied = |transaction: &Transaction, wanted| {
        matches!(transaction.request.mode, Mode::Copy(via, _) if via == wanted)
            && transaction.answer.saw.is_some()
    };
    let kinds: [(&str, Filter); 17] = [
        ("transactions", &|_| true),
        ("acknowledged writes", &|t| t.made().is_some()),
        ("refused", &|t| ended(t, Outcome::Failed)),
        ("refused or abandoned after reading", &|t| !ended(t, Outcome::Committed) && t.answer.saw.is_some()),
        ("killed while committing", &|t| ended(t, Outcome::Unknown) && t.answer.end.is_none()),
        ("told that the outcome is unknown", &|t| ended(t, Outcome::Unknown) && t.answer.end.is_some()),
        ("snapshots by version", &|t| matches!(t.request.mode, Mode::AtVersion(_)) && t.answer.saw.is_some()),
        ("snapshots by time", &|t| matches!(t.request.mode, Mode::AtTime(_)) && t.answer.saw.is_some()),
        ("snapshots refused as expired", &|t| {
            t.answer.failure.as_ref().is_some_and(|f| f.text.contains("expired"))
        }),
        ("snapshots refused as future", &|t| {
            t.answer.failure.as_ref().is_some_and(|f| f.text.contains("future"))
        }),
        ("reads that accept staleness", &|t| {
            matches!(t.request.mode, Mode::Stale(_)) && t.answer.saw.is_some()
        }),
        ("forks", &|t| copied(t, Via::Fork)),
        ("restores", &|t| copied(t, Via::Restore)),
        ("exports", &|t| copied(t, Via::Export)),
        ("readers that outlasted the window", &|t| {
            ended(t, Outcome::Committed) && has(t, |op| matches!(op, Op::Wait(1000..)))
        }),
        ("large commits", &|t| t.made().is_some() && t.is_large()),
        ("schema changes and vacuums", &|t| {
            ended(t, Outcome::Committed) && has(t, |op| matches!(op, Op::Maintain(_)))
        }),
    ];
    let faults: usize = record.marks.iter().map(|mark| mark.kinds.len()).sum();
    let mut text = format!("{faults:9} faults\n");
    for (name, is) in kinds {
        writeln!(text, "{:9} {name}", record.transactions.iter().filter(|t| is(t)).count())?;
    }
    Ok(text + "\n")
}

/// When a database's writes were acknowledged, in order.
fn acknowledgements(record: &Record, name: &str) -> Vec<Micros> {
    let writes = record.transactions.iter().filter(|t| t.request.database == name && t.made().is_some());
    let mut ends: Vec<Micros> = writes.filter_map(|transaction| transaction.answer.end).collect();
    // If writes never resumed, the stall lasted until the round gave up.
    ends.extend(record.marks.last().map(|mark| mark.recovered));
    ends.sort_unstable();
    ends
}

/// Each half second or more without a write, by the time of day, to be laid beside faults that came from outside.
fn every_stall(record: &Record) -> Result<String> {
    let mut lines = Vec::new();
    for database in DATABASES.iter().filter(|db| db.load == Load::Light) {
        let ends = acknowledgements(record, database.name);
        for pair in ends.windows(2).filter(|pair| pair[1] - pair[0] >= SECOND / 2) {
            let start = jiff::Timestamp::from_microsecond(pair[0] + record.wall_clock)?;
            let length = (pair[1] - pair[0]) as f64 / SECOND as f64;
            lines.push(format!("{start:.3} {length:8.2} s  {}\n", database.name));
        }
    }
    lines.sort();
    Ok(lines.concat())
}

/// For each kind of fault, the longest time that any one database acknowledged no write.
fn stalls(record: &Record) -> Result<String> {
    let databases: Vec<_> = DATABASES
        .iter()
        .filter(|db| db.load == Load::Light)
        .map(|db| acknowledgements(record, db.name))
        .collect();
    // A gap belongs to the faults during which it ends: it may begin a moment before they do.
    let stall = |mark: &Mark| {
        let gaps = databases.iter().flat_map(|ends| {
            let first = ends.partition_point(|&end| end < mark.start).saturating_sub(1);
            ends[first..]
                .windows(2)
                .take_while(|pair| pair[1] <= mark.recovered)
                .map(|pair| pair[1] - pair[0])
        });
        gaps.max().unwrap_or_default()
    };
    let mut kinds: BTreeMap<&str, Vec<&Mark>> = BTreeMap::new();
    for mark in &record.marks {
        let kind = if let [alone] = mark.kinds.as_slice() { alone } else { "several together" };
        kinds.entry(kind).or_default().push(mark);
    }
    let mut text = format!("{:32} times  longest stall  fault lasted  longest recovery\n", "fault");
    for (kind, marks) in kinds {
        let Some(worst) = marks.iter().max_by_key(|mark| stall(mark)) else { continue };
        let recovery = marks.iter().map(|mark| mark.recovered - mark.end).max().unwrap_or_default();
        let [stall, lasted, recovery] =
            [stall(worst), worst.end - worst.start, recovery].map(|t| t as f64 / SECOND as f64);
        writeln!(text, "{kind:32} {:5} {stall:12.2} s {lasted:11.1} s {recovery:15.1} s", marks.len())?;
        if worst.kinds.len() > 1 {
            writeln!(text, "  (the longest: {})", worst.kinds.join(" + "))?;
        }
    }
    Ok(text + "\n")
}
