"""Open bugs of the command line, the Python package and the proxy."""
