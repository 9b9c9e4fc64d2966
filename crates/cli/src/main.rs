//! The `pagefold` command. Each subcommand is one file in [`commands`].

mod commands;
mod computed;
mod each;
mod help;
mod huge_pages;
mod inherited;
#[allow(unsafe_code)]
mod library;
mod options;
mod output;
mod pattern;
mod preload;
mod present;
mod read_only;
mod scrub;
mod security;
mod soundness;
mod source;
mod survey;
mod thrift;
mod working_copy;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use pagefold_terminal::daemon;

/// One SQLite database, written by many machines at once.
///
/// Commands find the cluster through PAGEFOLD_URL (by default pagefold://127.0.0.1:7433), and show it
/// the token in PAGEFOLD_TOKEN.
#[derive(Parser)]
#[command(name = "pagefold", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// A page server allocates pages on one thread and frees them on another, which the system's is slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let cli = Cli::from_arg_matches(&help::grouped(Cli::command()).get_matches());
    let status = pagefold_terminal::status_of(|| cli.unwrap_or_else(|error| error.exit()).command.run());
    pagefold_store::exit_if_rados_runs(status);
    status.into()
}
