"""The proxy's authentication and limits, through requests that no driver or browser would send."""

import http.client
import os
import socket
import struct
from contextlib import ExitStack, closing

import psycopg
import pytest
from harness import BY_SEX, TIMEOUT_SECONDS, start_proxy

SYNC = (b"S", b"")


class RawConnection:
    """Exchanges PostgreSQL messages as pairs of a type byte and a body."""

    def __init__(self, proxy, parameters=b""):
        with socket.create_connection(("127.0.0.1", proxy.postgres_port), TIMEOUT_SECONDS) as peer:
            self.stream = peer.makefile("rwb")
        self.send_messages(
            (b"", struct.pack("!HH", 3, 0) + b"user\0analyst\0" + parameters + b"\0")
        )
        assert self.read_message()[0] == b"R"

    def send_messages(self, *messages):
        for kind, body in messages:
            self.stream.write(kind + struct.pack("!I", len(body) + 4) + body)
        self.stream.flush()

    def read_message(self):
        kind, length = struct.unpack("!cI", self.stream.read(5))
        return kind, self.stream.read(length - 4)

    def exchange_messages(self, *messages):
        """Returns the type of each reply up to ReadyForQuery, with the SQLSTATE of an error."""
        self.send_messages(*messages)
        replies = ""
        while not replies.endswith("Z"):
            kind, body = self.read_message()
            replies += f"E({get_sqlstate(body)})" if kind == b"E" else kind.decode()
        return replies

    def close(self):
        self.stream.close()


def get_sqlstate(error_body):
    return error_body.split(b"\0C")[1][:5].decode()


def build_parse(sql, name=""):
    return b"P", f"{name}\0{sql}\0\0\0".encode()


def build_bind(*formats):
    return b"B", struct.pack(f"!xxHHH{len(formats)}H", 0, 0, len(formats), *formats)


def build_execute(max_rows):
    return b"E", struct.pack("!xi", max_rows)


@pytest.fixture
def connection(proxy):
    with closing(RawConnection(proxy)) as connection:
        assert connection.exchange_messages((b"p", f"{proxy.token}\0".encode())).endswith("KZ")
        yield connection


def fetch_status(proxy, path, headers, method="GET", body=None):
    with closing(http.client.HTTPConnection("127.0.0.1", proxy.console_port)) as client:
        client.request(method, path, body, headers)
        return client.getresponse().status


def test_startup_parameters_of_sqlx_are_not_taken_for_jdbc(proxy):
    parameters = b"DateStyle\0ISO, MDY\0client_encoding\0UTF8\0TimeZone\0UTC\0"
    with closing(RawConnection(proxy, parameters)) as connection:
        connection.exchange_messages((b"p", f"{proxy.token}\0".encode()))
        assert connection.exchange_messages((b"Q", f"{BY_SEX}\0".encode())).endswith("DCZ")


def test_query_instead_of_a_password_closes_the_connection(proxy):
    with closing(RawConnection(proxy)) as connection:
        connection.send_messages((b"Q", f"{BY_SEX}\0".encode()))
        assert get_sqlstate(connection.read_message()[1]) == "08P01"
        assert connection.stream.read() == b""


def test_portal_returns_rows_in_batches(connection):
    # A wait for row proofs would add progress notices, whose count depends on its duration.
    assert connection.exchange_messages((b"Q", b"SET vfq.cross_check = off\0")) == "CZ"
    messages = [build_parse(BY_SEX), build_bind(0, 1), build_execute(2), build_execute(2**31 - 1)]
    assert connection.exchange_messages(*messages, SYNC) == "12NDDsDCZ"


def test_error_discards_messages_until_sync(connection):
    messages = [build_parse(BY_SEX), build_bind(0, 1, 0), build_execute(0), SYNC]
    assert connection.exchange_messages(*messages) == "1E(08P01)Z"
    assert connection.exchange_messages(build_execute(0), SYNC) == "E(34000)Z"
    assert (
        connection.exchange_messages(build_parse(f"{BY_SEX} LIMIT $99999999"), SYNC) == "E(42601)Z"
    )
    assert (
        connection.exchange_messages(build_parse(""), build_bind(), build_execute(0), SYNC)
        == "12IZ"
    )


def test_limits_prepared_statements(connection):
    messages = [build_parse("SELECT 1", f"s{index}") for index in range(1025)]
    assert connection.exchange_messages(*messages, SYNC) == "1" * 1024 + "E(54000)Z"


def test_limits_the_message_size(connection):
    connection.stream.write(struct.pack("!cI", b"Q", 2**29).ljust(2**21 + 1))
    connection.stream.flush()
    assert get_sqlstate(connection.read_message()[1]) == "54000"


def test_limits_connections(cluster):
    with start_proxy(cluster.config) as proxy, ExitStack() as stack:
        for _ in range(128):
            stack.enter_context(psycopg.connect(proxy.uri))
        with socket.create_connection(("127.0.0.1", proxy.postgres_port), TIMEOUT_SECONDS) as extra:
            assert get_sqlstate(extra.recv(1024)) == "53300"


def test_console_serves_only_its_own_page_with_the_token(proxy):
    authorized = {"Authorization": f"Bearer {proxy.token}"}
    for path, headers, expected in [
        ("/api/network", authorized, 200),
        ("/api/network", authorized | {"Host": "localhost:8000"}, 200),
        ("/api/network", {}, 401),
        ("/api/network", {"Authorization": "Bearer wrong"}, 401),
        (f"/api/network?token={proxy.token}", {}, 401),
        ("/api/network", authorized | {"Origin": "http://site.example"}, 403),
        ("/api/network", authorized | {"Host": "site.example"}, 403),
        ("/", {"Host": "127.0.0.1.site.example"}, 403),
        ("/package.json", {}, 404),
    ]:
        assert fetch_status(proxy, path, headers) == expected, (path, headers)
    assert fetch_status(proxy, "/api/query", authorized, "POST", "{}") == 400
    assert (
        fetch_status(proxy, "/api/query", authorized | {"Content-Length": "9999999"}, "POST") == 413
    )


def test_token_stays_out_of_logs_and_flags_set_defaults(cluster, tmp_path):
    log_file, environment = tmp_path / "proxy.log", os.environ | {"VFQ_LOG": "trace"}
    with (
        log_file.open("w") as log,
        start_proxy(cluster.config, "--min-cell-count=11", stderr=log, env=environment) as proxy,
    ):
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(proxy.uri, password=f"{proxy.token}0")
        with psycopg.connect(proxy.uri) as connection:
            assert connection.execute("SHOW vfq.min_cell_count").fetchone() == ("11",)
        assert (
            fetch_status(proxy, "/api/network", {"Authorization": f"Bearer {proxy.token}"}) == 200
        )
    assert "authentication failed" in log_file.read_text()
    assert proxy.token not in proxy.banner + log_file.read_text()
