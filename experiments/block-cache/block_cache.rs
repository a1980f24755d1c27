//! The global allocator: mimalloc behind each thread's stacks of the small blocks that it freed last.
//!
//! mimalloc reuses a freed block only after every other free block of its page. A thread that reads
//! an index between its short-lived allocations therefore misses the processor's cache in nearly each.

#![allow(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// The alignment of a cached block, and the step between the sizes of those.
const UNIT_BYTES: usize = 16;
/// The number of sizes that are cached.
const CLASS_COUNT: usize = 128;
/// The most bytes in one stack, so a thread keeps at most 512 KiB.
const MAX_STACK_BYTES: usize = 4 << 10;

pub struct CachingAllocator;

/// The index of the size of a cached block.
#[derive(Clone, Copy, PartialEq)]
struct SizeClass(usize);

/// Unused blocks of one class. The first word of each points to the next.
struct BlockStack {
    top: Cell<*mut u8>,
    size_bytes: Cell<usize>,
}

struct BlockCache([BlockStack; CLASS_COUNT]);

thread_local! {
    static CACHE: BlockCache = const {
        BlockCache([const { BlockStack { top: Cell::new(null_mut()), size_bytes: Cell::new(0) } }; _])
    };
}

impl SizeClass {
    #[inline]
    fn find(size_bytes: usize, alignment: usize) -> Option<Self> {
        let index = size_bytes.wrapping_sub(1) / UNIT_BYTES;
        (index < CLASS_COUNT && alignment <= UNIT_BYTES).then_some(Self(index))
    }

    /// Returns the layout with which mimalloc allocates every block of the class.
    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: The alignment is a power of two, and the size is a small multiple of it.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * UNIT_BYTES, UNIT_BYTES) }
    }
}

impl BlockCache {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let BlockStack { top, size_bytes } = &self.0[class.0];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: The stack owns the block, whose first word `push_block` has written.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        size_bytes.update(|size_bytes| size_bytes - class.get_layout().size());
        Some(block)
    }

    /// Takes `block` and returns `true`, unless its stack is full.
    ///
    /// # Safety
    /// The caller must own `block`, which must have the layout of `class`.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let BlockStack { top, size_bytes } = &self.0[class.0];
        let new_bytes = size_bytes.get() + class.get_layout().size();
        if new_bytes <= MAX_STACK_BYTES {
            // SAFETY: Every class has the size and the alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            size_bytes.set(new_bytes);
        }
        new_bytes <= MAX_STACK_BYTES
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        for class in (0..CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: mimalloc has allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
        }
    }
}

// SAFETY: mimalloc allocates each block, with the layout of its class if it has one. A freed block
// belongs to one stack until that returns it for a layout of the same class, which it satisfies.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::find(layout.size(), layout.align());
        // The cache is unavailable while its thread ends.
        let block = class.and_then(|class| CACHE.try_with(|cache| cache.pop_block(class)).ok()?);
        // SAFETY: Neither layout is empty.
        block.unwrap_or_else(|| unsafe {
            MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::find(layout.size(), layout.align());
        // SAFETY: The caller owns `block`, which `alloc` has returned for `layout`.
        unsafe {
            let push_block = |class| CACHE.try_with(|cache| cache.push_block(class, block));
            if class.map(push_block) != Some(Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: `layout` is not empty, and a block that is not null has its size.
        unsafe {
            if SizeClass::find(layout.size(), layout.align()).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        let classes = [layout.size(), new_bytes].map(|size| SizeClass::find(size, layout.align()));
        // SAFETY: The caller owns `block`, which has `layout`, and `new_bytes` is valid for its alignment.
        unsafe {
            match classes {
                [None, None] => MiMalloc.realloc(block, layout, new_bytes),
                [old_class, new_class] if old_class == new_class => block,
                _ => {
                    let new_block =
                        self.alloc(Layout::from_size_align_unchecked(new_bytes, layout.align()));
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// These tests run with [`CachingAllocator`] as the global allocator.
#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    const MAX_CACHED_BYTES: usize = CLASS_COUNT * UNIT_BYTES;

    #[test]
    fn reuses_the_last_freed_block_and_zeroes_it_on_request() {
        for size_bytes in [1, UNIT_BYTES, UNIT_BYTES + 1, MAX_CACHED_BYTES] {
            let freed = black_box(vec![7_u8; size_bytes]);
            let address = freed.as_ptr();
            drop(freed);
            let zeros = black_box(vec![0_u8; size_bytes]);
            assert_eq!(zeros.as_ptr(), address, "size_bytes {size_bytes}");
            assert!(zeros.iter().all(|&byte| byte == 0), "size_bytes {size_bytes}");
        }
    }

    #[test]
    fn resized_blocks_keep_their_content_and_do_not_overlap() {
        let mut vectors = vec![Vec::new(); 8];
        let lengths = (1..2 * MAX_CACHED_BYTES).step_by(5);
        for length in lengths.clone().chain(lengths.rev()) {
            for (byte, vector) in (0_u8..).zip(&mut vectors) {
                vector.reserve_exact(length.saturating_sub(vector.len()));
                vector.resize(length, byte);
                vector.shrink_to_fit();
                assert!(vector.iter().all(|&other| other == byte), "length {length}");
            }
        }
    }

    #[test]
    fn blocks_of_another_thread_fill_a_stack_only_to_its_limit() {
        let create_blocks = || vec![Box::new([1_u8; UNIT_BYTES]); MAX_STACK_BYTES];
        drop(black_box(std::thread::spawn(create_blocks).join().unwrap()));
        assert_eq!(CACHE.with(|cache| cache.0[0].size_bytes.get()), MAX_STACK_BYTES);
    }

    #[test]
    fn greater_alignment_bypasses_the_cache() {
        #[derive(Clone)]
        #[repr(align(64))]
        struct Aligned(#[expect(dead_code)] u8);
        let blocks = black_box(vec![Box::new(Aligned(0)); 100]);
        assert!(blocks.iter().all(|block| (&raw const **block).addr() % 64 == 0));
        assert!(SizeClass::find(64, 64).is_none());
    }
}
