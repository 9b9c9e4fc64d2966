//! The steps that the date has made in a database's life, and the times that they put in doubt.
//!
//! A step is *measured* if one steady clock has run through it. Across a reboot or a move none has, and a step forward
//! looks like downtime. Nothing says whether a step was an error or the end of one, so:
//!
//! - A measured step that brings the date back to an earlier course shows all in between to have been wrong.
//! - Any other step has a doubt of its own, until it is taken back like that. It covers the times that the step skipped
//!   or repeated, and the commits since the last step the other way that it may have put right. With no such step, the date
//!   may have been wrong from the first.
//!
//! journal/doubtful-times.md has the reasons, and what no rule can tell.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use crate::clock::{Course, Reading, SKEW, TO_OVERRULE, after};
use crate::leaps::Leaps;
use crate::misdating::{Misdated, Shift};
use crate::time::SMALL_STEP;

const IN_STEP: i64 = SKEW.as_micros() as i64;
/// Sound clocks of two machines, or of two boots, may differ by this many microseconds.
const TRIM: i64 = Duration::from_secs(5).as_micros() as i64;
/// A sound clock drifts by no more than one part in so many.
const DRIFT: i64 = 10_000;
/// An older step is forgotten, and its doubt then stays for good.
const MOST_STEPS: usize = 16;
/// A step ahead that is taken back within this does not cost a mirror its past.
const GLITCH: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    /// In microseconds. Unless it is measured, that includes downtime.
    by: i64,
    is_measured: bool,
    /// The date before and after it, at a time when no commit had followed.
    from: Timestamp,
    to: Timestamp,
    /// The time of the last commit before it.
    newest: Timestamp,
    doubt: Option<Misdated>,
    /// Whether it went back though no earlier step had gone ahead.
    is_unexplained: bool,
    /// Whether a commit has followed.
    has_commits: bool,
    /// Whether it went back with nothing to explain it or bear it out, and its steady clock still dates the commits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_suspect: bool,
    /// Whether it is suspect, and has commits that are too late for its `doubt`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_outrun: bool,
    /// If it went ahead with nothing to explain it, the commits that are dated too early should it be a correction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shift: Option<Shift>,
    /// Whether it has a shift, and has stood for longer than a [`GLITCH`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_lasted: bool,
    /// If it went ahead and the other machines have yet to give their verdict, a time after the commits that it has dated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    disputed_until: Option<Timestamp>,
}

impl Step {
    /// How far a sound clock may have drifted since.
    fn drift_until(&self, date: Timestamp) -> i64 {
        drift(self.to, date)
    }
}

/// What a database's owners have seen of the date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Steps {
    /// Rises with each change that must be durable by the next commit.
    pub revision: u64,
    course: Option<Course>,
    /// The first date by that course's steady clock.
    since: Timestamp,
    /// The time of the last commit by then, if that was later.
    #[serde(skip_serializing_if = "Option::is_none")]
    inherited: Option<Timestamp>,
    /// By how many microseconds the date is ahead of the time which collection believes, or a little less.
    lead: i64,
    /// Oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    open: Vec<Step>,
    /// The doubts that are for good, until the manifest has them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub settled: Vec<Misdated>,
    /// The shifts that are for good, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    shifts: Vec<Shift>,
}

impl From<&Leaps> for Steps {
    fn from(Leaps { last, list }: &Leaps) -> Self {
        let open = list.iter().map(|leap| Step {
            by: leap.by as i64,
            from: leap.from,
            to: moved(leap.from, leap.by as i64),
            newest: leap.from,
            has_commits: true,
            ..Step::default()
        });
        Self { lead: last.lead as i64, open: open.collect(), ..Self::default() }
    }
}

impl Steps {
    /// All that is in doubt for now, in no order.
    pub fn doubts(&self) -> impl Iterator<Item = Misdated> {
        self.open.iter().filter_map(|it| it.doubt).chain(self.settled.iter().copied())
    }

    /// The commits that may be dated too early.
    pub fn shifts(&self) -> impl Iterator<Item = Shift> {
        self.open.iter().filter_map(|it| it.shift).chain(self.shifts.iter().copied())
    }

    /// Whether the other machines may be about to overrule a step that has dated commits around `time`.
    pub fn awaits_verdict(&self, time: Timestamp, now: &Reading) -> bool {
        let is_recent = |it: &&Step| it.is_measured && now.date < after(it.to, TO_OVERRULE);
        now.is_disputed
            && self.open.iter().filter(is_recent).any(|it| it.has_commits && it.from.min(it.to) < time)
    }

    /// A date, less what it has been measured to gain by steps that nothing has taken back.
    pub fn before_steps(&self, date: Timestamp) -> Timestamp {
        moved(date, -self.open.iter().filter(|it| it.is_measured).map(|it| it.by).sum::<i64>().max(0))
    }

