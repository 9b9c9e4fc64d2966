//! Sorting the checkpoints that some stores have of one database into histories.

use std::cmp::Reverse;
use std::sync::Arc;

use pagefold_format::words;
use pagefold_history::Checkpoint;
use pagefold_store::PackStore;

use crate::Error;
use crate::survey::Survey;

/// A store that may have the database.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub store: &'a Arc<dyn PackStore>,
    pub survey: &'a Survey,
    /// Whether it is the cluster's own pack store, so that the packs can stay where they are.
    pub is_own: bool,
}

/// A checkpoint in which a history may end, and where it is.
pub type Tip<'a> = (Source<'a>, &'a Checkpoint);

/// Some tips of one history. The first includes all the others.
pub type History<'a> = Vec<Tip<'a>>;

/// The histories of one database, each of which has writes that the others lack or outlived.
pub async fn histories<'a>(tips: &[Tip<'a>]) -> Result<Vec<History<'a>>, Error> {
    let mut tips = tips.to_vec();
    tips.retain(|(_, tip)| !tip.is_tombstone());
    tips.sort_by_key(|(_, tip)| Reverse((tip.last_write(), tip.head().version, tip.retired.is_none())));
    let mut histories = Vec::<History>::new();
    'tips: for tip in tips {
        for history in &mut histories {
            let (source, first) = history[0];
            // A drop is no write, but a history that went on without it does not have it.
            let lacks_drop = first.last_write() > tip.1.last_write() && first.has_missed_drop_of(tip.1);
            if !lacks_drop && first.includes(&**source.store, tip.1).await? {
                history.push(tip);
                continue 'tips;
            }
        }
        histories.push(vec![tip]);
    }
    Ok(histories)
}

/// What an operator needs in order to choose.
pub fn describe(tip: &Checkpoint) -> String {
    let (head, through) = (tip.head(), words::time(tip.complete_through()));
    format!(
        "`--history {}`: id {}, up to version {} of {}, last seen at {through}",
        tip.history(),
        tip.id,
        head.version,
        words::time(head.time)
    )
}
