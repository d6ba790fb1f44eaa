export * from "./gen/maren/v1/attestation_pb.js";
export * from "./gen/maren/v1/block_pb.js";
export * from "./gen/maren/v1/ledger_pb.js";
export * from "./gen/maren/v1/registry_pb.js";
export * from "./gen/maren/v1/round_pb.js";
export * from "./gen/maren/v1/runtime_service_pb.js";
export * from "./gen/maren/v1/store_pb.js";
export * from "./gen/maren/v1/validator_service_pb.js";
