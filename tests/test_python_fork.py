"""Processes that are forked while other threads run queries."""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest
import vfq
from harness import TIMEOUT_SECONDS, wait_until

# One owner's count needs a row proof.
SQL = "SELECT COUNT(*) FROM records WHERE owner_id = 0 AND sex = 'F'"
FORK = multiprocessing.get_context("fork")


def start_child(cluster, start_event):
    def run_query():
        start_event.wait()
        assert vfq.connect(cluster.config).query(SQL).rows[0][0] > 0

    child = FORK.Process(target=run_query, daemon=True)
    child.start()
    return child


def collect_exit_codes(children, start_event):
    start_event.set()
    for child in children:
        child.join(TIMEOUT_SECONDS)
    return {child.exitcode for child in children}


def fork_with_a_full_window(cluster):
    # With one core, a process fetches for at most 64 queries at once.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    session, start_event, thread_count = vfq.connect(cluster.config), FORK.Event(), 80
    session.query(SQL)

    def count_waiting_threads():
        frames = sys._current_frames().values()
        return sum(frame.f_code.co_name == "query_group" for frame in frames)

    with ThreadPoolExecutor(thread_count) as executor, cluster.pause_processes("coordinator"):
        for _ in range(thread_count):
            executor.submit(session.query, SQL, cross_check=False)
        wait_until(lambda: count_waiting_threads() == thread_count)
        # This query is behind all others, so they have their permits when it ends.
        with pytest.raises(vfq.UnavailableError):
            session.query(SQL, timeout=0.1)
        child = start_child(cluster, start_event)
    return collect_exit_codes([child], start_event)


def fork_during_the_first_row_proof(cluster):
    session, start_event, children = vfq.connect(cluster.config), FORK.Event(), []
    session.query(SQL, max_unproved_share=1)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(session.query, SQL)
        while not children or (not future.done() and len(children) < 32):
            time.sleep(0.01)
            children.append(start_child(cluster, start_event))
    return collect_exit_codes(children, start_event)


@pytest.mark.parametrize("scenario", [fork_with_a_full_window, fork_during_the_first_row_proof])
def test_child_connects_again_and_gets_an_answer(cluster, scenario):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(scenario, cluster).result() == {0}
