"""Parties that keep running follow every kind of change to the registry, as separate processes."""

import os
import pty
import shutil
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg
import pytest
from harness import TIMEOUT_SECONDS
from known_issues.network import (
    COUNT_SQL,
    HTTP_PORT_OFFSET,
    METRICS_PORT_OFFSET,
    Network,
    generate_claims,
    poll_until,
)

NODES, COORDINATORS = ("r0", "r1", "r2"), ("c0", "c1")
CONCURRENT_SCENARIO_COUNT = 4


def create_network(network, node_count=3, **options):
    network.create(node_count, coordinator_count=2, **options)
    network.ingest_claims(100)


def run_until_available(network, *arguments):
    """Repeats a command of the steward while it exits with 5."""
    assert poll_until(
        lambda: network.run_steward(*arguments, check=False).returncode == 0, TIMEOUT_SECONDS
    ), arguments


def add_node(network, name, *steward_arguments):
    run_until_available(network, *steward_arguments, network.initialize_party("registry", name))
    network.join_network(name)
    network.start_servers(name)
    network.wait_until_ready(name)
    run_until_available(network, "promote", name)


def remove_node(network, name):
    run_until_available(network, "revoke", name)
    network.stop_processes(name)
    shutil.rmtree(network.directory / name)


def list_running_nodes(network):
    return [name for name in network.list_parties("registry") if name in network.processes]


def restart_after_power_loss(network, stopped_names=()):
    names = [*list_running_nodes(network), *COORDINATORS]
    network.simulate_power_loss(*(name for name in names if name not in stopped_names))
    network.start_servers(*{*names, *stopped_names})


def enroll_analysts(network, count):
    """Adds over one tile of entries."""
    roster = "role,name,public_key\n"
    for index in range(count):
        key = network.run_command("steward", "create-recovery-key", f"keys/{index}.key").stdout
        roster += f"analyst,analyst-{index},{key.strip()}\n"
    run_until_available(network, "enroll", network.write_file("roster.csv", roster))


def link_cold_file(network, name, file_name):
    """Does what `vfq registry archive` does with a file of 1 GiB."""
    path, cold_path = network.directory / name / "data" / file_name, network.directory / file_name
    if not cold_path.exists():
        shutil.copy(path, cold_path)
    link_path = path.with_suffix(".link")
    link_path.symlink_to(cold_path)
    link_path.replace(path)


def count_through_proxy(proxy):
    with suppress(psycopg.Error), psycopg.connect(proxy, autocommit=True) as connection:
        return connection.execute(COUNT_SQL).fetchone()


def rotate_steward_key(network):
    run_until_available(network, "rotate-key")


def rotate_coordinator_before_a_power_loss(network):
    # An owner's sync would add the entry with which the nodes store the commit of the rotation.
    network.stop_processes("o0")
    run_until_available(network, "rotate", network.create_next_key("c0"))
    network.simulate_power_loss(*NODES, *COORDINATORS)
    network.join_network("c0")
    network.start_servers(*NODES, *COORDINATORS, "o0")


def recover_from_the_copy_of_the_steward(network):
    network.stop_processes(*COORDINATORS)
    enroll_analysts(network, 300)
    network.simulate_power_loss(*NODES)
    for name in NODES:
        shutil.rmtree(network.directory / name / "data")
        network.join_network(name)
    network.start_servers(*NODES, *COORDINATORS)
    run_until_available(network, "recover")
    network.wait_until_ready(*NODES)
    url = f"http://127.0.0.1:{network.ports['r0'] + HTTP_PORT_OFFSET}"
    network.run_command("monitor", "--trust=steward/trust.toml", url)


def replace_every_node_key(network):
    network.simulate_power_loss(*NODES)
    for name in NODES:
        shutil.rmtree(network.directory / name)
    rosters = [network.initialize_party("registry", name) for name in NODES]
    network.run_steward("rotate", "--offline", *rosters)
    for name in NODES:
        network.join_network(name)
    network.start_servers(*NODES)
    run_until_available(network, "recover")


def replace_nodes_while_servers_are_down(network):
    network.stop_processes("c1", "k0")
    for added, removed in (("r3", "r0"), ("r4", "r1")):
        add_node(network, added, "enroll")
        remove_node(network, removed)
    restart_after_power_loss(network, stopped_names=("c1", "k0"))


