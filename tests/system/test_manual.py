"""The manual's links, its lists of commands and keys, and its procedure for recovering a file."""

import os
import re
import subprocess
from pathlib import Path
from typing import Any

import pytest

from local_fleet import BINARY, REPOSITORY, TENANT, LocalFleet, run_crossflow

KEYS_ON_OTHER_PAGES = {"routing", "coding", "watches"}  # testbed.md and sending.md


def read_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_commands(*words: str) -> list[str]:
    """Returns each command that starts with `words` and has no subcommand."""
    section = run_crossflow(*words, "--help").stdout.partition("Subcommands:")[2]
    names = re.findall(r"^  (\S+)", section, re.MULTILINE)
    return [command for name in names for command in list_commands(*words, name)] or [" ".join(words)]


def test_every_relative_link_has_a_target() -> None:
    broken_links = []
    for page in [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in read_anchors(target)):
                broken_links.append(f"{page.name}: {path}#{anchor}")
    assert broken_links == []


def test_command_reference_lists_every_command() -> None:
    commands = list_commands()
    assert "keys revoke" in commands
    reference = (REPOSITORY / "docs/cli.md").read_text()
    assert [command for command in commands if f"`{command}`" not in reference] == []


@pytest.mark.parametrize(
    "heading",
    ["Top level", "[keys]", "[[ports]]", "[backhaul]", "[[contacts]]", "[[tenants]]", "[store]", "[api]",
     "[operations]", "[log]", "[[watch]]"],
)
def test_configuration_reference_has_the_keys_of_the_parser(fleet: LocalFleet, heading: str) -> None:
    table: dict[str, Any] = {"misspelled_key": 1}
    settings = table if heading == "Top level" else {heading.strip("[]"): [table] if "[[" in heading else table}
    node = fleet.add_node("node", "ground" if heading in ("[store]", "[backhaul]") else "satellite")
    node.settings |= settings
    error = run_crossflow("node", "--check", "--config", node.write_configuration(), exit_code=2).stderr
    parser_keys = set(error.split("the keys of this table are ")[1].strip().split(", "))

    sections = re.split(r"^## `?(.*?)`?$", (REPOSITORY / "docs/configuration.md").read_text(), flags=re.MULTILINE)
    section = sections[sections.index(heading) + 1]
    table_names = {name.strip("[]") for name in sections[1::2]}
    assert parser_keys - set(re.findall(r"`(\w+)`", section)) - table_names - KEYS_ON_OTHER_PAGES == set()
    first_cells = " ".join(re.findall(r"^\| (`.*?) \|", section, re.MULTILINE))
    assert set(re.findall(r"`(\w+)`", first_cells)) - parser_keys == set()


@pytest.mark.parametrize("size_bytes", [100, 100_000], ids=["inline_content", "content_file"])
def test_recovery_procedure_copies_a_conflicting_file_from_the_spool(fleet: LocalFleet, size_bytes: int) -> None:
    source = fleet.add_chain(relay_count=1)
    fleet.start_nodes()
    fleet.nodes["relay-0"].send_files("--wait", "--file-id", "scene", "-", input="other contents")
    source.send_files("--wait", "--file-id", "scene", "-", input="x" * size_bytes, exit_code=6)
    [script] = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/recovery.md").read_text(), re.DOTALL)
    script = script.replace("TENANT", TENANT).replace("FILE_ID", "scene")
    environment = {"PATH": f"{BINARY.parent}:{os.defpath}", "CROSSFLOW_SOCKET": str(source.socket_path)}
    subprocess.run(["bash", "-ec", script], cwd=fleet.directory, env=environment, check=True)
    assert (fleet.directory / "recovered").read_text() == "x" * size_bytes
    assert "cancelled" in source.run_client("cancel", "--wait", "scene").stdout


def test_every_known_issue_names_an_existing_test():
    section = (REPOSITORY / "docs/known-issues.md").read_text()
    cells = re.findall(r"\| (`[^|]*) \|$", section, re.MULTILINE)
    names = re.findall(r"`(\w+)`", " ".join(cells))
    paths = [path for path in (REPOSITORY / "tests").rglob("*") if path.suffix in (".py", ".cpp")]
    identifiers = set(re.findall(r"\w+", "".join(path.read_text() for path in paths)))
    assert names and set(names) - identifiers == set()
