"""The limit of inotify instances does not change what is sent."""

import os
import shutil
import subprocess

import pytest

from fat_status import FAT_MODE, make_fat_environment
from test_send_integrity import make_send_command
from unix_users import PRODUCER_ID, can_run

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")


def get_limit_prefix(instance_count):
    script = f'echo {instance_count} > /proc/sys/user/max_inotify_instances; exec "$@"'
    return ["unshare", "--map-root-user", "sh", "-ec", script, "sh"]


@pytest.mark.skipif(not can_run([*get_limit_prefix(1), "true"]), reason="cannot use user namespaces")
@pytest.mark.parametrize("instance_count", [0, 1])
def test_move_without_leases_needs_one_inotify_instance(fleet, instance_count):
    source = fleet.add_chain()
    source.start()
    directory = fleet.directory / "scenes"
    directory.mkdir()
    for index in range(100):
        path = directory / str(index)
        path.write_text("pixels")
        path.chmod(FAT_MODE)
        os.chown(path, PRODUCER_ID, 0)  # The command gets no lease.
    command = make_send_command(source.socket_path, "--move", "--assume-finished", directory)
    result = subprocess.run([*get_limit_prefix(instance_count), *command], capture_output=True, text=True,
                            env=os.environ | make_fat_environment(fleet.directory))
    assert len(list(directory.glob("*"))) == (0 if instance_count else 100), result.stderr
    assert ("max_user_instances" in result.stderr) == (instance_count == 0)