def scenario_every_role_follows_every_change(network):
    """Only the parties whose own keys change join again."""
    create_network(network, certifier_count=3, period_seconds=3)
    row_count, proxy = 100, network.start_proxy()
    changes = [
        rotate_coordinator_before_a_power_loss,
        rotate_steward_key,
        recover_from_the_copy_of_the_steward,
        replace_every_node_key,
        replace_nodes_while_servers_are_down,
    ]
    for seed, change in enumerate(changes, 1):
        network.require_answer(COUNT_SQL)
        change(network)
        print(change.__name__)
        network.wait_until_ready(*(name for name in network.processes if name != "proxy"))
        claims, row_count = generate_claims(10, seed), row_count + 10
        assert poll_until(
            lambda claims=claims: network.ingest_rows("o0", claims, check=False).returncode == 0,
            TIMEOUT_SECONDS,
        )
        path = f"answer-{seed}.vfq"
        assert network.require_answer(COUNT_SQL, f"--save-pending={path}")["rows"] == [[row_count]]
        network.run_as("alice", "finalize", f"--timeout={TIMEOUT_SECONDS}", path)
        assert poll_until(lambda: count_through_proxy(proxy), TIMEOUT_SECONDS) == (row_count,)


def scenario_owner_follows_an_epoch_that_has_lost_its_tile(network):
    """The steward's copy lacks blocks that the nodes have in cold storage."""
    create_network(network)
    network.require_answer(COUNT_SQL)
    network.stop_processes(*COORDINATORS)
    enroll_analysts(network, 300)
    for name in NODES:
        network.stop_processes(name)
        link_cold_file(network, name, "tiles-0-000000.blocks")
        link_cold_file(network, name, "entries-000000.blocks")
    network.start_servers(*NODES)
    run_until_available(network, "set-retraction-quota", 0, 500)
    network.simulate_power_loss(*NODES)
    for name in NODES:
        shutil.rmtree(network.directory / name / "data")
    network.start_servers(*NODES, *COORDINATORS)
    run_until_available(network, "recover")
    network.wait_until_ready(*NODES, *COORDINATORS)
    assert poll_until(lambda: "new epoch" in network.read_log("o0"), TIMEOUT_SECONDS)
    assert poll_until(
        lambda: "vfq party join" in network.run_query(COUNT_SQL).stderr, TIMEOUT_SECONDS
    )
    network.join_network("alice")
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]


def scenario_ingest_with_its_own_owner_ends_at_a_new_epoch(network):
    create_network(network)

    def build_deletion(index):
        path = network.write_file(f"delete-{index}.csv", f"claim_id\nC0-{index}\n")
        flags = ["--mode=delete", "--id-column=claim_id", f"--as-of=2026-01-{index + 1:02}"]
        return ["owner", "ingest", *flags, path, f"--config={network.get_config('o0')}"]

    for index in range(8):
        network.run_command(*build_deletion(index))
    network.stop_processes("o0")
    process = network.start_process("ingest", *build_deletion(8))
    assert poll_until(lambda: "one retracting root" in network.read_log("ingest"), TIMEOUT_SECONDS)
    run_until_available(network, "recover")
    network.start_servers("o0")
    assert process.wait(TIMEOUT_SECONDS) == 5
    assert "repeating this command" in network.read_log("ingest")
    # The ninth deletion waits for the next period.
    assert network.require_answer(COUNT_SQL)["rows"] == [[92]]


def scenario_listing_with_a_learner_is_a_valid_roster(network):
    create_network(network)
    run_until_available(network, "enroll", network.initialize_party("registry", "r3"))
    listing = network.run_steward("list", "--format=csv").stdout
    assert "learner" in listing
    roster = network.write_file("all.csv", listing)
    assert "0 changes" in network.run_steward("enroll", "--dry-run", roster).stdout


