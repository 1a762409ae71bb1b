from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AbortTransactionRequest(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    def __init__(self, key: _Optional[str] = ...) -> None: ...

class RemoveShardRequest(_message.Message):
    __slots__ = ("name", "dry_run", "write_off", "page")
    NAME_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    WRITE_OFF_FIELD_NUMBER: _ClassVar[int]
    PAGE_FIELD_NUMBER: _ClassVar[int]
    name: str
    dry_run: bool
    write_off: str
    page: str
    def __init__(self, name: _Optional[str] = ..., dry_run: bool = ..., write_off: _Optional[str] = ..., page: _Optional[str] = ...) -> None: ...

class ShardRemoval(_message.Message):
    __slots__ = ("name", "removed", "total", "parts", "next_page", "write_off", "removed_at_ms", "removed_by")
    class Part(_message.Message):
        __slots__ = ("transaction_key", "in_doubt")
        TRANSACTION_KEY_FIELD_NUMBER: _ClassVar[int]
        IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
        transaction_key: str
        in_doubt: bool
        def __init__(self, transaction_key: _Optional[str] = ..., in_doubt: bool = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    REMOVED_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_FIELD_NUMBER: _ClassVar[int]
    WRITE_OFF_FIELD_NUMBER: _ClassVar[int]
    REMOVED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_BY_FIELD_NUMBER: _ClassVar[int]
    name: str
    removed: bool
    total: int
    parts: _containers.RepeatedCompositeFieldContainer[ShardRemoval.Part]
    next_page: str
    write_off: str
    removed_at_ms: int
    removed_by: str
    def __init__(self, name: _Optional[str] = ..., removed: bool = ..., total: _Optional[int] = ..., parts: _Optional[_Iterable[_Union[ShardRemoval.Part, _Mapping]]] = ..., next_page: _Optional[str] = ..., write_off: _Optional[str] = ..., removed_at_ms: _Optional[int] = ..., removed_by: _Optional[str] = ...) -> None: ...

class ReportTroubleRequest(_message.Message):
    __slots__ = ("shard", "error", "waits")
    class Wait(_message.Message):
        __slots__ = ("part", "reason")
        PART_FIELD_NUMBER: _ClassVar[int]
        REASON_FIELD_NUMBER: _ClassVar[int]
        part: int
        reason: str
        def __init__(self, part: _Optional[int] = ..., reason: _Optional[str] = ...) -> None: ...
    SHARD_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    shard: str
    error: str
    waits: _containers.RepeatedCompositeFieldContainer[ReportTroubleRequest.Wait]
    def __init__(self, shard: _Optional[str] = ..., error: _Optional[str] = ..., waits: _Optional[_Iterable[_Union[ReportTroubleRequest.Wait, _Mapping]]] = ...) -> None: ...

class ReportTroubleResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