    /// Whether earlier ones have other doubts, or a lead that is gone and so could pass for a step back.
    pub fn outdates(&self, other: &Self) -> bool {
        let has_doubt = |it: &&Step| it.doubt.is_some() || it.shift.is_some();
        let [own, earlier] = [self, other].map(|it| it.open.iter().filter(has_doubt));
        own.ne(earlier) || self.shifts != other.shifts || other.lead > self.lead.max(0) + TRIM
    }

    /// Their doubts for a mirror, which keeps every doubt for good. Times that were skipped count once a commit has followed.
    ///
    /// It may be promoted at any moment, and then no clock can measure the end of a step. `is_last` says that it is about to be.
    pub fn doubts_of_commits(&self, newest: Timestamp, is_last: bool) -> impl Iterator<Item = Misdated> {
        let steps = self.open.iter();
        let own =
            steps.clone().filter_map(|it| it.doubt.filter(|doubt| it.has_commits || doubt.after < it.newest));
        let lasting = steps.filter(move |it| it.has_lasted || is_last).filter_map(|it| it.shift);
        // Rounded up, or the mirror would store a manifest for each commit.
        let newest = Timestamp(newest.0.next_multiple_of(TRIM as u64));
        let suspected = self.suspected_shift(newest, |it| it.is_outrun);
        own.chain(lasting.chain(self.shifts.iter().copied()).chain(suspected).map(|it| it.times))
    }

    /// The commits up to `newest` that some steps back have misdated, if those were errors.
    fn suspected_shift(&self, newest: Timestamp, counts: fn(&Step) -> bool) -> Option<Shift> {
        let steps = self.open.iter().filter(|it| it.is_suspect && counts(it));
        let (first, by) = (steps.clone().next()?, -steps.map(|it| it.by).sum::<i64>());
        Shift::new(first.to.max(first.newest), moved(newest, by), by).filter(|_| first.newest < newest)
    }

    /// Looks at the date. `believed` is collection's time now, and `saved` what the manifest had of that at the takeover.
    pub fn look(&mut self, now: &Reading, believed: Timestamp, saved: Timestamp, newest: Timestamp) {
        let (date, lead) = (now.date, between(believed, now.date));
        let step =
            |by, from, is_measured| Step { by, is_measured, from, to: date, newest, ..Step::default() };
        match self.course.filter(|it| it.steady_clock == now.course.steady_clock) {
            Some(last) => {
                let by = now.course.offset - last.offset;
                if by.abs() > IN_STEP {
                    self.take(step(by, moved(date, -by), true), now, believed);
                    (self.course, self.revision) = (Some(now.course), self.revision + 1);
                }
            }
            None => {
                self.leave_course(newest, date);
                let last = moved(saved, self.lead);
                let (back, gain) = (between(date, last), (lead - self.lead).min(between(last, date)));
                if back > IN_STEP {
                    self.take(step(-back, last, false), now, believed);
                } else if gain > TRIM {
                    // An earlier release may have dated commits by this step, and died before it had saved that.
                    let from = Some(moved(date, -gain)).filter(|it| newest <= after(*it, SMALL_STEP));
                    self.take(step(gain, from.map_or(last, |it| it.max(newest)), false), now, believed);
                }
                // A new database must know what a step forward would take back.
                if self.course.is_none() && self.open.is_empty() && now.stepped < -IN_STEP {
                    self.open.push(step(now.stepped, date, true));
                }
                (self.course, self.since, self.revision) = (Some(now.course), date, self.revision + 1);
                self.inherited = Some(newest).filter(|it| *it > date);
            }
        }
        for step in self.open.iter_mut().filter(|it| it.shift.is_some() && !it.has_lasted) {
            if date > after(step.to, GLITCH) {
                (step.has_lasted, self.revision) = (true, self.revision + 1);
            }
        }
        if now.is_agreed && !now.is_disputed {
            for step in self.open.iter_mut().filter(|it| it.disputed_until.is_some()) {
                (step.disputed_until, self.revision) = (None, self.revision + 1);
            }
        }
        // An idle database's manifest is to stay the same.
        if !(self.lead - IN_STEP / 2..self.lead + IN_STEP).contains(&lead) {
            self.lead = lead;
        }
        // Another clock has borne the date out, so those were downtime.
        if lead.abs() <= IN_STEP && self.open.iter().all(|it| it.by > 0) {
            self.open.retain(|it| it.is_measured);
        }
    }

