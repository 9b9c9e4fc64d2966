//! The console, in headless Chromium. `console.js` has the steps; `SCREENSHOTS=FOLDER` keeps what they show.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use pagefold_tests::*;

use crate::{assert_refused, guarded, run};

const MARKUP: &str = "<img src=x onerror=document.title=666>";

/// It stops when this is dropped.
struct Console(Child, String);

impl Console {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self(child, line.strip_prefix("CONSOLE_URL=").unwrap().into())
    }
}

impl Drop for Console {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn a_visitor_sees_the_past_that_their_token_allows_and_can_do_no_harm() {
    let (pagefold, _keys, [ada, admin, auditor]) =
        guarded(["ada write *", "mallory admin *", "audit read ours/*"]);
    let open = |name, token| connect(&format!("{}&token={token}", pagefold.uri(name))).unwrap();
    open("theirs/shop", &ada).run("CREATE TABLE secrets(a)");
    let db = open("ours/shop", &ada);
    db.run(&format!(
        "BEGIN; CREATE TABLE bookings(id INTEGER PRIMARY KEY, guest TEXT, berth, price REAL, paid);
         CREATE TABLE \"z{MARKUP}\"(\"{MARKUP}\"); INSERT INTO \"z{MARKUP}\" VALUES ('{MARKUP}');
         CREATE VIRTUAL TABLE reviews USING fts5(words); INSERT INTO reviews VALUES ('a calm harbour');
         CREATE VIRTUAL TABLE moorings USING rtree(id, west, east); INSERT INTO moorings VALUES (1, 2, 3); COMMIT"
    ));
    for id in 1..=150 {
        db.run(&format!("PRAGMA pagefold_note = 'order {id}'; INSERT INTO bookings VALUES ({id}, 'Guest {id}', 'B' || ({id} % 9), 80 + {id} % 7 * 10, NULL)"));
    }
    open("ours/shop", &admin).run(&format!(
        "PRAGMA pagefold_note = '{MARKUP}'; BEGIN; UPDATE bookings SET price = 1, paid = 9007199254740993 WHERE id = 123;
         DELETE FROM bookings WHERE id = 124; INSERT INTO bookings VALUES (151, '{MARKUP}', x'00ff', 95.5, 0);
         CREATE INDEX by_guest ON bookings(guest); COMMIT"
    ));
    let command = |arguments: &str| {
        let mut command = pagefold.client(binary());
        command.env("PAGEFOLD_TOKEN", &admin).args(arguments.split(' '));
        command
    };
    output(&mut command("retention ours/shop 90d"));
    let lost = Pagefold::serve();
    lost.open("theirs/old").run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    ["gc theirs/old", "backup --to backup"].into_iter().for_each(|it| drop(run(&lost, it)));
    output(&mut command(&format!("recover --from {}", lost.path("backup").display())));
    open("theirs/old", &ada).run("UPDATE t SET a = 2");

    // It has an admin's token in its environment, which must be of no use to a visitor.
    let console = Console::start(&mut command("console --listen 127.0.0.1:0"));
    let driver = output(&mut Command::new(repository().join("scripts/install-puppeteer")));
    let mut node = pagefold.client("node");
    node.arg(repository().join("tests/tests/auditors/console.js")).env("NODE_PATH", driver.trim());
    output(node.args([&console.1, &auditor, &admin, MARKUP]));
    output(&mut command("verify ours/shop --file ours-shop-151.sqlite --version 151"));
}

#[test]
fn a_visitor_sees_no_other_scopes_past_in_a_fork_though_an_operator_just_has() {
    let (pagefold, _keys, [operator, tenant]) = guarded(["ops admin *", "ada read ours/*"]);
    let db = connect(&format!("{}&token={operator}", pagefold.uri("theirs/shop"))).unwrap();
    db.run("PRAGMA secure_delete = ON; CREATE TABLE t AS SELECT 'secret' AS a; DELETE FROM t");
    output(pagefold.client(binary()).env("PAGEFOLD_TOKEN", &operator).args([
        "fork",
        "theirs/shop",
        "ours/shop",
    ]));
    let console = Console::start(pagefold.client(binary()).args(["console", "--listen=127.0.0.1:0"]));
    let script = "const [url, token] = process.argv.slice(1), [method, database] = ['POST', 'ours/shop'];
        const headers = {'content-type': 'application/json', authorization: 'Bearer ' + token};
        const run = (job) => fetch(url + 'run', {method, headers, body: JSON.stringify({database, ...job})});
        Promise.all([
          run({run: 'query', version: 1, sql: 'SELECT * FROM t'}),
          run({run: 'diff', from: '1', to: 2}),
          run({run: 'blame', table: 't', key: ['1']}),
          fetch(url + 'export', {method, body: new URLSearchParams({database, version: 1, token})}),
        ].map(async (answer) => (await (await answer).text()).includes('secret'))).then((all) => console.log(all.join()))";
    let sees = |token: &str| output(pagefold.client("node").args(["-e", script, &console.1, token]));
    assert_eq!(sees(&operator).trim(), "true,true,true,true");
    assert_eq!(sees(&tenant).trim(), "false,false,false,false");
}

#[test]
fn it_parses_no_schema_in_its_own_process() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    let console = Console::start(pagefold.client(binary()).args(["console", "--listen=127.0.0.1:0"]));
    let script = format!(
        "const [method, headers, body] = ['POST', {{'content-type': 'application/json'}}, {{ask: 'hot', database: 'shop'}}];
         fetch('{}ask', {{method, headers, body: JSON.stringify(body)}}).then((it) => it.text()).then(console.log)",
        console.1
    );
    assert_eq!(output(pagefold.client("node").args(["-e", &script])).trim(), "[]");
    // That field counts the page faults of the children that have ended.
    let stat = fs::read_to_string(format!("/proc/{}/stat", console.0.id())).unwrap();
    assert_ne!(stat.rsplit_once(") ").unwrap().1.split(' ').nth(8), Some("0"));
}

