//! Comparing this machine's date with the others', and keeping the cluster's *tally* of time.
//!
//! The tally begins at the date of the cluster's first start, and from then on only steady clocks add to it. No date does,
//! however many machines show it, since they may all have one time server. So it lacks the time for which no server ran.
//! The *runtime* is the same from zero, and no date ever takes it back. Each database counts its time by that.
//! See journal/no-date-deletes.md and journal/a-count-for-each-database.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::Timestamp;
use pagefold_history::{Archive, Clock, Runtime};
use pagefold_protocol::{ProtocolVersion, Refusal};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::commit_store::groups::Groups;
use crate::commit_store::keys::Key;
use crate::peers::members::{self, HEARTBEAT, LONGEST_BEAT, Members, Reports};
use crate::placement::host;

const EVERY: Duration = Duration::from_secs(10);
/// How often it looks for a step of the date.
const TICK: Duration = Duration::from_millis(500);
/// For so long after its start, a server reads the reports at each tick until it has been compared with two machines,
/// and the tally too, since that is exact only when it has just been stored.
const STARTING: Duration = Duration::from_secs(15);
/// A server whose date is overruled reads the reports this often for one heartbeat, to learn just when they are made.
const CLOSELY: Duration = Duration::from_millis(50);
/// One whose date is suspected does so for up to this many heartbeats, and then rests for as long.
const BEATS_IN_SUSPICION: u32 = 3;
/// One that is overruled does it again after so long, since its own steady clock drifts.
const MEASURE_EVERY: Duration = Duration::from_secs(300);
const TO_CONNECT: Duration = Duration::from_millis(300);
const MOST_PROBES: usize = 8;

/// Keeps the archive's trusted clock in touch with the other machines' clocks.
pub struct Clocks {
    pub address: String,
    pub groups: Arc<Groups>,
    pub members: Arc<Members>,
    pub archive: Arc<Archive>,
    pub clock: Arc<dyn Clock>,
}

impl Clocks {
    /// For a server that is starting: if no other machine's report bears its clock out, waits for their next ones.
    pub async fn compare(&self) {
        let trusted_clock = self.archive.trusted_clock();
        let Some(reports) = self.look().await else { return };
        let agreeing = reports.iter().filter(|(_, time)| !trusted_clock.disagrees_with(**time));
        let agreeing = BTreeMap::from_iter(agreeing.map(|report| (host(report.0), report)));
        // A machine's date is often set just after its start, and may till then be that at which all of them stopped.
        let probes = agreeing.values().take(MOST_PROBES).map(async |(server, time)| {
            timeout(TO_CONNECT, TcpStream::connect(server)).await.ok()?.ok().map(|_| **time)
        });
        if agreeing.len() > 1 {
            trusted_clock.check_against(join_all(probes).await.into_iter().flatten());
        } else if let Some(&latest) = reports.values().max().filter(|_| agreeing.is_empty()) {
            self.measure(HEARTBEAT * 3 / 2).await;
            trusted_clock.recall(latest);
        }
    }

    /// Reads the other machines' reports, and compares the clock with those that are new.
    async fn look(&self) -> Option<Reports> {
        let began = Instant::now();
        let all = timeout(HEARTBEAT, members::all(&self.members.home)).await.ok()?.ok()?;
        Some(self.hear(began, all.into_iter().map(|it| (it.address, it.reported)).collect()))
    }

    /// Takes the reports of the sample that the heartbeat has just read.
    pub fn hear_sample(&self) {
        if let Some((began, reports)) = self.members.reports() {
            self.hear(began, reports);
        }
    }

    fn hear(&self, began: Instant, mut reports: Reports) -> Reports {
        reports.retain(|server, _| host(server) != host(&self.address));
        let (mut heard, trusted_clock) = (self.members.heard.lock(), self.archive.trusted_clock());
        heard.note_own(self.clock.wall());
        let date = trusted_clock.date();
        if heard.take(began, reports.clone(), date) {
            let agreed = trusted_clock.has_majority().then_some(date);
            trusted_clock.compare_within(heard.times(agreed), heard.error());
        }
        reports
    }

