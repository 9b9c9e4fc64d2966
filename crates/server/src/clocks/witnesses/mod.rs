//! The other clocks that witness this server's date: its writers', and the other servers'.
//!
//! [`pagefold_history::witness`] decides what follows from their word.

mod servers;

use std::fs::read_to_string;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use pagefold_history::witness::{Disagreement, WriterDate, Writers};
use pagefold_history::{Commit, History};
use pagefold_protocol::stopwatch::{Dated, Machine};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

pub use self::servers::keep_confirming;
use crate::request::expiry;
use crate::request::reply::Reply;

/// The commits whose writer's clock has disagreed with the date, and those of them for which times are refused.
pub static DISAGREEMENTS: LazyLock<[Counter; 2]> = LazyLock::new(Default::default);
/// The log has one line of each kind in so long.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Places a writer's date on this machine's steady clock, as its commit arrives.
pub fn received(Dated { date, not_before, told, machine }: Dated) -> Option<WriterDate> {
    static OWN: LazyLock<Option<Machine>> =
        LazyLock::new(|| Machine::from_boot_id(&read_to_string(Machine::BOOT_ID).ok()?));
    let not_after = Instant::now();
    // The stopwatch rounds down.
    let now = expiry::reading().millis + 1;
    let at = |millis| not_after.checked_sub(Duration::from_millis(now.saturating_sub(millis)));
    let machine = machine.filter(|theirs| OWN.is_some_and(|own| own != *theirs)).map(|it| it.0);
    Some(WriterDate { date, not_before: at(not_before)?, not_after, told: at(told)?, machine })
}

/// Holds a commit's time against its writer's date, or else the other servers', and raises the alarm if they disagree.
pub fn hear(history: &History, commit: &Commit, reply: &Reply) {
    static WARNED: [Mutex<Option<Instant>>; 2] = [const { Mutex::new(None) }; 2];
    let by_writer =
        reply.writer_date.and_then(|writer| Writers(history).hear(commit, writer, reply.is_operator));
    let is_alone = reply.writer_date.is_none_or(|writer| writer.machine.is_none());
    let by_servers = if is_alone { Writers(history).hear_servers(commit) } else { None };
    let Some(Disagreement { lead, is_disputed }) = by_writer.or(by_servers) else { return };
    DISAGREEMENTS[0].inc();
    DISAGREEMENTS[1].inc_by(is_disputed.into());
    let mut warned = WARNED[usize::from(is_disputed)].lock();
    if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!(
            database = %Writers(history).database(),
            version = %commit.version,
            subject = reply.author.subject.as_ref().map(|it| it.as_str()),
            seconds_ahead = lead as f64 / 1e6,
            times_are_refused = is_disputed,
            "{} clock disagrees with this server's",
            if by_writer.is_some() { "a writer's" } else { "every other machine's" }
        );
    }
}
