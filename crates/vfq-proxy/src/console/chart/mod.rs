//! Draws one column of a masked result as SVG, with `charts-rs`. The page shows and exports that
//! same image, so the image itself names its measure, its source and whatever it leaves out.
//!
//! An absent, masked or NULL value is a gap, never a zero: `WHERE`, `HAVING` or `LIMIT` may have
//! removed a group that has records.

mod axis;
mod data;

use std::collections::HashSet;

use charts_rs::{
    Align, BarChart, ChartBase, HorizontalBarChart, LegendCategory, Position, Series,
    SeriesCategory, Symbol, TextConfig,
};
use serde::Serialize;
use vfq_client::CoverageScope;
use vfq_core::level::Level;
use vfq_core::schema::Attribute;
use vfq_plan::query::{Query, ScalarFunction};
use vfq_plan::table::{Cell, CellType};
use vfq_report::Report;
use vfq_report::{ReportTable, escape_for_terminal};

use self::axis::fit_value_axis;
use self::data::{ChartData, MAX_SERIES, SeriesData, arrange_result};
use super::event::{Status, compute_statement_digest};

const COLORS: [&str; 12] = [
    "#14958a", "#ee9b2e", "#5b6fd6", "#d6568c", "#5cb4e4", "#a3612f", "#96b83c", "#84909c",
    "#8540b8", "#be2a2a", "#1d3f66", "#d9c22b",
];
const WIDTH: f32 = 720.0;
const HEIGHT: f32 = 380.0;
const LINE_HEIGHT: f32 = 17.0;
/// The most characters of labels, with a space after each, that fit under vertical bars.
const MAX_AXIS_CHARACTERS: usize = 65;
const MAX_LABEL_CHARACTERS: usize = 40;
const MAX_NOTE_CHARACTERS: usize = 100;
const MAX_STATEMENT_LINES: usize = 4;
/// Fewer than [`MAX_NOTE_CHARACTERS`], because SQL has many wide letters.
const STATEMENT_LINE_CHARACTERS: usize = 84;
/// The most vertical bars. More values are drawn as lines.
const MAX_BARS: usize = 70;

