//! The requests behind the `pagefold` command, and those that find a database.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, stream};
use pagefold_access::{Access, Grant, Scope};
use pagefold_format::{Version, words};
use pagefold_history::witness::Writers;
use pagefold_history::{Commit, History};
use pagefold_protocol::admin::{
    self, Cluster, Destination, Directions, Info, LogEntry, MAX_ENTRIES, Manage, NodeStatus, Status,
};
use pagefold_protocol::audit::Action;
use pagefold_protocol::feed::{Heads, Mark, Watch};
use pagefold_protocol::{Answer, At, Name, Refusal, locks, recovery, storage};
use pagefold_store::{PackError, PackStore};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::access::authorization::{Requester, allow, denied};
use crate::access::limits::Limits;
use crate::access::sight::Sight;
use crate::admin::fullness::CellSpace;
use crate::admin::inquiry::{self, entry};
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::naming::counts::Mandate;
use crate::naming::working_copies::is_working_copy;
use crate::node::Node;
use crate::owner::{Owner, locate};
use crate::ownership::label;
use crate::provenance::newcomers::Newcomer;
use crate::recovery::Recoveries;
use crate::region::RegionRequests;
use crate::{peers::members, request::refusal};

/// Each may have to read a schema.
const REPORTS_AT_ONCE: usize = 32;
/// How much longer than expected a collection waits for pins to lapse.
const PINS_LATENESS: std::time::Duration = std::time::Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const ONLY_FOR_ALL: &str = "backup, recovery and following need an admin's token for all databases, *";

