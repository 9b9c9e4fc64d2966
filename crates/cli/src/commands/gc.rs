use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_client::{Admin, Listing, Name, Purged};
use pagefold_recovery::region::may_be_follower;

use super::follow::other_region;
use super::status::supervised;
use crate::options::admin;
use crate::scrub::dividers;
use crate::scrub::kept_keys::OldestVersion;
use crate::source::Scratch;
use crate::{output, working_copy};

const MOST_ROUNDS: u32 = 16;
/// A purge waits for its own commits to leave a window as short as this.
const WINDOW_TO_WAIT_FOR: Duration = Duration::from_secs(10);

/// Fold and collect now, and wait for it
///
/// Both also run by themselves. What an open snapshot or a fork needs is kept, and so is expired history
/// that is too little to be worth rewriting the database for.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// Remove from packs and disk caches every byte that no kept version has, whatever that costs
    #[arg(long)]
    purge: bool,
    // These three let a purge succeed that can't show all to be erased. They are off because success must mean that. Turn
    // one on only if what it says is true. See journal/bugs/purge-forgets-stopped-caches.md,
    // journal/bugs/purge-misses-follower.md and journal/purges-that-know.md.
    /// The servers that have been stopped, or stay silent for 10 s, will not return, and their disks are wiped. No purge asks them again
    #[arg(long, requires = "purge")]
    forget_stopped_servers: bool,
    /// Leave the follower's copy alone, since you purge that yourself
    #[arg(long, requires = "purge")]
    this_region_only: bool,
    /// You purge every day, so succeed if all that is left is integer keys that tomorrow's purge erases
    #[arg(long, requires = "purge")]
    daily: bool,
}

pub fn run(
    Args { name, purge: is_purge, forget_stopped_servers, this_region_only, daily }: Args,
) -> anyhow::Result<()> {
    let (admin, collecting) = (admin()?, output::spinner("collecting"));
    if forget_stopped_servers {
        admin.forget_stopped_servers(name.as_str())?;
    }
    let notes = if is_purge {
        purge(&admin, &name, this_region_only, daily)?
    } else {
        admin.collect(name.as_str()).map(|()| Vec::new())?
    };
    let info = admin.info(name.as_str())?;
    drop(collecting);
    let (size, stored) = (output::size(info.head.shape.file_size()), output::size(info.stored_bytes));
    output::print(format!("{name} is {size}, and takes {stored} with its history."))?;
    notes.into_iter().try_for_each(output::print)
}

/// What a purge of one cluster has come to.
struct Outcome {
    /// What is left, in words.
    notes: Vec<String>,
    /// Why it is not complete.
    delays: Vec<String>,
    follower: Option<String>,
}

/// Returns what is left, in words. It does all that it can before it fails for what has to wait.
fn purge(admin: &Admin, name: &Name, this_region_only: bool, daily: bool) -> anyhow::Result<Vec<String>> {
    let outcome = purge_with_keys(admin, name, daily, Region::Own)?;
    let Outcome { mut notes, mut delays, follower } = outcome;
    notes.extend(kept_stores(admin));
    notes.extend(admin.pack_stores().map(|stores| format!("Its packs are in {stores}.")));
    if let Some(url) = follower.filter(|_| !this_region_only) {
        let theirs = purge_follower(admin, &url, name, daily);
        let theirs = theirs.with_context(|| {
            format!("{name} is purged here, but not in the follower at {url} (to leave that out, add --this-region-only)")
        })?;
        notes.push(format!("The follower at {url} was purged too. {}", theirs.notes.join(" ")));
        delays.extend(theirs.delays.iter().map(|why| format!("in the follower at {url}, {why}")));
    }
    ensure!(
        delays.is_empty(),
        "the purge of {name} is not complete: {}. All else is purged. {}",
        delays.join("; and "),
        notes.join(" ")
    );
    Ok(notes)
}

#[derive(Clone, Copy, PartialEq)]
enum Region {
    Own,
    /// It gets the commits that clear keys from its source.
    Follower,
}

/// Also takes the integer keys of deleted rows out of the newest version. What it says of keys is as of after its last purge.
fn purge_with_keys(admin: &Admin, name: &Name, daily: bool, region: Region) -> anyhow::Result<Outcome> {
    if !admin.storage(name.as_str())?.is_some_and(|it| it.zeroes) {
        return purge_region(admin, name);
    }
    const KEYS_LEFT: &str = "the packs are purged, but the keys of some deleted rows may be left";
    let mut oldest = OldestVersion::of(admin, name);
    let mut was_clear = oldest.keys().is_ok_and(BTreeSet::is_empty);
    // Before the clearing, since it also checks the token, and may make the room for a commit.
    let mut outcome = purge_region(admin, name)?;
    let cleared = if region == Region::Own { dividers::clear(name).context(KEYS_LEFT)? } else { None };
    let info = admin.info(name.as_str())?;
    let waits = region == Region::Own && info.retention <= WINDOW_TO_WAIT_FOR;
    if waits && (cleared.is_some() || info.oldest < info.head.version) {
        std::thread::sleep(info.retention);
        was_clear = oldest.keys().context(KEYS_LEFT)?.is_empty();
        outcome = purge_region(admin, name)?;
    }
    // The oldest stored version lies between the oldest that could be opened before a purge and the oldest after it.
    if !was_clear && oldest.keys().context(KEYS_LEFT)?.is_empty() {
        outcome = purge_region(admin, name)?;
    }
    match oldest.kept_keys().context(KEYS_LEFT)? {
        Some(kept) if daily && kept.go_tomorrow => outcome.notes.push(format!("But {}.", kept.words)),
        kept => outcome.delays.extend(kept.map(|it| it.words)),
    }
    outcome.notes.extend(cleared.filter(|_| !waits).map(|time| {
        format!(
            "Some deleted rows' integer keys were still in its tables until {}. A purge erases them once that is older than the window.",
            output::time(time)
        )
    }));
    Ok(outcome)
}

