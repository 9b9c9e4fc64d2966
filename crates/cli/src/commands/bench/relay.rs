use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use pagefold_bench::Relay;

use crate::commands::serve::resolve;
use crate::output::print;

/// Give connections to local servers a network's round trip, until stopped
///
/// Clients are sent on to the addresses that servers advertise, so those must be the relay's: start the
/// servers with `serve --advertise` or `cluster up --advertise-offset`.
#[derive(clap::Args)]
pub struct Args {
    /// How long an exchange takes, such as 1ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// Where to listen and where to pass connections on to, such as 127.0.0.1:8433=127.0.0.1:7433
    #[arg(required = true, value_name = "LISTEN=SERVER", value_parser = route)]
    routes: Vec<(SocketAddr, SocketAddr)>,
}

fn route(text: &str) -> anyhow::Result<(SocketAddr, SocketAddr)> {
    let (listen, server) = text.split_once('=').context("write two addresses with = between them")?;
    Ok((resolve(listen)?, resolve(server)?))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let relay = Relay::new(args.round_trip)?;
    let mut addresses = Vec::new();
    for (listen, server) in args.routes {
        let address = relay.forward(listen, server).with_context(|| format!("cannot listen on {listen}"))?;
        addresses.push(address.to_string());
    }
    eprintln!("An exchange through the relay takes {:.3?}.", relay.probe()?);
    print(format!("PAGEFOLD_URL=pagefold://{}", addresses.join(",")))?;
    loop {
        std::thread::park();
    }
}
