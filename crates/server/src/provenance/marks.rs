//! Telling the cluster's pack store from a wrong one, such as the bare mount point of a shared folder.
//!
//! Each commit group notes the name of a *mark*, an object with a random name that is put in the group's cell once. A
//! server that does not find it stores nothing there, as if the pack store were down. So its commits stay in the log.
//!
//! A group that has been lost has no such note. So the first cell also has a *reminder* of each group whose cell is another,
//! and each of those has one of the first group. A cell without any mark of a group is not new if there is a reminder of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all, try_join_all};
use pagefold_format::{DatabaseId, Locator, Version};
use pagefold_history::{Archive, Checkpoint, Error, Folder, Options};
use pagefold_protocol::Refusal;
use pagefold_store::gauge::MARKS;
use pagefold_store::space::Space;
use pagefold_store::{PackEntry, PackError, PackStore, in_one_mount};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::commit_store::groups::{Group, Groups, MARK_KEY};
use crate::commit_store::keys::Key;
use crate::ownership::OwnershipRecord;
use crate::provenance::sole_use::{self, Permission, SoleUse};
use crate::provenance::stamps;
use crate::single_flight::SingleFlight;

const REMINDERS: &str = "cells";
const CHECK_EVERY: Duration = Duration::from_secs(3);
const STAMP_EVERY: Duration = Duration::from_secs(60);
const TO_STAMP: Duration = Duration::from_secs(2);
/// How long a server that finds a mark has to say so, before that counts as lost.
const TO_OBJECT: Duration = Duration::from_secs(7);
/// How many of a group's databases are looked for in a pack store that is to get its first mark.
const SAMPLE: usize = 256;
/// How the keys begin that may stand for something in the pack store: databases, names and the log of actions.
const NEED_THE_STORE: [&str; 3] = ["db/", "name/", "actions-head"];

/// What a group knows of its pack store.
#[derive(Clone, Serialize, Deserialize)]
struct Note {
    mark: String,
    /// A repair is about to replace the mark, unless a server that finds it clears this.
    is_doubted: bool,
}

#[derive(Clone)]
enum Finding {
    Present(String),
    /// The name of an object that would make the store pass.
    Absent(String),
    /// It is the pack store of the server that this is a copy of.
    Taken,
    /// The commit store has either moved or been copied, and the pack store has not.
    MayBeTaken,
}

/// What a group's databases say of a pack store that has no mark.
enum Sample {
    NoPacks,
    Found,
    /// The name of an object that would make the store pass.
    Lacks(String),
}

/// A pack store that takes nothing unless it is the cluster's.
pub struct Marked {
    store: Arc<dyn PackStore>,
    groups: Arc<Groups>,
    home: u16,
    sole_use: Option<Arc<SoleUse>>,
    /// The last for each group.
    findings: Mutex<BTreeMap<u16, Finding>>,
    /// The id that each group's etcd had when its mark was last found.
    etcd_ids: Mutex<BTreeMap<u16, u64>>,
    checks: SingleFlight<u16, Result<Finding, PackError>>,
    /// The pairs of marks beside which this server has seen to the reminders.
    reminded: Mutex<BTreeSet<(String, String)>>,
}

impl Marked {
    /// The pack stores' names, unless they are inside this server's folder or its supervisors' own.
    pub fn names(&self) -> String {
        self.sole_use.as_ref().map(|it| it.names().join(", ")).unwrap_or_default()
    }

