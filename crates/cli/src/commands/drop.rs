use std::io::IsTerminal;

use anyhow::{Context, Result, bail, ensure};
use pagefold_client::{Action, Admin, Error, Name, Outcome};
use pagefold_format::DatabaseId;
use pagefold_recovery::region::visible_ties;

use super::undrop::{actions_on, find_dropped};
use crate::options::{admin, agrees};
use crate::{output, working_copy};

/// Drop a database. `undrop` brings it back, for as long as its retention window
///
/// Its name is free at once.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    // Frees the database's room without waiting for its window. That was not measured. Off because only a
    // backup can then bring it back. Turn it on when the data must go now. No journal entry discusses this
    // default.
    /// Delete it and its history for good. If no database has the name, this means the dropped one. Of several, choose with --id.
    /// Without --id, it fails if it leaves a dropped database of that name, and says which
    #[arg(long)]
    forever: bool,
    /// Delete the dropped database with this id, from `list --dropped`
    #[arg(long, requires = "forever")]
    id: Option<DatabaseId>,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub fn run(Args { name, forever, id, yes }: Args) -> Result<()> {
    let mut admin = admin()?;
    if !forever {
        admin.discard(name.as_str())?;
        return output::print(format!("Dropped {name}. `pagefold undrop {name}` brings it back."));
    }
    if !yes {
        // The answer may take long, and is for the database that had the name when it was asked for.
        let listed = admin.list_under(name.as_str())?.into_iter().find(|it| it.name == name);
        admin = admin.expecting(&name, listed.map(|it| it.id).unwrap_or_default());
        confirm(&admin, &name)?;
    }
    let was_lost = match id {
        Some(_) => admin.purge(find_dropped(&admin, &name, id)?.listing.id).map(|()| false)?,
        None => delete(&admin, &name)?,
    };
    let unknown = || format!("one database named {name} is deleted, but others of that name may be left");
    if id.is_none() {
        working_copy::delete_all_of(&admin, &name).with_context(|| format!("{name} itself is deleted"))?;
    }
    let left = dropped_ids(&admin, &name).with_context(unknown)?;
    // In this order, one that expires or is brought back meanwhile is not missed.
    if admin.clear(name.as_str()).with_context(unknown)? || was_lost {
        output::print(format!(
            "The pack store still has data of {name} from before a loss of the commit store. `pagefold recover --release` \
             deletes that."
        ))?;
    }
    if admin.exists(name.as_str()).with_context(unknown)? {
        output::print(format!("Another database has the name {name} now, and was not dropped."))?;
    }
    let ties = visible_ties(&admin);
    if let Some(source) = ties.followed() {
        output::print(format!(
            "It is copied afresh until it has been deleted in the source at {} too.",
            source.url
        ))?;
    } else if let Some(follower) = ties.follower {
        output::print(format!(
            "The follower at {} keeps its copy unless this is run there too.",
            follower.url
        ))?;
    }
    if left.is_empty() {
        return output::print(format!(
            "Dropped {name} for good. Any forks and backups of it keep their copies. Its last commits can also stay in \
             the commit store's files until they are overwritten, and for a week in a store that an etcd member has \
             replaced. No command brings it back from those."
        ));
    }
    let rest = format!(
        "one database named {name} is deleted, but `undrop` can still bring back another of that name. To delete what is \
         left, run `pagefold drop {name} --forever --id ID` for {}",
        left.join(", ")
    );
    // Whoever gives an id means that one alone.
    ensure!(id.is_some(), rest);
    output::print(format!("Done: {rest}."))
}

/// Those of a name that can be brought back. They are never deleted unasked: the one that had the name may have been an empty
/// one that a late request made, and the operator may be clearing the way for the real one.
fn dropped_ids(admin: &Admin, name: &Name) -> Result<Vec<String>> {
    let all = admin.list_dropped()?.whole()?;
    Ok(all.iter().filter(|it| it.listing.name == *name).map(|it| it.listing.id.to_string()).collect())
}

/// Says whether the database was a lost one.
fn delete(admin: &Admin, name: &Name) -> Result<bool> {
    match admin.drop(name.as_str()) {
        Err(missing @ Error::NotFound(_)) => {
            // A group that is down may have it, which is another error than that none has.
            if dropped_ids(admin, name)?.is_empty() {
                let had_lost_copy = admin.clear(name.as_str())? && visible_ties(admin).followed().is_some();
                return if had_lost_copy { Ok(true) } else { Err(missing.into()) };
            }
            // This may be the repeat of a command that has done its work, and whose answer was lost.
            let dropped = find_dropped(admin, name, None)?;
            let is_erasure_of_holder = |it: &Action| {
                let is_for_good = it.detail.starts_with("at version") && it.detail.ends_with("for good");
                it.verb == "drop"
                    && !matches!(it.outcome, Outcome::Refused(_))
                    && (is_for_good || it.detail.ends_with("lost"))
            };
            ensure!(
                !actions_on(admin, name, dropped.at)?.iter().any(is_erasure_of_holder),
                "the last database named {name} is deleted already, and `undrop` can bring back an earlier one. To delete that \
                 too, pass --id {}",
                dropped.listing.id
            );
            admin.purge(dropped.listing.id)?;
            Ok(false)
        }
        Err(damage @ Error::Damaged(_)) => match admin.forget_lost(name.as_str()) {
            Err(why) => bail!("{damage}. It was not dropped: {why}"),
            Ok(()) => Ok(true),
        },
        outcome => Ok(outcome.map(|()| false)?),
    }
}

fn confirm(admin: &Admin, name: &Name) -> Result<()> {
    ensure!(std::io::stdin().is_terminal(), "without a terminal to ask on, --forever needs --yes");
    let place = admin.pack_stores().map(|stores| format!(" from {stores}")).unwrap_or_default();
    let warning = format!("This deletes {name} and all of its history{place}, and cannot be undone.");
    ensure!(agrees(&warning, name)?, "nothing was dropped");
    Ok(())
}
