import json

import pytest
from harness import BY_SEX, Cluster, start_proxy


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("net"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.run_command("down")


@pytest.fixture(scope="session")
def proxy(cluster):
    with start_proxy(cluster.config) as proxy:
        yield proxy


@pytest.fixture(scope="session")
def rows_by_sex(cluster):
    """The rows that the command line returns for `BY_SEX`."""
    report = json.loads(cluster.run_query("--format=json", BY_SEX).stdout)
    return [tuple(row) for row in report["rows"]]