impl Node {
    /// Does what any server can.
    pub async fn answer(&self, requester: &Requester, request: Cluster) -> Result<admin::Answer, Refusal> {
        let grant = &*requester.grant;
        Ok(match request {
            Cluster::Open { name, create, may_recall } => {
                allow(grant, &name, Access::Read)?;
                let writable = grant.access >= Access::Write;
                let recalled = self.recall(&name).filter(|_| may_recall);
                let is_recalled = recalled.is_some();
                let (database, destination) = match recalled {
                    Some(recalled) => recalled,
                    None => self.open(&name, (create && writable).then_some(requester)).await?,
                };
                self.members.meet_for_client().await;
                admin::Answer::Opened {
                    database,
                    directions: self.directions(destination),
                    writable,
                    is_recalled,
                }
            }
            Cluster::Create { name, nonce } => {
                allow(grant, &name, Access::Write)?;
                let database = self.create_new(&name, requester, nonce).await?;
                let destination = self.route(database, Vec::new(), false, grant.access).await?;
                let directions = self.directions(destination);
                admin::Answer::Opened { database, directions, writable: true, is_recalled: false }
            }
            Cluster::Route { database, suspects, chosen }
            | Cluster::RouteHolder { database, suspects, chosen } => {
                let route = async {
                    if !grant.databases.is_everything() {
                        allow(grant, &self.catalog.name_of(database).await?, Access::Read)?;
                    }
                    self.route(database, suspects, chosen, grant.access).await
                };
                match route.await {
                    Err(Refusal::NoDatabase) => {
                        return Err(Recoveries::of(self).explain_absence(database).await);
                    }
                    destination => admin::Answer::Routed(self.directions(destination?)),
                }
            }
            Cluster::List { after } => {
                self.settle_names(&grant.databases).await?;
                admin::Answer::Listed(self.catalog.list_covered(&grant.databases, after.as_ref()).await?)
            }
            Cluster::Status | Cluster::Describe | Cluster::Activity | Cluster::Placement
                if !grant.databases.is_everything() =>
            {
                return Err(denied("the cluster's status needs a token for all databases, *"));
            }
            Cluster::Usage(prefix) => {
                let is_wanted = |name: &str| name.starts_with(&prefix) && grant.databases.covers(name);
                let mut owners = self.owners.serving();
                owners.retain(|owner| is_wanted(owner.ownership().listing.name.as_str()));
                let reports = stream::iter(owners).map(|owner| async move { owner.usage().await });
                admin::Answer::Usage(reports.buffered(REPORTS_AT_ONCE).collect().await)
            }
            Cluster::Relays(prefix) => {
                let mut relayed = self.relayed_databases();
                relayed.retain(|(name, _)| {
                    name.as_str().starts_with(&prefix) && grant.databases.covers(name.as_str())
                });
                admin::Answer::Relays(relayed)
            }
            Cluster::Watch(watch) => admin::Answer::Heads(self.watch(grant, watch).await?),
            Cluster::Placement => admin::Answer::Placement(self.placement()),
            Cluster::Examine { .. } if !grant.databases.is_everything() => {
                return Err(denied("checking the cluster needs a token for all databases, *"));
            }
            Cluster::Examine { with_stores } => {
                crate::admin::examiner::answer(self.examiner.get(), with_stores).await?
            }
            Cluster::Forget(forget) => {
                self.forget_deleted(grant, forget).await?;
                admin::Answer::Described("has no copies of deleted packs".into())
            }
            Cluster::Retire(step) => {
                requester.unless_expired()?;
                crate::admin::retirement::take_step(
                    &self.archive,
                    &self.groups,
                    grant,
                    step,
                    requester.counting,
                    &self.upgrade,
                )
                .await?;
                admin::Answer::Described("has taken that step".into())
            }
            Cluster::PackStores if !grant.databases.is_everything() => {
                return Err(denied("naming the pack stores needs a token for all databases, *"));
            }
            Cluster::PackStores => {
                admin::Answer::Described(self.marked.get().map(|it| it.names()).unwrap_or_default())
            }
            Cluster::Present => admin::Answer::Present(admin::Present {
                copied_through: self.region.copied_through().await?,
                date: self.archive.trusted_clock().date(),
            }),
            Cluster::AnnounceCopy(name) => {
                allow(grant, &name, Access::Write)?;
                self.region.admit_name().await?;
                self.catalog.check_room(requester, 0).await?;
                self.actions.announce(grant, &name, Action::COPY, "of a template or a file".into()).await?;
                admin::Answer::Described("has logged it".into())
            }
            Cluster::Status => self.status().await,
            Cluster::Activity => {
                let reports =
                    stream::iter(self.owners.serving()).map(|owner| async move { owner.activity().await });
                admin::Answer::Activity(reports.buffered(REPORTS_AT_ONCE).collect().await)
            }
            Cluster::Actions { since, after } | Cluster::ActionLog { since, after } => {
                let (parts, next) = self.actions.read(&grant.databases, since, after).await?;
                admin::Answer::ActionLog(parts, next)
            }
            Cluster::DigestActionLog if !grant.databases.is_everything() => {
                return Err(denied("checking the cluster's log needs a token for all databases, *"));
            }
            Cluster::DigestActionLog => admin::Answer::Digest(self.actions.digest().await?),
            Cluster::Describe => match crate::recovery::superseded(&self.owners).first() {
                Some(owner) => {
                    let name = &owner.ownership().listing.name;
                    return Err(Refusal::Unavailable(format!(
                        "{name} was recovered elsewhere, and is fenced here"
                    )));
                }
                None => {
                    self.marked.get().map_or(Ok(()), |packs| packs.health())?;
                    let words = self.describe()?;
                    crate::recovery::unless_at_risk(&self.owners, grant)?;
                    admin::Answer::Described(words)
                }
            },
            Cluster::Dropped(request) => {
                admin::Answer::Recovery(self.answer_for_dropped(requester, request).await?)
            }
            Cluster::Recovery(_) | Cluster::Region(_)
                if !grant.databases.is_everything() || grant.access < Access::Admin =>
            {
                return Err(denied(ONLY_FOR_ALL));
            }
            Cluster::Region(request) => admin::Answer::Region(
                Box::pin(RegionRequests::of(self).answer_for_region(grant, request)).await?,
            ),
            Cluster::Recovery(request) => {
                admin::Answer::Recovery(Recoveries::of(self).answer_for_recovery(grant, request).await?)
            }
        })
    }

