"""The web console's charts and their export, in headless Chromium."""

import base64
import struct
from xml.etree import ElementTree

from console_page import download_file, read_table, run_query
from harness import CLINIC_ID
from playwright.sync_api import expect

BY_DECADE = (
    "SELECT FLOOR(age / 10) * 10 AS decade, sex, COUNT(*) AS visits FROM records "
    "WHERE {} GROUP BY ALL ORDER BY {}"
)
COUNT_PIXELS = """async ([png, color]) => {
    const bytes = Uint8Array.from(atob(png), (character) => character.charCodeAt(0));
    const image = await createImageBitmap(new Blob([bytes]));
    const context = new OffscreenCanvas(image.width, image.height).getContext("2d");
    context.drawImage(image, 0, 0);
    context.fillStyle = color;
    context.fillRect(0, 0, 1, 1);
    const { data } = context.getImageData(0, 0, image.width, image.height);
    return new Uint32Array(data.buffer).filter((pixel, _, all) => pixel === all[0]).length;
}"""


def read_labels(page):
    page.locator("figure svg").wait_for()
    return [text.strip() for text in page.locator("figure text").all_text_contents()]


def read_color(page, series):
    return page.locator(f"figure rect[data-series^={series}]").first.get_attribute("fill")


def test_keeps_empty_buckets_and_labels_null(page):
    run_query(
        page,
        "SELECT FLOOR(age / 10) * 10 AS decade, COUNT(*) FROM records WHERE age IS NULL "
        "OR age BETWEEN 20 AND 29 OR age BETWEEN 60 AND 69 GROUP BY decade",
    )
    assert "20 30 40 50 60 NULL" in " ".join(read_labels(page))
    expected = [f"{decade}: {count.replace(',', '')}" for decade, count in read_table(page)]
    expect(page.locator("figure rect title")).to_have_text(expected)


def test_line_has_a_gap_at_an_empty_month(page):
    run_query(
        page,
        "SELECT DATE_TRUNC('month', service_date) AS month, COUNT(*) FROM records "
        "WHERE service_date BETWEEN '2024-01-01' AND '2024-02-29' "
        "OR service_date BETWEEN '2024-05-01' AND '2024-06-30' GROUP BY month",
    )
    assert {"2024-03", "2024-04"} < set(read_labels(page))
    paths = [path.get_attribute("d") for path in page.locator("figure path").all()]
    assert [(path.count("M"), path.count("L")) for path in paths] == [(1, 1), (1, 1)]


def test_note_gives_the_value_of_a_null_date(page):
    run_query(
        page,
        "SELECT DATE_TRUNC('year', service_date) AS year, COUNT(*) FROM records "
        f"WHERE owner_id = {CLINIC_ID} GROUP BY year",
    )
    assert "Not drawn, because year is NULL: 2" in read_labels(page)


def test_draws_rows_beyond_those_of_the_table(page):
    run_query(
        page,
        "SELECT service_date, sex, COUNT(*) FROM records "
        "WHERE service_date IS NOT NULL GROUP BY ALL",
    )
    rows = [line.split(",") for line in download_file(page, "Download CSV").read_text().split()[1:]]
    assert len(rows) > 5000
    expect(page.locator("figure circle")).to_have_count(len(rows))
    rows.sort(key=lambda row: (not row[1], row[1]))
    expected = [f"{date}, {sex or 'NULL'}: {count}" for date, sex, count in rows]
    assert page.locator("figure circle title").all_text_contents() == expected


def test_labels_every_bar_of_a_ranking_and_says_what_it_omits(page):
    sql = (
        "SELECT diagnosis_code, COUNT(*) AS n FROM records WHERE diagnosis_code IS NOT NULL "
        "GROUP BY diagnosis_code ORDER BY n DESC LIMIT "
    )
    run_query(page, sql + "20")
    codes = [code for code, _ in read_table(page)]
    assert len(codes) == 20 and set(codes) < set(read_labels(page))
    run_query(page, sql + "60")
    assert "Shows the first 50 of 60 values of diagnosis_code." in read_labels(page)


def test_color_follows_the_value(page):
    colors = set()
    for condition, order in [("TRUE", "sex"), ("TRUE", "sex DESC"), ("sex <> 'F'", "sex")]:
        run_query(page, BY_DECADE.format(condition, order))
        colors.add((read_color(page, "M"), read_color(page, "U")))
    [(male_color, unknown_color)] = colors
    assert male_color != unknown_color


def test_exports_svg_and_png_with_legend_and_measure(page):
    run_query(page, BY_DECADE.format("TRUE", "decade"))
    svg = ElementTree.parse(download_file(page, "Download SVG")).getroot()
    texts = {text.strip() for text in svg.itertext()}
    assert {"visits by decade and sex", "visits", "decade", "F", "M", "U"} < texts
    assert any("23 of 24 owners" in text for text in texts)

    png = download_file(page, "Download PNG").read_bytes()
    size = [3 * int(svg.get(name)) for name in ["width", "height"]]
    assert struct.unpack("!x3s12xII", png[:24]) == (b"PNG", *size)
    arguments = [base64.b64encode(png).decode(), read_color(page, "M")]
    assert page.evaluate(COUNT_PIXELS, arguments) > 10_000
