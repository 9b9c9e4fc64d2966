//! The `pagefold` command. Each subcommand is one file in [`commands`].

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// One SQLite database, written by many machines at once.
#[derive(Parser)]
#[command(name = "pagefold", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("pagefold: {error:#}");
            ExitCode::FAILURE
        }
    }
}