    pub fn new(
        store: Arc<dyn PackStore>,
        groups: Arc<Groups>,
        home: u16,
        sole_use: Option<Arc<SoleUse>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            store,
            groups,
            home,
            sole_use,
            findings: Mutex::default(),
            etcd_ids: Mutex::default(),
            checks: SingleFlight::default(),
            reminded: Mutex::default(),
        })
    }

    /// Checks the groups of this server's cell, and any other that it has used.
    pub async fn check_all(&self) {
        let mut numbers: BTreeSet<_> = self.findings.lock().keys().copied().collect();
        numbers.extend(self.in_cell_of(self.home).iter().map(|group| group.number));
        if self.groups.are_private() {
            // No other server can doubt or replace a mark.
            numbers.retain(|number| !matches!(self.findings.lock().get(number), Some(Finding::Present(_))));
        }
        join_all(numbers.into_iter().map(|number| timeout(10 * CHECK_EVERY, self.check(number)))).await;
    }

    pub async fn keep_checking(self: Arc<Self>) {
        loop {
            self.check_all().await;
            _ = futures::join!(sleep(CHECK_EVERY), timeout(CHECK_EVERY, self.leave_reminders()));
        }
    }

    /// Has the first cell and each other that this server has found its mark in remember one another.
    async fn leave_reminders(&self) {
        let leave = async |(number, finding): (u16, Finding)| {
            let marks = (finding.mark()?, self.last_mark(0).await?);
            if !self.reminded.lock().contains(&marks) {
                let keeper = self.group_in(self.cell_of_group(number)).unwrap_or(number);
                for name in [reminder(0, number), reminder(keeper, 0)] {
                    if !self.has(&name).await? {
                        self.put(&name, "That group's packs are in another cell.\n".into()).await?;
                    }
                }
                self.reminded.lock().insert(marks);
            }
            Ok::<_, PackError>(())
        };
        let mut findings = self.findings.lock().clone();
        findings.retain(|number, _| self.cell_of_group(*number) != self.cell_of_group(0));
        for error in join_all(findings.into_iter().map(leave)).await.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "could not leave a reminder of a cell");
        }
    }

    async fn last_mark(&self, number: u16) -> Result<String, PackError> {
        let last = self.findings.lock().get(&number).cloned();
        match last {
            Some(finding) => finding.mark(),
            None => self.check(number).await?.mark(),
        }
    }

    /// Whether another cell remembers that a group has had a cell, and the one that it has now knows nothing of it.
    async fn has_lost_cell(&self, group: &Group) -> Result<bool, PackError> {
        let (own, first) = (self.cell_of_group(group.number), self.cell_of_group(0));
        let marks_of = |number| format!("{MARKS}/{}", Locator::start_of(number));
        let number = if own == first { 0 } else { group.number };
        if self.cell_count() == 1 || !self.store.list(&marks_of(number)).await?.is_empty() {
            return Ok(false);
        }
        let others = (0..self.cell_count()).filter(|cell| (*cell == first) != (own == first));
        for keeper in Vec::from_iter(others.filter_map(|cell| self.group_in(cell))) {
            if self.has(&reminder(keeper, number)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if a group's cell is not the one that it has had. One whose commit store is down can't say.
    pub async fn unless_any_cell_is_missing(&self) -> Result<(), Refusal> {
        let check = async |group: Arc<Group>| match key(&group).get().await {
            Ok(_) => self.mark_to_read(&format!("{}/", group.database_id(0))).await.map(drop),
            Err(_) => Ok(()),
        };
        let passed = try_join_all(self.groups.all().into_iter().map(check)).await.map(drop);
        passed.map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    /// The mark of this server's home, while it is using that.
    pub fn home_mark(&self) -> Option<String> {
        self.findings.lock().get(&self.home)?.clone().mark().ok()
    }

    /// See [`stamps`].
    pub async fn stamp(&self) {
        if let Some((home, mark)) = self.groups.numbered(self.home).zip(self.home_mark())
            && self.sole_use.is_some()
            && let Ok(Err(error)) = timeout(TO_STAMP, stamps::stamp(&home, self, &mark)).await
        {
            tracing::debug!(%error, "could not stamp the pack store");
        }
    }

    pub async fn keep_stamping(self: Arc<Self>) {
        loop {
            sleep(STAMP_EVERY).await;
            self.stamp().await;
        }
    }

    /// Tells this server's copies that the pack store is in use.
    pub async fn keep_answering_copies(self: Arc<Self>) {
        loop {
            if let Some((home, mark)) = self.groups.numbered(self.home).zip(self.home_mark())
                && let Err(error) = sole_use::answer(&home, &*self.store, &mark).await
            {
                tracing::debug!(%error, "could not look for a copy's question");
            }
            sleep(sole_use::LISTEN_EVERY).await;
        }
    }

    /// Fails if a group's URLs have come to lead to an etcd whose mark is not here. That is another cluster's.
    pub async fn unless_strange(&self, number: u16) -> Result<(), Refusal> {
        while self.has_new_etcd(number) {
            let mark = self.check(number).await.and_then(Finding::mark);
            mark.map_err(|error| {
                Refusal::Later(format!("--etcd leads to another group than it did, and {error}"))
            })?;
        }
        Ok(())
    }

    fn has_new_etcd(&self, number: u16) -> bool {
        let known = self.etcd_ids.lock().get(&number).copied();
        known.is_some() && known != self.groups.numbered(number).and_then(|it| it.store.group_id())
    }

    /// Fails if any cell was last found to be a wrong one.
    pub fn health(&self) -> Result<(), Refusal> {
        let passed = self.findings.lock().values().try_for_each(|it| it.clone().mark().map(drop));
        passed.map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    /// The same after a look at every group's. One whose commit store is down can't say.
    pub async fn check_every_cell(&self) -> Result<(), Refusal> {
        let check = async |group: Arc<Group>| match key(&group).get().await {
            Ok(_) => self.check(group.number).await?.mark().map(drop),
            Err(_) => Ok(()),
        };
        let passed = try_join_all(self.groups.all().into_iter().map(check)).await;
        passed.map_err(|error| Refusal::Unavailable(error.to_string()))?;
        self.leave_reminders().await;
        Ok(())
    }

    /// For a recovery, which is an operator's word that this cluster takes the place of any that used the pack store before.
    pub async fn confirm_move(&self) {
        let is_refused = |it: &Finding| matches!(it, Finding::Taken | Finding::MayBeTaken);
        let Some(sole_use) = &self.sole_use else { return };
        sole_use.confirm_move();
        // Each group then says so to its own servers.
        let groups = self.groups.all();
        if self.findings.lock().get(&self.home).is_none_or(is_refused) {
            join_all(groups.iter().map(|group| timeout(4 * CHECK_EVERY, self.check(group.number)))).await;
        }
        if self.home_mark().is_some() {
            let outcomes =
                join_all(groups.iter().map(|it| timeout(4 * CHECK_EVERY, self.catch_up(it)))).await;
            for error in outcomes.into_iter().flatten().filter_map(Result::err) {
                tracing::warn!(%error, "could not stamp the pack store");
            }
        }
    }

    /// Stamps for a group that has gone back. A claim does that too, but this server may have made its own before.
    async fn catch_up(&self, group: &Group) -> Result<(), PackError> {
        // A group that is down must not hold a recovery up.
        let Ok(Ok(Some(note))) = timeout(TO_STAMP, key(group).get()).await else { return Ok(()) };
        if stamps::is_behind(group, &*self.store, &note.mark).await? {
            stamps::stamp(group, self, &self.check(group.number).await?.mark()?).await?;
        }
        Ok(())
    }

    /// Marks anew each cell whose mark no server finds.
    ///
    /// Only the operator can tell a lost store from a missing mount. So unless it is on their word, this needs the last
    /// versions that a `source` has of each id, and is refused if the cluster has folded any later one.
    pub async fn replace_lost(&self, source: Option<&BTreeMap<DatabaseId, Version>>) -> Result<(), Refusal> {
        let is_lost = async |group: Arc<Group>| {
            matches!(timeout(CHECK_EVERY, self.check(group.number)).await, Ok(Ok(Finding::Absent(_))))
                .then_some(group)
        };
        let lost: Vec<_> =
            join_all(self.groups.all().into_iter().map(is_lost)).await.into_iter().flatten().collect();
        if let Some(source) = source {
            try_join_all(lost.iter().map(|group| self.check_covered(group, source))).await?;
        }
        let replace = async |group: Arc<Group>| {
            let key = key(&group);
            let mut old = key.get().await.map_err(unavailable)?;
            if let Some(old) = old.as_mut().filter(|_| !self.groups.are_private()) {
                let doubted = Note { is_doubted: true, ..old.clone() };
                key.swap(Some(old), Some(&doubted)).await.map_err(unavailable)?;
                *old = doubted;
                sleep(TO_OBJECT).await;
            }
            if self.mark(&group, old.as_ref()).await? {
                tracing::warn!(group = group.number, "took a new pack store in place of a lost one");
                if let Some((old, new)) = old.zip(key.get().await.map_err(unavailable)?) {
                    self.store.put(&replaced(&old.mark), new.mark.into()).await?;
                }
            }
            // The first may join one that began before the change.
            self.check(group.number).await?;
            self.check(group.number).await.map(drop)
        };
        let replacements = lost.into_iter().map(replace);
        for error in join_all(replacements).await.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "could not mark the pack store");
        }
        Ok(())
    }

    async fn check_covered(
        &self,
        group: &Arc<Group>,
        source: &BTreeMap<DatabaseId, Version>,
    ) -> Result<(), Refusal> {
        // A group that was lost too can't tell what its cell had.
        if key(group).get().await?.is_none()
            && self.has_lost_cell(group).await.map_err(|error| Refusal::Later(error.to_string()))?
        {
            return Err(Refusal::Invalid(format!(
                "the servers do not find the cell of group {}. Check their mounts and --packs. If it is really lost, run \
                 this again with --new-pack-store",
                group.number
            )));
        }
        let (archive, mut after) = (self.archive_of(group), Some(group.database_id(0)));
        let check = async |record: &OwnershipRecord| {
            let folded = match archive.current_checkpoint(record.listing.id, record.label()).await {
                Err(Error::Unavailable(why)) => return Err(Refusal::Later(why)),
                Err(_) => return Ok(()),
                Ok(folded) => folded,
            };
            let ids = folded.ancestors().iter().chain([&folded.id]);
            let last = ids.filter_map(|id| source.get(id)).max().copied().unwrap_or_default();
            if folded.layers().next().is_none() || last >= folded.last_write() {
                return Ok(());
            }
            Err(Refusal::Invalid(format!(
                "the servers do not find the cluster's pack store, and that has commits of {} which the source lacks. \
                 Check their mounts and --packs. If it is really lost, run this again with --new-pack-store",
                record.listing.name
            )))
        };
        while let Some(id) = after {
            let records = OwnershipRecord::key(group, id).following(SAMPLE).await?;
            try_join_all(records.iter().map(check)).await?;
            after = records.get(SAMPLE - 1).map(|last| last.listing.id);
        }
        Ok(())
    }

    fn archive_of(&self, group: &Group) -> Arc<Archive> {
        let (commits, options) =
            (group.store.clone(), Options { cache_bytes: 1 << 20, ..Options::default() });
        Archive::new(Arc::new(move |_| commits.clone()), self.store.clone(), options)
    }

    /// Moves a group on from a mark that is missing, where that is no guess. Says whether it has tried to.
    async fn move_on(&self, group: &Group, note: &Note) -> Result<bool, PackError> {
        // The commit store is a copy from before this store took the place of a lost one.
        match self.store.get(&replaced(&note.mark)).await {
            Err(PackError::Missing(_)) => {}
            found => {
                let new = Note { mark: String::from_utf8_lossy(&found?).into(), is_doubted: false };
                if new.mark.starts_with(MARKS) && self.has(&new.mark).await? {
                    return key(group).swap(Some(note), Some(&new)).await.map(|_| true).map_err(unavailable);
                }
            }
        }
        // A lone server starts with another store, and has left nothing in the first.
        if !self.groups.are_private() || self.findings.lock().contains_key(&group.number) {
            return Ok(false);
        }
        for start in NEED_THE_STORE {
            let range = Bytes::from(start)..[start.as_bytes(), &[0xff]].concat().into();
            if !group.store.scan_keys(range, 1).await.map_err(unavailable)?.is_empty() {
                return Ok(false);
            }
        }
        self.mark(group, Some(note)).await.map(|_| true)
    }

    fn in_cell_of(&self, number: u16) -> Vec<Arc<Group>> {
        let mut groups = self.groups.all();
        groups.retain(|group| self.cell_of_group(group.number) == self.cell_of_group(number));
        groups
    }

    /// The group that speaks for an object's cell, and what is known of it. One that misses its mark comes first.
    fn witness(&self, name: &str) -> (u16, Option<Finding>) {
        let id = name.rsplit('/').skip(1).filter_map(|part| part.parse::<DatabaseId>().ok()).last();
        let own = id.and_then(|id| self.groups.known(id)).map_or(self.home, |group| group.number);
        let findings = self.findings.lock();
        let in_cell = findings.iter().filter(|(it, _)| self.cell_of_group(**it) == self.cell_of_group(own));
        let in_cell = in_cell
            .filter(|(it, finding)| !matches!(finding, Finding::Present(_)) || !self.has_new_etcd(**it));
        let worst = in_cell.min_by_key(|(_, finding)| matches!(finding, Finding::Present(_)));
        worst.map_or((own, None), |(number, finding)| (*number, Some(finding.clone())))
    }

    /// Fails if an object's cell was last found to be a wrong one, and still is.
    async fn unless_wrong(&self, name: &str) -> Result<(), PackError> {
        while let (number, Some(Finding::Absent(_) | Finding::Taken | Finding::MayBeTaken)) =
            self.witness(name)
        {
            self.check(number).await?.mark()?;
        }
        Ok(())
    }

    /// Makes a change. It counts only if the marks were in the same store before and after it, since a mount can come or go
    /// at any time.
    async fn guard<F: Future<Output = Result<(), PackError>>>(
        &self,
        name: &str,
        change: impl Fn() -> F,
    ) -> Result<(), PackError> {
        in_one_mount(&*self.store, || self.between_marks(name, change())).await
    }

    async fn between_marks(
        &self,
        name: &str,
        change: impl Future<Output = Result<(), PackError>>,
    ) -> Result<(), PackError> {
        let before = self.marks_to_change(name).await?;
        change.await?;
        if !self.may_be_unmounted() {
            return Ok(());
        }
        let after = self.marks_to_change(name).await?;
        before
            .iter()
            .zip(&after)
            .find(|(old, new)| old != new)
            .map_or(Ok(()), |(old, _)| Err(wrong_store(old)))
    }

    /// Finds the mark of an object's cell, and of each to which that passes its changes on.
    async fn marks_to_change(&self, name: &str) -> Result<Vec<String>, PackError> {
        let mut marks = vec![self.mark_to_change(name).await?];
        for group in self.store.successors(self.witness(name).0).await? {
            marks.push(self.mark_to_change(&format!("{}/", Locator::start_of(group))).await?);
        }
        Ok(marks)
    }

    async fn mark_to_change(&self, name: &str) -> Result<String, PackError> {
        self.unless_wrong(name).await?;
        match self.witness(name) {
            (_, Some(Finding::Present(mark))) if self.still_has(&mark).await? => Ok(mark),
            (number, _) => self.check(number).await?.mark(),
        }
    }

    /// A mark that shows an object's cell to be the cluster's. A reader need not wait to hear whether this is a copy.
    async fn mark_to_read(&self, name: &str) -> Result<String, PackError> {
        let (number, finding) = self.witness(name);
        if let Some(Finding::Present(mark)) = finding
            && self.still_has(&mark).await?
        {
            return Ok(mark);
        }
        let group = self.groups.numbered(number).expect("no group is forgotten");
        match key(&group).get().await.map_err(unavailable)? {
            Some(note) if self.has(&note.mark).await? => Ok(note.mark),
            _ => self.check(number).await?.mark(),
        }
    }

    /// A group that is nobody's home has no server to call. So it waits to hear whether the home is a copy.
    fn await_home(&self, number: u16) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let is_beside =
                number != self.home && self.cell_of_group(number) == self.cell_of_group(self.home);
            if is_beside && !self.findings.lock().keys().any(|it| [number, self.home].contains(it)) {
                // A home that is down must not stop the others.
                _ = self.check(self.home).await;
            }
        })
    }

    async fn still_has(&self, mark: &str) -> Result<bool, PackError> {
        Ok(!self.may_be_unmounted() || self.has(mark).await?)
    }

    async fn has(&self, mark: &str) -> Result<bool, PackError> {
        self.store.has(mark).await
    }

    async fn check(&self, number: u16) -> Result<Finding, PackError> {
        let check = async {
            let group = self.groups.numbered(number).expect("no group is forgotten");
            let (asked, finding) = (group.store.group_id(), self.find(&group).await?);
            if let (Finding::Present(_), Some(id)) = (&finding, asked.or(group.store.group_id())) {
                self.etcd_ids.lock().insert(number, id);
            }
            let last = self.findings.lock().insert(number, finding.clone());
            if let (Err(error), None | Some(Finding::Present(_))) = (finding.clone().mark(), last) {
                tracing::error!(%error, "stores no packs");
            }
            Ok(finding)
        };
        self.checks.share(number, check).await
    }

    async fn find(&self, group: &Arc<Group>) -> Result<Finding, PackError> {
        let key = key(group);
        loop {
            if let Some(note) = key.get().await.map_err(unavailable)? {
                if !self.has(&note.mark).await? {
                    if self.move_on(group, &note).await? {
                        continue;
                    }
                    return Ok(Finding::Absent(note.mark));
                } else if note.is_doubted {
                    let found = Note { is_doubted: false, ..note.clone() };
                    key.swap(Some(&note), Some(&found)).await.map_err(unavailable)?;
                }
                self.await_home(group.number).await;
                let claim = match &self.sole_use {
                    Some(sole_use) => sole_use.claim(group, &*self.store, &note.mark).await?,
                    None => Permission::Granted,
                };
                return Ok(match claim {
                    Permission::Granted => Finding::Present(note.mark),
                    Permission::Taken => Finding::Taken,
                    Permission::Unconfirmed => Finding::MayBeTaken,
                });
            }
            // A server that has the groups in another order would put the mark in another's cell.
            group.check_number().await.map_err(unavailable)?;
            if let Some(mark) = self.lacks(group).await? {
                return Ok(Finding::Absent(mark));
            }
            self.mark(group, None).await?;
        }
    }

    /// What speaks against a group's first mark: the store lacks another group's, or the packs of an earlier release.
    async fn lacks(&self, group: &Arc<Group>) -> Result<Option<String>, PackError> {
        let cell = self.in_cell_of(group.number);
        let notes = join_all(cell.iter().map(async |other| key(other).get().await)).await;
        for note in notes.iter().flatten().flatten() {
            if !self.has(&note.mark).await? {
                return Ok(Some(note.mark.clone()));
            }
        }
        if self.has_lost_cell(group).await? {
            return Ok(Some(accepted(group)));
        }
        let mut verdict = self.sample(group).await?;
        if !notes.iter().flatten().any(Option::is_some) {
            // A group with no packs can't tell by itself, and so waits for any that is down.
            for other in &cell {
                if matches!(verdict, Sample::NoPacks) && other.number != group.number {
                    verdict = self.sample(other).await?;
                }
            }
        }
        // The supervisors' own Ceph has no mark, so its servers can't tell a copy of their commit store that it is in use.
        let home = self.groups.numbered(self.home).expect("no group is forgotten");
        if matches!(verdict, Sample::Found)
            && supervised_key(&home).get().await.map_err(unavailable)?.is_some()
            && !self.has(&accepted(group)).await?
        {
            return Ok(Some(accepted(group)));
        }
        Ok(if let Sample::Lacks(name) = verdict { Some(name) } else { None })
    }

    /// Looks for the packs of some of a group's databases.
    async fn sample(&self, group: &Arc<Group>) -> Result<Sample, PackError> {
        let archive = self.archive_of(group);
        let records = OwnershipRecord::key(group, group.database_id(0)).following(SAMPLE).await;
        let mut has_packs = false;
        for record in records.map_err(unavailable)? {
            let home = match archive.current_checkpoint(record.listing.id, record.label()).await {
                Err(Error::Unavailable(why)) => return Err(unavailable(why)),
                found => found.ok().and_then(|it| it.layers().next().map(|layer| layer.parent())),
            };
            if let Some(home) = home {
                if !self.store.list(&home).await?.is_empty() || self.has_tombstone(record.listing.id).await? {
                    return Ok(Sample::Found);
                }
                has_packs = true;
            }
        }
        let by_hand = accepted(group);
        if !has_packs {
            return Ok(Sample::NoPacks);
        }
        Ok(if self.has(&by_hand).await? { Sample::Found } else { Sample::Lacks(by_hand) })
    }

    /// A commit store that has gone back names packs that have since been purged.
    async fn has_tombstone(&self, id: DatabaseId) -> Result<bool, PackError> {
        let mut folder = Folder::list(&*self.store, id).await.map_err(unavailable)?;
        let found = folder.read(&*self.store).await.map_err(unavailable)?;
        Ok(found.checkpoints.iter().any(Checkpoint::is_tombstone))
    }

    /// Puts a new mark, and says whether the group took it. Of several servers at once, it takes one's.
    async fn mark(&self, group: &Group, old: Option<&Note>) -> Result<bool, PackError> {
        let mark = format!("{MARKS}/{}/{:032x}", group.database_id(0), fastrand::u128(..));
        self.store.put(&mark, "A Pagefold cluster knows its pack store by this.\n".into()).await?;
        let note = Note { mark, is_doubted: false };
        let is_taken = key(group).swap(old, Some(&note)).await.map_err(unavailable)?;
        if !is_taken {
            self.store.delete(&note.mark).await?;
        } else if let Some(sole_use) = &self.sole_use {
            sole_use.take(group).await?;
        }
        Ok(is_taken)
    }

    /// A pack that a wrong store lacks is not lost.
    async fn read(&self, name: &str, read: Result<Bytes, PackError>) -> Result<Bytes, PackError> {
        if matches!(read, Err(PackError::Missing(_))) {
            self.unless_wrong(name).await?;
            if let (number, Some(Finding::Present(mark))) = self.witness(name)
                && !self.still_has(&mark).await?
            {
                self.check(number).await?;
                return Err(wrong_store(&mark));
            }
        }
        read
    }
}

