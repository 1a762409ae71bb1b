# A Python `TransactionSpec` ignores what is added to its lists later

Found at f0f12b34 by a model testing the fixes to the SDKs and the command line.

**How it shows.** `spec = TransactionSpec(jobs=jobs)`, then `jobs.append(...)`, then `transact_many([spec])` commits without the added job. It is a regression: with 0.2.0's SDK the transaction has it.

**Promise.** A program written for 0.2.0 keeps working. Its guide neither shows nor rules out this order, and the note of the change does not warn of it.

**Cause.** `__post_init__` (`sdk/python/src/gavel/model.py:83`) makes a tuple of every iterable. Only one that can be read just once needs that.

**Fix.** A `Collection` is kept as it is, and any other iterable is copied. Copying only an `Iterator` would miss a wrapper whose `__iter__` reads a generator.

**Control.** A spec that is made after the list is full has both jobs.

**Test.** `python_spec_drops_jobs_added_to_its_list`.
