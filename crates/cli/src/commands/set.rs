use pagefold_client::{Name, Setting};

use crate::options::admin;
use crate::output;

/// Change one of a database's settings while it runs
///
/// `validation rows`, the default, lets transactions that change different rows of one page commit side by side.
/// `validation pages` turns that off. `validation columns` also lets those that change one row, as with `n = n + 1`.
///
/// With `ids exact` the ids that SQLite assigns rise in commit order and have no gaps. `ids loose` lets them have gaps
/// and commit out of order, so that no writer waits for another's id. `ids declared`, the default for new databases,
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
