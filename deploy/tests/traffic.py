"""Calls over HTTPS, and a load that remembers what was acknowledged."""

import http.client
import itertools
import json
import random
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import until


def call(address, method, path, tls, token=None, body=None):
    """Returns the status and the body, or 0 and the reason that there was none."""
    connection = http.client.HTTPSConnection(address, context=tls, timeout=3)
    try:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        connection.close()


class Caller:
    """As a context manager, it saves jobs from four threads."""

    def __init__(self, addresses, token_file):
        self.addresses, self.token = addresses, Path(token_file).read_text().strip()
        self.tls = ssl.create_default_context(cafile="gavel-authority/ca.pem")
        self.numbers, self.saved = itertools.count(), []

    def call(self, method, path, body=None, address=None):
        return call(address or random.choice(self.addresses), method, path, self.tls, self.token, body)

    def save(self):
        number = next(self.numbers)
        status, _ = self.call("PUT", f"/v1/jobs/job-{number}", json.dumps({"queue": "q", "payload": number}))
        if status // 100 == 2:
            self.saved.append(number)
        return status

    def __enter__(self):
        def load():
            while not self.stopping.wait(0.01):
                self.save()

        self.stopping, self.threads = threading.Event(), ThreadPoolExecutor(4)
        self.loads = [self.threads.submit(load) for _ in range(4)]

    def __exit__(self, *_):
        self.stopping.set()
        for load in self.loads:
            load.result()

    def until_more_is_saved(self):
        wanted = len(self.saved) + 100
        until("writes are taken", lambda: len(self.saved) >= wanted)

    def assert_nothing_is_lost(self, numbers):
        assert numbers
        began = time.monotonic()
        answers = self.threads.map(lambda number: self.call("GET", f"/v1/jobs/job-{number}"), numbers)
        assert [answer for answer in answers if answer[0] != 200] == []
        print(f"all {len(numbers)} acknowledged jobs were found, in {time.monotonic() - began:.0f} s")

    def assert_they_wait(self, replicas):
        def roles():
            answers = [self.call("GET", "/v1/status", address=address) for address in replicas]
            return {json.loads(body)["role"] if status == 200 else None for status, body in answers}

        until("every replica answers", lambda: None not in roles())
        for _ in range(20):
            assert (roles(), self.save() in (0, 503)) == ({"recovering"}, True)
            time.sleep(0.5)
