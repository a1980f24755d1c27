"""Creates a network, runs its clients and faults, and stores the history and the final log."""

import csv
import hashlib
import shutil

from .analysts import CLI_NAMES, PROXY_NAMES, Analysts, build_query, build_statement
from .faults import FaultInjector
from .network import (
    COMMAND_TIMEOUT_SECONDS,
    LIAR_ID,
    SIMULATED_OWNER_COUNT,
    Network,
    map_concurrently,
    wait_until,
)
from .owners import OwnerClient
from .steward import Steward

TILE_WIDTH = 256


def repeat_query(analysts, statements, **options):
    """Returns the first answered query."""

    def run_query():
        query = analysts.run_cli_query(build_query(CLI_NAMES[0], statements, **options))
        return query["exit_code"] == 0 and query

    return wait_until(run_query, interval_seconds=1)


def record_setup(network, analysts, owners, options):
    def load_first_rows(index):
        owner = owners[index]
        network.run_checked(
            "steward", "set-retraction-quota", owner.owner_id, 10**7, party="steward"
        )
        owner.load_first_rows(options.rows if index < 2 else 100, has_weight=index % 2 == 0)

    (network.directory / "answers").mkdir()
    shutil.copy(network.directory / "trust.toml", network.directory / "first-trust.toml")
    map_concurrently(load_first_rows, range(len(owners)))
    statements = [build_statement(conditions=[f"owner_id < {SIMULATED_OWNER_COUNT}"])]
    owner_ids = range(SIMULATED_OWNER_COUNT)
    query = repeat_query(analysts, statements, owner_ids=owner_ids, min_coverage=1.0, save=True)
    network.run_checked(
        "cluster", "export", "--dir=.", f"--answer={query['file']}", "--output=rows.csv"
    )
    with (network.directory / "rows.csv").open() as lines:
        setup = {"simulated_rows": list(csv.DictReader(lines)), "liar_id": LIAR_ID}
    setup |= {"network_id": network.network_id, "verifier_keys": network.verifier_keys}
    network.recorder.record_event("setup", **setup)


def poll_checkpoints(network):
    notes = set()

    def poll_node(node):
        if (note := network.fetch_resource(node, "/checkpoint")) and note not in notes:
            notes.add(note)
            network.recorder.record_event("checkpoint", name=node, note=note.decode())

    while not network.recorder.stop_event.wait(0.3):
        map_concurrently(poll_node, list(network.nodes))


def download_log(network):
    """Stores the log's entry bundles, and records the digest of those that each node serves."""

    def fetch_resource(node, path):
        content = wait_until(lambda: network.fetch_resource(node, path), 60)
        return content or b""

    size = max(int(fetch_resource(node, "/checkpoint").split(b"\n")[1]) for node in network.nodes)
    paths = []
    for index, first_leaf in enumerate(range(0, size, TILE_WIDTH)):
        path = f"x{index // 1000:03}/" * (index >= 1000) + f"{index % 1000:03}"
        paths.append(path + f".p/{size - first_leaf}" * (size - first_leaf < TILE_WIDTH))
    for node in network.nodes:
        content = b"".join(fetch_resource(node, f"/tile/entries/{path}") for path in paths)
        network.recorder.record_event("log", name=node, sha256=hashlib.sha256(content).hexdigest())
        (network.directory / "log.bin").write_bytes(content)


def record_final_state(network, analysts):
    """Gets one answer at each level and one at a pin, and then verifies all that is stored."""
    statements = [build_statement(["sex"], conditions=[f"owner_id <> {LIAR_ID}"])] * 2
    owner_ids = {*range(SIMULATED_OWNER_COUNT), *network.owner_ids.values()} - {LIAR_ID}
    options = {"owner_ids": sorted(owner_ids), "min_coverage": 1.0}
    repeat_query(analysts, statements, **options, save=True)
    repeat_query(analysts, statements, **options, pin=analysts.pins[-1])
    pending = repeat_query(analysts, statements, **options, save_pending=True)
    result = analysts.finalize_answer(pending, COMMAND_TIMEOUT_SECONDS - 30)
    results = {"the last finalize": result | {"answers": []}}
    files = sorted(f"answers/{path.name}" for path in network.directory.glob("answers/*.vfq"))
    map_concurrently(analysts.verify_file, files)
    for name in network.owner_ids:
        results[f"the audit of {name}"] = network.run_command("owner", "audit", party=name)
    arguments = [f"--answer={file}" for file in files] + [
        network.log_urls[node] for node in network.nodes
    ]
    results["the monitor"] = network.run_command("monitor", "--trust=first-trust.toml", *arguments)
    for name, result in results.items():
        network.recorder.record_event("final", **result, name=name)
    download_log(network)


def record_history(options):
    network = Network(options.binary, options.directory, is_routed=not options.loopback)
    recorder, analysts = network.recorder, Analysts(network, options)
    owners = [OwnerClient(network, name, options.seed) for name in network.owner_ids]
    steward = Steward(network, analysts)
    try:
        network.create_parties(options.seed, options.period, CLI_NAMES + PROXY_NAMES)
        record_setup(network, analysts, owners, options)
        steward.create_pin()
        analysts.start_clients()
        network.start_process("audit")
        recorder.start_thread(poll_checkpoints, network)
        tasks = [network.supervise_processes, steward.run_pin_changes, steward.run_revocations]
        for task in tasks + [owner.run_operations for owner in owners]:
            recorder.start_thread(task)
        injector = FaultInjector(network, owners, analysts, steward, options)
        injector.inject_faults(options.faults, options.seconds)
        recorder.join_threads()
        steward.create_pin()
        record_final_state(network, analysts)
    finally:
        network.close()
