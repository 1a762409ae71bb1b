//! Operators' calls, each to one particular replica.

use std::time::Duration;

use bytes::Bytes;
use gavel_proto::{
    self as proto, AddReplicaRequest, AuditRequest, AuditResponse, BackupChunk, BackupRequest, GetStatusRequest, Job,
    ListDoubtsRequest, ListDoubtsResponse, ListJobsRequest, ListJobsResponse, ListQueuesRequest, ListShardsRequest,
    MoveLeadershipRequest, Problem, RemoveReplicaRequest, RetryJobRequest, RevokeTokenRequest, SettleRequest, Status,
    TrustDiskRequest, list_queues_response::Queue, list_shards_response::Shard,
};
use tonic::{Streaming, metadata::MetadataMap};

use crate::{Credentials, Grpc, Options};

/// The most that a node holds for one connection. The lists of queues and workers have no pages.
const ANSWER_BYTES: usize = 64 << 20;

/// Talks to one replica, and does not retry.
#[derive(Clone, Debug)]
pub struct Admin(Grpc, Lists);

#[derive(Clone, Copy, Debug)]
struct Lists {
    stale: bool,
}

/// The bytes of a backup, as they arrive. Only `gavel cluster verify` can tell whether they are all there.
#[derive(Debug)]
pub struct Backup(Streaming<BackupChunk>);

impl Backup {
    pub async fn next(&mut self) -> Result<Option<Bytes>, Problem> {
        Ok(self.0.message().await?.map(|chunk| chunk.bytes))
    }
}

fn backup_request(since: Vec<u8>, even_if_behind: bool, even_if_partial: bool) -> tonic::Request<BackupRequest> {
    let now_ms = std::time::SystemTime::UNIX_EPOCH.elapsed().ok().map(|now| now.as_millis() as u64);
    tonic::Request::new(BackupRequest { even_if_behind, now_ms, since: since.into(), even_if_partial })
}

/// What a standby says of itself. It travels as metadata, which a replica of 0.3.0 ignores, where it refuses a new field.
#[derive(Clone, Debug)]
pub struct StandbyReport {
    /// Of letters, digits and punctuation, as a replica's is.
    pub name: String,
    /// The age of its copy, if it has one.
    pub age: Option<Duration>,
}

impl StandbyReport {
    const NAME: &str = "gavel-standby";
    const AGE_MS: &str = "gavel-standby-age-ms";

    fn write(&self, metadata: &mut MetadataMap) -> Result<(), Problem> {
        let invalid = |_| Problem::new(proto::Code::Invalid, "a standby's name must be printable ASCII");
        metadata.insert(Self::NAME, self.name.parse().map_err(invalid)?);
        if let Some(age) = self.age {
            metadata.insert(Self::AGE_MS, (age.as_millis() as u64).into());
        }
        Ok(())
    }

    /// The report in a request's metadata, if it has one.
    pub fn read(metadata: &MetadataMap) -> Option<Self> {
        let text = |name| metadata.get(name)?.to_str().ok();
        let age = text(Self::AGE_MS).and_then(|millis| millis.parse().ok()).map(Duration::from_millis);
        Some(Self { name: text(Self::NAME)?.into(), age })
    }
}

impl Admin {
    /// Connects when first used. Each call takes at most `timeout`. Must be called within a Tokio runtime.
    pub fn new(address: &str, timeout: Duration) -> Result<Self, Problem> {
        Self::with_credentials(address, timeout, &Credentials::default())
    }

    /// The same, for a cluster that may be secured.
    pub fn with_credentials(address: &str, timeout: Duration, credentials: &Credentials) -> Result<Self, Problem> {
        let options = Options { credentials: credentials.clone(), ..Options::new([address]) };
        Self::with_options(address, timeout, &options)
    }

    /// The same, with the credentials and the local address of `options`.
    pub fn with_options(address: &str, timeout: Duration, options: &Options) -> Result<Self, Problem> {
        Ok(Self(options.grpc(address, timeout)?.max_decoding_message_size(ANSWER_BYTES), Lists { stale: false }))
    }

    /// Lists queues, shards, workers and transactions as the replica has them, even without a majority.
    /// Otherwise they show all that was acknowledged before the call, or are refused.
    pub fn allowing_stale(self) -> Self {
        Self(self.0, Lists { stale: true })
    }

