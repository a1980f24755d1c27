"""Open bugs of recovery."""

import os
import shutil

from . import declare_issue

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
