//! Spreads the evaluation of very many groups over the machine's cores.
//!
//! Threads are started for each call, because a global pool has no threads in a forked child.

use std::cmp::Ordering;
use std::thread;

/// The least items that repay a thread. Most statements have fewer groups, and start none.
const MIN_THREAD_ITEM_COUNT: usize = 32_768;
const MAX_THREAD_COUNT: usize = 8;

/// Returns `convert` of each of `items`, in order.
pub fn map_items<'a, T: Sync, U: Send>(
    items: &'a [T],
    convert: impl Fn(&'a T) -> U + Sync,
) -> Vec<U> {
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    let chunk_size = compute_chunk_size(items.len());
    run_tasks(items.chunks(chunk_size).zip(results.chunks_mut(chunk_size)), |(items, results)| {
        items.iter().zip(results).for_each(|(item, result)| *result = Some(convert(item)));
    });
    results.into_iter().map(|result| result.expect("every chunk has been converted")).collect()
}

/// Like [`map_items`], for a few `tasks` that have `item_count` items in all.
pub fn map_tasks<T: Send, U: Send>(
    tasks: Vec<T>,
    item_count: usize,
    convert: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let thread_count = item_count.div_ceil(compute_chunk_size(item_count)).max(1);
    let mut slots = Vec::from_iter(tasks.into_iter().map(|task| (Some(task), None)));
    let chunk_size = slots.len().div_ceil(thread_count).max(1);
    run_tasks(slots.chunks_mut(chunk_size), |slots| {
        slots.iter_mut().for_each(|(task, result)| *result = task.take().map(&convert));
    });
    slots.into_iter().map(|(_, result)| result.expect("every task has been converted")).collect()
}

/// A stable sort.
pub fn sort_items<T: Send>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering + Sync) {
    let chunk_size = compute_chunk_size(items.len());
    if chunk_size < items.len() {
        run_tasks(items.chunks_mut(chunk_size), |chunk| chunk.sort_by(&compare));
    }
    // The library's sort merges sorted runs.
    items.sort_by(compare);
}

fn compute_chunk_size(item_count: usize) -> usize {
    let thread_count = match item_count / MIN_THREAD_ITEM_COUNT {
        0 | 1 => 1,
        count => {
            count.min(MAX_THREAD_COUNT).min(thread::available_parallelism().map_or(1, usize::from))
        }
    };
    item_count.div_ceil(thread_count).max(1)
}

/// Runs the first of `tasks` on this thread, and each other one on its own.
fn run_tasks<T: Send>(mut tasks: impl Iterator<Item = T>, run_task: impl Fn(T) + Sync) {
    let (first_task, run_task) = (tasks.next(), &run_task);
    thread::scope(|scope| {
        for task in tasks {
            scope.spawn(move || run_task(task));
        }
        first_task.into_iter().for_each(run_task);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_equal_those_of_one_thread() {
        for item_count in [0, 1, 2 * MIN_THREAD_ITEM_COUNT - 1, 3 * MIN_THREAD_ITEM_COUNT + 1] {
            let indexes = Vec::from_iter(0..item_count);
            let add_key = |&index: &usize| (index * 7_919 % 1_000, index);
            let mut expected = Vec::from_iter(indexes.iter().map(add_key));
            let mut actual = map_items(&indexes, add_key);
            assert_eq!(actual, expected);
            assert_eq!(map_tasks(vec![1, 2, 3, 4], item_count, |task| task * 2), [2, 4, 6, 8]);
            expected.sort();
            sort_items(&mut actual, |left, right| left.0.cmp(&right.0));
            assert_eq!(actual, expected);
        }
    }
}
