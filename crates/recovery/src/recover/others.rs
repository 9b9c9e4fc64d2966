//! Taking or copying databases from the pack store of another cluster, which may be alive.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_protocol::recovery::{Answer, Request};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::plan::Plan;
use super::{Recovery, unexpected};
use crate::Error;

/// A server that is alive stores its watermarks several times in this while.
const SILENCE_OF_THE_DEAD: Duration = Duration::from_secs(120);
const MOST_NAMED: usize = 5;
const TO_CONNECT: Duration = Duration::from_secs(3);
const PROBES_AT_ONCE: usize = 256;

impl Recovery<'_> {
    /// When another cluster last used an id in this pack store, by its own clock.
    pub(super) fn used_elsewhere(&self, id: DatabaseId) -> Option<Timestamp> {
        self.own.survey.last_use(id).filter(|_| !self.inventory.contains_key(&id))
    }

    /// How long ago that was, if it seems to be alive.
    fn silence(&self, id: DatabaseId) -> Option<Duration> {
        Some(self.since(self.used_elsewhere(id)?)).filter(|it| *it < SILENCE_OF_THE_DEAD)
    }

    /// The ids that are taken from a cluster that may be alive. A long silence proves nothing: either clock may be
    /// wrong, and a database that has no owner may be opened at any moment.
    pub(super) fn taken_from_others(&self, plans: &[Plan<'_>]) -> Vec<DatabaseId> {
        let fenced = plans.iter().flat_map(|plan| &plan.to_fence).copied();
        fenced.filter(|id| self.used_elsewhere(*id).is_some()).collect()
    }

    /// Those, and the ids that this cluster has too. Its commit store may be an old copy of one that is running.
    pub(super) fn to_call_about(&self, plans: &[Plan<'_>]) -> Vec<DatabaseId> {
        let fenced = plans.iter().flat_map(|plan| &plan.to_fence).copied();
        fenced.filter(|id| self.own.survey.last_use(*id).is_some()).collect()
    }

    /// Fails unless the operator agrees. One who is at a terminal is asked if some of the databases were in use a moment
    /// ago. Unless an old cluster can be shown to be down, nothing goes without their word.
    pub(super) async fn confirm(&self, plans: &[Plan<'_>]) -> Result<(), Error> {
        let needs_word = !self.options.is_agreed && !self.to_call_about(plans).is_empty();
        let mut doubt = if needs_word { self.call_others(Vec::new()).await? } else { None };
        if doubt.is_none() && !self.options.is_agreed {
            doubt = self.life_in_source(plans).await?;
        }
        let question = match (self.use_of_late(plans), &doubt) {
            (None, None) => return Ok(()),
            (in_use, _) => in_use.into_iter().chain(doubt.clone()).collect::<Vec<_>>().join(" "),
        };
        if self.options.dry_run {
            self.warn(question);
        } else if let Some(confirm) = self.options.confirm {
            self.progress.is_waiting.store(true, Relaxed);
            let is_confirmed = tokio::task::spawn_blocking(move || confirm(&question)).await.unwrap_or(false);
            self.progress.is_waiting.store(false, Relaxed);
            is_confirmed.then_some(()).ok_or(Error::Refused("nothing was recovered".into()))?;
        } else if let Some(doubt) = doubt {
            return Err(Error::Refused(format!(
                "nothing was recovered. {doubt} If this refuses all the same, or that cluster's commits may be lost, add \
                 --accept-two-histories."
            )));
        }
        Ok(())
    }

    /// Says in words if the cluster that databases are copied from shows signs of life. Nothing stops that one.
    ///
    /// What this cluster has had is only repaired.
    async fn life_in_source(&self, plans: &[Plan<'_>]) -> Result<Option<String>, Error> {
        let Some((source, find_users)) = self.other.zip(self.options.find_users) else { return Ok(None) };
        let is_new = |plan: &&Plan| {
            plan.rescue.beside.is_none() && !plan.rescue.ids().any(|id| self.inventory.contains_key(&id))
        };
        let ids = plans.iter().filter(is_new).flat_map(|plan| plan.rescue.ids());
        if source.survey.is_backup() {
            let Some(run) = source.survey.runs.last().filter(|_| ids.count() > 0) else { return Ok(None) };
            let own = self.cluster.call(|admin| admin.servers()).await?;
            let running = running_beside(&own, &run.servers).await;
            return Ok((!running.is_empty()).then(|| source_lives("seems to be running", &running)));
        }
        let Some(last_use) = ids.filter_map(|id| source.survey.last_use(id)).max() else { return Ok(None) };
        let own = self.cluster.call(|admin| admin.servers()).await?;
        let mut servers = find_users(&**source.store, &own).await?;
        let silence = self.since(last_use);
        let sign = if servers.iter().any(|(_, takes_calls)| *takes_calls) {
            servers.retain(|(_, takes_calls)| *takes_calls);
            "is running".into()
        } else if !servers.is_empty() && silence < SILENCE_OF_THE_DEAD {
            format!("was using that pack store {} s ago, and may be running", silence.as_secs())
        } else {
            return Ok(None);
        };
        Ok(Some(source_lives(&sign, &Vec::from_iter(servers.into_iter().map(|(server, _)| server)))))
    }

    fn since(&self, time: Timestamp) -> Duration {
        Duration::from_micros(self.now.earliest.0.saturating_sub(time.0))
    }

    fn use_of_late(&self, plans: &[Plan<'_>]) -> Option<String> {
        let is_unfenced = |id: &&DatabaseId| !self.own.survey.folder(**id).is_fenced();
        let silence =
            |plan: &Plan| plan.to_fence.iter().filter(is_unfenced).filter_map(|id| self.silence(*id)).min();
        let in_use: Vec<_> =
            plans.iter().filter_map(|it| Some((silence(it)?, &it.rescue.latest.label.name))).collect();
        let (silence, name) = in_use.iter().min()?;
        Some(format!(
            "A cluster was using {name} in this pack store {} s ago. If that is another cluster and is alive, it loses \
             {} of its databases.",
            silence.as_secs(),
            in_use.len()
        ))
    }

    /// Tells the old cluster of the fences, in case it is cut off from the pack store.
    pub(super) async fn tell_others(&self, fenced: Vec<DatabaseId>) -> Result<(), Error> {
        if fenced.is_empty() {
            return Ok(());
        }
        match self.call_others(fenced).await? {
            Some(doubt) if self.options.is_agreed || self.options.confirm.is_some() => self.warn(doubt),
            // It answered a moment ago.
            Some(doubt) => self.note(doubt),
            None => {}
        }
        Ok(())
    }

    /// Says in words if another cluster may be running, and has not been told of any `fenced` ids.
    async fn call_others(&self, fenced: Vec<DatabaseId>) -> Result<Option<String>, Error> {
        let state = if fenced.is_empty() { "may be running" } else { "does not answer" };
        let servers = match self.cluster.step(Request::CallOthers(fenced)).await {
            Ok(Answer::Unreached(servers)) => servers,
            Ok(_) => return Err(unexpected()),
            // A cell is down.
            Err(error @ pagefold_client::Error::Unavailable(_)) => {
                return Ok(Some(format!(
                    "The old cluster's servers were not called, so make sure that they are down: {error}."
                )));
            }
            Err(error) => return Err(error.into()),
        };
        Ok((!servers.is_empty()).then(|| {
            format!(
                "The old cluster {state} at {}. This one never gets its latest commits, nor those that it goes on \
                 taking if it is cut off from the pack store, so make sure that it is down.",
                some_of(&servers)
            )
        }))
    }
}

/// Those of a backup's servers that take a connection, and are not this cluster's `own`. Nothing is sent to them.
///
/// A drill recovers a running cluster's backup, so there are none beside servers that no other machine can reach.
async fn running_beside(own: &[String], backed_up: &[String]) -> Vec<String> {
    let is_loopback = |address: &String| {
        address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
    };
    if own.iter().all(is_loopback) {
        return Vec::new();
    }
    let probe = async |address: String| {
        let connected = timeout(TO_CONNECT, TcpStream::connect(&address)).await;
        matches!(connected, Ok(Ok(_))).then_some(address)
    };
    let others = backed_up.iter().filter(|it| !own.contains(it)).cloned();
    let probed: Vec<_> = stream::iter(others).map(probe).buffered(PROBES_AT_ONCE).collect().await;
    probed.into_iter().flatten().collect()
}

fn source_lives(sign: &str, servers: &[String]) -> String {
    format!(
        "The cluster that these databases are copied from {sign} at {}. Nothing stops it, and this one never gets its \
         later commits, so make sure that it is down.",
        some_of(servers)
    )
}

fn some_of(servers: &[String]) -> String {
    let more = if servers.len() > MOST_NAMED { " and others" } else { "" };
    servers[..servers.len().min(MOST_NAMED)].join(", ") + more
}
