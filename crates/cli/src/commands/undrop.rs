use anyhow::{Context, Result, bail, ensure};
use pagefold_client::{Action, Admin, DroppedDatabase, Error, Listing, LogPart, Name, Outcome, Partial};
use pagefold_format::{DatabaseId, Timestamp};

use crate::options::admin;
use crate::output;

/// An application that creates what is missing may take the name again at once.
const REPLACEMENTS: usize = 5;
/// By how many microseconds two sound clocks may differ.
const SKEW: i64 = 5_000_000;
/// For how many microseconds before a drop the log is searched for what followed it.
const LOOK_BACK: u64 = 24 * 3600 * 1_000_000;

/// Bring back a dropped database, with its history
#[derive(clap::Args)]
pub struct Args {
    /// The name that it had
    name: Name,
    /// Which of that name, from `list --dropped` [default: the last to be dropped]
    #[arg(long)]
    id: Option<DatabaseId>,
    /// If another database has the name now, drop that one, which --id can bring back in turn
    #[arg(long)]
    replace: bool,
}

pub fn run(Args { name, id, replace }: Args) -> Result<()> {
    let admin = admin()?;
    let Partial { found, down } = admin.list_dropped()?;
    output::warn(
        &down.iter().map(|(group, why)| format!("group {group} was not searched: {why}")).collect::<Vec<_>>(),
    );
    let dropped = if id.is_some() { choose(&admin, found, &name, id)? } else { infer(&admin, found, &name)? };
    let mut replacements = if replace { REPLACEMENTS } else { 0 };
    while let Err(error) = admin.undrop(&dropped) {
        let other =
            admin.info(name.as_str()).ok().map(|it| it.listing.id).filter(|it| *it != dropped.listing.id);
        let Some(other) = other.filter(|_| matches!(error, Error::Invalid(_)) && replacements > 0) else {
            let again = format!("to try again, pass --id {}", dropped.listing.id);
            ensure!(!replace || matches!(error, Error::Invalid(_) | Error::Denied(_)), "{error}; {again}");
            return Err(error.into());
        };
        replacements -= 1;
        admin.expecting(&name, other).discard(name.as_str())?;
        output::print(format!("Dropped the other {name}, whose id is {other}."))?;
    }
    output::print(format!("Brought back {name}."))
}

/// The database that is meant if no id is given. This fails where a repeated command would mean another than it first did.
fn infer(admin: &Admin, mut all: Vec<DroppedDatabase>, name: &Name) -> Result<DroppedDatabase> {
    let live = admin.list_under(name.as_str())?.into_iter().find(|it| it.name == *name);
    if let Some(live) = &live {
        leave_out_former_copies(&mut all, live)?;
    }
    let last = choose(admin, all.clone(), name, None)?;
    unless_another_was_meant(admin, &all, &last)?;
    if let Some(live) = &live {
        unless_brought_back(admin, live, &last)?;
    }
    Ok(last)
}

/// Fails if the database that has the name got it by an `undrop`.
fn unless_brought_back(admin: &Admin, live: &Listing, last: &DroppedDatabase) -> Result<()> {
    let Listing { name, id, .. } = live;
    // That came after the last drop, but another server's clock may have dated it.
    let since = Timestamp(last.at.0.saturating_sub(LOOK_BACK));
    let is_its_undrop = |it: &Action| {
        it.verb == "undrop" && it.detail == format!("id {id}") && !matches!(it.outcome, Outcome::Refused(_))
    };
    ensure!(
        *id == last.listing.id || !actions_on(admin, name, since)?.iter().any(is_its_undrop),
        "{name} has been brought back already, so nothing was changed. To put the last dropped one of that name in its \
         place, pass --replace --id {}",
        last.listing.id
    );
    Ok(())
}

/// A follower keeps a copy that has made way for a newer one as if it were dropped, though nobody has dropped that database.
fn leave_out_former_copies(all: &mut Vec<DroppedDatabase>, live: &Listing) -> Result<()> {
    let name = &live.name;
    all.retain(|it| it.listing.name == *name);
    let count = all.len();
    all.retain(|it| it.listing.created != live.created || it.listing.id == live.id);
    ensure!(
        count == 0 || !all.is_empty(),
        "{name} is not dropped; to put an earlier copy of it in its place, choose one with --id, from `pagefold list --dropped`"
    );
    Ok(())
}

