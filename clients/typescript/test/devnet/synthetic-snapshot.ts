import type { Network, NetworkNode, Runtime, Snapshot } from "../../explorer/snapshot.js";

const APPLICATIONS = ["claims", "pharmacy", "cohorts", "kv"];
const TIME_UNIX_MS = 1_800_000_000_000;
const SAMPLE_COUNT = 149;
const FAULTS: Record<number, NetworkNode["state"]> = {
  42: "convicted",
  209: "convicted",
  85: "unready",
  126: "down",
  331: "unready",
  167: "suspended",
};

function buildList<Element>(length: number, buildElement: (index: number) => Element): Element[] {
  return Array.from({ length }, (_, index) => buildElement(index));
}

/** Returns 40 runtimes, 100 validators and 500 compute nodes, with `suffix` after every name. */
export function buildSnapshot(suffix = ""): Snapshot & { network: Network } {
  const getRuntimeName = (index: number) =>
    `${APPLICATIONS[index % 4]}-${String(index % 40).padStart(2, "0")}${suffix}`;
  const getNodeName = (index: number) => `compute-${index % 500}${suffix}`;
  const getOperator = (index: number) => ({
    operator: `${index % 40 < 28 ? "hospital" : "insurer"}-${index % 40}${suffix}`,
    region: `region-${index % 4}${suffix}`,
  });
  const runtimes = buildList(40, (index): Runtime => {
    const buildSeries = (mean: number) =>
      buildList(
        SAMPLE_COUNT,
        (sample) => mean * (1 + 0.08 * Math.sin(sample / 12) + 0.15 * Math.sin((sample + 7 * index) ** 2)),
      );
    const seats = buildList(12, (seat) => getNodeName(index + 10 + 41 * seat));
    return {
      name: getRuntimeName(index),
      state: "serving",
      code: `${APPLICATIONS[index % 4]}${suffix}`,
      round: 1_204_331 - 7919 * index,
      root: "9c41e7b2".repeat(8),
      proposer: getNodeName(index + 10),
      primary: seats.slice(0, 7),
      backup: seats.slice(7),
      host_count: 25,
      ready_count: index % 12 === 4 ? 24 : 25,
      transaction_count: Math.round(561_000_013 / (index + 1)),
      backup_round_count: index % 20 === 8 ? 1840 : index % 7,
      missed_vote_count: index % 20 === 8 ? 1851 : index % 7,
      rates: {
        transactions: buildSeries(4675 / (index + 1)),
        rounds: buildSeries(8),
        backup_rounds: buildSeries(8).map((rate, sample) => (index % 20 === 8 && sample > 90 ? rate : 0)),
      },
    };
  });
  const nodes = [
    ...buildList(
      100,
      (index): NetworkNode => ({
        name: `validator-${index}${suffix}`,
        ...getOperator(index),
        state: "validator",
        missed_vote_count: 0,
      }),
    ),
    ...buildList(
      500,
      (index): NetworkNode => ({
        name: getNodeName(index),
        ...getOperator(index),
        state: FAULTS[index] ?? "ready",
        [FAULTS[index] ? "unready_runtimes" : "ready_runtimes"]: [index, index + 20].map(getRuntimeName),
        missed_vote_count: index % 41 === 18 ? Math.ceil(1851 * (18 / index) ** 1.5) : 0,
      }),
    ),
  ];
  const network = {
    height: 481_726,
    halt_height: 0,
    block_time_unix_ms: TIME_UNIX_MS,
    epoch: 33,
    epoch_start_unix_ms: TIME_UNIX_MS - 2_280_000,
    epoch_duration_ms: 3_600_000,
    beacon_output: "5be0cd191f83d9ab9b05688c510e527f".repeat(2),
    beacon_phase: "revealing",
    rate_times_unix_ms: buildList(SAMPLE_COUNT, (sample) => TIME_UNIX_MS - 2000 * (SAMPLE_COUNT - sample)),
    runtimes,
    nodes,
    convictions: [42, 209].map((index) => ({
      node: getNodeName(index),
      ...getOperator(index),
      runtime: getRuntimeName(index),
      round: 5113 * index,
      height: 2000 * index,
    })),
  };
  return { chain_id: `synthetic-cooperative${suffix}`, time_unix_ms: TIME_UNIX_MS, network };
}
