//! Deleting the packs of a backup that no checkpoint lists.
//!
//! A delete may be carried out any time after it was decided, and nothing can call it back. So a run first stores a
//! *notice* of the layers that it means to delete, and then looks for other runs. Each of those takes its lock, and then
//! reads the notices, and gives no copy a name that is in one. Only the run that stored a notice removes it, once all its
//! deletes have been answered. That of a killed run stays.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_history::{Checkpoint, LayerFolder};
use pagefold_store::{PackError, PackStore};

use crate::Error;
use crate::lock::Lock;
use crate::remembering::Remembering;
use crate::survey::Survey;

/// A notice has the [`LayerFolder::rank`] of each layer, in eight bytes.
const NOTICES: &str = "backup/doomed";
const PARALLEL_DELETES: usize = 16;

/// The ranks of the layers whose packs another run may delete at any time.
pub async fn doomed(store: &dyn PackStore) -> Result<BTreeSet<u64>, Error> {
    let mut ranks = BTreeSet::new();
    for notice in store.list(NOTICES).await?.iter().filter(|it| !it.is_unfinished()) {
        match store.get(&notice.name).await {
            Err(PackError::Missing(_)) => {}
            bytes => ranks.extend(bytes?.as_chunks().0.iter().map(|it| u64::from_be_bytes(*it))),
        }
    }
    Ok(ranks)
}

/// Deletes them, unless another backup is at work or a checkpoint is missing.
pub async fn prune(to: &Remembering, lock: &Lock<'_>) -> Result<(), Error> {
    let Some(survey) = survey_alone(to, lock).await? else { return Ok(()) };
    to.list_packs(&survey).await?;
    let (is_spare, mut spare) = (spare_in(&survey), Vec::new());
    for home in to.folders().await?.iter().filter_map(|folder| folder.parse::<DatabaseId>().ok()) {
        let names = to.list(&home.to_string()).await?.into_iter().map(|pack| pack.name);
        spare.extend(names.filter_map(|it| Some((LayerFolder::of_pack(home, &it)?, it))).filter(&is_spare));
    }
    if spare.is_empty() {
        return Ok(());
    }
    // What an upload has left may be beside packs that are needed.
    let packs = spare.iter().filter(|(_, name)| name.ends_with(".pack"));
    let ranks: BTreeSet<_> = packs.map(|(layer, _)| layer.rank()).collect();
    let notice = format!("{NOTICES}/{:032x}", fastrand::u128(..));
    to.put(&notice, ranks.into_iter().flat_map(u64::to_be_bytes).collect()).await?;
    // A whole run may have come and gone before the notice.
    match survey_alone(to, lock).await? {
        Some(survey) => spare.retain(spare_in(&survey)),
        None => spare.clear(),
    }
    let delete = async |(_, name): (LayerFolder, String)| {
        lock.check()?;
        Ok::<_, Error>(to.delete(&name).await?)
    };
    stream::iter(spare).map(delete).buffer_unordered(PARALLEL_DELETES).try_collect::<()>().await?;
    Ok(to.delete(&notice).await?)
}

/// What the backup has, if that is all known and no other run is adding to it.
async fn survey_alone(to: &Remembering, lock: &Lock<'_>) -> Result<Option<Survey>, Error> {
    if lock.is_opposed().await? {
        return Ok(None);
    }
    Ok(Some(Survey::of(to).await?).filter(|survey| survey.unreadable(false).next().is_none()))
}

fn spare_in(survey: &Survey) -> impl Fn(&(LayerFolder, String)) -> bool {
    let needed: BTreeSet<_> = survey.all().flat_map(Checkpoint::layers).collect();
    move |(layer, name)| !needed.contains(layer) || !name.ends_with(".pack")
}
