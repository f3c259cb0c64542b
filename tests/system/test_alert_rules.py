"""The example alerting rules, as Prometheus evaluates them."""

import json
import subprocess

import pytest

from local_fleet import REPOSITORY

PROMTOOL = REPOSITORY / "build/promtool"
DURATION_MIN = 180

pytestmark = pytest.mark.skipif(not PROMTOOL.exists(), reason="run scripts/install-promtool.sh")


@pytest.mark.parametrize(("metric", "job", "value", "expected_alert"), [
    ("crossflow_sender_undeliverable_transfers", "crossflow-fleet", 1, "CrossflowFileUndeliverable"),
    ("crossflow_sender_undeliverable_transfers", "crossflow-fleet", 0, None),
    ("crossflow_tenant_oldest_unsent_age_seconds", "crossflow-fleet", 7 * 3600, "CrossflowFileWaitsLong"),
    ("crossflow_tenant_oldest_unsent_age_seconds", "crossflow-fleet", 5 * 3600, None),
    ("crossflow_tenant_missing_files", "crossflow-fleet", 1, "CrossflowFilesMissing"),
    ("up", "crossflow-fleet", 0, "CrossflowScrapeFails"),
    ("up", "crossflow-fleet", 1, None),
    ("up", "database", 0, None),
])
def test_alert_follows_a_constant_state(tmp_path, metric, job, value, expected_alert):
    """No counter changes here, as after a restart between two contacts."""
    samples = [{"labels": f'{{alertname="{expected_alert}"}}', "value": 1}] if expected_alert else []
    test = {
        "interval": "1m",
        "input_series": [{"series": f'{metric}{{job="{job}",instance="a"}}', "values": f"{value}+0x{DURATION_MIN}"}],
        "promql_expr_test": [{
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{DURATION_MIN}m",
            "exp_samples": samples,
        }],
    }
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "examples/alerts.yml")], "tests": [test]}))
    result = subprocess.run([PROMTOOL, "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
