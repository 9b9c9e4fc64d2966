use anyhow::{Context, Result, ensure};
use pagefold_client::{Admin, DroppedDatabase, Error, Listing, Name, Partial};
use pagefold_format::{DatabaseId, Timestamp};

use crate::options::admin;
use crate::output;

/// An application that creates what is missing may take the name again at once.
const REPLACEMENTS: usize = 5;
/// By how many microseconds two sound clocks may differ.
const SKEW: i64 = 5_000_000;

/// Bring back a dropped database, with its history
#[derive(clap::Args)]
pub struct Args {
    /// The name that it had
    name: Name,
    /// Which of that name, from `list --dropped` [default: the last to be dropped]
    #[arg(long)]
    id: Option<DatabaseId>,
    /// If another database has the name now, drop that one, which can be undone too
    #[arg(long)]
    replace: bool,
}

pub fn run(Args { name, id, replace }: Args) -> Result<()> {
    let admin = admin()?;
    let Partial { found, down } = admin.list_dropped()?;
    output::warn(
        &down.iter().map(|(group, why)| format!("group {group} was not searched: {why}")).collect::<Vec<_>>(),
    );
    let dropped = choose(&admin, found, &name, id)?;
    let mut replacements = if replace { REPLACEMENTS } else { 0 };
    while let Err(error) = admin.undrop(&dropped) {
        let is_taken = admin.info(name.as_str()).is_ok_and(|info| info.listing.id != dropped.listing.id);
        if !(matches!(error, Error::Invalid(_)) && is_taken && replacements > 0) {
            return Err(error.into());
        }
        replacements -= 1;
        let other = admin.discard(name.as_str())?;
        output::print(format!("Dropped the other {name}, whose id is {other}."))?;
    }
    output::print(format!("Brought back {name}."))
}

/// The dropped database with this name and id, or else the only one of that name. What is destroyed is never
/// chosen among several.
pub fn find_dropped(admin: &Admin, name: &Name, id: Option<DatabaseId>) -> Result<Listing> {
    let all = admin.list_dropped()?.whole()?;
    let is_plain = id.is_some() || all.iter().filter(|it| it.listing.name == *name).count() <= 1;
    ensure!(
        is_plain,
        "several dropped databases are named {name}; choose one with --id, from `pagefold list --dropped`"
    );
    Ok(choose(admin, all, name, id)?.listing)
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
    // Only a drop that an earlier release or a recovery made is judged by its date.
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