    /// Has every replica refuse the token with this id, for good, and end its streams.
    pub async fn revoke_token(&self, id: &str) -> Result<(), Problem> {
        Ok(self.0.clone().revoke_token(RevokeTokenRequest { id: id.into() }).await.map(drop)?)
    }

    /// The replica's role, epoch and progress. It answers even without a majority.
    pub async fn status(&self) -> Result<Status, Problem> {
        Ok(self.0.clone().get_status(GetStatusRequest {}).await?.into_inner())
    }

    /// The queues that have jobs or workers.
    pub async fn queues(&self) -> Result<Vec<Queue>, Problem> {
        Ok(self.0.clone().list_queues(ListQueuesRequest { stale: self.1.stale }).await?.into_inner().queues)
    }

    /// Every shard that has ever joined.
    pub async fn shards(&self) -> Result<Vec<Shard>, Problem> {
        Ok(self.0.clone().list_shards(ListShardsRequest { stale: self.1.stale }).await?.into_inner().shards)
    }

    /// Every replica as this one sees it, and in words how the cluster is.
    pub async fn cluster(&self) -> Result<proto::ClusterView, Problem> {
        Ok(self.0.clone().get_cluster(proto::GetClusterRequest {}).await?.into_inner())
    }

    /// The workers that are in session.
    pub async fn workers(&self) -> Result<proto::ListWorkersResponse, Problem> {
        Ok(self.0.clone().list_workers(proto::ListWorkersRequest { stale: self.1.stale }).await?.into_inner())
    }

    /// Who has led, newest first.
    pub async fn epochs(&self) -> Result<proto::ListEpochsResponse, Problem> {
        Ok(self.0.clone().list_epochs(proto::ListEpochsRequest {}).await?.into_inner())
    }

    /// The oldest open transactions, with the shards that they wait for.
    pub async fn list_transactions(
        &self,
        request: proto::ListTransactionsRequest,
    ) -> Result<proto::ListTransactionsResponse, Problem> {
        let request = proto::ListTransactionsRequest { stale: request.stale || self.1.stale, ..request };
        Ok(self.0.clone().list_transactions(request).await?.into_inner())
    }

    /// All that the cluster knows of a transaction.
    pub async fn transaction_history(&self, key: &str) -> Result<proto::History, Problem> {
        Ok(self.0.clone().get_transaction_history(proto::GetHistoryRequest { key: key.into() }).await?.into_inner())
    }

    /// All that the cluster knows of a job.
    pub async fn job_history(&self, key: &str) -> Result<proto::History, Problem> {
        Ok(self.0.clone().get_job_history(proto::GetHistoryRequest { key: key.into() }).await?.into_inner())
    }

    /// One page of failed or lost jobs.
    pub async fn list_jobs(&self, request: ListJobsRequest) -> Result<ListJobsResponse, Problem> {
        Ok(self.0.clone().list_jobs(request).await?.into_inner())
    }

    /// Submits a failed or lost job again, as a new job: `KEY.retry` unless `new_key` is given. Its handler is given
    /// the first job's key. If it has been retried already, this follows the chain, and retries or returns its last job.
    pub async fn retry_job(&self, key: &str, new_key: Option<&str>) -> Result<Job, Problem> {
        self.retry_job_once(key, new_key, fastrand::u64(..)).await
    }

    /// The same, but all calls with one `request_id` make one job at most, even if that job has failed in between.
    pub async fn retry_job_once(&self, key: &str, new_key: Option<&str>, request_id: u64) -> Result<Job, Problem> {
        let retry = RetryJobRequest { key: key.into(), new_key: new_key.unwrap_or_default().into() };
        let mut request = tonic::Request::new(retry);
        request.metadata_mut().insert("idempotency-key", request_id.into());
        Ok(self.0.clone().retry_job(request).await?.into_inner())
    }

    /// Takes a failed or lost job off its list. It can still be read and retried.
    pub async fn dismiss_job(&self, key: &str) -> Result<Job, Problem> {
        Ok(self.0.clone().dismiss_job(proto::DismissJobRequest { key: key.into() }).await?.into_inner())
    }

    /// Asks for a replica to be added. [`Status::members`] shows when it votes.
    pub async fn add_replica(&self, request: AddReplicaRequest) -> Result<Status, Problem> {
        Ok(self.0.clone().add_replica(request).await?.into_inner())
    }

