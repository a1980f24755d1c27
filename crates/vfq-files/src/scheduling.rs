//! The scheduling policy of the servers' threads for certificates.

/// Makes the calling thread run only on a core that no other thread of its process needs. That is
/// irreversible without privileges. On systems other than Linux, it has no effect.
pub fn enter_idle_scheduling() {
    #[cfg(target_os = "linux")]
    {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let thread = thread_priority::thread_native_id();
        let policy = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        let result =
            thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy);
        if let Err(error) = result {
            tracing::debug!(%error, "cannot select the scheduling policy SCHED_IDLE");
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn selects_sched_idle_for_the_calling_thread_only() {
        let read_policy = || {
            let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            status.rsplit_once(") ").unwrap().1.split(' ').nth(38).unwrap().to_owned()
        };
        let initial_policy = read_policy();
        let thread = std::thread::spawn(move || {
            super::enter_idle_scheduling();
            read_policy()
        });
        assert_eq!((thread.join().unwrap(), read_policy()), ("5".into(), initial_policy));
    }
}
