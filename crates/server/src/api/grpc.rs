//! The gRPC service.

use std::sync::Arc;

use gavel_core::Kind;
use gavel_proto::{request::Body, *};
use tonic::{Request, Response, Streaming};

use super::{
    access::{Caller, Policy, Visit},
    backup,
    dead_letters::REQUEST_ID,
    decode::Frame,
    exchange,
    first_copy::RequestId,
    link,
    monitor::Monitor,
    proxy::Proxy,
    service::{self, Service},
    unary::UnaryCalls,
};
use crate::gateway::GatewayHandle;

tonic::include_proto!("gavel.v1");

type Answer<T> = Result<Response<T>, tonic::Status>;

fn answer<T>(result: service::Result<T>) -> Answer<T> {
    Ok(Response::new(result?))
}

fn caller<T>(request: &Request<T>) -> Caller {
    request.extensions().get::<Caller>().expect("the call needs a token").clone()
}

/// Empty if the caller has given none.
fn request_id<T>(request: &Request<T>) -> Vec<u8> {
    request.metadata().get(REQUEST_ID).map(|id| id.as_encoded_bytes().into()).unwrap_or_default()
}

#[derive(Clone)]
pub(super) struct Grpc {
    pub(super) gateway: GatewayHandle,
    pub(super) process: Process,
    /// What serves the unary calls that are made on streams.
    pub(super) unary_routes: axum::Router,
}

/// The kind of process that the service runs in.
#[derive(Clone)]
pub(super) enum Process {
    Replica(ReplicaApi),
    /// The calls that it proxies are routed before they get here.
    Gateway(Arc<Proxy>),
}

#[derive(Clone)]
pub(super) struct ReplicaApi {
    pub(super) service: Arc<Service>,
    pub(super) monitor: Arc<Monitor>,
    pub(super) policy: Policy,
}

impl Grpc {
    fn replica(&self) -> service::Result<&ReplicaApi> {
        let detail = "this is a gateway, and only a replica takes that call; ask a replica, at an address that \
                      `gavel cluster status` lists";
        match &self.process {
            Process::Replica(replica) => Ok(replica),
            Process::Gateway(_) => Err(Problem::new(Code::Invalid, detail)),
        }
    }
}

#[tonic::async_trait]
impl gavel_server::Gavel for Grpc {
    type ExchangeStream = exchange::Frames;
    type LinkStream = link::Frames;
    type BackupStream = backup::Chunks;

    async fn exchange(&self, request: Request<Streaming<Frame>>) -> Answer<exchange::Frames> {
        let visit = request.extensions().get::<Visit>().expect("the gate adds it");
        let (buffer, unary) = (visit.open_buffer(), UnaryCalls::new(self.unary_routes.clone(), visit.clone()));
        let (caller, entrance) = (caller(&request), request.extensions().get().cloned());
        answer(Ok(exchange::open(self.gateway.clone(), caller, buffer, unary, entrance, request.into_inner())))
    }

    async fn link(&self, request: Request<Streaming<Frame>>) -> Answer<link::Frames> {
        let ReplicaApi { service, policy, .. } = self.replica()?;
        answer(Ok(link::open(service.clone(), policy.clone(), caller(&request), request.into_inner())))
    }

    async fn report_lost_keys(&self, request: Request<ReportLostKeysRequest>) -> Answer<ReportLostKeysResponse> {
        self.replica()?.service.take_lost_keys(request.into_inner()).await?;
        answer(Ok(ReportLostKeysResponse {}))
    }

    async fn submit_transaction(&self, request: Request<SubmitTransactionRequest>) -> Answer<Transaction> {
        answer(self.gateway.transaction(&caller(&request), Body::SubmitTransaction(request.into_inner())).await)
    }

    async fn get_transaction(&self, request: Request<GetTransactionRequest>) -> Answer<Transaction> {
        answer(self.gateway.transaction(&caller(&request), Body::GetTransaction(request.into_inner())).await)
    }

    async fn submit_job(&self, request: Request<SubmitJobRequest>) -> Answer<Job> {
        answer(self.gateway.job(&caller(&request), Body::SubmitJob(request.into_inner())).await)
    }

    async fn get_job(&self, request: Request<GetJobRequest>) -> Answer<Job> {
        answer(self.gateway.job(&caller(&request), Body::GetJob(request.into_inner())).await)
    }

