"""FUSE can cache the reply to a `stat` that was in flight during a rename."""

import shutil
import subprocess

import pytest

from local_fleet import wait_until
from watching import add_watching_source, list_transfers, wait_for_watch

STALE_DIRECTORY_SOURCE = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
int stat(const char* path, struct stat* status) {
  const int result = CALL_NEXT(stat, path, status);
  if (result == 0 && status->st_mode == (S_IFDIR | 0751)) status->st_ctim.tv_sec -= 3600;
  return result;
}
int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result = CALL_NEXT(statx, directory, path, flags, mask, status);
  if (result == 0 && status->stx_mode == (S_IFDIR | 0751) && !(flags & AT_STATX_FORCE_SYNC))
    status->stx_ctime.tv_sec -= 3600;
  return result;
}
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_cached_change_time_of_the_parent_voids_no_directory_rename(fleet):
    library_path = fleet.directory / "stale_directory.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", "-xc", "-o", library_path, "-"],
                   input=STALE_DIRECTORY_SOURCE, text=True, check=True)
    source, directory = add_watching_source(fleet, completion="observed")
    directory.chmod(0o751)  # The library affects only directories with this mode.
    source.environment |= {"LD_PRELOAD": str(library_path), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    source.start()
    wait_for_watch(source, directory)
    (directory / "pass.tmp").mkdir()
    (directory / "pass.tmp/scene").write_text("pixels")
    (directory / "pass.tmp").rename(directory / "pass")
    wait_until(lambda: [transfer["name"] for transfer in list_transfers(source)] == ["pass/scene"], 30)
