"""Times commands and API requests, and lists those of `crossflow --help` and docs/openapi.yaml that it has not run."""

import http.client
import os
import re
import shlex
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import yaml
from local_fleet import BINARY, REPOSITORY, Node, run_crossflow

TIMEOUT_S = 300
QUERY_REPEAT_COUNT = 3
COLUMNS = "Case", "Seconds", "Client, MiB", "Nodes, CPU s", "Nodes' growth, MiB", "Output, kB", "Unexpected result"


def list_commands(*path: str) -> Iterator[str]:
    subcommands = run_crossflow(*path, "--help").stdout.partition("\nSubcommands:\n")[2]
    if not subcommands:
        yield " ".join(path)
    for name in re.findall(r"(?m)^  (\S+)", subcommands):
        yield from list_commands(*path, name)


def list_routes() -> list[str]:
    paths = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["paths"]
    return [f"{method.upper()} {path}" for path in paths for method in paths[path] if method != "parameters"]


def read_memory_mib(process_id: int, field: str) -> float:
    return int(Path(f"/proc/{process_id}/status").read_text().partition(f"{field}:")[2].split()[0]) / 1024


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class CommandTimer:
    """Prints a row of a Markdown table for each case. A query's time is a median, and any other case runs once."""

    def __init__(self, nodes: dict[str, Node]) -> None:
        self.nodes = nodes
        self.untimed_names = {*list_commands(), *list_routes()}
        self.failure_count = 0
        print("|", " | ".join(COLUMNS), "|\n" + "| --- " * len(COLUMNS) + "|")

    def measure_case(self, label: str, run_case: Callable[[], tuple[bytes, float, str]], repeat_count: int) -> bytes:
        """`run_case` returns its output, the client's peak memory in MiB, and an error or "". Returns the output."""
        self.untimed_names -= {name for name in self.untimed_names
                               if re.match(re.sub(r"{\w+}", "[^/]+", name) + r"($|[ ?,])", label)}
        process_ids = [node.process.pid for node in self.nodes.values() if node.process]
        for process_id in process_ids:
            Path(f"/proc/{process_id}/clear_refs").write_text("5")  # Resets VmHWM.
        start_mib = sum(read_memory_mib(process_id, "VmRSS") for process_id in process_ids)
        start_cpu_s = sum(map(read_cpu_seconds, process_ids))
        times_s: list[float] = []
        while len(times_s) < repeat_count and sum(times_s) < 5:
            start_time = time.monotonic()
            output, client_mib, error = run_case()
            times_s.append(time.monotonic() - start_time)
        cpu_s = (sum(map(read_cpu_seconds, process_ids)) - start_cpu_s) / len(times_s)
        growth_mib = max(0, sum(read_memory_mib(process_id, "VmHWM") for process_id in process_ids) - start_mib)
        self.failure_count += bool(error)
        print(f"| `{re.sub('[0-9a-f]{16,}', 'ID', label)}` | {statistics.median(times_s):.3f} | {client_mib:.0f} | "
              f"{cpu_s:.2f} | {growth_mib:.0f} | {len(output) / 1000:.0f} | {' '.join(error.split())} |", flush=True)
        return output

    def time_command(self, command: str, *operands: str, max_exit_code: int = 0, error_pattern: bytes | None = None,
                     repeat_count: int = 1) -> str:
        """The label omits `operands`, which follow `command`. Output that matches `error_pattern` fails the case."""
        def run_case() -> tuple[bytes, float, str]:
            # ru_maxrss of a direct child would include the memory of this process.
            with tempfile.NamedTemporaryFile("r") as usage:
                prefix = ["time", "-qf", "%M", "-o", usage.name, "timeout", str(TIMEOUT_S), str(BINARY)]
                result = subprocess.run([*prefix, *shlex.split(command), *operands], capture_output=True)
                error = f"exit code {result.returncode}: {result.stderr[-200:].decode(errors='replace')}"
                error *= result.returncode > max_exit_code
                if error_pattern and (match := re.search(error_pattern, result.stdout)):
                    error += match[0].decode(errors="replace")
                return result.stdout, int(usage.read()) / 1024, error

        return self.measure_case(command + " ..." * bool(operands), run_case, repeat_count).decode()

    def time_queries(self, *commands: str) -> None:
        for command in commands:
            self.time_command(command, repeat_count=QUERY_REPEAT_COUNT)

    def time_request(self, node: Node, request: str, body: bytes | None = None, status: int = 200) -> bytes:
        """`request` is the method and the target."""
        method, target = request.split()

        def run_case() -> tuple[bytes, float, str]:
            with closing(http.client.HTTPConnection("localhost")) as connection:
                connection.sock = node.connect()
                connection.request(method, target, body)
                response = connection.getresponse()
                output = response.read()
            return output, 0, "" if response.status == status else f"status {response.status}: {output[:200]!r}"

        return self.measure_case(request, run_case, QUERY_REPEAT_COUNT if method == "GET" else 1)

    def time_gets(self, node: Node, *targets: str) -> None:
        for target in targets:
            self.time_request(node, f"GET {target}")

    def time_call(self, label: str, function: Callable[[], object]) -> None:
        def run_case() -> tuple[bytes, float, str]:
            function()
            return b"", 0, ""

        self.measure_case(label, run_case, 1)