    async fn cancel_job(&self, request: Request<CancelJobRequest>) -> Answer<Job> {
        answer(self.gateway.cancel(&caller(&request), request.into_inner()).await)
    }

    async fn retry_job(&self, request: Request<RetryJobRequest>) -> Answer<Job> {
        let (caller, id) = (caller(&request), RequestId::of(request.metadata().as_ref()));
        answer(self.replica()?.service.retry_job(&caller, request.get_ref().clone(), id).await)
    }

    async fn dismiss_job(&self, request: Request<DismissJobRequest>) -> Answer<Job> {
        answer(self.replica()?.service.dismiss_job(&caller(&request), &request.into_inner().key).await)
    }

    async fn list_jobs(&self, request: Request<ListJobsRequest>) -> Answer<ListJobsResponse> {
        answer(self.replica()?.service.list_jobs(&caller(&request), request.into_inner()).await)
    }

    async fn list_failures(&self, request: Request<ListFailuresRequest>) -> Answer<ListFailuresResponse> {
        answer(self.replica()?.service.list_failures(&caller(&request), request.into_inner()).await)
    }

    async fn change_jobs(&self, request: Request<ChangeJobsRequest>) -> Answer<ChangeJobsResponse> {
        let (caller, id) = (caller(&request), RequestId::of(request.metadata().as_ref()));
        answer(self.replica()?.service.change_jobs(&caller, request.get_ref().clone(), id).await)
    }

    async fn update_queue(&self, request: Request<UpdateQueueRequest>) -> Answer<QueueLimits> {
        let (caller, id) = (caller(&request), request_id(&request));
        answer(self.replica()?.service.update_queue(&caller, request.into_inner(), &id).await)
    }

    async fn get_queue(&self, request: Request<GetQueueRequest>) -> Answer<list_queues_response::Queue> {
        answer(self.replica()?.monitor.queue(&caller(&request), request.into_inner().name).await)
    }

    async fn put_schedule(&self, request: Request<PutScheduleRequest>) -> Answer<Schedule> {
        let put = request.get_ref().clone();
        answer(self.replica()?.service.put_schedule(&caller(&request), put, &request_id(&request)).await)
    }

    async fn get_schedule(&self, request: Request<GetScheduleRequest>) -> Answer<Schedule> {
        answer(self.replica()?.service.get_schedule(&request.get_ref().name).await)
    }

    async fn delete_schedule(&self, request: Request<DeleteScheduleRequest>) -> Answer<DeleteScheduleResponse> {
        let name = &request.get_ref().name;
        self.replica()?.service.delete_schedule(&caller(&request), name, &request_id(&request)).await?;
        answer(Ok(DeleteScheduleResponse {}))
    }

    async fn list_schedules(&self, request: Request<ListSchedulesRequest>) -> Answer<ListSchedulesResponse> {
        answer(self.replica()?.service.list_schedules(request.into_inner()).await)
    }

    async fn abort_transaction(&self, request: Request<AbortTransactionRequest>) -> Answer<Transaction> {
        answer(self.replica()?.service.abort_transaction(&caller(&request), &request.get_ref().key).await)
    }

    async fn remove_shard(&self, request: Request<RemoveShardRequest>) -> Answer<ShardRemoval> {
        answer(self.replica()?.service.remove_shard(&caller(&request), request.into_inner()).await)
    }

    async fn report_trouble(&self, request: Request<ReportTroubleRequest>) -> Answer<ReportTroubleResponse> {
        self.replica()?.service.report_trouble(&caller(&request), request.into_inner()).await?;
        answer(Ok(ReportTroubleResponse {}))
    }

    async fn add_replica(&self, request: Request<AddReplicaRequest>) -> Answer<Status> {
        answer(self.replica()?.service.add_replica(&caller(&request), request.into_inner()).await)
    }

    async fn remove_replica(&self, request: Request<RemoveReplicaRequest>) -> Answer<Status> {
        answer(self.replica()?.service.remove_replica(&caller(&request), &request.get_ref().name).await)
    }

    async fn move_leadership(&self, request: Request<MoveLeadershipRequest>) -> Answer<Status> {
        answer(self.replica()?.service.move_leadership(&caller(&request), &request.get_ref().name).await)
    }

