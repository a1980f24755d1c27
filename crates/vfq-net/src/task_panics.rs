//! Makes a panic in a server's task end a test, as it ends a release build.

use std::io::{self, Write};
use std::sync::Once;
use std::{panic, process};

/// Aborts the process at any later panic of product code in a Tokio task, which the runtime would otherwise catch.
pub(crate) fn abort_on_task_panic() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            // A mock can panic at a request that arrives after its test has moved on.
            let is_mock = information.location().is_some_and(|at| at.file().contains("/test"));
            if tokio::task::try_id().is_some() && !is_mock {
                // The test harness would discard captured output at an abort.
                let _ = writeln!(io::stderr(), "a task {information}");
                process::abort();
            }
            previous_hook(information);
        }));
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
