//! What a supervisor asks of one particular member: its state, and changes to the group.

use std::time::Duration;

use bytes::Bytes;

use super::channel::Channel;
use super::tls::Credentials;
use super::wire::{
    HashRequest, Member, MemberAddRequest, MemberListRequest, MemberPromoteRequest, MemberRemoveRequest,
    MoveLeaderRequest, RangeRequest, Request, StatusRequest, StoreHash,
};
use crate::{StoreError, checksummed};

const CALL_LIMIT: Duration = Duration::from_secs(2);
/// Long enough to read the largest store that we allow.
const HASH_LIMIT: Duration = Duration::from_secs(120);
const SCAN_KEYS: i64 = 128;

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
        let found = self.call(RangeRequest { key: Bytes::from_static(&[0]), ..Default::default() }).await?;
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
        // As an end, this means that there is none.
        let everything = Bytes::from_static(&[0]);
        let mut request = RangeRequest {
            key: everything.clone(),
            range_end: everything,
            limit: SCAN_KEYS,
            keys_only: false,
        };
        loop {
            let found = self.channel.call_within(HASH_LIMIT, &request).await?.kvs;
            if !found.iter().all(|it| it.key >= request.key && checksummed::is_sound(&it.key, &it.value)) {
                return Ok(false);
            }
            let Some(last) = found.last() else { return Ok(true) };
            request.key = [&last.key[..], &[0]].concat().into();
        }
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

    /// Removes a member for good.
    pub async fn remove(&self, id: u64) -> Result<(), StoreError> {
        self.call(MemberRemoveRequest { id }).await
    }

    async fn call<R: Request>(&self, request: R) -> Result<R::Response, StoreError> {
        Ok(self.channel.call_within(CALL_LIMIT, &request).await?)
    }
}
