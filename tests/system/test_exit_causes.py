"""The exit code of a command names the true cause."""

import shutil
import signal

import test_tenant_delivery
from api_proxy import intercept_requests
from local_fleet import TENANT, run_crossflow

site = test_tenant_delivery.site


def test_ground_node_that_dies_during_a_status_query_is_unavailable(site):
    def kill_ground_node():
        if site.ground.process:
            site.ground.stop(signal.SIGKILL)

    with intercept_requests(site.ground, b"GET /v1/node ", kill_ground_node) as socket_path:
        run_crossflow("status", "--socket", socket_path, f"{TENANT}/scene", exit_code=4)


def test_verification_accepts_that_all_files_were_removed(site):
    arguments = ["releases", "verify", "--store", site.directory / "store", "--tenant", TENANT, "--skip-removed",
                 "--ca", site.directory / "keys/ca.crt"]
    site.send_file("scene")
    run_crossflow(*("other" if argument == TENANT else argument for argument in arguments), exit_code=5)
    shutil.rmtree(site.directory / "store" / TENANT / "scene")
    assert "1 releases that were taken or removed" in run_crossflow(*arguments).stderr
    run_crossflow(*arguments, "scene", exit_code=5)