#[test]
fn it_leaves_loopback_only_with_tls() {
    let pagefold = Pagefold::serve();
    assert_refused(&pagefold, "console --listen 0.0.0.0:0", "--tls-cert");
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    fs::write(pagefold.path("cert"), identity.cert.pem()).unwrap();
    fs::write(pagefold.path("key"), identity.signing_key.serialize_pem()).unwrap();
    let arguments = ["console", "--listen=0.0.0.0:0", "--tls-cert=cert", "--tls-key=key"];
    let console = Console::start(pagefold.client(binary()).args(arguments));
    let script = format!(
        "fetch('{}').then((page) => page.text()).then(console.log)",
        console.1.replace("0.0.0.0", "localhost")
    );
    assert!(
        output(pagefold.client("node").env("NODE_EXTRA_CA_CERTS", "cert").args(["-e", &script]))
            .contains("Pagefold")
    );
}

/// Runs some steps of `console_answers.js`.
fn browse(pagefold: &Pagefold, steps: &str) {
    browse_pausing(pagefold, &pagefold.pid().to_string(), steps);
}

/// The same, with the ids of the processes that an outage pauses, between commas.
fn browse_pausing(pagefold: &Pagefold, processes: &str, steps: &str) {
    let mut console = pagefold.client(binary());
    let console =
        Console::start(console.args(["console", "--listen=127.0.0.1:0"]).env("PAGEFOLD_TIMEOUT", "5s"));
    let driver = output(&mut Command::new(repository().join("scripts/install-puppeteer")));
    let mut node = pagefold.client("node");
    node.arg(repository().join("tests/tests/auditors/console_answers.js")).env("NODE_PATH", driver.trim());
    output(node.args([&console.1, processes]).args(steps.split(' ')));
}

#[test]
fn an_earlier_page_a_turned_note_and_an_old_badge_do_not_mislead() {
    let pagefold = Pagefold::serve();
    let fill = |count| {
        format!(
            "WITH RECURSIVE q(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM q LIMIT {count}) INSERT INTO t SELECT i FROM q"
        )
    };
    let (few, more) = (fill(150), fill(600));
    pagefold
        .open("shop")
        .run(&format!("CREATE TABLE t(n); {few}; PRAGMA pagefold_note = 'refund \u{202e}0001'; {more}"));
    browse(&pagefold, "shorterPast turnedNote datedBadge");
}

#[test]
fn what_it_shows_and_saves_is_whole_and_true() {
    let pagefold = Pagefold::serve();
    let wide = Vec::from_iter((0..300).map(|number| format!("c{number}"))).join(", ");
    pagefold.open("shop").run(&format!(
        "BEGIN; CREATE TABLE t(k PRIMARY KEY, v); CREATE TABLE odd(_rowid_, \"\", z); CREATE TABLE wide({wide});
         INSERT INTO t VALUES (NULL, 'Émile'), ('NULL', 1), (printf('%.500c', 'k'), 1e21), (9e999, x'00ff'),
           ('long', 'A' || printf('%.900c', '-') || 'A'), ('gone', ' =1'), ('empty', ''), ('code', '007');
         INSERT INTO odd VALUES (70, 2, 1), (80, 1, 2);
         WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 200) INSERT INTO wide(c0) SELECT n FROM s; COMMIT;
         BEGIN; UPDATE t SET v = '1' WHERE k = 'NULL'; UPDATE t SET v = replace(v, 'A', 'B') WHERE k = 'long';
         DELETE FROM t WHERE k = 'gone'; COMMIT"
    ));
    pagefold.open("old").run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    run(&pagefold, "retention old 1s");
    browse(&pagefold, "compare keys filter commits values paging expired");
}

