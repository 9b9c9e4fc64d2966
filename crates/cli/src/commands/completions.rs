use std::io::Write;

use clap::CommandFactory;

/// Print a shell's completions for this command
#[derive(clap::Args)]
pub struct Args {
    /// The shell that will read them
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "pagefold", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
