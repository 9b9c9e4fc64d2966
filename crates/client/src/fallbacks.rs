//! Telling the owner how a connection's statements have been validated, for `pagefold hot`.

use std::time::{Duration, Instant};

use pagefold_protocol::fallbacks::StatementCounts;

use crate::reports::Report;

/// A connection reports at the end of a transaction, but no more often than this, and again as it closes.
const REPORT_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Fallbacks {
    unreported: StatementCounts,
    reported_at: Option<Instant>,
    last_reason: String,
}

impl Fallbacks {
    pub fn note_success(&mut self) {
        self.unreported.by_rows += 1;
    }

    pub fn note(&mut self, statement: &str, reason: &str) {
        self.unreported.add_fallback(statement, reason);
        reason.clone_into(&mut self.last_reason);
    }

    pub fn last_reason(&self) -> &str {
        &self.last_reason
    }

    pub fn is_due(&self) -> bool {
        !self.unreported.is_empty() && self.reported_at.is_none_or(|then| then.elapsed() >= REPORT_EVERY)
    }

    pub fn take_report(&mut self) -> Report {
        self.reported_at = Some(Instant::now());
        Report { counts: std::mem::take(&mut self.unreported), ..Report::default() }
    }
}
