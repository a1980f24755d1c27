# The console: answers and charts in the proxy

## Problem

The page held a masked copy of an answer's first 5,000 rows and did everything from it. Trying it as a new user showed
faults that all came from that copy: a mask set after Run missed the CSV, charts stopped at 5,000 rows, and charts dropped
empty buckets because the page did not know the bucket width. Saving ran the query again, and so could save other numbers.

## Decision

The proxy keeps the unmasked answer. The table, the CSV, each chart and the saved file are requests for a part of it, and
each request carries the mask of that moment. Masking stays in one place, in Rust. If the proxy has lost the answer when the
mask changes, the page removes the answer rather than leave it unmasked.

## Chart library

The console must work offline, `cargo install` cannot run npm, and no fetched file is committed. That leaves crates.

| Crate | What it offers | Result |
| --- | --- | --- |
| `plotly` 0.14 | Packages plotly.js, 4.7 MB | Not built: the page would need every row, and the binary that script |
| `charming` 0.6 | Packages ECharts, 1.0 MB, and renders it on a server through V8 | Not built: it needs V8 |
| `charts-rs` 2.3 | Renders SVG in Rust, with a 168 kB font for measuring text | Chosen |

The page shows the SVG that it exports, and the browser rasterizes the PNG, so the binary needs no rasterizer.

Screenshots and tests showed four defaults of the library that had to be overridden:

- It rounds axis labels to one decimal. It labelled 2,960 as `3k`, and steps of 0.05 as `0 0 0.1 0.1 0.2 0.2`. The proxy
  chooses the steps, and a smaller unit for values below 1.
- It assigns colors by the position of a series. The proxy builds the palette from the series' values. Listed categories
  use their index. Others use a hash, and two that collide in one chart get adjacent colors.
- It skips labels that do not fit, so rankings are horizontal bars.
- It holds values as `f32`, which is exact only up to 16.7 million. Tooltips come from the exact cells.

An absent bucket is a gap, not a zero. A zero would be wrong wherever `WHERE`, `HAVING` or `LIMIT` removed the group.
Inferring the bucket width from the keys was rejected: January 2020 and January 2021 would look like adjacent years.