#[derive(Serialize)]
pub(super) struct Chart {
    svg: String,
    /// The keys and the exact value of each bar or point, in the order of `svg`.
    tooltips: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ChartError {
    #[error("There is no such column.")]
    UnknownColumn,
    #[error("For a chart, select every GROUP BY expression.")]
    MissingKey,
    #[error("A chart has at most {MAX_SERIES} series. Filter or remove a GROUP BY expression.")]
    TooManySeries,
    #[error("The chart cannot be drawn: {0}")]
    Drawing(#[from] charts_rs::Error),
}

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    VerticalBars,
    /// Leaves room for any number of long labels.
    HorizontalBars,
    Lines,
}

/// Charts the column at `measure_index` over all rows of `report`.
pub(super) fn render_chart(
    report: &Report,
    query: &Query,
    schema: &[Attribute],
    measure_index: usize,
) -> Result<Chart, ChartError> {
    let table = report.table.as_ref().filter(|table| measure_index < table.columns.len());
    let table = table.ok_or(ChartError::UnknownColumn)?;
    let mut data = arrange_result(table, query, schema)?;
    let get_name = |index: &usize| shorten_text(&format_text(&table.columns[*index].name));
    let (measure_name, axis_name) = (get_name(&measure_index), get_name(&data.key_indexes[0]));
    let key_names: Vec<_> = data.key_indexes.iter().map(get_name).collect();

    let mut labels = format_categories(&data);
    let label_width = labels.iter().map(|label| label.chars().count() + 1).max().unwrap_or(0);
    let labels_fit = label_width * labels.len() <= MAX_AXIS_CHARACTERS;
    let is_date = table.columns[data.key_indexes[0]].cell_type == CellType::Date;
    let shape = match data.is_continuous {
        true if is_date && labels.len() > 2 => Shape::Lines,
        true if labels.len() * data.series.len() > MAX_BARS => Shape::Lines,
        false if !labels_fit => Shape::HorizontalBars,
        _ => Shape::VerticalBars,
    };
    // The legend is below the axis title, so a bare `true` or `20` would be read as its value.
    let format_key = |(&cell, name): (&&Cell, &String)| match cell {
        Cell::Text(_) | Cell::Null => format_cells([cell]),
        _ => format!("{name} = {cell}"),
    };
    let series_names = data.series.iter().map(|series| {
        Vec::from_iter(series.keys.iter().zip(&key_names[1..]).map(format_key)).join(", ")
    });
    let series_names = shorten_labels(series_names.collect());
    // The first note is directly below the legend.
    let legend_title =
        (key_names.len() > 1).then(|| format!("Legend: {}", key_names[1..].join(", ")));
    let mut notes = Vec::from_iter(legend_title);
    notes.extend(list_notes(table, &data, measure_index, &axis_name));
    // NULL is no point of a line, and a crowded axis skips labels, so a note gives its values.
    if (shape == Shape::Lines || data.is_continuous && !labels_fit)
        && data.categories.pop_if(|cell| *cell == Cell::Null).is_some()
    {
        labels.pop();
        notes.extend(describe_null_category(&data, &series_names, measure_index, &axis_name));
    }
    notes.extend(describe_statement(&report.sql));
    let status = Status::from(report).label;
    let size = report.pin.as_ref().map_or(report.checkpoint.size, |pin| pin.size);
    notes.push(format!("{status} · checkpoint {size} · {}", report.coverage));
    if report.coverage_scope == CoverageScope::Holders {
        notes.push(
            "Holders only: coverage is among the owners that hold the attributes.".to_owned(),
        );
    }

    if shape == Shape::HorizontalBars {
        // The library draws the first category at the bottom.
        data.categories.reverse();
        labels.reverse();
    }
    if !labels_fit {
        let padding = build_padding(label_width);
        labels.iter_mut().for_each(|label| *label = format!("{padding}{label}{padding}"));
    }
    let (series, tooltips) = build_series(&data, series_names, measure_index, shape);
    let title = format!("{measure_name} by {}", key_names.join(" and "));
    let svg = if shape == Shape::HorizontalBars {
        let height = 130.0 + labels.len() as f32 * (12.0 + 10.0 * series.len() as f32);
        let mut chart = HorizontalBarChart::new(series, labels);
        apply_style(&mut chart, &data, title, notes, height);
        chart.x_axis.title = fit_value_axis(
            &mut chart.y_axis_configs[0],
            &mut chart.base.series_list,
            &measure_name,
        );
        chart.svg()
    } else {
        let mut chart = BarChart::new(series, labels);
        apply_style(&mut chart, &data, title, notes, HEIGHT);
        chart.x_axis.title = axis_name;
        let value_title = fit_value_axis(
            &mut chart.y_axis_configs[0],
            &mut chart.base.series_list,
            &measure_name,
        );
        chart.y_axis_configs[0].title = Some(value_title);
        chart.svg()
    };
    Ok(Chart { svg: svg?, tooltips })
}

fn build_series(
    data: &ChartData,
    series_names: Vec<String>,
    measure_index: usize,
    shape: Shape,
) -> (Vec<Series>, Vec<String>) {
    let mut tooltips = Vec::new();
    let convert_series = |(series, mut name): (&SeriesData, String)| {
        let values = data.categories.iter().map(|category| {
            let row = series.find_row(category)?;
            let value = row[measure_index].to_float().filter(|value| value.is_finite())?;
            let keys = format_cells(data.key_indexes.iter().map(|&index| &row[index]));
            tooltips.push(format!("{keys}: {}", row[measure_index]));
            Some(value as f32)
        });
        name += &build_padding(name.chars().count());
        Series {
            category: (shape == Shape::Lines).then_some(SeriesCategory::Line),
            ..Series::new_nullable(name, values.collect())
        }
    };
    (data.series.iter().zip(series_names).map(convert_series).collect(), tooltips)
}

fn list_notes(
    table: &ReportTable,
    data: &ChartData,
    measure_index: usize,
    axis_name: &str,
) -> Vec<String> {
    let mut notes = Vec::new();
    if data.omitted_count > 0 {
        let shown_count = data.categories.len();
        let total_count = shown_count + data.omitted_count;
        notes
            .push(format!("Shows the first {shown_count} of {total_count} values of {axis_name}."));
    }
    let axis_type = table.columns[data.key_indexes[0]].cell_type;
    let has_scale = !matches!(axis_type, CellType::Text | CellType::Boolean);
    if has_scale && !data.is_continuous && !data.is_ranking {
        notes.push(format!("The axis omits the values of {axis_name} that have no row."));
    }
    let cell_count = table.masked_cells().iter().filter(|cell| cell.1 == measure_index).count();
    if let Some(masking) = table.masking.as_ref().filter(|_| cell_count > 0) {
        let (limit, unit) = (masking.min_cell_count, masking.get_unit());
        notes.push(format!("Masked cells of fewer than {limit} {unit}, not drawn: {cell_count}."));
    }
    if let row_count @ 1.. = table.claimed_rows.len() {
        notes.push(format!("Rows that are only their owner's own claim: {row_count}."));
    }
    notes
}

/// Returns the lines of a note that quotes the start of `sql`, after the digest of all of it.
fn describe_statement(sql: &str) -> Vec<String> {
    let words = Vec::from_iter(sql.split_whitespace()).join(" ");
    let text = format!("Statement {}: {}", compute_statement_digest(sql), format_text(&words));
    let mut characters = Vec::from_iter(text.chars());
    if characters.len() > MAX_STATEMENT_LINES * STATEMENT_LINE_CHARACTERS {
        characters.splice(MAX_STATEMENT_LINES * STATEMENT_LINE_CHARACTERS - 1.., ['…']);
    }
    characters.chunks(STATEMENT_LINE_CHARACTERS).map(String::from_iter).collect()
}

/// Returns the lines of a note that gives each series' value for the NULL category.
fn describe_null_category(
    data: &ChartData,
    series_names: &[String],
    measure_index: usize,
    axis_name: &str,
) -> Vec<String> {
    let mut lines = vec![format!("Not drawn, because {axis_name} is NULL:")];
    for (series, name) in data.series.iter().zip(series_names) {
        let Some(row) = series.find_row(&Cell::Null) else { continue };
        let mut text = match &row[measure_index] {
            Cell::Null => "NULL or masked".to_owned(),
            value => value.to_string(),
        };
        if !series.keys.is_empty() {
            text += &format!(" ({name})");
        }
        match lines.last_mut().filter(|line| line.len() + text.len() < MAX_NOTE_CHARACTERS) {
            Some(line) => *line += &format!(" {text}"),
            None => lines.push(text),
        }
    }
    lines
}

fn apply_style(
    chart: &mut ChartBase,
    data: &ChartData,
    title: String,
    notes: Vec<String>,
    plot_height: f32,
) {
    chart.width = WIDTH;
    chart.height = plot_height + LINE_HEIGHT * notes.len() as f32;
    chart.margin = (12.0, 8.0, 32.0, 8.0).into();
    chart.font_family = "Roboto, Arial, sans-serif".to_owned();
    chart.title.text = title;
    chart.title.align = Align::Left;
    chart.title.font.size = 16.0;
    chart.title.height = 40.0;
    chart.legend.show = Some(chart.series_list.iter().any(|series| !series.name.is_empty()));
    chart.legend.position = Some(Position::Bottom);
    chart.legend.category = LegendCategory::RoundRect;
    let mut used_colors = HashSet::new();
    let colors = data.series.iter().filter_map(|series| {
        COLORS.into_iter().cycle().skip(series.color_seed).find(|&color| used_colors.insert(color))
    });
    chart.series.colors = colors.map(Into::into).collect();
    // A point between two gaps has no line, so every point needs a marker.
    let radius = if chart.x_axis.data.len() > 60 { 1.0 } else { 2.5 };
    chart.series.symbol = Some(Symbol::Circle(radius, None));
    let texts = notes.into_iter().rev().enumerate().map(|(index, text)| TextConfig {
        text,
        left: Some(12.0),
        bottom: Some(8.0 + LINE_HEIGHT * index as f32),
        reserve: true,
        ..TextConfig::default()
    });
    chart.texts = texts.rev().collect();
}

/// Returns a label for each category. A year, quarter or month is named without its first day.
fn format_categories(data: &ChartData) -> Vec<String> {
    let suffix = match data.axis_function {
        Some(ScalarFunction::Truncate(Level::Year)) => "-01-01",
        Some(ScalarFunction::Truncate(Level::Quarter | Level::Month)) => "-01",
        _ => "",
    };
    let labels = data.categories.iter().map(|cell| format_cells([cell]));
    shorten_labels(
        labels.map(|label| label.strip_suffix(suffix).unwrap_or(&label).to_owned()).collect(),
    )
}

/// Shortens `labels`, and numbers them if some would then be equal.
fn shorten_labels(labels: Vec<String>) -> Vec<String> {
    let shortened = Vec::from_iter(labels.iter().map(|label| shorten_text(label)));
    if HashSet::<_>::from_iter(&shortened).len() == labels.len() {
        return shortened;
    }
    (1..).zip(shortened).map(|(number, label)| format!("{label} ({number})")).collect()
}

/// Omits the middle of a long `text`.
fn shorten_text(text: &str) -> String {
    let (length, part_length) = (text.chars().count(), MAX_LABEL_CHARACTERS / 2);
    if length <= MAX_LABEL_CHARACTERS {
        return text.to_owned();
    }
    format!("{text:.part_length$}…{}", String::from_iter(text.chars().skip(length - part_length)))
}

/// Returns spaces to put beside a label. The library measures text in its own font, and the
/// viewer's can be wider.
fn build_padding(character_count: usize) -> String {
    "\u{a0}".repeat(character_count.div_ceil(3))
}

/// Text that would be invisible, or be taken for NULL, gets quotes.
fn format_cells<'a>(cells: impl IntoIterator<Item = &'a Cell>) -> String {
    let texts = cells.into_iter().map(|cell| match cell {
        Cell::Text(text) if matches!(text.trim(), "" | "NULL") => format_text(&format!("'{text}'")),
        other => format_text(&other.to_string()),
    });
    texts.collect::<Vec<_>>().join(", ")
}

/// Replaces the characters that reorder a line or that XML forbids.
fn format_text(text: &str) -> String {
    escape_for_terminal(text).replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")
}
