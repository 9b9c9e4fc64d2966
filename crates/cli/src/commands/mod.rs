//! The subcommands. Each module has an `Args`, whose doc comment is its help, and a `run`.

mod cluster;
mod completions;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Cluster(args) => cluster::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
