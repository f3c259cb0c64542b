"""The guards of `send` should not affect harmless files or other programs."""

import subprocess
from pathlib import Path

import pytest
from local_fleet import BINARY, TENANT, TIMEOUT_S, wait_until
from test_send_integrity import FILE_BYTES, send_with_overwrite
from watching import pause_process


def test_source_code_that_names_a_secret_is_sent(fleet):
    source, path = fleet.add_node("source", "satellite"), fleet.directory / "upload.py"
    source.start()
    for text in [
        'client = connect(\n    aws_secret_access_key=os.environ["KEY"],\n)\n',
        "aws_secret_access_key=credentials['SecretAccessKey'])\n",
        'AWS_SECRET_ACCESS_KEY = os.getenv("KEY")\n',
        "    aws_secret_access_key=self.secret_key,\n",
        'export AWS_SECRET_ACCESS_KEY="$KEY"\n',
        "AWS_SECRET_ACCESS_KEY: ${{ secrets.KEY }}\n",
        '{"event": "login", "SecretAccessKey": "REDACTED"}\n',
    ]:
        path.write_text(text)
        source.send_files(path, exit_code=0)


def test_waiting_send_lets_another_program_truncate_its_file(fleet):
    source, path = fleet.add_node("source", "satellite", spool_bytes=1_000_000), fleet.directory / "scene"
    source.start()
    path.write_bytes(bytes(600_000))
    source.send_files(path)

    def truncate_between_attempts():
        with pause_process(sender):
            if any("LEASE" in entry.read_text() for entry in Path(f"/proc/{sender.pid}/fdinfo").iterdir()):
                return False
            assert subprocess.run(["truncate", "--size=0", path]).returncode == 0
            return True

    with subprocess.Popen([BINARY, "send", "--retry", "-s", source.socket_path, "-t", TENANT, path]) as sender:
        try:
            wait_until(lambda: source.get_report()["intake"]["refused_files"])
            wait_until(truncate_between_attempts, timeout_s=30)
            assert sender.wait(TIMEOUT_S) == 6
        finally:
            sender.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lease fails an open with O_NONBLOCK")
def test_send_lets_another_program_truncate_its_file_during_the_read(fleet):
    source, path = fleet.add_node("source", "satellite"), fleet.directory / "scene"
    source.start()
    path.write_bytes(bytes(FILE_BYTES))
    results = []
    send_with_overwrite(source, [], path, lambda: results.append(subprocess.run(["truncate", "--size=0", path])))
    assert results[0].returncode == 0
