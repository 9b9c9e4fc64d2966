//! Finding a time that has certainly come, for collection to go by when it takes over a database.
//!
//! That is one which this machine's clock and another's have both reached. A cluster of one machine has no other,
//! so it keeps a tally of the time that it has seen pass.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::{Archive, Clock};
use pagefold_protocol::Refusal;
use tokio::time::{sleep, timeout};

use crate::groups::Groups;
use crate::keys::Key;
use crate::members::{self, HEARTBEAT, Members};
use crate::placement::host;

const EVERY: Duration = Duration::from_secs(10);
/// A report that has been made since a look as recent as this says what time it is.
const RECENT: Duration = Duration::from_secs(25);

/// A time for each machine that is seen to have reported between two looks.
fn renewed(before: &BTreeMap<String, Timestamp>, reports: &BTreeMap<String, Timestamp>) -> Vec<Timestamp> {
    let renewed = reports.iter().filter(|(server, time)| before.get(*server).is_some_and(|it| it != *time));
    renewed.map(|(server, time)| (host(server), *time)).collect::<BTreeMap<_, _>>().into_values().collect()
}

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
        let look = async || {
            let all = timeout(HEARTBEAT, members::all(&self.members.home)).await.ok()?.ok()?;
            let others = all.into_iter().filter(|it| host(&it.address) != host(&self.address));
            Some(others.map(|it| (it.address, it.reported)).collect::<BTreeMap<_, _>>())
        };
        let Some(before) = look().await else { return };
        self.check(&before);
        if !before.is_empty() && before.values().all(|time| trusted_clock.disagrees_with(*time)) {
            sleep(HEARTBEAT * 3 / 2).await;
            trusted_clock.compare_with(renewed(&before, &look().await.unwrap_or_default()));
            before.into_values().max().into_iter().for_each(|time| trusted_clock.recall(time));
        }
    }

    /// Notes whether other machines' reports bear the clock out. To see that they are alive takes 10 s or more, and a
    /// machine's date is often set just after its start.
    pub fn check(&self, reports: &BTreeMap<String, Timestamp>) {
        let mut machines = BTreeMap::new();
        for (server, time) in reports.iter().filter(|(server, _)| host(server) != host(&self.address)) {
            let latest = machines.entry(host(server)).or_insert(*time);
            *latest = (*latest).max(*time);
        }
        self.archive.trusted_clock().check_against(machines.into_values());
    }

    /// Compares the clocks until it is cancelled.
    pub async fn keep_comparing(&self) {
        let mut last = None;
        loop {
            let mut reports = self.members.reports();
            reports.iter_mut().for_each(|(_, it)| it.retain(|server, _| host(server) != host(&self.address)));
            if let Some(((read, before), (_, reports))) =
                std::mem::replace(&mut last, reports.clone()).zip(reports)
            {
                // Whether a report is recent cannot be judged by the clock in question, but a dead server's stays put.
                if let Some((before, latest)) = before.values().max().zip(reports.values().max())
                    && before != latest
                {
                    self.archive.trusted_clock().second(*latest);
                }
                if read.elapsed() < RECENT {
                    self.archive.trusted_clock().compare_with(renewed(&before, &reports));
                }
            }
            if let Err(refusal) = self.keep_tally().await {
                tracing::debug!(%refusal, "could not note the time");
            }
            sleep(EVERY).await;
        }
    }

    /// Reads the tally if that is still to do, and stores it.
    pub async fn keep_tally(&self) -> Result<(), Refusal> {
        let (first, trusted_clock) = (self.groups.first(), self.archive.trusted_clock());
        let tally = Key::<Timestamp>::new(&first.records, "clock".into());
        if trusted_clock.now().is_none() {
            // Only a new cluster has none. If it recovers a held database, it goes back to that one's count.
            let time = tally.get().await?.unwrap_or_else(|| self.clock.wall());
            trusted_clock.set(time);
            trusted_clock.recall(time);
        }
        if self.members.home.number == first.number {
            tally.set(trusted_clock.tally().as_ref()).await
        } else {
            Ok(())
        }
    }
}
