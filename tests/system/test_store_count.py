"""`node --check` compares store.locations with the catalog."""

from local_fleet import run_crossflow


def test_check_refuses_a_store_that_the_catalog_lacks(fleet):
    source = fleet.add_chain()
    ground, added = fleet.nodes["ground"], fleet.directory / "added"
    added.mkdir()
    fleet.start_nodes()
    source.send_files("--wait", "-", input="x")
    ground.settings["store"]["locations"].append(added)
    assert "store add" in run_crossflow("node", "--check", "-c", ground.write_configuration(), exit_code=2).stderr
    assert ground.send_request("POST", f"/v1/stores?location={added}").status == 200
    ground.stop()
    run_crossflow("node", "--check", "-c", ground.configuration_path)
