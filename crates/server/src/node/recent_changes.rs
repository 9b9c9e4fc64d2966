//! Bounding what owners remember of their last commits.
//!
//! That is bounded for each database, but a tenant has thousands, and a short commit can name thousands of pages. It
//! only saves time, so nobody is refused for it. Instead all of a tenant's owners forget their oldest commits, which leaves
//! the most to the busiest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;

/// As in a [`Budget`](crate::access::budget::Budget), a tenant may have no more of this than it leaves free.
pub const SERVER_BYTES: usize = 1 << 30;

/// Does so every second, until it is cancelled.
pub async fn keep_bounding(owners: &OwnerTable) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        bound(&owners.serving(), SERVER_BYTES).await;
    }
}

/// Has the owners forget some, whose tenants have more than their share of `limit`.
pub async fn bound(owners: &[Arc<Owner>], limit: usize) {
    let uses: Vec<_> = owners.iter().map(|owner| owner.remembered_bytes()).collect();
    let mut by_tenant = HashMap::<_, usize>::new();
    uses.iter().for_each(|(tenant, bytes)| *by_tenant.entry(tenant).or_default() += bytes);
    let total: usize = by_tenant.values().sum();
    for (owner, _) in owners.iter().zip(&uses).filter(|(_, (tenant, _))| by_tenant[tenant] + total > limit) {
        owner.forget_some();
        tokio::task::yield_now().await;
    }
}
