"""Open bugs of recovery."""

import os
import shutil
import time

import vfq

from . import declare_issue
from .network import COUNT_SQL, generate_claims, poll_until

NODES, COORDINATORS = ("r0", "r1", "r2"), ("c0", "c1")


@declare_issue(r"revoked analyst gets \[\[100\]\]", on_request="needs a quiet machine")
def known_issue_servers_restored_from_disk_images_sign_no_fork(network, is_control):
    """A restored file is recognized by its inode and creation time, which an image keeps."""
    network.create(3, coordinator_count=2, analysts=("alice", "bob"))
    network.ingest_claims(100)
    servers = NODES + COORDINATORS
    network.simulate_power_loss(*servers)
    image_directory, contents = network.directory / "image", {}
    for name in servers:
        # The hard links keep each inode, to which the restoration writes its earlier content.
        shutil.copytree(
            network.directory / name,
            image_directory / name,
            copy_function=shutil.copy if is_control else os.link,
        )
        files = [path for path in (image_directory / name).rglob("*") if path.is_file()]
        contents |= {path: path.read_bytes() for path in files}
    network.start_servers(*servers)
    network.wait_until_ready(*servers)
    network.run_steward("revoke", "bob")

    network.simulate_power_loss(*servers, "o0")
    for path, content in contents.items():
        path.write_bytes(content)
    for name in servers:
        shutil.rmtree(network.directory / name)
        (image_directory / name).rename(network.directory / name)
    network.start_servers(*servers, "o0")
    rows = network.count_rows(30, analyst="bob")
    return rows is None, f"the revoked analyst gets {rows}"


@declare_issue(r"no row proof", on_request="slow")
def known_issue_save_needs_no_lost_entry_after_a_coordinator_restart(network, is_control):
    """Coordinators keep a replaced root only in memory, and otherwise read it from the log."""
    network.create(owner_count=2)
    network.ingest_rows("o0", generate_claims(10))
    for seed in range(12):
        network.ingest_rows("o1", generate_claims(100, seed))
    network.run_steward("set-retraction-quota", 0, 50_000)
    network.simulate_power_loss("r0", "c0")
    for path in ("r0/data", "c0/secret.log-copy"):
        shutil.rmtree(network.directory / path)
    network.start_servers("r0", "c0")
    assert poll_until(
        lambda: network.run_steward("recover", "--accept-loss", check=False).returncode == 0, 60
    )
    network.join_network("alice")
    for name in ("o0", "o1"):
        network.restart_server(name)
    assert network.count_rows(60) == [[1210]]
    with vfq.connect(network.get_config("alice")) as session:
        answer = session.query(COUNT_SQL, max_unproved_share=1, timeout=20)
        network.ingest_rows("o0", generate_claims(10, seed=1))
        if not is_control:
            network.restart_server("c0")
        try:
            answer.save(network.directory / "answer.vfq")
        except vfq.UnavailableError as error:
            return False, str(error)
    return True, "saved"


@declare_issue(r"the new r2 cannot join", on_request="slow")
def known_issue_recovery_key_keeps_the_offline_replacement_of_a_node(network, is_control):
    """The rotation adopts the logged key set. The control restores no backup."""
    network.create(3, coordinator_count=2)
    network.ingest_claims(100)
    recovery_key = network.run_command("steward", "create-recovery-key", "a.key").stdout.strip()
    network.run_steward("rotate-key", f"--set-recovery-keys={recovery_key}", "--threshold=1")
    shutil.copytree(network.directory / "steward", network.directory / "backup")
    network.rotate_key("r1")
    network.require_answer(COUNT_SQL)
    if not is_control:
        shutil.rmtree(network.directory / "steward")
        (network.directory / "backup").rename(network.directory / "steward")
    network.stop_processes(*COORDINATORS, "r2")
    shutil.rmtree(network.directory / "r2")
    network.run_steward("rotate", "--offline", network.initialize_party("registry", "r2"))
    network.join_network("r2")
    network.start_servers("r2", *COORDINATORS)
    network.wait_until_ready(*COORDINATORS, *(["r2"] if is_control else []))
    network.run_steward("rotate-key", "--recovery-key=a.key")
    result = network.run_command("party", "join", "--dir=r2", "steward/network.vfq", check=False)
    return result.returncode == 0, f"the new r2 cannot join: {result.stderr}"


@declare_issue(r"is not ready", on_request="slow")
def known_issue_node_returns_from_a_higher_abandoned_epoch(network, is_control):
    """The log of r0 has epoch 2, and its peers are in epoch 1. The control deletes that log."""
    network.create(3, coordinator_count=2)
    network.ingest_claims(100)
    network.run_steward("set-retraction-quota", 0, 500)
    shutil.copytree(network.directory / "steward", network.directory / "backup")
    for _ in range(2):
        network.run_steward("recover")
        network.wait_until_ready(*NODES)
    network.simulate_power_loss(*NODES, *COORDINATORS, "o0")
    for path in ("steward", "r1", "r2", "c0/secret.log-copy", "c1/secret.log-copy"):
        shutil.rmtree(network.directory / path)
    (network.directory / "backup").rename(network.directory / "steward")
    rosters = [network.initialize_party("registry", name) for name in NODES[1:]]
    network.run_steward("rotate", "--offline", *rosters)
    for name in (*NODES[1:], *COORDINATORS):
        network.join_network(name)
    network.start_servers(*NODES[1:], *COORDINATORS)
    network.run_steward("recover", "--accept-loss")
    network.join_network("r0")
    if is_control:
        shutil.rmtree(network.directory / "r0/data")
    network.start_servers("r0")
    result = network.run_as("r0", "ready", "--timeout=20", check=False)
    network.wait_until_ready(*NODES[1:])
    return result.returncode == 0, result.stderr


@declare_issue(r"finalize has exit code 5.*not Certified", on_request="slow")
def known_issue_pending_answer_is_certified_after_a_recovery_that_loses_later_entries(
    network, is_control
):
    """Certifiers whose log the new epoch does not continue drop all earlier replies."""
    network.create(certifier_count=3, owner_count=2, period_seconds=10)
    network.ingest_claims(100)

    def has_stopped_within_period():
        period = time.time() // 10
        network.require_answer(COUNT_SQL, "--save-pending=answer.vfq")
        network.stop_processes("o1")
        if not (is_in_time := time.time() // 10 == period):
            network.start_servers("o1")
        return is_in_time

    assert poll_until(has_stopped_within_period, 120)
    servers, paths = ("r0", "c0"), ("r0/data", "c0/secret.log-copy")
    network.stop_processes(*servers)
    for path in paths:
        shutil.copytree(network.directory / path, network.directory / "backup" / path)
    network.start_servers(*servers)
    network.wait_until_ready(*servers)
    directories = [network.directory / f"k{index}/data/periods" for index in range(3)]
    assert poll_until(lambda: all(any(path.iterdir()) for path in directories), 120)
    network.stop_processes(*servers)
    for path in () if is_control else paths:
        shutil.rmtree(network.directory / path)
        (network.directory / "backup" / path).rename(network.directory / path)
    network.start_servers(*servers)
    assert poll_until(
        lambda: network.run_steward("recover", "--accept-loss", check=False).returncode == 0, 60
    )
    network.join_network("alice")
    network.start_servers("o1")
    result = network.run_as("alice", "finalize", "--timeout=60", "answer.vfq", check=False)
    return result.returncode == 0, f"finalize has exit code {result.returncode}: {result.stderr}"
