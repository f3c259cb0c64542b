"""The guards of `send` should not affect harmless files or other programs."""

import subprocess

import pytest

from local_fleet import BINARY, TENANT, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an S3 secret can have any value")
def test_source_code_that_names_a_secret_is_sent(fleet):
    source, path = fleet.add_node("source", "satellite"), fleet.directory / "upload.py"
    source.start()
    path.write_text('client = connect(\n    aws_secret_access_key=os.environ["KEY"],\n)\n')
    source.send_files(path, exit_code=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lease fails an open with O_NONBLOCK")
def test_waiting_send_lets_another_program_truncate_its_file(fleet):
    source, path = fleet.add_node("source", "satellite", spool_bytes=1_000_000), fleet.directory / "scene"
    source.start()
    path.write_bytes(bytes(600_000))
    source.send_files(path)
    with subprocess.Popen([BINARY, "send", "--retry", "-s", source.socket_path, "-t", TENANT, path]) as sender:
        try:
            wait_until(lambda: source.get_report()["intake"]["refused_files"])
            assert subprocess.run(["truncate", "--size=0", path]).returncode == 0
        finally:
            sender.kill()
