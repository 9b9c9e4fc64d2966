//! What keeps a purge from being complete, though it has done all that it can.

use std::time::Duration;

use pagefold_format::{Timestamp, words};
use tokio::time::{Instant, sleep};

use crate::clock::micros;
use crate::put_notes::PutNotes;
use crate::time::SMALL_STEP;
use crate::{Error, History};

/// A purge waits for a count that catches up within this.
const TO_CATCH_UP: Duration = Duration::from_secs(15);
/// A window may be too long by one part in this many, and by [`SMALL_STEP`] at most, as after a restart.
const PARTS_OF_A_WINDOW: u32 = 100;
const LEAST_SLACK: Duration = Duration::from_millis(200);

/// Runs a `purge` of a history, and says in words why bytes that have expired may be left or come back.
pub async fn purge_and_explain<F: Future<Output = Result<(), Error>>>(
    history: &History,
    purge: impl Fn() -> F,
) -> Result<Vec<String>, Error> {
    let notes = PutNotes::reading(history);
    let uncounted = uncounted_time(history).await?;
    let earlier = notes.settle().await?;
    purge().await?;
    let late = notes.settle().await?;
    // It may have landed behind the sweep.
    if earlier.is_some() && late.is_none() {
        purge().await?;
    }
    let late = late.map(|left| {
        format!(
            "the pack store has not answered a put, as when a server dies, and may still carry it out; purge again in {}",
            in_words(left)
        )
    });
    Ok(uncounted.into_iter().chain(late).collect())
}

/// Says so if a version stays that has left the window by the date.
async fn uncounted_time(history: &History) -> Result<Option<String>, Error> {
    let window = history.retention();
    let slack = (window / PARTS_OF_A_WINDOW).clamp(LEAST_SLACK, SMALL_STEP);
    let due = Timestamp(history.times().date().0.saturating_sub(micros(window.saturating_add(slack))));
    if history.hold().is_some() || due <= history.times().horizon() {
        return Ok(None);
    }
    let last = match history.versions.last_commit(|_, at| at <= due).await {
        Ok(Some(last)) if last.version > history.manifest().gc_horizon.version => last.time,
        Ok(_) => return Ok(None),
        Err(Error::Damaged(_)) => due,
        Err(error) => return Err(error),
    };
    // After one window a purge vouches for the rest.
    let wait = || Duration::from_micros(last.0.saturating_sub(history.times().horizon().0)).min(window);
    let deadline = Instant::now() + TO_CATCH_UP;
    while (Duration::from_micros(1)..TO_CATCH_UP).contains(&wait()) && Instant::now() < deadline {
        sleep(LEAST_SLACK / 2).await;
    }
    Ok((!wait().is_zero()).then(|| {
        format!(
            "what was deleted up to {} has left the window by the date, but some is kept, since no server has seen that much \
             time pass. The cluster has been down or recovered, or a date is wrong; purge again in {}",
            words::time(last),
            in_words(wait())
        )
    }))
}

fn in_words(wait: Duration) -> String {
    words::duration(Duration::from_secs(wait.as_secs() + 1))
}
