"""The installed Python package."""

import json
import multiprocessing
import os
import pickle
import signal
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import date
from decimal import Decimal

import pandas as pd
import pytest
import vfq
from harness import (
    ALL_TYPES,
    ALL_TYPES_ROWS,
    BY_SEX,
    BY_WARD,
    CLINIC_ID,
    FORMULA,
    MARKUP,
    OFFLINE_ID,
    OFFLINE_REGION,
    QUOTED_TEXT,
    REVERSING_TEXT,
    TIMEOUT_SECONDS,
    build_selective_sql,
    wait_until,
)


@pytest.fixture(scope="module")
def session(cluster):
    with vfq.connect(cluster.config) as session:
        yield session


def test_members_are_named_as_in_the_json(session):
    answer = session.query(BY_WARD, min_cell_count=11, holders_only=True)
    members = json.loads(answer.to_json())
    assert [name for name in members if not hasattr(answer, name)] == []
    assert (answer.coverage_scope, answer.patients, answer.partly_proved) == ("holders", None, [])
    assert answer.masking == vfq.Masking(11, [(row, 1) for row in range(4)], True)
    assert session.query(BY_WARD).masking is None


def test_reports_rows_checkpoint_coverage_and_owners(session, rows_by_sex):
    answer = session.query(BY_SEX)
    assert (answer.columns, answer.rows) == (["sex", "n"], rows_by_sex)
    assert answer.basis == "on_demand_bounded"
    assert answer.coverage.owners == 23 / 24
    assert answer.coverage_by_region[OFFLINE_REGION] == vfq.Coverage(0, 0)
    assert [owner.owner_id for owner in answer.included] == list(range(23))
    assert [(owner.owner_id, owner.row_count) for owner in answer.excluded] == [(OFFLINE_ID, 2)]
    assert f"size {answer.checkpoint.size}, root {answer.checkpoint.root}" in repr(answer)


def test_converts_every_type_exactly(session):
    answer = session.query(ALL_TYPES)
    assert repr(answer.rows) == repr(ALL_TYPES_ROWS)

    frame = answer.to_pandas()
    dtypes = ["datetime64[us]", "Int64", "object", "Float64", "Int64", "boolean", "string"]
    assert [str(dtype) for dtype in frame.dtypes] == dtypes
    assert frame["total"].sum() == Decimal("-12345.37")
    assert frame["service_date"][0] == pd.Timestamp("1999-12-31")
    assert frame.iloc[2].isna().tolist() == [True, False, True, True, True, True, False]
    assert frame.attrs["checkpoint"]["root"] == answer.checkpoint.root
    assert answer.to_pandas(decimals="float")["total"].tolist() == [0.3, -12345.67, pd.NA]
    assert session.query(f"{ALL_TYPES} LIMIT 0").to_pandas().dtypes.equals(frame.dtypes)


def test_keeps_columns_with_one_name_apart(session):
    frame = session.query("SELECT sex AS x, COUNT(*) AS x FROM records GROUP BY 1").to_pandas()
    assert (list(frame.columns), frame.iloc[0, 0]) == (["x", "x"], "F")


def test_group_shares_a_checkpoint_and_verifies_offline(session, cluster, tmp_path):
    count = "SELECT COUNT(age) FROM records"
    answers = session.query_group(
        [f"{count} WHERE age < $age", f"{count} WHERE age >= $age", count],
        {"age": 60},
        cross_check=True,
    )
    younger, older, total = (answer.to_scalar() for answer in answers)
    assert younger > 0 and younger + older == total
    assert len({answer.checkpoint for answer in answers}) == 1

    path = tmp_path / "answer.vfq"
    answers[0].save(path)
    assert [answer.rows for answer in vfq.verify(path, cluster.trust)] == [answers[0].rows]
    assert b"age >= 60" not in path.read_bytes()
    answers[0].save(path, include_group=True)
    assert path.stat().st_mode & 0o077 == 0
    verified = vfq.verify(path, cluster.trust, session=session)
    assert [answer.rows for answer in verified] == [answer.rows for answer in answers]
    expected = json.loads(cluster.verify_answer(path, "json"))[1]
    ignored = {"stats": None, "saved_by": None}
    assert json.loads(answers[1].to_json()) | ignored == expected | ignored

    path.write_bytes(path.read_bytes().replace(b"age < 60", b"age < 70"))
    with pytest.raises(vfq.VerificationError):
        vfq.verify(path, cluster.trust)


