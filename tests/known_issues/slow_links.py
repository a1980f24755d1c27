"""A network whose analyst has a slow link."""

import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

TABLE_SQL = (
    "SELECT diagnosis_code, age, SUM(dispense_amount) FROM records "
    "WHERE dispense_amount <> {} GROUP BY ALL"
)
CHUNK_BYTES = 1500


class SlowLink:
    """Limits the total rate at which the process `name` receives from the network's servers."""

    def __init__(self, network, name, bytes_per_second):
        self.bytes_per_second, self.free_time, self.lock = bytes_per_second, 0, threading.Lock()
        library = network.directory / "redirect_connections.so"
        source = Path(__file__).with_name("redirect_connections.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        network.environments[name] = {"LD_PRELOAD": str(library)}
        for port in network.ports.values():
            listener = network.enter_context(socket.create_server(("127.0.0.2", port)))
            network.callback(listener.shutdown, socket.SHUT_RDWR)
            start_thread(self.accept_connections, listener, port)

    def accept_connections(self, listener, port):
        with suppress(OSError):
            while True:
                start_thread(self.relay_connection, listener.accept()[0], port)

    def relay_connection(self, client, port):
        with suppress(OSError), client, socket.create_connection(("127.0.0.1", port)) as server:
            start_thread(self.relay_bytes, client, server, False)
            self.relay_bytes(server, client, True)

    def relay_bytes(self, source, target, is_limited):
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(CHUNK_BYTES):
                if is_limited:
                    with self.lock:
                        start_time = max(self.free_time, time.monotonic())
                        end_time = self.free_time = start_time + len(data) / self.bytes_per_second
                    time.sleep(max(0, end_time - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def create_slow_network(network, owner_count, process_name, table_seconds):
    """Gives `process_name` a link on which one result of TABLE_SQL takes `table_seconds`."""
    network.create(coordinator_count=2, owner_count=owner_count)
    network.ingest_claims(100_000)
    answer = network.require_answer(TABLE_SQL.format(0), "--max-unproved-share=1")
    SlowLink(network, process_name, answer["stats"]["answer_bytes"] / table_seconds)
