//! The few messages of etcd's v3 API that we use, declared by hand so that a build needs no `protoc`.
//!
//! Names and tags are those of etcd's `rpc.proto`. A `oneof` is written as optional fields, which
//! have the same encoding.

use std::borrow::Cow;

use bytes::Bytes;
use prost::Message;

/// A request, with the method that takes it and the answer that it gets.
pub trait Request: Message {
    const METHOD: &str;
    type Response: Message + Default;

    /// The transaction that does the same, if there is one, and how to read its answer.
    fn as_txn(&self) -> Option<(Cow<'_, TxnRequest>, Reading<Self::Response>)> {
        None
    }
}

pub type Reading<T> = fn(TxnResponse) -> Option<T>;

impl Request for RangeRequest {
    const METHOD: &str = "/etcdserverpb.KV/Range";
    type Response = RangeResponse;

    fn as_txn(&self) -> Option<(Cow<'_, TxnRequest>, Reading<RangeResponse>)> {
        let read =
            |mut it: TxnResponse| Some(RangeResponse { header: it.header, ..it.responses.pop()?.range? });
        Some((Cow::Owned(TxnRequest::of_reads([self.clone()])), read))
    }
}

impl Request for TxnRequest {
    const METHOD: &str = "/etcdserverpb.KV/Txn";
    type Response = TxnResponse;

    fn as_txn(&self) -> Option<(Cow<'_, TxnRequest>, Reading<TxnResponse>)> {
        Some((Cow::Borrowed(self), Some))
    }
}

macro_rules! methods {
    ($($method:literal: $request:ty => $response:ty,)*) => {$(
        impl Request for $request {
            const METHOD: &str = concat!("/etcdserverpb.", $method);
            type Response = $response;
        }
    )*};
}

methods! {
    "Maintenance/Status": StatusRequest => StatusResponse,
    "Maintenance/Alarm": AlarmRequest => AlarmResponse,
    "Maintenance/Defragment": DefragmentRequest => (),
    "Maintenance/HashKV": HashRequest => StoreHash,
    "Maintenance/MoveLeader": MoveLeaderRequest => (),
    "Cluster/MemberList": MemberListRequest => MemberListResponse,
    "Cluster/MemberAdd": MemberAddRequest => MemberAddResponse,
    "Cluster/MemberRemove": MemberRemoveRequest => (),
    "Cluster/MemberUpdate": MemberUpdateRequest => (),
    "Cluster/MemberPromote": MemberPromoteRequest => (),
}

#[derive(Clone, Copy, Message)]
pub struct ResponseHeader {
    #[prost(uint64, tag = 1)]
    pub cluster_id: u64,
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int64, tag = 3)]
    pub revision: i64,
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(int64, tag = 2)]
    pub create_revision: i64,
    /// How often it has been written since then.
    #[prost(int64, tag = 4)]
    pub version: i64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct RangeRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub range_end: Bytes,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    #[prost(bool, tag = "8")]
    pub keys_only: bool,
}

#[derive(Message)]
pub struct RangeResponse {
    #[prost(message, optional, tag = 1)]
    pub header: Option<ResponseHeader>,
    #[prost(message, repeated, tag = 2)]
    pub kvs: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct PutRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct DeleteRangeRequest {
    #[prost(bytes = "bytes", tag = 1)]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub range_end: Bytes,
}

/// Compares for equality, which is the default.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 2)]
    pub target: i32,
    #[prost(bytes = "bytes", tag = 3)]
    pub key: Bytes,
    #[prost(int64, optional, tag = 4)]
    pub version: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = 7)]
    pub value: Option<Bytes>,
}

impl Compare {
    pub const VERSION: i32 = 0;
    pub const VALUE: i32 = 3;
}

#[derive(Clone, Message)]
pub struct RequestOp {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeRequest>,
    #[prost(message, optional, tag = 2)]
    pub put: Option<PutRequest>,
    #[prost(message, optional, tag = 3)]
    pub delete_range: Option<DeleteRangeRequest>,
    #[prost(message, optional, tag = 4)]
    pub txn: Option<TxnRequest>,
}

#[derive(Message)]
pub struct ResponseOp {
    #[prost(message, optional, tag = 1)]
    pub range: Option<RangeResponse>,
    #[prost(message, optional, tag = 4)]
    pub txn: Option<TxnResponse>,
}

#[derive(Clone, Message)]
pub struct TxnRequest {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<RequestOp>,
}

impl TxnRequest {
    pub fn of_reads(reads: impl IntoIterator<Item = RangeRequest>) -> Self {
        let op = |read| RequestOp { range: Some(read), ..Default::default() };
        Self { compare: Vec::new(), success: reads.into_iter().map(op).collect() }
    }

