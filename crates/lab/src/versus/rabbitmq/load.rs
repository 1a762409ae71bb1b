//! Uses quorum queues for jobs: each is published, confirmed, delivered and acknowledged.
//!
//! Publishers and consumers connect to the node that leads their queue, which is the best case for RabbitMQ.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use amqprs::{
    Ack, BasicProperties, Cancel, CloseChannel, FieldTable, FieldValue, Nack, Return,
    callbacks::ChannelCallback,
    channel::{
        BasicAckArguments, BasicConsumeArguments, BasicPublishArguments, BasicQosArguments, Channel,
        ConfirmSelectArguments, ConsumerMessage, QueueDeclareArguments, QueueDeleteArguments,
    },
    connection::Connection,
    error::Error,
};
use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::cluster::Cluster;
use crate::{
    clock::{self, Micros},
    hosts::load::pacer::Pacer,
    script::{Op, Script, queue_name},
    versus::driver::schedule,
    workload::Workload,
};

/// For each publisher. Messages beyond it wait their turn.
const MOST_UNCONFIRMED: usize = 1000;
/// One acknowledgement covers all that have arrived together, up to this many.
const MOST_IN_ONE_ACK: usize = 250;
const PERSISTENT: u8 = 2;
/// A message's number takes the place of its payload's first bytes.
const NUMBER_BYTES: usize = size_of::<usize>();

pub struct Message {
    op: Op,
    /// Its times count from the start of the trial.
    pub due: Micros,
    pub launched: OnceLock<Micros>,
    pub confirmed: OnceLock<Micros>,
    pub delivered: OnceLock<Micros>,
}

/// What the pacer, the publishers and the consumers share.
pub struct Traffic {
    script: Script,
    pub messages: Vec<Message>,
    start: OnceLock<Micros>,
    /// Deliveries that repeat another, or are not what was published.
    wrong_deliveries: AtomicUsize,
}

pub struct Load {
    pub traffic: Arc<Traffic>,
    /// Each takes the numbers of messages.
    publishers: Vec<UnboundedSender<usize>>,
    tasks: JoinSet<Result<()>>,
    connections: Vec<Connection>,
}

impl Load {
    pub async fn connect(cluster: &Cluster, workload: &Workload) -> Result<Self> {
        let (sizes, queues) = (&workload.cluster, workload.jobs.queues);
        ensure!(sizes.workers >= queues, "each queue needs a consumer, so cluster.workers cannot be below jobs.queues");
        let traffic = Arc::new(Traffic::new(workload));
        let mut load =
            Self { traffic: traffic.clone(), publishers: Vec::new(), tasks: JoinSet::new(), connections: Vec::new() };
        for queue in (0..queues).cycle().take(sizes.workers as usize) {
            let channel = load.open(cluster, queue).await?;
            channel.basic_qos(BasicQosArguments::new(0, sizes.worker_slots.try_into()?, false)).await?;
            let (_, deliveries) = channel.basic_consume_rx(BasicConsumeArguments::new(&queue_name(queue), "")).await?;
            load.tasks.spawn(traffic.clone().consume(channel, deliveries));
        }
        for queue in (0..queues).cycle().take(sizes.clients as usize) {
            let channel = load.open(cluster, queue).await?;
            let (publisher, numbers) = unbounded_channel();
            load.publishers.push(publisher);
            load.tasks.spawn(traffic.clone().publish(channel, queue, numbers));
        }
        Ok(load)
    }

    /// A new connection to the queue's leader. The queue is made if need be, with a member on every node.
    async fn open(&mut self, cluster: &Cluster, queue: u32) -> Result<Channel> {
        let connection = cluster.connect(queue as usize % cluster.size()).await?;
        let channel = connection.open_channel(None).await?;
        self.connections.push(connection);
        let mut arguments = FieldTable::new();
        arguments.insert("x-queue-type".try_into()?, "quorum".into());
        arguments.insert("x-quorum-initial-group-size".try_into()?, FieldValue::I(cluster.size() as i32));
        arguments.insert("x-queue-leader-locator".try_into()?, "client-local".into());
        channel
            .queue_declare(
                QueueDeclareArguments::durable_client_named(&queue_name(queue)).arguments(arguments).finish(),
            )
            .await?;
        Ok(channel)
    }

    /// Sends on schedule whatever comes back, lets the queues drain, and deletes them. Returns the violations.
    pub async fn send(mut self, start: Micros) -> Result<Vec<String>> {
        let (traffic, mut pacer) = (&*self.traffic, Pacer::new()?);
        traffic.start.get_or_init(|| start);
        for (number, message) in traffic.messages.iter().enumerate() {
            pacer.wait_until(start + message.due).await?;
            message.launched.get_or_init(|| traffic.now());
            // If the publisher has failed, its task gives the reason.
            let _ = self.publishers[rand::random_range(0..self.publishers.len())].send(number);
        }

        let workload = &traffic.script.workload;
        tokio::select! {
            _ = timeout(Duration::from_secs_f64(workload.drain_s), traffic.drained()) => {}
            Some(ended) = self.tasks.join_next() => ended??,
        }
        let channel = self.connections[0].open_channel(None).await?;
        let mut left_over = 0;
        for queue in 0..workload.jobs.queues {
            left_over += channel.queue_delete(QueueDeleteArguments::new(&queue_name(queue))).await?.unwrap_or(0);
        }
        Ok(traffic.violations(left_over as usize))
    }
}

