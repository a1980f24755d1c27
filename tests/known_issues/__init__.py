"""One scenario for each open bug in README.md that needs separate processes.

A scenario is a function `known_issue_NAME(network, is_control)`. It returns whether the product has
behaved correctly, and a description of what it did. With `is_control`, it omits the trigger.
"""


def declare_issue(symptom, on_request=None):
    """`symptom` is a regular expression that matches the description while the bug is open.

    `on_request` is the reason why the scenario does not run by default.
    """

    def set_attributes(scenario):
        scenario.symptom, scenario.on_request = symptom, on_request
        return scenario

    return set_attributes
