use crate::each::Each;
use crate::options::{admin, parse_time, parse_time_from};
use crate::pattern::Pattern;

/// Open times that are refused because a writer's clock disagreed with the server's
///
/// Run it only if you know that the server's clock was right from --from to --to. Otherwise at= gives wrong answers there. It
/// can't be undone, and is in the cluster's log. Mend the writer's clock first, or its next commit is disputed again.
#[derive(clap::Args)]
pub struct Args {
    /// The databases: a name, or a pattern such as 'tenants/*'
    pattern: Pattern,
    /// The first time, such as the one that the refusal names, or -2h
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = check_time)]
    from: String,
    /// The last time. It is in the future if the writer's clock was ahead.
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, value_parser = check_time)]
    to: String,
    #[command(flatten)]
    each: Each,
}

fn check_time(text: &str) -> anyhow::Result<String> {
    parse_time(text).map(|_| text.into())
}

pub fn run(Args { pattern, from, to, each }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    let now = admin.present()?.date;
    let (from, to) = (parse_time_from(&from, now)?, parse_time_from(&to, now)?);
    each.run_on(&admin, &pattern, |name| Ok(admin.trust_dates(name, from, to)?))
}
