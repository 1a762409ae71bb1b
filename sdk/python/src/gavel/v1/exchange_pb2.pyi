from gavel.v1 import types_pb2 as _types_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Requests(_message.Message):
    __slots__ = ("items",)
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, items: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class Replies(_message.Message):
    __slots__ = ("items", "ping_after_ms", "frame_spacing_ms", "is_mid_frame", "piece")
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    PING_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    FRAME_SPACING_MS_FIELD_NUMBER: _ClassVar[int]
    IS_MID_FRAME_FIELD_NUMBER: _ClassVar[int]
    PIECE_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Reply]
    ping_after_ms: int
    frame_spacing_ms: int
    is_mid_frame: bool
    piece: bytes
    def __init__(self, items: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., ping_after_ms: _Optional[int] = ..., frame_spacing_ms: _Optional[int] = ..., is_mid_frame: bool = ..., piece: _Optional[bytes] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "hello", "submit_transaction", "get_transaction", "submit_job", "get_job", "cancel_job", "open_shard", "shard_report", "open_worker", "worker_report", "inventory", "moved", "reached", "unary", "take_job", "report_attempt", "doom_branch", "ask_about_branch", "lineage", "is_key_new")
    ID_FIELD_NUMBER: _ClassVar[int]
    HELLO_FIELD_NUMBER: _ClassVar[int]
    SUBMIT_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    GET_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    SUBMIT_JOB_FIELD_NUMBER: _ClassVar[int]
    GET_JOB_FIELD_NUMBER: _ClassVar[int]
    CANCEL_JOB_FIELD_NUMBER: _ClassVar[int]
    OPEN_SHARD_FIELD_NUMBER: _ClassVar[int]
    SHARD_REPORT_FIELD_NUMBER: _ClassVar[int]
    OPEN_WORKER_FIELD_NUMBER: _ClassVar[int]
    WORKER_REPORT_FIELD_NUMBER: _ClassVar[int]
    INVENTORY_FIELD_NUMBER: _ClassVar[int]
    MOVED_FIELD_NUMBER: _ClassVar[int]
    REACHED_FIELD_NUMBER: _ClassVar[int]
    UNARY_FIELD_NUMBER: _ClassVar[int]
    TAKE_JOB_FIELD_NUMBER: _ClassVar[int]
    REPORT_ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    DOOM_BRANCH_FIELD_NUMBER: _ClassVar[int]
    ASK_ABOUT_BRANCH_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    IS_KEY_NEW_FIELD_NUMBER: _ClassVar[int]
    id: int
    hello: Hello
    submit_transaction: _types_pb2.SubmitTransactionRequest
    get_transaction: _types_pb2.GetTransactionRequest
    submit_job: _types_pb2.SubmitJobRequest
    get_job: _types_pb2.GetJobRequest
    cancel_job: _types_pb2.CancelJobRequest
    open_shard: OpenShard
    shard_report: ShardReport
    open_worker: OpenWorker
    worker_report: WorkerReport
    inventory: Inventory
    moved: Moved
    reached: Reached
    unary: UnaryCall
    take_job: TakeJob
    report_attempt: ReportAttempt
    doom_branch: DoomBranch
    ask_about_branch: AskAboutBranch
    lineage: int
    is_key_new: bool
    def __init__(self, id: _Optional[int] = ..., hello: _Optional[_Union[Hello, _Mapping]] = ..., submit_transaction: _Optional[_Union[_types_pb2.SubmitTransactionRequest, _Mapping]] = ..., get_transaction: _Optional[_Union[_types_pb2.GetTransactionRequest, _Mapping]] = ..., submit_job: _Optional[_Union[_types_pb2.SubmitJobRequest, _Mapping]] = ..., get_job: _Optional[_Union[_types_pb2.GetJobRequest, _Mapping]] = ..., cancel_job: _Optional[_Union[_types_pb2.CancelJobRequest, _Mapping]] = ..., open_shard: _Optional[_Union[OpenShard, _Mapping]] = ..., shard_report: _Optional[_Union[ShardReport, _Mapping]] = ..., open_worker: _Optional[_Union[OpenWorker, _Mapping]] = ..., worker_report: _Optional[_Union[WorkerReport, _Mapping]] = ..., inventory: _Optional[_Union[Inventory, _Mapping]] = ..., moved: _Optional[_Union[Moved, _Mapping]] = ..., reached: _Optional[_Union[Reached, _Mapping]] = ..., unary: _Optional[_Union[UnaryCall, _Mapping]] = ..., take_job: _Optional[_Union[TakeJob, _Mapping]] = ..., report_attempt: _Optional[_Union[ReportAttempt, _Mapping]] = ..., doom_branch: _Optional[_Union[DoomBranch, _Mapping]] = ..., ask_about_branch: _Optional[_Union[AskAboutBranch, _Mapping]] = ..., lineage: _Optional[int] = ..., is_key_new: bool = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ("id", "welcome", "problem", "transaction", "job", "session_opened", "session_refused", "deliveries", "assignments", "unavailable", "go_away", "addresses", "unary", "taken_job", "attempt_status")
    ID_FIELD_NUMBER: _ClassVar[int]
    WELCOME_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    SESSION_OPENED_FIELD_NUMBER: _ClassVar[int]
    SESSION_REFUSED_FIELD_NUMBER: _ClassVar[int]
    DELIVERIES_FIELD_NUMBER: _ClassVar[int]
    ASSIGNMENTS_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_FIELD_NUMBER: _ClassVar[int]
    GO_AWAY_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    UNARY_FIELD_NUMBER: _ClassVar[int]
    TAKEN_JOB_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_STATUS_FIELD_NUMBER: _ClassVar[int]
    id: int
    welcome: Welcome
    problem: _types_pb2.Problem
    transaction: _types_pb2.Transaction
    job: _types_pb2.Job
    session_opened: SessionOpened
    session_refused: SessionRefused
    deliveries: Deliveries
    assignments: Assignments
    unavailable: Unavailable
    go_away: GoAway
    addresses: Addresses
    unary: bytes
    taken_job: TakenJob
    attempt_status: AttemptStatus
    def __init__(self, id: _Optional[int] = ..., welcome: _Optional[_Union[Welcome, _Mapping]] = ..., problem: _Optional[_Union[_types_pb2.Problem, _Mapping]] = ..., transaction: _Optional[_Union[_types_pb2.Transaction, _Mapping]] = ..., job: _Optional[_Union[_types_pb2.Job, _Mapping]] = ..., session_opened: _Optional[_Union[SessionOpened, _Mapping]] = ..., session_refused: _Optional[_Union[SessionRefused, _Mapping]] = ..., deliveries: _Optional[_Union[Deliveries, _Mapping]] = ..., assignments: _Optional[_Union[Assignments, _Mapping]] = ..., unavailable: _Optional[_Union[Unavailable, _Mapping]] = ..., go_away: _Optional[_Union[GoAway, _Mapping]] = ..., addresses: _Optional[_Union[Addresses, _Mapping]] = ..., unary: _Optional[bytes] = ..., taken_job: _Optional[_Union[TakenJob, _Mapping]] = ..., attempt_status: _Optional[_Union[AttemptStatus, _Mapping]] = ...) -> None: ...

class UnaryCall(_message.Message):
    __slots__ = ("method", "request", "idempotency_key")
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    method: str
    request: bytes
    idempotency_key: str
    def __init__(self, method: _Optional[str] = ..., request: _Optional[bytes] = ..., idempotency_key: _Optional[str] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ("protocol_version", "cluster", "leader_only", "shares_search", "wants_pieces", "zone", "is_newcomer", "identity", "allows_drill", "lineage")
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    LEADER_ONLY_FIELD_NUMBER: _ClassVar[int]
    SHARES_SEARCH_FIELD_NUMBER: _ClassVar[int]
    WANTS_PIECES_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    IS_NEWCOMER_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    ALLOWS_DRILL_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    protocol_version: int
    cluster: str
    leader_only: bool
    shares_search: bool
    wants_pieces: bool
    zone: str
    is_newcomer: bool
    identity: int
    allows_drill: bool
    lineage: int
    def __init__(self, protocol_version: _Optional[int] = ..., cluster: _Optional[str] = ..., leader_only: bool = ..., shares_search: bool = ..., wants_pieces: bool = ..., zone: _Optional[str] = ..., is_newcomer: bool = ..., identity: _Optional[int] = ..., allows_drill: bool = ..., lineage: _Optional[int] = ...) -> None: ...

class Welcome(_message.Message):
    __slots__ = ("cluster", "gateway", "addresses", "lineage", "invites_to_end_attempts", "identity", "is_drill")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    INVITES_TO_END_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    IS_DRILL_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    gateway: str
    addresses: _containers.RepeatedScalarFieldContainer[str]
    lineage: int
    invites_to_end_attempts: bool
    identity: int
    is_drill: bool
    def __init__(self, cluster: _Optional[str] = ..., gateway: _Optional[str] = ..., addresses: _Optional[_Iterable[str]] = ..., lineage: _Optional[int] = ..., invites_to_end_attempts: bool = ..., identity: _Optional[int] = ..., is_drill: bool = ...) -> None: ...

class Addresses(_message.Message):
    __slots__ = ("addresses",)
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class Unavailable(_message.Message):
    __slots__ = ("problem", "is_provisional", "search_spacing_ms", "addresses", "watched")
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    IS_PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    SEARCH_SPACING_MS_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    WATCHED_FIELD_NUMBER: _ClassVar[int]
    problem: _types_pb2.Problem
    is_provisional: bool
    search_spacing_ms: int
    addresses: _containers.RepeatedScalarFieldContainer[str]
    watched: Watched
    def __init__(self, problem: _Optional[_Union[_types_pb2.Problem, _Mapping]] = ..., is_provisional: bool = ..., search_spacing_ms: _Optional[int] = ..., addresses: _Optional[_Iterable[str]] = ..., watched: _Optional[_Union[Watched, _Mapping]] = ...) -> None: ...

class Watched(_message.Message):
    __slots__ = ("addresses",)
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class Reached(_message.Message):
    __slots__ = ("address",)
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    address: str
    def __init__(self, address: _Optional[str] = ...) -> None: ...

class Moved(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class GoAway(_message.Message):
    __slots__ = ("reason", "try_first")
    REASON_FIELD_NUMBER: _ClassVar[int]
    TRY_FIRST_FIELD_NUMBER: _ClassVar[int]
    reason: str
    try_first: str
    def __init__(self, reason: _Optional[str] = ..., try_first: _Optional[str] = ...) -> None: ...

class Claim(_message.Message):
    __slots__ = ("name", "incarnation", "resume", "replace", "serial")
    NAME_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    REPLACE_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    name: str
    incarnation: int
    resume: int
    replace: int
    serial: int
    def __init__(self, name: _Optional[str] = ..., incarnation: _Optional[int] = ..., resume: _Optional[int] = ..., replace: _Optional[int] = ..., serial: _Optional[int] = ...) -> None: ...

class OpenShard(_message.Message):
    __slots__ = ("claim", "position", "accept_data_loss", "cluster", "receipts", "takes_branches")
    CLAIM_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_DATA_LOSS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    TAKES_BRANCHES_FIELD_NUMBER: _ClassVar[int]
    claim: Claim
    position: int
    accept_data_loss: bool
    cluster: str
    receipts: Receipts
    takes_branches: bool
    def __init__(self, claim: _Optional[_Union[Claim, _Mapping]] = ..., position: _Optional[int] = ..., accept_data_loss: bool = ..., cluster: _Optional[str] = ..., receipts: _Optional[_Union[Receipts, _Mapping]] = ..., takes_branches: bool = ...) -> None: ...

class DoomBranch(_message.Message):
    __slots__ = ("branch",)
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    branch: str
    def __init__(self, branch: _Optional[str] = ...) -> None: ...

class AskAboutBranch(_message.Message):
    __slots__ = ("branch", "key")
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    branch: str
    key: str
    def __init__(self, branch: _Optional[str] = ..., key: _Optional[str] = ...) -> None: ...

class Receipts(_message.Message):
    __slots__ = ("session", "serial", "delivery", "issued_at_ms")
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    DELIVERY_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    session: int
    serial: int
    delivery: int
    issued_at_ms: int
    def __init__(self, session: _Optional[int] = ..., serial: _Optional[int] = ..., delivery: _Optional[int] = ..., issued_at_ms: _Optional[int] = ...) -> None: ...

class OpenWorker(_message.Message):
    __slots__ = ("claim", "queues", "slots", "received", "ends_attempts")
    CLAIM_FIELD_NUMBER: _ClassVar[int]
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    RECEIVED_FIELD_NUMBER: _ClassVar[int]
    ENDS_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    claim: Claim
    queues: _containers.RepeatedScalarFieldContainer[str]
    slots: int
    received: int
    ends_attempts: bool
    def __init__(self, claim: _Optional[_Union[Claim, _Mapping]] = ..., queues: _Optional[_Iterable[str]] = ..., slots: _Optional[int] = ..., received: _Optional[int] = ..., ends_attempts: bool = ...) -> None: ...

class SessionOpened(_message.Message):
    __slots__ = ("cluster", "epoch", "session", "position", "running", "lease_ms", "wants_inventory", "serial", "written_off", "stop", "invites_to_end_attempts")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    WANTS_INVENTORY_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_OFF_FIELD_NUMBER: _ClassVar[int]
    STOP_FIELD_NUMBER: _ClassVar[int]
    INVITES_TO_END_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    epoch: int
    session: int
    position: int
    running: _containers.RepeatedScalarFieldContainer[int]
    lease_ms: int
    wants_inventory: bool
    serial: int
    written_off: int
    stop: _containers.RepeatedScalarFieldContainer[int]
    invites_to_end_attempts: bool
    def __init__(self, cluster: _Optional[str] = ..., epoch: _Optional[int] = ..., session: _Optional[int] = ..., position: _Optional[int] = ..., running: _Optional[_Iterable[int]] = ..., lease_ms: _Optional[int] = ..., wants_inventory: bool = ..., serial: _Optional[int] = ..., written_off: _Optional[int] = ..., stop: _Optional[_Iterable[int]] = ..., invites_to_end_attempts: bool = ...) -> None: ...

class SessionRefused(_message.Message):
    __slots__ = ("reason", "session", "detail")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REASON_UNSPECIFIED: _ClassVar[SessionRefused.Reason]
        REASON_HELD: _ClassVar[SessionRefused.Reason]
        REASON_REPLACED: _ClassVar[SessionRefused.Reason]
        REASON_EXPIRED: _ClassVar[SessionRefused.Reason]
        REASON_QUARANTINED: _ClassVar[SessionRefused.Reason]
        REASON_CHALLENGED: _ClassVar[SessionRefused.Reason]
        REASON_CONTESTED: _ClassVar[SessionRefused.Reason]
    REASON_UNSPECIFIED: SessionRefused.Reason
    REASON_HELD: SessionRefused.Reason
    REASON_REPLACED: SessionRefused.Reason
    REASON_EXPIRED: SessionRefused.Reason
    REASON_QUARANTINED: SessionRefused.Reason
    REASON_CHALLENGED: SessionRefused.Reason
    REASON_CONTESTED: SessionRefused.Reason
    REASON_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    reason: SessionRefused.Reason
    session: int
    detail: str
    def __init__(self, reason: _Optional[_Union[SessionRefused.Reason, str]] = ..., session: _Optional[int] = ..., detail: _Optional[str] = ...) -> None: ...

class Deliveries(_message.Message):
    __slots__ = ("cluster", "epoch", "floor", "items")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FLOOR_FIELD_NUMBER: _ClassVar[int]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    epoch: int
    floor: int
    items: _containers.RepeatedCompositeFieldContainer[Delivery]
    def __init__(self, cluster: _Optional[str] = ..., epoch: _Optional[int] = ..., floor: _Optional[int] = ..., items: _Optional[_Iterable[_Union[Delivery, _Mapping]]] = ...) -> None: ...

class Delivery(_message.Message):
    __slots__ = ("number", "part", "transaction_key", "prepare", "commit", "skip", "traceparent", "issued_at_ms", "vote_within_ms", "context", "branch")
    class Skip(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_KEY_FIELD_NUMBER: _ClassVar[int]
    PREPARE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    SKIP_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    ISSUED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    VOTE_WITHIN_MS_FIELD_NUMBER: _ClassVar[int]
    CONTEXT_FIELD_NUMBER: _ClassVar[int]
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    number: int
    part: int
    transaction_key: str
    prepare: bytes
    commit: bool
    skip: Delivery.Skip
    traceparent: str
    issued_at_ms: int
    vote_within_ms: int
    context: bytes
    branch: str
    def __init__(self, number: _Optional[int] = ..., part: _Optional[int] = ..., transaction_key: _Optional[str] = ..., prepare: _Optional[bytes] = ..., commit: bool = ..., skip: _Optional[_Union[Delivery.Skip, _Mapping]] = ..., traceparent: _Optional[str] = ..., issued_at_ms: _Optional[int] = ..., vote_within_ms: _Optional[int] = ..., context: _Optional[bytes] = ..., branch: _Optional[str] = ...) -> None: ...

class ShardReport(_message.Message):
    __slots__ = ("position", "votes", "applied", "session", "serial")
    class PartVote(_message.Message):
        __slots__ = ("part", "vote")
        PART_FIELD_NUMBER: _ClassVar[int]
        VOTE_FIELD_NUMBER: _ClassVar[int]
        part: int
        vote: _types_pb2.Vote
        def __init__(self, part: _Optional[int] = ..., vote: _Optional[_Union[_types_pb2.Vote, _Mapping]] = ...) -> None: ...
    POSITION_FIELD_NUMBER: _ClassVar[int]
    VOTES_FIELD_NUMBER: _ClassVar[int]
    APPLIED_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    position: int
    votes: _containers.RepeatedCompositeFieldContainer[ShardReport.PartVote]
    applied: _containers.RepeatedScalarFieldContainer[int]
    session: int
    serial: int
    def __init__(self, position: _Optional[int] = ..., votes: _Optional[_Iterable[_Union[ShardReport.PartVote, _Mapping]]] = ..., applied: _Optional[_Iterable[int]] = ..., session: _Optional[int] = ..., serial: _Optional[int] = ...) -> None: ...

class Inventory(_message.Message):
    __slots__ = ("highest", "held", "total")
    class Held(_message.Message):
        __slots__ = ("part", "transaction_key", "voted_yes", "context")
        PART_FIELD_NUMBER: _ClassVar[int]
        TRANSACTION_KEY_FIELD_NUMBER: _ClassVar[int]
        VOTED_YES_FIELD_NUMBER: _ClassVar[int]
        CONTEXT_FIELD_NUMBER: _ClassVar[int]
        part: int
        transaction_key: str
        voted_yes: bool
        context: bytes
        def __init__(self, part: _Optional[int] = ..., transaction_key: _Optional[str] = ..., voted_yes: bool = ..., context: _Optional[bytes] = ...) -> None: ...
    HIGHEST_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    highest: int
    held: _containers.RepeatedCompositeFieldContainer[Inventory.Held]
    total: int
    def __init__(self, highest: _Optional[int] = ..., held: _Optional[_Iterable[_Union[Inventory.Held, _Mapping]]] = ..., total: _Optional[int] = ...) -> None: ...

class Assignments(_message.Message):
    __slots__ = ("cluster", "epoch", "session", "dispatches", "settled", "revoked", "stop", "invites_to_end_attempts")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    DISPATCHES_FIELD_NUMBER: _ClassVar[int]
    SETTLED_FIELD_NUMBER: _ClassVar[int]
    REVOKED_FIELD_NUMBER: _ClassVar[int]
    STOP_FIELD_NUMBER: _ClassVar[int]
    INVITES_TO_END_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    cluster: str
    epoch: int
    session: int
    dispatches: _containers.RepeatedCompositeFieldContainer[Dispatch]
    settled: _containers.RepeatedScalarFieldContainer[int]
    revoked: _containers.RepeatedScalarFieldContainer[int]
    stop: _containers.RepeatedScalarFieldContainer[int]
    invites_to_end_attempts: bool
    def __init__(self, cluster: _Optional[str] = ..., epoch: _Optional[int] = ..., session: _Optional[int] = ..., dispatches: _Optional[_Iterable[_Union[Dispatch, _Mapping]]] = ..., settled: _Optional[_Iterable[int]] = ..., revoked: _Optional[_Iterable[int]] = ..., stop: _Optional[_Iterable[int]] = ..., invites_to_end_attempts: bool = ...) -> None: ...

class Dispatch(_message.Message):
    __slots__ = ("number", "job_key", "queue", "payload", "attempt", "token", "traceparent", "retry_key", "end_within_ms", "timeout_ms", "start_within_ms")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    JOB_KEY_FIELD_NUMBER: _ClassVar[int]
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    RETRY_KEY_FIELD_NUMBER: _ClassVar[int]
    END_WITHIN_MS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    START_WITHIN_MS_FIELD_NUMBER: _ClassVar[int]
    number: int
    job_key: str
    queue: str
    payload: bytes
    attempt: int
    token: int
    traceparent: str
    retry_key: str
    end_within_ms: int
    timeout_ms: int
    start_within_ms: int
    def __init__(self, number: _Optional[int] = ..., job_key: _Optional[str] = ..., queue: _Optional[str] = ..., payload: _Optional[bytes] = ..., attempt: _Optional[int] = ..., token: _Optional[int] = ..., traceparent: _Optional[str] = ..., retry_key: _Optional[str] = ..., end_within_ms: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., start_within_ms: _Optional[int] = ...) -> None: ...

class WorkerReport(_message.Message):
    __slots__ = ("endings", "goodbye")
    class Stopped(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    class Overran(_message.Message):
        __slots__ = ()
        def __init__(self) -> None: ...
    class Ending(_message.Message):
        __slots__ = ("dispatch", "result", "error", "permanent_error", "not_started", "handed_back", "unknown", "snooze_ms", "stopped", "overran")
        DISPATCH_FIELD_NUMBER: _ClassVar[int]
        RESULT_FIELD_NUMBER: _ClassVar[int]
        ERROR_FIELD_NUMBER: _ClassVar[int]
        PERMANENT_ERROR_FIELD_NUMBER: _ClassVar[int]
        NOT_STARTED_FIELD_NUMBER: _ClassVar[int]
        HANDED_BACK_FIELD_NUMBER: _ClassVar[int]
        UNKNOWN_FIELD_NUMBER: _ClassVar[int]
        SNOOZE_MS_FIELD_NUMBER: _ClassVar[int]
        STOPPED_FIELD_NUMBER: _ClassVar[int]
        OVERRAN_FIELD_NUMBER: _ClassVar[int]
        dispatch: int
        result: bytes
        error: str
        permanent_error: str
        not_started: str
        handed_back: str
        unknown: str
        snooze_ms: int
        stopped: WorkerReport.Stopped
        overran: WorkerReport.Overran
        def __init__(self, dispatch: _Optional[int] = ..., result: _Optional[bytes] = ..., error: _Optional[str] = ..., permanent_error: _Optional[str] = ..., not_started: _Optional[str] = ..., handed_back: _Optional[str] = ..., unknown: _Optional[str] = ..., snooze_ms: _Optional[int] = ..., stopped: _Optional[_Union[WorkerReport.Stopped, _Mapping]] = ..., overran: _Optional[_Union[WorkerReport.Overran, _Mapping]] = ...) -> None: ...
    ENDINGS_FIELD_NUMBER: _ClassVar[int]
    GOODBYE_FIELD_NUMBER: _ClassVar[int]
    endings: _containers.RepeatedCompositeFieldContainer[WorkerReport.Ending]
    goodbye: bool
    def __init__(self, endings: _Optional[_Iterable[_Union[WorkerReport.Ending, _Mapping]]] = ..., goodbye: bool = ...) -> None: ...

class TakeJob(_message.Message):
    __slots__ = ("queue", "worker", "request", "epoch", "lease_ms", "wait_ms", "confirms")
    QUEUE_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    CONFIRMS_FIELD_NUMBER: _ClassVar[int]
    queue: str
    worker: str
    request: str
    epoch: int
    lease_ms: int
    wait_ms: int
    confirms: bool
    def __init__(self, queue: _Optional[str] = ..., worker: _Optional[str] = ..., request: _Optional[str] = ..., epoch: _Optional[int] = ..., lease_ms: _Optional[int] = ..., wait_ms: _Optional[int] = ..., confirms: bool = ...) -> None: ...

class TakenJob(_message.Message):
    __slots__ = ("epoch", "dispatch", "lease_ms")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    DISPATCH_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    dispatch: Dispatch
    lease_ms: int
    def __init__(self, epoch: _Optional[int] = ..., dispatch: _Optional[_Union[Dispatch, _Mapping]] = ..., lease_ms: _Optional[int] = ...) -> None: ...

class ReportAttempt(_message.Message):
    __slots__ = ("job_key", "token", "ending")
    JOB_KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    ENDING_FIELD_NUMBER: _ClassVar[int]
    job_key: str
    token: int
    ending: WorkerReport.Ending
    def __init__(self, job_key: _Optional[str] = ..., token: _Optional[int] = ..., ending: _Optional[_Union[WorkerReport.Ending, _Mapping]] = ...) -> None: ...

class AttemptStatus(_message.Message):
    __slots__ = ("job_key", "token", "attempt", "epoch", "state", "duplicate", "resent")
    JOB_KEY_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    RESENT_FIELD_NUMBER: _ClassVar[int]
    job_key: str
    token: int
    attempt: int
    epoch: int
    state: _types_pb2.JobState
    duplicate: bool
    resent: bool
    def __init__(self, job_key: _Optional[str] = ..., token: _Optional[int] = ..., attempt: _Optional[int] = ..., epoch: _Optional[int] = ..., state: _Optional[_Union[_types_pb2.JobState, str]] = ..., duplicate: bool = ..., resent: bool = ...) -> None: ...
