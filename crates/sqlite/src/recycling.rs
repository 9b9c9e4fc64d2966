//! The extension's allocator, which keeps its small blocks close together.
//!
//! A process that has waited for the network wakes with cold caches, and then pays for each page of memory that it touches.
//! From `malloc`, the hundreds of small blocks of a commit would lie scattered among cached pages, each on a page of its own.
//! So they are cut side by side from large chunks, and each thread reuses those that it has freed last.
//!
//! Chunks come from the C library, as do all blocks over 4 KiB, and are never given back. What a thread has too much of goes
//! to a depot for the others. journal/client-path.md compares this with the libraries.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Mutex, MutexGuard};

use pagefold_client::process_id;

/// Each block's alignment, and the least size.
const STEP: usize = 16;
/// The largest block, which is the usual size of a database's pages and of the processor's.
const PAGE: usize = 4096;
const CLASSES: usize = Class::of_size(PAGE).index + 1;
/// The size of a huge page.
const CHUNK: usize = 2 << 20;
/// About so many bytes of small blocks are cut at once.
const CUT: usize = 1024;

/// An allocator for a library that lives in other people's processes.
pub struct Recycling;

/// The blocks of one size.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    size: usize,
}

/// The start of a block that is not in use.
struct Free {
    next: *mut Free,
    /// In the depot, the first block of the next batch.
    next_batch: *mut Free,
}

/// One thread's free blocks of one class.
struct List {
    first: Cell<*mut Free>,
    /// How many more it takes before it is a batch. It is 0 until the thread is sure to hand its blocks on, and again once it has.
    room: Cell<usize>,
    /// The batch before, so that a thread which goes to and fro does not come to the depot each time.
    spare: Cell<*mut Free>,
}

/// What a process's threads share.
struct Depot {
    batches: [*mut Free; CLASSES],
    /// What is left of the last chunk. Small blocks are cut from its start, and pages from its end, which keeps those aligned.
    uncut: *mut u8,
    uncut_bytes: usize,
}

/// Hands the lists to the depot as its thread ends.
struct Cleaner;

thread_local! {
    static LISTS: [List; CLASSES] = const {
        [const { List { first: Cell::new(null_mut()), room: Cell::new(0), spare: Cell::new(null_mut()) } }; _]
    };
    static CLEANER: Cleaner = const { Cleaner };
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= PAGE && layout.align() <= STEP).then(|| Self::of_size(layout.size()))
    }

    /// Sizes rise by [`STEP`] up to 128 bytes, and from there in four steps for each doubling.
    #[inline]
    const fn of_size(size: usize) -> Self {
        let shift = ((size - 1) | (4 * STEP)).ilog2() - 2;
        let steps = (size - 1) >> shift;
        Self { index: 4 * (shift - STEP.ilog2()) as usize + steps, size: (steps + 1) << shift }
    }

    /// The most blocks in a batch.
    fn batch(self) -> usize {
        (8 * CUT / self.size).max(16)
    }
}

impl List {
    #[inline]
    fn pop(&self, class: Class) -> *mut u8 {
        let block = self.first.get();
        if block.is_null() {
            return self.pop_from_next_batch(class).map_or(null_mut(), |block| block.as_ptr().cast());
        }
        // SAFETY: a block in a list starts with the next one's address.
        self.first.set(unsafe { (*block).next });
        self.room.set(self.room.get() + 1);
        block.cast()
    }

    #[cold]
    fn pop_from_next_batch(&self, class: Class) -> Option<NonNull<Free>> {
        let block = NonNull::new(self.spare.replace(null_mut())).or_else(|| Depot::lock()?.take(class))?;
        // SAFETY: a block in a batch starts with the next one's address.
        let rest = unsafe { (*block.as_ptr()).next };
        self.restart(rest, 1, class);
        Some(block)
    }

    /// The block must be of this class, and no longer in use.
    #[inline]
    unsafe fn push(&self, block: *mut Free, class: Class) {
        // SAFETY: every block has the size and alignment for that.
        unsafe {
            let Some(room) = self.room.get().checked_sub(1) else {
                (*block).next = null_mut();
                return self.restart(block, class.batch() - 1, class);
            };
            self.room.set(room);
            (*block).next = self.first.replace(block);
        }
    }

