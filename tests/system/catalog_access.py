"""Direct access to the catalog of a fleet whose first store is its store_directory, on either database."""

import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from local_fleet import BINARY, LocalFleet, wait_until

PSQL_COMMAND = ["psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]


def find_sqlite_path(fleet: LocalFleet) -> Path | None:
    if fleet.catalog.startswith("postgresql:"):
        return None
    pointer_path = fleet.store_directory / ".crossflow/catalog"
    wait_until(pointer_path.exists)
    return fleet.store_directory / pointer_path.read_text().splitlines()[1]


def run_sql(fleet: LocalFleet, sql: str, postgres_sql: str | None = None) -> list[str]:
    """Returns the first column. `postgres_sql` replaces `sql` for that database."""
    if path := find_sqlite_path(fleet):
        with closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as connection:
            return [str(row[0]) for row in connection.execute(sql)]
    return subprocess.check_output([*PSQL_COMMAND, "-c", postgres_sql or sql, fleet.catalog], text=True).splitlines()


def read_documents(fleet: LocalFleet, prefix: str) -> list[bytes]:
    """Waits for the schema, which a new ground node creates after it has opened its API."""
    wait_until(lambda: run_sql(fleet, "SELECT 1 FROM sqlite_schema WHERE name = 'documents'",
                               "SELECT 1 FROM pg_tables WHERE tablename = 'documents'"))
    source = f"FROM documents WHERE name LIKE '{prefix}%' ORDER BY name"
    rows = run_sql(fleet, f"SELECT hex(body) {source}", f"SELECT encode(body, 'hex') {source}")
    return list(map(bytes.fromhex, rows))


@contextmanager
def refuse_rows(fleet: LocalFleet, table: str, operation: str, column: str, value: str) -> Iterator[None]:
    """Fails each INSERT or UPDATE that gives `column` of `table` the text `value`."""
    run_sql(fleet, f"CREATE TRIGGER refusal BEFORE {operation} ON {table} WHEN NEW.{column} = '{value}'"
                   " BEGIN SELECT RAISE(ABORT, 'refused'); END",
            f"ALTER TABLE {table} ADD CONSTRAINT refusal CHECK ({column} <> '{value}') NOT VALID")
    yield
    run_sql(fleet, "DROP TRIGGER refusal", f"ALTER TABLE {table} DROP CONSTRAINT refusal")


@contextmanager
def lock_catalog(fleet: LocalFleet) -> Iterator[None]:
    """Makes each write wait."""
    if path := find_sqlite_path(fleet):
        with closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            yield
        return
    with subprocess.Popen([*PSQL_COMMAND, fleet.catalog], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin and process.stdout
        process.stdin.write(b"BEGIN; LOCK documents, claims, deliveries IN EXCLUSIVE MODE; SELECT 1;\n")
        process.stdin.flush()
        process.stdout.readline()
        yield


def back_up_catalog(fleet: LocalFleet) -> None:
    backup_path = fleet.directory / "catalog-backup"
    if path := find_sqlite_path(fleet):
        with closing(sqlite3.connect(path, timeout=60)) as source, closing(sqlite3.connect(backup_path)) as backup:
            source.backup(backup)
    else:
        subprocess.run(["pg_dump", "--format=custom", "--file", backup_path, fleet.catalog], check=True)


def remove_catalog(fleet: LocalFleet) -> None:
    if path := find_sqlite_path(fleet):
        for old_path in path.parent.glob(path.name + "*"):
            old_path.unlink()
    else:
        run_sql(fleet, "DROP SCHEMA public CASCADE; CREATE SCHEMA public")


def restore_catalog(fleet: LocalFleet) -> None:
    """No process may use the catalog."""
    remove_catalog(fleet)
    backup_path = fleet.directory / "catalog-backup"
    if path := find_sqlite_path(fleet):
        backup_path.rename(path)
    else:
        subprocess.run(["pg_restore", "--single-transaction", "--dbname", fleet.catalog, backup_path], check=True)


def back_up_store(fleet: LocalFleet) -> None:
    subprocess.run(["cp", "-a", fleet.store_directory, fleet.directory / "store-backup"], check=True)


def restore_store(fleet: LocalFleet) -> None:
    shutil.rmtree(fleet.store_directory)
    (fleet.directory / "store-backup").rename(fleet.store_directory)


def adopt_store(fleet: LocalFleet) -> None:
    """Starts the node "ground", and returns once the catalog answers queries."""
    ground = fleet.nodes["ground"]
    ground.start()
    for arguments in ["store", "adopt", "--socket", ground.socket_path], ["usage", "--store", fleet.store_directory]:
        wait_until(lambda: subprocess.run([BINARY, *arguments], capture_output=True).returncode == 0, interval_s=0.2)
