//! Having other servers confirm the date, to a fraction of a second, so that no writer's clock can dispute it.
//!
//! Each server's report has its date. One that appears between two quick looks at the store shows what that clock reads now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::Archive;
use pagefold_history::witness::{AGREEMENT, MOST_CONFIRMING, OtherServers};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::peers::members::{self, HEARTBEAT, LONGEST_BEAT, Members, Reports};
use crate::placement::host;

const TICK: Duration = Duration::from_millis(500);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
/// A confirmation lasts for more than two of these.
const RENEW_AFTER: Duration = Duration::from_secs(120);
/// The pause after a try that has failed doubles up to this.
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// A machine whose clock has been seen to be ahead confirms nothing for so long. A report that is held up could hide its lead.
const DISTRUST: Duration = Duration::from_secs(20);

struct Comparer<'a> {
    own: u64,
    members: &'a Members,
    archive: &'a Archive,
    /// When each machine was last seen to be ahead.
    ahead: BTreeMap<u64, Instant>,
}

/// Runs until it is cancelled.
pub async fn keep_confirming(address: &str, members: &Members, archive: &Archive) {
    let mut comparer = Comparer { own: machine(address), members, archive, ahead: BTreeMap::new() };
    let (mut due, mut pause, mut course, mut last) = (Instant::now(), TICK, 0, None);
    loop {
        sleep(TICK).await;
        let Some((_, mut reports)) = members.reports() else { continue };
        reports.retain(|server, _| machine(server) != comparer.own);
        let has_lost_one = comparer.retract_those_ahead(&reports);
        let has_changed =
            u128::from(OtherServers(archive).course().abs_diff(course)) > AGREEMENT.as_micros() / 2;
        if has_lost_one || has_changed {
            (due, pause, course) = (Instant::now(), TICK, OtherServers(archive).course());
        }
        // A request does not cut short the pause after a try that has failed.
        if OtherServers(archive).take_request() && pause == TICK {
            due = Instant::now();
        }
        // Dead servers' reports stay the same, and are not worth another try.
        if due <= Instant::now() && !reports.is_empty() && last.as_ref() != Some(&reports) {
            let machines = BTreeSet::from_iter(reports.keys().map(|server| machine(server))).len();
            let confirming = comparer.compare(machines.min(MOST_CONFIRMING)).await;
            due = Instant::now() + if confirming > 0 { RENEW_AFTER } else { pause };
            pause = if confirming > 0 { TICK } else { RETRY_AFTER.min(pause * 2) };
            last = Some(reports);
        }
    }
}

fn machine(server: &str) -> u64 {
    xxh3_64(host(server).as_bytes())
}

/// By how much one time is after another, if at all.
fn lead(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_micros(one.0.saturating_sub(other.0))
}

/// It is negative once that has passed.
fn micros_until(time: Instant) -> i64 {
    let now = Instant::now();
    (time - now).as_micros() as i64 - (now - time).as_micros() as i64
}

impl Comparer<'_> {
    /// A report of any age shows a clock that is ahead, as all are once this machine has been paused. Says whether one had confirmed.
    fn retract_those_ahead(&mut self, reports: &Reports) -> bool {
        let date = self.archive.trusted_clock().date();
        self.ahead.retain(|_, seen| seen.elapsed() < DISTRUST);
        let mut has_lost_one = false;
        for (server, _) in reports.iter().filter(|(_, reported)| lead(**reported, date) > AGREEMENT) {
            self.ahead.insert(machine(server), Instant::now());
            has_lost_one |= OtherServers(self.archive).retract(machine(server));
        }
        has_lost_one
    }

    /// Watches the reports for one heartbeat, or until `wanted` machines have confirmed the date. Returns how many have.
    async fn compare(&mut self, wanted: usize) -> usize {
        let (end, mut confirming, mut last) = (Instant::now() + LONGEST_BEAT, BTreeSet::new(), None);
        // What each machine's clock showed at the `end`, at least and at most.
        let mut shown = BTreeMap::<u64, (Timestamp, Timestamp)>::new();
        while confirming.len() < wanted && Instant::now() < end {
            let began = Instant::now();
            let Ok(Ok(all)) = timeout(HEARTBEAT, members::all(&self.members.home)).await else { break };
            let others = all.into_iter().filter(|it| machine(&it.address) != self.own);
            let reports = Reports::from_iter(others.map(|it| (it.address, it.reported)));
            self.retract_those_ahead(&reports);
            if let Some((looked, before)) = last.replace((began, reports.clone())) {
                let (date, age) = (self.archive.trusted_clock().date(), looked.elapsed());
                for (server, &reported) in
                    reports.iter().filter(|(server, it)| before.get(*server) != Some(it))
                {
                    let least = Timestamp(reported.0.saturating_add_signed(micros_until(end)));
                    let range = (least, Timestamp(least.0.saturating_add(age.as_micros() as u64)));
                    // A report that was held up makes a clock look behind.
                    shown.entry(machine(server)).and_modify(|it| *it = range.max(*it)).or_insert(range);
                    // By now its clock shows what it reported, and at most the report's age more.
                    let is_near = lead(date, reported).max(lead(reported, date) + age) <= AGREEMENT;
                    tracing::debug!(server, ahead = ?lead(reported, date), behind = ?lead(date, reported), ?age, "compared clocks");
                    if is_near && !self.ahead.contains_key(&machine(server)) {
                        OtherServers(self.archive).confirm(machine(server), || looked.elapsed());
                        confirming.insert(machine(server));
                    }
                }
            }
            sleep(BETWEEN_LOOKS).await;
        }
        let by_now = |time: Timestamp| Timestamp(time.0.saturating_add_signed(-micros_until(end)));
        let all = shown.into_values().reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        let all = all.filter(|_| confirming.is_empty()).map(|(least, most)| by_now(least)..=by_now(most));
        OtherServers(self.archive).dissent(all);
        confirming.len()
    }
}
