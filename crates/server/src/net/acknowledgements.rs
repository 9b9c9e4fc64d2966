//! Asking the kernel whether the answer to a request has reached the client's machine.

use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::outbox::Outbox;
use crate::ownership::Sample;

const TO_ANSWER: Duration = Duration::from_millis(50);
/// Beyond the round trip. An acknowledgement may be put off for 40 ms.
const TO_ACKNOWLEDGE: Duration = Duration::from_millis(80);

/// Follows a connection on which a request has just arrived. It does not keep that open.
pub fn sample(outbox: &Arc<Outbox>) -> impl Future<Output = Sample> + use<> {
    // Before the answer is sent.
    let (first, outbox) = (tcp_info(outbox.socket()), Arc::downgrade(outbox));
    let follow = async move {
        let (first, look) = (first?, || tcp_info(outbox.upgrade()?.socket()));
        sleep(TO_ANSWER).await;
        let second = look()?;
        sleep(TO_ACKNOWLEDGE + Duration::from_micros(second.tcpi_rtt.into()) * 2).await;
        if look()?.tcpi_bytes_acked > first.tcpi_bytes_acked {
            return Some(Sample::Heard);
        }
        let client = outbox.upgrade()?.socket().peer_addr().ok()?;
        // What this machine's own firewall drops never counts as sent. Nor does what a client has no room for, which is no loss.
        let is_held_back = second.tcpi_notsent_bytes > 0 && second.tcpi_snd_wnd > 0;
        (second.tcpi_unacked > 0 || is_held_back).then_some(Sample::Unheard(client))
    };
    async { follow.await.unwrap_or(Sample::Unknown) }
}

#[allow(unsafe_code, reason = "neither rustix nor nix has TCP_INFO")]
fn tcp_info(socket: impl AsFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length) == 0)
            .then_some(info)
    }
}