    /// No later steady clock can measure the end of a step back. So all that it may have misdated is in doubt for good.
    fn leave_course(&mut self, newest: Timestamp, date: Timestamp) {
        if let Some(Shift { times, by }) = self.suspected_shift(newest, |_| true)
            && let Some(shift) = Shift::new(times.after, times.until.min(date.max(newest)), by)
        {
            shift.add_to(&mut self.shifts);
        }
        for step in &mut self.open {
            step.is_suspect = false;
            // Nor will it see the verdict on a step ahead.
            let disputed = step.disputed_until.take().and_then(|until| Misdated::new(step.from, until));
            step.doubt = Misdated::span(step.doubt, disputed);
        }
    }

    fn take(&mut self, mut step: Step, now: &Reading, believed: Timestamp) {
        let Step { by, from, to, newest, .. } = step;
        if step.is_measured && self.take_back(&step) {
            return;
        }
        if by < 0 {
            // What was skipped is still to come.
            for skip in self.open.iter_mut().filter(|it| it.by > 0) {
                skip.doubt = skip.doubt.and_then(|it| Misdated::new(it.after, it.until.min(to.max(newest))));
            }
            // Time that was counted before a reboot has come, so a date before that is merely behind.
            let may_be_right = now.is_possible && (step.is_measured || moved(to, TRIM) >= believed);
            let cause = self.cause_of(&step).filter(|_| may_be_right);
            let is_beyond_drift = step.is_measured && -by > TRIM + drift(self.since, from);
            let start = match cause {
                Some((cause, true)) => Some(cause.from).filter(|_| cause.newest < newest),
                _ if !may_be_right => None,
                // The date may have been ahead from the first.
                _ if is_beyond_drift => Some(if now.is_alone { Timestamp(0) } else { moved(self.since, by) }),
                _ => Some(cause.map_or(to, |(cause, _)| cause.from)),
            };
            step.doubt = start.and_then(|start| Misdated::new(start.min(to), newest));
            step.is_unexplained = !matches!(cause, Some((_, true)));
            step.is_suspect = step.is_unexplained && is_beyond_drift && !now.is_agreed;
        } else if step.is_measured {
            let cause = self.cause_of(&step);
            if !matches!(cause, Some((_, true))) && by > TRIM + drift(self.since, from) {
                step.shift = self.shift_before(&step, now);
            }
            let cause = cause.map(|(cause, _)| cause).filter(|it| it.newest < newest);
            let behind = cause.and_then(|it| Misdated::new(it.to.max(it.newest), moved(newest, by).min(to)));
            // A machine often boots with the date at which it stopped. If that is set at once, it has only been down.
            let is_first_setting = self.first_time() >= newest && from < after(self.since, SMALL_STEP);
            let skipped = Misdated::new(from.max(self.inherited.unwrap_or_default()), now.unbroken_since)
                .filter(|_| !is_first_setting);
            step.doubt = Misdated::span(behind, skipped);
        } else {
            // Whatever a smaller one would explain, this does first.
            while self.open.pop_if(|it| !it.is_measured && (0..=by).contains(&it.by)).is_some() {}
        }
        self.open.push(step);
        if self.open.len() > MOST_STEPS {
            self.forget_one();
        }
    }

    /// Only the commits after this were dated by the present steady clock.
    fn first_time(&self) -> Timestamp {
        self.inherited.unwrap_or(self.since)
    }

    /// The commits that are dated too early if the date was behind from the first, and a step ahead has put it right.
    fn shift_before(&self, step: &Step, now: &Reading) -> Option<Shift> {
        let start = self.first_time().max(now.borne_out_before(step.by).unwrap_or_default());
        let earlier = self.open.iter().filter(|it| it.is_measured && it.to > start);
        let by = step.by + earlier.map(|it| it.by.max(0)).sum::<i64>();
        Shift::new(start, moved(step.newest, by).min(step.to), by).filter(|_| start < step.newest)
    }

    /// A date that is slewed makes many small steps. They are added up, or nothing would show when it is back on its course.
    fn forget_one(&mut self) {
        let goes_on = |at: &usize| {
            let (it, next) = (self.open[*at], self.open[at + 1]);
            it.is_measured && next.is_measured && it.by.signum() == next.by.signum() && !it.is_suspect
        };
        let smallest = (0..self.open.len() - 1).filter(goes_on).min_by_key(|at| self.open[*at].by.abs());
        let step = self.open.remove(smallest.unwrap_or(0));
        smallest.into_iter().for_each(|at| self.open[at].by += step.by);
        step.doubt.into_iter().for_each(|it| it.add_to(&mut self.settled));
        step.shift.into_iter().for_each(|it| it.add_to(&mut self.shifts));
    }

