//! The `pagefold` command. Each subcommand is one file in [`commands`].

mod commands;
mod computed;
mod daemon;
mod each;
#[expect(unsafe_code, reason = "an allocator")]
mod heap;
mod help;
mod inherited;
#[allow(unsafe_code)]
mod library;
mod log_queue;
mod options;
mod output;
mod pattern;
mod read_only;
mod rig;
mod scrub;
mod security;
mod soundness;
mod source;
mod survey;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use mimalloc::MiMalloc;

use crate::heap::Recycling;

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
#[expect(unsafe_code, reason = "it asks only to be the global allocator")]
static ALLOCATOR: Recycling<MiMalloc> = unsafe { Recycling::new(MiMalloc) };

fn main() -> ExitCode {
    heap::TRIAL.store(std::env::var_os("TRIAL_NO_LISTS").is_none(), std::sync::atomic::Ordering::Relaxed);
    let last_lines = log_queue::LastLines;
    let cli = Cli::from_arg_matches(&help::grouped(Cli::command()).get_matches());
    let outcome = cli.unwrap_or_else(|error| error.exit()).command.run();
    drop(last_lines);
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        // As in `pagefold log shop | head`: the reader has what it wanted.
        Err(error) if error.is::<output::Closed>() => ExitCode::SUCCESS,
        Err(error) => {
            output::complain(error);
            ExitCode::FAILURE
        }
    }
}
