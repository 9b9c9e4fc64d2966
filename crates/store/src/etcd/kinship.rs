//! Which group a list of URLs means, when some of them may lead to the members of another.
//!
//! A retired member's address can go to another cluster's etcd. Every answer names its group, and the list means the group
//! that most of its URLs lead to. Nothing that any other says is used.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::channel::{Channel, Failure};
use super::memo::Memo;
use super::wire::{MemberListRequest, ResponseHeader, StatusRequest};

const TO_ANSWER: Duration = Duration::from_millis(750);

pub struct Kinship {
    /// Present if a lone member that answers could be a stranger. A supervisor sees to it that its own are not.
    pub memo: Option<Memo>,
    known: Mutex<Known>,
}

struct Known {
    /// The group that each URL last led to.
    heard: Vec<Option<u64>>,
    ours: Option<u64>,
}

impl Kinship {
    pub fn new(urls: usize, memo: Option<Memo>) -> Arc<Self> {
        Arc::new(Self { memo, known: Known { heard: vec![None; urls], ours: None }.into() })
    }

    /// Takes note of an answer from a member, and fails unless that is of our group.
    pub fn check(
        &self,
        member: usize,
        channel: &Channel,
        header: Option<&ResponseHeader>,
    ) -> Result<(), String> {
        let (mut known, group) = (self.known.lock(), Some(header.map_or(0, |it| it.cluster_id)));
        known.heard[member] = group;
        if 2 * known.heard.iter().filter(|it| **it == group).count() > known.heard.len() {
            known.ours = group;
        }
        if known.ours == group {
            return Ok(());
        }
        Err(format!("etcd at {} is not of the group that most of the listed URLs lead to", channel.address))
    }

    pub fn ours(&self) -> Option<u64> {
        self.known.lock().ours
    }

    pub fn is_ours(&self, header: Option<&ResponseHeader>) -> bool {
        header.is_some_and(|it| self.known.lock().ours == Some(it.cluster_id))
    }

    /// Finds out which group is ours, unless that is known.
    pub async fn settle(&self, members: &[Arc<Channel>]) -> Result<(), Failure> {
        if self.known.lock().ours.is_some() {
            return Ok(());
        }
        let ask = |number: usize| async move {
            (number, members[number].call_within(TO_ANSWER, &StatusRequest {}).await)
        };
        let mut answers: FuturesUnordered<_> = (0..members.len()).map(ask).collect();
        let (mut groups, mut trouble) = (Vec::new(), String::new());
        while let Some((number, answer)) = answers.next().await {
            match answer.map(|status| status.header) {
                Ok(header) if self.check(number, &members[number], header.as_ref()).is_ok() => return Ok(()),
                Ok(header) => groups.push((header.map_or(0, |it| it.cluster_id), &members[number])),
                Err(failure) => trouble = format!(" ({failure})"),
            }
        }
        let why = match groups.first() {
            Some((group, _)) if groups.iter().any(|(other, _)| other != group) => {
                "etcd's URLs lead to members of different groups; list only those of this cluster's".into()
            }
            Some((group, member)) if self.trusts(member, members).await => {
                self.known.lock().ours.get_or_insert(*group);
                return Ok(());
            }
            Some(_) => format!(
                "etcd answers at only {} of its {} URLs, which may lead to another cluster's by now; most of its members \
                 must be up, and those that are retired must be taken off the list{trouble}",
                groups.len(),
                members.len()
            ),
            None => {
                format!("etcd has no leader that can be reached; most of its members must be up{trouble}")
            }
        };
        Err(Failure::NotSent(why))
    }

    /// Whether to go by a member, though no more than half of the URLs have answered.
    async fn trusts(&self, member: &Channel, listed: &[Arc<Channel>]) -> bool {
        let Some(memo) = &self.memo else { return true };
        has_most_of(member, listed).await
            || member.call_within(TO_ANSWER, &memo.question()).await.is_ok_and(|it| memo.fits(listed, &it))
    }
}

/// Whether a member's group counts most of these addresses as its own.
async fn has_most_of(member: &Channel, listed: &[Arc<Channel>]) -> bool {
    let Ok(group) = member.call_within(TO_ANSWER, &MemberListRequest {}).await else { return false };
    let urls = || group.members.iter().flat_map(|it| &it.client_urls).filter_map(|url| url.split_once("://"));
    2 * listed.iter().filter(|it| urls().any(|(_, address)| address == it.address)).count() > listed.len()
}
