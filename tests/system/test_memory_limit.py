"""A satellite admits files by the memory limit of its cgroup."""

import pytest

from local_fleet import TENANT
from unix_users import needs_mounts

LIMIT_BYTES = 3 << 20

# Replaces both kernel interfaces in a private mount namespace, so that the test changes no real cgroup.
MOCK_CGROUP_SCRIPT = """
mount --bind "$1/hierarchy" /sys/fs/cgroup && mount --bind "$1/membership" /proc/$$/cgroup && shift && exec "$@"
"""


@needs_mounts
@pytest.mark.parametrize(("membership", "limit_path", "limit_text", "is_limited"), [
    ("0::/slice/node", "slice/node/memory.max", LIMIT_BYTES, True),
    ("0::/slice/node", "slice/memory.max", LIMIT_BYTES, True),
    ("0::/", "memory.max", LIMIT_BYTES, True),
    ("5:cpu:/\n4:memory:/slice/node\n0::/", "memory/slice/memory.limit_in_bytes", LIMIT_BYTES, True),
    ("0::/slice/node", "slice/node/memory.max", "max", False),
    ("0::/slice/node", "other/memory.max", LIMIT_BYTES, False),
])
def test_admission_follows_the_cgroup(fleet, tmp_path, membership, limit_path, limit_text, is_limited):
    limit_file = tmp_path / "hierarchy" / limit_path
    limit_file.parent.mkdir(parents=True)
    limit_file.write_text(f"{limit_text}\n")
    (tmp_path / "membership").write_text(f"{membership}\n")
    source = fleet.add_node("source", "satellite")
    source.command_prefix = ["unshare", "--mount", "sh", "-c", MOCK_CGROUP_SCRIPT, "sh", str(tmp_path)]
    source.start()
    name = "/".join(["n" * 250] * 4)
    for _ in range(300):
        response = source.send_request("POST", f"/v1/transfers?tenant={TENANT}&name={name}", b"contents")
        if response.status != 201:
            break
    assert (response.status != 201 and "memory" in response.text) == is_limited, response.text
