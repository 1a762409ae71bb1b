/** The protocol's messages, which each build generates. */

export * from "./gen/gavel/v1/exchange_pb.js";
export { Gavel } from "./gen/gavel/v1/gavel_pb.js";
export * from "./gen/gavel/v1/queues_pb.js";
export * from "./gen/gavel/v1/schedules_pb.js";
export * from "./gen/gavel/v1/stuck_pb.js";
export * from "./gen/gavel/v1/types_pb.js";
