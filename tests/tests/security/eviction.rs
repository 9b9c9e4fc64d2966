//! A tenant that says, with no truth in it, that it can't reach its database's owner.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use pagefold_format::{DatabaseId, Epoch};
use pagefold_protocol::admin::{self, Cluster, Destination};
use pagefold_protocol::{Answer, Request};
use pagefold_tests::*;

use crate::guarded::{Keys, eventually};
use crate::raw::Raw;

/// Servers with `evil` and enough other databases that two of them have some.
struct Neighbourhood {
    cluster: Pagefold,
    keys: Keys,
    names: Vec<String>,
    _packs: tempfile::TempDir,
}

impl Neighbourhood {
    fn start() -> Self {
        Self::of(2)
    }

    fn of(servers: u16) -> Self {
        let (keys, packs) = (Keys::new(), tempfile::tempdir().unwrap());
        let options = [keys.option("--token-keys", "trusted"), format!("--packs={}", packs.path().display())];
        let cluster = Pagefold::cluster(&[&format!("--servers={servers}"), &options[0], &options[1]]);
        let mut this = Self { cluster, keys, names: Vec::new(), _packs: packs };
        let token = this.keys.token("*", "write");
        let mut owners = BTreeSet::new();
        while owners.len() < 2 {
            let name =
                if this.names.is_empty() { "evil".into() } else { format!("good{}", this.names.len()) };
            connect(&format!("{}&token={token}", this.cluster.uri(&name))).unwrap().run("CREATE TABLE t(a)");
            owners.extend((name != "evil").then(|| this.info(&name).owner));
            this.names.push(name);
        }
        this
    }

    fn info(&self, name: &str) -> admin::Info {
        let token = Some(self.keys.token("*", "read"));
        let settings =
            pagefold_client::Settings { token, ..pagefold_client::Settings::new(&self.cluster.url) };
        pagefold_client::Admin::new(pagefold_client::Client::new(settings).unwrap()).info(name).unwrap()
    }

    fn epochs_of_others(&self) -> Vec<Epoch> {
        self.names[1..].iter().map(|name| self.info(name).epoch).collect()
    }

    /// Tells the other server that `owner` does not answer. Returns that one's address if it has taken the database.
    fn complain(&self, owner: &str, database: DatabaseId, access: &str) -> Option<String> {
        let mut addresses = [0, 1].map(|n| format!("127.0.0.1:{}", self.cluster.port() + n)).into_iter();
        self.complain_to(addresses.find(|address| address != owner).unwrap(), owner, database, access)
    }

    fn complain_to(&self, other: String, owner: &str, database: DatabaseId, access: &str) -> Option<String> {
        let mut client = Raw::connect_to(&other, Some(&self.keys.token("evil", access)));
        let route = Request::Cluster(Cluster::Route { database, suspects: vec![owner.into()], chosen: true });
        let Ok(Answer::Admin(admin::Answer::Routed(to))) = client.ask(&route) else { return None };
        (to.destination == Destination::Owner(other.clone())).then_some(other)
    }

    /// Complains until it has.
    fn take_from(&self, owner: &str, database: DatabaseId) -> String {
        let mut taker = None;
        eventually(|| {
            taker = self.complain(owner, database, "write");
            taker.is_some()
        });
        taker.unwrap()
    }

    /// How often a server that was well has given `evil` up on a client's word.
    fn releases(&self) -> usize {
        let logs = files_in(&self.cluster.data().join("logs")).into_iter();
        let logs: String = logs.map(|path| std::fs::read_to_string(path).unwrap()).collect();
        logs.lines().filter(|line| line.contains("released, since") && line.contains("evil")).count()
    }
}

#[test]
fn a_complaint_about_a_quiet_owner_moves_only_the_database_of_whoever_complains() {
    let servers = Neighbourhood::start();
    let (epochs, admin::Info { mut owner, listing, .. }) = (servers.epochs_of_others(), servers.info("evil"));
    for _ in 0..4 {
        owner = servers.take_from(&owner, listing.id);
    }
    assert_eq!(servers.epochs_of_others(), epochs);
}

#[test]
fn so_does_one_about_an_owner_that_has_been_idle_for_so_long_that_its_lease_has_lapsed() {
    let servers = Neighbourhood::start();
    let (epochs, admin::Info { owner, listing, .. }) = (servers.epochs_of_others(), servers.info("evil"));
    sleep(Duration::from_secs(15));
    servers.take_from(&owner, listing.id);
    assert_eq!(servers.epochs_of_others(), epochs);
}

#[test]
fn a_read_token_can_have_its_database_moved_but_not_again_and_again() {
    let servers = Neighbourhood::start();
    let admin::Info { mut owner, listing, .. } = servers.info("evil");
    let mut complain = || {
        sleep(Duration::from_millis(300));
        owner = servers.complain(&owner, listing.id, "read").unwrap_or(owner.clone());
    };
    eventually(|| {
        complain();
        servers.releases() > 0
    });
    let before = servers.releases();
    (0..8).for_each(|_| complain());
    assert_eq!(servers.releases(), before);
}

#[test]
fn nor_once_more_through_each_further_server() {
    let servers = Neighbourhood::of(4);
    let admin::Info { mut owner, listing, .. } = servers.info("evil");
    let mut others = (0..4).cycle().map(|n| format!("127.0.0.1:{}", servers.cluster.port() + n));
    let mut complain = || {
        sleep(Duration::from_millis(300));
        let other = others.find(|other| *other != owner).unwrap();
        owner = servers.complain_to(other, &owner, listing.id, "read").unwrap_or(owner.clone());
    };
    eventually(|| {
        complain();
        servers.releases() > 0
    });
    (0..16).for_each(|_| complain());
    assert_eq!(servers.releases(), 1);
}
