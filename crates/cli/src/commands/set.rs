use pagefold_client::{Name, Setting};

use crate::options::admin;
use crate::output;

/// Change one of a database's settings while it runs
///
/// `validation columns`, the default, lets transactions commit side by side though they change one row, as with
/// `n = n + 1`. Under `validation rows` they must have different rows, and under `validation pages` different pages.
///
/// With `ids exact`, the default, the ids that SQLite assigns rise in commit order and have no gaps. `ids loose` lets them have gaps
/// and commit out of order, so that no writer waits for another's id. `ids declared`
/// allows that only of the hidden rowids of a table with another PRIMARY KEY.
///
/// `pagefold info` shows the settings, and a fork starts with those of its parent.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// `validation` or `ids`
    setting: String,
    /// `columns`, `rows` or `pages` for validation, `exact`, `declared` or `loose` for ids
    value: String,
}

pub fn run(Args { name, setting, value }: Args) -> anyhow::Result<()> {
    let setting = Setting::parse(&setting, &value)?;
    admin()?.set(name.as_str(), setting)?;
    output::print(format!("{name} has {setting}."))
}