/// What the cluster's log has of a name since a time, oldest first.
pub fn actions_on(admin: &Admin, name: &Name, since: Timestamp) -> Result<Vec<Action>> {
    let actions = admin.action_log(since)?.into_iter().flat_map(|part| match part {
        LogPart::Recent(actions) => actions,
        LogPart::Archived(batch) | LogPart::Recovered(batch) => batch.actions,
        LogPart::Damaged(_) => Vec::new(),
    });
    let mut actions = Vec::from_iter(actions.filter(|it| it.database == *name && it.time >= since));
    actions.sort_by_key(|it| (it.time, it.outcome != Outcome::Requested));
    Ok(actions)
}

/// Fails if the last drop may have been made only to free the name for an `undrop` that has yet to succeed.
fn unless_another_was_meant(admin: &Admin, all: &[DroppedDatabase], last: &DroppedDatabase) -> Result<()> {
    let Listing { name, id, .. } = &last.listing;
    let mut others = all.iter().filter(|it| it.listing.name == *name && it.listing.id != *id);
    let Some(since) = others.clone().map(|it| it.at).min() else { return Ok(()) };
    let tried = actions_on(admin, name, since)?.into_iter().rfind(|it| it.verb == "undrop");
    let Some(tried) = tried.filter(|it| it.outcome != Outcome::Done) else { return Ok(()) };
    match others.find(|it| tried.detail == format!("id {}", it.listing.id)) {
        Some(meant) => bail!(
            "an earlier `undrop` was for the {name} with id {}, but the last to be dropped has id {id}; choose one with --id",
            meant.listing.id
        ),
        None => Ok(()),
    }
}

/// The dropped database with this name and id, or else the only one of that name. What is destroyed is never
/// chosen among several.
pub fn find_dropped(admin: &Admin, name: &Name, id: Option<DatabaseId>) -> Result<DroppedDatabase> {
    let all = admin.list_dropped()?.whole()?;
    let is_plain = id.is_some() || all.iter().filter(|it| it.listing.name == *name).count() <= 1;
    ensure!(
        is_plain,
        "several dropped databases are named {name}; choose one with --id, from `pagefold list --dropped`"
    );
    choose(admin, all, name, id)
}

/// The dropped database with this name and id, or else the last of that name to be dropped.
fn choose(
    admin: &Admin,
    mut all: Vec<DroppedDatabase>,
    name: &Name,
    id: Option<DatabaseId>,
) -> Result<DroppedDatabase> {
    all.retain(|it| it.listing.name == *name && id.is_none_or(|id| id == it.listing.id));
    let last = all.iter().max_by_key(|it| it.at).with_context(|| {
        format!("no such {name} can be brought back; `pagefold list --dropped` shows those that can")
    })?;
    if all.len() == 1 {
        return Ok(last.clone());
    }
    let orders: Option<Vec<_>> = all.iter().map(|it| admin.order_of(it)).collect::<Result<_, _>>()?;
    // Only a drop that an earlier release or a recovery made is judged by its date. Those of one name only rise.
    if let Some((_, last)) = orders.into_iter().flatten().zip(&all).max_by_key(|(order, it)| (*order, it.at))
    {
        return Ok(last.clone());
    }
    ensure!(
        has_come(admin, last.at),
        "a drop of {name} is dated in the future, so it is not clear which was the last; choose one with --id, \
         from `pagefold list --dropped`"
    );
    Ok(last.clone())
}

/// Whether a date has come, by this machine's clock or else by the cluster's.
fn has_come(admin: &Admin, date: Timestamp) -> bool {
    let is_by = |now: i64| i128::from(date.0) <= i128::from(now) + i128::from(SKEW);
    is_by(jiff::Timestamp::now().as_microsecond()) || admin.date().is_ok_and(|now| is_by(now.0 as i64))
}
