//! An address may lead to another server than is meant, or to none. A client uses only the servers of its own cluster.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_client::{Admin, Client, Settings};
use pagefold_server::StartError;
use pagefold_tests::{Pagefold, Ports, Sql, connect};

use crate::copies::{afresh, book, booked, collect, copy_running, restart_on, with_ann};
use crate::rack::{Cable, Rack};
use crate::tunnel::Tunnel;
use crate::{admin, eventually, uri};

fn port_of(address: &str) -> u16 {
    address.rsplit(':').next().unwrap().parse().unwrap()
}

/// Adds a server that listens at a port and advertises an address.
pub fn add_behind(rack: &mut Rack, port: u16, address: &str) -> Result<(), StartError> {
    rack.try_to_add(Cable::default(), |config| {
        config.listen.set_port(port);
        config.advertise = Some(address.into());
    })
}

#[test]
fn a_stranger_at_a_retired_servers_address_gets_no_request_and_no_token() {
    for is_in_url in [false, true] {
        let (ports, mut rack, stranger) = (Ports::claim(), Rack::of(1), Rack::of(1));
        let reused = Tunnel::to(ports.first);
        add_behind(&mut rack, ports.first, &reused.address).unwrap();
        let url = [rack.address(0), &reused.address][..1 + usize::from(is_in_url)].join(",");
        let settings =
            Settings { timeout: Duration::from_secs(2), token: Some("secret".into()), ..Settings::new(&url) };
        let client = Admin::new(Client::new(settings).unwrap());
        with_ann(afresh(rack.address(0)));
        with_ann(afresh(stranger.address(0)));
        client.move_to("shop", &reused.address).unwrap();
        assert!(client.status().unwrap().nodes.iter().any(|node| node.name == reused.address));

        rack.servers.clear();
        reused.port.store(port_of(stranger.address(0)), SeqCst);
        eventually("the old link was gone", || client.list().is_err());
        reused.sent.lock().unwrap().clear();
        assert!(client.drop("shop").is_err());
        assert_eq!(booked(&afresh(stranger.address(0))), "ann");
        let sent = String::from_utf8_lossy(&reused.sent.lock().unwrap()).into_owned();
        assert!(sent.contains("meet") && !sent.contains("secret") && !sent.contains("shop"), "{sent:?}");
    }
}

#[test]
fn a_tunnel_leads_to_its_own_server_though_a_copy_answers_at_the_address_that_it_advertises() {
    let mut local = Pagefold::serve();
    let remote = Pagefold::serve_with(&["--advertise", &format!("127.0.0.1:{}", local.port())]);
    let tunnel = Tunnel::to(remote.port());
    let db = with_ann(connect(&uri("shop", &tunnel.address)).unwrap());
    copy_running(&remote, &remote.path("copy"));
    restart_on(&mut local, &remote.path("copy"));

    book(&afresh(&tunnel.address), "bob");
    assert_eq!([booked(&db), booked(&local.open("shop"))], ["ann,bob", "ann"]);
    assert!(admin(&tunnel.address).status().unwrap().nodes.iter().all(|node| node.healthy));
}

#[test]
fn a_server_of_a_cluster_is_used_through_a_tunnel_if_its_own_address_leads_nowhere_or_elsewhere() {
    let (ports, stranger) = (Ports::claim(), Rack::of(1));
    for (port, advertised) in [
        (ports.first, format!("127.0.0.1:{}", ports.first + 2).as_str()),
        (ports.first + 1, stranger.address(0)),
    ] {
        let (mut rack, tunnel) = (Rack::of(0), Tunnel::to(port));
        add_behind(&mut rack, port, advertised).unwrap();
        book(&with_ann(afresh(&tunnel.address)), "bob");
        assert_eq!(booked(&afresh(&tunnel.address)), "ann,bob");
    }
    assert!(admin(stranger.address(0)).list().unwrap().is_empty());
}

#[test]
fn a_process_follows_its_url_to_a_new_cluster_and_leaves_its_old_connections_behind() {
    let (mut old, new) = (Rack::of(2), Rack::of(2));
    let tunnels = [0, 1].map(|server| Tunnel::to(port_of(old.address(server))));
    let shop = uri("shop", &format!("{},{}", tunnels[0].address, tunnels[1].address));
    let before = with_ann(connect(&shop).unwrap());
    old.servers.clear();
    (0..2).for_each(|server| tunnels[server].port.store(port_of(new.address(server)), SeqCst));

    let after = connect(&shop).unwrap();
    assert_eq!(after.number("SELECT count(*) FROM sqlite_schema"), 0);
    book(&with_ann(after), "bob");
    assert!(before.execute("INSERT INTO t(who) VALUES ('cyd')", []).is_err());
    assert_eq!(booked(&afresh(new.address(1))), "ann,bob");
}

