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
/// So may any number behind one link. The clients that do hear get this long to show it.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A server that has had to release a database looks idle. It is offered no work for the first of these, and until it is heard
/// again, but not beyond the second.
const SHUNNED_FOR: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(600)];

/// What has become of the answers that were sampled. That is one at a time, but once one is lost it is one on every
/// connection, so that those who don't hear can't crowd out one who does.
#[derive(Default)]
pub struct Audibility {
    is_sampling: AtomicBool,
    has_doubt: AtomicBool,
    doubt: Mutex<Option<Doubt>>,
    /// When it last released a database that a client could not reach, and whether it has been heard since.
    released: Mutex<Option<(Instant, bool)>>,
}

/// The answers that have been lost since any was heard.
struct Doubt {
    since: Instant,
    /// The last few of their connections, and when.
    unheard: Vec<(SocketAddr, Instant)>,
}

/// Leave to take one sample.
pub struct Turn {
    is_routine: bool,
}

/// What a look at one connection has found.
pub enum Sample {
    Heard,
    Unheard(SocketAddr),
    /// Nothing was sent, or the connection has closed.
    Unknown,
}

impl Doubt {
    fn count(&self, now: Instant) -> usize {
        self.unheard.iter().filter(|(_, at)| now - *at < REMEMBERED_FOR).count()
    }
}

impl Audibility {
    /// Says whether a connection that is not being sampled is to be. It must then call [`Self::end_sample`].
    pub fn begin_sample(&self) -> Option<Turn> {
        let is_routine = !self.is_sampling.load(Relaxed) && !self.is_sampling.swap(true, Relaxed);
        (is_routine || self.has_doubt.load(Relaxed)).then_some(Turn { is_routine })
    }

    pub fn end_sample(&self, turn: Turn, sample: Sample, now: Instant) {
        let mut doubt = self.doubt.lock();
        doubt.take_if(|it| it.count(now) == 0);
        match sample {
            Sample::Heard => {
                *doubt = None;
                self.released.lock().iter_mut().for_each(|(_, is_heard)| *is_heard = true);
            }
            Sample::Unheard(client) => {
                let Doubt { unheard, .. } = doubt.get_or_insert(Doubt { since: now, unheard: Vec::new() });
                unheard.retain(|(other, _)| *other != client);
                unheard.insert(0, (client, now));
                unheard.truncate(ENOUGH_UNHEARD);
            }
            Sample::Unknown => {}
        }
        self.has_doubt.store(doubt.is_some(), Relaxed);
        if turn.is_routine {
            self.is_sampling.store(false, Relaxed);
        }
    }

    pub fn note_release(&self, now: Instant) {
        *self.released.lock() = Some((now, false));
    }

    /// Whether the server should report that it has no room.
    pub fn is_shunned(&self, now: Instant) -> bool {
        self.released.lock().is_some_and(|(at, is_heard)| now - at < SHUNNED_FOR[usize::from(!is_heard)])
    }

    /// Whether requests should no longer count as a sign that clients are being served.
    pub fn is_mute(&self, now: Instant) -> bool {
        let is_sure = |it: &Doubt| it.count(now) >= ENOUGH_UNHEARD && now - it.since >= BENEFIT_OF_DOUBT;
        self.doubt.lock().as_ref().is_some_and(is_sure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Port 0 stands for a client that hears.
    fn sample(audibility: &Audibility, ports: &[u16], now: Instant) {
        for port in ports {
            let sample =
                if *port == 0 { Sample::Heard } else { Sample::Unheard(([127, 0, 0, 1], *port).into()) };
            audibility.end_sample(audibility.begin_sample().unwrap(), sample, now);
        }
    }

    #[test]
    fn a_server_is_mute_only_while_several_connections_and_no_others_have_lost_their_answers() {
        let is_mute = |ports: &[u16], after| {
            let (audibility, now) = (Audibility::default(), Instant::now());
            sample(&audibility, ports, now);
            audibility.is_mute(now + after)
        };
        assert!(is_mute(&[0, 1, 2, 3], BENEFIT_OF_DOUBT));
        assert!(!is_mute(&[1, 2, 3], REMEMBERED_FOR));
        assert!(!is_mute(&[1, 2, 1, 2], BENEFIT_OF_DOUBT));
        assert!(!is_mute(&[1, 2, 0, 3], BENEFIT_OF_DOUBT));
    }

    #[test]
    fn a_server_that_has_released_a_database_is_shunned_for_a_while_and_until_it_is_heard() {
        let (audibility, now) = (Audibility::default(), Instant::now());
        let shunned = || [0, 60, 600].map(|it| audibility.is_shunned(now + Duration::from_secs(it)));
        assert_eq!(shunned(), [false; 3]);
        audibility.note_release(now);
        assert_eq!(shunned(), [true, true, false]);
        sample(&audibility, &[0], now);
        assert_eq!(shunned(), [true, false, false]);
    }

    #[test]
    fn a_crowd_that_does_not_hear_leaves_time_and_a_sample_for_a_client_that_does() {
        let (audibility, began) = (Audibility::default(), Instant::now());
        sample(&audibility, &[1], began);
        let now = began + REMEMBERED_FOR;
        sample(&audibility, &[2, 3, 4, 5], now);
        assert!(!audibility.is_mute(now + BENEFIT_OF_DOUBT / 2));

        let of_the_crowd = audibility.begin_sample().unwrap();
        sample(&audibility, &[0], now + BENEFIT_OF_DOUBT / 2);
        assert!(!audibility.is_mute(now + BENEFIT_OF_DOUBT));
        assert!(audibility.begin_sample().is_none(), "without doubt there is one sample at a time");
        audibility.end_sample(of_the_crowd, Sample::Unknown, now + BENEFIT_OF_DOUBT);
        assert!(audibility.begin_sample().is_some());
    }
}
