"""Two types with one name violate the one-definition rule, which neither the compiler nor the linker reports."""

import re
from collections import Counter
from pathlib import Path


def find_repeated_types(source_directory: Path) -> list[str]:
    pattern = re.compile(r"^(?:class|struct|enum class) (\w+)(?: final)?(?: : .*)? \{", re.MULTILINE)
    counts = Counter(name for path in source_directory.rglob("*.hpp") for name in pattern.findall(path.read_text()))
    assert counts
    return sorted(name for name, count in counts.items() if count > 1)


def test_each_type_has_one_definition() -> None:
    assert find_repeated_types(Path(__file__).resolve().parents[1] / "src") == []


def test_repeated_type_is_reported(tmp_path: Path) -> None:
    (tmp_path / "first.hpp").write_text("class Events {\n};\nclass Node;\n")
    (tmp_path / "second.hpp").write_text("struct Events final : Node {\n};\nclass Node {\n};\n")
    assert find_repeated_types(tmp_path) == ["Events"]