#[test]
fn a_process_stays_with_its_cluster_through_a_restart_of_every_server_though_its_url_leads_nowhere() {
    let (ports, mut rack) = (Ports::claim(), Rack::of(1));
    let second = format!("127.0.0.1:{}", ports.first);
    add_behind(&mut rack, ports.first, &second).unwrap();
    let db = with_ann(connect(&uri("shop", rack.address(0))).unwrap());
    rack.servers.clear();
    eventually("it started again", || add_behind(&mut rack, ports.first, &second).is_ok());
    pagefold_tests::retry(&db, || db.execute("INSERT INTO t(who) VALUES ('bob')", []));
    assert_eq!(booked(&db), "ann,bob");
}

#[test]
fn a_server_may_take_the_address_of_a_dead_one_but_not_of_a_live_one() {
    let (ports, mut rack) = (Ports::claim(), Rack::of(0));
    let balancer = Tunnel::to(ports.first);
    add_behind(&mut rack, ports.first, &balancer.address).unwrap();
    let db = with_ann(connect(&uri("shop", &balancer.address)).unwrap());
    let refused = add_behind(&mut rack, ports.first + 1, &balancer.address).unwrap_err().to_string();
    assert!(refused.contains("--advertise") && refused.contains(&ports.first.to_string()), "{refused}");

    rack.servers.clear();
    balancer.port.store(ports.first + 2, SeqCst);
    add_behind(&mut rack, ports.first + 2, &balancer.address).unwrap();
    assert_eq!(booked(&db), "ann");
}

#[test]
fn status_fails_while_two_servers_have_one_address() {
    let (ports, mut rack) = (Ports::claim(), Rack::of(0));
    let balancer = Tunnel::to(ports.first);
    add_behind(&mut rack, ports.first, &balancer.address).unwrap();
    rack.cable(0).cut.store(true, SeqCst);
    add_behind(&mut rack, ports.first + 1, &balancer.address).unwrap();
    rack.cable(0).cut.store(false, SeqCst);
    eventually("status told of it", || {
        let nodes = admin(&balancer.address).status().unwrap().nodes;
        nodes.iter().any(|node| !node.healthy && node.detail.contains("--advertise"))
    });
}

#[test]
fn an_open_transaction_is_not_saved_in_a_copy_that_has_collected_its_version() {
    for work in
        ["BEGIN; CREATE INDEX late ON t(who, id)", "BEGIN IMMEDIATE; INSERT INTO t(who) VALUES ('zed')"]
    {
        let [mut original, mut copy] = [(); 2].map(|()| Pagefold::serve());
        with_ann(original.open("shop"));
        copy_running(&original, &original.path("copy"));
        restart_on(&mut copy, &original.path("copy"));
        let tunnel = Tunnel::to(original.port());
        let db = afresh(&tunnel.address);
        book(&db, "bob");
        let other = copy.open("shop");
        book(&other, "evelyn");
        other.run("INSERT INTO visits VALUES (1)");
        collect(&copy.url, db.version());

        db.run(work);
        tunnel.port.store(copy.port(), SeqCst);
        original.kill();
        // A commit that went out on the old link would have an unknown outcome, since the copy can't speak for the original.
        eventually("the old link had ended", || tunnel.is_idle());
        let refused = db.execute_batch("COMMIT").unwrap_err();
        assert_eq!(
            refused.sqlite_error_code(),
            Some(rusqlite::ErrorCode::DatabaseBusy),
            "{work}: {refused:?}"
        );
        other.check();
        _ = db.execute_batch("ROLLBACK");
        book(&db, "fay");
        assert_eq!(booked(&other), "ann,evelyn,fay");
    }
}

#[test]
fn servers_are_found_and_replaced_at_ipv6_addresses_and_under_names() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return pagefold_tests::skip("this machine has no IPv6");
    }
    let (ports, mut rack) = (Ports::claim(), Rack::of(0));
    rack.try_to_add(Cable::default(), |config| config.listen = "[::1]:0".parse().unwrap()).unwrap();
    let named = format!("localhost:{}", ports.first);
    add_behind(&mut rack, ports.first, &named).unwrap();
    let db = with_ann(connect(&uri("shop", &format!("pagefold://{},{named}", rack.address(0)))).unwrap());
    admin(&named).move_to("shop", rack.address(0)).unwrap();
    book(&db, "bob");
    rack.servers.remove(0);
    book(&db, "cy");
    assert_eq!(booked(&db), "ann,bob,cy");
}
