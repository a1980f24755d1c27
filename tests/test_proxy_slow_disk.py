"""A proxy whose session file is on a slow disk."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from harness import run_program, start_proxy

CONNECTION_COUNT = 64
AGGREGATES = ["COUNT(*)", "MEDIAN(days_supply)", "MAX(dispense_amount), SUM(age)"]
SLOW_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) { usleep(40000); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { usleep(40000); return syscall(SYS_fdatasync, descriptor); }
"""


def test_query_of_no_owner_ends_while_others_store_checkpoints(cluster, tmp_path):
    library, is_stopped = tmp_path / "slow_sync.so", threading.Event()
    run_program("cc", "-shared", "-fPIC", "-o", library, "-xc", "-", input=SLOW_SYNC_SOURCE)
    has_connections = threading.Barrier(CONNECTION_COUNT + 1, timeout=120)

    def run_load(index):
        with psycopg.connect(proxy.uri, autocommit=True, options="-c vfq.cross_check=off") as other:
            rng = random.Random(index)
            has_connections.wait()
            while not is_stopped.wait(rng.random() / 10):
                sql = f"SELECT {rng.choice(AGGREGATES)} FROM records WHERE owner_id = 0"
                # An overload refusal does not concern the statement under test.
                with suppress(psycopg.Error):
                    other.execute(f"{sql} AND days_supply < {rng.randrange(9000)}")

    environment = os.environ | {"LD_PRELOAD": str(library)}
    with (
        start_proxy(cluster.config, env=environment) as proxy,
        psycopg.connect(proxy.uri, autocommit=True, options="-c statement_timeout=20s") as client,
        ThreadPoolExecutor(CONNECTION_COUNT) as executor,
    ):
        try:
            executor.map(run_load, range(CONNECTION_COUNT))
            has_connections.wait()
            for _ in range(10):
                time.sleep(0.3)
                sql = "SELECT COUNT(*) FROM records WHERE owner_id = 0 AND owner_id = 1"
                assert client.execute(sql).fetchall() == [(0,)]
        finally:
            is_stopped.set()
