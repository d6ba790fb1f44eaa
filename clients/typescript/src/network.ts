import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Account } from "./account.js";
import { RefusalError } from "./errors.js";
import { Ledger } from "./ledger.js";
import type { Relay } from "./relay.js";
import type { Routing } from "./router.js";
import * as pb from "./schema.js";
import { Sessions } from "./sessions.js";
import type { Query } from "./types.js";
import type { LightClient } from "./verify/light-client.js";
import { checkAnswerRound, type VerifiedRound, verifyRound } from "./verify/round.js";

/** Half of the permitted window, which tolerates clock skew in both directions. */
const CREDENTIAL_LIFETIME_MS = 150_000;

/** One request, as it is sent to and verified for each node that is asked. */
export interface Exchange<Answer> extends Routing {
  runtime: string;
  minRound?: bigint;
  /** The account whose credential the request needs. */
  account?: Account;
  buildRequest(attempt: {
    credential?: pb.Signed;
    isRetry: boolean;
  }): MessageInitShape<typeof pb.RequestSchema>["kind"];
  verifyAnswer(response: pb.Response, round: VerifiedRound, node: string): Promise<Answer>;
}

/** Gets answers from a runtime's hosts, and verifies the rounds that they are proved against. */
export class Network {
  readonly ledger: Ledger;
  readonly #sessions: Sessions;
  readonly #highestRounds = new Map<string, bigint>();
  /** The responses of a session share their proof objects, so each is verified once. */
  readonly #rounds = new WeakMap<object, Promise<VerifiedRound>>();

  constructor(
    relay: Relay,
    readonly lightClient: LightClient,
    genesis: pb.Genesis,
    readonly maxStalenessMs: number,
  ) {
    this.#sessions = new Sessions(relay);
    this.ledger = new Ledger(relay, lightClient, genesis, maxStalenessMs);
  }

  /** Returns the highest round that a validator or a host has proved, or `minRound` if that is higher. */
  async findMinRound({ runtime, minRound = 0 }: Query, signal: AbortSignal): Promise<bigint> {
    const { tipRound } = await this.ledger.findRoute(runtime, signal);
    const highest = this.#raiseHighestRound(runtime, tipRound);
    return highest > minRound ? highest : BigInt(minRound);
  }

  async runExchange<Answer>(signal: AbortSignal, exchange: Exchange<Answer>): Promise<Answer> {
    const { runtime, minRound, account } = exchange;
    const { router } = await this.ledger.findRoute(runtime, signal);
    const askHost = async (node: string, isRetry: boolean) => {
      const credential = account && (await this.#signCredential(account, runtime, node));
      const request = create(pb.RequestSchema, {
        runtime,
        minRound,
        kind: exchange.buildRequest({ credential, isRetry }),
      });
      const response = await this.#sessions.sendRequest(node, request, signal);
      if (response.kind.case === "refusal")
        throw await this.#convertRefusal(runtime, node, response.kind.value, signal);
      const round = await this.#verifyRoundOnce(response.roundProof ?? create(pb.RoundProofSchema), signal);
      checkAnswerRound(request, response, round);
      const answer = await this.ledger.verifyWithChanges(signal, () => exchange.verifyAnswer(response, round, node));
      this.#raiseHighestRound(runtime, response.round);
      router.preferredNode = response.proposer;
      return answer;
    };
    return router.findAnswer(signal, askHost, exchange);
  }

  /** A retirement is final, so hosts are believed about it only once the ledger proves it. */
  async #convertRefusal(runtime: string, node: string, refusal: pb.Refusal, signal: AbortSignal): Promise<Error> {
    const error = new RefusalError(node, refusal);
    if (refusal.code !== pb.RefusalCode.RETIRED) return error;
    const { descriptor } = await this.ledger.findRoute(runtime, signal);
    return descriptor.retired ? error : new Error(`the ledger does not confirm that ${error.message}`);
  }

  #raiseHighestRound(runtime: string, round: bigint): bigint {
    const known = this.#highestRounds.get(runtime) ?? 0n;
    if (round <= known) return known;
    this.#highestRounds.set(runtime, round);
    return round;
  }

  #verifyRoundOnce(proof: pb.RoundProof, signal: AbortSignal): Promise<VerifiedRound> {
    const round =
      this.#rounds.get(proof) ?? this.ledger.verifyWithChanges(signal, () => verifyRound(this.lightClient, proof));
    this.#rounds.set(proof, round);
    return round;
  }

  #signCredential(account: Account, runtime: string, node: string): Promise<pb.Signed> {
    const expiryUnixMs = BigInt(Date.now() + CREDENTIAL_LIFETIME_MS);
    const credential = create(pb.CredentialSchema, {
      account: hexToBytes(account.publicKey),
      runtime,
      node,
      expiryUnixMs,
    });
    return account.signBody(this.lightClient.chain, "credential", toBinary(pb.CredentialSchema, credential));
  }
}
