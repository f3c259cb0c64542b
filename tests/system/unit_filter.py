"""Executes its arguments under the SystemCallFilter= of the packaged unit, which systemd-analyze expands."""

import ctypes
import errno
import os
import re
import subprocess
import sys
from pathlib import Path

UNIT_PATH = Path(__file__).resolve().parents[2] / "packaging/crossflow@.service"
SECCOMP_ALLOW, SECCOMP_ERRNO = 0x7FFF0000, 0x00050000


def expand_names(names: list[str]) -> set[str]:
    calls = {name for name in names if not name.startswith("@")}
    if groups := set(names) - calls:
        listing = subprocess.check_output(["systemd-analyze", "syscall-filter", *groups], text=True)
        calls |= expand_names(re.findall(r"^ +([@\w-]+)$", listing, re.MULTILINE))
    return calls


if __name__ == "__main__":
    [filter_text] = re.findall(r"^SystemCallFilter=(.*)", UNIT_PATH.read_text(), re.MULTILINE)
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(SECCOMP_ERRNO | errno.EPERM))
    for call in expand_names(filter_text.split()):
        seccomp.seccomp_rule_add(context, SECCOMP_ALLOW, seccomp.seccomp_syscall_resolve_name(call.encode()), 0)
    assert seccomp.seccomp_load(context) == 0
    os.execvp(sys.argv[1], sys.argv[1:])
