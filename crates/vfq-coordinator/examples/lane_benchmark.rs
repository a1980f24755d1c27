//! Measures a coordinator's CPU time for each owner and lane, with mock owners and a mock registry
//! on loopback TLS. Linux only.
//!
//! Usage: `lane_benchmark OWNER_COUNT SCAN_COUNT...`

#[allow(dead_code, reason = "the tests use the remainder")]
#[path = "../tests/coordinator/fixture.rs"]
mod fixture;
#[path = "../tests/coordinator/mock_owner.rs"]
mod mock_owner;

use std::fs;
use std::num::NonZero;
use std::time::Duration;

use futures::StreamExt;
use tokio::runtime::Builder;

use crate::fixture::{Network, collect_outcomes, wait_until};

const LANE_COUNT: u32 = 200;
const ROUND_DURATION: Duration = Duration::from_millis(25);
const CELL_BYTES: usize = 60;
/// The shards, the lanes' driver with the mirror, and the verification, by their threads' names.
const THREAD_NAMES: [&str; 3] = ["shard", "driver", "verification"];

#[tokio::main(worker_threads = 4)]
async fn main() {
    let arguments = std::env::args().skip(1).map(|argument| argument.parse::<u32>().unwrap());
    let [owner_count, ref scan_counts @ ..] = Vec::from_iter(arguments)[..] else {
        panic!("usage: lane_benchmark OWNER_COUNT SCAN_COUNT...")
    };
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let network = Network::start(owner_count);
    let mut host = network.prepare_host(0);
    host.config.shard_count = NonZero::new(owner_count.div_ceil(125) as u8);
    // The one worker starts first, and blocking threads later.
    let names = parking_lot::Mutex::new(
        [THREAD_NAMES[1]].into_iter().chain(std::iter::repeat(THREAD_NAMES[2])),
    );
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .enable_all()
        .thread_name_fn(move || names.lock().next().unwrap().into());
    let runtime = builder.thread_keep_alive(Duration::MAX).build().unwrap();
    let start = runtime.spawn(async move { (host.start_coordinator().await, host) });
    let (coordinator, host) = start.await.unwrap();
    let _owners = Vec::from_iter(
        (0..owner_count).map(|owner| host.connect_owner(owner, |_| vec![7; CELL_BYTES])),
    );
    wait_until(|| coordinator.get_status().serving_owner_count == owner_count as usize).await;
    let analyst = host.connect("analyst", 0);
    for &scan_count in scan_counts {
        let scans = Vec::from_iter((0..scan_count).map(|index| vec![index as u8; 80]));
        let run_lane = async |_| {
            let query = network.open_scans(&scans, |_| ());
            let (outcomes, ()) = tokio::join!(
                collect_outcomes(&analyst, query),
                tokio::time::sleep(2 * ROUND_DURATION)
            );
            assert!(outcomes.unwrap().values().all(Result::is_ok));
        };
        futures::stream::iter(0..LANE_COUNT / 4).for_each_concurrent(2, run_lane).await;
        let start_usage = read_usage();
        futures::stream::iter(0..LANE_COUNT).for_each_concurrent(2, run_lane).await;
        let reply_count = f64::from(LANE_COUNT * owner_count);
        print!("{scan_count} scans:");
        for ((name, start), end) in THREAD_NAMES.iter().zip(start_usage).zip(read_usage()) {
            let [time_ns, switch_count] =
                [0, 1].map(|index| (end[index] - start[index]) / reply_count);
            print!("  {name} {:.1} us, {switch_count:.3} switches", time_ns / 1e3);
        }
        println!();
    }
    runtime.shutdown_background();
}

/// Returns the CPU time in nanoseconds and the number of context switches for each thread name.
fn read_usage() -> [[f64; 2]; THREAD_NAMES.len()] {
    let mut usage = [[0.0; 2]; THREAD_NAMES.len()];
    for thread in fs::read_dir("/proc/self/task").unwrap().flatten() {
        let [name, statistics] = ["comm", "schedstat"]
            .map(|file| fs::read_to_string(thread.path().join(file)).unwrap_or_default());
        if let Some(index) = THREAD_NAMES.iter().position(|prefix| name.starts_with(prefix)) {
            let values =
                statistics.split_whitespace().step_by(2).map(|value| value.parse::<f64>().unwrap());
            usage[index].iter_mut().zip(values).for_each(|(total, value)| *total += value);
        }
    }
    usage
}
