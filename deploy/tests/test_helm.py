"""Founds and installs the chart as docs/operating/containers.md says, and takes pods and volumes away under load."""

import json
import os
from contextlib import closing
from pathlib import Path

import pytest
from common import attempt, run, until
from engine import Engine
from kubernetes import Nodes, control_plane
from traffic import Caller, call

pytestmark = pytest.mark.release
SERVICE = "gavel.shop.svc.cluster.local:7400"
SECOND_DEVICE = "--set=replicas.witness.className=second-device"
IN_MEMORY = "--set=replicas.witness.lasting=false"
THREE = "--set=replicas.count=3"


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    with (
        closing(Engine(tmp_path / "engine")) as engine,
        control_plane(tmp_path / "kubernetes", monkeypatch),
        Nodes(engine) as nodes,
    ):
        yield nodes


@pytest.fixture
def chart(source):
    return source / "deploy/helm"


def install(chart, *values):
    run(chart / "found", "shop", "gavel", *values)
    run("helm", "install", "gavel", chart, "--namespace=shop", *values)
    until_rolled_out()
    run("gavel", "token", "create", "--role=admin", "--name=test", "--out=admin.token")
    return Caller([SERVICE], "admin.token")


def until_rolled_out():
    for workload in "statefulset/gavel", "deployment/gavel-gateway":
        run("kubectl", "rollout", "status", workload, "--timeout=3m")


def address(pod):
    return f"{pod}.gavel-replicas.shop.svc.cluster.local:7401"


def until_ready(caller, *pods):
    until(f"{pods} are ready", lambda: {caller.call("GET", "/readyz", address=address(it))[0] for it in pods} == {200})


def kill(nodes, *pods):
    nodes.down |= set(pods)
    until("they are dead", lambda: all(it.name not in pods for it in list(nodes.pods.values())))


def replace(nodes, *pods, wipe=False):
    kill(nodes, *pods)
    if wipe:
        run("kubectl", "delete", "pvc", *(f"data-{pod}" for pod in pods))
    run("kubectl", "delete", "pod", *pods)
    nodes.down -= set(pods)


def gavel(*argv, at):
    files = {"GAVEL_CA_FILE": "gavel-authority/ca.pem", "GAVEL_TOKEN_FILE": "admin.token"}
    return run("gavel", *argv, env=os.environ | files | {"GAVEL_ENDPOINTS": at})


@pytest.mark.parametrize("values", [[], [SECOND_DEVICE, THREE], [IN_MEMORY], ["--set=founding=id"]])
def test_it_lints(chart, values):
    run("helm", "lint", "--strict", chart, *values)


@pytest.mark.parametrize("value", ["replicas.count=4", "replicas.cuont=3", "gateways.count=0"])
def test_a_bad_value_is_refused_by_name(chart, value):
    refused = attempt(chart / "found", "shop", "gavel", f"--set={value}")
    assert (refused.returncode, Path("gavel-authority").exists()) == (1, False)
    assert value.partition("=")[0].partition(".")[2] in refused.stderr


def test_it_keeps_its_work_through_an_upgrade_and_lost_pods_and_volumes(chart, nodes):
    caller, pods = install(chart), [f"gavel-{n}" for n in range(5)]
    with caller:
        caller.until_more_is_saved()
        assert call(SERVICE, "GET", "/v1/status", caller.tls)[0] == 401

        # More gateways than may share one name.
        run("gavel", "certs", "renew")
        run("kubectl", "replace", "--filename=-", input=run(chart / "secrets", "gavel"))
        run("helm", "upgrade", "gavel", chart, "--set=replicas.args={--key-retention=7d},gateways.count=6")
        until_rolled_out()
        until("all are listed", lambda: gavel("cluster", "status", at=address(pods[0])).count("gavel-gateway-") == 6)

        for lost, wipe in (pods[:2], True), (pods, False), (pods[3:], True):
            replace(nodes, *lost, wipe=wipe)
            until_ready(caller, *pods)
            caller.until_more_is_saved()
        run("kubectl", "rollout", "restart", "deployment/gavel-gateway")
        until_rolled_out()
        caller.until_more_is_saved()
    caller.assert_nothing_is_lost(caller.saved)
    assert "waiting" in gavel("job", "get", f"job-{caller.saved[0]}", at=SERVICE)


