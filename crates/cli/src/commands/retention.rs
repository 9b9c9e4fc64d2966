use std::time::Duration;

use crate::each::Each;
use crate::options::admin;
use crate::output;
use crate::pattern::Pattern;

/// Show or set how long a database's past can be opened
///
/// What has left a shortened window may be collected at once, and a longer one does not bring it back.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// The new window, such as 30d or 10s
    #[arg(value_parser = humantime::parse_duration)]
    window: Option<Duration>,
    #[command(flatten)]
    each: Each,
}

pub fn run(Args { pattern, window, each }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    each.run_on(&admin, &pattern, |name| {
        let window = match window {
            Some(window) => admin.set_retention(name, window).map(|()| window)?,
            None => admin.info(name)?.retention,
        };
        Ok(format!("keeps {} of history", output::duration(window)))
    })
}