impl Finding {
    fn mark(self) -> Result<String, PackError> {
        match self {
            Self::Present(mark) => Ok(mark),
            Self::Absent(mark) => Err(wrong_store(&mark)),
            Self::Taken => Err(unavailable(
                "another server is using it, and one of the two has a copy of the other's --data or etcd. Restart this one \
                 with --packs at a copy of the pack store",
            )),
            Self::MayBeTaken => Err(unavailable(
                "this server's --data or etcd is in a new place or has gone back, so it may be a copy whose original still needs these \
                 packs. If the original will never run again, or these packs are a copy too, run `pagefold recover`. Otherwise \
                 restart this one with --packs at a copy of the pack store",
            )),
        }
    }
}

#[async_trait]
impl PackStore for Marked {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.guard(name, || self.store.put(name, content.clone())).await
    }

    async fn put_back(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.guard(name, || self.store.put_back(name, content.clone())).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.read(name, self.store.get(name).await).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        self.read(name, self.store.get_range(name, range).await).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        self.store.list(folder).await
    }

    async fn list_own(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        let list = || async {
            let mark = self.mark_to_read(&format!("{folder}/")).await?;
            let listed = self.store.list_own(folder).await?;
            if self.still_has(&mark).await? { Ok(listed) } else { Err(wrong_store(&mark)) }
        };
        in_one_mount(&*self.store, list).await
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        self.store.folders().await
    }

    async fn folders_in(&self, folder: &str) -> Result<BTreeSet<String>, PackError> {
        self.store.folders_in(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        if self.store.may_be_left_in_first_cell(name).await? {
            let in_first = format!("{}/", Locator::start_of(0));
            return self.guard(&in_first, || self.guard(name, || self.store.delete(name))).await;
        }
        // In a bare mount point every delete succeeds.
        if self.may_be_unmounted() {
            return self.guard(name, || self.store.delete(name)).await;
        }
        if let (number, None) = self.witness(name)
            && self.sole_use.is_some()
        {
            self.check(number).await?;
        }
        self.unless_wrong(name).await?;
        self.store.delete(name).await
    }

    async fn check_writable(&self, group: u16) -> Result<(), PackError> {
        // A group that is nobody's home has no original to answer for it.
        if let Some(finding @ (Finding::Taken | Finding::MayBeTaken)) = self.findings.lock().get(&self.home) {
            finding.clone().mark()?;
        }
        self.mark_to_change(&format!("{}/", Locator::start_of(group))).await.map(drop)
    }

    async fn successors(&self, group: u16) -> Result<Vec<u16>, PackError> {
        self.store.successors(group).await
    }

    fn may_put_late(&self) -> bool {
        self.store.may_put_late()
    }

    fn may_be_unmounted(&self) -> bool {
        self.store.may_be_unmounted()
    }

    fn space(&self, group: u16) -> Option<Space> {
        self.store.space(group)
    }

    async fn measure_space(&self, group: u16) -> Option<Space> {
        self.store.measure_space(group).await
    }

    fn cell_count(&self) -> usize {
        self.store.cell_count()
    }

    fn cell(&self, cell: usize) -> Option<&dyn PackStore> {
        self.store.cell(cell)
    }

    fn groups_in(&self, cell: usize) -> Vec<u16> {
        self.store.groups_in(cell)
    }

    fn cell_of_group(&self, group: u16) -> usize {
        self.store.cell_of_group(group)
    }
}

