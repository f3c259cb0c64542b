"""A gateway's own page with status 200 is no evidence that the S3 server has executed a request."""

import re

import pytest
import test_tenant_delivery
from local_fleet import TENANT, create_fleet, run_crossflow
from minio_server import BUCKET

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy
PAGE = b"<html><head><title>Maintenance</title></head><body><h1>Try again later</h1></body></html>"


class GatewayHandler(test_tenant_delivery.ProxyHandler):
    """Answers the first server.page_count requests that match server.request_pattern with PAGE."""

    def do_POST(self):
        if self.server.page_count == 0 or not re.match(self.server.request_pattern, self.requestline):
            return self.do_GET()
        self.server.page_count -= 1
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response_only(200)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", len(PAGE))
        self.end_headers()
        self.wfile.write(PAGE)

    do_DELETE = do_POST


@pytest.mark.parametrize("page_count", [0, 1])
def test_page_instead_of_a_completion_loses_no_file(site, proxy, page_count):
    proxy.RequestHandlerClass, proxy.request_pattern, proxy.page_count = GatewayHandler, "POST .*uploadId", page_count
    site.send_file("scene")
    assert site.run_releases("deliver", "--to", f"s3://{BUCKET}", "--remove-after", "0s") == ["scene"]
    is_in_bucket = proxy.minio.send_request(f"{BUCKET}/scene").startswith("HTTP/1.1 200")
    is_in_store = (site.directory / "store" / TENANT / "scene/scene").exists()
    assert is_in_bucket or is_in_store


@pytest.mark.parametrize("page_count", [0, 1])
def test_page_instead_of_a_deletion_skips_no_removal(site, proxy, page_count):
    proxy.RequestHandlerClass, proxy.request_pattern, proxy.page_count = GatewayHandler, "DELETE .*objects", page_count
    with create_fleet() as fleet:
        source = fleet.add_chain()
        fleet.nodes["ground"].settings["store"] = {"locations": [f"s3://{BUCKET}"]}
        fleet.start_nodes()
        source.send_files("--wait", "-", input="x")
        for _ in range(2):
            run_crossflow("releases", "deliver", "--store", f"s3://{BUCKET}", "--tenant", TENANT, "--to", site.inbox,
                          "--remove-after", "0s")
    assert "/objects/" not in proxy.minio.send_request(f"{BUCKET}?list-type=2")
