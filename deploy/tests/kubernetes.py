"""A real Kubernetes API server and its controllers, with a stand-in for the nodes.

The stand-in runs each pod in the engine, gives each claim a folder, runs the readiness probes, and names the ready
pods by their Services. Nothing is scheduled, so affinity is not tried, and nor are network policies.
"""

import base64
import json
import re
import secrets
import signal
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from common import attempt, run, until
from engine import Container
from traffic import call

# As a kubelet's, probes check no certificate.
UNCHECKED = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
UNCHECKED.check_hostname, UNCHECKED.verify_mode = False, ssl.CERT_NONE


@contextmanager
def control_plane(folder, monkeypatch):
    folder.mkdir()
    monkeypatch.setenv("KUBECONFIG", str(folder / "config"))
    monkeypatch.setenv("KUBECACHEDIR", str(folder / "cache"))
    token = secrets.token_hex()
    (folder / "tokens").write_text(f"{token},test,test,system:masters\n")
    run("openssl", "genrsa", "-out", folder / "key")
    for setting in (
        f"set-cluster test --server=https://127.0.0.1:6443 --certificate-authority={folder}/apiserver.crt",
        f"set-credentials test --token={token}",
        "set-context test --cluster=test --user=test --namespace=shop",
        "use-context test",
    ):
        run("kubectl", "config", *setting.split())

    with ExitStack() as stack:

        def start(line):
            log = stack.enter_context((folder / f"{line.split()[0]}.log").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(line.split(), cwd=folder, stdout=log, stderr=log)).kill)

        start("etcd")
        start("""kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=. --token-auth-file=tokens
            --bind-address=127.0.0.1 --advertise-address=10.77.0.1 --service-cluster-ip-range=10.78.0.0/24
            --service-account-issuer=test --service-account-key-file=key --service-account-signing-key-file=key""")
        until("Kubernetes is up", lambda: attempt("kubectl", "get", "--raw=/readyz").returncode == 0)
        start("kube-controller-manager --kubeconfig=config --leader-elect=false --secure-port=0")
        run("kubectl", "create", "namespace", "shop")
        run("kubectl", "label", "namespace", "shop", "pod-security.kubernetes.io/enforce=restricted")
        run("kubectl", "wait", "--for=create", "serviceaccount/default", "--timeout=2m")
        yield


@dataclass
class Pod:
    name: str
    container: Container
    # The init containers that are left, and then the main one. The first is running.
    steps: list
    is_ready: bool | None = None


