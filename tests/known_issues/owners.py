"""Open bugs of an owner's loads, recovery and threads."""
