"""A real PostgreSQL on loopback, from Debian's package."""

import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from local_fleet import find_free_port, wait_until


class PostgresServer:
    """An empty primary, or a standby of `primary`. As a context manager, it runs and is then removed."""

    def __init__(self, primary: "PostgresServer | None" = None) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="crossflow-postgres-"))
        self.port = find_free_port(socket.SOCK_STREAM)
        self.address = f"127.0.0.1:{self.port}"
        self.uri = f"postgresql://crossflow@{self.address}/postgres"
        self.process: subprocess.Popen[bytes] | None = None
        if os.geteuid() == 0:
            shutil.chown(self.directory, "postgres")
        if primary:
            self.run_program("pg_basebackup", "-Ddata", "-R", "--checkpoint=fast", "--no-sync", "-d", primary.uri)
        else:
            self.run_program("initdb", "-Ddata", "--auth=trust", "-Ucrossflow", "-EUTF8", "--no-locale", "--no-sync")

    def __enter__(self) -> "PostgresServer":
        self.start_process()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_process()
        shutil.rmtree(self.directory)

    def run_program(self, program: str, *arguments: str) -> str:
        return subprocess.check_output(build_command(program, *arguments), cwd=self.directory, text=True)

    def run_sql(self, sql: str) -> str:
        return self.run_program("psql", "--no-psqlrc", "--no-align", "--tuples-only", "-c", sql, self.uri).strip()

    def start_process(self) -> None:
        """Returns when the server accepts connections."""
        command = build_command("postgres", "-Ddata", "-h127.0.0.1", f"-p{self.port}", "-k", "")
        self.process = subprocess.Popen(command, cwd=self.directory)
        probe = build_command("pg_isready", "--quiet", "-d", self.uri)
        wait_until(lambda: subprocess.run(probe, cwd=self.directory).returncode == 0)

    def kill_process(self) -> None:
        """An immediate shutdown, which is a crash for the database."""
        if self.process:
            self.send_signal(signal.SIGCONT)
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()
            self.process = None

    def send_signal(self, signal_number: int) -> None:
        """Signals the server and its children. After SIGSTOP, connections stay open and get no reply."""
        assert self.process
        self.process.send_signal(signal_number)
        for child_id in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
            try:
                os.kill(int(child_id), signal_number)
            except ProcessLookupError:
                pass

    def require_synchronous_standby(self) -> None:
        """Returns when a standby confirms each commit."""
        self.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.run_sql("SELECT pg_reload_conf()")
        wait_until(lambda: self.run_sql("SELECT sync_state FROM pg_stat_replication") == "sync")

    def promote_standby(self) -> None:
        self.run_program("pg_ctl", "-Ddata", "promote", "--wait")


def build_command(program: str, *arguments: str) -> list[str]:
    """PostgreSQL refuses to run as root."""
    directory = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    user_options = ["--reuid=postgres", "--regid=postgres", "--clear-groups"] if os.geteuid() == 0 else []
    return ["setpriv", *user_options, "--pdeathsig=QUIT", f"{directory}/{program}", *arguments]
