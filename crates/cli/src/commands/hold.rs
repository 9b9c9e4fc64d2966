use pagefold_client::Name;
use pagefold_format::Timestamp;

use crate::options::{admin, parse_time};
use crate::output;

/// Keep a database's whole history until a date, or show until when it is kept
///
/// Until then nothing of it is collected, and it cannot be dropped. No token can shorten a hold.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    // A hold keeps history even from an admin's token, a gain that was not measured. A database has none by
    // default, since it keeps all its packs and can't be shortened. Set one where history must be kept until
    // a date. See journal/backup-only-adds.md.
    /// When the hold ends, such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
}

pub fn run(Args { name, until }: Args) -> anyhow::Result<()> {
    output::print(match admin()?.hold(name.as_str(), until)? {
        Some(until) => format!("{name} is held until {}.", output::time(until)),
        None => format!("{name} is not held."),
    })
}
