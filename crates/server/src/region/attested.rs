//! What a follower keeps of the word of each `follow` on its source. See journal/two-histories.md.

use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;
use pagefold_protocol::region::{Attestation, Attested, DOWN_AFTER};

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

/// A `follow` that has missed the source for less is in touch with it.
const IN_TOUCH: Duration = Duration::from_secs(2);

fn key(first: &Group) -> Key<'_, Attested> {
    Key::new(&first.records, "region-attested".into())
}

pub async fn read(first: &Group) -> Result<Option<Attested>, Refusal> {
    key(first).get().await
}

/// One that meets another's write is left out, since each `follow` repeats itself.
pub async fn note(first: &Group, said: Attestation, now: Timestamp) -> Result<(), Refusal> {
    let old = read(first).await?;
    key(first).swap(old.as_ref(), Some(&after(old, said, now))).await.map(drop)
}

fn after(old: Option<Attested>, Attestation { reached, silence }: Attestation, noted: Timestamp) -> Attested {
    let fresh = Attested { noted, reached, lapses: 0 };
    let old = old.filter(|_| silence >= IN_TOUCH).unwrap_or(fresh);
    // One that has reached the source later may go on doing so, or may have ended and so let the source go on.
    let was_last = reached.0.saturating_add(DOWN_AFTER.as_micros() as u64 / 2) >= old.reached.0;
    let has_lapsed = was_last && silence > DOWN_AFTER.mul_f64(1.1);
    Attested { noted, lapses: old.lapses + u64::from(has_lapsed), ..old }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is a date of the source's, and a silence, in seconds.
    fn lapses(said: &[(u64, u64)]) -> u64 {
        let said = said.iter().map(|(reached, silence)| Attestation {
            reached: Timestamp(reached * 1_000_000),
            silence: Duration::from_secs(*silence),
        });
        said.fold(None, |old, said| Some(after(old, said, Timestamp(0)))).unwrap().lapses
    }

    #[test]
    fn only_the_last_to_reach_the_source_attests_that_its_lease_has_run_out() {
        assert_eq!(lapses(&[(100, 0), (100, 5), (100, 10)]), 0);
        assert_eq!(lapses(&[(100, 0), (100, 12), (99, 13)]), 2);
        assert_eq!(lapses(&[(100, 0), (100, 12), (113, 0)]), 0);
        // The second has gone on for a while after the first was cut off.
        assert_eq!(lapses(&[(100, 0), (120, 0), (100, 40), (100, 41)]), 0);
        // The source's clock has been set back.
        assert_eq!(lapses(&[(100, 0), (50, 0), (50, 12)]), 1);
    }
}
