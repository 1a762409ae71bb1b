"""A Python worker serves on an event loop with `asyncio.eager_task_factory`, and its handler returns without waiting.

The job must succeed. The control has the usual tasks. Python has that factory from 3.12 on, so earlier ones get a copy.
"""

import asyncio
import threading
import types

import gavel

from ..rig import Cluster, expect, need, until, within

CORES, SECONDS = 1, 8


def start_at_once(loop, coroutine, **options):
    """Runs a task's first step within `create_task`."""

    @types.coroutine
    def rest(awaited):
        yield awaited
        return (yield from coroutine.__await__())

    try:
        return asyncio.Task(rest(coroutine.send(None)), loop=loop, **options)
    except StopIteration as returned:
        (done := loop.create_future()).set_result(returned.value)
        return done


def final_state(node, queue, task_factory):
    worker, has_run = gavel.Worker(node.address), threading.Event()

    @worker.handler(queue)
    async def handle(_):
        has_run.set()
        return "done"

    async def main():
        asyncio.get_running_loop().set_task_factory(task_factory)
        await worker.serve()

    threading.Thread(target=asyncio.run, args=[main()], daemon=True).start()
    node.save(queue, queue=queue)
    until("the handler to run", has_run.is_set)
    within(5, lambda: node.job(queue)["state"] != "running")
    return node.job(queue)["state"]


def test():
    (node,) = Cluster(1).replicas
    need(final_state(node, "usual", None) == "succeeded", "the control's job did not succeed")
    state = final_state(node, "eager", getattr(asyncio, "eager_task_factory", start_at_once))
    expect(state == "succeeded", f"a job whose handler has returned is still {state}")
