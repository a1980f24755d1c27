"""Open bugs of recovery, and of changes to the registry's keys and nodes."""

import os
import shutil
import time

from . import declare_issue
from .network import (
    COUNT_SQL,
    describe_result,
    generate_claims,
    poll_until,
)

NODES, COORDINATORS = ("r0", "r1", "r2"), ("c0", "c1")


def create_network(network, node_count=3, **options):
    network.create(node_count, coordinator_count=2, **options)
    network.ingest_claims(100)


def add_node(network, name, *steward_arguments):
    network.run_steward(*steward_arguments, network.initialize_party("registry", name))
    network.join_network(name)
    network.start_servers(name)
    network.wait_until_ready(name)
    network.run_steward("promote", name)


def check_resumption(network, timeout_seconds, node):
    rows = network.count_rows(timeout_seconds)
    return rows == [[100]], f"rows {rows}; /readyz of {node}: {network.get_readiness(node)}"


@declare_issue(r"revoked analyst gets \[\[100\]\]", on_request="needs a quiet machine")
def known_issue_servers_restored_from_disk_images_sign_no_fork(network, is_control):
    """A restored file is recognized by its inode and creation time, which an image keeps."""
    create_network(network, analysts=("alice", "bob"))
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


@declare_issue(r"exit code 4: .*steward")
def known_issue_saved_answer_verifies_after_nodes_are_reinstated(network, is_control):
    """Network::build_trust derives min_known_signatures from the nodes that are revoked now."""
    create_network(network, node_count=5)
    for name in ("r3", "r4"):
        network.run_steward("revoke", name)
        network.stop_processes(name)
        shutil.rmtree(network.directory / name)
    network.require_answer(COUNT_SQL, "--save=finding.vfq")
    for name in ("r5", "r6") if is_control else ("r3", "r4"):
        add_node(network, name, *(["enroll"] if is_control else ["rotate", "--reinstate"]))
    arguments = ["verify", "--trust=steward/trust.toml", "finding.vfq"]
    network.run_command(*arguments)
    network.run_steward("rotate-key")
    result = network.run_command(*arguments, check=False)
    return result.returncode == 0, describe_result(result)


@declare_issue(r"rows None", on_request="slow")
def known_issue_nodes_reconnect_after_many_steward_rotations(network, is_control):
    """A key set holds every rotation, and is a node's first frame, which may have 64 KiB."""
    create_network(network)
    paths = [f"recovery-{index}.key" for index in range(15)]
    keys = [
        network.run_command("steward", "create-recovery-key", path).stdout.strip() for path in paths
    ]
    network.run_steward("rotate-key", f"--set-recovery-keys={','.join(keys)}", "--threshold=15")
    flags = [f"--recovery-key={path}" for path in paths]
    for _ in range(40 if is_control else 45):
        # A refusal is correct too.
        if network.run_steward("rotate-key", *flags, check=False).returncode != 0:
            break
    for name in NODES:
        network.stop_processes(name)
        network.start_servers(name)
        network.run_as(name, "ready", "--timeout=15", check=False)
    if not network.count_rows(10):
        network.run_steward("recover", check=False)
    return check_resumption(network, 20, "r0")


@declare_issue(r"rows None.*coordinator", on_request="slow")
def known_issue_rotation_of_one_of_two_voters_does_not_stop_the_registry(network, is_control):
    """No checkpoint is signed after the rotation, so the coordinators refuse the node's new key."""
    create_network(network)
    if not is_control:
        network.run_steward("revoke", "r2")
        network.stop_processes("r2")
    # A refusal is correct too.
    network.run_steward("rotate", network.create_next_key("r1"), check=False)
    network.join_network("r1")
    network.stop_processes("r1")
    network.start_servers("r1")
    return check_resumption(network, 45, "r1")


@declare_issue(r"rows None.*coordinator", on_request="slow")
def known_issue_registry_resumes_with_a_coordinator_that_missed_new_nodes(network, is_control):
    """The added nodes wait for the copy of c1, which reports only to the nodes that it knows."""
    create_network(network)
    if not is_control:
        network.stop_processes("c1")
    for added, removed in (("r3", "r0"), ("r4", "r1")):
        add_node(network, added, "enroll")
        network.run_steward("revoke", removed)
        network.stop_processes(removed)
    network.require_answer(COUNT_SQL)
    servers = ("r2", "r3", "r4", *COORDINATORS)
    network.simulate_power_loss(*(name for name in servers if name in network.processes))
    network.start_servers(*servers)
    return check_resumption(network, 30, "r3")


