//! Reading from each member of a group by itself, so that their answers can be compared.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream, FuturesUnordered};
use parking_lot::Mutex;

use super::channel::Channel;
use super::wire::{MemberListRequest, RangeRequest};
use super::{Etcd, entries};
use crate::commit::{Entries, StoreError};

/// One answer from each listed member, however many URLs lead to it. If that leaves only one, a member that is not listed follows.
pub fn scan(
    etcd: &Etcd,
    request: RangeRequest,
    limit: Duration,
) -> BoxStream<'_, Result<Entries, StoreError>> {
    let (listed, kinship) = (etcd.leader.members(), etcd.leader.kinship());
    let heard = Arc::new(Mutex::new(BTreeSet::new()));
    let ask = |number: usize| {
        let (request, heard) = (request.clone(), heard.clone());
        async move {
            let found = listed[number].call_in(kinship.ours(), limit, &request).await?;
            kinship.settle(listed).await?;
            kinship.check(number, &listed[number], found.header.as_ref()).map_err(StoreError::Refused)?;
            let is_new = heard.lock().insert(found.header.map_or(0, |it| it.member_id));
            Ok(is_new.then(|| entries(found.kvs)))
        }
    };
    let answers: FuturesUnordered<_> = (0..listed.len()).map(ask).collect();
    let second_opinion = async move {
        let heard = heard.lock().clone();
        if heard.len() != 1 || listed.len() == 1 {
            return None;
        }
        let members = etcd.leader.call(&MemberListRequest {}).await.ok()?.members;
        let others = members.into_iter().filter(|it| !it.is_learner && !heard.contains(&it.id));
        for url in Vec::from_iter(others.flat_map(|it| it.client_urls)) {
            if let Ok(member) = Channel::new(&url, &etcd.credentials)
                && listed.iter().all(|it| it.address != member.address)
                && let Ok(found) = member.call_within(limit, &request).await
                && kinship.is_ours(found.header.as_ref())
                && found.header.as_ref().is_some_and(|it| !heard.contains(&it.member_id))
            {
                return Some(Ok(entries(found.kvs)));
            }
        }
        None
    };
    let answers = answers.filter_map(|answer: Result<_, StoreError>| ready(answer.transpose()));
    answers.chain(stream::once(second_opinion).filter_map(ready)).boxed()
}
