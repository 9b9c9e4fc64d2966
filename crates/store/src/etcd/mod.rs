//! The commit store of a cluster: one etcd group.

mod backoff;
mod channel;
mod connection;
mod each_member;
mod funnel;
mod kinship;
mod leader;
mod member;
mod memo;
#[cfg(test)]
mod overload_tests;
mod queue;
mod room;
mod tls;
mod vigil;
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;

use self::channel::{Channel, Failure};
pub use self::funnel::{FUNNELS, Funnel};
use self::kinship::Kinship;
use self::leader::Leader;
pub use self::member::{MAX_REQUEST_BYTES, MemberClient, Metrics, Size, entry_deletes};
pub use self::memo::Memo;
use self::queue::ReadQueue;
pub use self::room::{QUOTA_BYTES, Room};
pub use self::tls::Credentials;
pub use self::vigil::Vigil;
use self::wire::{
    Compare, DeleteRangeRequest, KeyValue, PutRequest, RangeRequest, RequestOp, ResponseHeader,
    StatusRequest, TxnRequest, TxnResponse,
};
pub use self::wire::{Member, StoreHash};
use crate::commit::{CommitStore, Entries, Guard, Op, StoreError, Write, check_writes};

/// How long one particular member may take over a scan of keys, and over one of values.
const KEYS_LIMIT: Duration = Duration::from_secs(1);
const VALUES_LIMIT: Duration = Duration::from_secs(10);
/// What etcd takes by default.
const READS_IN_A_CALL: usize = 128;
/// A takeover makes about ten reads for the one or two of the lookup that led to it.
const READS_AT_ONCE: usize = 48;
const LOOKUPS_AT_ONCE: usize = 8;

type Reads = ReadQueue<(Bytes, Bytes, i64, bool), Vec<KeyValue>>;

/// The etcd engine.
///
/// Its connections run on the runtime that first needs them, so a thread that cares about latency
/// should have an `Etcd` to itself.
pub struct Etcd {
    leader: Arc<Leader>,
    /// The highest revision that any answer has had, by cluster id. A group that is founded anew starts from nothing.
    revisions: Mutex<BTreeMap<u64, i64>>,
    reads: Reads,
    /// Those that are made [for a client's search](crate::as_lookup).
    lookups: Reads,
    room: Option<Arc<Room>>,
    credentials: Credentials,
}

impl Etcd {
    /// Takes the members' client URLs, separated by commas, and any [`Credentials`] from the
    /// environment. Connects when first used.
    pub fn new(urls: &str) -> Result<Self, StoreError> {
        Self::with_credentials(urls, &Credentials::from_env())
    }

    /// The same, with credentials from elsewhere.
    pub fn with_credentials(urls: &str, credentials: &Credentials) -> Result<Self, StoreError> {
        Self::with_funnels(urls, "", credentials)
    }

    /// The same, with a list such as [`FUNNELS`] has.
    pub fn with_funnels(urls: &str, funnels: &str, credentials: &Credentials) -> Result<Self, StoreError> {
        let members = Channel::for_group(urls, funnels, credentials)?;
        let kinship = Kinship::new(members.len(), None);
        Ok(Self::led_by(Leader::new(members, kinship), credentials))
    }

    /// Several clients of one group, each with connections of its own. They use the [`FUNNELS`] of the environment.
    ///
    /// With a `memo`, they begin only once it has answered at most of the URLs, counts those as its own, or fits that.
    /// A group that supervisors run needs none.
    pub fn several<const N: usize>(urls: &str, memo: Option<Memo>) -> Result<[Self; N], StoreError> {
        let (credentials, funnels) = (Credentials::from_env(), std::env::var(FUNNELS).unwrap_or_default());
        let mut all = (0..N)
            .map(|_| Channel::for_group(urls, &funnels, &credentials))
            .collect::<Result<Vec<_>, _>>()?;
        let kinship = Kinship::new(all[0].len(), memo);
        Ok(std::array::from_fn(|_| Self::led_by(Leader::new(all.remove(0), kinship.clone()), &credentials)))
    }

    fn led_by(leader: Arc<Leader>, credentials: &Credentials) -> Self {
        Self {
            leader,
            revisions: Mutex::default(),
            reads: ReadQueue::new(READS_AT_ONCE),
            lookups: ReadQueue::new(LOOKUPS_AT_ONCE),
            room: None,
            credentials: credentials.clone(),
        }
    }

    /// Writes its [`Memo`], if it has one, for the next start.
    pub async fn leave_memo(&self) -> Result<(), StoreError> {
        let Some(memo) = &self.leader.kinship().memo else { return Ok(()) };
        let answer = self.leader.call(&memo.question()).await?;
        memo.write(self.leader.members(), &answer).map_err(|error| StoreError::Refused(error.to_string()))
    }

