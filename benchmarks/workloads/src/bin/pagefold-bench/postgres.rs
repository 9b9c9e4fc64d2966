use std::path::PathBuf;

use pagefold_bench::Replicas;

use pagefold_terminal::daemon;
use pagefold_terminal::output::print;

/// Run the PostgreSQL of `--on postgres` until stopped, so that many runs find its buffers warm
#[derive(clap::Args)]
pub struct Args {
    /// Where the primary and its two standbys keep their data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The most clients that a run will have
    #[arg(long, default_value_t = 200)]
    clients: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let replicas = Replicas::start(&args.data, args.clients)?;
    daemon::run(async {
        let stop = daemon::stop_signal()?;
        print(format!("POSTGRES_URL={}", replicas.url))?;
        stop.await;
        Ok(())
    })
}