    /// Does what only a database's owner can.
    pub async fn manage(
        &self,
        requester: &Requester,
        owner: &Arc<Owner>,
        request: Manage,
    ) -> Result<Answer, Refusal> {
        owner.lease().check()?;
        let is_change = request.needs_count();
        if is_change {
            self.region.admit_change(owner)?;
        }
        let (name, counting) = (&owner.ownership().listing.name, requester.counting);
        let (mandate, _changing) = match &request {
            Manage::Fork { name: new, .. } if requester.grant.databases.covers(new.as_str()) => {
                let mandate = Mandate::take_from(name, &self.groups, counting, new).await?;
                requester.unless_expired()?;
                (Some(mandate), None)
            }
            // It must not move another scope's count, and will be denied.
            Manage::Fork { .. } => (None, None),
            change if change.needs_count() => {
                let changing = owner.changing.lock().await;
                if !self.begin_change(requester, &owner.ownership().listing, change).await? {
                    return Ok(Answer::Done);
                }
                // From here on only this owner's epoch lets the change through. A hold may wait long for the pack store,
                // and needs no order, since it only ever grows.
                (None, (!matches!(change, Manage::Hold(_))).then_some(changing))
            }
            _ => (None, None),
        };
        let action = action_of(&request, &requester.grant, owner);
        let cleared =
            matches!(request, Manage::Fork { .. }).then(|| cleared_parent(owner, &requester.grant)).flatten();
        // The fork in between is about to go, so it takes no room and stands in for its parent.
        let databases = requester.limits.databases.map(|most| most.saturating_add(cleared.is_some().into()));
        let (name, limits) = (cleared.as_ref().unwrap_or(name), Limits { databases, ..requester.limits });
        let (grant, tenant) = (requester.grant.clone(), requester.tenant.clone());
        let requester = &Requester { grant, tenant, limits, counting, expiry: requester.expiry };
        if matches!(request, Manage::Info | Manage::Settings | Manage::AllSettings(_) | Manage::Hold(None)) {
            owner.settle_settings().await?;
        }
        let is_of_settings =
            is_change && !matches!(request, Manage::Fork { .. } | Manage::Drop | Manage::Discard);
        let work = owner.history().contain(Box::pin(self.carry_out(requester, owner, request, mandate)));
        let work = async { work.await.unwrap_or(Err(Refusal::Abandoned)) };
        let work = async { if is_of_settings { owner.in_doubt_during(work).await } else { work.await } };
        let answer = match action {
            Some((verb, detail)) => self.actions.record(&requester.grant, name, verb, detail, work).await,
            None => work.await,
        };
        if is_change { self.region.confirm_change().and(answer) } else { answer }
    }

