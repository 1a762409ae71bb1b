"""Runs the services that Compose reads from deploy/compose.yaml."""

import json
import signal
from contextlib import closing

import pytest
from common import attempt, run, until
from engine import Engine
from traffic import Caller, call

pytestmark = pytest.mark.release


class Project:
    def __init__(self, engine):
        self.engine, self.running = engine, {}
        self.services = json.loads(run("docker-compose", "config", "--format=json"))["services"]

    def start(self, *names):
        for name in names:
            service = self.services[name]
            mounts = [(it["source"], it["target"], it.get("read_only")) for it in service["volumes"]]
            same = {key: service[key] for key in ("image", "hostname", "user")}
            self.running[name] = self.engine.start(
                **same, args=service["command"], env=service["environment"], mounts=mounts
            )
            self.engine.publish([(it.address, name) for name, it in self.running.items()])

    def kill(self, *names):
        for name in names:
            self.running.pop(name).stop(signal.SIGKILL)

    def is_healthy(self, name):
        return attempt(*self.running[name].command(self.services[name]["healthcheck"]["test"][1:])).returncode == 0


def test_it_keeps_its_work_through_restarts_and_wipes_and_never_founds_itself(source, tmp_path, monkeypatch):
    run(source / "deploy/found-compose", "cluster")
    monkeypatch.chdir("cluster")
    with closing(Engine(tmp_path / "engine")) as engine:
        project = Project(engine)
        names = list(project.services)
        caller = Caller([f"{name}:7401" for name in names], "admin.token")

        def until_all_serve():
            until(
                "all are ready",
                lambda: {caller.call("GET", "/readyz", address=it)[0] for it in caller.addresses} == {200},
            )
            caller.until_more_is_saved()

        project.start(*names)
        until("all are healthy", lambda: all(map(project.is_healthy, names)))
        assert call("replica-1:7401", "GET", "/v1/status", caller.tls)[0] == 401
        assert "3 of 3" in run("sh", "-c", ". ./cluster.env && gavel cluster status --endpoints replica-1:7401")
        with caller:
            until_all_serve()
            project.kill(*names)
            project.start(*names)
            until_all_serve()
            project.kill(*names[1:])
            project.start(names[1])
            caller.until_more_is_saved()
            project.start(names[2])
            until_all_serve()
            for name in names:
                project.kill(name)
                run("find", f"data/{name}", "-mindepth", "1", "-delete")
                project.start(name)
                until_all_serve()
        caller.assert_nothing_is_lost(caller.saved)

        project.kill(*names)
        run("find", "data", "-mindepth", "2", "-delete")
        project.start(*names)
        caller.assert_they_wait(caller.addresses)
        assert not any(map(project.is_healthy, names))
