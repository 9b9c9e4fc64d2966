//! `pagefold-audit`: runs clients and faults against a cluster, and checks every promise.

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pagefold_audit::fault::isolation::isolated;
use pagefold_audit::{client, report, round, stalls, watch};

/// Checks Pagefold's promises from outside, under load and faults
#[derive(Parser)]
enum Command {
    /// Runs a round from a seed, draws it, and checks its record
    Run(round::Options),
    /// Records against a running cluster while its faults come from elsewhere, and checks the record
    Watch(watch::Options),
    /// Measures how long each single fault stalls a database under `peak` load, and its bystanders
    Stalls(stalls::Options),
    /// Checks the record of an earlier round again
    Check {
        /// That round's output folder
        folder: PathBuf,
    },
    /// Runs a round inside the namespaces that `run` made for it
    #[command(hide = true)]
    Isolated(round::Options),
    /// Measures stalls inside the namespaces that `stalls` made for it
    #[command(hide = true)]
    IsolatedStalls(stalls::Options),
    /// Is one of a round's client processes
    #[command(hide = true)]
    Client { orders: String },
}

fn main() -> Result<ExitCode> {
    let kept = match Command::parse() {
        Command::Run(options) => run(&options)?,
        Command::Watch(options) => watch::run(&options).and_then(|()| report::judge(&options.setup.out))?,
        Command::Stalls(_) => {
            ensure!(again_isolated("isolated-stalls")?, "the measurement could not run; it needs root");
            true
        }
        Command::IsolatedStalls(options) => stalls::run(&options).map(|()| true)?,
        Command::Check { folder } => report::judge(&folder)?,
        Command::Isolated(options) => round::run(&options).map(|()| true)?,
        Command::Client { orders } => client::main(&orders).map(|()| true)?,
    };
    // An error gives 1, so a script can tell a broken promise from a check that could not run.
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::from(3) })
}

/// Runs this program with the same arguments but another command, in namespaces of its own.
fn again_isolated(command: &str) -> Result<bool> {
    let status = isolated(&env::current_exe()?).arg(command).args(env::args_os().skip(2)).status();
    Ok(status.context("cannot run unshare")?.success())
}

fn run(options: &round::Options) -> Result<bool> {
    if options.unprivileged {
        round::run(options)?;
    } else {
        ensure!(again_isolated("isolated")?, "the round could not run; without root, pass --unprivileged");
    }
    let kept = report::judge(&options.setup.out)?;
    if kept {
        std::fs::remove_dir_all(options.setup.out.join("cluster"))?;
    }
    Ok(kept)
}
