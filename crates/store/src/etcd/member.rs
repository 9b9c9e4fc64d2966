//! What a supervisor asks of one particular member: its state, and changes to the group.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;

use super::channel::Channel;
use super::tls::Credentials;
use super::wire::{
    Entry, HashRequest, KeyValue, Member, MemberAddRequest, MemberListRequest, MemberPromoteRequest,
    MemberRemoveRequest, MemberUpdateRequest, MoveLeaderRequest, RangeRequest, Request, StatusRequest,
    StoreHash, TxnRequest,
};
use crate::{StoreError, checksummed};

const CALL_LIMIT: Duration = Duration::from_secs(2);
/// Long enough to read the largest store that we allow.
const HASH_LIMIT: Duration = Duration::from_secs(120);
const SCAN_KEYS: i64 = 128;
/// The first key, and as the end of a range, none.
const UNBOUNDED: Bytes = Bytes::from_static(&[0]);

/// A connection to one member.
pub struct MemberClient {
    channel: Channel,
}

impl MemberClient {
    /// Takes the member's client URL. Connects when first used.
    pub fn new(url: &str, credentials: &Credentials) -> Result<Self, StoreError> {
        Ok(Self { channel: Channel::new(url, credentials)? })
    }

    /// Asks what the member itself finds wrong, such as having no leader or no space.
    pub async fn complaints(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.call(StatusRequest {}).await?.errors)
    }

    /// Asks for the number that tells the member's group from all others.
    pub async fn group_id(&self) -> Result<u64, StoreError> {
        let header = self.call(StatusRequest {}).await?.header;
        header
            .map(|header| header.cluster_id)
            .ok_or_else(|| StoreError::Unknown("etcd named no group".into()))
    }

    /// Asks whether the member believes that it leads.
    pub async fn leads(&self) -> Result<bool, StoreError> {
        let status = self.call(StatusRequest {}).await?;
        Ok(status.header.is_some_and(|header| header.member_id == status.leader))
    }

    /// Has this member, which must lead, hand over to another voter. It goes on leading if that one can't catch up.
    pub async fn move_leader(&self, target_id: u64) -> Result<(), StoreError> {
        self.call(MoveLeaderRequest { target_id }).await
    }

    /// Succeeds only if a majority answers and this member has applied all that they had committed.
    pub async fn confirm_current(&self) -> Result<(), StoreError> {
        self.current_revision().await.map(drop)
    }

    /// Like [`MemberClient::confirm_current`], and gives the revision that this member's store has reached.
    pub async fn current_revision(&self) -> Result<i64, StoreError> {
        let found = self.call(RangeRequest { key: UNBOUNDED, ..Default::default() }).await?;
        found
            .header
            .map(|header| header.revision)
            .ok_or_else(|| StoreError::Unknown("etcd named no revision".into()))
    }

    /// Has the member read its whole store, as of a revision, or as it is now if that is 0.
    pub async fn hash(&self, revision: i64) -> Result<StoreHash, StoreError> {
        Ok(self.channel.call_within(HASH_LIMIT, &HashRequest { revision }).await?)
    }

    /// Reads all that this member has, and says whether every value fits its checksum.
    pub async fn passes_checksums(&self) -> Result<bool, StoreError> {
        let mut start = UNBOUNDED;
        loop {
            let found = self.read(&start, &UNBOUNDED, SCAN_KEYS).await?;
            if !found.iter().all(|it| it.key >= start && checksummed::is_sound(&it.key, &it.value)) {
                return Ok(false);
            }
            let Some(last) = found.last() else { return Ok(true) };
            start = after(last);
        }
    }

    /// The first key of this member's for which another has neither the same value nor a later one.
    ///
    /// Writes go on meanwhile. So a key counts only if this member has it both before and after the other is read.
    pub async fn key_lacked_by(&self, other: &Self) -> Result<Option<Bytes>, StoreError> {
        let mut start = UNBOUNDED;
        loop {
            let before = self.read(&start, &UNBOUNDED, SCAN_KEYS).await?;
            let Some(end) = before.last().map(after).filter(|end| *end > start) else { return Ok(None) };
            let theirs = other.read(&start, &end, 0).await?;
            let is_covered = |mine: &KeyValue| {
                let is_later = |it: &KeyValue| is_same_life(it, mine) && it.version > mine.version;
                theirs.iter().any(|it| it.key == mine.key && (it.value == mine.value || is_later(it)))
            };
            for mine in before.iter().filter(|mine| !is_covered(mine)) {
                if self.read(&mine.key, &after(mine), 1).await?.iter().any(|it| is_same_life(it, mine)) {
                    return Ok(Some(mine.key.clone()));
                }
            }
            start = end;
        }
    }

    /// A limit of 0 is none.
    async fn read(&self, start: &Bytes, end: &Bytes, limit: i64) -> Result<Vec<KeyValue>, StoreError> {
        let request = RangeRequest { key: start.clone(), range_end: end.clone(), limit, keys_only: false };
        Ok(self.channel.call_within(HASH_LIMIT, &request).await?.kvs)
    }

    /// Lists the group's members as of some moment during the call.
    pub async fn members(&self) -> Result<Vec<Member>, StoreError> {
        self.confirm_current().await?;
        Ok(self.call(MemberListRequest {}).await?.members)
    }

    /// Adds a member without a vote, and returns its identity.
    pub async fn add_learner(&self, peer_url: &str) -> Result<u64, StoreError> {
        let added =
            self.call(MemberAddRequest { peer_urls: vec![peer_url.into()], is_learner: true }).await?;
        added.member.map(|member| member.id).ok_or_else(|| StoreError::Unknown("etcd named no member".into()))
    }

    /// Gives a learner its vote. etcd refuses while the learner is far behind.
    pub async fn promote(&self, id: u64) -> Result<(), StoreError> {
        self.call(MemberPromoteRequest { id }).await
    }

    /// Tells the group of a member's new address.
    pub async fn set_address(&self, id: u64, peer_url: &str) -> Result<(), StoreError> {
        self.call(MemberUpdateRequest { id, peer_urls: vec![peer_url.into()] }).await
    }

    /// Removes a member for good.
    pub async fn remove(&self, id: u64) -> Result<(), StoreError> {
        self.call(MemberRemoveRequest { id }).await
    }

    async fn call<R: Request>(&self, request: R) -> Result<R::Response, StoreError> {
        Ok(self.channel.call_within(CALL_LIMIT, &request).await?)
    }
}

