//! The requests about where a database's history is stored: `gc --purge`, `move --cell` and their part of `info`.

use pagefold_access::{Access, Grant};
use pagefold_protocol::storage::{Copies, Forget, Report, Request};
use pagefold_protocol::{ProtocolVersion, Refusal};

use crate::authorization::{allow, denied};
use crate::manage::let_brief_pins_lapse;
use crate::node::Node;
use crate::owner::Owner;
use crate::refusal;
use crate::sight::Sight;

impl Node {
    pub async fn answer_for_storage(
        &self,
        grant: &Grant,
        owner: &Owner,
        request: Request,
    ) -> Result<Report, Refusal> {
        let history = owner.history();
        match request {
            Request::Describe => {}
            Request::ForgetStoppedServers if !grant.databases.is_everything() => {
                return Err(denied("forgetting servers needs a token for all databases, *"));
            }
            Request::ForgetStoppedServers => self.forget_stopped_servers().await?,
            Request::Purge(time) | Request::PurgeRelative(time) => {
                self.require_upgrade(ProtocolVersion::V5, "gc --purge").await?;
                history.vouch_for(time);
                let_brief_pins_lapse(owner).await;
                history.purge().await.map_err(refusal::of)?;
            }
            // A tenant must not be able to put its data where it harms others.
            Request::MoveToCell(_) if !grant.databases.is_everything() => {
                return Err(denied("moving a database needs a token for all databases, *"));
            }
            Request::MoveToCell(cell) => {
                self.require_upgrade(ProtocolVersion::V5, "move --cell").await?;
                history.move_to_cell(cell.into()).await.map_err(refusal::of)?;
            }
        }
        let (storage, sight) =
            (history.storage().await.map_err(refusal::of)?, Sight::of(history, &grant.databases));
        let mut copies = None;
        if let Request::Purge(_) | Request::PurgeRelative(_) = request {
            self.region.read(&*self.groups.of(owner.ownership().listing.id).await?).await?;
            let others = self.servers_with_copies().await?.into_iter().filter(|it| *it != self.address);
            let servers = others.chain(self.region.follower_url()).collect();
            copies = Some(Copies { homes: storage.homes, servers, ..Copies::default() });
        }
        if let (Request::Purge(_), Some(copies)) = (request, &mut copies) {
            for fork in history.relatives().await.map_err(refusal::of)? {
                match self.catalog.name_of(fork).await {
                    Ok(name)
                        if grant.databases.covers(name.as_str())
                            && self.look_up(&name).await? == Some(fork) =>
                    {
                        copies.forks.push(name);
                    }
                    Ok(_) | Err(Refusal::NoDatabase) => copies.other_forks += 1,
                    Err(refusal) => return Err(refusal),
                }
            }
        }
        Ok(Report {
            oldest_bytes: Some(storage.oldest.1).filter(|_| sight.first() <= storage.oldest.0),
            pinned_versions: storage.pinned_versions as u32,
            zeroes: owner.zeroes(),
            cell: history.cell() as u16,
            cells: storage.cells.into_iter().map(|(cell, bytes)| (cell as u16, bytes)).collect(),
            copies,
        })
    }

    pub async fn forget_deleted(
        &self,
        grant: &Grant,
        Forget { database, homes }: Forget,
    ) -> Result<(), Refusal> {
        allow(grant, &self.catalog.name_of(database).await?, Access::Admin)?;
        self.archive.forget_deleted_packs(Some(&homes)).await.map_err(refusal::of)?;
        self.check_alone_at_address().await
    }
}