    /// If a step returns to an earlier course, replaces the steps since then with the times that they have misdated.
    fn take_back(&mut self, step: &Step) -> bool {
        let mut sum = step.by;
        let Some(first) = self.open.iter().rposition(|it| {
            sum += if it.is_measured { it.by } else { 0 };
            it.is_measured && sum.abs() <= IN_STEP && step.by.abs() > TRIM.min(it.drift_until(step.from))
        }) else {
            return false;
        };
        let (wrong, mut error) = (self.open.split_off(first), 0);
        for (it, next) in wrong.iter().zip(wrong[1..].iter().chain([step])) {
            error += if it.is_measured { it.by } else { 0 };
            let doubt = match error > 0 {
                true => Misdated::new(moved(it.to, -error).max(wrong[0].newest), next.newest),
                // Commits that were dragged along are later by less, but none is later than the step.
                false => Misdated::new(it.to.max(it.newest), moved(next.newest, -error).min(step.to)),
            };
            doubt.filter(|_| it.newest < next.newest).into_iter().for_each(|it| it.add_to(&mut self.settled));
        }
        true
    }

    /// The last step since which the date has gone as far the other way, and `true`. Or else the one that comes nearest.
    fn cause_of(&self, step: &Step) -> Option<(Step, bool)> {
        let (size, mut sum, mut most, mut nearest) = (step.by.abs(), 0, 0, None);
        for it in self.open.iter().rev() {
            sum -= it.by * step.by.signum();
            // A step that drift accounts for needs no other cause, unless one has its very size.
            let slack = TRIM + if (sum - size).abs() <= IN_STEP { 0 } else { it.drift_until(step.from) };
            if sum > most && sum.min(size) > slack {
                (most, nearest) = (sum, Some((*it, sum >= size - slack)));
            }
            if matches!(nearest, Some((_, true))) {
                break;
            }
        }
        nearest
    }

    /// Takes note of a commit that gets a `time` at a `date`, just after a look.
    pub fn note_commit(&mut self, time: Timestamp, date: Timestamp) {
        for step in self.open.iter_mut().rev().take_while(|it| !it.has_commits) {
            (step.has_commits, self.revision) = (true, self.revision + 1);
        }
        if let Some(step) = self.open.last_mut().filter(|it| it.is_unexplained && date < it.from) {
            step.doubt = Misdated::span(step.doubt, Misdated::new(time, moved(date, -step.by)));
            self.revision += 1;
        }
        for step in self.open.iter_mut().filter(|it| it.is_suspect && !it.is_outrun && date >= it.from) {
            (step.is_outrun, self.revision) = (true, self.revision + 1);
        }
    }

    /// Takes note of the times between a commit's date and the other machines' word, since the database may have come after
    /// the date went wrong, and may leave before that is overruled. Returns how far they reach, if it is past `noted`.
    pub fn note_dispute(&mut self, dated: Timestamp, now: &Reading, noted: Timestamp) -> Option<Timestamp> {
        let early = now.may_be.filter(|made| *made > after(dated, SKEW)).map(|made| (dated, made));
        // All machines may be taking a step ahead that was measured, so its commits are in doubt only if no verdict comes.
        let measured = self.open.last_mut().filter(|it| it.is_measured && it.by > 0 && it.to >= self.since);
        let late = now.may_only_be.filter(|_| measured.is_none()).map(|made| (made, dated));
        if let Some(step) = measured.filter(|it| now.may_only_be.is_some() && it.disputed_until < Some(dated))
        {
            (step.disputed_until, self.revision) = (Some(after(dated, SKEW)), self.revision + 1);
        }
        let (from, to) = early.or(late).filter(|(_, to)| *to > noted)?;
        // The margin spares a write for each commit.
        let doubt = Misdated::new(from, after(to, SKEW))?;
        doubt.add_to(&mut self.settled);
        self.revision += 1;
        Some(doubt.until)
    }

    /// Takes note that commits which were made after a time have been dragged along to `time`.
    pub fn note_dragged(&mut self, made_after: Timestamp, time: Timestamp) {
        // They lie a microsecond apart, so the margin spares a write for each.
        let doubt = Misdated { after: made_after, until: after(time, SKEW) };
        // If the date has only gone back, they were not dragged at all should that prove to be the error.
        let has_gone_ahead = self.open.iter().any(|it| it.is_measured && it.by > 0);
        let first_step = self.open.iter().find(|it| it.is_measured && has_gone_ahead);
        let last_sound = first_step.map_or(made_after, |it| it.newest);
        match self.open.iter_mut().find(|it| it.is_measured && !has_gone_ahead && made_after < it.from) {
            Some(step) => step.doubt = Misdated::span(step.doubt, Some(doubt)),
            None => Misdated { after: made_after.max(last_sound), ..doubt }.add_to(&mut self.settled),
        }
        self.revision += 1;
    }
}

fn drift(from: Timestamp, to: Timestamp) -> i64 {
    (between(from, to) / DRIFT).clamp(0, SMALL_STEP.as_micros() as i64)
}

fn between(from: Timestamp, to: Timestamp) -> i64 {
    to.0.wrapping_sub(from.0) as i64
}

fn moved(time: Timestamp, by: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(by))
}
