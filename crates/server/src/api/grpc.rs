//! The gRPC service.

use std::sync::Arc;

use gavel_core::Kind;
use gavel_proto::{request::Body, *};
use tonic::{Request, Response, Streaming};

use super::{
    access::{Caller, Visit},
    backup,
    decode::Frame,
    exchange,
    monitor::Monitor,
    service::{self, Service},
};

tonic::include_proto!("gavel.v1");

type Answer<T> = Result<Response<T>, tonic::Status>;

fn answer<T>(result: service::Result<T>) -> Answer<T> {
    Ok(Response::new(result?))
}

fn caller<T>(request: &Request<T>) -> Caller {
    request.extensions().get::<Caller>().expect("the call needs a token").clone()
}

pub(super) struct Grpc {
    pub(super) service: Arc<Service>,
    pub(super) monitor: Arc<Monitor>,
}

#[tonic::async_trait]
impl gavel_server::Gavel for Grpc {
    type ExchangeStream = exchange::Frames;
    type BackupStream = backup::Chunks;

    async fn exchange(&self, request: Request<Streaming<Frame>>) -> Answer<exchange::Frames> {
        let district = request.extensions().get::<Visit>().expect("the gate adds it").0.district;
        answer(Ok(exchange::open(self.service.clone(), caller(&request), district, request.into_inner())))
    }

    async fn submit_transaction(&self, request: Request<SubmitTransactionRequest>) -> Answer<Transaction> {
        answer(self.service.transaction(&caller(&request), Body::SubmitTransaction(request.into_inner())).await)
    }

    async fn get_transaction(&self, request: Request<GetTransactionRequest>) -> Answer<Transaction> {
        answer(self.service.transaction(&caller(&request), Body::GetTransaction(request.into_inner())).await)
    }

    async fn submit_job(&self, request: Request<SubmitJobRequest>) -> Answer<Job> {
        answer(self.service.job(&caller(&request), Body::SubmitJob(request.into_inner())).await)
    }

    async fn get_job(&self, request: Request<GetJobRequest>) -> Answer<Job> {
        answer(self.service.job(&caller(&request), Body::GetJob(request.into_inner())).await)
    }

    async fn cancel_job(&self, request: Request<CancelJobRequest>) -> Answer<Job> {
        answer(self.service.job(&caller(&request), Body::CancelJob(request.into_inner())).await)
    }

    async fn retry_job(&self, request: Request<RetryJobRequest>) -> Answer<Job> {
        answer(self.service.retry_job(request.into_inner()).await)
    }

    async fn list_jobs(&self, request: Request<ListJobsRequest>) -> Answer<ListJobsResponse> {
        answer(self.service.list_jobs(request.into_inner()).await)
    }

    async fn add_replica(&self, request: Request<AddReplicaRequest>) -> Answer<Status> {
        answer(self.service.add_replica(request.into_inner()).await)
    }

    async fn remove_replica(&self, request: Request<RemoveReplicaRequest>) -> Answer<Status> {
        answer(self.service.remove_replica(&request.get_ref().name).await)
    }

    async fn move_leadership(&self, request: Request<MoveLeadershipRequest>) -> Answer<Status> {
        answer(self.service.move_leadership(&request.get_ref().name).await)
    }

    async fn backup(&self, request: Request<BackupRequest>) -> Answer<backup::Chunks> {
        answer(self.service.clone().backup(caller(&request), request.get_ref().even_if_behind).await)
    }

    async fn list_doubts(&self, request: Request<ListDoubtsRequest>) -> Answer<ListDoubtsResponse> {
        answer(self.service.doubts(request.into_inner().after).await)
    }

    async fn settle(&self, request: Request<SettleRequest>) -> Answer<SettleResponse> {
        answer(self.service.settle(request.into_inner()).await)
    }

    async fn revoke_token(&self, request: Request<RevokeTokenRequest>) -> Answer<RevokeTokenResponse> {
        answer(self.service.revoke_token(&request.get_ref().id).await.map(|()| RevokeTokenResponse {}))
    }

    async fn get_status(&self, _: Request<GetStatusRequest>) -> Answer<Status> {
        answer(self.service.status().await)
    }

    async fn list_queues(&self, _: Request<ListQueuesRequest>) -> Answer<ListQueuesResponse> {
        answer(self.monitor.queues().await.map(|queues| ListQueuesResponse { queues }))
    }

    async fn list_shards(&self, _: Request<ListShardsRequest>) -> Answer<ListShardsResponse> {
        answer(self.monitor.shards().await.map(|shards| ListShardsResponse { shards }))
    }

    async fn list_workers(&self, _: Request<ListWorkersRequest>) -> Answer<ListWorkersResponse> {
        answer(self.monitor.workers().await)
    }

    async fn list_transactions(&self, request: Request<ListTransactionsRequest>) -> Answer<ListTransactionsResponse> {
        answer(self.monitor.list_transactions(request.into_inner()).await)
    }

    async fn list_epochs(&self, _: Request<ListEpochsRequest>) -> Answer<ListEpochsResponse> {
        answer(self.monitor.epochs().await)
    }

    async fn get_cluster(&self, _: Request<GetClusterRequest>) -> Answer<ClusterView> {
        answer(self.monitor.cluster().await)
    }

    async fn get_activity(&self, request: Request<GetActivityRequest>) -> Answer<Activity> {
        answer(Ok(self.monitor.activity(request.into_inner())))
    }

    async fn get_transaction_history(&self, request: Request<GetHistoryRequest>) -> Answer<History> {
        answer(self.monitor.history(Kind::Transaction, request.into_inner().key).await)
    }

    async fn get_job_history(&self, request: Request<GetHistoryRequest>) -> Answer<History> {
        answer(self.monitor.history(Kind::Job, request.into_inner().key).await)
    }

    async fn audit(&self, _: Request<AuditRequest>) -> Answer<AuditResponse> {
        answer(self.service.audit().await)
    }

    async fn trust_disk(&self, request: Request<TrustDiskRequest>) -> Answer<Status> {
        answer(self.service.trust_disk(request.get_ref().accept_data_loss).await)
    }
}
