use anyhow::{Context, Result};
use pagefold_client::{Admin, DroppedDatabase, Error, Listing, Name, Partial};
use pagefold_format::DatabaseId;

use crate::options::admin;
use crate::output;

/// An application that creates what is missing may take the name again at once.
const REPLACEMENTS: usize = 5;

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
    let dropped = choose(found, &name, id)?;
    let mut replacements = if replace { REPLACEMENTS } else { 0 };
    while let Err(error) = admin.undrop(&dropped) {
        let is_taken = admin.info(name.as_str()).is_ok_and(|info| info.listing.id != dropped.id);
        if !(matches!(error, Error::Invalid(_)) && is_taken && replacements > 0) {
            return Err(error.into());
        }
        replacements -= 1;
        let other = admin.discard(name.as_str())?;
        output::print(format!("Dropped the other {name}, whose id is {other}."))?;
    }
    output::print(format!("Brought back {name}."))
}

/// The dropped database with this name and id, or else the last of that name to be dropped.
pub fn find_dropped(admin: &Admin, name: &Name, id: Option<DatabaseId>) -> Result<Listing> {
    choose(admin.list_dropped()?.whole()?, name, id)
}

fn choose(mut all: Vec<DroppedDatabase>, name: &Name, id: Option<DatabaseId>) -> Result<Listing> {
    all.retain(|it| it.listing.name == *name && id.is_none_or(|id| id == it.listing.id));
    let last = all.into_iter().max_by_key(|it| it.at).map(|it| it.listing);
    last.with_context(|| {
        format!("no such {name} can be brought back; `pagefold list --dropped` shows those that can")
    })
}
