"""`crossflow emulate` with several launchers on loopback, and `crossflow merge`."""

import os
import random
import shutil
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from emulation import (
    check_complete_record,
    find_node_processes,
    read_summary,
    read_table,
    read_until,
    start_emulation,
    wait_for_exit,
    write_scenario,
)
from local_fleet import run_crossflow, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer
from postgres_server import PostgresServer

TRANSFERS = "0,sat-0,imaging,9000000\n0,sat-1,weather,0\n1,sat-2,weather,300000\n2,sat-1,imaging,1000\n"
SETTINGS = "duration_s = 5\ndrain_s = 15"
START_DELAY_S = 8


def run_launchers(directory: Path, scenario: Path, *arguments: str, kills_host: bool = False, **options: Any) -> Any:
    """Returns the output directories of three launchers, two of which share an address."""
    run_crossflow("keys", "init", "--keys", directory / "keys")
    subnet = f"127.{random.randrange(10, 255)}.{random.randrange(255)}"  # Concurrent test runs then share no port.
    arguments += ("--hosts", f"{subnet}.1,{subnet}.2,{subnet}.2", "--first-port", "12000")
    arguments += ("--keys", str(directory / "keys"), "--start-time", str(time.time() + START_DELAY_S))
    parts = [directory / f"part-{index}" for index in range(3)]
    with ExitStack() as stack:
        processes = [
            stack.enter_context(start_emulation(scenario, part, *arguments, "--host-index", str(index), **options))
            for index, part in enumerate(parts)
        ]
        if kills_host:
            read_until(processes[1], "fault:")
            processes[1].kill()
            wait_until(lambda: not find_node_processes(parts[1]))
            run_crossflow("emulate", scenario, "--output", parts[1], *arguments, "--host-index", "1", "--resume")
            del processes[1]
        for process in processes:
            wait_for_exit(process)
    assert all(list(part.glob("nodes/*/node.log")) for part in parts)
    return parts


def test_merge_checks_the_parts_of_three_hosts(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, TRANSFERS, "1,sat-0,kill,1", SETTINGS)
    parts = run_launchers(tmp_path, scenario, "--seed", "5")
    output = tmp_path / "run"
    printed = run_crossflow("merge", scenario, *reversed(parts), "--output", output).stdout
    time_table = run_crossflow("report", output, "--time-table").stdout
    assert "| satellite |" in time_table and printed.startswith(time_table)
    assert {row["host"] for row in read_table(output, "hosts.csv")} == {"0", "1", "2"}
    check_complete_record(output)
    assert read_summary(output)["host_count"] == 3

    measured = shutil.copytree(scenario, tmp_path / "measured")
    links = [link | {"rate_mbps": "0.1"} for link in read_table(measured, "links.csv")]
    (measured / "links.csv").write_text("\n".join(map(",".join, [links[0], *(link.values() for link in links)])))
    efficiency = read_summary(output)["efficiency"]
    run_crossflow("merge", scenario, *parts, "--output", output, "--measured-scenario", measured)
    assert read_summary(output)["efficiency"] > 10 * efficiency

    def get_merge_error(*directories: Path) -> str:
        return run_crossflow("merge", scenario, *directories, "--output", output, exit_code=2).stderr

    assert "0 parts with host index 2" in get_merge_error(*parts[:2])
    assert "2 parts with host index 0" in get_merge_error(*parts, parts[0])
    (scenario / "faults.csv").unlink()
    assert "another scenario" in get_merge_error(*parts)
    os.truncate(parts[1] / "partial_record.cbor", 1000)
    assert "is damaged" in get_merge_error(*parts)


def test_placement_table_selects_each_host(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, TRANSFERS, settings=SETTINGS)
    run_crossflow("simulate", scenario, "--output", tmp_path / "simulated")
    nodes = read_table(tmp_path / "simulated", "nodes.csv")
    hosts = {row["node"]: ["ground", "station", "satellite"].index(row["role"]) for row in nodes}
    rows = [f"{name},{host}" for name, host in hosts.items()]
    table = tmp_path / "placement.csv"
    table.write_text("\n".join(["node,host", *rows]))
    parts = run_launchers(tmp_path, scenario, "--placement", str(table))
    assert {path.parent.name: host for host in range(3) for path in parts[host].glob("nodes/*/node.log")} == hosts
    run_crossflow("merge", scenario, *parts, "--output", tmp_path / "run")

    command = ["emulate", scenario, "--output", tmp_path / "refused", "--placement", table, "--keys", tmp_path / "keys"]
    command += ["--hosts", "127.0.0.1,127.0.0.1,127.0.0.1", "--host-index", "0", "--start-time", str(time.time() + 60)]
    for bad_rows, cause in (rows[1:], "no row for node"), (rows + rows[:1], "repeated"), (["ground-0,1"], "on host 0"):
        table.write_text("\n".join(["node,host", *bad_rows]))
        assert cause in run_crossflow(*command, exit_code=2).stderr


def test_resumed_host_still_has_the_files_that_it_accepted(tmp_path: Path) -> None:
    transfers = "".join(f"{start_s},sat-{index},imaging,4000000\n" for start_s in (0, 3) for index in range(3))
    scenario = write_scenario(tmp_path, transfers, "0.5,gs-0,pause,0", "duration_s = 5\ndrain_s = 20")
    parts = run_launchers(tmp_path, scenario, kills_host=True)
    assert list(parts[1].glob("nodes/sat-*"))
    assert "host 1 was resumed" in run_crossflow("merge", scenario, *parts, "--output", tmp_path / "run").stdout
    assert read_summary(tmp_path / "run")["promises"][4]["checked_count"] == 6  # No file was submitted again.
    assert all(row["acknowledged_s"] for row in read_table(tmp_path / "run", "deliveries.csv"))


@pytest.mark.skipif(not MINIO_PROGRAM.exists(), reason="MinIO is not installed; run scripts/install-minio.sh")
def test_ground_nodes_on_different_hosts_share_an_s3_store(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, TRANSFERS, settings=SETTINGS)
    server = MinioServer(tmp_path)
    with PostgresServer() as database, ExitStack() as cleanup:
        cleanup.callback(server.kill_process)
        server.start_process()
        stores = ["--store", f"s3://{BUCKET}/first", "--store", f"s3://{BUCKET}/second", "--catalog", database.uri]
        # Segments that scaled too would be below the minimum size of an S3 part.
        parts = run_launchers(tmp_path, scenario, "--scale", "0.6", *stores, env=os.environ | server.client_environment)
    assert (parts[1] / "nodes/ground-1").exists()
    run_crossflow("merge", scenario, *parts, "--output", tmp_path / "run")
    check_complete_record(tmp_path / "run")
