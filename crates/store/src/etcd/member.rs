//! What is asked of one particular member: its state, and changes to the group.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;

use super::channel::{Channel, Failure};
use super::funnel::Look;
use super::room::QUOTA_BYTES;
use super::tls::Credentials;
use super::wire::{
    AlarmRequest, Compare, DefragmentRequest, Entry, HashRequest, KeyValue, Member, MemberAddRequest,
    MemberListRequest, MemberPromoteRequest, MemberRemoveRequest, MemberUpdateRequest, MoveLeaderRequest,
    RangeRequest, Request, StatusRequest, StatusResponse, StoreHash, TxnRequest,
};
use crate::{MAX_WRITE_BYTES, MAX_WRITE_OPS, StoreError, checksummed};

/// The largest write, with room for its encoding.
pub const MAX_REQUEST_BYTES: usize = MAX_WRITE_BYTES + (1 << 20);

const CALL_LIMIT: Duration = Duration::from_secs(2);
/// Long enough to read the largest store that we allow.
const HASH_LIMIT: Duration = Duration::from_secs(120);
const SCAN_KEYS: i64 = 128;
/// The first key, and as the end of a range, none.
const UNBOUNDED: Bytes = Bytes::from_static(&[0]);
const MEMBER_ID: &str = "etcd_server_id";
const STARTED: &str = "process_start_time_seconds";
const QUOTA: &str = "etcd_server_quota_backend_bytes";

/// A connection to one member.
pub struct MemberClient {
    pub(super) channel: Arc<Channel>,
}

/// How large a member's store is.
pub struct Size {
    /// The bytes of its file, which the quota applies to.
    pub file: u64,
    /// Those of them that are not free.
    pub in_use: u64,
    /// Whether its group refuses puts, since a member has reached its quota.
    pub has_alarm: bool,
    pub(super) term: u64,
}

impl From<StatusResponse> for Size {
    fn from(status: StatusResponse) -> Self {
        let has_alarm = status.errors.iter().any(|error| error.contains("NOSPACE"));
        Self { file: status.db_size, in_use: status.db_size_in_use, has_alarm, term: status.raft_term }
    }
}

/// What a member tells Prometheus.
pub struct Metrics(pub(super) String);

impl Metrics {
    /// The value of a series, whose name includes any labels.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    /// The lines that servers need. They change only with a restart.
    pub(super) fn lasting(&self) -> String {
        let is_wanted = |line: &&str| [MEMBER_ID, STARTED, QUOTA].iter().any(|name| line.starts_with(name));
        Vec::from_iter(self.0.lines().filter(is_wanted)).join("\n")
    }

    /// When the process started. `None` unless these are that member's own, and not a proxy's.
    pub(super) fn start_of(&self, member: u64) -> Option<f64> {
        self.get(&format!("{MEMBER_ID}{{server_id=\"{member:x}\"}}")).and(self.get(STARTED))
    }
}

impl MemberClient {
    /// Takes the member's client URL. Connects when first used.
    pub fn new(url: &str, credentials: &Credentials) -> Result<Self, StoreError> {
        Ok(Self { channel: Channel::new(url, credentials)?.into() })
    }

    /// Its `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.channel.address
    }

    /// Asks for its release, such as `3.5.16`.
    pub async fn release(&self) -> Result<String, StoreError> {
        Ok(self.call(StatusRequest {}).await?.version)
    }

    /// What must be changed before the member can take every write, if anything. This writes nothing.
    pub async fn misfit(&self) -> Result<Option<String>, StoreError> {
        if let Some(why) = too_old(&self.release().await?) {
            return Ok(Some(why));
        }
        let comparing = |count, bytes| {
            let value = Some(Bytes::from(vec![0; bytes]));
            let compare =
                |_| Compare { target: Compare::VALUE, key: UNBOUNDED, version: None, value: value.clone() };
            TxnRequest { compare: (0..count).map(compare).collect(), success: Vec::new() }
        };
        let mut flags = String::new();
        for (flag, least, request) in [
            ("max-request-bytes", MAX_REQUEST_BYTES, comparing(1, MAX_REQUEST_BYTES)),
            ("max-txn-ops", MAX_WRITE_OPS, comparing(MAX_WRITE_OPS, 0)),
        ] {
            match self.channel.call_within(CALL_LIMIT, &request).await {
                Err(Failure::Rejected(_)) => flags += &format!(" --{flag}={least}"),
                answer => drop(answer?),
            }
        }
        Ok((!flags.is_empty()).then(|| format!("it would refuse large writes; start it with{flags}")))
    }

    /// Asks how large its store is.
    pub async fn size(&self) -> Result<Size, StoreError> {
        Ok(self.call(StatusRequest {}).await?.into())
    }

    /// Asks for its metrics. There are none if it serves them on another port.
    pub async fn metrics(&self) -> Result<Metrics, StoreError> {
        Ok(Metrics(self.channel.metrics().await?))
    }

    /// Asks how large its store may become.
    pub async fn quota(&self) -> Result<u64, StoreError> {
        let look = Look { wants_facts: true, ..Look::default() };
        let metrics = match self.channel.sight(look).await.transpose()? {
            Some(sighting) => Metrics(sighting.facts.ok_or(StoreError::Unreached(sighting.trouble))?),
            None => self.metrics().await?,
        };
        let quota = metrics.get(QUOTA);
        Ok(quota.filter(|bytes| *bytes > 0.0).map_or(QUOTA_BYTES, |bytes| bytes as u64))
    }

    /// Has it write its store again without the free pages. It answers no read meanwhile.
    pub(super) async fn defragment(&self) -> Result<(), StoreError> {
        Ok(self.channel.call_within(HASH_LIMIT, &DefragmentRequest {}).await?)
    }

    /// Lets its group take puts again. A member that is still too large raises its alarm anew.
    pub(super) async fn clear_space_alarms(&self) -> Result<(), StoreError> {
        let (action, alarm) = (AlarmRequest::DEACTIVATE, AlarmRequest::NOSPACE);
        for raised in self.call(AlarmRequest::default()).await?.alarms {
            if raised.alarm == alarm {
                self.call(AlarmRequest { action, member_id: raised.member_id, alarm }).await?;
            }
        }
        Ok(())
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
        Ok(self.committed_as_leader().await?.is_some())
    }

    /// If the member believes that it leads, the index of the last entry that it has committed.
    pub async fn committed_as_leader(&self) -> Result<Option<u64>, StoreError> {
        let status = self.call(StatusRequest {}).await?;
        Ok(status.header.filter(|header| header.member_id == status.leader).map(|_| status.raft_index))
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

pub(super) fn too_old(release: &str) -> Option<String> {
    let is_old = ["3.0.", "3.1.", "3.2.", "3.3."].iter().any(|old| release.starts_with(old));
    is_old.then(|| format!("it is etcd {release}; install 3.4 or newer"))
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