    async fn measure(&self, time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {
            sleep(CLOSELY).await;
            self.look().await;
            self.archive.trusted_clock().watch();
        }
    }

    /// Compares the clocks until it is cancelled.
    pub async fn keep_comparing(&self) {
        tokio::join!(self.keep_watching(), self.keep_counting());
    }

    async fn keep_watching(&self) {
        let (trusted_clock, started) = (self.archive.trusted_clock(), Instant::now());
        let (mut measured, mut rests_until) = (None::<Instant>, started);
        let may_have_peers = !self.members.home.records.is_exclusive();
        loop {
            trusted_clock.watch();
            // A server that has started since knows nothing of the lead, so its commits would not be kept longer for it.
            if may_have_peers {
                trusted_clock.give_up_lead();
            }
            sleep(TICK).await;
            if trusted_clock.is_suspected() && rests_until < Instant::now() {
                for _ in (0..BEATS_IN_SUSPICION).take_while(|_| trusted_clock.is_suspected()) {
                    self.measure(LONGEST_BEAT).await;
                }
                rests_until = Instant::now() + LONGEST_BEAT * BEATS_IN_SUSPICION;
            }
            if !trusted_clock.is_overruled() {
                measured = None;
            } else if measured.is_none_or(|at| at.elapsed() > MEASURE_EVERY) {
                self.measure(LONGEST_BEAT).await;
                measured = Some(Instant::now());
            }
            if may_have_peers && started.elapsed() < STARTING && !trusted_clock.has_majority() {
                self.look().await;
            }
        }
    }

    async fn keep_counting(&self) {
        let started = Instant::now();
        loop {
            if let Err(refusal) = self.keep_counts().await {
                tracing::debug!(%refusal, "could not note the time");
            }
            sleep(if started.elapsed() < STARTING { TICK } else { EVERY }).await;
        }
    }

    /// Brings this server's counts and the stored ones up to whichever are further.
    pub async fn keep_counts(&self) -> Result<(), Refusal> {
        let (tally, runtime) = tokio::join!(self.keep_tally(), self.keep_runtime());
        tally.and(runtime)
    }

    async fn keep_runtime(&self) -> Result<(), Refusal> {
        if !self.groups.upgrade().is_complete(ProtocolVersion::V8) {
            return Ok(());
        }
        let (first, trusted_clock) = (self.groups.first(), self.archive.trusted_clock());
        let key = Key::<Runtime>::new(&first.records, "runtime".into());
        let stored = key.get().await?.unwrap_or_default();
        trusted_clock.catch_up_runtime(stored);
        match trusted_clock.runtime().filter(|own| own.since(stored) >= EVERY / 2) {
            Some(own) => key.set(Some(&own)).await,
            None => Ok(()),
        }
    }

    async fn keep_tally(&self) -> Result<(), Refusal> {
        let (first, trusted_clock) = (self.groups.first(), self.archive.trusted_clock());
        let tally = Key::<Timestamp>::new(&first.records, "clock".into());
        let stored = tally.get().await?;
        if trusted_clock.now().is_none() {
            // Only a new cluster has none.
            let time = stored.unwrap_or_else(|| self.clock.wall());
            trusted_clock.set(time);
            trusted_clock.recall(time);
        }
        // A tally that is still to come began on a date that was ahead. To replace it only keeps things longer.
        let stored = stored.filter(|time| *time <= trusted_clock.date());
        match self.members.heard.lock().has_any() {
            true => trusted_clock.second(stored.unwrap_or_default()),
            false => trusted_clock.catch_up(stored.unwrap_or_default()),
        }
        let own = trusted_clock.tally();
        let is_fresh = |(stored, own): (Timestamp, Timestamp)| {
            Duration::from_micros(own.0.saturating_sub(stored.0)) < EVERY / 2
        };
        if stored.zip(own).is_some_and(is_fresh) { Ok(()) } else { tally.set(own.as_ref()).await }
    }
}
