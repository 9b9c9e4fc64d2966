//! Starts a Ceph, pauses one of its three OSDs, and prints how long reads of packs take for the next eight seconds.

use std::time::{Duration, Instant};

use futures::future::join_all;
use pagefold_cluster::{Local, Supervisor};
use pagefold_store::{Objects, PackStore};
use rustix::process::{Pid, Signal, kill_process};

const PACKS: u64 = 24;
const BLOCK: u64 = 64 << 10;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = tempfile::tempdir()?;
    let plan = Local { data: folder.path().into(), ..Local::default() }.plan()?;
    let store = &Objects::open(&plan.packs(Local::MACHINE).ok_or("there is no pack store")?)?;
    let supervisor = Supervisor::start(plan, Local::MACHINE, "pagefold".as_ref()).await?;
    supervisor.ready().await;
    for pack in 0..PACKS {
        store.put(&format!("db/{pack}"), vec![7; 128 * BLOCK as usize].into()).await?;
    }
    measure("all well", store).await;
    let nodes: Vec<serde_json::Value> =
        serde_json::from_slice(&std::fs::read(folder.path().join("nodes.json"))?)?;
    let osd = nodes.iter().find(|node| node["name"] == "osd1").and_then(|node| node["pid"].as_i64());
    kill_process(osd.and_then(|pid| Pid::from_raw(pid as i32)).ok_or("there is no OSD")?, Signal::STOP)?;
    measure("one paused", store).await;
    supervisor.stop().await;
    Ok(())
}

/// Begins a read every 10 ms, whether or not the earlier ones have ended.
async fn measure(label: &str, store: &Objects) {
    let read = |number: u64| async move {
        tokio::time::sleep(Duration::from_millis(10 * number)).await;
        let (began, start) = (Instant::now(), fastrand::u64(..128) * BLOCK);
        store
            .get_range(&format!("db/{}", number % PACKS), start..start + BLOCK)
            .await
            .expect("a read failed");
        began.elapsed()
    };
    let mut took = join_all((0..800).map(read)).await;
    took.sort();
    let slow = took.iter().filter(|took| took.as_secs() > 0).count();
    let [median, p90, p99, worst] = [400, 720, 792, 799].map(|place| took[place]);
    println!(
        "{label}: median {median:.1?}, p90 {p90:.1?}, p99 {p99:.1?}, worst {worst:.1?}; {slow} of 800 over 1 s"
    );
}
