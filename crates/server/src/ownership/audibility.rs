//! Whether a server's answers reach any of its clients.
//!
//! A request that arrives shows only that the way in works. Each idle connection can deliver one more after the way out has
//! failed, so requests alone would keep a server that nobody hears in use for as long as it has quiet clients.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// One or two connections may have trouble of their own.
const ENOUGH_UNHEARD: usize = 3;
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// What has become of the answers that were sampled, one at a time.
#[derive(Default)]
pub struct Audibility {
    is_sampling: AtomicBool,
    /// The connections whose answers have been lost since any was heard, and when.
    unheard: Mutex<Vec<(SocketAddr, Instant)>>,
}

/// What a look at one connection has found.
pub enum Sample {
    Heard,
    Unheard(SocketAddr),
    /// Nothing was sent, or the connection has closed.
    Unknown,
}

impl Audibility {
    /// Says whether the caller is to take a sample, and then to call [`Self::end_sample`].
    pub fn begin_sample(&self) -> bool {
        !self.is_sampling.load(Relaxed) && !self.is_sampling.swap(true, Relaxed)
    }

    pub fn end_sample(&self, sample: Sample, now: Instant) {
        let mut unheard = self.unheard.lock();
        match sample {
            Sample::Heard => unheard.clear(),
            Sample::Unheard(client) => {
                unheard.retain(|(other, at)| *other != client && now - *at < REMEMBERED_FOR);
                unheard.push((client, now));
            }
            Sample::Unknown => {}
        }
        self.is_sampling.store(false, Relaxed);
    }

    /// Whether requests should no longer count as a sign that clients are being served.
    pub fn is_mute(&self, now: Instant) -> bool {
        self.unheard.lock().iter().filter(|(_, at)| now - *at < REMEMBERED_FOR).count() >= ENOUGH_UNHEARD
    }
}

#[cfg(test)]
#[test]
fn a_server_is_mute_only_while_several_connections_and_no_others_have_lost_their_answers() {
    let is_mute = |ports: &[u16], after| {
        let (audibility, now) = (Audibility::default(), Instant::now());
        for port in ports {
            assert!(audibility.begin_sample() && !audibility.begin_sample());
            let sample =
                if *port == 0 { Sample::Heard } else { Sample::Unheard(([127, 0, 0, 1], *port).into()) };
            audibility.end_sample(sample, now);
        }
        audibility.is_mute(now + after)
    };
    assert!(is_mute(&[0, 1, 2, 3], Duration::ZERO));
    assert!(!is_mute(&[1, 2, 3], REMEMBERED_FOR));
    assert!(!is_mute(&[1, 2, 1, 2], Duration::ZERO));
    assert!(!is_mute(&[1, 2, 0, 3], Duration::ZERO));
}