    /// Asks for a replica to be removed for good. It is refused if the rest would have no majority.
    pub async fn remove_replica(&self, name: &str) -> Result<Status, Problem> {
        Ok(self.0.clone().remove_replica(RemoveReplicaRequest { name: name.into() }).await?.into_inner())
    }

    /// Asks the leader to try, once, to hand over to a replica.
    pub async fn move_leadership(&self, name: &str) -> Result<Status, Problem> {
        Ok(self.0.clone().move_leadership(MoveLeadershipRequest { name: name.into() }).await?.into_inner())
    }

    /// Raises the cluster version: to the newest that any replica supports, unless one is given.
    pub async fn upgrade_cluster(
        &self,
        cluster_version: Option<u32>,
    ) -> Result<proto::UpgradeClusterResponse, Problem> {
        Ok(self.0.clone().upgrade_cluster(proto::UpgradeClusterRequest { cluster_version }).await?.into_inner())
    }

    /// Starts a backup. A replica without a majority refuses, unless `even_if_behind`.
    pub async fn backup(&self, even_if_behind: bool) -> Result<Backup, Problem> {
        self.backup_since(Vec::new(), even_if_behind, false).await
    }

    /// The same, without the finished keys of the earlier backup that `since` was read from.
    /// A page that no replica has intact breaks it off, unless `even_if_partial`.
    pub async fn backup_since(
        &self,
        since: Vec<u8>,
        even_if_behind: bool,
        even_if_partial: bool,
    ) -> Result<Backup, Problem> {
        self.start_backup(backup_request(since, even_if_behind, even_if_partial)).await
    }

    /// The same for `gavel standby`, whose report the cluster's status then shows.
    pub async fn backup_for_standby(&self, since: Vec<u8>, report: &StandbyReport) -> Result<Backup, Problem> {
        let mut request = backup_request(since, false, true);
        report.write(request.metadata_mut())?;
        self.start_backup(request).await
    }

    async fn start_backup(&self, request: tonic::Request<BackupRequest>) -> Result<Backup, Problem> {
        Ok(Backup(self.0.clone().backup(request).await?.into_inner()))
    }

    /// What a restore has lost, and what it has left for a person to settle.
    pub async fn doubts(&self) -> Result<ListDoubtsResponse, Problem> {
        let mut listed = self.0.clone().list_doubts(ListDoubtsRequest::default()).await?.into_inner();
        while let Some(last) = listed.doubts.last() {
            let next = ListDoubtsRequest { after: last.key.clone(), after_origin: last.origin.clone() };
            let page = self.0.clone().list_doubts(next).await?.into_inner().doubts;
            if page.is_empty() {
                break;
            }
            listed.doubts.extend(page);
        }
        Ok(listed)
    }

    /// Decides a transaction that is in doubt.
    pub async fn settle(&self, request: SettleRequest) -> Result<(), Problem> {
        Ok(self.0.clone().settle(request).await.map(drop)?)
    }

    /// Has a restored cluster take unknown keys again. It gets `recovering` while that would be too soon.
    pub async fn reopen(&self, request: proto::ReopenRequest) -> Result<ListDoubtsResponse, Problem> {
        Ok(self.0.clone().reopen(request).await?.into_inner())
    }

    /// Digests of everything the replica holds, to compare with another's. Reads every key.
    pub async fn audit(&self) -> Result<AuditResponse, Problem> {
        Ok(self.0.clone().audit(AuditRequest {}).await?.into_inner())
    }

    /// Declares that the replica's disk is current. If it is not, acknowledged work can be lost.
    /// A disk that is known to be empty, damaged or behind is refused, unless `accept_data_loss`.
    pub async fn trust_disk(&self, accept_data_loss: bool) -> Result<Status, Problem> {
        Ok(self.0.clone().trust_disk(TrustDiskRequest { accept_data_loss, ..Default::default() }).await?.into_inner())
    }

    /// As [`Admin::trust_disk`], for a copy of a data directory whose original will never be started again.
    pub async fn trust_copied_disk(&self) -> Result<Status, Problem> {
        Ok(self
            .0
            .clone()
            .trust_disk(TrustDiskRequest { original_is_gone: true, ..Default::default() })
            .await?
            .into_inner())
    }
}
