//! Whether the server on a link is well, and when to ask it.
//!
//! A paused or cut-off server closes no socket, and a healthy one may keep a request for long. Probes tell the two apart.
//! A link has one probe under way at a time, however many threads and databases wait on it. This does no I/O.

use std::time::{Duration, Instant};

use pagefold_protocol::{OVERLOAD_IS_REPEATED, Refusal, Response};

/// A call causes a probe once the server has said nothing for this long, or once the call is this old whatever the server
/// has told others. It may have lost its store.
pub const QUIET: Duration = Duration::from_millis(35);
const OLD: Duration = Duration::from_millis(300);
/// The pause between two probes doubles from the first of these to the second. A slow server gets up to the third.
const PAUSES: [Duration; 3] = [Duration::from_millis(50), Duration::from_millis(200), Duration::from_secs(1)];
/// How long a probe may go unanswered by an owner that has been prompt lately. Its successor checks the suspicion, so a
/// wrong one is cheap. This, [`QUIET`] and the grace period in the owner's lease add up to the time that a failover takes.
const SUSPECT_OWNER_AFTER: Duration = Duration::from_millis(110);
/// The same for a server that has been asked something which another could answer.
const SUSPECT_AFTER: Duration = Duration::from_millis(250);
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A server that has been slow gets this many times as long as it took.
const MARGIN: u32 = 3;
/// One that was silent for longer than this and then answered was not slow, but stopped.
const LONGEST_SLOWNESS: Duration = Duration::from_millis(600);
/// How long a silence is remembered after it has ended, and how long a server's word that it is ailing.
const SILENCE_MEMORY: Duration = Duration::from_secs(5);
const AILMENT_MEMORY: Duration = Duration::from_secs(2);
/// Once another server has found this one alive, it is asked about again no more often than this, for a while.
const INQUIRE_EVERY: Duration = Duration::from_millis(250);
const VERDICT_MEMORY: Duration = Duration::from_secs(2);
/// More often than an owner takes to call its lease unused.
const TOUCH_EVERY: Duration = Duration::from_millis(60);

pub struct Health {
    /// When anything was last heard.
    pub heard: Instant,
    /// Since when the server has owed an answer, and has said nothing at all.
    silent_since: Option<Instant>,
    /// The longest silence that has ended lately, and when it did.
    past_silence: Option<(Duration, Instant)>,
    probe: Option<Probe>,
    /// When the last probe was answered, and how long to pause after that.
    last_probe: Option<(Instant, Duration)>,
    ailments: Vec<Ailment>,
    /// When the server last said that it is overloaded, and for how long a silence is therefore to cause no probe.
    overload: Option<(Instant, Duration)>,
    /// When another server last failed to replace this one, and when one was last asked to.
    vouched_for: Option<Instant>,
    inquired: Option<Instant>,
    touched: Option<Instant>,
}

struct Probe {
    id: u32,
    group: Option<u16>,
    sent: Instant,
}

/// The server has said that it can't renew its lease in a group.
struct Ailment {
    group: u16,
    reason: String,
    said: Instant,
}

fn is_within(limit: Duration, time: Option<Instant>, now: Instant) -> bool {
    time.is_some_and(|time| now < time + limit)
}

impl Health {
    pub fn new(now: Instant) -> Self {
        let (silent_since, past_silence, probe, last_probe, ailments) = Default::default();
        let [vouched_for, inquired, touched] = [None; 3];
        Self {
            heard: now,
            silent_since,
            past_silence,
            probe,
            last_probe,
            ailments,
            overload: None,
            vouched_for,
            inquired,
            touched,
        }
    }

    pub fn hear(&mut self, now: Instant) {
        self.heard = now;
        if let Some(silence) = self.silent_since.take().map(|since| now - since)
            && (self.slowness(now)..LONGEST_SLOWNESS).contains(&silence)
        {
            self.past_silence = Some((silence, now));
        }
    }

    /// Whether a call that was `sent` and is still waiting should cause a probe. Follow a yes with [`Health::note_probe`].
    pub fn wants_probe(&mut self, sent: Instant, now: Instant) -> bool {
        if self.probe.is_some() {
            // The server owes that answer, whatever else it has said.
            self.silent_since.get_or_insert(now);
            return false;
        }
        let is_spared = self.overload.is_some_and(|(said, quiet)| {
            now < said + 2 * OVERLOAD_IS_REPEATED && now < sent.max(self.heard) + quiet
        });
        !is_spared
            && self.last_probe.is_none_or(|(answered, pause)| now >= answered + pause)
            && (now >= sent.max(self.heard) + QUIET || now >= sent + OLD)
    }

    /// The server has refused a request, and asked for this `absence`, which grows with the number of processes that wait there.
    /// If each of thousands sent five probes a second, it would do nothing else.
    pub fn note_overload(&mut self, absence: Duration, now: Instant) {
        self.overload = Some((now, (2 * absence).min(OVERLOAD_IS_REPEATED)));
    }

    /// The probe asks about the server's lease in `group`.
    pub fn note_probe(&mut self, id: u32, group: Option<u16>, now: Instant) {
        (self.probe, self.silent_since) = (Some(Probe { id, group, sent: now }), Some(now));
    }

