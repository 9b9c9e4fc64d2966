use std::collections::BTreeSet;

use anyhow::{Context, Result};
use pagefold_client::{Admin, Error, Retirement, StorageReport};
use pagefold_format::DatabaseId;

use crate::options::admin;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    /// The cell, as `pagefold status` numbers it
    cell: u16,
    /// The cell that takes its place
    #[arg(long, value_name = "N", required_unless_present = "cancel")]
    into: Option<u16>,
    /// Instead, let the cell take new data again
    #[arg(long, conflicts_with = "into")]
    cancel: bool,
}

pub fn run(Args { cell, into, .. }: Args) -> Result<()> {
    let admin = admin()?;
    let Some(into) = into else {
        admin.retire(Retirement::Reopen(cell))?;
        return output::print(format!("Cell {cell} takes new data again."));
    };
    let moving = output::spinner("moving");
    admin.retire(Retirement::Close { cell, into })?;
    // A database may be forked while the others are moved.
    let mut seen = BTreeSet::new();
    while move_out(&admin, cell, into, &mut seen)? {}
    admin.retire(Retirement::Copy { cell, into })?;
    drop(moving);
    output::print(format!(
        "Cell {into} has all that cell {cell} had. Give the etcd groups of cell {cell} to cell {into} in every configuration, and \
         restart the servers in turn. The pack store of cell {cell} can then be switched off."
    ))
}

/// Moves each database that uses a cell and has not been `seen`, and says whether there was any.
fn move_out(admin: &Admin, cell: u16, into: u16, seen: &mut BTreeSet<DatabaseId>) -> Result<bool> {
    let move_one = |name: &str| {
        // What a database in a third cell has left behind is copied with the rest.
        let uses = |it: StorageReport| {
            it.cell == cell || it.cell == into && it.cells.iter().any(|(at, _)| *at == cell)
        };
        if admin.storage(name)?.is_some_and(uses) {
            admin.move_to_cell(name, into).map(|_| true)
        } else {
            Ok(false)
        }
    };
    let mut has_moved = false;
    for listing in admin.list()?.into_iter().filter(|listing| seen.insert(listing.id)) {
        has_moved |= match move_one(listing.name.as_str()) {
            Err(Error::NotFound(_)) => false,
            Err(error @ Error::Damaged(_)) => {
                output::warn(&[format!("{} is copied as it is, and needs a repair: {error}", listing.name)]);
                true
            }
            moved => moved.with_context(|| {
                format!("cannot move {}; run this again once that is mended", listing.name)
            })?,
        };
    }
    Ok(has_moved)
}
