"""A real MinIO on loopback."""

import socket
import subprocess
from pathlib import Path

from local_fleet import REPOSITORY, find_free_port, wait_until

MINIO_PROGRAM = REPOSITORY / "build/minio/bin/minio"
BUCKET = "imagery"
ACCESS_KEY_ID = "test-user"
SECRET_ACCESS_KEY = "test-password"


class MinioServer:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
        self.process: subprocess.Popen[bytes] | None = None
        self.client_environment = {
            "AWS_ENDPOINT_URL_S3": f"http://{self.address}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_SESSION_TOKEN": "",
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }

    def start_process(self, **variables: str) -> None:
        """Returns when BUCKET exists."""
        environment = {
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
        }
        command = [str(MINIO_PROGRAM), "server", "--quiet", "--address", self.address, str(self.directory / "minio")]
        self.process = subprocess.Popen(command, env=environment | variables)
        wait_until(self.create_bucket)

    def create_bucket(self) -> bool:
        return self.send_request(BUCKET, "--request", "PUT").startswith(("HTTP/1.1 200", "HTTP/1.1 409"))

    def send_request(self, path: str, *curl_options: str) -> str:
        """Returns the response with its headers."""
        command = ["curl", "--silent", "--noproxy", "*", "--include", *curl_options]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"http://{self.address}/{path}"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
