//! Which requests may go to etcd as one transaction.
//!
//! etcd judges every guard of a transaction before it changes any key. So a request joins a batch only if those before it change
//! no key that it guards or changes. The batch then does just what its requests would have done one after the other.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;

use crate::MAX_WRITE_OPS;
use crate::etcd::wire::{RequestOp, TxnRequest};

const MOST_BYTES: usize = 1 << 20;
const MOST_READS: usize = 256;
/// A scan of values counts as so many reads. It may bring megabytes, for which the whole batch waits.
const READS_IN_A_SCAN: usize = 8;

#[derive(Debug, PartialEq)]
pub enum Fit {
    Joins,
    /// It must follow an earlier request, in a later batch.
    Clashes,
    NoRoom,
}

/// The requests that have been offered to one batch.
#[derive(Default)]
pub struct Batch {
    /// Also those of requests that have clashed, so that none which follows from one of them overtakes it.
    put: BTreeSet<Bytes>,
    deleted: Vec<Range<Bytes>>,
    bytes: usize,
    ops: usize,
    reads: usize,
}

/// What one request touches.
#[derive(Default)]
struct Keys {
    guarded: Vec<Bytes>,
    put: Vec<Bytes>,
    deleted: Vec<Range<Bytes>>,
    ops: usize,
    reads: usize,
}

impl Keys {
    fn add(&mut self, request: &TxnRequest) {
        self.guarded.extend(request.compare.iter().map(|it| it.key.clone()));
        self.ops += request.compare.len() + request.success.len();
        for RequestOp { range, put, delete_range, txn } in &request.success {
            self.reads += range
                .as_ref()
                .map_or(0, |it| if it.range_end.is_empty() || it.keys_only { 1 } else { READS_IN_A_SCAN });
            self.put.extend(put.iter().map(|it| it.key.clone()));
            self.deleted.extend(delete_range.iter().map(|it| it.key.clone()..it.range_end.clone()));
            txn.iter().for_each(|nested| self.add(nested));
        }
    }
}

impl Batch {
    /// The first request always joins.
    pub fn offer(&mut self, request: &TxnRequest) -> Fit {
        let mut keys = Keys::default();
        keys.add(request);
        let (bytes, ops, reads) =
            (self.bytes + request.encoded_len(), self.ops + keys.ops, self.reads + keys.reads);
        if self.ops > 0 && (bytes > MOST_BYTES || ops > MAX_WRITE_OPS || reads > MOST_READS) {
            return Fit::NoRoom;
        }
        let clashes = keys.guarded.iter().chain(&keys.put).any(|key| self.changes(key))
            || keys.deleted.iter().any(|range| self.puts_in(range));
        self.put.extend(keys.put);
        self.deleted.extend(keys.deleted);
        if clashes {
            return Fit::Clashes;
        }
        (self.bytes, self.ops, self.reads) = (bytes, ops, reads);
        Fit::Joins
    }

    fn changes(&self, key: &Bytes) -> bool {
        self.put.contains(key) || self.deleted.iter().any(|range| range.contains(key))
    }

    fn puts_in(&self, range: &Range<Bytes>) -> bool {
        self.put.range::<Bytes, _>(&range.start..).next().is_some_and(|key| *key < range.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd::nested;
    use crate::{CommitStore, Guard, Memory, Op, Write};

    fn random_write(random: &mut fastrand::Rng) -> Write {
        let mut byte = |below| Bytes::from(vec![random.u8(1..below)]);
        let guards = vec![Guard { key: byte(7), value: Some(byte(4)).filter(|it| it[0] < 3) }];
        let op = if byte(4)[0] == 1 {
            Op::Delete(byte(4)..[byte(4)[0] + 3].to_vec().into())
        } else {
            Op::Put(byte(7), byte(3))
        };
        Write { guards, ops: vec![op] }
    }

    #[tokio::test]
    async fn a_batch_does_what_its_writes_would_do_in_turn() {
        let (mut random, merged, in_turn) =
            (fastrand::Rng::with_seed(1), Memory::default(), Memory::default());
        let mut joined = 0;
        for _ in 0..2000 {
            let (mut batch, mut writes) =
                (Batch::default(), Vec::from_iter((0..4).map(|_| random_write(&mut random))));
            writes.retain(|it| {
                batch.offer(&TxnRequest { compare: Vec::new(), success: vec![nested(it.clone())] })
                    == Fit::Joins
            });
            joined += writes.len();
            // As etcd does it.
            let mut held = Vec::new();
            for Write { guards, .. } in &writes {
                held.push(merged.get(guards[0].key.clone()).await.unwrap() == guards[0].value);
            }
            crate::commit::check_writes(&writes).unwrap();
            for (write, held) in writes.into_iter().zip(held) {
                if held {
                    merged.write(vec![Write { guards: Vec::new(), ..write.clone() }]).await.unwrap();
                }
                assert_eq!(in_turn.write(vec![write]).await.unwrap(), [held]);
            }
        }
        assert!((3000..7000).contains(&joined), "{joined} of 8,000 joined");
    }
}
