//! Finding a time that has certainly come, for collection to go by when it takes over a database.
//!
//! That is one which this machine's clock and another's have both reached. A cluster of one machine has no other,
//! so it keeps a tally of the time that it has seen pass.

use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;

use crate::keys::Key;
use crate::members::host;
use crate::node::Node;

const EVERY: Duration = Duration::from_secs(10);

impl Node {
    /// Does so until it is cancelled.
    pub async fn keep_trusted_clock(&self) {
        let mut last = None;
        loop {
            let others =
                self.members.reports().into_iter().filter(|(server, _)| host(server) != host(&self.address));
            let latest = others.map(|(_, reported)| reported).max();
            // Whether a report is recent cannot be judged by the clock in question, but a dead server's stays put.
            if let Some((before, latest)) = std::mem::replace(&mut last, latest).zip(latest)
                && before != latest
            {
                self.archive.trusted_clock().second(latest);
            }
            if let Err(refusal) = self.keep_tally().await {
                tracing::debug!(%refusal, "could not note the time");
            }
            tokio::time::sleep(EVERY).await;
        }
    }

    /// Reads the tally if that is still to do, and stores it.
    pub async fn keep_tally(&self) -> Result<(), Refusal> {
        let (first, trusted_clock) = (self.groups.first(), self.archive.trusted_clock());
        let tally = Key::<Timestamp>::new(&first.records, "clock".into());
        if trusted_clock.now().is_none() {
            // Only a new cluster has none. If it recovers a held database, it goes back to that one's count.
            trusted_clock.set(tally.get().await?.unwrap_or_else(|| self.clock.wall()));
        }
        if self.members.home.number == first.number {
            tally.set(trusted_clock.now().as_ref()).await
        } else {
            Ok(())
        }
    }
}
