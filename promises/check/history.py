"""The events of all machines, indexed by key.

Every call about a key comes from one machine, so their order is exact. Times from two machines are trusted to SKEW_S.
"""

import contextlib
import gzip
import json
import re
from collections import defaultdict
from datetime import datetime
from functools import cached_property

from .. import plan
from .sessions import Sessions

SKEW_S = 0.25
FINISHED = {"committed", "aborted", "succeeded", "failed", "cancelled", "lost"}
# After any other code, a submission may have been saved.
REFUSALS = {"unsent", "no_quorum", "recovering", "overloaded", "shard_unavailable", "invalid", "too_large"}
REFUSALS |= {"conflict", "key_reused", "key_expired", "unauthenticated", "forbidden"}
LEASE_LOST = re.compile(r'^(\S+) +WARN a worker has fallen silent, so its jobs move on worker="(.*)"$', re.MULTILINE)


def read(folder):
    # No message tells a worker that it has lost its lease and got it back. Only the leader's log says so.
    for path in folder.rglob("replica-*.log"):
        for time, worker in LEASE_LOST.findall(path.read_text(errors="replace")):
            yield {"kind": "lease_lost", "machine": 0, "at": datetime.fromisoformat(time).timestamp(), "worker": worker}
    for path in sorted(folder.rglob("*.jsonl*")):
        # A recorder that was killed leaves a ragged end, and no word that it is done.
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines, contextlib.suppress(EOFError):
            yield from map(json.loads, lines)


def grouped(events, *fields):
    groups = defaultdict(list)
    for event in events:
        groups[event[fields[0]] if len(fields) == 1 else tuple(event[field] for field in fields)].append(event)
    return groups


class Key:
    """All that was seen of one transaction or job."""

    def __init__(self, work, calls, stock, starts, retention_s):
        self.work, self.name, self.stock, self.starts = work, work["key"], stock, starts
        self.is_job, self.retention_s = work["noun"] == "job", retention_s
        # Set if it was not known to have finished when a backup began that was later restored.
        self.shaken = False
        # When a restore ended that it was made before. That refuses the timed keys which it does not know.
        self.restored_at = None
        self.time = int(self.name.replace("-", "")[:12], 16) / 1000 if plan.is_timed(self.name) else None
        self._index(sorted(calls, key=lambda call: call["at"]))

    def _index(self, calls):
        self.calls = calls
        self.submissions = [call for call in calls if call["verb"] == "submit"]
        self.answers = [call for call in calls if call["code"] == "ok"]
        self.finals = [
            call for call in calls if call.get("final") and call["code"] in ("ok", "not_found", "key_expired")
        ]
        self.last = next((call for call in reversed(self.answers) if call["state"] in FINISHED), None)
        self.outcome = self.last and self.last["state"]

    def shake(self, backup_at, lost_at):
        """Withdraws what the lost cluster said after its backup began."""
        self.shaken = True
        withdrawn = {"code": "unanswered"}
        self._index(
            [
                c | withdrawn if c["code"] == "ok" and c["at"] > backup_at and c["began"] < lost_at else c
                for c in self.calls
            ]
        )

    def possible_tries(self, moment):
        """The submissions that had begun by then, and were not refused."""
        return [call for call in self.submissions if call["code"] not in REFUSALS and call["began"] < moment]

    def may_be_forgotten(self, moment):
        open_at = [call["began"] for call in self.answers if call["state"] not in FINISHED]
        return self.time is not None and moment + SKEW_S > max([self.time, *open_at]) + self.retention_s


class History:
    def __init__(self, events):
        self.events = grouped(events, "kind")
        self.run = self.events["run"][0]
        self.steps, self.members = [], []
        self.gateways = plan.gateway_names(self.run["gateways"])
        if self.run["scenario"] in plan.SCENARIOS:
            self.steps, self.members = plan.timetable(
                self.run["scenario"], self.run["seed"], self.run["machines"], self.run["gateways"]
            )
        calls, stock, starts = (grouped(self.events[kind], "key") for kind in ("call", "stock", "start"))
        retention_s = next((each["key_retention_s"] for each in self.events["settings"]), plan.KEY_RETENTION_S)
        works = {work["key"]: work for work in self.events["work"]}
        self.keys = {key: Key(work, calls[key], stock[key], starts[key], retention_s) for key, work in works.items()}
        self.transactions = [key for key in self.keys.values() if not key.is_job]
        self.jobs = [key for key in self.keys.values() if key.is_job]
        self.dumped = {event["shard"] for event in self.events["dumped"]}
        # From when to when a restored cluster refused every key that it did not know.
        self.closed = 0, 0
        self._allow_for_restore()

    def _allow_for_restore(self):
        faults = grouped(self.events["fault"], "verb")
        if faults["restore"]:
            backup_at = faults["backup"][0]["asked"] - SKEW_S
            lost_at = max(fault["began"] for fault in faults["restore"] + faults["lose_all"]) + SKEW_S
            reopened_at = max(fault["at"] for fault in faults["restore"] + faults["reopen"])
            self.closed = (
                faults["restore"][0]["ended"] - SKEW_S,
                max((f["at"] for f in faults["reopen"]), default=0) + SKEW_S,
            )
            for key in self.keys.values():
                if key.work["at"] < reopened_at + SKEW_S:
                    key.restored_at = faults["restore"][0]["at"]
                if key.work["at"] < lost_at and not any(
                    c["state"] in FINISHED and c["at"] < backup_at for c in key.answers
                ):
                    key.shake(backup_at, lost_at)

    @cached_property
    def sessions(self) -> Sessions:
        return Sessions(self.events)

    def steps_begun(self):
        """Each step that was reached, and when."""
        return [(self.steps[each["step"]], each["began"]) for each in self.events["step"] if each["machine"] == 0]

    def traced_effects(self):
        """Each delivery, dispatch or start that has a trace, with the key whose submission gave it that trace."""
        for event in self.events["delivery"] + self.events["dispatch"] + self.events["start"]:
            key = self.keys.get(event["key"])
            if key and "trace" in event and event.get("step") != "skip":
                yield event, self.keys.get(key.work.get("parent"), key)

    def counts(self, key):
        """The last word of each of the key's shards on its item. None where a shard was not heard."""
        found = {stock["shard"]: stock["count"] for stock in key.stock if stock.get("final")}
        return {shard: found.get(shard, 0 if shard in self.dumped else None) for shard in key.work.get("shards", [])}

    def strandings(self):
        """For each step that takes the majority from some replicas or gateways: the step, and the faults that together do so."""
        faults = grouped((fault for fault in self.events["fault"] if fault["strands"]), "step")
        return [(step, faults[index]) for index, step in enumerate(self.steps) if faults[index]]

    def stranded_writes(self):
        """Attempts at new keys at an endpoint that surely reached no majority, each with the step and when that ended."""
        for step, faults in self.strandings():
            begin, end = max(f["began"] for f in faults) + SKEW_S, min(f["ended"] for f in faults) - SKEW_S
            for key in self.keys.values():
                if begin < key.work["at"] < end:
                    yield from (
                        (call, step, end)
                        for call in key.submissions
                        if step.strands(call["endpoint"]) and call["began"] < end
                    )
