/** One bidirectional gRPC call to a gateway, on a connection of its own: encoded frames out, and decoded frames in. */

import type { ClientHttp2Stream, IncomingHttpHeaders } from "node:http2";
import { unescape as percentDecode } from "node:querystring";
import { fromBinary } from "@bufbuild/protobuf";
import { messageOf, problem } from "../errors.js";
import * as pb from "../pb.js";
import type { CredentialFiles } from "./credentials.js";
import { dial } from "./dial.js";

/** A gRPC message begins with a flag for compression, and its length. */
const PREFIX_BYTES = 5;
const LARGEST_FRAME = 8 << 20;
const GRPC_UNAUTHENTICATED = "16";
const READ_AUTHORITIES_EVERY = 1000;

export interface ExchangeListener {
  onFrame(frame: pb.Replies, bytes: number): void;
  /** There is room to write again. */
  onDrain(): void;
  /** Not called after `close`. */
  onEnd(why: pb.Problem): void;
}

export class Exchange {
  readonly #closing = new AbortController();
  #call?: ClientHttp2Stream;
  /** What has come of the next message, and how much must have before that is worth another look. */
  #chunks: Buffer[] = [];
  #buffered = 0;
  #needed = PREFIX_BYTES;
  /** What has come of a frame that is being sent in pieces. */
  #pieces: Uint8Array[] = [];
  #pieceBytes = 0;

  constructor(
    private readonly address: string,
    credentials: CredentialFiles,
    firstFrame: Uint8Array,
    private readonly listener: ExchangeListener,
  ) {
    this.#open(credentials, firstFrame).catch((error) => this.#end(messageOf(error)));
  }

  get isWritable(): boolean {
    return this.#call !== undefined && !this.#call.writableNeedDrain;
  }

  /** Sends one frame, whose encoding is these parts joined. */
  write(parts: readonly Uint8Array[]): void {
    const message = Buffer.concat([Buffer.alloc(PREFIX_BYTES), ...parts]);
    message.writeUInt32BE(message.length - PREFIX_BYTES, 1);
    this.#call?.write(message);
  }

  close(): void {
    this.#call = undefined;
    this.#closing.abort();
  }

  async #open(credentials: CredentialFiles, firstFrame: Uint8Array): Promise<void> {
    const token = credentials.token();
    const authorities = credentials.authorities();
    if (authorities) this.#watchAuthorities(credentials, authorities);
    const session = await dial(this.address, authorities, this.#closing.signal);
    this.#call = session
      .request({
        ":method": "POST",
        ":path": "/gavel.v1.Gavel/Exchange",
        "content-type": "application/grpc",
        te: "trailers",
        ...(token && { authorization: `Bearer ${token}` }),
      })
      .on("response", (headers) => this.#takeStatus(headers))
      // They can be announced before the frames that came ahead of them have been read.
      .on("trailers", (trailers) => setImmediate(() => this.#takeStatus(trailers)))
      .on("data", (chunk: Buffer) => this.#take(chunk))
      .on("drain", () => this.listener.onDrain())
      .on("error", (error) => this.#end(error.message))
      .on("end", () => setImmediate(() => this.#end("the stream was ended")))
      .on("close", () => setImmediate(() => this.#end("the stream was closed")));
    this.write([firstFrame]);
  }

  /** The connection ends once any CA that it trusts leaves the file, since a thief does not hang up. */
  #watchAuthorities(credentials: CredentialFiles, trusted: readonly string[]): void {
    const watch = setInterval(() => {
      const current = credentials.authorities();
      if (trusted.some((ca) => !current?.includes(ca))) this.#end("a CA that it was made under is no longer trusted");
    }, READ_AUTHORITIES_EVERY).unref();
    this.#closing.signal.addEventListener("abort", () => clearInterval(watch));
  }

  #takeStatus(headers: IncomingHttpHeaders): void {
    const status = headers["grpc-status"];
    if (status === undefined) return;
    const code = status === GRPC_UNAUTHENTICATED ? pb.Code.UNAUTHENTICATED : undefined;
    this.#end(percentDecode(String(headers["grpc-message"] ?? "the stream was ended")), code);
  }

  #take(chunk: Buffer): void {
    this.#chunks.push(chunk);
    this.#buffered += chunk.length;
    if (this.#buffered < this.#needed) return;

    let rest = Buffer.concat(this.#chunks);
    while (!this.#closing.signal.aborted) {
      this.#needed = PREFIX_BYTES + (rest.length < PREFIX_BYTES ? 0 : rest.readUInt32BE(1));
      if (this.#needed > PREFIX_BYTES + LARGEST_FRAME) this.#end("a frame is too large");
      if (rest.length < this.#needed) break;
      this.#takeMessage(rest.subarray(PREFIX_BYTES, this.#needed));
      rest = rest.subarray(this.#needed);
    }
    this.#chunks = [rest];
    this.#buffered = rest.length;
  }

  #takeMessage(message: Uint8Array): void {
    let frame: pb.Replies;
    try {
      frame = fromBinary(pb.RepliesSchema, message);
    } catch (error) {
      this.#end(`a frame does not parse: ${messageOf(error)}`);
      return;
    }
    if (frame.piece.length > 0) this.#pieces.push(frame.piece);
    this.#pieceBytes += frame.piece.length;

    if (this.#pieceBytes > LARGEST_FRAME) {
      this.#end("a frame is too large");
    } else if (frame.piece.length === 0 || frame.isMidFrame) {
      this.listener.onFrame(frame, message.length);
    } else {
      this.#pieceBytes = 0;
      this.#takeMessage(Buffer.concat(this.#pieces.splice(0)));
    }
  }

  #end(detail: string, code = pb.Code.NO_QUORUM): void {
    if (this.#closing.signal.aborted) return;
    this.close();
    this.listener.onEnd(problem(code, `${this.address}: ${detail}`));
  }
}
