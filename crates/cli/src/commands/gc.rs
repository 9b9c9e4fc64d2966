use pagefold_client::Name;

use crate::options::admin;
use crate::output;

/// Fold and collect now, and wait for it
///
/// Both also run by themselves. What an open snapshot or a fork needs is kept, and so is expired history
/// that is too little to be worth rewriting the database for.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
}

pub fn run(Args { name }: Args) -> anyhow::Result<()> {
    let (admin, collecting) = (admin()?, output::spinner("collecting"));
    admin.collect(name.as_str())?;
    let info = admin.info(name.as_str())?;
    drop(collecting);
    let (size, stored) = (output::size(info.head.shape.file_size()), output::size(info.stored_bytes));
    output::print(format!("{name} is {size}, and takes {stored} with its history."))
}
