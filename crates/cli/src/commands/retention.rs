use std::time::Duration;

use pagefold_client::Name;

use crate::options::admin;
use crate::output;

/// Show or set how long a database's past can be opened
///
/// What has left a shortened window may be collected at once, and a longer one does not bring it back.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// The new window, such as 30d or 10s
    #[arg(value_parser = humantime::parse_duration)]
    window: Option<Duration>,
}

pub fn run(Args { name, window }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let window = match window {
        Some(window) => admin.set_retention(name.as_str(), window).map(|()| window)?,
        None => admin.info(name.as_str())?.retention,
    };
    output::print(format!("{name} keeps {} of history.", output::duration(window)))
}