    /// Has its writes counted against the group's room.
    pub fn within(self, room: Arc<Room>) -> Self {
        Self { room: Some(room), ..self }
    }

    /// Whether it has been told of funnels for its group.
    pub fn has_funnels(&self) -> bool {
        self.leader.members().iter().any(|it| it.entrance.is_some())
    }

    /// Each member by itself.
    pub fn members(&self) -> Vec<MemberClient> {
        self.leader.members().iter().map(|channel| MemberClient { channel: channel.clone() }).collect()
    }

    /// What must be changed before each member that answers can take every write. Fails if one is too old to be trusted.
    pub async fn misfit(&self) -> Result<Option<String>, StoreError> {
        let members = self.members();
        let (releases, misfits) = tokio::join!(
            join_all(members.iter().map(MemberClient::release)),
            join_all(members.iter().map(MemberClient::misfit))
        );
        if let Some(why) = releases.iter().flatten().find_map(|release| member::too_old(release)) {
            return Err(StoreError::Refused(why));
        }
        let mut misfits = members.iter().zip(misfits);
        Ok(misfits.find_map(|(member, why)| Some(format!("etcd at {}: {}", member.address(), why.ok()??))))
    }

    /// For an etcd with lower limits than ours. The writes are independent, so they need not go together.
    async fn write_in_halves(&self, mut writes: Vec<RequestOp>) -> Result<TxnResponse, Failure> {
        let rest = writes.split_off(writes.len() / 2);
        let mut response = Box::pin(self.send(writes)).await?;
        let second = Box::pin(self.send(rest)).await.map_err(|why| Failure::InDoubt(why.to_string()))?;
        response.responses.extend(second.responses);
        Ok(TxnResponse { header: second.header, ..response })
    }

    async fn send(&self, writes: Vec<RequestOp>) -> Result<TxnResponse, Failure> {
        let request = TxnRequest { compare: Vec::new(), success: writes };
        match self.leader.call(&request).await {
            Err(Failure::Rejected(_)) if request.success.len() > 1 => {
                self.write_in_halves(request.success).await
            }
            outcome => outcome,
        }
    }

    async fn leaders_size(&self) -> Result<(MemberClient, Size), StoreError> {
        let status = self.leader.call(&StatusRequest {}).await?;
        self.leader.observe(status.header.as_ref());
        let channel =
            self.leader.current().ok_or_else(|| StoreError::Unknown("the leader changed".into()))?;
        Ok((MemberClient { channel }, status.into()))
    }

    async fn read(&self, request: RangeRequest) -> Result<Vec<KeyValue>, StoreError> {
        let read = async {
            Ok(match self.read_once(&request).await {
                // Unlike a write, a read can be repeated, so it rides out a change of leader.
                Err(Failure::InDoubt(_)) => self.read_once(&request).await?,
                outcome => outcome?,
            })
        };
        let queue = if crate::hurry::is_lookup() { &self.lookups } else { &self.reads };
        queue
            .share((request.key.clone(), request.range_end.clone(), request.limit, request.keys_only), read)
            .await
    }

    /// A member that has been paused is known to give a stale answer now and then (etcd's issue 20418). A new
    /// owner that missed the end of the log would overwrite it. It has just written, so the revision tells.
    async fn read_once(&self, request: &RangeRequest) -> Result<Vec<KeyValue>, Failure> {
        let seen = self.revisions().clone();
        let response = self.leader.call(request).await?;
        self.observe(response.header.as_ref());
        let (cluster, revision) = response.header.map_or((0, 0), |it| (it.cluster_id, it.revision));
        if let Some(seen) = seen.get(&cluster).filter(|seen| revision < **seen) {
            let advice = "if that lasts, see docs/repairs.md on recovering a lost majority";
            return Err(Failure::InDoubt(format!("etcd has gone back behind revision {seen}; {advice}")));
        }
        Ok(response.kvs)
    }

    /// Notes what an answer says of the group.
    fn observe(&self, header: Option<&ResponseHeader>) {
        self.leader.observe(header);
        if let Some(header) = header {
            let mut revisions = self.revisions();
            let highest = revisions.entry(header.cluster_id).or_default();
            *highest = header.revision.max(*highest);
        }
    }

    fn revisions(&self) -> MutexGuard<'_, BTreeMap<u64, i64>> {
        self.revisions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[async_trait]
impl CommitStore for Etcd {
    fn leader(&self) -> Option<&str> {
        self.leader.address()
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        Ok(self.read(RangeRequest { key, ..Default::default() }).await?.pop().map(|found| found.value))
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        let Some(request) = scan_request(range, limit) else { return Ok(Vec::new()) };
        Ok(entries(self.read(request).await?))
    }

