"""The connection through which an answer gets further evidence."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

from . import _native
from ._types import Progress, QueryOptions

ProgressCallback: TypeAlias = Callable[[Progress], object] | None


@dataclass
class Source:
    """The session and the options of one query. Its statements share this."""

    session: _native.Session
    config_file: Path
    options: QueryOptions
    certified: _native.Answer | None = None

    def open_session(self) -> _native.Session:
        """Returns the query's session, or a new one if that is closed."""
        if self.session.is_open():
            return self.session
        return _native.Session(self.config_file, self.options)


def wrap_callback(on_progress: ProgressCallback) -> Callable[[str, float], None]:
    """Returns a function that passes each change of progress to `on_progress`."""
    last_progress = None

    def report_progress(message: str, fraction: float) -> None:
        nonlocal last_progress
        progress = Progress(message, fraction)
        if on_progress is not None and progress != last_progress:
            last_progress = progress
            on_progress(progress)

    return report_progress
