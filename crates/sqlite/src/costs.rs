//! What a connection's statements cost, for `pagefold queries`.
//!
//! A process may have thousands of connections that each run a statement now and then, or open one for each request. So a report
//! is sent only if it stands for much work, or if the process has sent few lately. What a connection still has as it closes is
//! sent by lot, and counts as many times over as that was unlikely. The sums are then right on average.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use foldhash::HashMap;
use pagefold_callbacks::{Event, StatementView};
use pagefold_client::Connection;
use pagefold_client::usage::{Cost, Costs, MOST_STATEMENTS};

use crate::host::Statement;
use crate::outline;

/// A report of statements that took so many nanoseconds costs nothing beside them.
const MUCH_WORK: u64 = 100_000_000;
/// A process sends one smaller report in so many milliseconds, after a burst.
const SMALL_REPORT_EVERY: u64 = 250;
const BURST: u64 = 100;
/// A connection's pause between reports doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(5), Duration::from_secs(5)];
/// A longer text most likely has its values in it, and does not come again.
const LONGEST_REMEMBERED: usize = 8 << 10;
/// The end of a statement can go unheard.
const MOST_RUNNING: usize = 16;

pub struct StatementCosts {
    /// Each one's id, start, and the connection's counts by then.
    running: Vec<(usize, Instant, Cost)>,
    /// By their texts, which lose their values only when they are reported, or when there are too many.
    by_text: HashMap<Box<[u8]>, Cost>,
    by_outline: Costs,
    unreported_nanoseconds: u64,
    reported: Instant,
    pause: Duration,
}

impl Default for StatementCosts {
    fn default() -> Self {
        let (running, by_text, by_outline, unreported_nanoseconds) = Default::default();
        Self {
            running,
            by_text,
            by_outline,
            unreported_nanoseconds,
            reported: Instant::now(),
            pause: PAUSES[0],
        }
    }
}

impl StatementCosts {
    pub fn hear(&mut self, event: Event, statement: Statement<'_>, connection: &mut Connection) {
        if !matches!(event, Event::Start | Event::End) {
            return;
        }
        let run =
            self.running.iter().position(|(id, ..)| *id == statement.id()).map(|at| self.running.remove(at));
        if event == Event::Start {
            self.running.truncate(MOST_RUNNING);
            return self.running.push((statement.id(), Instant::now(), counts(connection)));
        }
        let (Some((_, began, before)), Some(text)) = (run, statement.sql()) else { return };
        let now = Instant::now();
        let nanoseconds = (now - began).as_nanos() as u64;
        self.add(text, Cost { calls: 1, nanoseconds, ..counts(connection).zip(before, u64::saturating_sub) });
        // Waiting counts as work, so an overloaded owner would get a report with each transaction.
        if now - self.reported >= self.pause && !connection.is_owner_pressed() {
            (self.reported, self.pause) = (now, PAUSES[1].min(2 * self.pause));
            if self.unreported_nanoseconds >= MUCH_WORK || may_send_small_report() {
                self.report(connection, 1);
            }
        }
    }

    pub fn close(&mut self, connection: &mut Connection) {
        let Some(odds) = MUCH_WORK.checked_div(self.unreported_nanoseconds) else { return };
        if odds <= 1 || may_send_small_report() {
            self.report(connection, 1);
        } else if fastrand::u64(..odds) == 0 {
            self.report(connection, odds);
        }
    }

    fn add(&mut self, text: &[u8], cost: Cost) {
        self.unreported_nanoseconds += cost.nanoseconds;
        let text = &text[..text.len().min(LONGEST_REMEMBERED)];
        match self.by_text.get_mut(text) {
            Some(total) => *total = total.zip(cost, u64::saturating_add),
            None => _ = self.by_text.insert(text.into(), cost),
        }
        if self.by_text.len() >= MOST_STATEMENTS {
            self.take_out_values();
        }
    }

    fn take_out_values(&mut self) {
        self.by_outline
            .add(&Costs(self.by_text.drain().map(|(text, cost)| (outline::of(&text), cost)).collect()));
    }

    fn report(&mut self, connection: &mut Connection, weight: u64) {
        self.take_out_values();
        let mut costs = std::mem::take(&mut self.by_outline);
        costs
            .0
            .iter_mut()
            .for_each(|(_, cost)| *cost = cost.zip(*cost, |count, _| count.saturating_mul(weight)));
        self.unreported_nanoseconds = 0;
        connection.report_costs(costs);
    }
}

fn counts(connection: &Connection) -> Cost {
    let stats = connection.stats();
    let pages = stats.cache_hits + stats.cache_misses;
    Cost { pages, round_trips: stats.round_trips, bytes_read: stats.bytes_received, ..Cost::default() }
}

/// It takes no lock, which a fork could leave held.
fn may_send_small_report() -> bool {
    static PAID_UNTIL: AtomicU64 = AtomicU64::new(0);
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let pay =
        |until: u64| (until < now + BURST * SMALL_REPORT_EVERY).then(|| until.max(now) + SMALL_REPORT_EVERY);
    PAID_UNTIL.fetch_update(Relaxed, Relaxed, pay).is_ok()
}
