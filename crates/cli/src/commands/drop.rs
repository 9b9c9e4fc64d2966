use pagefold_client::Name;

use crate::options::admin;
use crate::output;

/// Delete a database and its history, for good
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
}

pub fn run(Args { name }: Args) -> anyhow::Result<()> {
    admin()?.drop(name.as_str())?;
    output::print(format!("Dropped {name}."))
}