    async fn scan_keys(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<Bytes>, StoreError> {
        let Some(request) = scan_request(range, limit) else { return Ok(Vec::new()) };
        let found = self.read(RangeRequest { keys_only: true, ..request }).await?;
        Ok(found.into_iter().map(|entry| entry.key).collect())
    }

    async fn have_keys(&self, ranges: Vec<Range<Bytes>>) -> Result<Vec<bool>, StoreError> {
        let mut found = vec![false; ranges.len()];
        let read =
            |(place, range)| Some((place, RangeRequest { keys_only: true, ..scan_request(range, 1)? }));
        let reads = Vec::from_iter(ranges.into_iter().enumerate().filter_map(read));
        for reads in reads.chunks(READS_IN_A_CALL) {
            let answer =
                self.leader.call(&TxnRequest::of_reads(reads.iter().map(|(_, it)| it.clone()))).await?;
            for ((place, _), op) in reads.iter().zip(answer.responses) {
                found[*place] = op.range.is_some_and(|it| !it.kvs.is_empty());
            }
        }
        Ok(found)
    }

    fn scan_replicas(
        &self,
        range: Range<Bytes>,
        limit: usize,
        with_values: bool,
    ) -> BoxStream<'_, Result<Entries, StoreError>> {
        let Some(request) = scan_request(range, limit) else { return Box::pin(futures::stream::empty()) };
        let time_limit = if with_values { VALUES_LIMIT } else { KEYS_LIMIT };
        each_member::scan(self, RangeRequest { keys_only: !with_values, ..request }, time_limit)
    }

    async fn replicas(&self) -> Result<Vec<Vec<String>>, StoreError> {
        let members = self.leader.call(&wire::MemberListRequest {}).await?.members;
        Ok(members.into_iter().filter(|it| !it.is_learner).map(|it| it.client_urls).collect())
    }

    fn group_id(&self) -> Option<u64> {
        self.leader.kinship().ours()
    }

    fn check_room(&self) -> Result<(), StoreError> {
        self.room.as_ref().map_or(Ok(()), |room| room.check())
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        check_writes(&writes)?;
        let count = writes.len();
        self.room.iter().for_each(|room| room.note_write(writes.iter().map(Write::bytes).sum()));
        // Even a single write is nested: etcd answers a flat transaction that has only guards from
        // one member's memory, which may be stale.
        let response = self.send(writes.into_iter().map(nested).collect()).await.inspect_err(|failure| {
            if let Some(room) = self.room.as_ref().filter(|_| failure.to_string().contains("space exceeded"))
            {
                room.note_alarm();
            }
        })?;
        self.observe(response.header.as_ref());
        let held: Vec<bool> =
            response.responses.into_iter().filter_map(|op| Some(op.txn?.succeeded)).collect();
        if held.len() != count {
            return Err(StoreError::Unknown(format!("etcd gave {} answers to {count} writes", held.len())));
        }
        Ok(held)
    }
}

fn scan_request(range: Range<Bytes>, limit: usize) -> Option<RangeRequest> {
    let (key, range_end) = bounds(range).filter(|_| limit > 0)?;
    // etcd adds one to the limit, which must not overflow.
    Some(RangeRequest { key, range_end, limit: limit.min(i32::MAX as usize) as i64, keys_only: false })
}

fn entries(found: Vec<KeyValue>) -> Entries {
    found.into_iter().map(|entry| (entry.key, entry.value)).collect()
}

fn nested(write: Write) -> RequestOp {
    let compare = write.guards.into_iter().map(comparison).collect();
    let success = write.ops.into_iter().filter_map(operation).collect();
    RequestOp { txn: Some(TxnRequest { compare, success }), ..Default::default() }
}

fn comparison(Guard { key, value }: Guard) -> Compare {
    match value {
        Some(_) => Compare { target: Compare::VALUE, key, version: None, value },
        None => Compare { target: Compare::VERSION, key, version: Some(0), value },
    }
}

fn operation(op: Op) -> Option<RequestOp> {
    Some(match op {
        Op::Put(key, value) => RequestOp { put: Some(PutRequest { key, value }), ..Default::default() },
        Op::Delete(range) => {
            let (key, range_end) = bounds(range)?;
            RequestOp { delete_range: Some(DeleteRangeRequest { key, range_end }), ..Default::default() }
        }
    })
}

/// A range as etcd takes it, or `None` if it is empty: etcd gives such ends other meanings.
fn bounds(range: Range<Bytes>) -> Option<(Bytes, Bytes)> {
    let start = range.start.max(Bytes::from_static(&[0]));
    (start < range.end).then_some((start, range.end))
}