    /// Goes on with other blocks. Those that it had become the spare batch.
    #[cold]
    fn restart(&self, blocks: *mut Free, room: usize, class: Class) {
        if CLEANER.try_with(|_| ()).is_err() {
            return Depot::give(class.index, blocks);
        }
        self.room.set(room);
        Depot::give(class.index, self.spare.replace(self.first.replace(blocks)));
    }
}

impl Drop for Cleaner {
    fn drop(&mut self) {
        LISTS.with(|lists| {
            for (index, list) in lists.iter().enumerate() {
                list.room.set(0);
                Depot::give(index, list.spare.replace(null_mut()));
                Depot::give(index, list.first.replace(null_mut()));
            }
        });
    }
}

impl Depot {
    /// A child makes its own, since a `fork` may have left its parent's locked. `None` if there is no memory for that.
    fn lock() -> Option<MutexGuard<'static, Self>> {
        type Owned = (u32, Mutex<Depot>);
        static CURRENT: AtomicPtr<Owned> = AtomicPtr::new(null_mut());
        let layout = Layout::new::<Owned>();
        loop {
            let known = CURRENT.load(Acquire);
            // SAFETY: one that has been published is whole, and is never freed.
            unsafe {
                if let Some((_, depot)) = known.as_ref().filter(|(owner, _)| *owner == process_id()) {
                    return depot.lock().ok();
                }
                let new = NonNull::new(System.alloc(layout))?.cast::<Owned>();
                let empty = Self { batches: [null_mut(); _], uncut: null_mut(), uncut_bytes: 0 };
                new.write((process_id(), Mutex::new(empty)));
                if CURRENT.compare_exchange(known, new.as_ptr(), AcqRel, Acquire).is_err() {
                    System.dealloc(new.as_ptr().cast(), layout);
                }
            }
        }
    }

    /// Adds a list of free blocks, which may be empty.
    fn give(class: usize, batch: *mut Free) {
        if let Some(mut depot) = NonNull::new(batch).and_then(|_| Self::lock()) {
            // SAFETY: nobody else has the batch.
            unsafe { (*batch).next_batch = std::mem::replace(&mut depot.batches[class], batch) };
        }
    }

    fn take(&mut self, class: Class) -> Option<NonNull<Free>> {
        let Some(batch) = NonNull::new(self.batches[class.index]) else { return self.cut(class) };
        // SAFETY: `give` has set that.
        self.batches[class.index] = unsafe { (*batch.as_ptr()).next_batch };
        Some(batch)
    }

    /// Makes a batch of new blocks.
    fn cut(&mut self, Class { size, .. }: Class) -> Option<NonNull<Free>> {
        let bytes = CUT.div_ceil(size) * size;
        // SAFETY: the blocks lie within the chunk, in a part that nobody has had.
        unsafe {
            if self.uncut_bytes < bytes {
                let chunk = new_chunk(self.uncut.is_null())?;
                (self.uncut, self.uncut_bytes) = (chunk.as_ptr(), CHUNK);
            }
            self.uncut_bytes -= bytes;
            let (before, skipped) = if size == PAGE { (self.uncut_bytes, 0) } else { (0, bytes) };
            let start = self.uncut.add(before);
            self.uncut = self.uncut.add(skipped);
            NonNull::new((0..bytes).step_by(size).rev().fold(null_mut(), |next, offset| {
                let block = start.add(offset).cast::<Free>();
                (*block).next = next;
                block
            }))
        }
    }
}

/// The first has the blocks that every transaction uses, and so is worth a huge page. To find one, the kernel may have to
/// compact memory, which must not hold up a later transaction.
fn new_chunk(is_first: bool) -> Option<NonNull<u8>> {
    let layout = Layout::from_size_align(CHUNK, if is_first { CHUNK } else { PAGE }).ok()?;
    // SAFETY: the layout has a size, and the advice changes no content.
    unsafe {
        let chunk = NonNull::new(System.alloc(layout))?;
        #[cfg(target_os = "linux")]
        if is_first {
            libc::madvise(chunk.as_ptr().cast(), CHUNK, libc::MADV_HUGEPAGE);
        }
        Some(chunk)
    }
}

