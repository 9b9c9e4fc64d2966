//! A short list of free blocks for each size and thread, in front of another allocator.
//!
//! A commit makes hundreds of small allocations, and frees them all. The C library keeps only seven of each size at hand,
//! and merges and splits the rest again each time. It still provides all the memory, so a `fork`, a limit on address space
//! and the application's own choice of `malloc` work as they do without us. journal/client-path.md compares the libraries.
//!
//! A server has mimalloc, which gives out all of a page's other blocks before one that has just been freed. Those have left the
//! processor's cache, and these have not. journal/server-cost.md has the figures.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

/// Small sizes are rounded up to a multiple of this, which is also each block's alignment.
const STEP: usize = 16;
const LARGEST_SMALL: usize = 1024;
/// Larger ones are rounded up to a multiple of this.
const LARGE_STEP: usize = 512;
const LARGEST: usize = 4096;
const CLASSES: usize = LARGEST_SMALL / STEP + LARGEST / LARGE_STEP + 1;
/// The most bytes that a thread keeps. One short transaction needs about half of this.
const MOST_KEPT: usize = 256 << 10;

/// An allocator that reuses the block that was freed last, and otherwise asks `A`.
pub struct Recycling<A>(A);

impl<A> Recycling<A> {
    /// Stands in front of an allocator.
    ///
    /// # Safety
    ///
    /// Either the result or `inner` must be the global allocator, since all of these share their lists.
    pub const unsafe fn new(inner: A) -> Self {
        Self(inner)
    }
}

pub static TRIAL: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
struct Lists {
    /// The first free block of each class. Each holds the address of the next.
    heads: [Cell<*mut u8>; CLASSES],
    /// How many more bytes may be kept. It is 0 until the thread is sure to empty its lists, and again once it has.
    room: Cell<usize>,
    is_closed: Cell<bool>,
}

/// Empties the lists as its thread ends.
struct Cleaner;

thread_local! {
    static LISTS: Lists = const {
        Lists { heads: [const { Cell::new(null_mut()) }; _], room: Cell::new(0), is_closed: Cell::new(false) }
    };
    static CLEANER: Cleaner = const { Cleaner };
}

/// The list for a layout's blocks, and their size.
#[inline]
fn class(layout: Layout) -> Option<(usize, usize)> {
    match layout.size() {
        _ if layout.align() > STEP => None,
        size @ ..=LARGEST_SMALL => Some((size.div_ceil(STEP), size.next_multiple_of(STEP))),
        size @ ..=LARGEST => {
            Some((LARGEST_SMALL / STEP + size.div_ceil(LARGE_STEP), size.next_multiple_of(LARGE_STEP)))
        }
        _ => None,
    }
}

/// What the C library is asked for.
fn rounded(layout: Layout) -> Layout {
    class(layout).and_then(|(_, size)| Layout::from_size_align(size, STEP).ok()).unwrap_or(layout)
}

impl Lists {
    #[inline]
    fn pop(&self, layout: Layout) -> Option<*mut u8> {
        let (class, size) = class(layout)?;
        let block = Some(self.heads[class].get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` has put the next one's address there.
        self.heads[class].set(unsafe { block.cast::<*mut u8>().read() });
        self.room.set(self.room.get() + size);
        Some(block)
    }

    /// The block must be free, and have been allocated for this layout.
    #[inline]
    unsafe fn push(&self, block: *mut u8, layout: Layout) -> Option<()> {
        let (class, size) = class(layout)?;
        self.room.set(self.room.get().checked_sub(size)?);
        // SAFETY: every block has the size and alignment for an address.
        unsafe { block.cast::<*mut u8>().write(self.heads[class].replace(block)) };
        Some(())
    }

    /// Starts afresh. A thread that frees what others allocate would otherwise have no room for the sizes that it uses.
    #[cold]
    fn make_room(&self) {
        if TRIAL.load(std::sync::atomic::Ordering::Relaxed)
            && !self.is_closed.replace(true)
            && CLEANER.try_with(|_| ()).is_ok()
        {
            self.close();
            self.room.set(MOST_KEPT);
            self.is_closed.set(false);
        }
    }

    /// Gives all of its blocks back, and takes no more.
    fn close(&self) {
        self.is_closed.set(true);
        for layout in (STEP..=LARGEST).step_by(STEP).flat_map(|size| Layout::from_size_align(size, STEP)) {
            while let Some(block) = self.pop(layout) {
                self.room.set(0);
                // SAFETY: it came from the global allocator, or from the one behind that, with this layout.
                unsafe { std::alloc::dealloc(block, rounded(layout)) };
            }
        }
        self.room.set(0);
    }
}

impl Drop for Cleaner {
    fn drop(&mut self) {
        LISTS.with(Lists::close);
    }
}

// SAFETY: every block comes from `A` with its rounded layout, and is reused only for layouts that round to the same.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding leaves a size above zero.
        LISTS.with(|lists| lists.pop(layout)).unwrap_or_else(|| unsafe { self.0.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        LISTS.with(|lists| unsafe {
            if lists.push(block, layout).is_none() {
                self.0.dealloc(block, rounded(layout));
                if class(layout).is_some() {
                    lists.make_room();
                }
            }
        });
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding leaves a size above zero, and a block of a list has at least the size that is asked for.
        unsafe {
            let kept =
                LISTS.with(|lists| lists.pop(layout)).inspect(|block| block.write_bytes(0, layout.size()));
            kept.unwrap_or_else(|| self.0.alloc_zeroed(rounded(layout)))
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this makes a layout, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (class(layout), class(wanted)) {
                (None, None) => self.0.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::slice;

    use super::*;

    #[test]
    fn blocks_keep_their_bytes_and_are_reused_within_a_bound() {
        let (mut rng, mut live) = (fastrand::Rng::with_seed(1), Vec::<(*mut u8, Layout, u8)>::new());
        // SAFETY: each block is used within its layout, and is freed once.
        unsafe {
            let recycling = Recycling::new(System);
            for step in 0..60_000 {
                let (bits, fill) = (rng.u32(1..14), rng.u8(1..));
                let mut layout = Layout::from_size_align(rng.usize(1..1 << bits), 1 << rng.u32(..6)).unwrap();
                let block = if live.is_empty() || step % 6000 < 2000 {
                    let block = recycling.alloc_zeroed(layout);
                    assert!(slice::from_raw_parts(block, layout.size()).iter().all(|byte| *byte == 0));
                    block
                } else {
                    let (block, old, was) = live.swap_remove(rng.usize(..live.len()));
                    assert!(slice::from_raw_parts(block, old.size()).iter().all(|byte| *byte == was));
                    if rng.bool() {
                        recycling.dealloc(block, old);
                        continue;
                    }
                    layout = Layout::from_size_align(layout.size(), old.align()).unwrap();
                    let (block, common) =
                        (recycling.realloc(block, old, layout.size()), old.size().min(layout.size()));
                    assert!(slice::from_raw_parts(block, common).iter().all(|byte| *byte == was));
                    block
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(fill, layout.size());
                live.push((block, layout, fill));
            }
            live.into_iter().for_each(|(block, layout, _)| recycling.dealloc(block, layout));
        }
        assert!(LISTS.with(|lists| lists.room.get()) < MOST_KEPT);
        drop(Cleaner);
        assert!(
            LISTS.with(|lists| lists.room.get() == 0 && lists.heads.iter().all(|head| head.get().is_null()))
        );
    }
}
