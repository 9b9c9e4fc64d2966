mod link;
mod writer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use pagefold_bench::{Job, SCENARIOS};
use pagefold_client::{Admin, Client, Settings};

use self::writer::{Target, Writer};
use pagefold_terminal::output::print;

/// Find an owner's own limit, with writers that send it the requests of `hot` and run no SQLite
///
/// They cost a tenth of what real clients do. Load the database at PAGEFOLD_URL first, with `bench hot --steps load`, and
/// check it afterwards with `--steps check`. They speak no TLS and show no token. The figures come as JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The size with which the database was loaded
    #[arg(long, default_value_t = 200.0)]
    mb: f64,
    /// How many writers, each with a connection of its own
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    writers: u32,
    /// How many threads they share
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// For how long commits are not yet counted
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    warmup: Duration,
    /// For how long they are
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// What some writers have done in the time that counts.
#[derive(Default)]
struct Tally {
    /// How long each commit's transaction took.
    times: Vec<Duration>,
    losses: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let hot = SCENARIOS.iter().find(|it| it.name == "hot").expect("it is the main scenario");
    let name = Job { mb: args.mb, ..Job::new(hot) }.database_name(0)?;
    let info = Admin::new(Client::new(Settings::from_env()?)?).info(&name)?;
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let target = Arc::new(runtime()?.block_on(Target::find(info.owner, info.listing.id, args.mb))?);
    let from = Instant::now() + args.warmup;
    let on_thread = |first: u32| {
        let own = (first..args.writers).step_by(args.threads as usize);
        let writers = own.map(|_| tokio::spawn(write(target.clone(), from, from + args.duration)));
        runtime()?.block_on(async { anyhow::Ok(futures::future::try_join_all(writers).await?) })
    };
    let mut total = Tally::default();
    std::thread::scope(|scope| {
        for thread in Vec::from_iter((0..args.threads).map(|first| scope.spawn(move || on_thread(first)))) {
            for tally in thread.join().ok().context("a writer has panicked")?? {
                let Tally { times, losses } = tally?;
                total.times.extend(times);
                total.losses += losses;
            }
        }
        anyhow::Ok(())
    })?;
    let Tally { mut times, losses } = total;
    ensure!(!times.is_empty(), "nothing was committed");
    times.sort_unstable();
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    print(serde_json::json!({
        "goodput": times.len() as f64 / args.duration.as_secs_f64(),
        "abort_rate": losses as f64 / (losses + times.len()) as f64,
        "write_mean_ms": ms(times.iter().sum()) / times.len() as f64,
        "write_p99_ms": ms(times[times.len() * 99 / 100]),
    }))
}

async fn write(target: Arc<Target>, from: Instant, until: Instant) -> anyhow::Result<Tally> {
    let (mut writer, mut tally) = (Writer::connect(target).await?, Tally::default());
    while let Some(began) = Some(Instant::now()).filter(|now| *now < until) {
        let has_committed = writer.transact().await?;
        if (from..until).contains(&Instant::now()) {
            tally.times.extend(has_committed.then(|| began.elapsed()));
            tally.losses += usize::from(!has_committed);
        }
    }
    Ok(tally)
}