class Nodes:
    def __init__(self, engine):
        self.engine, self.pods, self.objects, self.memories = engine, {}, {}, []
        # Pods with these names are killed, and not started.
        self.down = set()

    def __enter__(self):
        def loop():
            while not self.stopping.wait(0.2):
                self.reconcile()

        self.stopping = threading.Event()
        self.loop = ThreadPoolExecutor(1).submit(loop)
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.loop.result()
        for folder in self.memories:
            run("umount", folder)

    def all(self, kind):
        return [it for it in self.objects.values() if it["kind"] == kind]

    def reconcile(self):
        listed = json.loads(run("kubectl", "get", "pods,pvc,secrets,configmaps,services", "--output=json"))["items"]
        live = [it for it in listed if "deletionTimestamp" not in it["metadata"]]
        self.objects = {(it["kind"], it["metadata"]["name"]): it for it in live}
        wanted = {it["metadata"]["uid"]: it for it in self.all("Pod") if it["metadata"]["name"] not in self.down}
        for uid in set(self.pods) - set(wanted):
            self.pods[uid].container.stop(signal.SIGKILL if self.pods[uid].name in self.down else signal.SIGTERM)
            del self.pods[uid]
        names = []
        for uid, pod in wanted.items():
            claims = [it["persistentVolumeClaim"] for it in pod["spec"]["volumes"] if "persistentVolumeClaim" in it]
            if uid in self.pods:
                names += self.tend(pod, self.pods[uid])
            elif all(("PersistentVolumeClaim", claim["claimName"]) in self.objects for claim in claims):
                self.start(pod, pod["spec"].get("initContainers", []) + pod["spec"]["containers"])
        self.engine.publish(names)

    def start(self, pod, steps):
        step, name, security = steps[0], pod["metadata"]["name"], pod["spec"]["securityContext"]
        env = {it["name"]: self.value(pod, it) for it in step.get("env", [])}
        volumes = {it["name"]: self.volume(pod, it) for it in pod["spec"]["volumes"]}
        container = self.engine.start(
            image=step["image"],
            hostname=name,
            user=f"{security['runAsUser']}:{security['runAsGroup']}",
            args=[re.sub(r"\$\((\w+)\)", lambda match: env[match[1]], arg) for arg in step["args"]],
            env=env,
            mounts=[(volumes[it["name"]], it["mountPath"], it.get("readOnly")) for it in step["volumeMounts"]],
        )
        self.pods[pod["metadata"]["uid"]] = Pod(name, container, steps)

    def value(self, pod, variable):
        match variable.get("valueFrom"):
            case {"fieldRef": {"fieldPath": "metadata.name"}}:
                return pod["metadata"]["name"]
            case {"fieldRef": {"fieldPath": "metadata.labels['topology.kubernetes.io/zone']"}}:
                return pod["metadata"].get("labels", {}).get("topology.kubernetes.io/zone", "")
            case {"configMapKeyRef": {"name": name, "key": key}}:
                return self.objects["ConfigMap", name]["data"][key]
        return variable["value"]

    def volume(self, pod, volume):
        claim = volume.get("persistentVolumeClaim")
        owner = self.objects["PersistentVolumeClaim", claim["claimName"]] if claim else pod
        folder = self.engine.folder / f"{volume['name']}-{owner['metadata']['uid']}"
        if folder.exists():
            return folder
        folder.mkdir()
        if owner["spec"].get("storageClassName") == "second-device":
            run("mount", "-t", "tmpfs", "second", folder)
            self.memories.append(folder)
        if secret := volume.get("secret"):
            data = self.objects["Secret", secret["secretName"]]["data"]
            for item in secret.get("items", [{"key": key, "path": key} for key in data]):
                file = folder / item["path"]
                file.parent.mkdir(exist_ok=True)
                file.write_bytes(base64.b64decode(data[item["key"]]))
                file.chmod(secret["defaultMode"])
        run("chgrp", "-R", str(pod["spec"]["securityContext"]["fsGroup"]), folder)
        folder.chmod(0o2770)
        return folder

    def tend(self, pod, running):
        """Reports a pod's status, and returns its addresses and names."""
        step, *later = running.steps
        if later:
            if running.container.process.poll() == 0:
                self.start(pod, later)
            return []

        address, ports = running.container.address, {it["name"]: it["containerPort"] for it in step["ports"]}
        probes = [step[f"{kind}Probe"]["httpGet"] for kind in ("startup", "liveness", "readiness")]
        is_ready = all(call(f"{address}:{ports[it['port']]}", "GET", it["path"], UNCHECKED)[0] == 200 for it in probes)
        if running.is_ready != is_ready:
            now = run("date", "-u", "+%FT%TZ").strip()
            states = {"Initialized": True, "Ready": is_ready}
            conditions = [{"type": it, "status": str(holds), "lastTransitionTime": now} for it, holds in states.items()]
            patch = {
                "metadata": {"uid": pod["metadata"]["uid"]},
                "status": {"phase": "Running", "conditions": conditions},
            }
            # It fails if the pod has just been deleted.
            attempt("kubectl", "patch", "pod", running.name, "--subresource=status", "--patch", json.dumps(patch))
            running.is_ready = is_ready

        names = []
        for service in self.all("Service"):
            name, spec = service["metadata"]["name"], service["spec"]
            is_selected = spec["selector"].items() <= pod["metadata"]["labels"].items()
            if is_selected and (is_ready or spec.get("publishNotReadyAddresses")):
                names.append((address, f"{name}.shop.svc.cluster.local"))
                if pod["spec"].get("subdomain") == name:
                    names.append((address, f"{running.name}.{name}.shop.svc.cluster.local"))
        return names