def test_parameters_stay_values(session):
    def count_rows(condition, *parameters):
        sql = f"SELECT COUNT(*) FROM records WHERE owner_id = {CLINIC_ID} AND {condition}"
        return session.query(sql, parameters).to_scalar()

    assert count_rows("ward = $1", QUOTED_TEXT) == 1
    assert count_rows("ward = ANY($1)", pd.Series([FORMULA, MARKUP])) == 3
    assert count_rows("ward <> ALL($1)", set()) == 5
    assert count_rows("urgent = $1", True) == 2
    assert count_rows("owner_id = $1", pd.Series([CLINIC_ID]).max()) == 5
    assert count_rows("dispense_amount BETWEEN $1 AND $2", 0.1, Decimal("0.19")) == 1
    window = (date(2026, 1, 1), pd.Timestamp("2026-12-31"))
    assert count_rows("service_date BETWEEN $1 AND $2", *window) == 1


@pytest.mark.parametrize(
    ("parameters", "error_class", "message"),
    [
        ([], vfq.SqlError, r"\$1 has no value"),
        ([1, 2], vfq.UsageError, r"no statement uses parameter \$2"),
        ([float("nan")], vfq.UsageError, "not a number"),
        ([b"1"], TypeError, "unsupported type bytes"),
        ([pd.DataFrame({"age": [1]})], TypeError, "one dimension"),
        ([pd.Timestamp("2026-01-01 12:00")], ValueError, "time of day"),
        ("1", TypeError, "a list or a dict"),
    ],
)
def test_rejects_invalid_parameters(session, parameters, error_class, message):
    with pytest.raises(error_class, match=message):
        session.query("SELECT COUNT(*) FROM records WHERE age = $1", parameters)


def test_refusal_has_its_own_class_and_lists_the_excluded_owners(session):
    with pytest.raises(vfq.CoverageError, match="23 of 24 owners") as raised:
        session.query(BY_SEX, min_coverage=1)
    assert [owner.owner_id for owner in raised.value.reports[0].excluded] == [OFFLINE_ID]
    assert str(pickle.loads(pickle.dumps(raised.value))) == str(raised.value)


def test_reports_misuse(session, cluster):
    with pytest.raises(vfq.SqlError, match=r"did you mean age\?\n.*\n {13}\^{4}"):
        session.query("SELECT SUM(agee) FROM records")
    with pytest.raises(vfq.UsageError, match="min_coverage 95"):
        session.query(BY_SEX, min_coverage=95)
    with pytest.raises(vfq.UsageError, match="timeout -1"):
        session.query(BY_SEX, timeout=-1)
    with pytest.raises(TypeError, match="min_cell_size"):
        vfq.connect(cluster.config, min_cell_size=11)
    with pytest.raises(vfq.UsageError, match="absent"):
        vfq.connect(cluster.directory / "absent.toml")


def test_masks_and_escapes_as_the_command_line_does(cluster, tmp_path):
    with vfq.connect(cluster.config, min_cell_count=2) as session:
        answer = session.query(BY_WARD)
    with pytest.raises(vfq.UsageError, match="closed"):
        session.query(BY_WARD)
    assert answer.rows == [
        (MARKUP, None),
        (FORMULA, 2),
        (REVERSING_TEXT, None),
        (QUOTED_TEXT, None),
    ]
    assert answer.masked_cells == [(0, 1), (2, 1), (3, 1)]
    assert r"a\u{202e}b" in repr(answer)
    answer.to_csv(tmp_path / "rows.csv")
    expected = cluster.run_query("--format=csv", "--min-cell-count=2", BY_WARD).stdout
    assert (tmp_path / "rows.csv").read_text(encoding="utf-8") == expected
    assert f"\n'{FORMULA},2\n" in expected


