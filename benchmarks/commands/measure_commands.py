#!/usr/bin/python3
"""Times every command, API route and page at a multiple of the usual size (large_fleet.py), and names the rest.

Two satellites, a station and a ground node are real processes. The other nodes exist only in the ground node's
records, so commands for them are logged and never answered. The exit code is 1 after an unexpected result.
"""

import argparse
import json
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(REPOSITORY / name) for name in ("tests/system", "benchmarks/fleet", "benchmarks/releases")]
import large_fleet  # noqa: E402
from browser import Browser, start_browser  # noqa: E402
from command_timer import CommandTimer  # noqa: E402
from fleet_operator import Operator  # noqa: E402
from large_fleet import BUSIEST_TENANT, FILES_PER_SATELLITE_DAY, SATELLITE_COUNT, STATION_COUNT  # noqa: E402
from local_fleet import BINARY, TENANT, LocalFleet, create_fleet, format_toml_value, run_crossflow  # noqa: E402
from local_fleet import link_nodes, wait_until  # noqa: E402
from measure_import import write_ion_plan  # noqa: E402
from operations_page import serve_page  # noqa: E402
from software_fleet import GOOD_VERSION, allow_software  # noqa: E402

UPLOAD_BYTES = 10_000_000
PRODUCT_FILE_COUNT = 100
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
SATELLITE_SOCKET = "-s source/api.sock"