def scenario_parties_leave_an_abandoned_key_set(network):
    """r0 and alice have key sets with higher sequences than that of the next epoch."""
    create_network(network)
    run_until_available(network, "set-retraction-quota", 0, 500)
    network.stop_processes("c0")
    backup_directory = network.directory / "backup"
    shutil.copytree(network.directory / "steward", backup_directory / "steward")
    for name in ("r1", "r2"):
        network.stop_processes(name)
        ignore = shutil.ignore_patterns("*.used")
        shutil.copytree(network.directory / name, backup_directory / name, ignore=ignore)
        network.start_servers(name)
        network.wait_until_ready(name)
    add_node(network, "r3", "enroll")
    remove_node(network, "r3")
    network.require_answer(COUNT_SQL)
    for name in ("alice", "r0"):
        network.join_network(name)

    network.simulate_power_loss(*network.processes)
    for name in ("r1", "r2", "steward"):
        shutil.rmtree(network.directory / name)
        shutil.copytree(backup_directory / name, network.directory / name)
    network.start_servers("r1", "r2", "c0")
    run_until_available(network, "recover", "--accept-loss")
    network.start_servers("o0", "r0", "c1")
    network.wait_until_ready(*NODES, *COORDINATORS)
    assert network.run_query(COUNT_SQL).returncode == 4
    network.join_network("alice")
    restart_after_power_loss(network)
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]


def scenario_saved_answer_of_a_single_voter_verifies_after_nodes_are_reinstated(network):
    create_network(network)
    for name in ("r1", "r2"):
        remove_node(network, name)
    network.require_answer(COUNT_SQL, "--save=finding.vfq")
    for name in ("r1", "r2"):
        add_node(network, name, "rotate", "--reinstate")
    rotate_steward_key(network)
    network.join_network("alice")
    for name in ("steward", "alice"):
        network.run_command("verify", f"--trust={name}/trust.toml", "finding.vfq")


def scenario_one_of_two_voters_is_rotated_only_offline(network):
    create_network(network, node_count=2)
    roster = network.create_next_key("r1")
    result = network.run_steward("rotate", roster, check=False)
    assert result.returncode == 5 and "only 1 of the nodes" in result.stderr
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]
    network.run_steward("rotate", "--offline", roster)
    network.join_network("r1")
    network.restart_server("r1")
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]


def scenario_nodes_reconnect_after_many_steward_rotations(network):
    create_network(network)
    paths = [f"recovery-{index}.key" for index in range(15)]
    keys = [network.run_command("steward", "create-recovery-key", path).stdout for path in paths]
    key_list = ",".join(map(str.strip, keys))
    network.run_steward("rotate-key", f"--set-recovery-keys={key_list}", "--threshold=15")
    arguments = ["rotate-key", *(f"--recovery-key={path}" for path in paths)]
    for _ in range(45):
        run_until_available(network, *arguments)
    for name in NODES:
        network.restart_server(name)
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]

    network.run_steward(*arguments, "--offline")
    for name in (*NODES, *COORDINATORS):
        network.join_network(name)
    restart_after_power_loss(network)
    run_until_available(network, "recover")
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]


def scenario_wiped_node_is_neither_ready_nor_counted_without_the_history(network):
    create_network(network)
    enroll_analysts(network, 300)
    network.stop_processes(*COORDINATORS)
    file_names = ("entries-000000.blocks", "tiles-0-000000.blocks")
    for name in ("r1", "r2"):
        for file_name in file_names:
            link_cold_file(network, name, file_name)
        network.restart_server(name)
    # Like a mount that hangs, this blocks each thread that reads a cold tile.
    os.mkfifo(network.directory / "pipe")
    (network.directory / "pipe").replace(network.directory / file_names[1])
    network.stop_processes("r0")
    shutil.rmtree(network.directory / "r0/data")
    network.start_servers("r0")
    assert poll_until(lambda: "yet to fetch" in network.get_readiness("r0"), TIMEOUT_SECONDS)
    for arguments in (("revoke", "r2"), ("rotate", network.create_next_key("r2"))):
        result = network.run_steward(*arguments, check=False)
        assert result.returncode == 5 and "only 1 of the nodes" in result.stderr
    assert "yet to fetch" in network.get_readiness("r0")
    network.stop_processes("r0")
    for file_name in file_names:
        link_cold_file(network, "r0", file_name)
    network.start_servers("r0")
    network.wait_until_ready("r0")
    run_until_available(network, "revoke", "r2")


