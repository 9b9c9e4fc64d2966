//! Finding the entry of the request that made a fork.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt};
use pagefold_format::{Timestamp, Version, words};
use pagefold_history::{DatabaseLabel, Error, LONGEST_FORK, LoggedFork};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::MAX_ENTRIES;
use pagefold_protocol::audit::{Action, Outcome};
use pagefold_protocol::log_objects::FOLDER;

use super::Actions;

/// A takeover waits no longer for the log, which may be in another group and cell than its database.
const TIMEOUT: Duration = Duration::from_secs(3);

impl Actions {
    pub fn into_logged_fork(self) -> LoggedFork {
        let actions = Arc::new(self);
        Arc::new(move |label| {
            let actions = actions.clone();
            Box::pin(async move {
                match tokio::time::timeout(TIMEOUT, actions.fork_of(&label)).await {
                    Ok(Ok(entry)) => Ok(entry.as_ref().and_then(forked_at)),
                    _ => Err(Error::Unavailable("the cluster's log can't be read".into())),
                }
            })
        })
    }

    /// One server's clock has dated both the entry and the database's creation.
    async fn fork_of(&self, label: &DatabaseLabel) -> Result<Option<Action>, Refusal> {
        let since = Timestamp(label.created.0.saturating_sub(LONGEST_FORK.as_micros() as u64));
        let is_its = |it: &&Action| {
            (since..=label.created).contains(&it.time)
                && it.fork_name() == Some(&label.name)
                && !matches!(it.outcome, Outcome::Refused(_))
        };
        // First, since entries move from here to the pack store.
        let recent = self.key(since, 0).following(MAX_ENTRIES).await?;
        let mut entries: Vec<_> = recent.iter().filter(is_its).cloned().collect();
        let mut objects = self.batches.objects(&format!("{FOLDER}/{:016x}", since.0)).await?.boxed();
        while let Some((_, part)) = objects.try_next().await? {
            let actions = part.batch().map_or(&[][..], |batch| &batch.actions);
            entries.extend(actions.iter().filter(is_its).cloned());
            if actions.first().is_some_and(|first| first.time > label.created) {
                break;
            }
        }
        Ok(entries.into_iter().max_by_key(|it| it.time))
    }
}

/// Reads an [`Action::fork_detail`].
fn forked_at(entry: &Action) -> Option<(Version, Timestamp)> {
    let (_, at) = entry.detail.split_once(", at ")?;
    Some(match at.strip_prefix("version ") {
        Some(version) => (Version(version.parse().ok()?), Timestamp(u64::MAX)),
        None => (Version(u64::MAX), words::parse_time(at, UNIX_EPOCH)?),
    })
}
