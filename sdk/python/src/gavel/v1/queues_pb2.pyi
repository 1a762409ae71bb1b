from gavel.v1 import types_pb2 as _types_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BulkAction(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    BULK_ACTION_UNSPECIFIED: _ClassVar[BulkAction]
    BULK_ACTION_RETRY: _ClassVar[BulkAction]
    BULK_ACTION_DISMISS: _ClassVar[BulkAction]
    BULK_ACTION_CANCEL: _ClassVar[BulkAction]
BULK_ACTION_UNSPECIFIED: BulkAction
BULK_ACTION_RETRY: BulkAction
BULK_ACTION_DISMISS: BulkAction
BULK_ACTION_CANCEL: BulkAction

class RetryJobRequest(_message.Message):
    __slots__ = ("key", "new_key")
    KEY_FIELD_NUMBER: _ClassVar[int]
    NEW_KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    new_key: str
    def __init__(self, key: _Optional[str] = ..., new_key: _Optional[str] = ...) -> None: ...

class DismissJobRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    def __init__(self, key: _Optional[str] = ...) -> None: ...

class ListJobsRequest(_message.Message):
    __slots__ = ("state", "queue", "limit", "page", "prefix", "error")
    STATE_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    state: _types_pb2.JobState
    queue: str
    limit: int
    page: str
    prefix: str
    error: str
    def __init__(self, state: _Optional[_Union[_types_pb2.JobState, str]] = ..., queue: _Optional[str] = ..., limit: _Optional[int] = ..., page: _Optional[str] = ..., prefix: _Optional[str] = ..., error: _Optional[str] = ...) -> None: ...

class ListJobsResponse(_message.Message):
    __slots__ = ("jobs", "next_page")
    JOBS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    jobs: _containers.RepeatedCompositeFieldContainer[_types_pb2.Job]
    next_page: str
    def __init__(self, jobs: _Optional[_Iterable[_Union[_types_pb2.Job, _Mapping]]] = ..., next_page: _Optional[str] = ...) -> None: ...

class ChangeJobsRequest(_message.Message):
    __slots__ = ("action", "state", "queue", "prefix", "all", "dry_run", "limit", "page", "error")
    ACTION_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    ALL_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    action: BulkAction
    state: _types_pb2.JobState
    queue: str
    prefix: str
    all: bool
    dry_run: bool
    limit: int
    page: str
    error: str
    def __init__(self, action: _Optional[_Union[BulkAction, str]] = ..., state: _Optional[_Union[_types_pb2.JobState, str]] = ..., queue: _Optional[str] = ..., prefix: _Optional[str] = ..., all: bool = ..., dry_run: bool = ..., limit: _Optional[int] = ..., page: _Optional[str] = ..., error: _Optional[str] = ...) -> None: ...

class ChangeJobsResponse(_message.Message):
    __slots__ = ("matched", "changed", "skipped", "next_page")
    class Skipped(_message.Message):
        __slots__ = ("key", "reason")
        KEY_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        key: str
        reason: str
        def __init__(self, key: _Optional[str] = ..., reason: _Optional[str] = ...) -> None: ...
    MATCHED_FIELD_NUMBER: _ClassVar[int]
    CHANGED_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    matched: int
    changed: int
    skipped: _containers.RepeatedCompositeFieldContainer[ChangeJobsResponse.Skipped]
    next_page: str
    def __init__(self, matched: _Optional[int] = ..., changed: _Optional[int] = ..., skipped: _Optional[_Iterable[_Union[ChangeJobsResponse.Skipped, _Mapping]]] = ..., next_page: _Optional[str] = ...) -> None: ...

class UpdateQueueRequest(_message.Message):
    __slots__ = ("name", "paused", "max_running", "max_per_s", "lift_max_running", "lift_max_per_s")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    MAX_RUNNING_FIELD_NUMBER: _ClassVar[int]
    MAX_PER_S_FIELD_NUMBER: _ClassVar[int]
    LIFT_MAX_RUNNING_FIELD_NUMBER: _ClassVar[int]
    LIFT_MAX_PER_S_FIELD_NUMBER: _ClassVar[int]
    name: str
    paused: bool
    max_running: int
    max_per_s: float
    lift_max_running: bool
    lift_max_per_s: bool
    def __init__(self, name: _Optional[str] = ..., paused: bool = ..., max_running: _Optional[int] = ..., max_per_s: _Optional[float] = ..., lift_max_running: bool = ..., lift_max_per_s: bool = ...) -> None: ...

class QueueLimits(_message.Message):
    __slots__ = ("name", "paused", "max_running", "max_per_s")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    MAX_RUNNING_FIELD_NUMBER: _ClassVar[int]
    MAX_PER_S_FIELD_NUMBER: _ClassVar[int]
    name: str
    paused: bool
    max_running: int
    max_per_s: float
    def __init__(self, name: _Optional[str] = ..., paused: bool = ..., max_running: _Optional[int] = ..., max_per_s: _Optional[float] = ...) -> None: ...

class GetQueueRequest(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class ListQueuesRequest(_message.Message):
    __slots__ = ("stale",)
    STALE_FIELD_NUMBER: _ClassVar[int]
    stale: bool
    def __init__(self, stale: bool = ...) -> None: ...

class ListQueuesResponse(_message.Message):
    __slots__ = ("queues",)
    class Queue(_message.Message):
        __slots__ = ("name", "ready", "delayed", "running", "workers", "blocked", "paused", "max_running", "max_per_s", "oldest_wait_ms", "failed_attempts", "failed_jobs")
        NAME_FIELD_NUMBER: _ClassVar[int]
        READY_FIELD_NUMBER: _ClassVar[int]
        DELAYED_FIELD_NUMBER: _ClassVar[int]
        RUNNING_FIELD_NUMBER: _ClassVar[int]
        WORKERS_FIELD_NUMBER: _ClassVar[int]
        BLOCKED_FIELD_NUMBER: _ClassVar[int]
        PAUSED_FIELD_NUMBER: _ClassVar[int]
        MAX_RUNNING_FIELD_NUMBER: _ClassVar[int]
        MAX_PER_S_FIELD_NUMBER: _ClassVar[int]
        OLDEST_WAIT_MS_FIELD_NUMBER: _ClassVar[int]
        FAILED_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
        FAILED_JOBS_FIELD_NUMBER: _ClassVar[int]
        name: str
        ready: int
        delayed: int
        running: int
        workers: int
        blocked: int
        paused: bool
        max_running: int
        max_per_s: float
        oldest_wait_ms: int
        failed_attempts: int
        failed_jobs: int
        def __init__(self, name: _Optional[str] = ..., ready: _Optional[int] = ..., delayed: _Optional[int] = ..., running: _Optional[int] = ..., workers: _Optional[int] = ..., blocked: _Optional[int] = ..., paused: bool = ..., max_running: _Optional[int] = ..., max_per_s: _Optional[float] = ..., oldest_wait_ms: _Optional[int] = ..., failed_attempts: _Optional[int] = ..., failed_jobs: _Optional[int] = ...) -> None: ...
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    queues: _containers.RepeatedCompositeFieldContainer[ListQueuesResponse.Queue]
    def __init__(self, queues: _Optional[_Iterable[_Union[ListQueuesResponse.Queue, _Mapping]]] = ...) -> None: ...
