//! etcd and the pack store, as a server finds them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{BoxFuture, join_all};
use pagefold_store::etcd::{MemberClient, QUOTA_BYTES};
use pagefold_store::{Etcd, Objects, PackError, PackStore};
use tokio::time::{Instant, timeout};

use super::{Surroundings, finding};
use crate::report::Health;

/// Within the time for which the command waits for a server.
const LIMIT: Duration = Duration::from_secs(10);
/// Each commit waits for one, and a leader is deposed after six times as long.
const SLOWEST_SYNC_MS: f64 = 50.0;
/// Some forty seconds of a busy group's writes, where five seconds are kept.
const MOST_REVISIONS: f64 = 100_000.0;

pub async fn examine(server: &Surroundings) -> Vec<Health> {
    let mut checks: Vec<(String, &str, BoxFuture<Result<String>>)> = Vec::new();
    for urls in &server.etcd {
        match Etcd::new(urls) {
            Ok(group) => checks.extend(group.members().into_iter().map(|member| {
                (
                    member.address().into(),
                    "etcd",
                    Box::pin(etcd(member, group.members(), server.is_etcd_supervised)) as _,
                )
            })),
            Err(why) => checks.push((urls.clone(), "etcd", Box::pin(async { Err(why.into()) }))),
        }
    }
    for location in server.packs.iter().flat_map(|packs| packs.lines()).collect::<BTreeSet<_>>() {
        checks.push((Objects::describe(location), "pack store", Box::pin(pack_store(location))));
    }
    let (labels, checks): (Vec<_>, Vec<_>) =
        checks.into_iter().map(|(name, kind, check)| ((name, kind), timeout(LIMIT, check))).unzip();
    let outcomes = join_all(checks).await.into_iter();
    let outcomes = outcomes.map(|it| it.unwrap_or_else(|_| Err(anyhow!("it has not answered in {LIMIT:?}"))));
    labels.iter().zip(outcomes).map(|((name, kind), outcome)| finding(name, kind, outcome)).collect()
}

async fn etcd(member: MemberClient, listed: Vec<MemberClient>, is_supervised: bool) -> Result<String> {
    let release = member.release().await.context("check that it runs, and its URL and certificates")?;
    let (size, quota, metrics) = tokio::try_join!(member.size(), member.quota(), member.metrics())?;
    let mut advice = Vec::from_iter(if is_supervised { None } else { member.misfit().await? });
    let (own, all) = tokio::join!(member.group_id(), join_all(listed.iter().map(MemberClient::group_id)));
    let own = own?;
    if let Some((other, _)) = listed.iter().zip(all).find(|(_, id)| id.as_ref().is_ok_and(|id| *id != own)) {
        advice.push(format!(
            "{} is of another group; list only the members of this cluster's",
            other.address()
        ));
    }
    let state = format!("{} of its {} MB are in use", size.in_use / 1_000_000, quota / 1_000_000);
    if size.has_alarm || size.in_use > quota / 2 {
        advice.push(format!(
            "{state}, and commits stop at three quarters; see that the pack store takes the log"
        ));
    }
    if quota < QUOTA_BYTES {
        advice.push(format!("its quota is small; start it with --quota-backend-bytes={QUOTA_BYTES}"));
    }
    let figures = |prefix, [a, b]: [&str; 2]| {
        metrics.get(&format!("{prefix}{a}")).zip(metrics.get(&format!("{prefix}{b}")))
    };
    if let Some((seconds, count)) = figures("etcd_disk_wal_fsync_duration_seconds_", ["sum", "count"])
        && count >= 100.0
        && 1000.0 * seconds / count > SLOWEST_SYNC_MS
    {
        advice.push(format!("an fsync takes {:.0} ms; give it an SSD of its own", 1000.0 * seconds / count));
    }
    if let Some((current, compacted)) =
        figures("etcd_debugging_mvcc_", ["current_revision", "compact_revision"])
    {
        let started = metrics.get("process_start_time_seconds").unwrap_or(f64::MAX);
        let is_overdue = std::time::UNIX_EPOCH.elapsed()?.as_secs_f64() - started > 60.0 && current > 1000.0;
        if current - compacted > MOST_REVISIONS || compacted <= 0.0 && is_overdue {
            let flags = "--auto-compaction-mode=periodic --auto-compaction-retention=5s";
            advice.push(format!("it keeps old revisions, and will fill up; start it with {flags}"));
        }
    }
    ensure!(advice.is_empty(), "{}", advice.join(". Also, "));
    Ok(format!("release {release}; {state}"))
}

async fn pack_store(location: &str) -> Result<String> {
    let (store, folder) = (Objects::open(location)?, format!("doctor-probe/{:x}", fastrand::u64(..)));
    let (name, began) = (format!("{folder}/probe"), Instant::now());
    store.put(&name, "probe".into()).await.context("check the location, and the right to write there")?;
    let took = began.elapsed();
    let (read, listed) = tokio::join!(store.get_range(&name, 1..4), store.list(&folder));
    store.delete(&name).await.context("allow deletes")?;
    ensure!(
        read.context("allow reads, of ranges too")? == "rob",
        "it gives other bytes than were put; use another"
    );
    let is_gone = matches!(store.get(&name).await, Err(PackError::Missing(_)));
    let is_current = listed.context("allow listing")?.len() == 1 && is_gone;
    ensure!(is_current, "it does not show a change at once; take away any cache before it, or use another");
    if let Some(expiry) = store.expiry() {
        bail!("it will delete live packs ({expiry}); remove that lifecycle rule");
    }
    Ok(format!("a put takes {took:.0?}"))
}
