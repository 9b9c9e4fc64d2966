use pagefold_client::{Admin, Name};
use pagefold_cluster::survey;

use crate::options::admin;
use crate::output;

/// Hand a database to another server, or move its history to another cell
///
/// That server first copies the database's packs and catches up with its log. Applications then pause for a few
/// hundredths of a second, and their open transactions carry on. The database stays there unless that server runs out of
/// processor time, and returns there after a failover.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// The server's host:port, as `pagefold status` lists it, or its node's name, such as server1
    #[arg(required_unless_present_any = ["auto", "cell"])]
    server: Option<String>,
    /// Instead, let the cluster choose the database's server again
    #[arg(long, conflicts_with = "server")]
    auto: bool,
    /// Instead, move its packs and checkpoints to this cell, and put new ones there
    #[arg(long, value_name = "N", conflicts_with_all = ["server", "auto"])]
    cell: Option<u16>,
}

pub fn run(Args { name, server, cell, .. }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
    if let Some(cell) = cell {
        let moving = output::spinner("moving");
        admin.move_to_cell(name.as_str(), cell)?;
        drop(moving);
        return output::print(format!("{name} has its history in cell {cell}."));
    }
    let Some(server) = server else {
        admin.unassign(name.as_str())?;
        return output::print(format!("{name} goes wherever it fits."));
    };
    let address = match server.rsplit('/').next().filter(|address| address.contains(':')) {
        Some(address) => address.into(),
        None => address_of(&admin, &server)?.unwrap_or(server),
    };
    admin.move_to(name.as_str(), &address)?;
    output::print(format!("{name} is on {address}."))
}

/// Only a supervisor knows the nodes' names.
fn address_of(admin: &Admin, node: &str) -> anyhow::Result<Option<String>> {
    let Some(supervisor) = admin.status()?.supervisor else { return Ok(None) };
    let nodes =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(survey(&supervisor))?;
    Ok(nodes.into_iter().find(|it| it.name == node).map(|it| it.address))
}
