/** Encodes requests. Each becomes a frame of one item, since frames that are joined make a frame of all their items. */

import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import * as pb from "../pb.js";

export type Request = Exclude<MessageInitShape<typeof pb.RequestSchema>, pb.Request>;
export type RequestBody = NonNullable<Request["body"]>;

const { Varint, LengthDelimited } = WireType;
const REQUEST = pb.RequestSchema.field;
const SUBMISSION = pb.SubmitJobRequestSchema.field;
const JOB = pb.JobSpecSchema.field;

/** Kept between requests, so that its buffer is not made and grown again for each. One that has thrown is dropped. */
let spareWriter: BinaryWriter | undefined;

export function encodeItem(request: Request): Uint8Array {
  const { id = 0n, body, lineage, isKeyNew } = request;
  if (body?.case !== "submitJob") return toBinary(pb.RequestsSchema, create(pb.RequestsSchema, { items: [request] }));

  // The commonest request is written field by field. A test compares the outcome with that of `toBinary`.
  const writer = spareWriter ?? new BinaryWriter();
  spareWriter = undefined;
  writer.tag(pb.RequestsSchema.field.items.number, LengthDelimited).fork();
  if (id) writer.tag(REQUEST.id.number, Varint).uint64(id);
  writeSubmission(writer.tag(REQUEST.submitJob.number, LengthDelimited).fork(), body.value).join();
  if (lineage) writer.tag(REQUEST.lineage.number, Varint).uint64(lineage);
  if (isKeyNew) writer.tag(REQUEST.isKeyNew.number, Varint).bool(true);
  const item = writer.join().finish();
  spareWriter = writer;
  return item;
}

function writeSubmission(
  writer: BinaryWriter,
  { job, wait, waitMs }: MessageInitShape<typeof pb.SubmitJobRequestSchema>,
): BinaryWriter {
  if (job) writeJob(writer.tag(SUBMISSION.job.number, LengthDelimited).fork(), job).join();
  if (wait) writer.tag(SUBMISSION.wait.number, Varint).int32(wait);
  if (waitMs !== undefined) writer.tag(SUBMISSION.waitMs.number, Varint).uint64(waitMs);
  return writer;
}

function writeJob(writer: BinaryWriter, job: MessageInitShape<typeof pb.JobSpecSchema>): BinaryWriter {
  if (job.key) writer.tag(JOB.key.number, LengthDelimited).string(job.key);
  if (job.queue) writer.tag(JOB.queue.number, LengthDelimited).string(job.queue);
  if (job.payload?.length) writer.tag(JOB.payload.number, LengthDelimited).bytes(job.payload);
  if (job.priority) writer.tag(JOB.priority.number, Varint).int32(job.priority);
  if (job.delayMs) writer.tag(JOB.delayMs.number, Varint).uint64(job.delayMs);
  if (job.timeoutMs !== undefined) writer.tag(JOB.timeoutMs.number, Varint).uint64(job.timeoutMs);
  if (job.maxAttempts !== undefined) writer.tag(JOB.maxAttempts.number, Varint).uint32(job.maxAttempts);
  if (job.backoffMs !== undefined) writer.tag(JOB.backoffMs.number, Varint).uint64(job.backoffMs);
  if (job.atMostOnce) writer.tag(JOB.atMostOnce.number, Varint).bool(true);
  if (job.traceparent) writer.tag(JOB.traceparent.number, LengthDelimited).string(job.traceparent);
  if (job.runAtMs !== undefined) writer.tag(JOB.runAtMs.number, Varint).uint64(job.runAtMs);
  if (job.concurrencyKey !== undefined)
    writer.tag(JOB.concurrencyKey.number, LengthDelimited).string(job.concurrencyKey);
  if (job.concurrencyLimit !== undefined) writer.tag(JOB.concurrencyLimit.number, Varint).uint32(job.concurrencyLimit);
  return writer;
}
