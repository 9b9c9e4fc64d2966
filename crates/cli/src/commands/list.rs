use anyhow::ensure;
use pagefold_client::{DroppedDatabase, Partial};
use serde_json::json;

use crate::options::admin;
use crate::output::{self, Format};
use crate::pattern::Pattern;

/// List the databases
#[derive(clap::Args)]
pub struct Args {
    /// Only those that match, such as 'tenants/*'
    pattern: Option<Pattern>,
    /// List those that are dropped and can be brought back
    #[arg(long)]
    dropped: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.dropped {
        let row = |DroppedDatabase { listing, at, until }| {
            let [created, at, until] = [listing.created, at, until].map(output::time);
            json!({"name": listing.name, "id": listing.id.to_string(), "created": created, "dropped": at, "until": until})
        };
        let matches = |it: &DroppedDatabase| {
            args.pattern.as_ref().is_none_or(|pattern| pattern.matches(&it.listing.name))
        };
        let Partial { found, down } = admin()?.list_dropped()?;
        args.format.rows(found.into_iter().filter(matches).map(row).collect())?;
        let down: Vec<_> = down.iter().map(|(group, why)| format!("group {group}: {why}")).collect();
        ensure!(down.is_empty(), "not every group is listed:\n  {}", output::lines(&down));
        return Ok(());
    }
    let admin = admin()?;
    let listings = args.pattern.map_or_else(|| admin.list(), |pattern| pattern.list(&admin))?.into_iter();
    let row = |db: pagefold_client::Listing| json!({"name": db.name, "id": db.id.to_string(), "created": output::time(db.created), "group": db.group});
    args.format.rows(listings.map(row).collect())
}
