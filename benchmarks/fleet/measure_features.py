#!/usr/bin/env python3
"""Times the operator's commands at ten times their usual sizes, on three real nodes."""

import base64
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))
from audit import webhook_receiver  # noqa: E402
from fleet_operator import Operator  # noqa: E402
from local_fleet import TENANT, LocalFleet, create_fleet, find_free_port, run_crossflow  # noqa: E402

NODE_COUNTS = {"satellite": 6000, "station": 400, "ground": 3}
TENANT_COUNT = 300
PRODUCT_FILE_COUNT = 1000
PRODUCT_COUNT = 17  # A satellite makes about 1,700 files a day.
UPLOAD_BYTES = 100_000_000


def time_command(label: str, *arguments: str | Path) -> str:
    start = time.monotonic()
    output = run_crossflow(*arguments, timeout=600).stdout
    print(f"{time.monotonic() - start:8.2f} s  {label}", flush=True)
    return output


def measure_inventory() -> None:
    names = [(f"{role}-{index}", role) for role, count in NODE_COUNTS.items() for index in range(count)]
    text = 'backhaul_rate_mbps = 10000\ndefaults.ground.store.locations = ["store"]\n'
    text += f'defaults.satellite.tenants = [{{ name = "{TENANT}" }}]\n'
    for index, (name, role) in enumerate(names):
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "127.0.0.1:{10_000 + index}"\n'
        if index > 0 and role != "ground":
            neighbor = f"satellite-{(index - 1) % NODE_COUNTS['satellite']}"
            text += f'[[links]]\nnodes = ["{neighbor}", "{name}"]\nrate_mbps = 1000\n'
    Path("inventory.toml").write_text(text)
    time_command(f"inventory generate, {len(names)} nodes", "inventory", "generate", "inventory.toml", "-o", "fleet")


def measure_commands(fleet: LocalFleet) -> None:
    Path("model").write_bytes(os.urandom(UPLOAD_BYTES))
    time_command(f"fleet upload, {UPLOAD_BYTES} bytes", "fleet", "upload", "model", "source")
    assert Path("uploads/model").read_bytes() == Path("model").read_bytes()
    for index in range(PRODUCT_FILE_COUNT):
        Path(f"archive/order/{index}").write_bytes(os.urandom(10_000))
    send = "fleet", "send", "source", str(fleet.directory / "archive/order"), "--tenant", TENANT, "--file-id"
    for index in range(1, PRODUCT_COUNT):
        run_crossflow(*send, f"order-{index}")
    time_command(f"fleet send, a product of {PRODUCT_FILE_COUNT} files", *send, "last")
    time_command(f"fleet priority --product, unlisted among {PRODUCT_COUNT * PRODUCT_FILE_COUNT} files",
                 "fleet", "priority", "--product", f"{TENANT}/last", "urgent")


def measure_delivery() -> None:
    file_count = PRODUCT_COUNT * PRODUCT_FILE_COUNT
    while len(os.listdir(f"store/{TENANT}")) < file_count:
        time.sleep(1)
    Path("secret").write_bytes(base64.b64encode(os.urandom(32)))
    port = str(find_free_port(socket.SOCK_STREAM))
    with subprocess.Popen([sys.executable, webhook_receiver.__file__, port, "requests", ""]) as receiver:
        try:
            time.sleep(1)
            time_command(f"releases deliver, {file_count} files to a directory and a webhook", "releases", "deliver",
                         "--tenant", TENANT, "--to", "inbox", "--webhook", f"http://127.0.0.1:{port}",
                         "--webhook-secret", "secret")
        finally:
            receiver.kill()
    assert len(Path("requests").read_text().splitlines()) == file_count + PRODUCT_COUNT


def main() -> None:
    with create_fleet() as fleet:
        os.chdir(fleet.directory)
        measure_inventory()
        for directory in "archive/order", "uploads", "inbox":
            os.makedirs(directory)
        source = fleet.add_chain(rate_mbps=1000)
        tenants = [f"tenant-{index}" for index in range(1, TENANT_COUNT)]
        source.settings |= {"transmit_start": 4e9, "tenants": [{"name": name} for name in (TENANT, *tenants)],
                            "operations": {"send_directories": ["archive"], "upload_directory": "uploads"}}
        fleet.start_nodes()
        Operator(fleet).wait_for_nodes("source")
        os.environ |= {"CROSSFLOW_SOCKET": "ground/api.sock", "CROSSFLOW_STORE": "store", "no_proxy": "*"}
        measure_commands(fleet)
        del source.settings["transmit_start"]
        source.reload()
        for tenant in tenants:
            source.run_client("send", "--wait", "--tenant", tenant, "archive/order/0")
        measure_delivery()
        run_crossflow("usage")
        assert len(time_command(f"usage, {TENANT_COUNT} tenants", "usage", "--json").splitlines()) == TENANT_COUNT


if __name__ == "__main__":
    main()
