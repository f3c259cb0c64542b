"""A connection to the S3 server goes silent without a reset, as after the failover of a load balancer."""

import re

import pytest
import test_tenant_delivery
from local_fleet import create_fleet
from minio_server import BUCKET

site, proxy = test_tenant_delivery.site, test_tenant_delivery.proxy


class SilentHandler(test_tenant_delivery.ProxyHandler):
    """Never answers the first request that matches server.request_pattern."""

    def do_PUT(self):
        if self.server.has_been_silent or not re.match(self.server.request_pattern, self.requestline):
            return self.do_GET()
        self.server.has_been_silent = self.close_connection = True
        self.rfile.read()  # Until the client closes the connection.

    do_POST = do_PUT


@pytest.mark.parametrize("request_pattern", ["PUT .*partNumber", "POST .*uploadId"])
def test_silent_request_is_repeated_on_another_connection(proxy, tmp_path, request_pattern):
    proxy.RequestHandlerClass, proxy.request_pattern, proxy.has_been_silent = SilentHandler, request_pattern, False
    path = tmp_path / "scene"
    path.write_bytes(bytes(12_000_000))
    with create_fleet() as fleet:
        source = fleet.add_chain()
        fleet.nodes["ground"].settings["store"] = {"locations": [f"s3://{BUCKET}"]}
        fleet.start_nodes()
        source.send_files("--wait", "--timeout", "50", path)
    assert proxy.has_been_silent


class StalledStoreHandler(test_tenant_delivery.ProxyHandler):
    """Answers no write of content to the store that gets the first one."""

    def do_PUT(self):
        store = self.path.split("/")[2]
        if "/objects/" not in self.path or self.server.stalled.setdefault("store", store) != store:
            return self.do_GET()
        self.close_connection = True
        self.rfile.read()

    do_POST = do_PUT


@pytest.mark.parametrize("size_bytes", [1000, 12_000_000])
def test_file_leaves_a_stalled_store_before_its_requests_fail(proxy, tmp_path, size_bytes):
    proxy.RequestHandlerClass, proxy.stalled = StalledStoreHandler, {}
    path = tmp_path / "scene"
    path.write_bytes(bytes(size_bytes))
    with create_fleet() as fleet:
        source = fleet.add_chain()
        locations = [f"s3://{BUCKET}/first", f"s3://{BUCKET}/second"]
        fleet.nodes["ground"].settings["store"] = {"locations": locations, "catalog": tmp_path / "catalog.db"}
        fleet.start_nodes()
        source.send_files("--wait", "--timeout", "50", path)
        assert proxy.stalled and fleet.nodes["ground"].get_report()["receiver"]["store_errors"] == 0
        proxy.stalled["store"] = None  # The node's stop waits for the stalled calls.