def test_lists_attributes_and_owners(session):
    session.sync()
    assert vfq.Attribute("ward", 1, "", "category") in session.list_attributes()
    owners = pd.DataFrame(session.list_owners())
    assert owners.loc[CLINIC_ID, ["kind", "status", "row_count"]].tolist() == [
        "clinic",
        "active",
        5,
    ]


def test_saving_proves_the_answer_that_was_seen_even_after_close(cluster, tmp_path):
    path, updates = tmp_path / "answer.vfq", []
    with vfq.connect(cluster.config) as session:
        answer = session.query(build_selective_sql("E11"), max_unproved_share=0.5, timeout=20)
    assert (answer.basis, answer.assurance) == ("on_demand_bounded", "committed")
    with (
        cluster.pause_processes("clinic"),
        pytest.raises(vfq.UnavailableError, match="offline or busy owners: 22$"),
    ):
        answer.save(path)
    assert not path.exists()

    answer.save(path, on_progress=updates.append)
    assert "Waiting for row proofs" in str(updates[0]) and updates[0].fraction < 1
    [saved] = vfq.verify(path, cluster.trust)
    assert (saved.basis, saved.assurance) == ("on_demand_exact", "proved")
    assert (saved.rows, saved.checkpoint) == (answer.rows, answer.checkpoint)
    assert saved.saved_by and all(owner.proved for owner in saved.included)


def test_waiting_query_releases_the_gil_and_ends_on_ctrl_c_or_timeout(session, cluster):
    sql = "SELECT payer, COUNT(*) FROM records GROUP BY payer"
    main_thread_id = threading.get_ident()

    def interrupt_query():
        wait_until(lambda: sys._current_frames()[main_thread_id].f_code.co_name == "query_group")
        os.kill(os.getpid(), signal.SIGINT)

    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with cluster.pause_processes("coordinator"), ThreadPoolExecutor() as executor:
        with pytest.raises(vfq.UnavailableError, match="no answer within 100 ms"):
            session.query(sql, timeout=0.1)
        with pytest.raises(KeyboardInterrupt) as raised:
            executor.submit(interrupt_query)
            session.query(sql)
    # A signal that was handled only after the query had failed would have that failure as context.
    assert raised.value.__context__ is None
    assert len(session.query(sql).rows) == 6


def fetch_rows(config):
    with vfq.connect(config) as session:
        return session.query(BY_SEX).rows


def test_works_from_threads_and_forked_processes(session, cluster, rows_by_sex):
    with ThreadPoolExecutor(8) as executor:
        assert all(
            answer.rows == rows_by_sex for answer in executor.map(session.query, [BY_SEX] * 16)
        )
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        assert executor.submit(fetch_rows, cluster.config).result(TIMEOUT_SECONDS) == rows_by_sex


def count_verified_statements(path, trust):
    return len(vfq.verify(path, trust))


def test_verifies_several_batches_of_row_proofs_in_a_forked_process(session, cluster, tmp_path):
    statements = [f"SELECT COUNT(*) FROM records WHERE age >= {age}" for age in (20, 40, 60)]
    path = tmp_path / "answer.vfq"
    session.query_group(statements)[0].save(path, include_group=True)
    assert count_verified_statements(path, cluster.trust) == 3
    with multiprocessing.get_context("fork").Pool(1) as pool:
        result = pool.apply_async(count_verified_statements, (path, cluster.trust))
        assert result.get(TIMEOUT_SECONDS) == 3


def test_warns_about_a_damaged_session_file(cluster, capfd):
    config = cluster.directory / "damaged.toml"
    config.write_text(cluster.config.read_text().replace("analyst.session", "damaged.session"))
    vfq.connect(config).close()
    (cluster.directory / "damaged.session").write_bytes(b"damaged")
    vfq.connect(config).close()
    assert "downloading the state again" in capfd.readouterr().err
