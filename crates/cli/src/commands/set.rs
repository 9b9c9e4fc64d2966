use anyhow::{Context, ensure};
use pagefold_client::{IdChoice, Setting};

use crate::each::Each;
use crate::options::admin;
use crate::pattern::Pattern;

/// Change one of a database's settings while it runs
///
/// `validation columns`, the default, lets transactions commit side by side though they change one row, as with
/// `n = n + 1`. Under `validation rows` they must have different rows, and under `validation pages` different pages.
///
/// With `ids exact`, the default, the ids that SQLite assigns rise in commit order and have no gaps. `ids ordered`
/// lets them have gaps, so that transactions with a varying number of inserts run side by side. `ids loose` lets them commit
/// out of order too, so that no writer waits for another's id. `ids declared`
/// allows that only of the hidden rowids of a table with another PRIMARY KEY. `ids loose --exact orders,invoices` keeps
/// those tables' ids exact, also if they are renamed.
///
/// `secure_delete on` clears the bytes of whatever is deleted from then on, so that `pagefold gc --purge` can erase it.
///
/// `idle-lock 30s` ends any transaction that holds the exclusive lock and does nothing for so long. It gets a busy error.
///
/// `pagefold info` shows the settings, and a fork starts with those of its parent.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// `validation`, `ids`, `secure_delete` or `idle-lock`
    setting: String,
    /// `columns`, `rows` or `pages` for validation, `exact`, `ordered`, `declared` or `loose` for ids, `on` or `off` for secure_delete, a time or `off` for idle-lock
    value: String,
    // Gains loose ids for a database that needs a few tables numbered without gaps: a Django shop made 470 orders a second,
    // against 55 to 65 with exact ids. Off because a poller of any other table can then miss rows. Turn it on where inserts
    // queue, and list each table that is numbered for people or polled. See journal/ids-for-each-table.md.
    /// With `ids loose`: the tables that keep exact ids, such as those that are numbered for people
    #[arg(long, value_name = "TABLE,TABLE", value_delimiter = ',')]
    exact: Vec<String>,
    #[command(flatten)]
    each: Each,
}

pub fn run(Args { pattern, setting, value, exact, each }: Args) -> anyhow::Result<()> {
    if matches!(setting.as_str(), "idle-lock" | "idle_lock") && exact.is_empty() {
        let limit = (value != "off").then(|| humantime::parse_duration(&value)).transpose();
        let (limit, admin) = (limit.context("idle-lock takes a time, such as 30s, or off")?, admin()?);
        return each.run_on(&admin, &pattern, |name| {
            Ok(admin.set_idle_lock(name, limit).map(|()| format!("has idle-lock {value}"))?)
        });
    }
    let (setting, admin) = (Setting::parse(&setting, &value)?, admin()?);
    if let Setting::Ids(ids) = setting {
        let choice = IdChoice::new(ids, &exact)?;
        return each.run_on(&admin, &pattern, |name| {
            Ok(admin.set_ids(name, &choice).map(|()| format!("has ids {choice}"))?)
        });
    }
    ensure!(exact.is_empty(), "--exact goes only with `ids loose`");
    each.run_on(&admin, &pattern, |name| Ok(admin.set(name, setting).map(|()| format!("has {setting}"))?))
}
