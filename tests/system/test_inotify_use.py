"""Neither the limit of inotify instances nor the bounds of a read of events change what is sent."""

import os
import shutil
import subprocess

import pytest

from fat_status import FAT_MODE, make_fat_environment
from local_fleet import wait_until
from test_send_integrity import make_send_command
from test_watch_declarations import list_sizes
from test_watch_temporary_names import start_watch_with_mount
from unix_users import PRODUCER_ID, can_run, needs_mounts
from watching import list_transfers, pause_process, wait_for_watch

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")

SPLIT_READ_SOURCE = r"""
#include <dlfcn.h>
#include <sys/ioctl.h>

/* If exactly RENAME_COUNT renames with short names are queued, each read ends between the events of one. */
int ioctl(int descriptor, unsigned long request, ...) {
  __builtin_va_list arguments;
  __builtin_va_start(arguments, request);
  int* value = __builtin_va_arg(arguments, int*);
  __builtin_va_end(arguments);
  const int result = ((__typeof__(&ioctl))dlsym(RTLD_NEXT, "ioctl"))(descriptor, request, value);
  static int split_descriptor = -1;
  if (result != 0 || request != FIONREAD) return result;
  if (*value == 64 * RENAME_COUNT) {
    split_descriptor = descriptor;
    *value = 32;
  } else if (descriptor == split_descriptor) {
    if (*value > 64) *value = 64;
    else split_descriptor = -1;
  }
  return result;
}
"""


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


@needs_mounts
@pytest.mark.parametrize("has_marker, rename_count", [(False, 1), (True, 1), (True, 16), pytest.param(
    True, 17, marks=pytest.mark.xfail(strict=False, raises=AssertionError, reason="the further reads are bounded"))])
def test_read_between_the_events_of_a_rename_finishes_no_later_file(fleet, monkeypatch, has_marker, rename_count):
    library_path = fleet.directory / "split_read.so"
    compiler_command = ["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", f"-DRENAME_COUNT={rename_count}"]
    subprocess.run([*compiler_command, "-xc", "-o", library_path, "-"], input=SPLIT_READ_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    source, directory = start_watch_with_mount(fleet, "")
    paths = [directory / str(index) for index in range(5)]  # Most of them change within one clock tick.
    other_paths = [directory / f"other-{index}.tmp" for index in range(rename_count - 1)]
    for other_path in other_paths:
        other_path.mkdir()
    for path in paths:
        staging_path = path.with_suffix(".tmp")
        staging_path.mkdir()
        wait_for_watch(source, directory)
        with pause_process(source.process):
            other_paths = [other_path.rename(directory / f"{path.name}-{index}.tmp")
                           for index, other_path in enumerate(other_paths)]
            (staging_path / "finished").write_bytes(bytes(6))
            if has_marker:
                (staging_path / ".done").write_bytes(b"")
            staging_path.rename(path)
            (path / "partial").write_bytes(bytes(3))
        wait_until(lambda: f"{path.name}/finished" in {transfer["name"] for transfer in list_transfers(source)})
    assert list_sizes(source, directory) == [6] * len(paths)
