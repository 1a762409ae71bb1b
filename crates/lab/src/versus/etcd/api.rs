//! The four calls of etcd's v3 gRPC API that the comparison needs. Fields that it does not use are left out.

use prost::Message;
use tonic::{
    Request, Status,
    client::Grpc,
    codegen::http::uri::PathAndQuery,
    transport::{self, Channel, Endpoint},
};
use tonic_prost::ProstCodec;

/// The value of `Compare::target` that selects the revision in which a key was created. That is 0 if it is absent.
const BY_CREATION: i32 = 1;
const PAGE: i64 = 10_000;

/// One connection to one member. It is made on first use, and again if it breaks.
#[derive(Clone)]
pub struct Member(Channel);

impl Member {
    pub fn new(url: &str) -> Result<Self, transport::Error> {
        Ok(Self(Endpoint::from_shared(url.to_owned())?.connect_lazy()))
    }

    async fn call<A>(&self, path: &'static str, question: impl Message + 'static) -> Result<A, Status>
    where
        A: Message + Default + 'static,
    {
        let mut grpc = Grpc::new(self.0.clone());
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let answer = grpc.unary(Request::new(question), PathAndQuery::from_static(path), ProstCodec::default()).await?;
        Ok(answer.into_inner())
    }

    /// Returns the revision that created the key, or `None` if it was there already.
    pub async fn create(&self, key: &str, value: &[u8]) -> Result<Option<i64>, Status> {
        let transaction = Txn {
            compare: vec![Compare { target: BY_CREATION, key: key.into(), create_revision: Some(0) }],
            success: vec![Operation { put: Some(Put { key: key.into(), value: value.into() }) }],
        };
        let answer: TxnAnswer = self.call("/etcdserverpb.KV/Txn", transaction).await?;
        Ok(answer.succeeded.then_some(answer.header.unwrap_or_default().revision))
    }

    pub async fn put(&self, key: &str, value: &[u8]) -> Result<(), Status> {
        self.call("/etcdserverpb.KV/Put", Put { key: key.into(), value: value.into() }).await
    }

    /// A key as it was at a revision.
    pub async fn get(&self, key: &str, revision: i64) -> Result<Option<Entry>, Status> {
        Ok(self.range(Range { key: key.into(), revision, ..Range::default() }).await?.pop())
    }

    /// The next keys in order, by a linearizable read. Empty at the end.
    pub async fn page_after(&self, key: &str) -> Result<Vec<Entry>, Status> {
        // An end of one zero byte means that there is none.
        self.range(Range { key: format!("{key}\0"), end: "\0".into(), limit: PAGE, revision: 0 }).await
    }

    async fn range(&self, range: Range) -> Result<Vec<Entry>, Status> {
        Ok(self.call::<RangeAnswer>("/etcdserverpb.KV/Range", range).await?.entries)
    }

    pub async fn leads(&self) -> Result<bool, Status> {
        let answer: StatusAnswer = self.call("/etcdserverpb.Maintenance/Status", ()).await?;
        Ok(answer.header.is_some_and(|header| header.member_id == answer.leader))
    }
}

#[derive(Message)]
pub struct Entry {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(int64, tag = 2)]
    pub create_revision: i64,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = 2)]
    member_id: u64,
    #[prost(int64, tag = 3)]
    revision: i64,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

/// Tests for equality, which is the default.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(int64, optional, tag = 5)]
    create_revision: Option<i64>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, tag = 2)]
    put: Option<Put>,
}

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = 1)]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    success: Vec<Operation>,
}

#[derive(Message)]
struct TxnAnswer {
    #[prost(message, tag = 1)]
    header: Option<Header>,
    #[prost(bool, tag = 2)]
    succeeded: bool,
}

#[derive(Message)]
struct Range {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    end: String,
    #[prost(int64, tag = 3)]
    limit: i64,
    #[prost(int64, tag = 4)]
    revision: i64,
}

#[derive(Message)]
struct RangeAnswer {
    #[prost(message, repeated, tag = 2)]
    entries: Vec<Entry>,
}

#[derive(Message)]
struct StatusAnswer {
    #[prost(message, tag = 1)]
    header: Option<Header>,
    #[prost(uint64, tag = 4)]
    leader: u64,
}
