//! Makes a panic in a server's task end a test, as it ends the program.

/// Aborts the process at any later uncaught panic of product code in a Tokio task, unless the
/// program has selected its own policy.
pub(crate) fn abort_on_task_panic() {
    vfq_panic::abort_on_panic_if(|information| {
        // A mock can panic at a request that arrives after its test has moved on.
        let is_mock = information.location().is_some_and(|at| at.file().contains("/test"));
        tokio::task::try_id().is_some() && !is_mock
    });
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use vfq_core::keys::SecretKey;

    use crate::Listener;

    const CHILD_VARIABLE: &str = "VFQ_TEST_TASK_PANIC";

    #[tokio::test]
    async fn panic_in_a_task_ends_a_process_that_has_a_server() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            Listener::bind("127.0.0.1:0", &SecretKey::from_seed([1; 32]), |_| Ok(())).unwrap();
            tokio::spawn(async { panic!("injected") }).await.unwrap_err();
            return;
        }
        let mut command = Command::new(std::env::current_exe().unwrap());
        let output = command.arg("task_panics::").env(CHILD_VARIABLE, "1").output().unwrap();
        assert!(output.status.signal().is_some(), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("injected"));
    }
}
