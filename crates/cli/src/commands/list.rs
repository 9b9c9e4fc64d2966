use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};

/// List the databases
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let listings = admin()?.list()?.into_iter();
    let row = |db: pagefold_client::Listing| json!({"name": db.name, "created": output::time(db.created), "group": db.group});
    args.format.rows(listings.map(row).collect())
}
