use pagefold_client::{At, Name};
use pagefold_format::Version;

use crate::options::{When, admin};
use crate::output::{self, Format};

const COMMITS_PER_REQUEST: usize = 1000;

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
    let (admin, name) = (admin()?, args.name.as_str());
    let oldest = admin.info(name)?.oldest.max(Version(1));
    let mut rows = Vec::new();
    let mut from = args.from.at();
    while rows.len() < args.limit {
        let commits = admin.log(name, from, COMMITS_PER_REQUEST.min(args.limit - rows.len()))?;
        rows.extend(commits.iter().map(output::commit));
        match commits.last() {
            Some(last) if last.version > oldest => from = At::Version(Version(last.version.0 - 1)),
            _ => break,
        }
    }
    args.format.rows(rows)
}
