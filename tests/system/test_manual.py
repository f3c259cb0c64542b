"""The manual's links, its list of commands, and its procedure for recovering a file."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from local_fleet import BINARY, REPOSITORY, TENANT, LocalFleet, run_crossflow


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
