//! Shows the progress of a long operation on standard error.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use vfq_client::ProgressCallback;

use super::print_diagnostic;

/// The least time between progress lines when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_LINE: &str = "\r\x1b[K";

/// On a terminal it rewrites one line, and erases that line when it is dropped.
#[derive(Default)]
pub struct ProgressDisplay {
    last_update: Mutex<Option<Instant>>,
}

impl ProgressDisplay {
    /// Returns a callback that owns a display.
    pub fn create_callback() -> ProgressCallback {
        let display = Self::default();
        Arc::new(move |progress| display.show_progress(progress))
    }

    pub fn show_progress(&self, progress: impl Display) {
        let Ok(mut last_update) = self.last_update.lock() else { return };
        if io::stderr().is_terminal() {
            replace_terminal_line(progress);
        } else if last_update.is_none_or(|time| time.elapsed() >= LINE_INTERVAL) {
            print_diagnostic(progress);
        } else {
            return;
        }
        *last_update = Some(Instant::now());
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        if self.last_update.get_mut().is_ok_and(|time| time.is_some()) {
            replace_terminal_line("");
        }
    }
}

/// Replaces the current line of standard error with `text`, if it is a terminal.
pub fn replace_terminal_line(text: impl Display) {
    if io::stderr().is_terminal() {
        let _ = write!(io::stderr(), "{CLEAR_LINE}{text}");
    }
}
