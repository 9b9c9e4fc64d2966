//! An auditor's questions about one database's history.

pub mod feed;
mod trace;

use std::time::Duration;

use pagefold_format::{PageSet, Timestamp, Version};
use pagefold_history::{Commit, Error, History, Summary};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::{LogEntry, MAX_ENTRIES};
use pagefold_protocol::audit::{Attested, Finding, Gap, Inquiry};

use crate::access::sight::Sight;
use crate::request::refusal;

/// The most memory that one inquiry takes, its answer included.
pub const BYTES: usize = 16 << 20;

/// The client is told to ask again if the digests take longer than this, as after a large fork.
const PROOF_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough for the versions of a small page that one read finds.
const WRITERS_BYTES: usize = 4 << 20;

pub async fn answer(sight: Sight<'_>, inquiry: Inquiry) -> Result<Finding, Refusal> {
    let history = sight.history;
    match inquiry {
        Inquiry::Log { newest, oldest } => log(sight, newest, oldest).await,
        Inquiry::Commits(versions) if versions.len() <= MAX_ENTRIES => commits(sight, versions).await,
        Inquiry::Timeline(times) if times.len() <= MAX_ENTRIES => timeline(sight, times).await,
        Inquiry::Commits(_) | Inquiry::Timeline(_) => {
            return Err(Refusal::Invalid(format!("ask about {MAX_ENTRIES} commits at most")));
        }
        Inquiry::Changed { from, to } => return changed(history, from, to).await.map(Finding::Pages),
        Inquiry::Writers(page, version) => {
            let contents = history.versions().page_history(page, version, WRITERS_BYTES).await;
            contents.map(|contents| {
                let mut writers: Vec<_> = contents.iter().map(|it| it.written.max(sight.first())).collect();
                writers.dedup();
                Finding::Versions(writers)
            })
        }
        Inquiry::LastRecovered => Ok(Finding::Versions(vec![history.last_recovered().unwrap_or_default()])),
        Inquiry::Trace(request) => return trace::follow(history, request).await.map(Finding::Trace),
        Inquiry::Gaps => {
            let gaps = history.gaps().into_iter().filter(|gap| gap.after >= sight.first());
            Ok(Finding::Gaps(gaps.map(gap).collect()))
        }
    }
    .map_err(refusal::of)
}

/// At least the pages in which two versions differ.
pub async fn changed(history: &History, from: Version, to: Version) -> Result<PageSet, Refusal> {
    let pages = history.versions().changed(from, to).await.map_err(refusal::of)?;
    let mut pages = pages.ok_or_else(|| Refusal::OutOfRange(format!("version {from} has expired")))?;
    pages.optimize();
    Ok(pages)
}

/// A commit as the log shows it.
pub fn entry(Summary { commit, pages, .. }: &Summary) -> LogEntry {
    let Commit { version, time, shape, checksum, .. } = *commit;
    LogEntry { version, time, shape, checksum, pages: (*pages).into() }
}

async fn log(sight: Sight<'_>, newest: Version, oldest: Version) -> Result<Finding, Error> {
    let history = sight.history;
    let newest = history.versions().commit_up_to(newest).await?.map_or(Version(0), |commit| commit.version);
    let in_reach = Version(newest.next().0.saturating_sub(MAX_ENTRIES as u64));
    let oldest = oldest.max(in_reach).max(sight.oldest().await?).max(Version(1));
    if oldest > newest {
        return Ok(Finding::Commits(Vec::new()));
    }
    prove(history, newest).await?;
    let summaries = history.versions().commits(oldest..=newest).await?;
    Ok(Finding::Commits(summaries.into_iter().rev().map(|it| attested(sight.censor(it))).collect()))
}

async fn commits(sight: Sight<'_>, versions: Vec<Version>) -> Result<Finding, Error> {
    let history = sight.history;
    prove(history, versions.iter().copied().max().unwrap_or_default()).await?;
    let mut commits = Vec::with_capacity(versions.len());
    for version in versions {
        commits.push(attested(
            sight.censor(history.versions().summary(version.min(Version(u64::MAX - 1))).await?),
        ));
        tokio::task::consume_budget().await;
    }
    Ok(Finding::Commits(commits))
}

async fn timeline(sight: Sight<'_>, times: Vec<Timestamp>) -> Result<Finding, Error> {
    let history = sight.history;
    let (oldest, mut versions) = (sight.oldest().await?, Vec::with_capacity(times.len()));
    for time in times {
        versions.push(
            history.versions().commit_before(time).await?.map_or(oldest, |commit| commit.version.max(oldest)),
        );
        tokio::task::consume_budget().await;
    }
    Ok(Finding::Versions(versions))
}

/// After this, a commit that has no digest never gets one.
async fn prove(history: &History, version: Version) -> Result<(), Error> {
    let is_late = |_| Error::Unavailable("the digests of the newest commits are still being computed".into());
    tokio::time::timeout(PROOF_TIMEOUT, history.proofs().prove(version)).await.map_err(is_late)?
}

fn gap(pagefold_history::Gap { after, through, resumes, resumed }: pagefold_history::Gap) -> Gap {
    Gap { after, through, resumes, resumed }
}

fn attested(summary: Summary) -> Attested {
    Attested { entry: entry(&summary), author: summary.author, proof: summary.proof }
}
