use pagefold_client::{Admin, Name};
use pagefold_cluster::survey;

use crate::options::admin;
use crate::output;

/// Hand a database to another server
///
/// That server first copies the database's packs and catches up with its log. Applications then pause for a few
/// hundredths of a second, and their open transactions carry on.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// The server's host:port, as `pagefold status` lists it, or its node's name, such as server1
    server: String,
}

pub fn run(Args { name, server }: Args) -> anyhow::Result<()> {
    let admin = admin()?;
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
