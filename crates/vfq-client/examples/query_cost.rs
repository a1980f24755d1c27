//! Repeats one query, and prints the client's own cost and the reasons for exclusions.
//!
//! Usage: `query_cost ANALYST_CONFIG SQL QUERY_COUNT GRACE_PERIOD_MS`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use vfq_client::{ClientConfig, QueryOptions, Session};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [config_file, sql, query_count, grace_period_ms] = &arguments[..] else {
        return Err("usage: query_cost ANALYST_CONFIG SQL QUERY_COUNT GRACE_PERIOD_MS".into());
    };
    let config = ClientConfig { session_file: None, ..ClientConfig::read(config_file.as_ref())? };
    let session = Session::connect(&config).await?;
    let grace_period = Duration::from_millis(grace_period_ms.parse()?);
    let options = QueryOptions { grace_period, ..QueryOptions::default() };

    let mut samples = BTreeMap::<_, Vec<_>>::new();
    let mut exclusion_counts = BTreeMap::<_, u64>::new();
    for _ in 0..query_count.parse::<u32>()? {
        // Sockets, TLS and sync run on the worker threads, so this clock covers only the query.
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let answer = session.query(sql, &options).await?;
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start)?;
        for (name, duration) in [
            ("latency", answer.stats.latency),
            ("verification CPU", answer.stats.verify_cpu_time),
            ("other CPU", cpu_time - answer.stats.verify_cpu_time),
        ] {
            samples.entry(name).or_default().push(duration);
        }
        for exclusion in answer.excluded() {
            *exclusion_counts.entry(exclusion.reason.to_string()).or_default() += 1;
        }
    }
    for (name, mut durations) in samples {
        durations.sort();
        let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
        println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}");
    }
    println!("exclusions: {exclusion_counts:?}");
    Ok(())
}
