//! Times back-to-back fenced writes, which is all that a contended page ever gets.
//!
//! `cargo run --release -p pagefold-store --example write_latency -- URL,URL,URL|FOLDER BYTES SECONDS`

use std::time::{Duration, Instant};

use bytes::Bytes;
use pagefold_store::{CommitStore, Embedded, Etcd, Guard, Op, Write};

/// The log is trimmed this often, as folding would.
const TRIM_EVERY: usize = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, location, size, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a location, a size in bytes and a time in seconds".into());
    };
    let store: Box<dyn CommitStore> = match location.contains("://") {
        true => Box::new(Etcd::new(location)?),
        false => Box::new(Embedded::open(location.as_ref())?),
    };
    let record = Bytes::from(vec![7; size.parse()?]);
    let run = Duration::from_secs(seconds.parse()?);
    let key = |n: usize| Bytes::from(format!("latency/log/{n:012}"));
    let head = Bytes::from("latency/head");

    let mut last = store.get(head.clone()).await?;
    let mut waits = Vec::new();
    let (began, mut acknowledged) = (Instant::now(), Instant::now());
    while began.elapsed() < run {
        let n = waits.len();
        let mut ops = vec![Op::Put(key(n), record.clone()), Op::Put(head.clone(), key(n))];
        if n % TRIM_EVERY == 0 {
            ops.push(Op::Delete(key(0)..key(n)));
        }
        let guards = vec![Guard { key: head.clone(), value: last.clone() }];
        match store.write(vec![Write { guards, ops }]).await {
            Ok(held) if held == [true] => {
                waits.push(std::mem::replace(&mut acknowledged, Instant::now()).elapsed());
                last = Some(key(n));
            }
            _ => last = store.get(head.clone()).await.unwrap_or(last),
        }
    }

    waits.sort();
    let at = |share: f64| {
        waits.get((waits.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or(run)
    };
    let rate = waits.len() as f64 / run.as_secs_f64();
    println!(
        "{rate:.0}/s  p50 {:.2?}  p90 {:.2?}  p99 {:.2?}  max {:.2?}",
        at(0.5),
        at(0.9),
        at(0.99),
        at(1.0)
    );
    Ok(())
}