/// The first key that can follow an entry's.
fn after(entry: &KeyValue) -> Bytes {
    [&entry.key[..], &[0]].concat().into()
}

/// Whether a key has not been deleted between two reads of it.
fn is_same_life(first: &KeyValue, second: &KeyValue) -> bool {
    first.key == second.key && first.create_revision == second.create_revision
}

/// Whether an entry of a member's log is meant to delete a key, or to write it. Gives nothing if it does neither.
pub fn entry_deletes(entry: &Bytes, key: &[u8]) -> Option<bool> {
    txn_deletes(&Entry::decode(entry.clone()).ok()?.data?.txn?, key)
}

fn txn_deletes(txn: &TxnRequest, key: &[u8]) -> Option<bool> {
    txn.success.iter().rev().find_map(|op| match (&op.put, &op.delete_range, &op.txn) {
        (Some(put), ..) => (put.key == key).then_some(false),
        (_, Some(range), _) => {
            (range.key == key || (range.key < key && range.range_end > key)).then_some(true)
        }
        (.., txn) => txn_deletes(txn.as_ref()?, key),
    })
}

#[cfg(test)]
mod tests {
    use super::super::wire::{DeleteRangeRequest, InternalRaftRequest, PutRequest, RequestOp};
    use super::*;

    #[test]
    fn the_last_operation_on_a_key_says_whether_an_entry_deletes_it() {
        let range = DeleteRangeRequest { key: "log/".into(), range_end: "log/5".into() };
        let success = vec![
            RequestOp { delete_range: Some(range), ..Default::default() },
            RequestOp {
                put: Some(PutRequest { key: "log/2".into(), value: "".into() }),
                ..Default::default()
            },
        ];
        let write =
            RequestOp { txn: Some(TxnRequest { compare: Vec::new(), success }), ..Default::default() };
        let txn = Some(TxnRequest { compare: Vec::new(), success: vec![write] });
        let entry = Entry { data: Some(InternalRaftRequest { txn }) }.encode_to_vec().into();
        let found = ["log/1", "log/2", "log/5"].map(|key| entry_deletes(&entry, key.as_bytes()));
        assert_eq!(found, [Some(true), Some(false), None]);
    }
}
