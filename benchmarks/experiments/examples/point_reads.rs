//! Reads random rows by their keys, through a gateway or straight from the cluster, and checks each. `scripts/bench-gateway` runs it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use clap::Parser;
use serde_json::{Value, json};

const QUERY: &str = "SELECT name FROM customers WHERE id = ?";

/// The database `reads` has `customers`, each of whose names is its id in 100 digits.
#[derive(Parser)]
struct Args {
    /// The gateway's host and port. Without it, SQLite runs in this process
    #[arg(long)]
    gateway: Option<String>,
    #[arg(long, env = "PAGEFOLD_TOKEN")]
    token: String,
    #[arg(long)]
    rows: i64,
    #[arg(long)]
    callers: usize,
    #[arg(long)]
    seconds: u64,
}

fn direct() -> impl FnMut(i64) -> String {
    let db = rusqlite::Connection::open("file:reads?vfs=pagefold").unwrap();
    move |id| db.prepare_cached(QUERY).unwrap().query_one([id], |row| row.get(0)).unwrap()
}

/// Each read opens and closes a stream, as that of `@libsql/client` does.
fn through(gateway: &str, token: &str) -> impl FnMut(i64) -> String + use<> {
    let mut socket = BufReader::new(TcpStream::connect(gateway).unwrap());
    let head =
        format!("POST /db/reads/v2/pipeline HTTP/1.1\r\nHost: {gateway}\r\nAuthorization: Bearer {token}");
    move |id| {
        let stmt = json!({"sql": QUERY, "args": [{"type": "integer", "value": id.to_string()}]});
        let body = json!({"requests": [{"type": "execute", "stmt": stmt}, {"type": "close"}]}).to_string();
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.get_mut().write_all(request.as_bytes()).unwrap();
        let lines = socket.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let length = lines.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
        let mut body = vec![0; length.unwrap()];
        socket.read_exact(&mut body).unwrap();
        let answer: Value = serde_json::from_slice(&body).unwrap();
        let name = answer.pointer("/results/0/response/result/rows/0/0/value").and_then(Value::as_str);
        name.unwrap_or_else(|| panic!("{answer}")).into()
    }
}

/// Half of the reads are of an eighth of the rows.
fn time(args: &Args, mut read: impl FnMut(i64) -> String) -> Vec<Duration> {
    let (end, mut times) = (Instant::now() + Duration::from_secs(args.seconds), Vec::new());
    while Instant::now() < end {
        let (id, began) = (1 + (fastrand::f64().powi(3) * args.rows as f64) as i64, Instant::now());
        let name = read(id);
        times.push(began.elapsed());
        assert_eq!(name, format!("{id:0100}"));
    }
    times
}

fn main() {
    let args = Args::parse();
    pagefold_sqlite::register().unwrap();
    let call = || match &args.gateway {
        Some(gateway) => time(&args, through(gateway, &args.token)),
        None => time(&args, direct()),
    };
    let mut times: Vec<_> = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..args.callers).map(|_| scope.spawn(call)));
        callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
    });
    times.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros() as u64);
    println!("{}", json!({"reads": times.len(), "median_us": median, "p99_us": p99}));
}
