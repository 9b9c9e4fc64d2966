//! Runs the server in a process of its own, so that its memory can be told from its clients'.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use pagefold_client::{Admin, Client, Settings};
use pagefold_history::Clock;

use crate::server::{Order, Readings, WoundClock};

pub struct Rig {
    /// A copy of the server's.
    clock: WoundClock,
    server: Child,
    pub url: String,
}

impl Rig {
    pub fn start(folder: &Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(std::env::args_os().skip(1)).arg("--serve").arg(folder);
        // As `pagefold serve` does once it is near its cache plus 512 MB.
        command.env("MIMALLOC_PURGE_DELAY", "10");
        let server = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut rig = Self { clock: WoundClock::default(), server, url: String::new() };
        rig.url = rig.readings().url;
        rig
    }

    pub fn restart(&mut self) {
        self.url = self.ask(&Order::Restart).url;
    }

    pub fn readings(&mut self) -> Readings {
        self.ask(&Order::Report)
    }

    /// In microseconds. The server's clock has reached it.
    pub fn now(&mut self) -> u64 {
        self.readings();
        self.clock.wall().0
    }

    pub fn wind(&self, time: Duration) {
        self.clock.wind(time);
        self.tell(&Order::Wind(time));
    }

    pub fn admin(&self) -> Admin {
        Admin::new(Client::new(Settings::new(&self.url)).unwrap())
    }

    pub fn peak_memory_mb(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.server.id())).unwrap();
        let kilobytes = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
        kilobytes.unwrap().parse::<u64>().unwrap() * 1024 / 1_000_000
    }

    /// A pipe keeps a short write in one piece, so any thread may call this.
    fn tell(&self, order: &Order) {
        let line = serde_json::to_string(order).unwrap() + "\n";
        self.server.stdin.as_ref().unwrap().write_all(line.as_bytes()).unwrap();
    }

    fn ask(&mut self, order: &Order) -> Readings {
        self.tell(order);
        let line = BufReader::new(self.server.stdout.as_mut().unwrap()).lines().next();
        serde_json::from_str(&line.unwrap().unwrap()).unwrap()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        _ = self.server.kill().and_then(|()| self.server.wait());
    }
}
