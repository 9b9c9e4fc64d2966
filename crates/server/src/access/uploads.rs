//! How many large commits one tenant may be uploading to a server at once.
//!
//! Nobody knows how large an upload will be, so any number may begin until one has to be thrown away for lack of memory.
//! If that one began again at once, it would take the room that the others need, and none would finish. So from then on
//! there are only as many places as uploads were left, and one more with each second.
//!
//! Uploads to a cell that hangs keep their memory. So those of one cell may hold no more than they leave to the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;

/// One tenant's places, for each group of databases. Uploads to a cell that hangs keep theirs.
#[derive(Default)]
pub struct Uploads {
    places: Mutex<HashMap<u16, Arc<Mutex<Places>>>>,
    /// The memory that they hold, for each cell.
    held: Mutex<HashMap<usize, Arc<AtomicUsize>>>,
}

/// One upload's part of that memory, until it is dropped.
pub struct Holding {
    of_cell: Arc<AtomicUsize>,
    pub bytes: usize,
}

impl Holding {
    pub fn add(&mut self, bytes: usize) {
        self.of_cell.fetch_add(bytes, Relaxed);
        self.bytes += bytes;
    }

    /// What the other uploads to its cell hold.
    pub fn of_others(&self) -> usize {
        self.of_cell.load(Relaxed) - self.bytes
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.of_cell.fetch_sub(self.bytes, Relaxed);
    }
}

#[derive(Default)]
struct Places {
    taken: u64,
    /// How many were left when one was last thrown away, and when that was.
    shortage: Option<(u64, Instant)>,
}

/// One upload's place, until it is dropped.
pub struct Place(Arc<Mutex<Places>>);

impl Uploads {
    pub fn holding_in(&self, cell: usize) -> Holding {
        Holding { of_cell: self.held.lock().entry(cell).or_default().clone(), bytes: 0 }
    }

    pub fn admit(&self, group: u16, now: Instant) -> Option<Place> {
        let of_group = self.places.lock().entry(group).or_default().clone();
        let mut places = of_group.lock();
        let most = places.shortage.map(|(left, since)| left.max(1) + now.duration_since(since).as_secs());
        most.is_none_or(|most| places.taken < most).then(|| {
            places.taken += 1;
            Place(of_group.clone())
        })
    }
}

impl Place {
    /// Ends an upload for lack of memory. No other gets its place.
    pub fn forfeit(self, now: Instant) {
        let mut places = self.0.lock();
        places.shortage = Some((places.taken - 1, now));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.lock().taken -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_place_that_is_forfeited_comes_back_only_with_time() {
        let (uploads, now) = (Uploads::default(), Instant::now());
        let [first, second, third] = [(); 3].map(|()| uploads.admit(0, now).unwrap());
        first.forfeit(now);
        assert!(uploads.admit(0, now).is_none());
        assert!(uploads.admit(0, now + Duration::from_secs(1)).is_some());
        drop(second);
        uploads.admit(0, now).unwrap().forfeit(now);
        third.forfeit(now);
        assert!(uploads.admit(0, now).is_some(), "one may always try");
    }

    #[test]
    fn uploads_that_hang_in_one_group_take_no_place_of_anothers() {
        let (uploads, now) = (Uploads::default(), Instant::now());
        let [first, _hung] = [(); 2].map(|()| uploads.admit(1, now).unwrap());
        first.forfeit(now);
        assert!(uploads.admit(1, now).is_none());
        assert!(uploads.admit(0, now).is_some());
    }
}
