//! Keeping the names of the databases that are not back, so that they are listed as lost and nobody creates them anew.

use futures::{StreamExt, stream};
use pagefold_client::Error::Invalid;
use pagefold_client::Listing;
use pagefold_format::DatabaseId;
use pagefold_history::DatabaseLabel;
use pagefold_protocol::recovery::{Answer, Request};

use super::{PARALLEL_DATABASES, Recovered, Recovery, Tips, ids};
use crate::Error;

impl Recovery<'_> {
    /// Has a database listed before any comes back, so that no command takes some of them for all.
    pub(super) async fn keep_name(&self, id: DatabaseId, label: &DatabaseLabel) {
        let Ok(name) = label.name.parse() else { return };
        let lost = Listing { name, id, group: self.cluster.locator.group_of(id), created: label.created };
        match self.cluster.step(Request::KeepName(lost)).await {
            // Its next step is refused too, and says why.
            Ok(_) | Err(Invalid(_)) => {}
            Err(error) => self.warn(format!("{} is not listed until it is back: {error}", label.name)),
        }
    }

    /// Takes note of a database for which no plan could be made, unless the cluster knows it or it is surely dropped.
    pub(super) fn leave_out(&self, tips: &Tips) {
        let live = tips.iter().filter(|(_, tip)| !tip.is_tombstone() && tip.dropped().is_none());
        if let Some((_, tip)) = live.max_by_key(|(source, tip)| (source.is_own, tip.through))
            && !ids(tips).any(|id| self.inventory.contains_key(&id))
        {
            self.left_out.borrow_mut().push((tip.id, tip.label.clone()));
        }
    }

    pub(super) async fn keep_names_left_out(&self) {
        let left_out = self.left_out.take();
        if !self.options.dry_run {
            stream::iter(&left_out)
                .for_each_concurrent(PARALLEL_DATABASES, |(id, label)| self.keep_name(*id, label))
                .await;
        }
    }

    /// For a dry run: whether a lost id would give its name up to a database that would come back.
    pub(super) async fn would_free(&self, lost: &Listing) -> Result<bool, Error> {
        let replaces =
            |it: &Recovered| it.name == lost.name && (!it.is_dropped || lost.created <= it.created);
        let is_replaced = self.report.borrow().recovered.iter().any(replaces);
        Ok(is_replaced
            && matches!(self.cluster.step(Request::IsExpected(lost.id)).await?, Answer::Expected(true)))
    }
}
