//! The subcommands. Each module has an `Args`, whose doc comment is its help, and a `run`.

mod backup;
mod bench;
mod blame;
mod changes;
mod cluster;
mod completions;
mod console;
mod create;
mod demo;
mod diff;
mod doctor;
mod drop;
mod export;
mod follow;
mod fork;
mod gateway;
mod gc;
mod hold;
mod hot;
mod import;
mod info;
mod link;
mod list;
mod locks;
mod log;
mod machine_metrics;
mod migrate;
mod r#move;
mod node;
mod promote;
mod queries;
mod query;
mod recover;
mod restore;
mod retention;
mod retire_cell;
mod run;
mod serve;
mod set;
mod settle;
mod sql;
mod status;
mod token;
mod top;
mod trust_dates;
mod undrop;
mod usage;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Serve(Box<serve::Args>),
    Cluster(cluster::Args),
    Node(node::Args),
    Status(status::Args),
    Doctor(doctor::Args),
    Gateway(gateway::Args),
    Run(run::Args),
    Link(link::Args),
    Import(import::Args),
    Export(export::Args),
    Sql(sql::Args),
    Create(create::Args),
    Migrate(migrate::Args),
    Query(query::Args),
    List(list::Args),
    Info(info::Args),
    Log(log::Args),
    Diff(diff::Args),
    Blame(blame::Args),
    Changes(changes::Args),
    Verify(verify::Args),
    Fork(fork::Args),
    Restore(restore::Args),
    Retention(retention::Args),
    TrustDates(trust_dates::Args),
    Set(set::Args),
    Move(r#move::Args),
    Gc(gc::Args),
    Drop(drop::Args),
    Undrop(undrop::Args),
    Hold(hold::Args),
    Backup(backup::Args),
    Recover(recover::Args),
    Follow(follow::Args),
    Promote(promote::Args),
    Settle(settle::Args),
    Hot(hot::Args),
    Locks(locks::Args),
    Top(top::Args),
    Usage(usage::Args),
    Queries(queries::Args),
    Console(console::Args),
    Token(token::Args),
    Bench(bench::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        if matches!(self, Self::Log(_) | Self::Top(_)) {
            crate::output::stop_when_closed();
        }
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Serve(args) => serve::run(*args),
            Self::Cluster(args) => cluster::run(args),
            Self::Node(args) => node::run(args),
            Self::Status(args) => status::run(args),
            Self::Doctor(args) => doctor::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Run(args) => run::run(args),
            Self::Link(args) => link::run(args),
            Self::Import(args) => import::run(args),
            Self::Export(args) => export::run(args),
            Self::Sql(args) => sql::run(args),
            Self::Create(args) => create::run(args),
            Self::Migrate(args) => migrate::run(args),
            Self::Query(args) => query::run(args),
            Self::List(args) => list::run(args),
            Self::Info(args) => info::run(args),
            Self::Log(args) => log::run(args),
            Self::Diff(args) => diff::run(args),
            Self::Blame(args) => blame::run(args),
            Self::Changes(args) => changes::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Fork(args) => fork::run(args),
            Self::Restore(args) => restore::run(args),
            Self::TrustDates(args) => trust_dates::run(args),
            Self::Retention(args) => retention::run(args),
            Self::Set(args) => set::run(args),
            Self::Move(args) => r#move::run(args),
            Self::Gc(args) => gc::run(args),
            Self::Drop(args) => drop::run(args),
            Self::Undrop(args) => undrop::run(args),
            Self::Hold(args) => hold::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Recover(args) => recover::run(args),
            Self::Follow(args) => follow::run(args),
            Self::Promote(args) => promote::run(args),
            Self::Settle(args) => settle::run(args),
            Self::Hot(args) => hot::run(args),
            Self::Locks(args) => locks::run(args),
            Self::Top(args) => top::run(args),
            Self::Usage(args) => usage::run(args),
            Self::Queries(args) => queries::run(args),
            Self::Console(args) => console::run(args),
            Self::Token(args) => token::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
