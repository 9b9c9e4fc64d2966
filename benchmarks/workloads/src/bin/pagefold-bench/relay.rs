use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use pagefold_bench::Relay;

use pagefold_terminal::output::print;
use pagefold_terminal::resolve;

/// Give connections to local servers a network's round trip, until stopped
///
/// Clients are sent on to the addresses that servers advertise, so those must be the relay's: start the
/// servers with `serve --advertise` or `cluster up --advertise-offset`.
#[derive(clap::Args)]
pub struct Args {
    /// How long an exchange takes, such as 1ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// Take the connections that the firewall redirects to this address, whoever they are for, as scripts/far does
    #[arg(long, value_name = "ADDRESS", conflicts_with = "routes")]
    intercept: Option<SocketAddr>,
    /// Where to listen and where to pass connections on to, such as 127.0.0.1:8433=127.0.0.1:7433
    #[arg(required_unless_present = "intercept", value_name = "LISTEN=SERVER", value_parser = route)]
    routes: Vec<(SocketAddr, SocketAddr)>,
}

fn route(text: &str) -> anyhow::Result<(SocketAddr, SocketAddr)> {
    let (listen, server) = text.split_once('=').context("write two addresses with = between them")?;
    Ok((resolve(listen)?, resolve(server)?))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cannot_listen = |address| format!("cannot listen on {address}");
    let (relay, ready) = match args.intercept {
        Some(listen) => {
            let relay = Relay::for_every_link(args.round_trip)?;
            let address = relay.intercept(listen).with_context(|| cannot_listen(listen))?;
            (relay, format!("Intercepting on {address}."))
        }
        None => {
            let relay = Relay::new(args.round_trip)?;
            let mut addresses = Vec::new();
            for (listen, server) in args.routes {
                addresses
                    .push(relay.forward(listen, server).with_context(|| cannot_listen(listen))?.to_string());
            }
            (relay, format!("PAGEFOLD_URL=pagefold://{}", addresses.join(",")))
        }
    };
    eprintln!("An exchange through the relay takes {:.3?}.", relay.probe()?);
    print(ready)?;
    loop {
        std::thread::park();
    }
}
