use std::io::{self, IsTerminal};

use anyhow::ensure;
use pagefold_client::Name;

use crate::options::{admin, agrees, parse_time, parse_time_from};
use crate::output;

const MICROSECONDS_IN_A_DAY: u64 = 86_400_000_000;
const DAYS_IN_A_YEAR: f64 = 365.25;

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
    /// When the hold ends, such as 2030-01-01T00:00:00Z, or +90d
    #[arg(long, value_name = "TIME", value_parser = |text: &str| parse_time(text).map(|_| text.to_owned()))]
    until: Option<String>,
    /// Do not ask before a hold of over a year
    #[arg(long, short)]
    yes: bool,
}

pub fn run(Args { name, until, yes }: Args) -> anyhow::Result<()> {
    let mut admin = admin()?;
    let now = until.as_ref().map(|_| admin.present()).transpose()?.map(|it| it.date).unwrap_or_default();
    let until = until.map(|text| parse_time_from(&text, now)).transpose()?;
    if let Some(until) = until.filter(|_| !yes && io::stdin().is_terminal()) {
        admin = admin.expecting(&name, admin.info(name.as_str())?.listing.id);
        let years = (until.0.saturating_sub(now.0) / MICROSECONDS_IN_A_DAY) as f64 / DAYS_IN_A_YEAR;
        let warning = format!(
            "This keeps {name} and all of its history for {years:.1} years, until {}. Nobody can shorten that.",
            output::time(until)
        );
        ensure!(years <= 1.0 || agrees(&warning, &name)?, "no hold was placed");
    }
    output::print(match admin.hold(name.as_str(), until)? {
        Some(until) => format!("{name} is held until {}.", output::time(until)),
        None => format!("{name} is not held."),
    })
}
