"""Sessions, and the verification of saved answers."""

from collections.abc import Iterable
from pathlib import Path
from typing import Self, Unpack

from . import _native
from ._answer import Answer
from ._parameters import Parameters, normalize_parameters
from ._source import ProgressCallback, Source, wrap_callback
from ._types import Attribute, FilePath, Owner, Pin, QueryOptions
from .errors import translate_failures


class Session:
    """A verified copy of the registry state, and connections to the coordinators.

    It syncs in the background until it is closed. Threads can share it.
    """

    def __init__(self, config_file: FilePath, **options: Unpack[QueryOptions]) -> None:
        with translate_failures():
            self._session = _native.Session(config_file, options)
        self._config_file = Path(config_file).absolute()
        self._default_options = options

    def query(
        self,
        sql: str,
        parameters: Parameters = (),
        *,
        on_progress: ProgressCallback = None,
        **options: Unpack[QueryOptions],
    ) -> Answer:
        """Sends a statement to every owner and verifies the answer.

        Args:
            sql: One `SELECT` over the table `records`.
            parameters: A list of values for `$1`, `$2` and so on, or a dict for `$name`.
            on_progress: Called on this thread while the query waits for row proofs.
            options: See `QueryOptions`.

        Raises:
            CoverageError: The answer would cover less than `min_coverage`.
            SqlError: The statement is invalid.
            UnavailableError: There was no answer within `timeout`.
        """
        return self.query_group([sql], parameters, on_progress=on_progress, **options)[0]

    def query_group(
        self,
        statements: Iterable[str],
        parameters: Parameters = (),
        *,
        on_progress: ProgressCallback = None,
        **options: Unpack[QueryOptions],
    ) -> list[Answer]:
        """Like `query`, for statements that share `parameters` and one checkpoint.

        An owner that is excluded from one statement is excluded from all, so a numerator matches
        its denominator.
        """
        if isinstance(statements, str):
            raise TypeError("statements must be a list of strings, not one string")
        options = self._default_options | options
        values = normalize_parameters(parameters)
        report_progress = wrap_callback(on_progress)
        with translate_failures():
            proofs = self._session.run_query(list(statements), values, options, report_progress)
        return _list_answers(proofs, Source(self._session, self._config_file, options))

    def finalize(
        self,
        answer_file: FilePath,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback = None,
    ) -> list[Answer]:
        """Like `Answer.finalize`, for a file of `save_pending`. It is replaced only on success."""
        options, report_progress = self._default_options, wrap_callback(on_progress)
        with translate_failures():
            proofs = self._session.finalize_file(answer_file, options, timeout, report_progress)
        return _list_answers(proofs, None)

    def list_attributes(self) -> list[Attribute]:
        """Returns the columns that can be queried."""
        with translate_failures():
            return [Attribute(*fields) for fields in self._session.list_attributes()]

    def list_owners(self) -> list[Owner]:
        """Returns every enrolled owner."""
        with translate_failures():
            return [Owner(*fields) for fields in self._session.list_owners()]

    def list_pins(self) -> list[Pin]:
        """Returns the pins that queries can name."""
        with translate_failures():
            return [Pin(*fields) for fields in self._session.list_pins()]

    def sync(self) -> None:
        """Makes later queries see every write that was confirmed before this call."""
        with translate_failures():
            self._session.sync_state()

    def close(self) -> None:
        """Disconnects once running queries have ended. Answers stay usable."""
        self._session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def connect(config_file: FilePath, **options: Unpack[QueryOptions]) -> Session:
    """Opens a session with an analyst's configuration. `options` are its queries' defaults."""
    return Session(config_file, **options)


def verify(
    answer_file: FilePath,
    trust_file: FilePath,
    *,
    min_cell_count: int | None = None,
    session: Session | None = None,
) -> list[Answer]:
    """Verifies a saved answer, and returns the result of each of its statements.

    It needs no network. With `session`, it also fails if a fraud proof has since discredited an
    included owner.

    Raises:
        VerificationError: The file is damaged or forged, or an included owner is discredited.
    """
    native_session = session._session if session else None
    with translate_failures():
        proofs = _native.verify_answer(answer_file, trust_file, min_cell_count, native_session)
    return _list_answers(proofs, None)


def _list_answers(proofs: _native.Answer, source: Source | None) -> list[Answer]:
    reports = enumerate(proofs.build_reports())
    return [Answer(report, proofs, index, source) for index, report in reports]
