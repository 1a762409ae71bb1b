from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Code(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    CODE_UNSPECIFIED: _ClassVar[Code]
    CODE_NO_QUORUM: _ClassVar[Code]
    CODE_RECOVERING: _ClassVar[Code]
    CODE_SHARD_UNAVAILABLE: _ClassVar[Code]
    CODE_OVERLOADED: _ClassVar[Code]
    CODE_OUTCOME_UNKNOWN: _ClassVar[Code]
    CODE_KEY_REUSED: _ClassVar[Code]
    CODE_KEY_EXPIRED: _ClassVar[Code]
    CODE_NOT_FOUND: _ClassVar[Code]
    CODE_INVALID: _ClassVar[Code]
    CODE_TOO_LARGE: _ClassVar[Code]
    CODE_UNAUTHENTICATED: _ClassVar[Code]
    CODE_FORBIDDEN: _ClassVar[Code]
    CODE_CONFLICT: _ClassVar[Code]
    CODE_ATTEMPT_SUPERSEDED: _ClassVar[Code]

class TransactionState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    TRANSACTION_STATE_UNSPECIFIED: _ClassVar[TransactionState]
    TRANSACTION_STATE_PENDING: _ClassVar[TransactionState]
    TRANSACTION_STATE_COMMITTED: _ClassVar[TransactionState]
    TRANSACTION_STATE_ABORTED: _ClassVar[TransactionState]

class AbortCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ABORT_CAUSE_UNSPECIFIED: _ClassVar[AbortCause]
    ABORT_CAUSE_REFUSED: _ClassVar[AbortCause]
    ABORT_CAUSE_TIMED_OUT: _ClassVar[AbortCause]
    ABORT_CAUSE_STALE_ATTEMPT: _ClassVar[AbortCause]
    ABORT_CAUSE_RESTORED: _ClassVar[AbortCause]
    ABORT_CAUSE_OPERATOR: _ClassVar[AbortCause]
    ABORT_CAUSE_SHARD_REMOVED: _ClassVar[AbortCause]

class JobState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    JOB_STATE_UNSPECIFIED: _ClassVar[JobState]
    JOB_STATE_WAITING: _ClassVar[JobState]
    JOB_STATE_RUNNING: _ClassVar[JobState]
    JOB_STATE_SUCCEEDED: _ClassVar[JobState]
    JOB_STATE_FAILED: _ClassVar[JobState]
    JOB_STATE_CANCELLED: _ClassVar[JobState]
    JOB_STATE_LOST: _ClassVar[JobState]

class WaitReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    WAIT_REASON_UNSPECIFIED: _ClassVar[WaitReason]
    WAIT_REASON_WORKER: _ClassVar[WaitReason]
    WAIT_REASON_TIME: _ClassVar[WaitReason]
    WAIT_REASON_KEY: _ClassVar[WaitReason]
    WAIT_REASON_PAUSE: _ClassVar[WaitReason]
    WAIT_REASON_LIMIT: _ClassVar[WaitReason]
    WAIT_REASON_SHARD: _ClassVar[WaitReason]
    WAIT_REASON_REOPENING: _ClassVar[WaitReason]

class TransactionWait(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    TRANSACTION_WAIT_UNSPECIFIED: _ClassVar[TransactionWait]
    TRANSACTION_WAIT_SAVED: _ClassVar[TransactionWait]
    TRANSACTION_WAIT_DECIDED: _ClassVar[TransactionWait]
    TRANSACTION_WAIT_APPLIED: _ClassVar[TransactionWait]

class JobWait(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    JOB_WAIT_UNSPECIFIED: _ClassVar[JobWait]
    JOB_WAIT_SAVED: _ClassVar[JobWait]
    JOB_WAIT_STARTED: _ClassVar[JobWait]
    JOB_WAIT_FINISHED: _ClassVar[JobWait]
CODE_UNSPECIFIED: Code
CODE_NO_QUORUM: Code
CODE_RECOVERING: Code
CODE_SHARD_UNAVAILABLE: Code
CODE_OVERLOADED: Code
CODE_OUTCOME_UNKNOWN: Code
CODE_KEY_REUSED: Code
CODE_KEY_EXPIRED: Code
CODE_NOT_FOUND: Code
CODE_INVALID: Code
CODE_TOO_LARGE: Code
CODE_UNAUTHENTICATED: Code
CODE_FORBIDDEN: Code
CODE_CONFLICT: Code
CODE_ATTEMPT_SUPERSEDED: Code
TRANSACTION_STATE_UNSPECIFIED: TransactionState
TRANSACTION_STATE_PENDING: TransactionState
TRANSACTION_STATE_COMMITTED: TransactionState
TRANSACTION_STATE_ABORTED: TransactionState
ABORT_CAUSE_UNSPECIFIED: AbortCause
ABORT_CAUSE_REFUSED: AbortCause
ABORT_CAUSE_TIMED_OUT: AbortCause
ABORT_CAUSE_STALE_ATTEMPT: AbortCause
ABORT_CAUSE_RESTORED: AbortCause
ABORT_CAUSE_OPERATOR: AbortCause
ABORT_CAUSE_SHARD_REMOVED: AbortCause
JOB_STATE_UNSPECIFIED: JobState
JOB_STATE_WAITING: JobState
JOB_STATE_RUNNING: JobState
JOB_STATE_SUCCEEDED: JobState
JOB_STATE_FAILED: JobState
JOB_STATE_CANCELLED: JobState
JOB_STATE_LOST: JobState
WAIT_REASON_UNSPECIFIED: WaitReason
WAIT_REASON_WORKER: WaitReason
WAIT_REASON_TIME: WaitReason
WAIT_REASON_KEY: WaitReason
WAIT_REASON_PAUSE: WaitReason
WAIT_REASON_LIMIT: WaitReason
WAIT_REASON_SHARD: WaitReason
WAIT_REASON_REOPENING: WaitReason
TRANSACTION_WAIT_UNSPECIFIED: TransactionWait
TRANSACTION_WAIT_SAVED: TransactionWait
TRANSACTION_WAIT_DECIDED: TransactionWait
TRANSACTION_WAIT_APPLIED: TransactionWait
JOB_WAIT_UNSPECIFIED: JobWait
JOB_WAIT_SAVED: JobWait
JOB_WAIT_STARTED: JobWait
JOB_WAIT_FINISHED: JobWait

class Problem(_message.Message):
    __slots__ = ("code", "detail", "retry_after_ms", "ends_at_reopen", "holds_everywhere")
    CODE_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    ENDS_AT_REOPEN_FIELD_NUMBER: _ClassVar[int]
    HOLDS_EVERYWHERE_FIELD_NUMBER: _ClassVar[int]
    code: Code
    detail: str
    retry_after_ms: int
    ends_at_reopen: bool
    holds_everywhere: bool
    def __init__(self, code: _Optional[_Union[Code, str]] = ..., detail: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., ends_at_reopen: bool = ..., holds_everywhere: bool = ...) -> None: ...

class Part(_message.Message):
    __slots__ = ("shard", "payload")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    shard: str
    payload: bytes
    def __init__(self, shard: _Optional[str] = ..., payload: _Optional[bytes] = ...) -> None: ...

class Completion(_message.Message):
    __slots__ = ("job_key", "token", "result")
    JOB_KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    job_key: str
    token: int
    result: bytes
    def __init__(self, job_key: _Optional[str] = ..., token: _Optional[int] = ..., result: _Optional[bytes] = ...) -> None: ...

class TransactionSpec(_message.Message):
    __slots__ = ("key", "parts", "jobs", "completes", "vote_timeout_ms", "traceparent", "branch")
    KEY_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    JOBS_FIELD_NUMBER: _ClassVar[int]
    COMPLETES_FIELD_NUMBER: _ClassVar[int]
    VOTE_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    key: str
    parts: _containers.RepeatedCompositeFieldContainer[Part]
    jobs: _containers.RepeatedCompositeFieldContainer[JobSpec]
    completes: Completion
    vote_timeout_ms: int
    traceparent: str
    branch: str
    def __init__(self, key: _Optional[str] = ..., parts: _Optional[_Iterable[_Union[Part, _Mapping]]] = ..., jobs: _Optional[_Iterable[_Union[JobSpec, _Mapping]]] = ..., completes: _Optional[_Union[Completion, _Mapping]] = ..., vote_timeout_ms: _Optional[int] = ..., traceparent: _Optional[str] = ..., branch: _Optional[str] = ...) -> None: ...

class JobSpec(_message.Message):
    __slots__ = ("key", "queue", "payload", "priority", "delay_ms", "timeout_ms", "max_attempts", "backoff_ms", "at_most_once", "traceparent", "run_at_ms", "concurrency_key", "concurrency_limit")
    KEY_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    BACKOFF_MS_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_ONCE_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    RUN_AT_MS_FIELD_NUMBER: _ClassVar[int]
    CONCURRENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    CONCURRENCY_LIMIT_FIELD_NUMBER: _ClassVar[int]
    key: str
    queue: str
    payload: bytes
    priority: int
    delay_ms: int
    timeout_ms: int
    max_attempts: int
    backoff_ms: int
    at_most_once: bool
    traceparent: str
    run_at_ms: int
    concurrency_key: str
    concurrency_limit: int
    def __init__(self, key: _Optional[str] = ..., queue: _Optional[str] = ..., payload: _Optional[bytes] = ..., priority: _Optional[int] = ..., delay_ms: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., max_attempts: _Optional[int] = ..., backoff_ms: _Optional[int] = ..., at_most_once: bool = ..., traceparent: _Optional[str] = ..., run_at_ms: _Optional[int] = ..., concurrency_key: _Optional[str] = ..., concurrency_limit: _Optional[int] = ...) -> None: ...

class Vote(_message.Message):
    __slots__ = ("yes", "detail", "retryable", "truncated")
    YES_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    yes: bool
    detail: bytes
    retryable: bool
    truncated: bool
    def __init__(self, yes: bool = ..., detail: _Optional[bytes] = ..., retryable: bool = ..., truncated: bool = ...) -> None: ...

class PartStatus(_message.Message):
    __slots__ = ("shard", "vote", "written_off")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    VOTE_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_OFF_FIELD_NUMBER: _ClassVar[int]
    shard: str
    vote: Vote
    written_off: bool
    def __init__(self, shard: _Optional[str] = ..., vote: _Optional[_Union[Vote, _Mapping]] = ..., written_off: bool = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ("key", "state", "epoch", "duplicate", "applied", "abort_cause", "parts", "jobs", "resent", "retryable")
    KEY_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    ABORT_CAUSE_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    JOBS_FIELD_NUMBER: _ClassVar[int]
    RESENT_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    key: str
    state: TransactionState
    epoch: int
    duplicate: bool
    applied: bool
    abort_cause: AbortCause
    parts: _containers.RepeatedCompositeFieldContainer[PartStatus]
    jobs: _containers.RepeatedScalarFieldContainer[str]
    resent: bool
    retryable: bool
    def __init__(self, key: _Optional[str] = ..., state: _Optional[_Union[TransactionState, str]] = ..., epoch: _Optional[int] = ..., duplicate: bool = ..., applied: bool = ..., abort_cause: _Optional[_Union[AbortCause, str]] = ..., parts: _Optional[_Iterable[_Union[PartStatus, _Mapping]]] = ..., jobs: _Optional[_Iterable[str]] = ..., resent: bool = ..., retryable: bool = ...) -> None: ...

class AttemptError(_message.Message):
    __slots__ = ("attempt", "at_ms", "error")
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    AT_MS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    attempt: int
    at_ms: int
    error: str
    def __init__(self, attempt: _Optional[int] = ..., at_ms: _Optional[int] = ..., error: _Optional[str] = ...) -> None: ...

class JobDetails(_message.Message):
    __slots__ = ("saved_at_ms", "started_at_ms", "finished_at_ms", "errors")
    SAVED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    STARTED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    FINISHED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    ERRORS_FIELD_NUMBER: _ClassVar[int]
    saved_at_ms: int
    started_at_ms: int
    finished_at_ms: int
    errors: _containers.RepeatedCompositeFieldContainer[AttemptError]
    def __init__(self, saved_at_ms: _Optional[int] = ..., started_at_ms: _Optional[int] = ..., finished_at_ms: _Optional[int] = ..., errors: _Optional[_Iterable[_Union[AttemptError, _Mapping]]] = ...) -> None: ...

class Job(_message.Message):
    __slots__ = ("key", "state", "queue", "attempts", "duplicate", "result", "error", "retry_of", "spec", "resent", "waits_for", "wait_reason", "due_at_ms", "details", "retried_as", "result_dropped")
    KEY_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    RETRY_OF_FIELD_NUMBER: _ClassVar[int]
    SPEC_FIELD_NUMBER: _ClassVar[int]
    RESENT_FIELD_NUMBER: _ClassVar[int]
    WAITS_FOR_FIELD_NUMBER: _ClassVar[int]
    WAIT_REASON_FIELD_NUMBER: _ClassVar[int]
    DUE_AT_MS_FIELD_NUMBER: _ClassVar[int]
    DETAILS_FIELD_NUMBER: _ClassVar[int]
    RETRIED_AS_FIELD_NUMBER: _ClassVar[int]
    RESULT_DROPPED_FIELD_NUMBER: _ClassVar[int]
    key: str
    state: JobState
    queue: str
    attempts: int
    duplicate: bool
    result: bytes
    error: str
    retry_of: str
    spec: JobSpec
    resent: bool
    waits_for: _containers.RepeatedScalarFieldContainer[str]
    wait_reason: WaitReason
    due_at_ms: int
    details: JobDetails
    retried_as: str
    result_dropped: str
    def __init__(self, key: _Optional[str] = ..., state: _Optional[_Union[JobState, str]] = ..., queue: _Optional[str] = ..., attempts: _Optional[int] = ..., duplicate: bool = ..., result: _Optional[bytes] = ..., error: _Optional[str] = ..., retry_of: _Optional[str] = ..., spec: _Optional[_Union[JobSpec, _Mapping]] = ..., resent: bool = ..., waits_for: _Optional[_Iterable[str]] = ..., wait_reason: _Optional[_Union[WaitReason, str]] = ..., due_at_ms: _Optional[int] = ..., details: _Optional[_Union[JobDetails, _Mapping]] = ..., retried_as: _Optional[str] = ..., result_dropped: _Optional[str] = ...) -> None: ...

class SubmitTransactionRequest(_message.Message):
    __slots__ = ("transaction", "wait", "wait_ms")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    transaction: TransactionSpec
    wait: TransactionWait
    wait_ms: int
    def __init__(self, transaction: _Optional[_Union[TransactionSpec, _Mapping]] = ..., wait: _Optional[_Union[TransactionWait, str]] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class GetTransactionRequest(_message.Message):
    __slots__ = ("key", "wait", "wait_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    wait: TransactionWait
    wait_ms: int
    def __init__(self, key: _Optional[str] = ..., wait: _Optional[_Union[TransactionWait, str]] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class SubmitJobRequest(_message.Message):
    __slots__ = ("job", "wait", "wait_ms")
    JOB_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    job: JobSpec
    wait: JobWait
    wait_ms: int
    def __init__(self, job: _Optional[_Union[JobSpec, _Mapping]] = ..., wait: _Optional[_Union[JobWait, str]] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class GetJobRequest(_message.Message):
    __slots__ = ("key", "wait", "wait_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    WAIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    key: str
    wait: JobWait
    wait_ms: int
    def __init__(self, key: _Optional[str] = ..., wait: _Optional[_Union[JobWait, str]] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class CancelJobRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    def __init__(self, key: _Optional[str] = ...) -> None: ...