def scenario_recovery_keeps_a_pin_and_its_drop_without_the_coordinators(network):
    create_network(network, owner_count=2)
    network.create_pin()
    network.run_as("o1", "owner", "drop-pin", "study")
    network.simulate_power_loss(*NODES, *COORDINATORS)
    for name in NODES:
        shutil.rmtree(network.directory / name / "data")
    for name in COORDINATORS:
        shutil.rmtree(network.directory / name / "secret.log-copy")
    network.start_servers(*NODES, *COORDINATORS)
    run_until_available(network, "recover", "--accept-loss")

    def list_exclusions():
        answer = network.require_answer(COUNT_SQL, "--pin=study", "--min-coverage=0.4")
        return [owner["reason"] for owner in answer["excluded"]]

    assert poll_until(list_exclusions, 30) == ["data_lost"]


def scenario_recovery_keys_of_a_new_network_replace_a_stolen_key(network):
    keys = [network.run_command("steward", "create-recovery-key", name).stdout for name in "ab"]
    flags = [f"--recovery-keys={','.join(map(str.strip, keys))}", "--threshold=2"]
    create_network(network, steward_flags=flags)
    network.require_answer(COUNT_SQL, "--save=finding.vfq")
    shutil.copytree(network.directory / "steward", network.directory / "thief")
    thief = ["steward", "rotate-key", "--config=thief/steward.toml"]
    key = network.run_command("steward", "create-recovery-key", "c").stdout.strip()
    result = network.run_command(*thief, f"--set-recovery-keys={key}", "--threshold=1", check=False)
    assert result.returncode == 2
    network.run_command(*thief)
    run_until_available(network, "rotate-key", "--recovery-key=a", "--recovery-key=b")
    assert network.run_command(*thief, check=False).returncode == 5
    assert network.require_answer(COUNT_SQL)["rows"] == [[100]]
    network.run_command("verify", "--trust=steward/trust.toml", "finding.vfq")


def scenario_script_in_a_terminal_creates_a_network_without_recovery_keys(network):
    parties = (("registry", "r0"), ("coordinator", "c0"))
    rosters = [network.initialize_party(role, name) for role, name in parties]
    descriptors = pty.openpty()
    for descriptor in descriptors:
        network.callback(os.close, descriptor)
    command = [network.binary, "steward", "create", "--dir=steward", "--origin=test", *rosters]
    options = {"cwd": network.directory, "stdin": descriptors[1], "stdout": descriptors[1]}
    result = subprocess.run(command, check=True, stderr=subprocess.PIPE, text=True, **options)
    assert "--set-recovery-keys" in result.stderr


def scenario_steps_of_wall_clocks_delay_no_round(network):
    library, source = network.directory / "wall_clock.so", Path(__file__).with_name("wall_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    clock_files = {name: network.directory / f"{name}.clock" for name in ("r0", "c0", "o0")}
    for name, path in clock_files.items():
        path.write_bytes(bytes(24))
        network.environments[name] = {"LD_PRELOAD": str(library), "WALL_CLOCK_FILE": str(path)}
    network.create()
    network.ingest_claims(100)

    def count_retries():
        lines = network.fetch_page("c0", METRICS_PORT_OFFSET, "/metrics").splitlines()
        prefix = 'vfq_coordinator_requests_total{kind="retry_owners"'
        return sum(int(line.split()[-1]) for line in lines if line.startswith(prefix))

    def is_answered_without_retry():
        retry_count = count_retries()
        return network.require_answer(COUNT_SQL)["rows"] and count_retries() == retry_count

    for name, path in clock_files.items():
        for offset_hours in (1, -1):
            with path.open("r+b") as file:
                file.write(struct.pack("q", offset_hours * 3600 * 10**9))
            assert poll_until(is_answered_without_retry, 60), (name, offset_hours)


SCENARIOS = [
    pytest.param(scenario, id=name.removeprefix("scenario_"))
    for name, scenario in list(globals().items())
    if name.startswith("scenario_")
]


def run_scenario(scenario):
    with TemporaryDirectory(prefix="vfq-") as directory, Network(Path(directory)) as network:
        scenario(network)


@pytest.fixture(scope="module")
def futures(request):
    """Runs the selected scenarios concurrently, and returns their finished futures."""
    items = [item for item in request.session.items if item.module is request.module]
    scenarios = [item.callspec.params["scenario"] for item in items]
    with ThreadPoolExecutor(CONCURRENT_SCENARIO_COUNT) as executor:
        return {scenario: executor.submit(run_scenario, scenario) for scenario in scenarios}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario(scenario, futures):
    futures[scenario].result()
