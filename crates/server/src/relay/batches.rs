//! What waits to go up a trunk, and the readers that wait for the owner's word. It does no I/O, and reads no clock.

use std::collections::VecDeque;
use std::time::Duration;

use pagefold_protocol::frame;
use pagefold_protocol::trunk::{ASK_EVERY, Ask, ClientNo, MOST_ASKS, Up};
use tokio::time::Instant;

/// The runtime's timers are late by this much on average.
const TIMER_LAG: Duration = Duration::from_micros(500);

/// How long a message that nobody waits for may wait for one that somebody does. A writer's lease is ten times as long.
const LEISURE: Duration = Duration::from_millis(5);

/// `R` is a reader.
pub struct Batches<R> {
    frames: Vec<u8>,
    /// Whether somebody waits for one of those, and when the first came that nobody does.
    is_awaited: bool,
    has_commit: bool,
    unawaited_since: Option<Instant>,
    /// They have come since the last question left, so its answer is no good to them.
    unasked: Vec<R>,
    unsettled: Vec<ClientNo>,
    asked: VecDeque<Question<R>>,
    is_question_due: bool,
    last_asked: Instant,
    last_sent: Instant,
    /// The least time between two batches.
    pub gap: Duration,
}

struct Question<R> {
    readers: Vec<R>,
    /// For how long this process has been running while it had no answer.
    waited: Duration,
}

impl<R> Batches<R> {
    pub fn new(now: Instant) -> Self {
        let (frames, is_awaited, unawaited_since, unasked, unsettled, asked, gap) = Default::default();
        Self {
            frames,
            is_awaited,
            unawaited_since,
            unasked,
            unsettled,
            asked,
            has_commit: false,
            is_question_due: false,
            last_asked: now,
            last_sent: now,
            gap,
        }
    }

    /// Adds a frame to the next batch.
    pub fn push(&mut self, frame: &[u8]) {
        self.frames.extend_from_slice(frame);
        self.is_awaited = true;
    }

    /// The same for a commit, for which all who hold later ids may be waiting.
    pub fn push_commit(&mut self, frame: &[u8]) {
        self.push(frame);
        self.has_commit = true;
    }

    /// The same for one that nobody waits for. In a batch of its own it would make the next request wait for a whole gap.
    pub fn push_at_leisure(&mut self, frame: &[u8], now: Instant) {
        self.frames.extend_from_slice(frame);
        self.unawaited_since.get_or_insert(now);
    }

    /// Has a reader wait for the next question, which names its client if that is given.
    pub fn hold(&mut self, reader: R, unsettled: Option<ClientNo>) {
        self.unasked.push(reader);
        self.unsettled.extend(unsettled);
    }

    /// When the next batch may leave, if there is anything for it.
    pub fn due(&self) -> Option<Instant> {
        let earliest = self.last_sent + self.current_gap().saturating_sub(TIMER_LAG);
        match self.is_awaited || self.would_ask() {
            true => Some(earliest),
            false => self.unawaited_since.map(|since| earliest.max(since + LEISURE)),
        }
    }

    /// The next batch, if it is due. It must be sent before another is taken.
    pub fn take(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.due().filter(|due| *due <= now)?;
        if self.would_ask() {
            let (readers, unsettled) =
                (std::mem::take(&mut self.unasked), std::mem::take(&mut self.unsettled));
            let ask = <Up>::Ask(Ask { readers: readers.len() as u32, unsettled });
            self.frames.extend(frame::encode(frame::ONE_WAY, &ask).expect("a question fits in a frame"));
            self.asked.push_back(Question { readers, waited: Duration::ZERO });
            (self.is_question_due, self.last_asked) = (false, now);
        }
        (self.last_sent, self.is_awaited, self.has_commit, self.unawaited_since) = (now, false, false, None);
        Some(std::mem::take(&mut self.frames))
    }

    /// The readers for whom the owner's next answer is. `None` if nothing has been asked.
    pub fn answer(&mut self) -> Option<Vec<R>> {
        self.asked.pop_front().map(|question| question.readers)
    }