// SAFETY: a layout always has the same class, and a block is in one list or in use. Any other comes from `System`.
unsafe impl GlobalAlloc for Recycling {
    // One copy stays in the processor's cache, where thousands would not.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Class::of(layout) {
            Some(class) => LISTS.with(|lists| lists[class.index].pop(class)),
            // SAFETY: the caller's promise.
            None => unsafe { System.alloc(layout) },
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe {
            match Class::of(layout) {
                Some(class) => LISTS.with(|lists| lists[class.index].push(block.cast(), class)),
                None => System.dealloc(block, layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise. A block has at least the size that is asked for.
        unsafe {
            if Class::of(layout).is_none() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this makes a layout, and that the block has the old one.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(wanted)) {
                (None, None) => System.realloc(block, layout, size),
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
    use std::collections::HashSet;
    use std::{slice, thread};

    use super::*;

    #[test]
    fn blocks_keep_their_bytes() {
        let (mut rng, mut live) = (fastrand::Rng::with_seed(1), Vec::<(*mut u8, Layout, u8)>::new());
        // SAFETY: each block is used within its layout, and is freed once.
        unsafe {
            for step in 0..60_000 {
                let (bits, fill) = (rng.u32(1..14), rng.u8(1..));
                let mut layout = Layout::from_size_align(rng.usize(1..1 << bits), 1 << rng.u32(..6)).unwrap();
                let block = if live.is_empty() || step % 6000 < 2000 {
                    let block = Recycling.alloc_zeroed(layout);
                    assert!(slice::from_raw_parts(block, layout.size()).iter().all(|byte| *byte == 0));
                    block
                } else {
                    let (block, old, was) = live.swap_remove(rng.usize(..live.len()));
                    assert!(slice::from_raw_parts(block, old.size()).iter().all(|byte| *byte == was));
                    if rng.bool() {
                        Recycling.dealloc(block, old);
                        continue;
                    }
                    layout = Layout::from_size_align(layout.size(), old.align()).unwrap();
                    let (block, common) =
                        (Recycling.realloc(block, old, layout.size()), old.size().min(layout.size()));
                    assert!(slice::from_raw_parts(block, common).iter().all(|byte| *byte == was));
                    block
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(fill, layout.size());
                live.push((block, layout, fill));
            }
            live.into_iter().for_each(|(block, layout, _)| Recycling.dealloc(block, layout));
        }
    }

    #[test]
    fn each_size_has_one_class_that_wastes_little() {
        for size in 1..PAGE {
            let (own, next) = (Class::of_size(size), Class::of_size(size + 1));
            assert!(
                (size..size + STEP.max(size / 4 + 1)).contains(&own.size) && own.size.is_multiple_of(STEP)
            );
            assert_eq!(next.index, own.index + usize::from(next.size != own.size));
        }
    }

    #[test]
    fn what_one_thread_frees_or_leaves_behind_is_used_by_others() {
        let (layout, mut seen) = (Layout::new::<[u8; 200]>(), HashSet::new());
        for _ in 0..200 {
            // SAFETY: the layout has a size.
            let allocate = move |_| unsafe { Recycling.alloc(layout) }.expose_provenance();
            let blocks =
                thread::spawn(move || HashSet::<_>::from_iter((0..100).map(allocate))).join().unwrap();
            assert_eq!(blocks.len(), 100);
            for block in blocks {
                seen.insert(block);
                // SAFETY: it has that layout, and is freed once.
                unsafe { Recycling.dealloc(std::ptr::with_exposed_provenance_mut(block), layout) };
            }
        }
        assert!(seen.len() < 1000, "{} blocks were made for 100 at a time", seen.len());
    }

    #[test]
    fn a_child_allocates_though_the_depot_was_locked_as_it_was_forked() {
        let _held = Depot::lock();
        // SAFETY: the child only allocates, and ends.
        unsafe {
            let (child, mut status) = (libc::fork(), -1);
            if child == 0 {
                libc::alarm(60);
                libc::_exit(Recycling.alloc(Layout::new::<[u8; PAGE]>()).is_null().into());
            }
            libc::waitpid(child, &mut status, 0);
            assert_eq!(status, 0);
        }
    }
}
