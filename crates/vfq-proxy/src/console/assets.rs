//! The console's static files, which are part of the binary.

macro_rules! embed_files {
    ($($name:literal),+ $(,)?) => {
        &[$((concat!("/", $name), include_str!(concat!("../../console/", $name)))),+]
    };
}

const FILES: &[(&str, &str)] = embed_files![
    "activity.js",
    "answer.js",
    "api.js",
    "attributes.js",
    "chart.js",
    "console.css",
    "dom.js",
    "editor.js",
    "format.js",
    "history.js",
    "icon.svg",
    "index.html",
    "main.js",
    "outcome.js",
    "result.css",
    "settings.js",
    "table.js",
];

/// Returns the content type and the content of the file at the URL `path`.
pub(super) fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    let path = if path == "/" { "/index.html" } else { path };
    let &(_, content) = FILES.iter().find(|&&(name, _)| name == path)?;
    let content_type = match path.rsplit_once('.')?.1 {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "svg" => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some((content_type, content))
}