    async fn carry_out(
        &self,
        requester: &Requester,
        owner: &Arc<Owner>,
        request: Manage,
        mandate: Option<Mandate>,
    ) -> Result<Answer, Refusal> {
        let (history, listing) = (owner.history(), &owner.ownership().listing);
        let sight = Sight::of(history, &requester.grant.databases);
        requester.unless_expired()?;
        Ok(match request {
            Manage::Info => admin::Answer::Info(Info {
                listing: listing.clone(),
                owner: self.address.clone(),
                epoch: history.epoch(),
                head: describe(history, history.head()).await?,
                oldest: sight.oldest().await.map_err(refusal::of)?,
                retention: history.retention(),
                stored_bytes: history.usage().pack_bytes,
            })
            .into(),
            Manage::Activity => admin::Answer::Activity(vec![owner.activity().await]).into(),
            Manage::Log { from, limit } => admin::Answer::Log(log(sight, from, limit).await?).into(),
            Manage::Drop => self.delete(owner).await.map(|()| Answer::Done)?,
            Manage::Discard => {
                self.discard(owner, || requester.unless_expired()).await?;
                // This frees the name, even if the command is ended before it settles the drop.
                _ = self.look_up(&listing.name).await;
                Answer::Done
            }
            Manage::Hold(until) => {
                if let Some(until) = until {
                    history.set_hold(until).await.map_err(refusal::of)?;
                }
                // A drop may have come just before.
                owner.is_serving().then_some(()).ok_or(Refusal::NotOwner)?;
                admin::Answer::Recovery(recovery::Answer::Held(history.hold())).into()
            }
            // A loan takes memory and keeps packs, and neither counts against a tenant.
            Manage::Lend | Manage::RenewLoan { .. } | Manage::Region(_)
                if !requester.grant.databases.is_everything() =>
            {
                return Err(denied(ONLY_FOR_ALL));
            }
            Manage::Region(step) => admin::Answer::Region(
                Box::pin(RegionRequests::of(self).take_region_step(&requester.grant, owner, step)).await?,
            )
            .into(),
            Manage::Lend => {
                let checkpoint = history.checkpoints().lend().await.map_err(refusal::of)?;
                admin::Answer::Recovery(recovery::Answer::Checkpoint(checkpoint.encode())).into()
            }
            Manage::RenewLoan { sequence, is_needed } => {
                history.checkpoints().renew_loan(sequence, is_needed);
                Answer::Done
            }
            Manage::Fork { name, at, nonce } => {
                allow(&requester.grant, &name, Access::Admin)?;
                let mandate = mandate.expect("a fork within the scope has a mandate");
                mandate.spend_if_refused(self.fork(requester, &mandate, owner, &name, at, nonce)).await?;
                Answer::Done
            }
            Manage::Differences { from, to } => {
                // The client makes the commit itself, so the outcome is in the database's own log.
                let detail = format!("to version {from}, from version {to}");
                self.actions.announce(&requester.grant, &listing.name, "restore", detail).await?;
                admin::Answer::Pages(inquiry::changed(history, from, to).await?).into()
            }
            Manage::Inquire(inquiry) => admin::Answer::Finding(inquiry::answer(sight, inquiry).await?).into(),
            Manage::Usage => {
                let statements = owner.served.traffic.statements.lock().clone();
                admin::Answer::OwnUsage(self.address.clone(), owner.usage().await, statements).into()
            }
            Manage::Feed(read) => {
                let reading =
                    std::pin::pin!(inquiry::feed::read(sight, listing.created, &self.address, read));
                let commits = owner.served.work_time.count_task(reading).await;
                admin::Answer::Fed(commits.map_err(|error| owner.reader().refusal(error))?).into()
            }
            Manage::Verify(at) => {
                let commit = history
                    .verifier()
                    .verify(locate(history, at).await?.version)
                    .await
                    .map_err(refusal::of)?;
                admin::Answer::Commit(describe(history, commit).await?).into()
            }
            Manage::VerifyIndexes => {
                history.verifier().verify_indexes().await.map(|()| Answer::Done).map_err(refusal::of)?
            }
            Manage::Retain(window) => {
                if window < history.retention() {
                    Newcomer::new(&self.groups, &self.heartbeat.cache).allow_deletion(listing).await?;
                    requester.unless_expired()?;
                }
                history.times().set_retention(window).await.map(|()| Answer::Done).map_err(refusal::of)?
            }
            Manage::TrustDates(from, to) => {
                let was_disputed = Writers(history).overrule(from, to).await.map_err(refusal::of)?;
                let outcome = if was_disputed { "is no longer disputed" } else { "was not disputed" };
                admin::Answer::Described(format!("{outcome} between those times")).into()
            }
            Manage::Locks(request) => admin::Answer::Locks(owner.answer_about_locks(request).await?).into(),
            Manage::Validation => admin::Answer::Validation(owner.validation()).into(),
            Manage::Settings => admin::Answer::Settings(owner.settings()).into(),
            Manage::AllSettings(at) => {
                admin::Answer::AllSettings(owner.all_settings(locate(history, at).await?.version).await?)
                    .into()
            }
            Manage::Set(setting) => {
                self.require_upgrade(setting.since(), &format!("set {setting}")).await?;
                owner.set(setting, || requester.unless_expired()).await.map(|()| Answer::Done)?
            }
            Manage::ExactTables => admin::Answer::ExactTables(owner.exact_tables()).into(),
            Manage::SetExactTables(names) => {
                owner.set_exact_tables(&names, || requester.unless_expired()).await.map(|()| Answer::Done)?
            }
            // A tenant must not be able to put its load where it harms others.
            Manage::Move(_) | Manage::Unassign if !requester.grant.databases.is_everything() => {
                return Err(denied("moving a database needs a token for all databases, *"));
            }
            Manage::Move(server) => self.handovers.move_to(owner, &server).await.map(|()| Answer::Done)?,
            Manage::Unassign => self.handovers.assign(owner, None).await.map(|()| Answer::Done)?,
            Manage::Storage(request) => {
                self.answer_for_storage(&requester.grant, owner, request).await?.into()
            }
            Manage::Collect(time) => {
                history.times().vouch_for(time);
                let_brief_pins_lapse(owner).await;
                history.collect_now().await.map(|()| Answer::Done).map_err(refusal::of)?
            }
        })
    }

