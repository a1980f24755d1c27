"""SQLAlchemy reflects the table, and its statements keep their meaning."""

from decimal import Decimal

import pytest
import sqlalchemy
from harness import CLINIC_ID
from sqlalchemy import case, func, select


@pytest.fixture
def connection(proxy):
    uri = proxy.uri.replace("postgresql:", "postgresql+psycopg:")
    engine = sqlalchemy.create_engine(uri, use_native_hstore=False)
    with engine.connect() as connection:
        yield connection
    engine.dispose()


@pytest.fixture
def records(connection):
    return sqlalchemy.Table("records", sqlalchemy.MetaData(), autoload_with=connection)


def test_reflects_the_table(connection, records):
    names = connection.exec_driver_sql("SHOW vfq.attributes").scalars().all()
    assert records.c.keys() == names
    assert [str(records.c[name].type) for name in ("age", "dispense_amount", "service_date")] == [
        "BIGINT",
        "NUMERIC(38, 2)",
        "DATE",
    ]
    metadata = sqlalchemy.MetaData()
    metadata.reflect(connection)
    assert list(metadata.tables) == ["records"]


def test_division_keeps_its_fraction_and_floor_division_is_refused(connection, records):
    def fetch_value(output):
        return connection.scalar(select(output).where(records.c.owner_id == CLINIC_ID))

    count = func.count(records.c.cost)
    assert fetch_value(count / func.count()) == Decimal("0.6")
    with pytest.raises(sqlalchemy.exc.ProgrammingError, match="integer division"):
        fetch_value(count // func.count())


@pytest.mark.parametrize("labels", [("high", "low"), (1, 2)])
def test_parameters_are_results_of_case(connection, records, labels):
    band = case((records.c.cost > 0, labels[0]), else_=labels[1]).label("band")
    size = case((func.count() > 2, labels[0]), else_=labels[1])
    statement = select(band, func.count(), size).where(records.c.owner_id == CLINIC_ID)
    rows = connection.execute(statement.group_by(band).order_by(band)).all()
    assert rows == [(labels[0], 2, labels[1]), (labels[1], 3, labels[0])]
