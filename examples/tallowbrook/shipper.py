"""The worker. An order may be packed twice, if a shipper stalls, but it is shipped once."""

import time

import gavel

worker = gavel.Worker(slots=16)


@worker.handler("shipping")
def ship(attempt: gavel.Attempt) -> gavel.Finish:
    time.sleep(0.3)  # Packing.
    shipment = {"order_id": attempt.json()["order"], "attempt": attempt.number}
    # This commits together with the job's success, and only if the job has not been given to somebody else.
    return gavel.Finish(gavel.Part("orders", {"function": "record_shipment", "args": shipment}))


worker.run()
