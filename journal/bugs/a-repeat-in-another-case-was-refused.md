# A transaction named after a job was refused when repeated in another case

A model testing keys suspected it. It then showed on 0.2.0: a transaction under `UUID.job-0`, with a job that has no key, got `key_reused` when it was repeated in upper case.

The case of `UUID.job-0` does not count, but that of its job's key, `UUID.job-0.job-0`, does, and that key is in the fingerprint.

Folding it would change ids that are stored. So a handler whose fingerprint does not match now also tries those of the key in lower and in upper case. Only such a repeat pays for that.
A first request in mixed case must still be repeated as it was written.

Test: `a_transaction_named_after_a_job_is_a_repeat_in_either_case`.