    /// Notes that the process has been running for `period` more, and returns how long the oldest question has waited. Counting
    /// so, it does not take a pause of its own for the owner's.
    pub fn tick(&mut self, now: Instant, period: Duration) -> Duration {
        self.is_question_due = now >= self.last_asked + ASK_EVERY - period;
        self.asked.iter_mut().for_each(|question| question.waited += period);
        self.asked.front().map_or(Duration::ZERO, |question| question.waited)
    }

    /// Takes out all who wait. Their questions stay open.
    pub fn give_up_readers(&mut self) -> Vec<R> {
        let asked = self.asked.iter_mut().flat_map(|question| std::mem::take(&mut question.readers));
        asked.chain(std::mem::take(&mut self.unasked)).collect()
    }

    /// Each packet costs an owner about the same, whether or not it has time to read it. So one that is slow to answer gets fewer.
    /// A commit waits half as long. journal/packets.md has the figures.
    fn current_gap(&self) -> Duration {
        let open = self.asked.len() as u32;
        self.gap * if self.has_commit { open.div_ceil(2).max(1) } else { open + 1 }
    }

    fn would_ask(&self) -> bool {
        (self.is_question_due || !self.unasked.is_empty()) && self.asked.len() < MOST_ASKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_only_the_answer_to_a_question_that_left_after_it_came() {
        let now = Instant::now();
        let mut batches = Batches::new(now);
        for reader in 0..MOST_ASKS + 2 {
            batches.hold(reader, None);
            assert_eq!(batches.take(now).is_some(), reader < MOST_ASKS);
        }
        (0..MOST_ASKS).for_each(|reader| assert_eq!(batches.answer(), Some(vec![reader])));
        assert_eq!(batches.answer(), None);
        assert!(batches.take(now).is_some());
        assert_eq!(batches.answer(), Some(vec![MOST_ASKS, MOST_ASKS + 1]));
    }

    #[test]
    fn batches_keep_their_gap() {
        let (now, gap) = (Instant::now(), Duration::from_millis(3));
        let mut batches = Batches::<()> { gap, ..Batches::new(now) };
        batches.push(b"one");
        batches.push(b"two");
        assert_eq!(batches.take(now + gap / 3), None);
        assert_eq!(batches.take(now + gap).unwrap(), b"onetwo");
        assert_eq!(batches.due(), None);
    }

    #[test]
    fn the_gap_widens_while_questions_are_open_and_less_for_a_commit() {
        let (mut now, gap) = (Instant::now(), Duration::from_millis(3));
        let mut batches = Batches { gap, ..Batches::new(now) };
        for gaps in [1, 2, 3, 4] {
            batches.hold((), None);
            now += gaps * gap - TIMER_LAG;
            assert_eq!(batches.due(), Some(now));
            batches.take(now).unwrap();
        }
        batches.push(b"step");
        assert_eq!(batches.due(), Some(now + 5 * gap - TIMER_LAG));
        batches.push_commit(b"commit");
        assert_eq!(batches.due(), Some(now + 2 * gap - TIMER_LAG));
        while batches.answer().is_some() {}
        assert_eq!(batches.due(), Some(now + gap - TIMER_LAG));
    }

    #[test]
    fn a_notice_goes_with_the_next_request_and_does_not_delay_it() {
        let mut batches = Batches::<()> { gap: Duration::from_millis(3), ..Batches::new(Instant::now()) };
        let now = Instant::now() + Duration::from_secs(1);
        batches.push_at_leisure(b"notice", now);
        assert_eq!((batches.take(now), batches.due()), (None, Some(now + LEISURE)));
        batches.push(b"commit");
        assert_eq!(batches.take(now).unwrap(), b"noticecommit");
    }

    #[test]
    fn a_pause_of_its_own_is_no_silence() {
        let (now, period) = (Instant::now(), Duration::from_millis(20));
        let mut batches = Batches::new(now);
        batches.hold((), None);
        batches.take(now);
        assert_eq!(batches.tick(now + Duration::from_secs(60), period), period);
    }
}
