"""Submits the descriptor of a FUSE file whose reads or closes get no answer. Run it in its own mount namespace.

Usage: stalled_fuse_client.py MOUNT_POINT SOCKET read|close|overlay. It prints a line at the node's first such request,
or if the node refuses to read the file, and then waits to be killed. `overlay` stalls a read through an overlayfs.
"""

import ctypes
import errno
import os
import socket
import stat
import struct
import sys
import threading

from local_fleet import TENANT

FUSE_LOOKUP, FUSE_GETATTR, FUSE_OPEN, FUSE_READ, FUSE_STATFS, FUSE_FLUSH, FUSE_INIT = 1, 3, 14, 15, 17, 25, 26
FILE_BYTES = 2 << 20


def pack_attributes(inode: int) -> bytes:
    mode = stat.S_IFDIR | 0o700 if inode == 1 else stat.S_IFREG | 0o600
    return struct.pack("6Q10I", inode, FILE_BYTES, FILE_BYTES // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def serve_requests(device: int, stalled_opcode: int, has_stalled: threading.Event) -> None:
    while True:
        _, opcode, unique, inode, _, _, thread_id = struct.unpack_from("IIQQIII", os.read(device, 1 << 20))
        if opcode == stalled_opcode and thread_id != os.getpid():
            has_stalled.set()
            continue
        body = {
            FUSE_INIT: struct.pack("4I2H2I", 7, 19, 0, 0, 0, 0, 4096, 0)[:24],
            FUSE_LOOKUP: struct.pack("4Q2I", 2, 0, 3600, 3600, 0, 0) + pack_attributes(2),
            FUSE_GETATTR: struct.pack("Q2I", 3600, 0, 0) + pack_attributes(inode),
            FUSE_OPEN: struct.pack("Q2I", 0, 0, 0),
            FUSE_STATFS: bytes(80),
        }.get(opcode, b"")
        error = 0 if body or opcode == stalled_opcode else -errno.ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


def main(mount_point: str, socket_path: str, operation: str) -> None:
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id={os.geteuid()},group_id={os.getegid()}"
    if ctypes.CDLL(None).mount(b"stalled", mount_point.encode(), b"fuse", 0, options.encode()) != 0:
        sys.exit("cannot mount a FUSE file system")
    stalled_opcode = FUSE_FLUSH if operation == "close" else FUSE_READ
    has_stalled = threading.Event()
    threading.Thread(target=serve_requests, args=[device, stalled_opcode, has_stalled], daemon=True).start()
    if operation == "overlay":
        lower_path, mount_point = mount_point, f"{mount_point}-overlay"
        os.mkdir(mount_point)
        options = f"lowerdir={mount_point}:{lower_path}"
        if ctypes.CDLL(None).mount(b"overlay", mount_point.encode(), b"overlay", 0, options.encode()) != 0:
            sys.exit("cannot mount an overlayfs")
    if operation != "close":
        # After ENOSYS for this close, the kernel sends no further FUSE_FLUSH, whose wait not even SIGKILL would end.
        os.close(os.open(f"{mount_point}/scene", os.O_RDONLY))
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        header = f"POST /v1/transfers?tenant={TENANT}&descriptor=copy HTTP/1.1\r\nContent-Length: 1\r\n"
        header += "Expect: 100-continue\r\n\r\n"
        descriptor = os.open(f"{mount_point}/scene", os.O_RDONLY)
        socket.send_fds(connection, [header.encode()], [descriptor])
        os.close(descriptor)  # During this process's exit, no thread would answer the close.
        if operation != "close":
            threading.Thread(target=lambda: connection.recv(1) and has_stalled.set(), daemon=True).start()
        has_stalled.wait()
        print("stalled", flush=True)
        threading.Event().wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