#[test]
fn it_tells_unusual_values_apart_and_sorts_them() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        r#"CREATE TABLE t(k PRIMARY KEY, v); CREATE TABLE w(k PRIMARY KEY, v) WITHOUT ROWID;
           BEGIN; INSERT INTO t VALUES (CAST(x'6180' AS TEXT), 1), ('a\x80', 2), (x'00', 3), ('x''00''', 4),
             (CAST(x'80' AS TEXT), 5), (CAST(x'3d272c2280' AS TEXT), 6);
           INSERT INTO w SELECT * FROM t WHERE v < 3; COMMIT"#,
    );
    browse(&pagefold, "invalidKeys sorting kinds");
}

#[test]
fn it_says_when_the_cluster_is_out_and_recovers() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    browse(&pagefold, "health outage slowQueries");
}

#[test]
fn it_keeps_the_sick_nodes_in_view_while_etcd_has_no_majority() {
    let pagefold = Pagefold::cluster(&["--servers=1", "--packs=packs"]);
    pagefold.open("shop").run("CREATE TABLE t(a)");
    let members = pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd");
    let paused = Vec::from_iter(members.take(2).map(|node| node["pid"].to_string()));
    browse_pausing(&pagefold, &paused.join(","), "lostMajority");
}

#[test]
fn it_hides_no_row_and_no_difference() {
    let pagefold = Pagefold::serve();
    pagefold.open("007").run("CREATE TABLE t(a)");
    let db = pagefold.open("shop");
    db.run(
        "PRAGMA pagefold_note = 'the first'; CREATE TABLE t(id INTEGER PRIMARY KEY, v); PRAGMA pagefold_note = '';
         INSERT INTO t(v) VALUES (0), ('ab'), ('ab'); CREATE TABLE lone(a); INSERT INTO lone VALUES (NULL), (1), (NULL)",
    );
    db.run(&"UPDATE t SET v = v + 1 WHERE id = 1;".repeat(210));
    db.run("UPDATE t SET v = 'a\nb' WHERE id = 1");
    db.run("UPDATE t SET v = 'a' || CASE id WHEN 1 THEN char(13, 10) WHEN 2 THEN char(8203) ELSE char(8238) END || 'b'");
    for command in ["diff shop --from 215", "blame shop t 2"] {
        assert!(run(&pagefold, command).contains(r"ab → a\u{200b}b"), "{command}");
    }
    browse(&pagefold, "invisible loneNulls digitsAsName part cleared");
}

#[test]
fn it_keeps_a_visitors_place_and_takes_what_it_has_shown() {
    let pagefold = Pagefold::serve_in_memory(Ports::claim(), &[]);
    let open = Vec::from_iter((0..22).map(|number| pagefold.open(&format!("other{number}"))));
    open.iter().for_each(|db| db.run("CREATE TABLE t(a)"));
    pagefold.open("gone").run("CREATE TABLE t(a)");
    run(&pagefold, "drop gone");
    let (db, story) = (pagefold.open("shop"), "a long story ".repeat(15));
    db.run(&format!("CREATE TABLE t AS SELECT 0 AS n; {}", "UPDATE t SET n = n + 1;".repeat(1001)));
    db.run(&format!(
        "PRAGMA pagefold_note = '{story}'; CREATE TABLE long AS SELECT '{story}' AS a, '{story}' AS b"
    ));
    browse(&pagefold, "refreshed cutCells typedVersion relativeLink dropped");
}

#[test]
fn it_asks_for_a_token_to_show_the_admin_log() {
    browse(&guarded([]).0, "tokenForLog");
}

#[test]
fn it_steps_over_the_versions_that_a_recovery_has_lost() {
    let (lost, pagefold) = (Pagefold::serve(), Pagefold::serve());
    lost.open("old").run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    run(&lost, "backup --to backup");
    run(&pagefold, &format!("recover --yes --from {}", lost.path("backup").display()));
    pagefold.open("old").run("UPDATE t SET a = 2");
    browse(&pagefold, "acrossLoss");
}

#[test]
fn it_says_which_versions_it_has_not_searched() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(
        "CREATE TABLE users(id INTEGER PRIMARY KEY, mail); INSERT INTO users VALUES (1, 'ann'), (2, 'bob');
         DELETE FROM users WHERE id = 1;
         BEGIN; DROP TABLE users; CREATE TABLE users(id, mail PRIMARY KEY); COMMIT;
         INSERT INTO users VALUES (3, 'ann')",
    );
    browse(&pagefold, "rekeyed");
}

#[test]
fn a_link_outlasts_a_restore_and_shows_no_later_database_of_its_name() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a); INSERT INTO t VALUES ('guest')");
    browse(&pagefold, "bookmark");
    run(&pagefold, "restore shop --at 1");
    browse(&pagefold, "same");
    run(&pagefold, "drop shop");
    pagefold.open("shop").run("CREATE TABLE t(a); INSERT INTO t VALUES ('stranger')");
    browse(&pagefold, "remade");
}
