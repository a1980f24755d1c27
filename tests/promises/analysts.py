"""The analysts' queries, through the command line and through the proxy's long-lived session."""

import itertools
import json
import random
import re
import time

import psycopg
from psycopg.rows import dict_row

from .network import SIMULATED_OWNER_COUNT, STANDALONE_OWNER_COUNT, wait_until

OWNER_COUNT = SIMULATED_OWNER_COUNT + STANDALONE_OWNER_COUNT
CLI_NAMES, PROXY_NAMES = ["alice", "bob"], ["carol", "dave"]
COHORT = (
    "patient_id IN (SELECT patient_id FROM records WHERE patient_id IS NOT NULL "
    "GROUP BY patient_id HAVING COUNT(*) FILTER (WHERE diagnosis_code LIKE 'E1%') >= 2)"
)


def build_statement(keys=(), aggregates=(), conditions=("age > 1",), suffix=""):
    where = f" WHERE {' AND '.join(conditions)}" if conditions else ""
    sql = f"SELECT {', '.join([*keys, 'COUNT(*)', *aggregates])} FROM records{where}"
    sql += " GROUP BY ALL" * bool(keys) + suffix
    return {"sql": sql, "keys": list(keys), "where": where, "is_ordered": bool(suffix)}


def generate_statement(rng, attribute, owner_conditions):
    year, letter = "EXTRACT(year FROM service_date)", "LEFT(diagnosis_code, 1)"
    keys = rng.choice([[], [], ["sex"], ["payer", year], [letter], ["owner_id"]])
    age, amount = f"age > {rng.randrange(90)}", f"dispense_amount > {rng.randrange(150)}.37"
    code = f"diagnosis_code LIKE '{rng.choice('AEIJ')}%'"
    conditions = rng.choice([[], [age], [age, amount], [code], [f"({code} OR {amount})"]])
    aggregates = ["SUM(dispense_amount)", "AVG(age)", "COUNT(*) FILTER (WHERE sex = 'F')"]
    if attribute == "patient_id":
        keys, aggregates = rng.choice([[], ["sex"]]), ["COUNT(DISTINCT patient_id)"]
        conditions = rng.choice([conditions, [COHORT]])
    elif attribute:
        aggregates = [f"SUM({attribute})", f"COUNT({attribute})"]
    elif rng.random() < 0.1:
        return build_statement(
            ["diagnosis_code"], [], conditions + owner_conditions, " ORDER BY 2 DESC, 1 LIMIT 3"
        )
    elif rng.random() < 0.15:
        keys = rng.choice([[], ["sex"]])
        aggregates = ["MEDIAN(age)", "QUANTILE_DISC(dispense_amount, 0.9)", "MAX(days_supply)"]
    return build_statement(keys, [rng.choice(aggregates)], conditions + owner_conditions)


def build_query(client, statements, attribute=None, owner_ids=range(OWNER_COUNT), **options):
    options = {"min_coverage": 0.5, "holders_only": bool(attribute)} | options
    query = {"client": client, "statements": statements, "options": options}
    return query | {"attribute": attribute, "owner_ids": list(owner_ids)}


def generate_query(rng, client, pins):
    [attribute] = rng.choices([None, "patient_id", "weight"], [8, 1, 1])
    owner_ids, conditions, options = range(OWNER_COUNT), [], {}
    if not attribute and rng.random() < 0.1:
        owner_ids = sorted(rng.sample(owner_ids, 5))
        conditions = [f"owner_id IN {tuple(owner_ids)}"]
    [statement_count] = rng.choices([1, 3], [5, 1])
    statements = [generate_statement(rng, attribute, conditions) for _ in range(statement_count)]
    if rng.random() < 0.2:
        options["min_coverage"] = rng.choice([0.0, 0.9, 1.0])
    if rng.random() < 0.2:
        options["pin"] = rng.choice(pins)
    choices = [{}, {"cross_check": True}, {"max_unproved_share": 1.0}, {"save": True}]
    choices.append({"save_pending": True} if attribute != "patient_id" else {})
    [choice] = rng.choices(choices, [8, 1, 5, *[2 * (client in CLI_NAMES)] * 2])
    return build_query(client, statements, attribute, owner_ids, **options, **choice)


def parse_answers(result):
    answers = json.loads(result.pop("output") or "[]")
    return result | {"answers": answers if isinstance(answers, list) else [answers]}


