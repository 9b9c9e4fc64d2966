use pagefold_client::{LogEntry, Name};

use crate::options::{When, admin};
use crate::output;

/// Read one version back from the pack store, and check it against the checksum of its commit
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    #[command(flatten)]
    when: When,
}

pub fn run(Args { name, when }: Args) -> anyhow::Result<()> {
    let verifying = output::spinner("verifying");
    let LogEntry { version, shape, checksum, .. } = admin()?.verify(name.as_str(), when.at())?;
    drop(verifying);
    let size = output::size(shape.file_size());
    output::print(format!("Version {version} of {name} is intact: {size}, checksum {checksum}."))
}