    /// Takes a response that no call is waiting for.
    pub fn note_response(&mut self, id: u32, response: Response, now: Instant) {
        let Some(probe) = self.probe.take_if(|probe| probe.id == id) else { return };
        let before = self.last_probe.filter(|(answered, pause)| probe.sent < *answered + *pause + PAUSES[1]);
        let pause = before.map_or(PAUSES[0], |(_, pause)| PAUSES[1].min(2 * pause));
        self.last_probe = Some((now, pause.max(2 * MARGIN * self.slowness(now)).min(PAUSES[2])));
        match (probe.group, response) {
            (Some(group), Err(Refusal::Ailing(reason))) => self.note_ailment(group, reason, probe.sent),
            (Some(group), _) => self.note_recovery(group),
            (None, _) => {}
        }
    }

    pub fn note_ailment(&mut self, group: u16, reason: String, said: Instant) {
        self.note_recovery(group);
        self.ailments.push(Ailment { group, reason, said });
    }

    pub fn note_recovery(&mut self, group: u16) {
        self.ailments.retain(|it| it.group != group);
    }

    /// What the server has said lately of its lease in a group.
    pub fn ailment(&self, group: u16, now: Instant) -> Option<&str> {
        let ailment = self.ailments.iter().find(|it| it.group == group && now < it.said + AILMENT_MEMORY);
        ailment.map(|it| &it.reason[..])
    }

    /// How long the server has said nothing at all since it was probed.
    pub fn silence(&self, now: Instant) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// Whether a probe has gone unanswered for so long that TCP now repeats it only rarely.
    pub fn has_stalled(&self, now: Instant) -> bool {
        self.probe.as_ref().is_some_and(|probe| now > probe.sent + STALLED_AFTER)
    }

    /// Whether the silence is longer than its recent answers explain.
    pub fn is_silent(&self, is_owner: bool, now: Instant) -> bool {
        let least = if is_owner { SUSPECT_OWNER_AFTER } else { SUSPECT_AFTER };
        self.silence(now) > least.max(MARGIN * self.slowness(now))
    }

    /// Whether another server may be asked about this one now. Each database has to ask for its own successor. But once one has
    /// been told that there is none, the others would hear the same.
    pub fn may_inquire(&mut self, now: Instant) -> bool {
        let must_wait =
            is_within(VERDICT_MEMORY, self.vouched_for, now) && is_within(INQUIRE_EVERY, self.inquired, now);
        if !must_wait {
            self.inquired = Some(now);
        }
        !must_wait
    }

    pub fn note_verdict(&mut self, is_replaced: bool, now: Instant) {
        self.vouched_for = (!is_replaced).then_some(now);
    }

    /// Whether to show the server that it is reached, while another is looking into it.
    pub fn wants_touch(&mut self, now: Instant) -> bool {
        let is_due = self.silent_since.is_none() && !is_within(TOUCH_EVERY, self.touched, now);
        if is_due {
            self.touched = Some(now);
        }
        is_due
    }

    fn slowness(&self, now: Instant) -> Duration {
        let recent = self.past_silence.filter(|(_, ended)| now < *ended + SILENCE_MEMORY);
        recent.map_or(Duration::ZERO, |(silence, _)| silence)
    }
}

#[cfg(test)]
mod tests {
    use pagefold_protocol::Answer;

    use super::*;

    /// For ten seconds, many callers wait for a server that takes `delay` ms over a probe. Counts the probes, and the
    /// milliseconds after the first second in which it is suspected.
    fn watch(delay: u64) -> (usize, usize) {
        let start = Instant::now();
        let (mut health, mut due, mut probes, mut suspected) = (Health::new(start), None, 0, 0);
        for millis in 0..10_000 {
            let now = start + Duration::from_millis(millis);
            if due == Some(millis) {
                health.hear(now);
                health.note_response(7, Ok(Answer::Done), now);
            }
            for _caller in 0..64 {
                if health.wants_probe(start, now) {
                    health.note_probe(7, Some(0), now);
                    (due, probes) = (Some(millis + delay), probes + 1);
                }
            }
            suspected += usize::from(millis >= 1000 && health.is_silent(true, now));
        }
        (probes, suspected)
    }

    #[test]
    fn a_server_that_has_a_crowd_waiting_is_probed_only_after_a_long_silence() {
        let (now, second) = (Instant::now(), Duration::from_secs(1));
        let mut health = Health::new(now);
        health.note_overload(second, now);
        assert_eq!([1, 2].map(|seconds| health.wants_probe(now, now + seconds * second)), [false, true]);
        assert!(health.wants_probe(now + 9 * second, now + 10 * second), "it has been forgotten");
    }

    #[test]
    fn a_slow_server_gets_fewer_probes_and_only_a_silent_one_is_suspected() {
        assert!(matches!(watch(1), (45..=55, 0)));
        assert!(matches!(watch(400), (5..=10, 0)));
        assert_eq!(watch(60_000), (1, 9000));
    }

    #[test]
    fn a_server_that_was_found_alive_is_asked_about_by_one_database_at_a_time() {
        let now = Instant::now();
        let mut health = Health::new(now);
        assert!(health.may_inquire(now) && health.may_inquire(now));
        health.note_verdict(false, now);
        assert!(!health.may_inquire(now));
        assert!(health.may_inquire(now + INQUIRE_EVERY) && !health.may_inquire(now + INQUIRE_EVERY));
        health.note_verdict(true, now + INQUIRE_EVERY);
        assert!(health.may_inquire(now + INQUIRE_EVERY));
    }
}
