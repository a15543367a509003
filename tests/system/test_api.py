"""The HTTP API does what docs/openapi.json says, and a token does no more than its scopes."""

import http.client
import json
import re
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

import jsonschema
import pytest

from conftest import manage_cluster
from local_cluster import REPOSITORY, LocalCluster, wait_until
from test_tickets import get_refusal_cause, sign_ticket

DOCUMENT = json.loads((REPOSITORY / "docs/openapi.json").read_text())
OPERATIONS = [(path, method.upper(), operation) for path, item in DOCUMENT["paths"].items() for method, operation in item.items()]
SCOPES = sorted({operation["x-scope"] for *_, operation in OPERATIONS if "x-scope" in operation})
OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")


def check_nullable_type(validator, expected_type: str, instance: object, schema: dict) -> Iterator:
    if instance is not None or not schema.get("nullable"):
        yield from jsonschema.Draft4Validator.VALIDATORS["type"](validator, expected_type, instance, schema)


def validate_instance(instance: object, schema: dict) -> None:
    validator_class = jsonschema.validators.extend(jsonschema.Draft4Validator, {"type": check_nullable_type})
    validator_class({**schema, "components": DOCUMENT["components"]}).validate(instance)


class ApiClient:
    """Checks each successful request, and each response, against the document."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.address = re.search(r"Dashboard +http://(\S+)/#", cluster.banner)[1]
        self.token = self.create_token("all", *SCOPES)

    def create_token(self, name: str, *scopes: str) -> str:
        return self.cluster.run_command("token", "create", name, "--scope", ",".join(scopes)).stdout.strip()

    def send_request(self, method: str, target: str, body: str | None, token: str) -> tuple[int, str, bytes]:
        connection = http.client.HTTPConnection(self.address, timeout=60)
        connection.request(method, target, body, {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        return response.status, response.headers.get_content_type(), response.read()

    def call_operation(self, method: str, path: str, body: object = None, token: str | None = None, **parameters: object):
        """Returns the status and the decoded body."""
        target = f"{path}?{urllib.parse.urlencode(parameters)}"
        text = None if body is None else json.dumps(body)
        status, content_type, content = self.send_request(method, target, text, self.token if token is None else token)
        operation = DOCUMENT["paths"][path][method.lower()]
        response = operation["responses"]["200"] if status == 200 else DOCUMENT["components"]["responses"]["Error"]
        media_type = response["content"][content_type]
        if status == 200 and body is not None:
            validate_instance(body, operation["requestBody"]["content"]["application/json"]["schema"])
        if content_type != "application/json":
            return status, content
        validate_instance(json.loads(content), media_type["schema"])
        return status, json.loads(content)

    def get_result(self, method: str, path: str, body: object = None, **parameters: object):
        status, result = self.call_operation(method, path, body, **parameters)
        assert status == 200, result
        return result

    def get_stage(self, name: str) -> dict | None:
        return next((stage for stage in self.get_result("GET", "/api/v1/stages")["stages"] if stage["name"] == name), None)


@pytest.fixture(scope="module")
def api(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ApiClient]:
    options = ["--rigs", "3", "--points", "40000", "--encoders", "1", "--archives", "2", "--relays", "2"]
    for cluster in manage_cluster(tmp_path_factory.mktemp("cluster"), options):
        client = ApiClient(cluster)
        wait_until(lambda: client.call_operation("GET", "/api/v1/status")[0] == 200)
        yield client


def test_the_served_document_is_valid_openapi(api: ApiClient) -> None:
    assert api.get_result("GET", "/api/v1/openapi.json", token="") == DOCUMENT
    jsonschema.Draft4Validator(json.loads(OPENAPI_SCHEMA.read_text())).validate(DOCUMENT)
    assert set(re.findall(r"\w+:\w+", api.cluster.run_command("token", "create", "--help").stdout)) >= set(SCOPES)


def test_each_operation_needs_its_scope_and_takes_its_parameters(api: ApiClient) -> None:
    for scope in SCOPES:
        name = scope.replace(":", "-")
        token = api.create_token(name, scope)
        other_token = api.create_token(f"not-{name}", *(other for other in SCOPES if other != scope))
        for path, method, operation in OPERATIONS:
            if operation.get("x-scope") != scope:
                continue
            assert [api.call_operation(method, path, token=text)[0] for text in ("", token + "0", other_token)] == [401, 401, 403]
            references = operation.get("parameters", [])
            declared = [DOCUMENT["components"]["parameters"].get(entry.get("$ref", "").split("/")[-1], entry) for entry in references]
            # The server reads the parameters in order, and so never runs the operation.
            parameters = {entry["name"]: "x" for entry in declared}
            error = api.call_operation(method, path, token=token, **parameters, other="x")[1]["error"]
            assert error == 'query parameter "other" is unknown'
            for required in (entry["name"] for entry in declared if entry["required"]):
                assert api.call_operation(method, path, token=token)[1]["error"] == f'query parameter "{required}" is required'
    for path, item in DOCUMENT["paths"].items():
        status, _, content = api.send_request("OPTIONS", path, None, api.token)
        assert (status, set(re.findall(r"[A-Z]{3,}", content.decode()))) == (405, {method.upper() for method in item})
    assert api.send_request("POST", "/api/status", None, api.token)[0] == 404


def test_a_token_ends_with_its_revocation_or_expiry(api: ApiClient) -> None:
    run_command = api.cluster.run_command
    revoked = api.create_token("old-shop", "status:read")
    expiring = run_command("token", "create", "brief", "--scope", "status:read", "--valid-for", 2).stdout.strip()
    assert api.call_operation("GET", "/metrics", token=revoked)[0] == 200
    assert "exists" in run_command("token", "create", "old-shop", "--scope", "reports:read", check=False).stderr
    assert re.search(r"old-shop +never +status:read\n", run_command("token", "list").stdout)
    assert revoked.split(".")[-1] not in (api.cluster.credentials / "api.tokens/old-shop.json").read_text()
    run_command("token", "revoke", "old-shop")
    for token in (revoked, "voxcast.../ca.key.0", "voxcast."):
        assert api.call_operation("GET", "/metrics", token=token)[0] == 401
    time.sleep(3)
    assert api.call_operation("GET", "/metrics", token=expiring) == (401, {"error": "token brief has expired"})


def test_a_stage_with_any_name_is_added_changed_and_removed(api: ApiClient) -> None:
    name = "../Bühne & 1+1"
    box = {"from_m": [0, 0, 0], "to_m": [1, 2, 1], "priority": 3}
    api.get_result("PATCH", "/api/v1/stages/settings", {"color_quality": 70, "priority_boxes": [box, box]}, stage=name)
    api.get_result("PATCH", "/api/v1/stages/settings", {"max_viewer_mbps": 2.5, "priority_boxes": [box]}, stage=name)
    stage = api.get_stage(name)
    assert stage["state"] == "rehearsal"
    assert [stage["settings"][key] for key in ("color_quality", "max_viewer_mbps", "priority_boxes")] == [70, 2.5, [box]]
    assert set(stage["settings"]) == set(DOCUMENT["components"]["schemas"]["StageSettings"]["properties"])
    assert api.get_result("PATCH", "/api/v1/stages/settings", stage["settings"], stage=name) == stage["settings"]

    api.get_result("PUT", "/api/v1/stages/state", {"state": "hold"}, stage=name)
    outdated = {"state": "live", "expected_change_time": stage["state_change_time"]}
    assert api.call_operation("PUT", "/api/v1/stages/state", outdated, stage=name)[0] == 409
    assert f"hold       {name}" in api.cluster.run_command("stage", "list").stdout
    api.get_result("DELETE", "/api/v1/stages", stage=name)
    assert api.get_stage(name) is None
    assert api.call_operation("PUT", "/api/v1/stages/state", {"state": "live"}, stage=name)[0] == 404
    assert api.get_result("GET", "/api/v1/stages/preview", stage="main").startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("method", "target", "body", "message"),
    [
        ("PATCH", "stages/settings?stage=main", '{"max_viewer_mbps": -1}', "max_viewer_mbps = -1"),
        ("PATCH", "stages/settings?stage=main", '{"color_quality": 60.5}', "expected an integer"),
        ("PATCH", "stages/settings?stage=main", '{"colour": 1}', "not a known key"),
        ("PATCH", "stages/settings?stage=main", '{"initial_state": "live"}', "without initial_state"),
        ("PATCH", "stages/settings?stage=main", '{"volume_m":' + "[" * 4000 + "]" * 4000 + "}", "a stage's keys"),
        ("PATCH", "stages/settings?stage=%2A", "{}", "stage name"),
        ("PUT", "stages/state?stage=main", '{"state": "paused"}', 'state is "paused"'),
        ("PUT", "stages/state?stage=main", '{"state": "hold", "expected_time": 1}', '"expected_time" is unknown'),
        ("PUT", "stages/state?stage=main", '{"state": "hold", "expected_change_time": "1"}', "must be an integer"),
        ("PUT", "stages/state?stage=main&stage=side", '{"state": "hold"}', "given twice"),
        ("POST", "stages/cues?stage=main", '{"text": 1}', "must be strings"),
        ("POST", "revocations", "order-1", "invalid JSON"),
        ("POST", "revocations", '{"tickets": [4711]}', "array of strings"),
        ("POST", "revocations", '{"tickets": []}', "expected 1 to 100"),
        ("GET", "reports/show?show=last", None, "expected an integer"),
        ("GET", "reports/show?format=xml", None, "json or csv"),
        ("GET", "reports/ticket?id=%zz", None, "malformed"),
        ("GET", "reports/ticket?id=" + "x" * 65, None, "65 bytes"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_bad_input_is_named(api: ApiClient, method: str, target: str, body: str | None, message: str) -> None:
    status, _, content = api.send_request(method, f"/api/v1/{target}", body, api.token)
    assert status == 400 and message in json.loads(content)["error"]


def test_a_shop_checks_a_claim_and_revokes_the_ticket(api: ApiClient) -> None:
    token = api.create_token("shop", "tickets:revoke", "reports:read")
    ticket = sign_ticket(api.cluster, jti="order 1/2+3")
    api.cluster.wait_until_playing("--ticket", ticket)
    wait_until(lambda: api.get_result("GET", "/api/v1/reports/ticket", token=token, id="order 1/2+3")["viewings"])
    (show,) = api.get_result("GET", "/api/v1/reports/shows", token=token, stage="main")["shows"]
    assert api.get_result("GET", "/api/v1/reports/show", token=token, show=show["show_id"])["ticket_count"] >= 1
    assert b'\r\n"order 1/2+3",' in api.get_result("GET", "/api/v1/reports/show", token=token, format="csv")
    assert api.call_operation("GET", "/api/v1/reports/show", token=token, stage="other")[0] == 404
    result = api.get_result("POST", "/api/v1/revocations", {"tickets": [ticket, "order-2"]}, token=token)
    assert result == {"ticket_ids": ["order 1/2+3", "order-2"], "unreachable_relays": []}
    assert get_refusal_cause(api.cluster, ticket) == "ticket_revoked"


def test_a_cue_reaches_a_viewer(api: ApiClient) -> None:
    body = {"text": "Guten Abend", "channel": "subtitles.de", "duration_seconds": 60}
    capture_time_us = api.get_result("POST", "/api/v1/stages/cues", body, stage="main")["capture_time_us"]
    (cue,) = wait_until(lambda: api.cluster.watch_stage(duration_s=0.9).get("cues"))
    assert (cue["text"], cue["channel"], cue["capture_time_us"]) == ("Guten Abend", "subtitles.de", capture_time_us)


def test_caps_limit_the_bytes_and_raise_the_capacity(api: ApiClient) -> None:
    def measure_mbps(ticket_id: str, **claims: float) -> float:
        api.cluster.watch_stage("--ticket", sign_ticket(api.cluster, jti=ticket_id, **claims), duration_s=4)

        def find_viewing() -> dict | None:
            viewings = api.get_result("GET", "/api/v1/reports/ticket", id=ticket_id)["viewings"]
            return next((viewing for viewing in viewings if viewing["end_cause"] == "left"), None)

        return wait_until(find_viewing)["sent_bytes"] * 8e-6 / 4

    def get_stage_status() -> dict:
        return api.get_result("GET", "/api/v1/status")["stages"][0]

    stage = wait_until(lambda: ((stage := get_stage_status())["viewer_mbps"] or 0) > 1.5 and stage)
    assert 0 < stage["spare_full_rate_viewer_count"] <= 2 * 1000 / stage["viewer_mbps"] * 1.01
    assert re.search(r"\d+ viewers at the [\d.]+ Mbit/s of stage main", api.cluster.run_command("status").stdout)
    assert measure_mbps("capped", max_mbps=1) < 1.1
    api.get_result("PATCH", "/api/v1/stages/settings", {"max_viewer_mbps": 1}, stage="main")
    wait_until(lambda: get_stage_status()["viewer_mbps"] == 1)
    assert measure_mbps("uncapped") < 1.1
    api.get_result("PATCH", "/api/v1/stages/settings", {"max_viewer_mbps": 0}, stage="main")
