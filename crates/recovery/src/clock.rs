//! A backup's own count of time, which no machine's wall clock can hurry.
//!
//! Whoever runs a backup may be one new machine, with a date that has always been wrong and a cluster that agrees. So
//! the count goes on only by what a steady clock has measured from one run to the next. Time that nobody has measured,
//! across a reboot or between two machines, is not counted. journal/backup-only-adds.md says what else was weighed.

use std::sync::LazyLock;

use bytes::Bytes;
use pagefold_format::Timestamp;
use pagefold_history::{Clock, Now, SystemClock};
use pagefold_store::{PackEntry, PackError, PackStore};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

pub const FOLDER: &str = "backup/clock";
/// A record's first bytes. The last is the format's version.
const MAGIC: &[u8; 8] = b"PGFBCLK1";
const COPIES: u8 = 2;

/// A reading of a steady clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Uptime {
    /// Only readings with the same one can be compared.
    boot: u64,
    micros: u64,
}

impl Uptime {
    /// This machine's, or this process's where the system does not tell.
    fn now() -> Self {
        static PROCESS: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..));
        let (boot, uptime) = SystemClock.uptime().unwrap_or_else(|| (*PROCESS, SystemClock.steady()));
        Self { boot, micros: uptime.as_micros() as u64 }
    }
}

/// What a run leaves for the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Count {
    time: Timestamp,
    at: Uptime,
}

impl Count {
    fn time_at(&self, now: Uptime) -> Timestamp {
        let passed = if now.boot == self.at.boot { now.micros.saturating_sub(self.at.micros) } else { 0 };
        Timestamp(self.time.0.saturating_add(passed))
    }

    fn encode(&self) -> Bytes {
        postcard::to_extend(self, MAGIC.to_vec()).expect("our own types can be encoded").into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(MAGIC)?).ok()
    }
}

/// Brings a backup's count up to date, and returns the time with that as one more clock. A backup without a count
/// begins at `last_seen`, the latest time that it knows of, if there is one.
pub async fn advance(store: &dyn PackStore, now: Now, last_seen: Option<Timestamp>) -> Result<Now, Error> {
    let mut listed = store.list(FOLDER).await?;
    listed.retain(|it| !it.is_unfinished());
    let mut counts = Vec::new();
    for PackEntry { name, size, .. } in &listed {
        match store.get_range(name, 0..*size).await {
            // Another run has just replaced it.
            Err(PackError::Missing(_)) => return Box::pin(advance(store, now, last_seen)).await,
            Ok(bytes) if !name.contains(&format!("/{:016x}.", xxh3_64(&bytes))) => {}
            bytes => counts.extend(Count::decode(&bytes?)),
        }
    }
    let (at, wall) = (Uptime::now(), SystemClock.wall());
    let counted = counts.iter().map(|it| it.time_at(at)).min().or(last_seen).unwrap_or(wall);
    // It may have begun on a clock that was ahead, and to go back only keeps things longer.
    let time = counted.min(wall);

    let bytes = Count { time, at }.encode();
    let names: Vec<_> = (0..COPIES).map(|copy| format!("{FOLDER}/{:016x}.{copy}", xxh3_64(&bytes))).collect();
    for name in &names {
        store.put(name, bytes.clone()).await?;
    }
    for old in listed.iter().filter(|it| !names.contains(&it.name)) {
        store.delete(&old.name).await?;
    }
    Ok(Now {
        certain: now.certain.min(time),
        earliest: now.earliest.min(time),
        latest: now.latest.max(counted),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_time_that_one_steady_clock_has_measured_is_counted() {
        let count = Count { time: Timestamp(1000), at: Uptime { boot: 1, micros: 50 } };
        assert_eq!(count.time_at(Uptime { boot: 1, micros: 70 }), Timestamp(1020));
        assert_eq!(count.time_at(Uptime { boot: 2, micros: 70 }), Timestamp(1000));
    }

    #[test]
    fn a_record_keeps_its_bytes() {
        pagefold_samples::check(4, "backup-clock", Count::encode, |bytes| Count::decode(bytes).ok_or(()));
    }
}
