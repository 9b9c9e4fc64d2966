use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagefold_recovery::region::{FollowerWord, Promoted, Word, promote};
use pagefold_recovery::{Cluster, Error};
use serde_json::json;

use super::follow::{block_on, other_region, pair_with, secret};
use crate::options::admin;
use crate::output::{self, Format};

/// How long one request waits for a source that is said to be down.
const TO_FIND_SOURCE: Duration = Duration::from_secs(8);

/// Make a follower writable, in place of its source
///
/// It fences the source for good and takes its last commits, so nothing is lost. If it can't reach the source it changes
/// nothing, since that may still be taking writes. It is safe to run again, and needs the same tokens as `pagefold follow`.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("unproven").args(["source_is_down", "follower_was_not_promoted"])))]
pub struct Args {
    /// Do without the source's last commits, and say up to where each database is whole. Unless the source can be fenced, a
    /// running `pagefold follow` must attest that it has stopped
    #[arg(long)]
    source_is_down: bool,
    // Gains a promotion when nothing can show that the source has stopped. Off because a source that runs would fork the
    // history. Turn it on once you have stopped it yourself. See journal/two-histories.md.
    /// Go on without that. This is your word that the source takes no writes, or on the source, that the follower stays
    /// unpromoted. If it is wrong, both regions have commits that the other lacks
    #[arg(long, requires = "unproven")]
    accept_two_histories: bool,
    /// Where the source is, if not where `pagefold follow` last found it
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    /// For a source that has been down or fenced: your word that its follower was not promoted, so that it takes writes again.
    /// The follower is told too
    #[arg(long, conflicts_with_all = ["source_is_down", "from", "json"])]
    follower_was_not_promoted: bool,
    /// The same, and the source has no follower from now on
    #[arg(long, conflicts_with_all = ["source_is_down", "from", "json"])]
    forget_follower: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(
    Args { source_is_down, accept_two_histories, from, follower_was_not_promoted, forget_follower, format }: Args,
) -> Result<()> {
    block_on(async {
        let cluster = Cluster::new(admin()?);
        let overview = cluster.overview().await?;
        let ties = overview.ties.clone();
        if follower_was_not_promoted || forget_follower {
            let word = match (forget_follower, accept_two_histories) {
                (true, _) => FollowerWord::IsForgotten,
                (false, true) => FollowerWord::StaysUnpromoted,
                (false, false) => FollowerWord::WasNotPromoted,
            };
            let url = ties.follower.as_ref().map_or("", |it| &it.url);
            let follower = other_region("FOLLOWER", url, TO_FIND_SOURCE).map(Cluster::new);
            cluster
                .resume(&overview, word, follower.map_err(|it| Error::Refused(it.to_string())), secret()?)
                .await?;
            return output::print(match ties.follower.filter(|_| !forget_follower) {
                Some(follower) => format!("This cluster takes writes, and is followed by {}.", follower.url),
                None => "This cluster takes writes, and has no follower.".into(),
            });
        }
        ensure!(ties.follower.is_none(), "this cluster is a source; set PAGEFOLD_URL to its follower");
        let source = ties.source.context("this cluster follows no other; see `pagefold follow`")?;
        let is_optional = source_is_down || ties.promotion.is_some();
        let pair =
            pair_with(&from.unwrap_or(source.url), if is_optional { TO_FIND_SOURCE } else { Duration::MAX })?;
        let word = match (source_is_down, accept_two_histories) {
            (false, _) => Word::None,
            (true, false) => Word::IsDown,
            (true, true) => Word::MayGoOn,
        };
        report(output::showing("Promoting", &pair.progress, promote(&pair, word)).await?, &format)
    })
}

fn report(
    Promoted { is_whole, is_fenced, has_all_before, databases, problems }: Promoted,
    format: &Format,
) -> Result<()> {
    let rows = databases.iter().map(|(name, last, through)| {
        json!({"name": name, "version": last.version, "time": output::time(last.time), "whole_through": output::time(*through)})
    });
    let count = output::databases(databases.len());
    if format.json {
        format.rows(rows.collect())?;
    } else if is_whole {
        let rest = if is_fenced { ". The source is fenced" } else { " that the source then had" };
        output::print(format!("Promoted {count}, with every commit{rest}."))?;
    } else {
        format.rows(rows.collect())?;
        let since = has_all_before.map(|time| format!(" that was created from {} on", output::time(time)));
        output::print(format!(
            "Promoted {count}. Any later commit, and any other database{}, can be exported from the source.",
            since.unwrap_or_default()
        ))?;
    }
    ensure!(
        problems.is_empty(),
        "the promotion is not complete; run this again:\n  {}",
        output::lines(&problems)
    );
    Ok(())
}
