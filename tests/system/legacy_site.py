"""A fleet that a released version has used, for the tests of its migration."""

import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
from local_fleet import BINARY, REPOSITORY, TENANT, TIMEOUT_S, LocalFleet, create_fleet, wait_until
from minio_server import BUCKET, MINIO_PROGRAM, MinioServer

COMMITS = ["1402ec3", "1357db8", "eda05ab", "a541ae8"]


def get_released_binary(commit: str) -> Path:
    path = REPOSITORY / "build/released" / commit / "crossflow"
    if not path.exists():
        pytest.skip("the released versions are not built; run scripts/build-released.sh")
    return path


class LegacySite:
    """Each file's content is its file ID. The commands are those of the ground node's version."""

    def __init__(self, fleet: LocalFleet, commit: str, minio: MinioServer | None = None, store_count: int = 1) -> None:
        self.fleet, self.directory, self.minio = fleet, fleet.directory, minio
        self.released_binary = get_released_binary(commit)
        self.source, self.ground = fleet.add_chain(), fleet.nodes["ground"]
        names = ["store", *(f"store-{index}" for index in range(1, store_count))]
        for name in *names, "inbox", "inputs":
            (self.directory / name).mkdir(exist_ok=True)
        self.stores = [f"s3://{BUCKET}/{name}" if minio else str(self.directory / name) for name in names]
        self.state_directory = fleet.store_directory / ".crossflow"
        self.command_prefix: list[str] = []
        self.inbox = self.directory / "inbox"
        self.ground.settings["store"] = {"locations": self.stores}
        self.ground.environment = dict(minio.client_environment) if minio else {}
        for node in fleet.nodes.values():
            node.binary = self.released_binary
        fleet.start_nodes()

    def run_command(self, *arguments: str | Path, exit_code: int | None = 0, binary: Path | None = None) -> Any:
        command: list[str | Path] = [*self.command_prefix, binary or self.ground.binary or BINARY, *arguments]
        environment = os.environ | self.ground.environment | {"no_proxy": "127.0.0.1"}
        result = subprocess.run(
            command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert exit_code in (None, result.returncode), f"exit code {result.returncode}: {result.stderr[-2000:]}"
        return result

    def get_store_options(self) -> list[str]:
        return [f"--store={store}" for store in self.stores]

    def read_json(self, *arguments: str | Path, **options: Any) -> list[Any]:
        output = self.run_command(*arguments, *self.get_store_options(), "--json", **options).stdout
        return [json.loads(line) for line in output.splitlines()]

    def list_ids(self, *arguments: str) -> list[str]:
        return sorted(record["file_id"] for record in self.read_json("releases", "list", *arguments))

    def deliver_files(self, *arguments: str, **options: Any) -> list[str]:
        records = self.read_json("releases", "deliver", "--tenant", TENANT, "--to", "inbox", *arguments, **options)
        return sorted(record.get("file_id") or f"{record['product']} {record['state']}" for record in records)

    def send_file(self, file_id: str, *arguments: str, content: str | None = None, tenant: str = TENANT,
                  **options: Any) -> Any:
        (self.directory / "inputs" / file_id).write_text(file_id if content is None else content)
        command = ["send", f"--socket={self.source.socket_path}", "--tenant", tenant, "--file-id", file_id, *arguments]
        return self.run_command(*command, f"inputs/{file_id}", binary=self.source.binary or BINARY, **options)

    def release_files(self, *file_ids: str) -> None:
        for file_id in file_ids:
            self.send_file(file_id, "--wait")

    def get_state(self, file_id: str) -> Any:
        return self.source.send_request("GET", f"/v1/transfers/{TENANT}/{file_id}").json.get("state")

    def stop_nodes(self) -> None:
        for node in self.fleet.nodes.values():
            if node.process:
                node.stop(signal.SIGKILL)

    def start_upgraded_nodes(self) -> None:
        """Satellites and stations of the last release stay as they are."""
        self.stop_nodes()
        for node in self.fleet.nodes.values():
            if node is self.ground or self.released_binary.parent.name != COMMITS[-1]:
                node.binary = None
        self.fleet.start_nodes()

    def wait_for_catalog(self) -> None:
        def is_open() -> bool:
            stores = self.ground.send_request("GET", "/v1/stores").json["stores"]
            return all(store["id"] and not store["fault"] for store in stores)

        try:
            wait_until(is_open)
        except AssertionError as error:
            log = self.ground.log_path.read_text()[-4000:]
            raise AssertionError(f"the catalog is not open; faults: {self.ground.get_faults()}\n{log}") from error

    def upgrade_nodes(self) -> None:
        self.start_upgraded_nodes()
        self.wait_for_catalog()

    def get_migration_arguments(self) -> list[str | Path]:
        binary, self.ground.binary = self.ground.binary, None
        path = self.ground.write_configuration()
        self.ground.binary = binary
        return ["store", "migrate", "--config", path]

    def migrate_stores(self, *arguments: str, exit_code: int = 0) -> Any:
        return self.run_command(*self.get_migration_arguments(), *arguments, exit_code=exit_code, binary=BINARY)

    def adopt_stores(self, *arguments: str) -> None:
        """It fails until the node has had a link."""
        command = "store", "adopt", "--socket", str(self.ground.socket_path), *arguments
        wait_until(lambda: self.run_command(*command, exit_code=None).returncode == 0, interval_s=0.2)

    def wait_for_fault(self, pattern: str, component: str = "store") -> None:
        wait_until(lambda: re.search(pattern, self.ground.get_faults().get(component, "")))


@contextmanager
def create_site(commit: str, backend: str = "directory", store_count: int = 1, **options: Any) -> Iterator[LegacySite]:
    if backend == "s3" and not MINIO_PROGRAM.exists():
        pytest.skip("MinIO is not installed; run scripts/install-minio.sh")
    with create_fleet(**options) as fleet, ExitStack() as cleanup:
        minio = MinioServer(fleet.directory) if backend == "s3" else None
        if minio:
            cleanup.callback(minio.kill_process)
            minio.start_process()
        yield LegacySite(fleet, commit, minio, store_count)


def read_tree(directory: Path) -> dict[str, bytes]:
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
