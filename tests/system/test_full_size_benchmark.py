"""`benchmarks/fleet/full_size.py prepare`, on its miniature scenario. The hosts' script needs disposable machines."""

import json
import os
import subprocess
import sys

from emulation import read_summary, read_table
from local_fleet import BINARY, REPOSITORY, run_crossflow


def test_prepared_faults_cover_the_nodes_of_the_planned_hosts(tmp_path):
    job = tmp_path / "job"
    command = [sys.executable, REPOSITORY / "benchmarks/fleet/full_size.py", "prepare", job, "1"]
    command += ["--scenario", "full_size_trial", "--host-count", "6"]
    subprocess.run(command, check=True, env=os.environ | {"CROSSFLOW_BINARY": str(BINARY)})
    plan = json.loads((job / "plan.json").read_text())
    hosts = {row["node"]: int(row["host"]) for row in read_table(job, "placement.csv")}
    assert max(hosts.values()) < 5, "the last host is for the database"
    assert hosts["ground-0"] == plan["slow_host"] and hosts["ground-1"] == plan["cut_off"]["host"]
    outage_hosts = {plan["cut_off"]["host"], plan["power_loss"]["host"]}
    isolated_nodes = {row["node"] for row in read_table(job, "faults/faults.csv")}
    assert isolated_nodes == {node for node, host in hosts.items() if host in outage_hosts}
    run_crossflow("simulate", job / "faults", "--scale", "0.02", "--no-payload", "--output", tmp_path / "run")
    assert read_summary(tmp_path / "run")["acknowledged_count"] == len(read_table(job, "scenario/transfers.csv"))
