use clap::builder::PossibleValuesParser;
use pagefold_bench::Engine;
use pagefold_bench::cold::{Bench, CASES};

use super::Place;
use pagefold_terminal::output::Format;

/// Count the round trips and bytes of single queries, each from a new process
///
/// It loads about 150 MB. journal/prefetch.md describes the cases.
#[derive(clap::Args)]
#[group(id = "cold")]
pub struct Args {
    /// Which cases [default: all]
    #[arg(value_name = "CASE", value_parser = PossibleValuesParser::new(CASES.iter().map(|case| case.name)))]
    cases: Vec<String>,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Where")]
    place: Place,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let site = args.place.prepare(1)?;
    let uri = match &site.engine {
        Engine::Files(folder) => folder.join("cold.db").display().to_string(),
        Engine::Pagefold => "file:cold?vfs=pagefold".into(),
        Engine::Postgres(_) => anyhow::bail!("cold reads are measured only through SQLite"),
    };
    let worker = || {
        let mut command = site.worker()?;
        command.arg("--cold");
        Ok(command)
    };
    let bench = Bench { worker: &worker, uri };
    bench.load()?;
    let chosen =
        CASES.iter().filter(|case| args.cases.is_empty() || args.cases.iter().any(|name| name == case.name));
    let costs = chosen.map(|case| Ok(serde_json::to_value(bench.measure(case)?)?));
    args.format.rows(costs.collect::<anyhow::Result<_>>()?)
}