fn purge_region(admin: &Admin, name: &Name) -> anyhow::Result<Outcome> {
    let Purged { report, mut delays } = admin.purge_expired(name.as_str())?;
    let mut copies = report.copies.unwrap_or_default();
    let mut notes = Vec::from_iter(
        report.oldest_bytes.map(|time| format!("Its oldest stored bytes are from {}.", output::time(time))),
    );
    if report.pinned_versions > 0 {
        notes.push(format!(
            "Expired versions that stay while readers have them open: {}.",
            report.pinned_versions
        ));
    }
    // A pack that a fork shares can have later versions than the fork does.
    let mut purged = BTreeSet::new();
    for round in 1.. {
        let mut is_whole = true;
        for fork in &BTreeSet::from_iter(std::mem::take(&mut copies.forks)) - &purged {
            match admin.purge_relative(fork.as_str()) {
                Err(pagefold_client::Error::NotFound(_)) => is_whole = false,
                theirs => {
                    let theirs = theirs?;
                    copies.servers.extend(theirs.report.copies.unwrap_or_default().servers);
                    delays.extend(theirs.delays.iter().map(|why| format!("in its relative {fork}, {why}")));
                    purged.insert(fork);
                }
            }
        }
        if is_whole {
            break;
        }
        // The owner purges those that have been dropped meanwhile.
        ensure!(round < MOST_ROUNDS, "forks of {name} keep being made and dropped; purge again");
        let again = admin.purge_expired(name.as_str())?;
        delays.extend(Vec::from_iter(again.delays.into_iter().filter(|why| !delays.contains(why))));
        let again = again.report.copies.unwrap_or_default();
        copies.servers.extend(again.servers);
        (copies.forks, copies.other_forks) = (again.forks, again.other_forks);
    }
    notes.extend(
        purged.iter().map(|fork| format!("Its relative {fork} was purged too, and keeps its own versions.")),
    );
    if copies.other_forks > 0 {
        notes.push(format!(
            "Relatives that are dropped or outside the token's scope, and keep their own versions: {}.",
            copies.other_forks
        ));
    }
    let follower = copies.take_follower();
    copies.servers.sort();
    copies.servers.dedup();
    ensure!(
        copies.servers.is_empty(),
        "the packs are purged, but these servers did not answer, and purge their disk caches when they next start, or within a day: {}. \
         If they are gone for good, wipe their disks and add --forget-stopped-servers",
        copies.servers.join(", ")
    );
    let dropped = Vec::from_iter(admin.list_dropped()?.whole()?.into_iter().map(|it| it.listing));
    if working_copy::delete_dropped(admin, &dropped)? {
        return purge_region(admin, name);
    }
    check_no_replaced_copy(admin, name, &dropped)?;
    working_copy::check_none_in_doubt(admin, name, &dropped)?;
    Scratch::remove_abandoned();
    Ok(Outcome { notes, delays, follower })
}

/// Such a store may have the only copy of a commit, so no purge deletes it. Only a token for all databases is told of them.
fn kept_stores(admin: &Admin) -> Vec<String> {
    let nodes = admin.supervisor().ok().flatten().and_then(|it| supervised(&it).ok()).unwrap_or_default();
    let keepers = nodes.into_iter().filter_map(|it| Some((it.name, it.warning?)));
    let keepers = keepers.filter(|(_, warning)| warning.starts_with(pagefold_cluster::KEEPS_STORE));
    keepers.map(|(name, warning)| format!("No purge reaches this: {name} {warning}.")).collect()
}

/// `follow` keeps a copy that it replaces as a dropped database. That may have commits which its source has lost.
fn check_no_replaced_copy(admin: &Admin, name: &Name, dropped: &[Listing]) -> anyhow::Result<()> {
    let live = admin.info(name.as_str())?.listing;
    let copies =
        dropped.iter().filter(|it| it.name == *name && it.created == live.created && it.id != live.id);
    let commands =
        Vec::from_iter(copies.map(|it| format!("`pagefold drop {name} --forever --id {}`", it.id)));
    ensure!(
        commands.is_empty(),
        "an earlier copy of {name} has been set aside with the rows that it had then; delete it in that cluster with {}",
        commands.join(" and ")
    );
    Ok(())
}

/// The URL is the one that `follow` has, and may lead elsewhere from here.
fn purge_follower(source: &Admin, url: &str, name: &Name, daily: bool) -> anyhow::Result<Outcome> {
    const STRANGER: &str = "from here that URL leads to another cluster";
    let follower = other_region("FOLLOWER", url, Duration::MAX)?;
    let created = |admin: &Admin| admin.info(name.as_str()).map(|it| it.listing.created);
    ensure!(may_be_follower(&follower, source) && created(&follower)? == created(source)?, STRANGER);
    let mut outcome = purge_with_keys(&follower, name, daily, Region::Follower)?;
    outcome.notes.extend(kept_stores(&follower));
    // Only a source names one, which even a tenant's token sees.
    ensure!(outcome.follower.is_none(), STRANGER);
    Ok(outcome)
}
