//! Who causes the load: `usage`, `top`, `queries`, and the metrics with their alerts and dashboard.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::{fs, thread};

use pagefold_tests::{Ports, Sql, binary, output, repository};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{Fleet, eventually};

#[test]
fn a_tenant_that_only_reads_shows_with_its_statements_and_others_stay_hidden() {
    let fleet = Fleet::serve();
    let fill = "CREATE TABLE t(a, b); INSERT INTO t VALUES (1, zeroblob(3000000))";
    ["tenants/idle", "tenants/reader"].iter().for_each(|name| fleet.open(name).run(fill));
    fleet.open_with("other", &fleet.token("--database * --access write")).unwrap().run(fill);
    let reader = fleet.open_with("tenants/reader", &fleet.token("--database tenants/reader")).unwrap();
    (0..150)
        .for_each(|number| _ = reader.text(&format!("SELECT 'secret {number}' || instr(b, x'01') FROM t")));
    drop(reader);

    let usage = &fleet.lines("usage * --by reads")[0];
    assert_eq!(
        json!([usage[0]["database"], usage[0]["writes"], usage[1]["database"], usage[2]]),
        json!(["tenants/reader", 2, "tenants/idle", null])
    );
    let figure = |name: &str| usage[0][name].as_f64().unwrap();
    assert!(
        figure("reads") >= 150.0
            && figure("bytes_read") > 3e6
            && figure("size") > 3e6
            && figure("server_ms") > 0.0,
        "{usage}"
    );
    eventually("all calls were reported", || fleet.lines("queries tenants/reader")[0][0]["calls"] == 150);
    assert_eq!(fleet.lines("queries tenants/reader")[0][0]["statement"], "SELECT ? || instr (b, ?) FROM t");
    fleet.assert_refused("queries other", "only for tenants/*");

    thread::scope(|scope| {
        let shows = |top: &Value| {
            top[0]["database"] == "tenants/reader" && top[0]["reads_per_s"] != 0 && top[2].is_null()
        };
        let fleet = &fleet;
        let watcher = scope.spawn(move || {
            eventually("top showed the reader", || shows(&fleet.lines("top -n1 --every 200ms")[0]))
        });
        let reader = fleet.open("tenants/reader");
        while !watcher.is_finished() {
            reader.number("SELECT a FROM t");
        }
    });
}

/// `cluster up`, which is asked to stop so that its nodes do.
struct Supervisor(std::process::Child);

impl Drop for Supervisor {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        _ = self.0.wait();
    }
}

fn scrape(port: u16) -> Option<String> {
    let (mut socket, mut response) = (TcpStream::connect(("127.0.0.1", port)).ok()?, String::new());
    socket
        .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
        .and_then(|()| socket.read_to_string(&mut response))
        .ok()?;
    Some(response)
}

#[test]
fn a_cluster_has_every_metric_of_the_alerts_and_the_dashboard_and_shows_a_paused_replica() {
    let (folder, claims) = (tempfile::tempdir().unwrap(), [Ports::claim(), Ports::claim()]);
    let (first, first_for_metrics) =
        (claims[0].first.min(claims[1].first), claims[0].first.max(claims[1].first));
    let path = |name: &str| folder.path().join(name);
    let (key, mut wanted) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    wanted.not_after = rcgen::date_time_ymd(2100, 1, 1);
    fs::write(path("cert"), wanted.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(path("key"), key.serialize_pem()).unwrap();
    fs::create_dir(path("packs")).unwrap();
    let mut command = Command::new(binary());
    command.args(format!("cluster up --servers 1 --port {first}").split(' '));
    for (option, name) in
        [("--data", "data"), ("--packs", "packs"), ("--tls-cert", "cert"), ("--tls-key", "key")]
    {
        command.arg(option).arg(path(name));
    }
    let _supervisor = Supervisor(
        command.env("PAGEFOLD_METRICS", format!("+{}", first_for_metrics - first)).spawn().unwrap(),
    );
    let metrics = || String::from_iter((0..2).filter_map(|at| scrape(first_for_metrics + at)));
    let member = |health| format!(r#"pagefold_node_healthy{{node="etcd2",role="etcd"}} {health}"#);
    let expiry = "pagefold_certificate_expiry_timestamp_seconds 4102444800";
    eventually("it was up", || [&member(1), expiry].iter().all(|line| metrics().contains(*line)));

    let [alerts, dashboard] =
        ["alerts.yml", "dashboard.json"].map(|name| repository().join("deploy").join(name));
    let (used, shown) = ([&alerts, &dashboard].map(|file| fs::read_to_string(file).unwrap()), metrics());
    let names = |text: &str| {
        let words = text.split(|c: char| !c.is_ascii_lowercase() && c != '_');
        BTreeSet::from_iter(words.filter(|word| word.starts_with("pagefold_")).map(String::from))
    };
    let lacking = &names(&used.concat()) - &names(&shown);
    let is_declared =
        |name: &&String| shown.contains(&format!("# TYPE {} counter", name.trim_end_matches("_total")));
    assert_eq!(
        Vec::from_iter(lacking.iter().filter(|name| !is_declared(name))),
        ["pagefold_backup_age_seconds"],
        "it has had no backup"
    );

    let panels = used[1].parse::<Value>().unwrap()["panels"].take();
    let queries = panels.as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules = Vec::from_iter(
        queries.zip(0..).map(|(it, at)| json!({"record": format!("panel{at}"), "expr": it["expr"]})),
    );
    fs::write(
        path("panels.yml"),
        json!({"groups": [{"name": "panels", "rules": rules}]}).to_string().replace("$__rate_interval", "1m"),
    )
    .unwrap();
    let promtool = output(&mut Command::new(repository().join("scripts/install-promtool")));
    output(Command::new(promtool.trim()).args(["check", "rules"]).args([alerts, path("panels.yml")]));
    output(
        Command::new(promtool.trim())
            .args(["test", "rules"])
            .arg(repository().join("tests/tests/tenants/alerts.yml")),
    );

    let nodes: Vec<Value> = serde_json::from_slice(&fs::read(path("data/nodes.json")).unwrap()).unwrap();
    let pid = nodes.iter().find(|node| node["name"] == "etcd2").unwrap()["pid"].as_i64().unwrap();
    let pid = Pid::from_raw(pid as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    eventually("the pause showed", || metrics().contains(&member(0)));
    _ = kill_process(pid, Signal::CONT);
}
