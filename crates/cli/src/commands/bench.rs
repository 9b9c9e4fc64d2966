use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::anyhow;

/// Measure workloads through stock SQLite, from many processes, and check the answers
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    /// Those of `pagefold-bench`, which does the work; `pagefold bench --help` lists them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let program = std::env::current_exe()?.with_file_name("pagefold-bench");
    let error = Command::new(&program).args(args.arguments).exec();
    let advice = "`cargo build --release` makes it, and the Debian package has it";
    Err(anyhow!("cannot run {}: {error}; {advice}", program.display()))
}
