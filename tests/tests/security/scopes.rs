//! Every request that looks after a database or the cluster, from one who has tokens for another scope.

use std::time::Duration;

use pagefold_format::{DatabaseId, PageNo, Timestamp, Version};
use pagefold_protocol::admin::{self, Cluster, Manage};
use pagefold_protocol::audit::{Action, Inquiry, Outcome};
use pagefold_protocol::recovery::{Dropped, Request as Recovery};
use pagefold_protocol::transaction::{HeldLock, LockName, Request as Step};
use pagefold_protocol::{Answer, At, Handle, Ids, Name, Refusal, Request, Setting};
use pagefold_tests::*;

use crate::guarded::Guarded;
use crate::raw::Raw;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn client(server: &Guarded, scope: &str, access: &str) -> Raw {
    Raw::connect(&server.pagefold, Some(&server.keys.token(scope, access)))
}

#[track_caller]
fn assert_denied(client: &mut Raw, requests: impl IntoIterator<Item = Request>) {
    for request in requests {
        let response = client.ask(&request);
        let is_denied = matches!(&response, Err(Refusal::Denied(why)) if !why.contains("theirs"));
        assert!(is_denied, "{request:?} got {response:?}");
    }
}

fn chores(database: DatabaseId) -> impl Iterator<Item = Request> {
    let (from, to) = (Version(0), Version(2));
    let inquiries = [
        Inquiry::Log { newest: to, oldest: from },
        Inquiry::Commits(vec![to]),
        Inquiry::Timeline(vec![Timestamp(0)]),
        Inquiry::Changed { from, to },
        Inquiry::Writers(PageNo(2), to),
        Inquiry::LastRecovered,
        Inquiry::Gaps,
    ];
    let chores = [
        Manage::Settings,
        Manage::Set(Setting::Ids(Ids::Loose)),
        Manage::Move("127.0.0.1:1".into()),
        Manage::Discard,
        Manage::Hold(None),
        Manage::Hold(Some(Timestamp(u64::MAX))),
        Manage::Validation,
        Manage::VerifyIndexes,
    ];
    let chores = chores.into_iter().chain(inquiries.map(Manage::Inquire)).chain(loans());
    chores.map(move |chore| Request::Manage(database, chore))
}

fn loans() -> [Manage; 2] {
    [Manage::Lend, Manage::RenewLoan { sequence: 1, is_needed: false }]
}

fn locking(database: DatabaseId) -> impl Iterator<Item = Request> {
    let steps = [
        Step::Lock { seen: None, position: None, is_reclaimable: true },
        Step::ConvertLock { seen: None },
        Step::ConfirmReservation,
        Step::Reclaim(HeldLock::PREDICATE),
        Step::ReclaimLock(LockName { generation: 1, version: Version(2) }),
        Step::GiveUp,
        Step::End { blamed: Some(PageNo(2)) },
        Step::Report(Default::default()),
    ];
    steps.into_iter().flat_map(move |step| {
        let noted = Request::Noted(database, Handle(0), pagefold_format::Label::truncated("x"), step.clone());
        let named = Request::Named(database, Handle(0), Default::default(), None, step.clone());
        [Request::Transaction(database, Handle(0), step), noted, named]
    })
}

fn recovery(database: DatabaseId) -> impl Iterator<Item = Request> {
    let pack = || format!("{database}/0.pack");
    let steps = [
        Recovery::Inventory { after: None },
        Recovery::ListPacks { folder: database.to_string(), after: String::new() },
        Recovery::ListFolders,
        Recovery::ReadPack { name: pack(), range: 0..1 },
        Recovery::Examine(database),
        Recovery::Fence(database),
        Recovery::Announce,
        Recovery::Reserve { name: name("ours/loot"), created: Timestamp(0), lost: database },
        Recovery::Upload { name: pack(), part: 0, is_last: true, content: "x".into() },
        Recovery::Adopt { database, checkpoint: "x".into(), copied_to: None },
        Recovery::Publish(database),
        Recovery::Release(database),
        Recovery::NoteBackup { destination: "x".into(), age: Duration::ZERO },
        Recovery::Time,
        Recovery::Lock,
        Recovery::Unlock,
        Recovery::Mend { name: pack(), part: 0, is_last: true, content: "x".into() },
    ];
    steps.into_iter().map(|step| Request::Cluster(Cluster::Recovery(step)))
}

