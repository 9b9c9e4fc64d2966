//! What a recovery of some names takes from its source's log of actions: the entries of the forks that made them.
//!
//! A fork of format 4 or earlier has no other exact sign of where its own history begins. The rest of the log is about other
//! databases, and would stay in the cluster for good.

use pagefold_history::{DatabaseLabel, LONGEST_FORK};
use pagefold_protocol::audit::Batch;
use pagefold_protocol::log_objects::{CHAINED, FOLDER, decode, encode};
use pagefold_store::PackStore;

use crate::Error;

pub async fn copy(
    from: &dyn PackStore,
    to: &dyn PackStore,
    labels: Vec<&DatabaseLabel>,
) -> Result<(), Error> {
    let objects = from.list(FOLDER).await?;
    for label in labels {
        let start =
            format!("{FOLDER}/{:016x}", label.created.0.saturating_sub(LONGEST_FORK.as_micros() as u64));
        for object in objects.iter().filter(|it| it.name > start && !it.is_unfinished()) {
            let content = from.get_range(&object.name, 0..object.size).await?;
            let Some(Batch { mut actions, .. }) = decode(&object.name, &content) else { continue };
            if actions.first().is_some_and(|first| first.time > label.created) {
                break;
            }
            actions.retain(|it| it.fork_name() == Some(&label.name));
            if !actions.is_empty() {
                let (name, content) = encode(&Batch { actions, previous: Vec::new() }, CHAINED, "");
                to.put(&name, content.into()).await?;
            }
        }
    }
    Ok(())
}
