"""The worker. An order may be packed twice, if a shipper stalls, but it is shipped once."""

import time

import gavel

worker = gavel.Worker(slots=16)


def record(what: str, **args: object) -> gavel.Part:
    return gavel.Part("orders", {"function": f"record_{what}", "args": args})


@worker.handler("shipping")
def ship(attempt: gavel.Attempt) -> gavel.Finish:
    time.sleep(0.3)  # Packing.
    order = attempt.json()["order"]
    # Any shipper may take these, but the key keeps each parcel's in order.
    events = [
        gavel.JobSpec("carrier", {"order_id": order, "event": event}, concurrency_key=f"parcel-{order}")
        for event in ("labelled", "collected", "delivered")
    ]
    # This commits together with the job's success, and only if the job has not been given to somebody else.
    return gavel.Finish(record("shipment", order_id=order, attempt=attempt.number), jobs=events)


@worker.handler("carrier")
def track(attempt: gavel.Attempt) -> gavel.Finish:
    return gavel.Finish(record("event", **attempt.json()))


@worker.handler("reports")
def report(attempt: gavel.Attempt) -> gavel.Finish:
    return gavel.Finish(record("report", tick=attempt.key))


if __name__ == "__main__":
    worker.run()
