"""Shards: each step of each part takes effect once, and only what is on the disk is ever answered."""

import copy
import shutil
from pathlib import Path

import pytest

import gavel
from gavel.model import TransactionWait
from gavel.v1 import exchange_pb2 as pb
from rig import WITH_SHARDS, Agent, Proxy, Sdk, Stream, until

pytestmark = pytest.mark.parametrize("sdk", WITH_SHARDS, indirect=True)


class Counter:
    """The agent's shard, as a client sees it."""

    def __init__(self, control: gavel.Client, name: str) -> None:
        self._control, self._name = control, name

    def add(
        self, amount: int, *others: gavel.Part, wait: TransactionWait = "applied", **more: str
    ) -> gavel.Transaction:
        return self._control.transact(gavel.Part(self._name, {"add": amount} | more), *others, wait=wait)

    def read(self) -> list[int]:
        """The total, and how much undecided parts hold."""
        return list(self.add(0).votes[0].json())


@pytest.fixture
def counter(control: gavel.Client, name: str) -> Counter:
    return Counter(control, name)


@pytest.fixture
def shard(sdk: Sdk, proxy: Proxy) -> Agent:
    agent = sdk.shard()
    proxy.until_stream_with("session_opened")
    return agent


def has_decision(reply: pb.Reply) -> bool:
    return any(item.HasField("commit") for item in reply.deliveries.items)


def test_only_a_commit_leaves_a_trace(shard: Agent, counter: Counter, name: str) -> None:
    committed, refused = counter.add(1), counter.add(10, refuse="closed" + "!" * 5000)
    aborted = counter.add(100, gavel.Part(name, {"refuse": "the second part"}))
    assert committed.committed and not aborted.committed and refused.votes[0].detail.startswith(b"closed!")
    assert refused.votes[0].truncated and not committed.votes[0].truncated
    with pytest.raises(ValueError, match="cut at 4 KiB"):
        refused.votes[0].json()
    assert (shard.said("commit"), shard.said("abort")) == ([committed.key], [aborted.key])
    assert counter.read() == [1, 0]


def test_a_repeat_has_no_effect_even_after_a_crash(sdk: Sdk, shard: Agent, counter: Counter, proxy: Proxy) -> None:
    proxy.on_reply = lambda stream, reply: [reply] * (2 if reply.HasField("deliveries") else 1)
    keys = [counter.add(amount).key for amount in (1, 10)]
    shard.kill()
    assert shard.said("prepare") == shard.said("commit") == keys

    old, restarted = proxy.until_stream_with("session_opened"), sdk.shard()
    proxy.until_stream_with("session_opened", other_than=old).inject(*proxy.received("deliveries"))
    assert counter.read() == [11, 0]
    assert not set(keys) & {*restarted.said("prepare"), *restarted.said("commit")}


def test_a_stale_epoch_is_rejected_even_straight_after_a_restart(
    sdk: Sdk, shard: Agent, counter: Counter, proxy: Proxy
) -> None:
    def forge_the_next_delivery() -> pb.Reply:
        forged = copy.deepcopy([reply for reply in proxy.received("deliveries") if reply.deliveries.items][-1])
        number = forged.deliveries.items[-1].number + 1
        del forged.deliveries.items[:]
        forged.deliveries.items.add(number=number, part=number, transaction_key="forged", prepare=b'{"add":100}')
        forged.deliveries.epoch -= 1
        return forged

    counter.add(1)
    proxy.until_stream_with("session_opened").inject(forge_the_next_delivery())
    counter.add(10)
    shard.kill()

    # Opening a session raises the fence, so only a message that comes first shows whether it was saved.
    forged = forge_the_next_delivery()
    proxy.on_reply = lambda stream, reply: [forged, reply] if reply.HasField("session_opened") else [reply]
    restarted = sdk.shard()
    assert counter.read() == [11, 0]
    assert "forged" not in shard.said("prepare") + restarted.said("prepare")


def test_a_dropped_delivery_is_fetched_before_the_next_is_run(
    shard: Agent, counter: Counter, control: gavel.Client, proxy: Proxy
) -> None:
    proxy.on_reply = lambda stream, reply: [] if reply.deliveries.items else [reply]
    dropped = counter.add(1, wait="saved").key
    until("the prepare is dropped", lambda: any(reply.deliveries.items for reply in proxy.received("deliveries")))
    proxy.on_reply = lambda stream, reply: [reply]
    second = counter.add(10).key
    assert control.get_transaction(dropped, wait="applied").committed
    assert shard.said("prepare") == [dropped, second] and counter.read() == [11, 0]


