# A Python worker whose queues were an enum did not start

## How it showed

`run()` raised that the session's process had died.

## Cause

The worker's settings are pickled for that process, which cannot import a class that the program defines.

## Fix

Subclasses of `str`, `int`, `float` and `Credentials` are sent as their bases.

## Test

`test_a_workers_settings_may_be_of_the_programs_own_types` in `sdk/conformance/test_python.py`, which fails without the fix.

## Cost

None.
