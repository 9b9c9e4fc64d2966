//! Whether a cluster may lack commits that another region has acknowledged.

use std::time::Duration;

use pagefold_format::{Timestamp, words};
use pagefold_protocol::region::{Answer, Overview, Peer, Request};
use tokio::time::{Instant, sleep};

use crate::{Cluster, Error};

/// A follower is waited for while it makes progress at least this often, and no longer than the second time in all.
const STALLED_AFTER: Duration = Duration::from_secs(10);
const TO_CATCH_UP: Duration = Duration::from_secs(300);
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Why a cluster may lack commits.
pub(crate) struct Shortfall {
    pub why: String,
    /// Whether another region may have taken its place. Otherwise it is a follower that is behind.
    pub may_be_replaced: bool,
}

impl Cluster {
    /// Says why it may lack a commit from before `time`, if it may. A follower is given time to catch up.
    pub(crate) async fn shortfall(&self, time: Timestamp) -> Result<Option<Shortfall>, Error> {
        let began = Instant::now();
        let (mut reached, mut moved) = (None, began);
        loop {
            let Overview { ties, progress, .. } = match self.overview().await {
                Err(_) if self.has_no_regions().await => return Ok(None),
                overview => overview?,
            };
            let why = match (ties.followed(), &ties.follower) {
                (Some(source), _) if progress < Some(time) => format!(
                    "this cluster follows {}, and may lack what was committed or created there{}",
                    source.url,
                    progress.map(|it| format!(" since {}", words::time(it))).unwrap_or_default()
                ),
                (_, Some(Peer { url, .. })) if ties.is_fenced => {
                    let why = format!("this cluster is fenced, and lacks the commits of {url}");
                    return Ok(Some(Shortfall { why, may_be_replaced: true }));
                }
                (_, Some(Peer { url, .. }))
                    if matches!(self.ask(Request::Heads).await?, Answer::Heads(_, Some(_))) =>
                {
                    format!(
                        "this cluster has been down or cut off, and has not heard that its follower at {url} was not promoted"
                    )
                }
                _ => return Ok(None),
            };
            if progress > reached {
                (reached, moved) = (progress, Instant::now());
            }
            if moved.elapsed() > STALLED_AFTER || began.elapsed() > TO_CATCH_UP {
                let why = why + "; see whether `pagefold follow` is running";
                return Ok(Some(Shortfall { why, may_be_replaced: ties.follower.is_some() }));
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// For a cluster that gives no overview.
    async fn has_no_regions(&self) -> bool {
        let status = self.call(|admin| admin.status()).await;
        status.is_ok_and(|status| status.nodes.iter().all(|node| node.role != "region"))
    }
}
