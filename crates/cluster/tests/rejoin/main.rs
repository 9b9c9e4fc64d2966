//! Promise 7: a replica that returns with an old, empty or damaged disk costs time, never data.
//!
//! In *the hard case*, X is down while A and B acknowledge writes. Then A becomes unreachable, B
//! returns with a bad disk, and X returns. Only one disk was lost, and A still has the writes. Each
//! engine runs it once with the supervisor's rule lifted, to show that the test can see the loss.

mod ceph;
mod damage;
mod erasure;
mod etcd;
mod rig;
