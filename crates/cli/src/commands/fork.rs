use pagefold_client::Name;

use crate::options::{When, admin};
use crate::output;

/// Make a new database from one version of another, without copying it
///
/// The two share their packs and their past, and go their own ways from there. Either can be dropped. A token reads the
/// versions from before the fork only if its scope covers the database that made them.
#[derive(clap::Args)]
pub struct Args {
    /// The database to start from
    name: Name,
    /// The new database
    new: Name,
    #[command(flatten)]
    when: When,
}

pub fn run(Args { name, new, when }: Args) -> anyhow::Result<()> {
    admin()?.fork(name.as_str(), new.as_str(), when.at())?;
    output::print(format!("Forked {name} as {new}."))
}