fn key(group: &Group) -> Key<'_, Note> {
    Key::new(&group.records, MARK_KEY.into())
}

fn supervised_key(group: &Group) -> Key<'_, bool> {
    Key::new(&group.records, "supervised-packs".into())
}

/// Notes that a group's packs are in the supervisors' own Ceph. No other server then takes a store for the group's by its packs alone.
pub async fn note_supervised(group: Arc<Group>) {
    while supervised_key(&group).swap(None, Some(&true)).await.is_err() {
        sleep(CHECK_EVERY).await;
    }
}

/// The object by which an operator says that a store is a group's.
fn accepted(group: &Group) -> String {
    format!("{MARKS}/{}/accepted", group.database_id(0))
}

/// The object in the cell of `keeper` which says that a group has another cell.
fn reminder(keeper: u16, group: u16) -> String {
    format!("{REMINDERS}/{}/{group}", Locator::start_of(keeper))
}

/// The object that has the name of the mark which took this one's place.
fn replaced(mark: &str) -> String {
    format!("{mark}.replaced")
}

fn wrong_store(mark: &str) -> PackError {
    unavailable(format!(
        "it is not this cluster's, since it lacks {mark}. Check this server's mount and --packs. If the real one is \
         lost, run `pagefold recover --from BACKUP --verify --new-pack-store`"
    ))
}

fn unavailable(why: impl ToString) -> PackError {
    PackError::Unavailable(why.to_string())
}
