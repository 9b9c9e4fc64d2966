//! `schedule` decides which database to ask, `fleet` runs the threads that do so, and `tail` turns one answer into `lines`.

mod cursor;
mod drops;
mod fleet;
mod lines;
mod outlet;
mod schedule;
mod tail;

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use pagefold_client::feed::Start;
use pagefold_client::{Admin, At, Listing};
use pagefold_format::{Label, Timestamp, Version};
use pagefold_inspect::Selection;

use self::cursor::{Cursor, Place};
use self::drops::Drops;
use self::outlet::Outlet;
use self::tail::Feed;
use crate::options::{admin, check_moment, parse_moment_by};
use crate::pattern::Pattern;
use crate::{output, present};

/// Print the rows that each commit has changed, in many databases
///
/// Each database's commits come in order, and none is left out. It starts after the cursor, or else after --from, or else
/// now. Databases that are created later are followed from their beginning.
///
/// If commits have expired unread, or a recovery has taken back some that were printed, it says so and fails, unless
/// --snapshot lets it start that database afresh.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// Start after this time or version. 0 is the beginning
    #[arg(long, value_name = "WHEN", value_parser = check_moment, allow_hyphen_values = true)]
    from: Option<String>,
    /// Wait for more commits, until it is stopped
    #[arg(long, short)]
    follow: bool,
    /// Keep the place in this file, and go on from there. After a crash, the last lines may come again
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Begin with all of each database's rows, and print them again if its history can't be followed
    #[arg(long, conflicts_with_all = ["from", "subject"])]
    snapshot: bool,
    /// Only this table. It can be given several times
    #[arg(long)]
    table: Vec<String>,
    /// Only the commits that were made with a token for this subject
    #[arg(long, value_name = "WHO", value_parser = |text: &str| Label::try_from(text.to_owned()))]
    subject: Option<Label>,
    /// Print a line of JSON for each commit, with every value whole
    #[arg(long)]
    json: bool,
}

pub fn run(
    Args { pattern, from, follow, cursor: path, snapshot, table, subject, json }: Args,
) -> anyhow::Result<()> {
    let began = Instant::now();
    let admin = admin()?;
    let cursor = match &path {
        Some(path) => {
            Cursor::open(path).with_context(|| format!("cannot use {} as the cursor", path.display()))?
        }
        None => Cursor::default(),
    };
    let ask = || Ok((admin.present()?.date, began.elapsed(), pattern.list(&admin)?));
    let (date, waited, listings) = fleet::ask_first(follow, ask)?;
    let now = Timestamp(date.0.saturating_sub(waited.as_micros() as u64));
    let all = |place| vec![place; listings.len()];
    let moment = from.as_deref().map_or(Ok(At::Latest), |text| parse_moment_by(text, || Ok(now)))?;
    let (starts, since) = match moment {
        _ if !cursor.is_new() => (all(Place::At(Start::Beginning)), None),
        _ if snapshot => (all(Place::Snapshot), None),
        At::Latest => (from_now(&admin, &listings, now), None),
        At::Time(time) if !present::may_have_come(time, date) => {
            bail!("{} is in the future; the cluster's date is {}", output::time(time), output::time(date))
        }
        At::Time(time) => (all(Place::At(Start::Moment(moment))), Some(time)),
        At::Version(version) => {
            (all(Place::At(Start::Moment(moment))), (version == Version(0)).then_some(Timestamp(0)))
        }
    };
    let ask = |since| fleet::ask_first(follow, || Drops::since(&admin, &pattern, &listings, since));
    let drops = since.map(ask).transpose()?;
    let selection = if table.is_empty() { Selection::Application } else { Selection::Named(table) };
    let (cursor, out, (commits, has_checked_tables)) =
        (Mutex::new(cursor), Outlet::open(), Default::default());
    let feed =
        Feed { admin, pattern, selection, subject, json, snapshot, cursor, out, commits, has_checked_tables };
    // The cursor stays new until these are out, so a crash loses none.
    for (name, drop) in drops.iter().flat_map(|it| &it.last) {
        feed.print_dropped(name, drop.clone())?;
    }
    let dropped = drops.as_ref().map_or(0, |it| it.last.len());
    if dropped > 0 {
        output::complain(
            "a dropped database's commits are shown only once `pagefold undrop` has brought it back",
        );
    }
    let mut cursor = feed.cursor();
    for (listing, start) in listings.iter().zip(starts) {
        if cursor.place(&listing.name).is_none() {
            let start = drops.as_ref().and_then(|it| it.place_if_back(listing)).unwrap_or(start);
            cursor.set(&listing.name, Some(start), Some(listing.id));
        }
    }
    let names = Vec::from_iter(cursor.names().filter(|name| feed.pattern.matches(name)).cloned());
    ensure!(follow || !names.is_empty() || dropped > 0, feed.pattern.no_match());
    cursor.save()?;
    drop(cursor);
    if !follow && !snapshot && from.is_none() && path.is_none() {
        output::complain(
            "it starts now, so there is nothing to show; pass --follow, or --from -1h for the last hour",
        );
    }
    fleet::run(feed, names, follow, now)
}

/// A server whose clock is behind would date its next commits before `now`, so each database starts no later than its head.
fn from_now(admin: &Admin, listings: &[Listing], now: Timestamp) -> Vec<Place> {
    let heads = listings.iter().zip(present::heads(admin, listings));
    let earlier = heads.map(|(listing, head)| head.filter(|head| head.time.max(listing.created) <= now));
    earlier.map(|head| Place::At(head.map_or(Start::Moment(At::Time(now)), Start::After))).collect()
}