class Benchmark:
    """Runs in the fleet's directory."""

    def __init__(self, fleet: LocalFleet, scale: int) -> None:
        self.fleet, self.scale = fleet, scale
        self.source = fleet.add_chain(rate_mbps=1000)
        link_nodes(fleet.add_node("other", "satellite"), fleet.nodes["station"], 1000)
        self.ground = fleet.nodes["ground"]
        self.satellites = [f"sat-{index}" for index in range(SATELLITE_COUNT * scale)]
        self.reports = large_fleet.encode_reports(scale)
        self.timer = CommandTimer(fleet.nodes)

    def start_fleet(self, release_count: int) -> None:
        for directory in "archive/order", "backlog", "inbox", "outgoing":
            os.makedirs(directory)
        tenants = [f"tenant-{index}" for index in range(1, large_fleet.TENANT_COUNT * self.scale)]
        self.source.settings |= {"tenants": [{"name": name} for name in (TENANT, *tenants)],
                                 "watch": [{"directory": "outgoing", "tenant": TENANT, "completion": "rename"}],
                                 "operations": {"send_directories": ["archive"]}}
        allow_software(self.source)
        self.fleet.start_nodes()
        self.source.send_files("--wait", "--file-id", "first", "-", input="x")
        large_fleet.fill_catalog(self.fleet, self.scale, release_count)
        self.renew_reports()

    def renew_reports(self) -> None:
        large_fleet.renew_reports(self.fleet, self.reports)

    def measure_fleet_queries(self) -> None:
        self.renew_reports()
        self.timer.time_gets(self.ground, "/v1/fleet/links", "/v1/fleet/nodes", "/v1/fleet/nodes?details=true",
                             "/v1/fleet/nodes/sat-7", "/v1/fleet/tenants", "/metrics/fleet", "/metrics", "/v1/node")
        self.renew_reports()
        self.timer.time_queries("fleet status", "fleet status --json", "fleet status sat-7", "fleet tenants", "status",
                                f"status {BUSIEST_TENANT}/open-7-3", f"status {BUSIEST_TENANT}/open-7-80")
        self.renew_reports()
        self.timer.time_gets(self.ground, "/v1/fleet/transfers", "/v1/fleet/transfers/open-7-80",
                             f"/v1/progress/product-7-8?tenant={BUSIEST_TENANT}", "/v1/fleet/search?contains=open-7-")
        self.renew_reports()
        filters = "", " --node sat-7", " --tenant tenant-7", " --contains product-7-8", " --state sending"
        self.timer.time_queries(*(f"fleet transfers{option}" for option in filters), "fleet transfers --state lost")
        self.renew_reports()
        self.timer.time_queries(f"releases status --tenant {BUSIEST_TENANT} product-7-8",
                                "releases status --tenant tenant-8 open-7-10")

    def measure_release_queries(self) -> None:
        self.timer.time_gets(self.ground, "/v1/releases", "/v1/releases?order=log", "/v1/releases?satellite=sat-7",
                             "/v1/releases?metadata.band=2", "/v1/releases?product=order-1000", "/v1/usage",
                             f"/v1/releases/first?tenant={TENANT}", "/v1/fleet/usage?since=24h", "/v1/stores",
                             "/v1/stores/losses", "/v1/fleet/latest-release?node_id=3&since=1m")
        filters = "--since 1h", "--tenant tenant-7", "--tenant tenant-7 --json", "--satellite sat-7"
        self.timer.time_queries(*(f"releases list {option}" for option in filters), "releases list --product order-9",
                                f"releases list --tenant {TENANT} first",
                                "usage", "usage --since 90m", "usage --store store", "releases backlog --store store",
                                "releases list --store store --since 1h", "store show", "store lost",
                                f"releases status --tenant {BUSIEST_TENANT} order-10")
        self.timer.time_command("releases list --cursor cursor --satellite sat-7")

    def measure_spool(self) -> None:
        """The backlog is one satellite's files of a day."""
        timer, source, file_count = self.timer, self.source, FILES_PER_SATELLITE_DAY * self.scale
        source.settings["transmit_start"] = 4e9
        source.write_configuration()
        timer.time_request(source, "POST /v1/reload")
        for directory, count in ("backlog", file_count), ("archive/order", PRODUCT_FILE_COUNT * self.scale):
            for index in range(count):
                Path(directory, str(index)).write_bytes(os.urandom(10_000))
        output = timer.time_command(f"send {SATELLITE_SOCKET} -t {TENANT} --json backlog")
        keys = [f"{TENANT}/{json.loads(line)['file_id']}" for line in output.splitlines()]
        timer.time_request(source, f"POST /v1/transfers?tenant={TENANT}&file_id=one&name=one", b"x", status=201)
        timer.time_queries(*(f"status {SATELLITE_SOCKET}{option}" for option in ("", " --json", " one", " --node")))
        timer.time_gets(source, "/v1/transfers", "/v1/transfers?state=paused", f"/v1/transfers/{TENANT}/one",
                        "/v1/events", "/v1/node", "/metrics", "/v1/local-files/protected")
        for change in "pause", "resume", "priority?priority=urgent", "cancel", "discard":
            timer.time_request(source, f"POST /v1/transfers/{TENANT}/one/{change}")
        selected_keys = keys[:file_count // 17]
        for change in "pause", "resume":
            timer.time_command(f"{change} {SATELLITE_SOCKET}", *selected_keys)
        timer.time_command(f"priority {SATELLITE_SOCKET} urgent", *selected_keys)
        timer.time_command(f"cancel {SATELLITE_SOCKET}", *selected_keys)
        source.stop()
        timer.time_command("node --check -c source.toml")
        timer.time_call("node, a satellite's start", source.start)
        wait_until(lambda: Operator(self.fleet).get_node("source").get("uptime_s", 99) < 10)
        timer.time_command(f"fleet send source -t {TENANT} --file-id order", os.path.abspath("archive/order"))
        for command in "fleet pause", "fleet resume":
            timer.time_command(f"{command} --product {TENANT}/order")
        timer.time_command(f"fleet priority --product {TENANT}/order urgent")
        timer.time_command("fleet cancel", keys[-1])
        timer.time_command("fleet discard", keys[-2])
        del source.settings["transmit_start"]
        source.reload()
        wait_until(lambda: not source.send_request("GET", "/v1/transfers?state=queued&limit=1").json["transfers"], 600)
        for command in "verify --ca keys/ca.crt", "fetch --ca keys/ca.crt --output copies", "deliver --to inbox":
            timer.time_command(f"releases {command} --store store --tenant {TENANT}")

    def measure_conflict(self) -> None:
        """The ledger has the file ID from another satellite, with other contents."""
        timer, satellite, key = self.timer, self.fleet.nodes["other"], f"{TENANT}/first"
        Path("conflict").write_bytes(os.urandom(UPLOAD_BYTES * self.scale))
        timer.time_command(f"send -s other/api.sock -t {TENANT} --file-id first conflict")
        wait_until(lambda: satellite.send_request("GET", f"/v1/transfers/{key}").json["state"] == "conflict")
        timer.time_request(satellite, f"GET /v1/transfers/{key}/content")
        timer.time_command(f"export -s other/api.sock -o exported {key}")
        Operator(self.fleet).wait_for_nodes("other")
        timer.time_command(f"fleet export --node other {key}")
        timer.time_command(f"fleet resend --node other {key}")

    def measure_commands(self) -> None:
        timer = self.timer
        Operator(self.fleet).wait_for_nodes("source")
        Path("model").write_bytes(os.urandom(UPLOAD_BYTES * self.scale))
        Path("software").write_text(GOOD_VERSION)
        timer.time_command("fleet rotate-key source")
        timer.time_command("fleet upload model source")
        timer.time_request(self.ground, "POST /v1/fleet/uploads", Path("model").read_bytes())
        for command in "list-uploads source", "list-watched source", "remove-upload model source":
            timer.time_command(f"fleet {command}")
        for command in "upload software", "list-uploads", "activate software", "roll-back software":
            timer.time_command(f"fleet {command} --no-wait", *self.satellites)
        rollout_id = json.loads(timer.time_command("fleet set --all log.level=info --no-wait --json"))["id"]
        timer.time_command("fleet set --domain domain-3 log.level=debug --no-wait")
        command_id = json.loads(timer.time_command("fleet logs sat-7 --no-wait --json"))["id"]
        timer.time_queries("fleet logs source", "fleet commands", "fleet commands --node sat-7", "fleet rollout list",
                           f"fleet rollout wait --no-wait {rollout_id}", f"fleet result --no-wait {command_id}")
        timer.time_gets(self.ground, "/v1/fleet/command-targets", "/v1/fleet/commands", "/v1/fleet/rollouts",
                        f"/v1/fleet/commands/{command_id}", f"/v1/fleet/rollouts/{rollout_id}")
        timer.time_command(f"fleet withdraw {command_id}")
        timer.time_request(self.ground, f"POST /v1/fleet/commands/{command_id}/withdraw")
        timer.time_command(f"fleet rollout stop {rollout_id}")
        timer.time_request(self.ground, f"POST /v1/fleet/rollouts/{rollout_id}/stop")
        self.ground.stop()
        timer.time_call("node, a ground node's start", self.ground.start)

    def measure_documents(self) -> None:
        timer = self.timer
        timer.time_command("keys init --keys other-keys")
        timer.time_command("keys issue --role satellite", *self.satellites)
        timer.time_command("keys issue --role station new-station")
        timer.time_queries("keys list")
        timer.time_command("keys revoke new-station")
        for index in range(large_fleet.TENANT_COUNT * self.scale):
            run_crossflow("policy", "set", f"tenant-{index}", "--weight", "2", "--spool-quota", "100GB")
        timer.time_command("policy set tenant-7 --weight 3")
        timer.time_command("policy unset tenant-7 --weight")
        timer.time_queries("policy show", "plan show")
        documents = timer.time_request(self.ground, "GET /v1/fleet/policy-documents")
        for route in "policy-documents", "policy-log":
            timer.time_request(self.ground, f"POST /v1/fleet/{route}", documents)
        write_ion_plan(Path("plan.ionrc"), day_count=self.scale)
        Path("nodes.csv").write_text("number,node,role\n" + "".join(
            f"{index + 1},sat-{index},satellite\n" for index in range(SATELLITE_COUNT)))
        timer.time_command("plan import plan.ionrc --nodes nodes.csv -o links.csv --delay-ms 8")
        publish = "plan publish links.csv --force --epoch 2100-01-01T00:00:00Z"
        timer.time_command(publish)
        timer.time_command(publish + " --json")  # Only the differences travel.
        chunk = timer.time_request(self.ground, "GET /v1/fleet/plan-chunks?index=0")
        timer.time_request(self.ground, "POST /v1/fleet/plan-chunks", large_fleet.encode_message((1, chunk)))
        timer.time_gets(self.ground, "/v1/fleet")
        write_inventory(Path("inventory.toml"), self.scale)
        timer.time_command("inventory generate inventory.toml -o configurations")

    def measure_changes(self) -> None:
        """These change the fleet for good, so they come last."""
        timer = self.timer
        time.sleep(16)  # A satellite can be declared lost after 15 s of silence.
        timer.time_command("fleet declare-lost sat-8")
        timer.time_request(self.ground, "POST /v1/fleet/nodes/sat-9/declare-lost")
        for directory in "store-1", "store-2":
            os.mkdir(directory)
        timer.time_command("store add", os.path.abspath("store-1"))
        timer.time_request(self.ground, f"POST /v1/stores?location={os.path.abspath('store-2')}")
        timer.time_command("store copies 2 --tenant tenant-new")
        timer.time_request(self.ground, "POST /v1/stores/copies?count=1&tenant=tenant-new")
        timer.time_command("store retire 1")
        timer.time_request(self.ground, "POST /v1/stores/retire?index=2")
        timer.time_command("store adopt")
        timer.time_request(self.ground, "POST /v1/stores/adopt")
        timer.time_command("keys rotate-ca stage")

    def measure_pages(self) -> None:
        self.renew_reports()
        with start_browser() as browser, serve_page(self.ground.socket_path) as url:
            self.timer.time_call("fleet page, until Chromium has drawn it", lambda: browser.load_page(url))
            os.mkdir("tokens")
            token = secrets.token_hex(32)
            Path(f"tokens/{BUSIEST_TENANT}.token").touch(0o600)
            Path(f"tokens/{BUSIEST_TENANT}.token").write_text(token)
            command = [str(BINARY), *"releases serve --store store --tokens tokens --listen 127.0.0.1:0".split()]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
                try:
                    assert server.stdout
                    self.measure_tenant_page(browser, server.stdout.readline().split()[-1], token)
                finally:
                    server.terminate()

    def measure_tenant_page(self, browser: Browser, url: str, token: str) -> None:
        def show_product() -> None:
            browser.driver.get(url)
            for name, value in ("tenant", BUSIEST_TENANT), ("token", token), ("order", "product-7-8"):
                browser.fill_field(f"#{name}", value)
            browser.click_button("order-form", "Show")
            wait_until(lambda: "scene-89.tif" in browser.driver.page_source, timeout_s=20)

        self.timer.time_call("releases serve, until Chromium has drawn a product", show_product)

    def measure_testbed(self) -> None:
        """docs/performance.md has the times of large simulations."""
        timer, walker = self.timer, f"70:{SATELLITE_COUNT * self.scale}/{20 * self.scale}/1"
        timer.time_command(f"scenario generate --output large --walker {walker} --random-stations",
                           str(STATION_COUNT * self.scale))
        timer.time_command("simulate -o simulated -q --no-payload", str(REPOSITORY / "scenarios/minimal"))
        timer.time_queries("report simulated", "report simulated --time-table")
        timer.time_command(f"simulate-faults --threads 1 --count {self.scale}")
        # Some random fleets violate promise 4 (docs/performance.md), which gives the same exit code 1 as "safety".
        timer.time_command(f"simulate-fleets --threads 1 --max-satellites 40 --count {3 * self.scale}", max_exit_code=1,
                           error_pattern=rb"(?m)^  safety: .*")
        timer.time_command("emulate -o emulated -q --duration 2", str(REPOSITORY / "scenarios/minimal"))


def write_inventory(path: Path, scale: int) -> None:
    node_counts = {"satellite": SATELLITE_COUNT * scale, "station": STATION_COUNT * scale, "ground": 3}
    names = [(f"{role}-{index}", role) for role, count in node_counts.items() for index in range(count)]
    text = 'backhaul_rate_mbps = 10000\ndefaults.ground.store.locations = ["store"]\n'
    tenants = [{"name": f"tenant-{index}"} for index in range(large_fleet.TENANT_COUNT * scale)]
    text += f"defaults.satellite.tenants = {format_toml_value(tenants)}\n"
    for index, (name, role) in enumerate(names):
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "127.0.0.1:{10_000 + index}"\n'
        if index > 0 and role != "ground":
            neighbor = f"satellite-{(index - 1) % node_counts['satellite']}"
            text += f'[[links]]\nnodes = ["{neighbor}", "{name}"]\nrate_mbps = 1000\n'
    path.write_text(text)


GROUPS: dict[str, Callable[[Benchmark], None]] = {
    "fleet": Benchmark.measure_fleet_queries, "releases": Benchmark.measure_release_queries,
    "pages": Benchmark.measure_pages, "spool": Benchmark.measure_spool, "conflict": Benchmark.measure_conflict,
    "commands": Benchmark.measure_commands,
    "documents": Benchmark.measure_documents, "changes": Benchmark.measure_changes,
    "testbed": Benchmark.measure_testbed,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=1, help="10 needs 12 GB in $TMPDIR")
    parser.add_argument("--releases", type=int, help="the default is the fleet's files of one day")
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--keep-running", action="store_true", help="keep the nodes until a signal, for a profiler")
    options = parser.parse_args()
    with create_fleet(catalog="sqlite") as fleet:
        os.chdir(fleet.directory)
        os.environ |= {"CROSSFLOW_SOCKET": "ground/api.sock", "no_proxy": "*"}
        benchmark = Benchmark(fleet, options.scale)
        benchmark.start_fleet(options.releases or SATELLITE_COUNT * FILES_PER_SATELLITE_DAY * options.scale)
        for name in options.groups:
            GROUPS[name](benchmark)
        print("\nNot timed:", ", ".join(f"`{name}`" for name in sorted(benchmark.timer.untimed_names)), flush=True)
        if options.keep_running:
            print(fleet.directory, file=sys.stderr)
            signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
            signal.sigwait(STOP_SIGNALS)
    sys.exit(benchmark.timer.failure_count > 0)


if __name__ == "__main__":
    main()