    /// The first key that it reads or changes, or an empty one.
    pub fn first_key(&self) -> &[u8] {
        match self.success.first() {
            Some(RequestOp { range: Some(RangeRequest { key, .. }), .. })
            | Some(RequestOp { put: Some(PutRequest { key, .. }), .. })
            | Some(RequestOp { delete_range: Some(DeleteRangeRequest { key, .. }), .. }) => key,
            Some(RequestOp { txn: Some(nested), .. }) => nested.first_key(),
            _ => &[],
        }
    }
}

#[derive(Message)]
pub struct TxnResponse {
    #[prost(message, optional, tag = 1)]
    pub header: Option<ResponseHeader>,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    pub responses: Vec<ResponseOp>,
}

#[derive(Message)]
pub struct StatusRequest {}

#[derive(Clone, Message)]
pub struct StatusResponse {
    #[prost(message, optional, tag = 1)]
    pub header: Option<ResponseHeader>,
    #[prost(string, tag = 2)]
    pub version: String,
    #[prost(uint64, tag = 3)]
    pub db_size: u64,
    #[prost(uint64, tag = 4)]
    pub leader: u64,
    #[prost(uint64, tag = 5)]
    pub raft_index: u64,
    #[prost(uint64, tag = 6)]
    pub raft_term: u64,
    #[prost(string, repeated, tag = 8)]
    pub errors: Vec<String>,
    #[prost(uint64, tag = 9)]
    pub db_size_in_use: u64,
    #[prost(bool, tag = 10)]
    pub is_learner: bool,
}

#[derive(Message)]
pub struct DefragmentRequest {}

/// Lists the alarms, which is the default.
#[derive(Message)]
pub struct AlarmRequest {
    #[prost(int32, tag = 1)]
    pub action: i32,
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int32, tag = 3)]
    pub alarm: i32,
}

impl AlarmRequest {
    pub const DEACTIVATE: i32 = 2;
    pub const NOSPACE: i32 = 1;
}

#[derive(Message)]
pub struct AlarmResponse {
    #[prost(message, repeated, tag = 2)]
    pub alarms: Vec<AlarmMember>,
}

#[derive(Message)]
pub struct AlarmMember {
    #[prost(uint64, tag = 1)]
    pub member_id: u64,
    #[prost(int32, tag = 2)]
    pub alarm: i32,
}

#[derive(Message)]
pub struct HashRequest {
    #[prost(int64, tag = 1)]
    pub revision: i64,
}

/// A checksum of a member's keys and values, up to some revision.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct StoreHash {
    /// The checksum.
    #[prost(uint32, tag = 2)]
    pub hash: u32,
    /// The revision of the member's last compaction. Checksums compare only if these are equal.
    #[prost(int64, tag = 3)]
    pub compacted: i64,
}

#[derive(Message)]
pub struct MoveLeaderRequest {
    #[prost(uint64, tag = 1)]
    pub target_id: u64,
}

/// One entry of a group's list of members.
#[derive(Clone, Message)]
pub struct Member {
    /// Its identity, which is never given out twice.
    #[prost(uint64, tag = 1)]
    pub id: u64,
    /// Where the other members reach it.
    #[prost(string, repeated, tag = 3)]
    pub peer_urls: Vec<String>,
    /// Where clients reach it, once it has run.
    #[prost(string, repeated, tag = 4)]
    pub client_urls: Vec<String>,
    /// A learner gets the log, but has no vote.
    #[prost(bool, tag = 5)]
    pub is_learner: bool,
}

#[derive(Message)]
pub struct MemberListRequest {}

#[derive(Message)]
pub struct MemberListResponse {
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<Member>,
}

#[derive(Message)]
pub struct MemberAddRequest {
    #[prost(string, repeated, tag = 1)]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = 2)]
    pub is_learner: bool,
}

#[derive(Message)]
pub struct MemberAddResponse {
    #[prost(message, optional, tag = 2)]
    pub member: Option<Member>,
}

#[derive(Message)]
pub struct MemberRemoveRequest {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

#[derive(Message)]
pub struct MemberUpdateRequest {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(string, repeated, tag = 2)]
    pub peer_urls: Vec<String>,
}

#[derive(Message)]
pub struct MemberPromoteRequest {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

/// An entry of a member's log, from `raft.proto`.
#[derive(Message)]
pub struct Entry {
    #[prost(message, optional, tag = 4)]
    pub data: Option<InternalRaftRequest>,
}

#[derive(Message)]
pub struct InternalRaftRequest {
    #[prost(message, optional, tag = 6)]
    pub txn: Option<TxnRequest>,
}