class Analysts:
    def __init__(self, network, options):
        self.network, self.recorder, self.seed = network, network.recorder, options.seed
        self.finalize_timeout_seconds = options.max_wait
        self.interval_seconds, self.pins, self.file_numbers = (
            8 / options.query_rate,
            [],
            itertools.count(),
        )

    def run_cli_query(self, query):
        arguments = [statement["sql"] for statement in query["statements"]]
        for name, value in query["options"].items():
            if name.startswith("save"):
                value = query["file"] = f"answers/{next(self.file_numbers)}.vfq"
            if value is not False:
                arguments.append(f"--{name.replace('_', '-')}" + f"={value}" * (value is not True))
        result = self.network.run_command(
            "query", "--format=json", *arguments, party=query["client"]
        )
        return self.recorder.record_event("query", **query, **parse_answers(result))

    def finalize_answer(self, query, timeout_seconds=None):
        timeout_seconds = timeout_seconds or self.finalize_timeout_seconds
        arguments = ["finalize", "--format=json", f"--timeout={timeout_seconds}", query["file"]]
        result = parse_answers(self.network.run_command(*arguments, party=query["client"]))
        return self.recorder.record_event(
            "finalize", **(query | result), query_start=query["start"]
        )

    def verify_file(self, file):
        result = self.network.run_command(
            "verify", "--trust=first-trust.toml", "--format=json", file
        )
        self.recorder.record_event("verify", file=file, **parse_answers(result))

    def run_cli_client(self, name, thread_index):
        rng = random.Random(f"{self.seed} {name} {thread_index}")
        while not self.recorder.stop_event.wait(rng.expovariate(1 / self.interval_seconds)):
            query = self.run_cli_query(generate_query(rng, name, self.pins[-4:]))
            if "save_pending" in query["options"] and query["exit_code"] == 0:
                self.recorder.start_thread(self.finalize_answer, query)

    def start_proxy(self, name):
        """Returns the proxy's connection string."""
        self.network.start_process(name, "proxy", "--postgres-port=0", "--console-port=0")
        log = self.network.directory / "logs" / f"{name}.log"
        if port := wait_until(lambda: re.search(r"(?s):(\d+)/vfq.*Password", log.read_text()), 60):
            token = self.network.configs[name].with_suffix(".token").read_text().strip()
            return f"postgresql://analyst:{token}@127.0.0.1:{port[1]}/vfq"

    def run_proxy_query(self, connection, query):
        """Records the proxy's results in the structure of `vfq query --format json`."""
        connection.execute("RESET ALL")
        for name, value in query["options"].items():
            text = {"True": "on", "False": "off"}.get(str(value), value)
            connection.execute(f"SET vfq.{name} = '{text}'")
        result, tables, answers = {"start": time.time(), "exit_code": 0, "message": ""}, [], []
        try:
            cursor = connection.execute("; ".join(item["sql"] for item in query["statements"]))
            tables = [{"rows": table.fetchall()} for table in cursor.results()]
        except psycopg.Error as error:
            exit_codes = {"VF001": 1, "VF003": 3, "VF004": 4, "VF005": 5, "57014": 5}
            result |= {"exit_code": exit_codes.get(error.sqlstate, 2), "message": str(error)}
        result["end"] = time.time()
        cursor = connection.cursor(row_factory=dict_row)
        summaries = (
            cursor.execute("SHOW vfq.answer").fetchall() if result["exit_code"] in (0, 3) else []
        )
        for number, summary in enumerate(summaries, 1):
            answer = summary | (tables[number - 1] if tables else {})
            answer["checkpoint"] = {key: summary[f"checkpoint_{key}"] for key in ("size", "root")}
            answer["coverage"] = {
                key: summary[f"{key[:-1]}_coverage"] for key in ("owners", "rows")
            }
            answer["pin"] = summary["pin"] and {"name": summary["pin"], "size": summary["pin_size"]}
            for key in ("included", "excluded"):
                owners = cursor.execute(f"SHOW vfq.{key}").fetchall()
                answer[key] = [owner for owner in owners if owner["statement"] == number]
            answers.append(answer)
        self.recorder.record_event("query", **query, **result, answers=answers, is_proxy=True)

    def run_proxy_client(self, name, uri, thread_index):
        rng = random.Random(f"{self.seed} {name} {thread_index}")
        with psycopg.connect(uri, autocommit=True, prepare_threshold=None) as connection:
            while not self.recorder.stop_event.wait(rng.expovariate(1 / self.interval_seconds)):
                # A session that synchronizes by itself may not know the newest pin yet.
                query = generate_query(rng, name, self.pins[-4:-1] or self.pins)
                self.run_proxy_query(connection, query)

    def start_clients(self):
        for name in PROXY_NAMES:
            uri = self.start_proxy(name)
            for thread_index in range(2):
                self.recorder.start_thread(self.run_proxy_client, name, uri, thread_index)
        for name, thread_index in itertools.product(CLI_NAMES, range(2)):
            self.recorder.start_thread(self.run_cli_client, name, thread_index)