    /// The child is made whole before it gets its name, so nobody can open a part of it.
    async fn fork(
        &self,
        requester: &Requester,
        mandate: &Mandate,
        parent: &Owner,
        name: &Name,
        at: At,
        nonce: u64,
    ) -> Result<(), Refusal> {
        let group = self.groups.of(parent.ownership().listing.id).await?;
        let mark = self.mark_of(nonce).await?;
        let child = mark.draw_id(&group);
        let is_done = async || match self.look_up(name).await? {
            Some(named) => self.check_mark(name, named, mark).await.map(|()| true),
            None => Ok(false),
        };
        let (first, hash) = (self.groups.first(), xxh3_64_with_seed(name.as_str().as_bytes(), nonce));
        let done = Key::new(&first.records, format!("forked/{}/{hash:016x}", parent.ownership().listing.id));
        // Before the name, or an attempt that succeeds in between would look dropped.
        let was_named = done.get().await?.is_some();
        if is_done().await? {
            return Ok(());
        }
        if was_named {
            return Err(Refusal::Invalid(format!("{name} was made, and has been dropped since")));
        }
        let version = locate(parent.history(), at).await?.version;
        if self.archive.has_trace_of(child).await.map_err(refusal::of)? {
            return Err(Refusal::Later("two databases drew the same id".into()));
        }
        let listing = self.reserve(name, &group, child).await?;
        let forked = parent.history().fork(version, child).await;
        let registered = match forked {
            Ok(_) => self.register(&listing, requester, mandate, Some(done.change(None, Some(&())))).await?,
            Err(error) => Err(refusal::of(error)),
        };
        if registered != Ok(true) {
            self.finish_drop(&listing).await?;
            registered.clone()?;
        } else if let Err(error) = self.archive.store_checkpoint(child, label(&listing)).await {
            // Its first owner does it otherwise, which the orphan scan finds for it.
            tracing::warn!(%name, %error, "could not store a new fork's checkpoint");
        }
        if registered == Ok(true) && is_working_copy(&listing) {
            self.watch_working_copy(child).await;
        }
        is_done().await?.then_some(()).ok_or(Refusal::Later("the name is being created and dropped".into()))
    }

    async fn watch(&self, grant: &Grant, Watch { prefix, after }: Watch) -> Result<Heads, Refusal> {
        // A server that has lost its databases unawares would say for ever that they have no commits.
        for lease in self.groups.all().iter().filter_map(|group| group.leases.own()) {
            lease.note_watcher();
            lease.health()?;
        }
        let run = self.run.number();
        let after = after.filter(|mark| mark.run == run).map_or(0, |mark| mark.sequence);
        let is_wanted =
            |name: &Name| name.as_str().starts_with(&prefix) && grant.databases.covers(name.as_str());
        let (heads, sequence) = self.owners.bulletin.wait(after, is_wanted).await;
        Ok(Heads { mark: Mark { run, sequence }, heads })
    }

    fn directions(&self, destination: Destination) -> Directions {
        Directions { destination, others: self.members.addresses() }
    }

