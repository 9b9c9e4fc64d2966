//! Switches for paired runs, each of which turns one rule off.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use super::Scheduler;
use super::writer::State;

pub fn is_on(name: &str) -> bool {
    static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
        let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        names.filter(|name| name.starts_with("TRY_")).collect()
    });
    NAMES.iter().any(|it| it == name)
}

#[derive(Default)]
pub struct Trace {
    since: Option<Instant>,
    /// For how many ticks each kind of thing has been first in the longest line.
    fronts: BTreeMap<String, u32>,
    full: u32,
    pub passes: u32,
}

impl Scheduler {
    pub(super) fn trace(&mut self, now: Instant) {
        if self.writers.len() < 50 || !is_on("TRY_TRACE") {
            return;
        }
        let Some((front, line)) = self.allocations.describe_longest() else { return };
        let size =
            |time: Duration| [25, 100, 400, 99999].into_iter().find(|it| time.as_millis() < *it).unwrap_or(0);
        let kind = match front.map(|it| it.and_then(|id| Some((id, self.writers.get(&id)?)))) {
            None => "empty".into(),
            Some(None) => "vacancy".into(),
            Some(Some((_, writer))) if !matches!(writer.state, State::Running { .. }) => "waiting".into(),
            Some(Some((id, writer))) => format!(
                "pace<{},silent<{},losses={},awaited={}",
                size(self.paces.get(&id.link).copied().unwrap_or_default()),
                size(writer.silence(now)),
                writer.losses,
                u8::from(self.locks.keeps_out(id, 3))
            ),
        };
        *self.trace.fronts.entry(kind).or_default() += 1;
        self.trace.full += u32::from(self.is_full());
        if now > *self.trace.since.get_or_insert(now) + Duration::from_secs(2) {
            let Trace { fronts, full, passes, .. } = std::mem::take(&mut self.trace);
            let (gauges, aside) = (self.gauges(), self.empty_handed_waiters());
            eprintln!("TRACE {line} passes {passes} full {full} aside {aside} {gauges:?} ticks {fronts:?}");
        }
    }
}
