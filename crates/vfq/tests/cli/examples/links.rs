//! Checks the relative links of every Markdown file, and each page that source code names.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;
use walkdir::{DirEntry, WalkDir};

use super::REPOSITORY;

const SOURCE_EXTENSIONS: [&str; 7] = ["html", "js", "py", "rs", "service", "sh", "toml"];

static CODE_BLOCK: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?s)```.*?```").unwrap());
/// Captures the target of a link without a URL scheme. The first alternative skips inline code.
static MARKDOWN_LINK: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"`[^`]*`|\]\(([^:)\s]+)\)").unwrap());
static PAGE_PATH: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"((?:docs|journal)/[\w.-]+\.md(?:#[\w-]+)?)").unwrap());

#[test]
fn every_link_has_a_target() {
    let mut failures = Vec::new();
    for entry in WalkDir::new(REPOSITORY).min_depth(1).into_iter().filter_entry(is_source) {
        let path = entry.unwrap().into_path();
        let extension = path.extension().and_then(|extension| extension.to_str()).unwrap_or("");
        if extension == "md" || SOURCE_EXTENSIONS.contains(&extension) {
            let targets = find_broken_links(&path, &fs::read_to_string(&path).unwrap());
            let name = path.strip_prefix(REPOSITORY).unwrap().display();
            failures
                .extend(targets.iter().map(|target| format!("{name}: {target} does not exist")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn reports_a_missing_file_or_anchor() {
    let find = |name, text: &str| find_broken_links(&Path::new(REPOSITORY).join(name), text);
    let page =
        "[a](sql.md#limits) [b](absent.md) [c](#absent) `[d](code)` [e](https://example.org)";
    assert_eq!(find("docs/sql.md", page), ["absent.md", "#absent"]);
    let target = ["docs", "absent.md"].join("/");
    assert_eq!(find("lib.rs", &format!("//! `docs/sql.md` and `{target}`")), [target]);
}

fn is_source(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    !name.starts_with('.') && !["fixtures", "node_modules", "target"].contains(&&*name)
}

/// Returns the link targets in `text`, the content of `path`, whose file or heading does not exist.
fn find_broken_links(path: &Path, text: &str) -> Vec<String> {
    let (pattern, directory) = match path.extension().is_some_and(|extension| extension == "md") {
        true => (&MARKDOWN_LINK, path.parent().unwrap()),
        false => (&PAGE_PATH, Path::new(REPOSITORY)),
    };
    let is_valid = |target: &str| match target.split_once('#') {
        None => directory.join(target).exists(),
        Some(("", anchor)) => has_anchor(path, anchor),
        Some((page, anchor)) => has_anchor(&directory.join(page), anchor),
    };
    (pattern.captures_iter(&CODE_BLOCK.replace_all(text, "")))
        .filter_map(|captures| Some(captures.get(1)?.as_str().to_owned()))
        .filter(|target| !is_valid(target))
        .collect()
}

/// Returns whether GitHub derives `anchor` from a heading of `page`.
fn has_anchor(page: &Path, anchor: &str) -> bool {
    let text = fs::read_to_string(page).unwrap_or_default();
    let is_dropped = |character: char| !character.is_alphanumeric() && !" -_".contains(character);
    (CODE_BLOCK.replace_all(&text, "").lines().filter(|line| line.starts_with('#')))
        .any(|line| line.replace(is_dropped, "").trim().replace(' ', "-").to_lowercase() == anchor)
}
