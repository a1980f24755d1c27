//! Runs the shell examples of `README.md` and `docs/*.md`, so that they cannot drift.
//!
//! The examples of a page run in order, in one `bash` and one empty directory, with `vfq` on the
//! path, `$REPOSITORY` set and the functions of `prelude.sh`. [`page`] describes the markup.
//! `VFQ_TEST_PAGES=docs/owner.md,README.md` selects pages.

mod links;
mod page;

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, ensure};
use tempfile::TempDir;
use vfq_sim::cluster::ClusterDirectory;

use self::page::{Step, find_missing_line, parse_page};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const PAGE_TIMEOUT: Duration = Duration::from_secs(900);
const CONCURRENT_PAGE_COUNT: usize = 3;
const INTERFACE_PAGES: [&str; 2] = ["docs/proxy.md", "docs/python.md"];

#[test]
fn every_example_of_the_program_runs() {
    run_pages(list_pages().into_iter().filter(|page| !INTERFACE_PAGES.contains(&page.as_str())));
}

#[test]
#[ignore = "needs the Python package, psql and R; scripts/test runs it"]
fn every_example_of_the_interfaces_runs() {
    run_pages(list_pages().into_iter().filter(|page| INTERFACE_PAGES.contains(&page.as_str())));
}

fn run_pages(pages: impl Iterator<Item = String>) {
    let (pages, failures) = (Mutex::new(Vec::from_iter(pages)), Mutex::new(Vec::new()));
    let take_page = || pages.lock().unwrap().pop();
    std::thread::scope(|scope| {
        for _ in 0..CONCURRENT_PAGE_COUNT {
            scope.spawn(|| {
                while let Some(page) = take_page() {
                    let text = fs::read_to_string(Path::new(REPOSITORY).join(&page)).unwrap();
                    if let Err(error) = run_page(&text) {
                        failures.lock().unwrap().push(format!("{page}: {error:#}"));
                    }
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

#[test]
fn runner_fails_on_a_wrong_command_exit_code_output_or_directive() {
    let valid_page = "<!-- example: run name=world -->\n<!-- example: replace NAME => $name -->\n\
        <!-- example: file a.txt -->\n```text\nhello NAME: $5\n```\n\
        <!-- example: skip it fails -->\n```sh\nfalse\n```\n\
        <!-- example: exit 2 -->\n```sh\nvfq --no-such-flag\n```\n\
        ```console\n$ cat \\\n  a.txt\nhello ... $7\n```\n";
    run_page(valid_page).unwrap();
    for (old, new, expected_text) in [
        ("<!-- example: skip it fails -->", "", "line 9: the command failed"),
        ("exit 2", "exit 3", "expected exit code 3, got 2"),
        ("hello ...", "goodbye ...", "the output lacks \"goodbye ... $7\""),
        ("skip it fails", "skip", "invalid directive"),
    ] {
        let message = format!("{:#}", run_page(&valid_page.replace(old, new)).unwrap_err());
        assert!(message.contains(expected_text), "{message}");
    }
}

fn list_pages() -> Vec<String> {
    if let Ok(pages) = env::var("VFQ_TEST_PAGES") {
        return pages.split(',').map(str::to_owned).collect();
    }
    let entries = fs::read_dir(Path::new(REPOSITORY).join("docs")).unwrap();
    let paths = entries.map(|entry| format!("docs/{}", entry.unwrap().file_name().display()));
    paths.filter(|path| path.ends_with(".md")).chain(["README.md".to_owned()]).collect()
}

/// Runs the examples in the Markdown `text`.
pub fn run_page(text: &str) -> anyhow::Result<()> {
    let steps = parse_page(text)?;
    let (working_directory, output_directory) =
        (TempDir::with_prefix("vfq-example-")?, TempDir::new()?);
    let get_output_path = |index: usize| output_directory.path().join(index.to_string());
    let mut script = include_str!("prelude.sh").to_owned();
    for (index, Step { command, .. }) in steps.iter().enumerate() {
        script += &format!("{{ {command}\n}} >'{}' 2>&1\n", get_output_path(index).display());
    }
    let is_success = run_script(&script, working_directory.path())?;
    for (index, Step { line, command, expected_lines }) in steps.iter().enumerate() {
        let output =
            fs::read(get_output_path(index)).with_context(|| format!("line {line} did not run"))?;
        let output = String::from_utf8_lossy(&output);
        let has_succeeded = is_success || get_output_path(index + 1).exists();
        ensure!(has_succeeded, "line {line}: the command failed or timed out\n{command}\n{output}");
        let missing_line = find_missing_line(expected_lines, &output);
        ensure!(
            missing_line.is_none(),
            "line {line}: the output lacks {:?}\n{output}",
            missing_line.unwrap()
        );
    }
    Ok(())
}

/// Runs `script`, stops every process that it has started, and returns whether it succeeded.
fn run_script(script: &str, directory: &Path) -> anyhow::Result<bool> {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_vfq")).parent().unwrap();
    let mut shell = Command::new("bash")
        .args(["-c", script])
        .env("PATH", format!("{}:{}", binary_directory.display(), env::var("PATH")?))
        .env("REPOSITORY", REPOSITORY)
        .current_dir(directory)
        .stdin(Stdio::null())
        .process_group(0)
        .spawn()?;
    vfq_sim::time::wait_until(PAGE_TIMEOUT, || shell.try_wait().unwrap().is_some());
    Command::new("bash").args(["-c", &format!("kill -KILL -- -{}", shell.id())]).output()?;
    for entry in walkdir::WalkDir::new(directory).into_iter().flatten() {
        if entry.file_name() == "cluster.toml" {
            ClusterDirectory::open(entry.path().parent().unwrap())?.stop_all()?;
        }
    }
    Ok(shell.wait()?.success())
}
