//! Admission: how many transactions of one class may be under way.
//!
//! A transaction that waits for a page has read others, and loses if one of them changes meanwhile. One that
//! waits here has read nothing and can't lose. So the window keeps the lines for pages just long enough that
//! the busiest page is never idle, and everyone else waits outside, in order.

use super::WriterId;
use super::line::Line;

const FIRST_LIMIT: f32 = 8.0;
const HIGHEST_LIMIT: f32 = 4096.0;
/// A class may have this many waiting for pages, or a quarter of those inside if that is more.
const BLOCKED_ALLOWED: usize = 12;
/// While the whole database loses fewer attempts than this, one class may lose `SHARE_WHEN_WELL` of its own.
const LOSSES_ALLOWED: f32 = 0.035;
const SHARE_WHEN_WELL: f32 = 0.07;
const SHARE_OTHERWISE: f32 = 0.025;
const LOSSES_NEGLIGIBLE: f32 = 0.005;
/// Long, and the steps small, because losses come in bursts, as when a whole line had read one page.
const MEMORY: f32 = 1024.0;
const STEP: f32 = 0.0012;
/// After this many attempts without a loss, a window that holds writers back for no reason opens quickly.
const CALM: u32 = 128;

/// The share of recent attempts that were lost.
#[derive(Default)]
pub struct LossRate(pub f32);

impl LossRate {
    fn note(&mut self, lost: bool) {
        self.0 += (f32::from(lost) - self.0) / MEMORY;
    }
}

/// The window of one class.
pub struct Window {
    limit: f32,
    inside: usize,
    /// How many of those inside are waiting for a page.
    pub blocked: usize,
    /// Attempts since the last loss, which show at once that trouble has begun or ended.
    streak: u32,
    /// These show trouble that is rare but steady.
    losses: LossRate,
    pub line: Line,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            limit: FIRST_LIMIT,
            inside: 0,
            blocked: 0,
            streak: CALM,
            losses: LossRate::default(),
            line: Line::default(),
        }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.inside < self.limit as usize
    }

    /// Whether newcomers should ask before they start. Otherwise they save the round trip.
    ///
    /// A short line alone doesn't show that there is room: it may be short because nobody is asking.
    pub fn is_crowded(&self, writers: usize) -> bool {
        let could_flood =
            writers > 2 * self.limit as usize && (self.streak < CALM || self.losses.0 > LOSSES_NEGLIGIBLE);
        could_flood || !self.line.is_empty() || 2 * self.inside >= self.limit as usize
    }

    /// Whether it lets in only one at a time.
    pub fn is_shut(&self) -> bool {
        self.limit < 2.0
    }

    pub fn enter(&mut self) {
        self.inside += 1;
    }

    pub fn exit(&mut self) {
        self.inside -= 1;
    }

    /// The next in line, if there is room.
    pub fn next(&mut self) -> Option<WriterId> {
        if self.has_room() { self.line.next() } else { None }
    }

    /// Adjusts the limit for an attempt that has just ended.
    pub fn learn(&mut self, lost: bool, overall: &mut LossRate) {
        self.losses.note(lost);
        overall.note(lost);
        self.streak = if lost { 0 } else { self.streak.saturating_add(1) };
        if lost {
            // The limit settles where this share of attempts is lost, unless the lines stop it before.
            let share = if overall.0 < LOSSES_ALLOWED { SHARE_WHEN_WELL } else { SHARE_OTHERWISE };
            self.limit *= 1.0 - STEP / share;
        } else if self.blocked > BLOCKED_ALLOWED.max(self.inside / 4) {
            self.limit *= 1.0 - 2.0 * STEP;
        } else if self.line.is_empty() {
            // The limit isn't what holds anyone back.
        } else if self.blocked == 0 && self.streak >= CALM {
            self.limit += 0.25;
        } else {
            self.limit *= 1.0 + STEP;
        }
        self.limit = self.limit.clamp(1.0, HIGHEST_LIMIT);
    }
}
