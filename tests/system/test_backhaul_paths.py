"""Ground regions and backhauls.csv have the same effect under `simulate` and `emulate`."""

import pytest
from emulation import NODES, read_summary, read_table, write_scenario
from local_fleet import run_crossflow


@pytest.mark.parametrize("command", ["simulate", "emulate"])
def test_paths_limit_the_rate_and_add_their_delay(tmp_path, command):
    scenario = write_scenario(tmp_path, "0,sat-1,imaging,1000\n" + "2,sat-1,imaging,100000\n" * 10)
    output = tmp_path / "run"
    nodes = NODES.replace("domain", "domain,region").replace("station", "station,,north")
    (scenario / "nodes.csv").write_text(nodes + "ground-0,ground,,north\nground-1,ground,,south\n")
    (scenario / "backhauls.csv").write_text("node_a,node_b,rate_mbps,delay_ms,queue_ms\nnorth,ground-0,1,150,300\n")
    run_crossflow(command, scenario, "--output", output)
    summary = read_summary(output)
    assert float(read_table(output, "deliveries.csv")[0]["acknowledged_s"]) >= 0.3
    assert summary["last_receipt_s"] >= 6  # 8 Mbit over two paths, from second 2.
    assert max(int(row["bound_bytes"]) for row in read_table(output, "goodput.csv")) == 250_000
    assert len({(row["node"], row["port"]) for row in read_table(output, "backhaul.csv")}) == 2
