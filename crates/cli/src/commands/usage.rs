use anyhow::ensure;
use pagefold_client::usage::Usage;
use serde_json::{Value, json};

use crate::options::admin;
use crate::output::{self, Format};
use crate::pattern::Pattern;

/// Show each database's size, and the load that it has caused since its owner took over
///
/// `pagefold top` shows the load of this moment. Metrics keep it across changes of owner.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    #[arg(default_value = "*")]
    pattern: Pattern,
    /// Put those first that have the most of this
    #[arg(long, value_name = "FIGURE", default_value = "time")]
    by: Figure,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Figure {
    Time,
    Reads,
    Writes,
    Bytes,
    Size,
    Stored,
}

impl Figure {
    /// For rows of `usage` or of `top`.
    pub fn sort(self, rows: &mut [Value]) {
        let fields: &[&str] = match self {
            Self::Time => &["server_ms", "server_ms_per_s"],
            Self::Reads => &["reads", "reads_per_s"],
            Self::Writes => &["writes", "commits_per_s"],
            Self::Bytes => &["bytes_read", "bytes_written", "bytes_per_s"],
            Self::Size => &["size"],
            Self::Stored => &["stored"],
        };
        let figure = |row: &Value| fields.iter().filter_map(|field| row[field].as_f64()).sum::<f64>();
        rows.sort_by(|a, b| figure(b).total_cmp(&figure(a)));
    }
}

pub fn run(Args { pattern, by, format }: Args) -> anyhow::Result<()> {
    let (admin, asking) = (admin()?, output::spinner("asking the owners"));
    let names = pattern.require(&admin)?;
    let found = admin.usage_of(&names, pattern.prefix());
    drop(asking);
    let mut rows = Vec::from_iter(names.iter().filter_map(|name| found.get(name)).map(row));
    by.sort(&mut rows);
    format.rows(rows)?;
    let lacking =
        Vec::from_iter(names.iter().filter(|name| !found.contains_key(name)).map(|name| name.as_str()));
    ensure!(lacking.is_empty(), "no owner has answered for {}; `pagefold info` says why", lacking.join(", "));
    Ok(())
}

fn row((owner, Usage { activity, load }): &(String, Usage)) -> Value {
    json!({
        "database": activity.name,
        "reads": load.map(|it| it.reads),
        "writes": load.map(|it| it.writes),
        "bytes_read": load.map(|it| it.bytes_read),
        "bytes_written": load.map(|it| it.bytes_written),
        "server_ms": load.map(|it| output::milliseconds(it.work)),
        "size": activity.size,
        "stored": activity.stored_bytes,
        "since": load.map(|it| output::time(it.since)),
        "owner": owner,
    })
}
