"""The Java SDK in processes that are set up in ordinary ways."""

import itertools
import json
import os
import subprocess
import zipfile
from pathlib import Path

import pytest

from rig import JAVA, PATIENCE, Cluster, Sdk, until
from rig.sdks import JARS

AGENT = ["example.gavel.conformance.Agent", "client"]


def test_it_dials_without_grpcs_list_of_policies(cluster: Cluster, name: str, tmp_path: Path) -> None:
    """A jar that is merged from several may keep only grpc-util's."""
    (core,) = JARS.glob("dependency/grpc-core-*.jar")
    with zipfile.ZipFile(core) as whole, zipfile.ZipFile(tmp_path / "core.jar", "w") as merged:
        for member in whole.namelist():
            if member != "META-INF/services/io.grpc.LoadBalancerProvider":
                merged.writestr(member, whole.read(member))
    jars = [JARS / "conformance.jar", tmp_path / "core.jar", *(set(JARS.glob("dependency/*.jar")) - {core})]

    argv = ["java", "-XX:TieredStopAtLevel=1", "-Xlog:disable", "-cp", ":".join(map(str, jars)), *AGENT]
    call = {"id": 1, "do": "get_job", "key": name, "deadline_ms": 1000 * PATIENCE}
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    answer = subprocess.check_output(argv, input=json.dumps(call), env=env, text=True, timeout=3 * PATIENCE)
    assert json.loads(answer)["code"] == "not_found"


def test_its_messages_do_not_demand_a_recent_protobuf() -> None:
    """MySQL's driver brings one of its own, which Maven may prefer."""
    (sdk,) = JARS.glob("dependency/gavel-sdk-*.jar")
    with zipfile.ZipFile(sdk) as jar:
        assert b"com/google/protobuf/RuntimeVersion" not in jar.read("gavel/v1/Types$JobSpec.class")


def test_a_token_that_is_given_as_a_path_is_not_printed() -> None:
    env = os.environ | {"GAVEL_TOKEN_FILE": "a-secret"}
    done = subprocess.run([*JAVA, *AGENT], input="{}", env=env, text=True, capture_output=True, check=False)
    assert "cannot be read" in done.stderr and "a-secret" not in done.stderr


@pytest.mark.parametrize("sdk", ["java"], indirect=True)
def test_it_follows_a_name_past_the_jvms_cache(sdk: Sdk, cluster: Cluster, name: str, tmp_path: Path) -> None:
    # Unlike the system's resolver, the JVM's stand-in for it heeds case.
    hosts = tmp_path / "hosts"
    spellings = " ".join(map("".join, itertools.product(*(c + c.upper() for c in "gateway"))))
    hosts.write_text(f"127.0.0.2 {spellings}\n")
    sdk.env["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts} -Dsun.net.inetaddr.ttl=3600"
    client = sdk.client([cluster.endpoints[0].replace("127.0.0.1", "gateway")])
    until("it has dialled", lambda: "refused" in client.call("get_job", key=name, deadline_ms=200)["message"])
    hosts.write_text(f"127.0.0.1 {spellings}\n")
    assert client.call("get_job", key=name)["code"] == "not_found"
