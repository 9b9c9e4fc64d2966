//! What the commands that stay in the foreground share: a runtime, a log, and a way to be stopped.

use std::io::IsTerminal;
use std::os::unix::process::parent_id;

use anyhow::Context;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::debug_fn;

use crate::log_queue;
use crate::output::harmless;

// Gains that a killed benchmark leaves no servers behind, which was not measured. Off because a real server
// should outlive whoever started it. Set it only for a throwaway cluster. See journal/last-checks.md.
/// Holds the id of a parent that its daemon must not outlive, even if that parent is killed.
pub const STOP_WITH_PARENT: &str = "PAGEFOLD_STOP_WITH_PARENT";

/// Threads for blocking work take turns, so all that one burst has started would stay, each with megabytes of the allocator's.
const IDLE_THREADS_LAST: std::time::Duration = std::time::Duration::from_millis(100);

/// Runs a long-lived task on every core.
pub fn run(task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    prepare()?;
    tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .thread_keep_alive(IDLE_THREADS_LAST)
        .build()?
        .block_on(task)
}

/// Starts the log and raises limits. `PAGEFOLD_LOG` chooses what is logged, such as `debug`, and
/// `PAGEFOLD_LOG_FORMAT=json` makes each line an object.
pub fn prepare() -> anyhow::Result<()> {
    let filter = EnvFilter::try_from_env("PAGEFOLD_LOG").unwrap_or_else(|_| "warn,pagefold=info".into());
    log_queue::start().context("cannot start the log")?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| log_queue::Writer);
    // It would report its own errors straight to standard error, which may be full or stalled.
    let log = log.log_internal_errors(false);
    if std::env::var("PAGEFOLD_LOG_FORMAT").is_ok_and(|format| format == "json") {
        log.json().init();
    } else {
        // An error can quote what a tenant has stored.
        let fields = debug_fn(|line, field, value| match (field.name(), harmless(&format!("{value:?}"))) {
            ("message", text) => write!(line, "{text}"),
            (name, text) => write!(line, "{name}={text}"),
        });
        log.fmt_fields(fields.delimited(" ")).with_ansi(std::io::stderr().is_terminal()).init();
    }
    if std::env::var(STOP_WITH_PARENT).is_ok_and(|id| id == parent_id().to_string()) {
        set_parent_process_death_signal(Some(Signal::TERM))?;
    }
    allow_many_files();
    Ok(())
}

/// The usual soft limit of 1,024 descriptors is too few for hundreds of clients.
pub fn allow_many_files() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // If this is refused, the limit that we had may still do.
    let _ = setrlimit(Resource::Nofile, limit);
}

/// Catches SIGINT and SIGTERM from now on, and returns a future that waits for either.
pub fn stop_signal() -> anyhow::Result<impl Future<Output = ()>> {
    let catch = |kind| signal(kind).context("cannot catch signals");
    let (mut interrupt, mut terminate) = (catch(SignalKind::interrupt())?, catch(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// For a command without a runtime: has a thread call `heed` at each SIGINT or SIGTERM, and ignores some other signals.
pub fn on_stop_signals(ignored: &[SignalKind], heed: impl Fn() + Send + 'static) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut stop = runtime.block_on(async {
        // A signal stays caught once it has been listened for.
        ignored.iter().try_for_each(|kind| signal(*kind).map(drop))?;
        stop_signal()
    })?;
    std::thread::spawn(move || -> anyhow::Result<()> {
        let _context = runtime.enter();
        loop {
            runtime.block_on(stop);
            stop = stop_signal()?;
            heed();
        }
    });
    Ok(())
}
