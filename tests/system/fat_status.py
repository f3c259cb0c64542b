"""Gives a process the file status of the kernel's FAT, which a test machine need not have."""

import subprocess
from pathlib import Path

FAT_MODE = 0o751  # Only regular files with this mode are affected.
SOURCE = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/vfs.h>

static long round_time(long seconds) { return seconds < 315532800 ? 315532800 : seconds / 2 * 2; }
static long get_inode_offset(void) { return getenv("INODE_OFFSET") ? atol(getenv("INODE_OFFSET")) : 0; }

static int convert_status(int result, struct stat* status) {
  if (result != 0 || status->st_mode != (S_IFREG | FAT_MODE)) return result;
  status->st_ctim = status->st_mtim = (struct timespec){round_time(status->st_mtim.tv_sec), 0};
  status->st_ino += get_inode_offset();
  return 0;
}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
int stat(const char* path, struct stat* status) { return convert_status(CALL_NEXT(stat, path, status), status); }
int lstat(const char* path, struct stat* status) { return convert_status(CALL_NEXT(lstat, path, status), status); }
int fstat(int file, struct stat* status) { return convert_status(CALL_NEXT(fstat, file, status), status); }
int fstatat(int directory, const char* path, struct stat* status, int flags) {
  return convert_status(CALL_NEXT(fstatat, directory, path, status, flags), status);
}
int statfs(const char* path, struct statfs* volume) {
  struct stat status;
  const int is_fat = stat(path, &status) == 0 && status.st_mode == (S_IFREG | FAT_MODE);
  const int result = CALL_NEXT(statfs, path, volume);
  if (is_fat) volume->f_type = 0x4d44;
  return result;
}
int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result = CALL_NEXT(statx, directory, path, flags, mask, status);
  if (result != 0 || status->stx_mode != (S_IFREG | FAT_MODE)) return result;
  status->stx_ctime = status->stx_mtime = (struct statx_timestamp){round_time(status->stx_mtime.tv_sec), 0};
  status->stx_btime.tv_nsec -= status->stx_btime.tv_nsec % 10000000;
  status->stx_ino += get_inode_offset();
  return 0;
}
"""


def make_fat_environment(build_directory: Path) -> dict[str, str]:
    """The variable INODE_OFFSET then changes the inode numbers, as a new mount does."""
    path = build_directory / "fat_status.so"
    command = ["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", f"-DFAT_MODE={FAT_MODE}", "-xc", "-o", str(path), "-"]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(path), "ASAN_OPTIONS": "verify_asan_link_order=0"}