def test_nothing_founds_it_again_when_every_volume_is_lost(chart, nodes):
    caller, pods = install(chart, THREE), [f"gavel-{n}" for n in range(3)]
    until("a job is saved", lambda: caller.save() == 200)
    replace(nodes, *pods, wipe=True)

    assert "exists already" in attempt(chart / "found", "shop", "gavel", THREE).stderr
    assert "cannot be founded again" in attempt("helm", "upgrade", "gavel", chart, "--set=founding=id").stderr
    caller.assert_they_wait([address(pod) for pod in pods])

    run("helm", "uninstall", "gavel")
    run("kubectl", "delete", "pods,pvc,secrets,configmaps", "--selector=app.kubernetes.io/name=gavel")
    until("every pod has stopped", lambda: not nodes.pods)
    assert "already holds an authority" in attempt(chart / "found", "shop", "gavel", THREE).stderr
    run("kubectl", "create", "--filename=-", input=run(chart / "secrets", "gavel"))
    run("helm", "install", "gavel", chart, THREE)
    caller.assert_they_wait([address(pod) for pod in pods])


@pytest.mark.parametrize("is_lasting", [False, True])
def test_with_one_of_three_down_a_replaced_pod_votes_only_if_its_witness_is_lasting(chart, nodes, is_lasting):
    caller = install(chart, THREE, *[IN_MEMORY] * (not is_lasting))
    with caller:
        caller.until_more_is_saved()
        replace(nodes, "gavel-2")
        until_ready(caller, "gavel-2")
        kill(nodes, "gavel-0")
        run("kubectl", "delete", "pod", "gavel-0")
        run("kubectl", "wait", "pdb/gavel-replicas", "--for=jsonpath={.status.currentHealthy}=2")
        eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "gavel-1"}})
        evict = ["kubectl", "create", "--raw=/api/v1/namespaces/shop/pods/gavel-1/eviction", "--filename=-"]
        assert "disruption budget" in attempt(*evict, input=eviction).stderr

        replace(nodes, "gavel-1")
        if not is_lasting:
            caller.assert_they_wait([address("gavel-1")])
            nodes.down.clear()
        until_ready(caller, "gavel-1")
        caller.until_more_is_saved()
    caller.assert_nothing_is_lost(caller.saved)


def test_an_upgrade_keeps_witnesses_in_memory_until_they_are_switched_as_the_guide_says(chart, nodes):
    caller, pods = install(chart, THREE, IN_MEMORY), [f"gavel-{n}" for n in range(3)]
    with caller:
        caller.until_more_is_saved()
        run("helm", "upgrade", "gavel", chart, THREE)
        until_rolled_out()
        assert "witness" not in run("kubectl", "get", "pvc")

        run("kubectl", "delete", "statefulset", "gavel", "--cascade=orphan")
        run("helm", "upgrade", "gavel", chart, THREE, "--set=replicas.witness.lasting=true", SECOND_DEVICE)
        for pod in pods:
            run("kubectl", "delete", "pod", pod)
            run("kubectl", "wait", f"pod/{pod}", "--for=create", "--timeout=2m")
            run("kubectl", "wait", f"pod/{pod}", "--for=condition=Ready", "--timeout=2m")
            caller.until_more_is_saved()
        run("helm", "upgrade", "gavel", chart, THREE)
        until_rolled_out()
    caller.assert_nothing_is_lost(caller.saved)
    assert "no lasting witness" not in gavel("cluster", "status", at=address(pods[0]))