    async fn status(&self) -> admin::Answer {
        // The groups that are known already can be reported on without it.
        let _ = self.groups.refresh().await;
        let groups = self.groups.all();
        let (cells, backup, region, packs, server_pools, nodes) = tokio::join!(
            CellSpace::of(self).status_of_cells(),
            self.backups.status(),
            self.region.status(self.archive.trusted_clock().date()),
            pack_store_trouble(self.archive.pack_store(), &groups, PROBE_TIMEOUT),
            join_all(groups.iter().map(|group| members::all(group))),
            join_all(groups.iter().map(|group| health(group)))
        );
        let mut servers =
            if server_pools.iter().all(Result::is_ok) { Vec::new() } else { self.members.addresses() };
        let members = Vec::from_iter(server_pools.into_iter().flatten().flatten());
        let overload = self.warning_of_overload(&members);
        let keyrings = self.members.trouble_with_keyrings(&members, &self.address).await;
        servers.extend(members.into_iter().map(|member| member.address));
        servers.sort();
        servers.dedup();
        let mut nodes = nodes.concat();
        nodes.extend(
            packs.into_iter().chain(cells).chain(backup).chain(region).chain(overload).chain(keyrings),
        );
        nodes.extend(Newcomer::new(&self.groups, &self.heartbeat.cache).status());
        if let Err(detail) = self.upgrader().check().await {
            // An upgrade goes on to the next machine when all is healthy, so this must not count against that.
            nodes.push(NodeStatus { name: "upgrade".into(), role: "cluster".into(), healthy: true, detail });
        }
        admin::Answer::Status(Status { nodes, supervisor: self.supervisor.clone() }, servers)
    }
}

/// If this is a fork in which deleted rows are cleared, the database that it was made from.
fn cleared_parent(owner: &Owner, grant: &Grant) -> Option<Name> {
    let parent = owner.history().origins().last()?.name.as_ref().filter(|it| grant.databases.covers(it))?;
    owner.ownership().listing.name.as_str().ends_with(Scope::CLEARING).then(|| parent.parse().ok())?
}

pub async fn let_brief_pins_lapse(owner: &Owner) {
    let history = owner.history();
    // A very short window ends before the pins that every snapshot is given unasked.
    tokio::time::sleep(owner.reader().until_collectable(history.retention())).await;
    // They age by a timer, which can run late. Under traffic there are always new ones.
    tokio::time::sleep(owner.reader().until_collectable(history.retention()).min(PINS_LATENESS)).await;
}

/// What the cluster's log says of a request, if it is one that is logged: a verb, and its arguments.
fn action_of(request: &Manage, grant: &Grant, owner: &Owner) -> Option<(&'static str, String)> {
    let history = owner.history();
    let head = history.head().version;
    Some(match request {
        Manage::Drop => ("drop", format!("at version {head}, for good")),
        // The source's own entry comes later or never, and a feed believes no drop without one.
        Manage::Region(pagefold_protocol::region::Step::SetAside(dates)) => {
            (if dates.is_some() { "drop" } else { "replace" }, "of the follower's copy".into())
        }
        Manage::Discard => ("drop", format!("at version {head}")),
        Manage::Hold(Some(until)) => ("hold", format!("until {}", words::time(*until))),
        // In the usual words it would be in that name's log too, until it is known to be refused.
        Manage::Fork { name, .. } if !grant.databases.covers(name.as_str()) => {
            ("fork", format!("out of the token's scope, to {name}"))
        }
        Manage::Fork { name, at, .. } => {
            let at = match at {
                At::Latest => format!("version {head}"),
                At::Version(at) => format!("version {at}"),
                At::Time(at) => words::time(*at),
            };
            ("fork", Action::fork_detail(name, &at))
        }
        Manage::Retain(window) => {
            let [old, new] = [history.retention(), *window].map(words::duration);
            ("retention", format!("from {old} to {new}"))
        }
        Manage::TrustDates(from, to) => {
            ("trust-dates", format!("from {} to {}", words::time(*from), words::time(*to)))
        }
        Manage::Set(setting) => ("set", setting.to_string()),
        Manage::SetExactTables(names) => ("set", format!("ids loose --exact {}", names.join(","))),
        Manage::Move(server) => ("move", format!("to {server}")),
        Manage::Locks(locks::Request::End(number)) => ("end-lock", owner.describe_hold(*number)),
        Manage::Locks(locks::Request::SetIdleLimit(limit)) => {
            ("set", format!("idle-lock {}", limit.map_or_else(|| "off".into(), words::duration)))
        }
        Manage::Locks(locks::Request::Outline | locks::Request::Show) => return None,
        Manage::Unassign => ("move", "to wherever it fits".into()),
        Manage::Collect(_) => ("gc", format!("at version {head}")),
        Manage::Storage(storage::Request::ForgetStoppedServers) => {
            ("gc", "with --forget-stopped-servers".into())
        }
        Manage::Storage(storage::Request::Purge(_) | storage::Request::PurgeRelative(_)) => {
            ("gc", format!("with --purge, at version {head}"))
        }
        Manage::Storage(storage::Request::MoveToCell(cell)) => ("move", format!("to cell {cell}")),
        Manage::Storage(storage::Request::Describe) => return None,
        // A restore is logged where it begins. There is no catch-all, so that each new request gets a decision.
        Manage::Differences { .. } => return None,
        Manage::Info
        | Manage::Log { .. }
        | Manage::Verify(_)
        | Manage::VerifyIndexes
        | Manage::Activity
        | Manage::Settings
        | Manage::AllSettings(_)
        | Manage::ExactTables
        | Manage::Validation
        | Manage::Hold(None)
        | Manage::Feed(_)
        | Manage::Usage
        | Manage::Lend
        | Manage::Region(_)
        | Manage::RenewLoan { .. }
        | Manage::Inquire(_) => {
            return None;
        }
    })
}

