# K9: one validator could make a genuine receipt fail

Listed by an independent review (a model), from reading. It has two parts.

## Hidden changes of protocol 1

**Cause.** Protocol 1 counted no validator-set changes, and a client asked one validator for them. If that one omitted the changes after which an
earlier set returns, the client's receipts failed against a trust anchor that holds some of them.

**Fix.** Both clients ask all validators, and repeat that until more than a third have supplied their changes up to the needed height.

**Tests.** `TestOneValidatorCannotHideTheChangesOfProtocol1` and "one validator cannot hide the changes of protocol 1" failed before.

**Cost.** On a network that ran protocol 1, a new client connects to all validators once. If it reaches at most a third of them, each ledger read
that completes the changes waits for the rest, for up to half of its attempt's timeout in Go and 2 s in TypeScript. It then goes on with the changes that it has, which was [a bug](bug-core6-1.md).

## A crafted precommit in the explorer

**Cause.** The page used only WebCrypto, which rejects some signatures that are valid under ZIP-215.

**Fix.** After such a rejection, `explorer/zip215.ts` checks the cofactored equation. The bundle contains no third-party code, so it has its own arithmetic.

**Tests.** "the explorer accepts a signature that is valid only under ZIP-215" failed before. Another test compares the rules with those of `@noble/curves`.
