//! `pagefold-audit`: runs clients and faults against a cluster, and checks every promise.

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pagefold_audit::fault::isolation::isolated;
use pagefold_audit::report::{self, Judgement};
use pagefold_audit::{client, round, stalls, watch};

/// Checks Pagefold's promises from outside, under load and faults
#[derive(Parser)]
#[command(args_override_self = true)]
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
    let judgement = match Command::parse() {
        Command::Run(options) => run(&options)?,
        Command::Watch(options) => watch::run(&options).and_then(|()| report::judge(&options.setup.out))?,
        Command::Stalls(_) => {
            ensure!(again_isolated("isolated-stalls")?, "the measurement could not run; it needs root");
            Judgement::Kept
        }
        Command::IsolatedStalls(options) => stalls::run(&options).map(|()| Judgement::Kept)?,
        Command::Check { folder } => report::judge(&folder)?,
        Command::Isolated(options) => round::run(&options).map(|()| Judgement::Kept)?,
        Command::Client { orders } => client::main(&orders).map(|()| Judgement::Kept)?,
    };
    // An error gives 1, so a script can tell a broken promise from a check that could not run.
    Ok(match judgement {
        Judgement::Kept => ExitCode::SUCCESS,
        Judgement::Violated => ExitCode::from(3),
        Judgement::Untested => ExitCode::from(4),
    })
}

/// Runs this program with the same arguments but another command, in namespaces of its own.
fn again_isolated(command: &str) -> Result<bool> {
    let status = isolated(&env::current_exe()?).arg(command).args(env::args_os().skip(2)).status();
    Ok(status.context("cannot run unshare")?.success())
}

fn run(options: &round::Options) -> Result<Judgement> {
    if options.unprivileged {
        round::run(options)?;
    } else {
        ensure!(again_isolated("isolated")?, "the round could not run; without root, pass --unprivileged");
    }
    let judgement = report::judge(&options.setup.out)?;
    if judgement == Judgement::Kept {
        let data = ["cluster", "follower/cluster"].map(|name| options.setup.out.join(name));
        data.iter().filter(|folder| folder.exists()).try_for_each(std::fs::remove_dir_all)?;
    }
    Ok(judgement)
}
