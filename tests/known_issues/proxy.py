"""Open differences between the proxy and PostgreSQL."""

import psycopg

from . import declare_issue


@declare_issue(r"^sex = 'f' counts 3 rows$")
def known_issue_proxy_compares_a_category_as_text(network, is_control):
    """The column has the type `text`, but its literals are normalized like loaded values."""
    network.create()
    network.ingest_rows("o0", [{"sex": "F"}] * 3)
    literal = "M" if is_control else "f"
    with psycopg.connect(network.start_proxy(), autocommit=True) as connection:
        try:
            sql = f"SELECT COUNT(*) FROM records WHERE sex = '{literal}'"
            [(row_count,)] = connection.execute(sql).fetchall()
        except psycopg.errors.SyntaxError as error:
            return f"'{literal}'" in str(error), f"the statement is refused: {error}"
    return row_count == 0, f"sex = '{literal}' counts {row_count} rows"