    async fn upgrade_cluster(&self, request: Request<UpgradeClusterRequest>) -> Answer<UpgradeClusterResponse> {
        answer(self.replica()?.service.upgrade_cluster(&caller(&request), request.into_inner()).await)
    }

    async fn backup(&self, request: Request<BackupRequest>) -> Answer<backup::Chunks> {
        let service = self.replica()?.service.clone();
        let is_standby = service.standbys.note(request.metadata());
        answer(service.backup(caller(&request), request.into_inner(), is_standby).await)
    }

    async fn list_doubts(&self, request: Request<ListDoubtsRequest>) -> Answer<ListDoubtsResponse> {
        answer(self.replica()?.service.doubts(request.into_inner()).await)
    }

    async fn settle(&self, request: Request<SettleRequest>) -> Answer<SettleResponse> {
        answer(self.replica()?.service.settle(&caller(&request), request.into_inner()).await)
    }

    async fn reopen(&self, request: Request<ReopenRequest>) -> Answer<ListDoubtsResponse> {
        answer(self.replica()?.service.reopen(&caller(&request), request.into_inner()).await)
    }

    async fn revoke_token(&self, request: Request<RevokeTokenRequest>) -> Answer<RevokeTokenResponse> {
        answer(
            self.replica()?
                .service
                .revoke_token(&caller(&request), &request.get_ref().id)
                .await
                .map(|()| RevokeTokenResponse {}),
        )
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Answer<Status> {
        let status = match &self.process {
            Process::Replica(replica) => replica.monitor.status().await?,
            Process::Gateway(proxy) => proxy.status(&caller(&request)).await?,
        };
        // A gateway knows this even if no replica has answered in time.
        let is_drill = status.is_drill || self.gateway.with(|gateway| gateway.is_in_drill());
        answer(Ok(Status { is_drill, ..status }))
    }

    async fn list_queues(&self, request: Request<ListQueuesRequest>) -> Answer<ListQueuesResponse> {
        self.replica()?.monitor.catch_up_unless(request.get_ref().stale).await?;
        answer(self.replica()?.monitor.queues(&caller(&request)).await.map(|queues| ListQueuesResponse { queues }))
    }

    async fn list_shards(&self, request: Request<ListShardsRequest>) -> Answer<ListShardsResponse> {
        self.replica()?.monitor.catch_up_unless(request.get_ref().stale).await?;
        answer(self.replica()?.monitor.shards().await.map(|shards| ListShardsResponse { shards }))
    }

    async fn list_workers(&self, request: Request<ListWorkersRequest>) -> Answer<ListWorkersResponse> {
        self.replica()?.monitor.catch_up_unless(request.get_ref().stale).await?;
        answer(self.replica()?.monitor.workers(&caller(&request)).await)
    }

    async fn list_transactions(&self, request: Request<ListTransactionsRequest>) -> Answer<ListTransactionsResponse> {
        self.replica()?.monitor.catch_up_unless(request.get_ref().stale).await?;
        answer(self.replica()?.monitor.list_transactions(request.into_inner()).await)
    }

    async fn list_epochs(&self, _: Request<ListEpochsRequest>) -> Answer<ListEpochsResponse> {
        answer(self.replica()?.monitor.epochs().await)
    }

    async fn get_cluster(&self, _: Request<GetClusterRequest>) -> Answer<ClusterView> {
        answer(self.replica()?.monitor.cluster().await)
    }

    async fn get_activity(&self, request: Request<GetActivityRequest>) -> Answer<Activity> {
        answer(Ok(self.replica()?.monitor.activity(request.into_inner())))
    }

    async fn get_transaction_history(&self, request: Request<GetHistoryRequest>) -> Answer<History> {
        answer(self.replica()?.monitor.history(&caller(&request), Kind::Transaction, request.into_inner().key).await)
    }

    async fn get_job_history(&self, request: Request<GetHistoryRequest>) -> Answer<History> {
        answer(self.replica()?.monitor.history(&caller(&request), Kind::Job, request.into_inner().key).await)
    }

    async fn audit(&self, _: Request<AuditRequest>) -> Answer<AuditResponse> {
        answer(self.replica()?.service.audit().await)
    }

    async fn trust_disk(&self, request: Request<TrustDiskRequest>) -> Answer<Status> {
        answer(self.replica()?.service.trust_disk(request.into_inner()).await)
    }
}
