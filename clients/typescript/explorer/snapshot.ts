/** The body of /snapshot.json, which internal/frontend/explorer/snapshot.go defines. */
export interface Snapshot {
  chain_id: string;
  time_unix_ms: number;
  error?: string;
  network?: Network;
}

export interface Network {
  height: number;
  halt_height: number;
  block_time_unix_ms: number;
  epoch: number;
  epoch_start_unix_ms: number;
  epoch_duration_ms: number;
  beacon_output: string;
  beacon_phase: string;
  rate_times_unix_ms: number[];
  runtimes: Runtime[];
  nodes: NetworkNode[];
  convictions: { node: string; operator: string; runtime: string; round: number; height: number }[];
}

export interface Runtime {
  name: string;
  state: "serving" | "stopped" | "unprobed" | "unelected" | "retired";
  code: string;
  /** The name of the runtime that has replaced this one, and the lost rounds. */
  successor?: string;
  round: number;
  root: string;
  proposer: string;
  primary: string[];
  backup: string[];
  host_count: number;
  ready_count: number;
  transaction_count: number;
  backup_round_count: number;
  missed_vote_count: number;
  rates: Record<"transactions" | "rounds" | "backup_rounds", Rate[]>;
}

/** A count per second, or null if it is unknown. */
export type Rate = number | null;

export const NODE_STATE_LABELS = {
  validator: "Validator",
  standby: "Standby validator",
  ready: "Ready",
  unready: "Not ready",
  down: "Down",
  unprobed: "Not probed",
  suspended: "Suspended",
  convicted: "Convicted",
};

export interface NetworkNode {
  name: string;
  operator: string;
  region: string;
  state: keyof typeof NODE_STATE_LABELS;
  ready_runtimes?: string[];
  unready_runtimes?: string[];
  missed_vote_count: number;
}

/** What the user has typed and selected. */
export interface Selection {
  filter: string;
  runtime?: string;
  node?: string;
}