@declare_issue(r"rows None.*coordinator", on_request="needs a quiet machine")
def known_issue_registry_resumes_just_after_a_coordinator_rotation(network, is_control):
    """A node waits for the coordinators of its applied state, which lacks the last entry."""
    create_network(network)
    # An owner's sync would add the next entry at once.
    network.stop_processes("o0")
    network.run_steward("rotate", network.create_next_key("c0"))
    time.sleep(3 if is_control else 0)
    network.simulate_power_loss(*NODES, *COORDINATORS)
    for name in (*NODES, *COORDINATORS, "o0"):
        network.join_network(name)
        network.start_servers(name)
    return check_resumption(network, 30, "r0")


@declare_issue(r"exit code 5", on_request="slow")
def known_issue_certifiers_follow_a_replaced_registry(network, is_control):
    """A certifier gets new node keys only from a node whose key it already has."""
    create_network(network, certifier_count=3, period_seconds=5)
    lost_nodes = NODES[1:] if is_control else NODES
    network.simulate_power_loss(*lost_nodes)
    for name in lost_nodes:
        shutil.rmtree(network.directory / name)
    rosters = [network.initialize_party("registry", name) for name in lost_nodes]
    network.run_steward("rotate", "--offline", *rosters)
    for name in lost_nodes:
        network.join_network(name)
        network.start_servers(name)
    network.run_steward("recover")
    for name in [*network.ports, "alice"]:
        network.join_network(name)
    network.require_answer(COUNT_SQL, "--save-pending=answer.vfq")
    result = network.run_as("alice", "finalize", "--timeout=60", "answer.vfq", check=False)
    return result.returncode == 0, describe_result(result)


@declare_issue(r"rows \[None, None\]", on_request="slow")
def known_issue_owner_follows_an_epoch_from_the_copy_of_the_steward(network, is_control):
    """That copy has no tiles, so no node proves consistency from the size that a party knows."""
    create_network(network, analysts=("alice", "bob"))
    network.require_answer(COUNT_SQL, analyst="bob")
    roster = "role,name,public_key\n"
    for index in range(300):
        key = network.run_command("steward", "create-recovery-key", f"keys/{index}.key").stdout
        roster += f"analyst,analyst-{index},{key.strip()}\n"
    stopped_coordinators = () if is_control else COORDINATORS
    network.stop_processes(*stopped_coordinators)
    network.run_steward("enroll", network.write_file("roster.csv", roster))
    if is_control:
        network.require_answer(COUNT_SQL)
    network.simulate_power_loss(*NODES)
    for name in NODES:
        shutil.rmtree(network.directory / name / "data")
    network.start_servers(*NODES, *stopped_coordinators)
    network.run_steward("recover")
    network.wait_until_ready(*NODES, *COORDINATORS)

    network.join_network("alice")
    # An owner answers for 10 s after its last fresh checkpoint.
    time.sleep(15)
    claims = generate_claims(100, seed=1)
    poll_until(lambda: network.ingest_rows("o0", claims, check=False).returncode == 0, 30)
    rows = [network.count_rows(75), network.count_rows(0, analyst="bob")]
    return rows == [[[200]]] * 2, f"rows {rows} for the analyst who has joined, and for the other"


@declare_issue(r"rows None.*commit its nonce", on_request="slow")
def known_issue_registry_resumes_with_a_node_that_has_an_abandoned_key_set(network, is_control):
    """r0 and its peers refuse each other's key sets, and recovery needs equal sequences."""
    create_network(network)
    network.run_steward("set-retraction-quota", 0, 500)
    network.stop_processes("c0")
    backup_directory = network.directory / "backup"
    shutil.copytree(network.directory / "steward", backup_directory / "steward")
    for name in ("r1", "r2"):
        network.stop_processes(name)
        shutil.copytree(
            network.directory / name,
            backup_directory / name,
            ignore=shutil.ignore_patterns("*.used"),
        )
        network.start_servers(name)
        network.wait_until_ready(name)
    if is_control:
        network.run_steward("set-retraction-quota", 0, 501)
    else:
        add_node(network, "r3", "enroll")
        network.run_steward("revoke", "r3")
    # r0 and c1 must store the last change, which the restore abandons.
    time.sleep(2)

    network.simulate_power_loss(*network.processes)
    for name in ("r1", "r2", "steward"):
        shutil.rmtree(network.directory / name)
        shutil.copytree(backup_directory / name, network.directory / name)
    network.start_servers("r1", "r2", "c0")
    network.run_steward("recover", "--accept-loss")
    network.start_servers("o0")
    network.require_answer(COUNT_SQL)
    network.start_servers("r0", "c1")
    # With the abandoned key set, r0 never becomes ready.
    network.run_as("r0", "ready", "--timeout=10", check=False)
    network.require_answer(COUNT_SQL)

    network.simulate_power_loss(*NODES, *COORDINATORS)
    network.start_servers(*NODES, *COORDINATORS)
    is_resumed, description = check_resumption(network, 30, "r1")
    if not is_resumed:
        # The remedy that README.md names.
        network.run_steward("recover")
        assert network.require_answer(COUNT_SQL)["rows"] == [[100]]
    return is_resumed, description