def test_dropped_answers_are_repeated_from_the_disk(
    sdk: Sdk, shard: Agent, counter: Counter, control: gavel.Client, proxy: Proxy
) -> None:
    counter.add(1)
    proxy.on_request = lambda stream, request: not request.HasField("shard_report")
    key = counter.add(10, wait="saved").key
    until("the vote is dropped", lambda: sum(len(report.votes) for report in proxy.sent("shard_report")) == 2)
    shard.kill()

    proxy.on_request = lambda stream, request: not request.shard_report.applied
    second = sdk.shard()
    assert control.get_transaction(key, wait="decided").votes[0].json() == [1, 0]
    until("so is the acknowledgement", lambda: sum(len(report.applied) for report in proxy.sent("shard_report")) == 2)
    second.kill()

    proxy.on_request = lambda stream, request: True
    third = sdk.shard()
    assert control.get_transaction(key, wait="applied").committed
    assert (second.said("prepare"), second.said("commit"), third.said("commit")) == ([], [key], [])
    assert counter.read() == [11, 0]


def test_a_step_that_fails_saves_nothing_and_is_run_again(
    sdk: Sdk, shard: Agent, counter: Counter, control: gavel.Client, tmp_path: Path
) -> None:
    key = counter.add(1, needs=str(tmp_path / "repair"), wait="decided").key
    assert "o such file" in shard.exit()
    assert not control.get_transaction(key).applied
    (tmp_path / "repair").touch()
    sdk.shard()
    assert counter.read() == [1, 0]


def word_of_loss(shard: Agent) -> str:
    assert shard.exit() == "quarantined"
    return str(shard.said("error")[0].split()[-1])


def test_an_old_disk_is_quarantined_until_the_loss_is_accepted(
    sdk: Sdk, shard: Agent, counter: Counter, proxy: Proxy, tmp_path: Path
) -> None:
    counter.add(1)
    proxy.on_reply = lambda stream, reply: [] if has_decision(reply) else [reply]
    counter.add(10, wait="decided")
    shard.kill()
    shutil.copytree(tmp_path / "disk", tmp_path / "old")
    proxy.on_reply = lambda stream, reply: [reply]
    current = sdk.shard()
    assert counter.read() == [11, 0]

    # The holder of the name is challenged, and carries on.
    assert sdk.shard(disk="old").exit() == "quarantined"
    assert counter.read() == [11, 0]

    counter.add(0)
    word = word_of_loss(sdk.shard("another-word", disk="old"))
    accepting = sdk.shard(word, disk="old")
    assert current.exit() == "replaced"
    counter.add(0)
    assert counter.read() == [1, 0]

    accepting.kill()
    assert word_of_loss(sdk.shard(word, disk="empty")) != word


def test_a_second_loss_is_noticed_although_it_took_only_a_repeated_decision(
    sdk: Sdk, shard: Agent, counter: Counter, control: gavel.Client, proxy: Proxy, tmp_path: Path
) -> None:
    proxy.on_reply = lambda stream, reply: [] if has_decision(reply) else [reply]
    key = counter.add(10, wait="decided").key
    shard.kill()
    shutil.copytree(tmp_path / "disk", tmp_path / "old")

    # The log gets a position that is past the decision, and never its acknowledgement.
    proxy.on_reply = lambda stream, reply: [reply]
    proxy.on_request = lambda stream, request: not request.shard_report.applied
    current = sdk.shard()
    until("it is dropped", lambda: any(report.applied for report in proxy.sent("shard_report")))
    counter.add(0, wait="decided")
    current.kill()

    word = word_of_loss(sdk.shard(disk="old"))

    # The second claim shows that the accepted loss is on the disk.
    proxy.on_reply = lambda stream, reply: [] if reply.deliveries.items else [reply]
    old, accepting = proxy.until_stream_with("session_opened"), sdk.shard(word, disk="old")
    proxy.until_stream_with("session_opened", other_than=old)
    claims = len(proxy.sent("open_shard"))
    proxy.until_stream_with("session_opened").cut()
    until("it claims again", lambda: any(claim.position > 1 for claim in proxy.sent("open_shard")[claims:]))
    accepting.kill()
    shutil.copytree(tmp_path / "old", tmp_path / "second")

    def only_its_decision(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        while any(item.transaction_key == key for item in reply.deliveries.items[:-1]):
            reply.deliveries.items.pop()
        return [reply]

    proxy.on_reply, proxy.on_request = only_its_decision, lambda stream, request: True
    repeating = sdk.shard(disk="old")
    assert control.get_transaction(key, wait="applied").applied
    repeating.kill()
    assert repeating.said("commit") == [key]
    assert sdk.shard(disk="second").exit() == "quarantined"


def test_votes_do_not_wait_for_the_slow_prepares_behind_them(
    sdk: Sdk, shard: Agent, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    # The next process is sent them all in one message.
    shard.kill()
    key = control.transact(*[gavel.Part(name, {"sleep": 100})] * 5, wait="saved").key
    sdk.shard()
    assert control.get_transaction(key, wait="applied").committed
    assert max(len(report.votes) for report in proxy.sent("shard_report")[:4]) == 1


def test_a_key_too_long_for_its_commit_to_store_gets_a_no(shard: Agent, counter: Counter) -> None:
    assert b"cannot store a key" in counter.add(1, mark="k" * 70_000, wait="decided").votes[0].detail
    assert counter.read() == [0, 0]
