//! Ownership follows load: a busy server hands databases to a quieter one.
//!
//! It never moves its busiest, which would only stall the most clients and take the problem along. It moves
//! the others away, and so a hot database gets room.

use std::sync::Arc;

use super::Title;
use crate::node::Node;
use crate::owner::Owner;

/// A gap smaller than this, in requests a second, is not worth a cold cache.
const MIN_GAP: u64 = 2000;
const MAX_MOVES: usize = 8;

impl Node {
    /// Hands over some databases if another server has much less to do. `loads` are in requests a second.
    pub async fn balance(&self, loads: Vec<(Arc<Owner>, u64)>) {
        let mut others = self.members.fresh();
        others.retain(|member| member.address != self.address);
        // The quieter of two, since every busy server would pick the same quietest.
        fastrand::shuffle(&mut others);
        let Some(heir) = others.into_iter().take(2).min_by_key(|member| member.load) else { return };
        for owner in moves(loads, heir.load) {
            let (database, title) =
                (&owner.deed().listing.name, Title::Vacant { heir: Some(heir.address.clone()) });
            match self.release(&owner, title).await {
                Ok(_) => tracing::info!(%database, to = heir.address, "handed over"),
                Err(refusal) => return tracing::warn!(%database, %refusal, "could not hand over"),
            }
        }
    }
}

/// Which databases to give a server whose load is `other`.
fn moves<T>(mut loads: Vec<(T, u64)>, other: u64) -> Vec<T> {
    let own: u64 = loads.iter().map(|(_, load)| load).sum();
    let gap = own.saturating_sub(other);
    if gap < MIN_GAP.max(own / 3) {
        return Vec::new();
    }
    loads.sort_by_key(|(_, load)| std::cmp::Reverse(*load));
    // Giving up half of the gap would level the two, but reports are a little old and others give too.
    let mut room = gap / 3;
    let fits =
        |(_, load): &(T, u64)| *load > gap / 200 && room.checked_sub(*load).map(|left| room = left).is_some();
    loads.into_iter().skip(1).filter(fits).take(MAX_MOVES).map(|(database, _)| database).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_database_stays_and_its_neighbours_leave() {
        let loads = vec![("idle", 0), ("warm", 3000), ("hot", 90_000), ("mild", 900)];
        assert_eq!(moves(loads, 1000), ["warm", "mild"]);
    }

    #[test]
    fn nothing_moves_if_it_would_only_move_back() {
        assert!(moves(vec![("a", 5000), ("b", 5000)], 5000).is_empty());
        assert!(moves(vec![("a", 900), ("b", 500), ("c", 100)], 0).is_empty());
        assert!(moves(vec![("a", 90_000)], 0).is_empty());
    }
}