fn about_the_dropped(database: DatabaseId) -> [Request; 6] {
    [
        Dropped::Order { database, at: Timestamp(0) },
        Dropped::Clear(name("theirs/old")),
        Dropped::Settle(database),
        Dropped::Undo { database, at: None },
        Dropped::Purge(database),
        Dropped::Forget(name("theirs/old")),
    ]
    .map(|request| Request::Cluster(Cluster::Dropped(request)))
}

#[test]
fn no_token_of_one_scope_recovers_locks_or_looks_after_anothers_database() {
    let server = Guarded::start();
    let (token, mut operator) = (server.keys.token("theirs/*", "admin"), client(&server, "*", "admin"));
    server.open("theirs/old", &token).unwrap().run("CREATE TABLE t(a)");
    let [ours, theirs, dropped] = ["ours/shop", "theirs/shop", "theirs/old"].map(|it| operator.id_of(it));
    server.command(&token, "drop theirs/old --yes").unwrap();

    let tenant = ["read", "write", "admin"].map(|access| client(&server, "ours/*", access));
    for client in tenant.into_iter().map(Some).chain([None]) {
        let mut client = client.unwrap_or_else(|| Raw::connect(&server.pagefold, None));
        let open = Cluster::Open { name: name("theirs/new"), create: true, may_recall: true };
        let route = Cluster::Route { database: dropped, suspects: Vec::new(), chosen: true };
        assert_denied(
            &mut client,
            [open, route, Cluster::Describe, Cluster::DigestActionLog].map(Request::Cluster),
        );
        assert_denied(&mut client, chores(theirs).chain(locking(theirs)).chain(about_the_dropped(dropped)));
        assert_denied(&mut client, recovery(theirs).chain(recovery(ours)));
    }
    assert_denied(&mut client(&server, "*", "write"), recovery(theirs).chain(about_the_dropped(dropped)));

    let mut admin = client(&server, "ours/*", "admin");
    let listings =
        [None, Some("a"), Some("ours0"), Some("theirs/")].map(|it| Cluster::List { after: it.map(name) });
    let others = [
        Cluster::Dropped(Dropped::List { after: None }),
        Cluster::Actions { since: Timestamp(0), after: None },
        Cluster::ActionLog { since: Timestamp(0), after: None },
    ];
    for request in listings.into_iter().chain(others) {
        let answer = format!("{:?}", admin.ask(&Request::Cluster(request)).unwrap());
        assert!(!answer.contains("theirs"), "{answer}");
    }
    server.command(&token, "undrop theirs/old").unwrap();
    server.check_neighbour();
}

#[test]
fn a_tenant_can_neither_take_nor_end_the_loan_of_a_backup() {
    let server = Guarded::start();
    let (mut tenant, mut operator) = (client(&server, "ours/*", "admin"), client(&server, "*", "admin"));
    let database = tenant.id_of("ours/shop");
    let requests = loans().map(|it| Request::Manage(database, it));
    requests.iter().for_each(|request| drop(operator.ask(request).unwrap()));
    assert_denied(&mut tenant, requests);
}

#[test]
fn a_fork_into_anothers_scope_is_at_no_time_in_their_log() {
    let server = Guarded::start();
    let mut tenant = client(&server, "ours/*", "admin");
    let fork = Manage::Fork { name: name("theirs/shop"), at: At::Latest, nonce: 1 };
    let request = Request::Manage(tenant.id_of("ours/shop"), fork);
    assert_denied(&mut tenant, [request]);

    let (mut entries, mut after) = (Vec::new(), None);
    loop {
        let read = Request::Cluster(Cluster::ActionLog { since: Timestamp(0), after });
        let answer = tenant.ask_patiently(&read);
        let Ok(Answer::Admin(admin::Answer::ActionLog(some, next))) = answer else { panic!("{answer:?}") };
        entries.extend(some.iter().flat_map(|part| part.actions()).cloned());
        let Some(next) = next else { break };
        after = Some(next);
    }
    // So it was stored before its outcome was known, and so it may have been archived for good.
    let requested = Action { outcome: Outcome::Requested, ..entries.remove(0) };
    assert_eq!(Vec::from_iter(requested.databases()), ["ours/shop"]);
    assert!(requested.detail.contains("theirs/shop"));
}
