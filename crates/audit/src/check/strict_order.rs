//! Promises 2 and 3 again, judged by the adya crate: strict serializability.
//!
//! The other checkers believe the versions that the extension reports. This one is given only the lists
//! that were read and the order in which transactions began and ended.

use adya::history::{Interner, Mop, Op as Step, OpType, ReadValue, Scalar};
use adya::{Opts, Valid, Workload};

use super::history::History;
use crate::record::{Micros, Op, Outcome, Transaction};

pub fn check(history: &History) -> Vec<String> {
    let mut interner = Interner::default();
    let mut steps = Vec::new();
    for (process, transaction) in history.transactions.iter().filter(|t| history.is_current(t)).enumerate() {
        let kind = match transaction.answer.outcome {
            Outcome::Committed => OpType::Ok,
            // adya takes the reads of an uncertain transaction for committed ones, so the survey decides.
            Outcome::Unknown if transaction.appends().any(|(key, element)| history.holds(key, element)) => {
                OpType::Info
            }
            Outcome::Unknown | Outcome::Failed | Outcome::Abandoned => OpType::Fail,
        };
        let value = micro_ops(transaction, &mut interner);
        let appends = value.iter().filter(|op| matches!(op, Mop::Append { .. })).cloned().collect();
        // Each transaction is a process of its own: real time orders a client's transactions anyway.
        let step = |kind, value, time: Micros| Step {
            index: time as u64,
            kind,
            process: Some(process as i64),
            value,
            time: Some(time.saturating_mul(1000)),
        };
        steps.push(step(OpType::Invoke, appends, transaction.request.start));
        steps.push(step(kind, value, transaction.answer.end.unwrap_or(Micros::MAX)));
    }
    steps.sort_by_key(|step| (step.index, step.kind != OpType::Invoke));

    let report =
        adya::check(&adya::History::from_ops(steps, interner), Workload::ListAppend, &Opts::default());
    if report.valid == Valid::True {
        return Vec::new();
    }
    // A verdict of "unknown" comes with an anomaly that says why, and counts as a failure.
    let anomalies = report.anomalies.values().flatten();
    anomalies
        .map(|anomaly| format!("{}: {}: {}", history.database, anomaly.kind, anomaly.explanation))
        .collect()
}

fn micro_ops(transaction: &Transaction, interner: &mut Interner) -> Vec<Mop> {
    let mut id = |number: u64| interner.intern(Scalar::Int(number as i64));
    let mut reads = transaction.answer.reads.iter().peekable();
    let mut ops = Vec::new();
    for (position, op) in transaction.request.ops.iter().enumerate() {
        if let Op::Append(key, element, _) = *op {
            ops.push(Mop::Append { key: id(key), value: id(element) });
        }
        let Some((_, lists)) = reads.next_if(|(read, _)| *read == position) else { continue };
        if let Op::Read(from, _) = *op
            && lists.first().is_none_or(|(key, _)| *key != from)
        {
            ops.push(Mop::Read { key: id(from), value: ReadValue::List(Vec::new()) });
        }
        for (key, list) in lists {
            let value = ReadValue::List(list.iter().map(|&element| id(element)).collect());
            ops.push(Mop::Read { key: id(*key), value });
        }
    }
    ops
}