async fn log(sight: Sight<'_>, from: At, limit: usize) -> Result<Vec<LogEntry>, Refusal> {
    let history = sight.history;
    let last = locate(history, from).await?.version;
    let oldest = sight.oldest().await.map_err(refusal::of)?.max(Version(1));
    let mut first = Version(last.next().0.saturating_sub(limit.min(MAX_ENTRIES) as u64));
    for gap in history.gaps().iter().rev().filter(|gap| gap.resumes <= last) {
        if first < gap.resumes {
            first.0 = first.0.saturating_sub(gap.resumes.0 - gap.after.0 - 1);
        }
    }
    let first = first.max(oldest);
    if first > last {
        return Ok(Vec::new());
    }
    Ok(history.versions().commits(first..=last).await.map_err(refusal::of)?.iter().rev().map(entry).collect())
}

async fn describe(history: &History, commit: Commit) -> Result<LogEntry, Refusal> {
    Ok(entry(&history.versions().summary(commit.version).await.map_err(refusal::of)?))
}

/// A store that can be read may still be full or read-only, so something is put there.
pub async fn pack_store_trouble(
    store: &dyn PackStore,
    groups: &[Arc<Group>],
    limit: Duration,
) -> Option<NodeStatus> {
    const PROBE: &str = "status-probe";
    // What is in a folder named after an id goes to that group's cell.
    let names = match groups.iter().all(|group| store.is_in_first_cell(group.number)) {
        true => vec![PROBE.to_owned()],
        false => groups.iter().map(|group| format!("{PROBE}/{}/probe", group.database_id(0))).collect(),
    };
    let probe = futures::future::try_join_all(names.iter().map(|name| put_and_delete(store, name)));
    let detail = match tokio::time::timeout(limit, probe).await {
        Ok(stored) => stored.err()?.to_string(),
        Err(_) => format!("has stored nothing in {limit:?}"),
    };
    Some(NodeStatus { name: "packs".into(), role: "pack store".into(), healthy: false, detail })
}

async fn put_and_delete(store: &dyn PackStore, name: &str) -> Result<(), PackError> {
    // Another's delete may remove the folder or the object just then, and more than once.
    let mut tries = 1..=8;
    while let Err(error) = store.put(name, "probe".into()).and_then(|()| store.delete(name)).await {
        tries.next().ok_or(error)?;
    }
    Ok(())
}

async fn health(group: &Group) -> Vec<NodeStatus> {
    let (healthy, detail) = match group.check_number().await {
        Ok(()) => (true, "answers".into()),
        Err(refusal) => (false, refusal.to_string()),
    };
    vec![NodeStatus { name: format!("group {}", group.number), role: "commit store".into(), healthy, detail }]
}
