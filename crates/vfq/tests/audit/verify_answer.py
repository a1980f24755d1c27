"""Prints the errors of the package and of the console for the file `answer`, as a JSON array.

The argument is the banner of `vfq proxy`.
"""

import http.client
import json
import re
import sys
from pathlib import Path

import vfq


def verify_with_package() -> str | None:
    with vfq.connect("analyst.toml") as session:
        try:
            vfq.verify("answer", "trust.toml", session=session)
        except vfq.VerificationError as error:
            return str(error)
    return None


def verify_with_console(banner: str) -> str | None:
    token = Path("analyst.token").read_text().strip()
    connection = http.client.HTTPConnection(re.findall(r"http://([\d.:]+)", banner)[0])
    headers = {"Authorization": f"Bearer {token}"}
    connection.request("POST", "/api/verify", Path("answer").read_bytes(), headers)
    error = json.load(connection.getresponse())["error"]
    return str(error["message"]) if error else None


print(json.dumps([verify_with_package(), verify_with_console(sys.argv[1])]))
