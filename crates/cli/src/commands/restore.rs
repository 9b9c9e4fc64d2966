use anyhow::ensure;
use pagefold_client::{At, Name};

use crate::options::{When, admin};
use crate::output;

/// Put a database back as it was, with a new commit
///
/// History is not rewritten: the commits since then can still be opened, and restored in their turn.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    #[command(flatten)]
    when: When,
}

pub fn run(Args { name, when }: Args) -> anyhow::Result<()> {
    ensure!(when.at() != At::Latest, "say what to go back to, with --at TIME or --version N");
    let restoring = output::spinner("restoring");
    let version = admin()?.restore(name.as_str(), when.at())?;
    drop(restoring);
    output::print(format!("Restored {name}, as version {version}."))
}
