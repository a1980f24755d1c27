"""Each scenario of `known_issues` asserts the right behavior, and must fail with its symptom.

VFQ_TEST_ON_REQUEST=1 adds the scenarios that are slow or need a quiet machine, one at a time. They
need a release build in VFQ_TEST_BINARY. VFQ_TEST_CONTROL=1 omits each trigger, and all must pass.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from known_issues import load, proxy, registry
from known_issues.network import Network

IS_REQUESTED = os.environ.get("VFQ_TEST_ON_REQUEST") == "1"
IS_CONTROL = os.environ.get("VFQ_TEST_CONTROL") == "1"
CONCURRENT_SCENARIO_COUNT = 4


class KnownIssueError(Exception):
    """The scenario has shown its declared symptom. Any other exception fails the test."""


def list_scenarios():
    return [
        pytest.param(
            scenario,
            id=name.removeprefix("known_issue_"),
            marks=pytest.mark.skipif(
                bool(scenario.on_request) and not IS_REQUESTED, reason=str(scenario.on_request)
            ),
        )
        for module in (load, proxy, registry)
        for name, scenario in vars(module).items()
        if name.startswith("known_issue_")
    ]


def run_scenario(scenario):
    with TemporaryDirectory(prefix="vfq-") as directory, Network(Path(directory)) as network:
        return scenario(network, IS_CONTROL)


@pytest.fixture(scope="module")
def futures(request):
    """Runs the selected default scenarios concurrently, and returns their finished futures."""
    items = [item for item in request.session.items if item.module is request.module]
    scenarios = [item.callspec.params["scenario"] for item in items]
    with ThreadPoolExecutor(CONCURRENT_SCENARIO_COUNT) as executor:
        return {
            scenario: executor.submit(run_scenario, scenario)
            for scenario in scenarios
            if not scenario.on_request
        }


@pytest.mark.xfail(not IS_CONTROL, reason="known issue", raises=KnownIssueError, strict=True)
@pytest.mark.parametrize("scenario", list_scenarios())
def test_scenario_behaves_correctly(scenario, futures):
    is_correct, actual = (
        run_scenario(scenario) if scenario.on_request else futures[scenario].result()
    )
    print(actual)
    if not is_correct:
        assert re.search(scenario.symptom, actual, re.DOTALL), f"another symptom: {actual}"
        raise KnownIssueError(actual)
