//! Sending a slow read again, beside the first, since another connection may lead to another machine or copy.
//!
//! If the whole store is slow, that only adds to its load. So "slow" is measured against its recent answers, and repeats
//! come out of a budget that gets back only those which helped. journal/slow-s3.md has the measurements.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::exchange::Progress;

const SHORTEST_WAIT: Duration = Duration::from_millis(50);
/// A read that has been silent for this long is repeated once, whatever the budget. Amazon advises as much.
const STALL: Duration = Duration::from_secs(2);
const MOST_ATTEMPTS: usize = 8;
/// A repeat that does not help is paid for by this many reads.
const REPEAT_COST: usize = 20;
const BUDGET: usize = 64 * REPEAT_COST;

/// What is known of one kind of read at one endpoint.
#[derive(Debug)]
pub struct Repeats(Mutex<Recent>);

#[derive(Debug)]
struct Recent {
    /// The mean time until an answer begins.
    latency: Duration,
    spent: usize,
}

impl Default for Repeats {
    fn default() -> Self {
        Self(Mutex::new(Recent { latency: SHORTEST_WAIT, spent: 0 }))
    }
}

impl Repeats {
    /// The first success among the attempts, or else the last failure.
    pub async fn read<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn(watch::Sender<Progress>) -> F,
    ) -> Result<T, E> {
        let (mut attempts, mut watched) = (FuturesUnordered::new(), Vec::new());
        let (began, mut wait) = (Instant::now(), (4 * self.recent().latency).max(SHORTEST_WAIT));
        let (mut is_due, mut paid) = (true, 0);
        loop {
            if std::mem::take(&mut is_due) {
                let progress = Progress::begin();
                let outcome = attempt(progress.clone());
                watched.push(progress.clone());
                attempts.push(async move { (outcome.await, *progress.borrow()) });
            }
            tokio::select! {
                biased;
                Some((outcome, progress)) = attempts.next() => {
                    if outcome.is_ok() {
                        let has_helped = progress.began > watched[0].borrow().began;
                        self.recent().note_answer(progress, if has_helped { paid } else { 0 });
                    }
                    if outcome.is_ok() || attempts.is_empty() {
                        return outcome;
                    }
                }
                () = sleep(wait), if watched.len() < MOST_ATTEMPTS => {
                    let is_flowing = |it: Progress| it.answered.is_some() && it.moved.elapsed() < STALL.max(wait);
                    if !watched.iter().any(|it| is_flowing(*it.borrow())) {
                        let cost = self.recent().pay();
                        is_due = cost > 0 || watched.len() == 1 && began.elapsed() >= STALL;
                        paid += cost;
                    }
                    wait = (wait * 3 / 2).min(STALL.max(wait));
                }
            }
        }
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Recent {
    /// Takes the cost of a repeat from the budget, or nothing if that is used up.
    fn pay(&mut self) -> usize {
        let cost = if self.spent + REPEAT_COST <= BUDGET { REPEAT_COST } else { 0 };
        self.spent += cost;
        cost
    }

    fn note_answer(&mut self, progress: Progress, refund: usize) {
        let took = progress.answered.unwrap_or(progress.moved) - progress.began;
        self.latency = (7 * self.latency + took.min(STALL)) / 8;
        self.spent = self.spent.saturating_sub(1 + refund);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    /// Makes a read whose attempts each take so many milliseconds. Returns how many there were, and how long it took.
    async fn read(repeats: &Repeats, takes: impl Fn(u32) -> u64) -> (u32, Duration) {
        let (made, began) = (Cell::new(0), Instant::now());
        let attempt = |progress: watch::Sender<Progress>| {
            let takes = Duration::from_millis(takes(made.replace(made.get() + 1)));
            async move {
                sleep(takes).await;
                progress.send_modify(|it| it.answered = Some(Instant::now()));
                Ok::<_, ()>(())
            }
        };
        repeats.read(attempt).await.unwrap();
        (made.get(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_stalled_reads_are_repeated_while_that_helps() {
        let repeats = Repeats::default();
        for _ in 0..100 {
            assert_eq!(read(&repeats, |_| 5).await.0, 1);
        }
        for _ in 0..1000 {
            let (made, took) = read(&repeats, |attempt| if attempt < 2 { 60_000 } else { 5 }).await;
            assert!(made == 3 && took < 3 * SHORTEST_WAIT, "{made} in {took:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_gets_few_repeats_and_a_stall_still_gets_one() {
        let (repeats, mut made) = (Repeats::default(), 0);
        for _ in 0..10 {
            made +=
                join_all((0..200).map(|_| read(&repeats, |_| 1500))).await.iter().map(|it| it.0).sum::<u32>();
        }
        assert!(made < 2100, "{made}");
        repeats.recent().spent = BUDGET;
        assert_eq!(read(&repeats, |attempt| if attempt == 0 { 60_000 } else { 5 }).await.0, 2);
    }
}
