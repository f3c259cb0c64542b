"""Each patch of scripts/check-planted-defects.sh, which is too slow for CI, still applies."""

import re
import subprocess
from pathlib import Path

import pytest

from local_fleet import REPOSITORY


@pytest.mark.parametrize("path", sorted(REPOSITORY.glob("tests/planted_defects/*.patch")), ids=lambda path: path.stem)
def test_patch_names_its_check_and_applies(path: Path) -> None:
    assert re.findall(r"^(Check|Expect): \S", path.read_text(), re.MULTILINE) == ["Check", "Expect"]
    subprocess.run(["patch", "--dry-run", "--force", "--strip=1", "--input", path], cwd=REPOSITORY, check=True)
