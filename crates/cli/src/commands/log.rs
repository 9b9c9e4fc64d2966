use pagefold_client::Name;

use crate::options::{When, admin};
use crate::output::{self, Format};

/// List a database's commits, newest first
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// How many commits at most
    #[arg(long, short = 'n', default_value_t = 1000)]
    limit: usize,
    #[command(flatten)]
    from: When,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let commits = admin()?.log(args.name.as_str(), args.from.at(), args.limit)?;
    args.format.rows(commits.iter().map(output::commit).collect())
}