/// Passes a channel's confirms on. A message that meets any other fate is never confirmed, which is a violation.
struct Confirms(UnboundedSender<Ack>);

#[async_trait]
impl ChannelCallback for Confirms {
    async fn publish_ack(&mut self, _: &Channel, ack: Ack) {
        // The trial may be over.
        let _ = self.0.send(ack);
    }

    async fn publish_nack(&mut self, _: &Channel, _: Nack) {}

    async fn publish_return(&mut self, _: &Channel, _: Return, _: BasicProperties, _: Vec<u8>) {}

    async fn close(&mut self, _: &Channel, _: CloseChannel) -> Result<(), Error> {
        Ok(())
    }

    async fn cancel(&mut self, _: &Channel, _: Cancel) -> Result<(), Error> {
        Ok(())
    }

    async fn flow(&mut self, _: &Channel, active: bool) -> Result<bool, Error> {
        Ok(active)
    }
}

impl Traffic {
    fn new(workload: &Workload) -> Self {
        let message = |(due, op)| Message {
            op,
            due,
            launched: OnceLock::new(),
            confirmed: OnceLock::new(),
            delivered: OnceLock::new(),
        };
        Self {
            script: Script::new(workload.clone()),
            messages: schedule(workload, 0).into_iter().map(message).collect(),
            start: OnceLock::new(),
            wrong_deliveries: AtomicUsize::new(0),
        }
    }

    fn now(&self) -> Micros {
        clock::now() - self.start.get().expect("nothing happens before the start")
    }

    fn body(&self, number: usize) -> Option<Vec<u8>> {
        let payload = self.script.job(self.messages.get(number)?.op).payload();
        Some([&number.to_le_bytes(), payload.get(NUMBER_BYTES..).unwrap_or_default()].concat())
    }

    async fn publish(
        self: Arc<Self>,
        channel: Channel,
        queue: u32,
        mut numbers: UnboundedReceiver<usize>,
    ) -> Result<()> {
        let (confirms, mut acks) = unbounded_channel();
        channel.register_callback(Confirms(confirms)).await?;
        channel.confirm_select(ConfirmSelectArguments::default()).await?;
        let route = BasicPublishArguments::new("", &queue_name(queue));
        let properties = BasicProperties::default().with_delivery_mode(PERSISTENT).finish();
        // By tag. A channel's messages count from 1.
        let (mut unconfirmed, mut last_tag) = (BTreeMap::<u64, usize>::new(), 0);
        loop {
            tokio::select! {
                Some(number) = numbers.recv(), if unconfirmed.len() < MOST_UNCONFIRMED => {
                    last_tag += 1;
                    unconfirmed.insert(last_tag, number);
                    let body = self.body(number).expect("it is in the schedule");
                    channel.basic_publish(properties.clone(), body, route.clone()).await?;
                }
                ack = acks.recv() => {
                    let ack = ack.context("a publisher's channel has closed")?;
                    let first = if ack.mutiple() { 0 } else { ack.delivery_tag() };
                    for (_, number) in unconfirmed.extract_if(first..=ack.delivery_tag(), |_, _| true) {
                        self.messages[number].confirmed.get_or_init(|| self.now());
                    }
                }
            }
        }
    }

    async fn consume(
        self: Arc<Self>,
        channel: Channel,
        mut deliveries: UnboundedReceiver<ConsumerMessage>,
    ) -> Result<()> {
        let mut batch = Vec::new();
        loop {
            deliveries.recv_many(&mut batch, MOST_IN_ONE_ACK).await;
            let last = batch.last().and_then(|delivery| delivery.deliver.as_ref());
            let last_tag = last.context("a consumer's channel has closed")?.delivery_tag();
            for ConsumerMessage { content, .. } in batch.drain(..) {
                let number =
                    content.as_ref().and_then(|body| body.first_chunk()).map(|&bytes| usize::from_le_bytes(bytes));
                let intact = number.filter(|&number| self.body(number) == content);
                if intact.is_none_or(|number| self.messages[number].delivered.set(self.now()).is_err()) {
                    self.wrong_deliveries.fetch_add(1, Relaxed);
                }
            }
            channel.basic_ack(BasicAckArguments::new(last_tag, true)).await?;
        }
    }

    async fn drained(&self) {
        for message in &self.messages {
            while message.confirmed.get().and(message.delivered.get()).is_none() {
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    fn violations(&self, left_over: usize) -> Vec<String> {
        let lacking = |time: fn(&Message) -> &OnceLock<Micros>| {
            self.messages.iter().filter(|it| time(it).get().is_none()).count()
        };
        let counts = [
            (lacking(|message| &message.confirmed), "not confirmed"),
            (lacking(|message| &message.delivered), "not delivered"),
            (self.wrong_deliveries.load(Relaxed), "delivered twice, or changed"),
            (left_over, "left in a queue"),
        ];
        counts
            .iter()
            .filter(|(count, _)| *count > 0)
            .map(|(count, what)| format!("{count} messages were {what}"))
            .collect()
    }
}
