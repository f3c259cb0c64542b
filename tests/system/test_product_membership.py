"""Each submission with a product's metadata counts as exactly one member of that product."""

import pytest
import test_tenant_delivery
from local_fleet import TENANT

site = test_tenant_delivery.site


@pytest.mark.parametrize(("product_id", "file_count", "cause"), [
    ("order", "abc", "positive integer"),
    ("order", "2.0", "positive integer"),
    ("order", "0", "positive integer"),
    ("order", "", "positive integer"),
    ("order", "9" * 30, "positive integer"),
    ("a/b", "2", "rules of a file ID"),
    ("order", None, "needs both"),
    (None, "2", "needs both"),
])
def test_invalid_membership_is_refused(fleet, product_id, file_count, cause):
    source = fleet.add_node("source", "satellite")
    source.start()
    metadata = {"crossflow.product": product_id, "crossflow.product_file_count": file_count}
    query = "".join(f"&metadata.{key}={value}" for key, value in metadata.items() if value is not None)
    response = source.send_request("POST", f"/v1/transfers?tenant={TENANT}{query}", b"contents")
    assert response.status == 400 and cause in response.text
    assert source.get_report()["spool"]["files"] == 0


def test_replacement_of_a_replacement_has_a_new_id(site):
    path = site.directory / "scene"
    path.write_text("contents")
    file_ids = [site.source.send_files("--wait", "--product", "order", path)[0]["file_id"]]
    for _ in range(2):
        arguments = "--product", "order", "--replaces", file_ids[-1], path
        [first], [repeated] = site.source.send_files(*arguments), site.source.send_files(*arguments)
        assert first["file_id"] == repeated["file_id"] and first["file_id"] not in file_ids
        file_ids.append(first["file_id"])
