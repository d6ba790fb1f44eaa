# Five ways in which a module escaped its limits

The rounds of engine version 1 must keep their hashes, so each fix had to leave fuel unchanged or wait for
version 2.

## Two parsers

The instrumenter skipped any long block type as a type index. wazero 1.12 decodes `e3 7f` as "nullable
reference" and reads one more immediate, whichever features are enabled. From there on the two saw different
instructions, and a module ran a loop without fuel and a store that no reset undid.

Block types are now one of five bytes or an index within the module's types, under every version: such a
module never had one result. `FuzzRewrite` had missed it, because it only compared whether both forms are
valid, and both were. wazero's parser is internal, but it reports "invalid instruction 0x27" exactly where it
expects an opcode. Cutting a body at each offset and appending that byte gives its instruction boundaries,
which `FuzzInstructionOffsets` compares with ours. The sweep over every opcode finds the old fault in 0.3 s.

## `i32.popcnt` on arm64

wazero extends a signed load to 64 bits, and then counts the whole register: 64 instead of 32. The
instruction is rewritten as a zero extension and `i64.popcnt`, for the same fuel. `make test-arm64` compares
80,000 calls of random expressions with the interpreter and with the digest recorded on amd64. It runs under
qemu; no arm64 machine was used.

## The compilation cache

wazero's checksum omits the table of function offsets, so a flipped bit selected another function. Without
a cache, every restart would compile for seconds. Each entry now has a SHA-256 beside it, and is compiled
again if that is missing or differs. wazero also falls back to its interpreter silently, which has a lower
limit on call depth. The node now names the compiler, and fails without it.

## The stack

A call with 128 results counted as 4 bytes and spilled 1 KiB, so wazero's limit came before ours. Its
comment says 400 MB, but the code compares 50,000,000 with a length in bytes.

| Option | Verdict |
| --- | --- |
| Count every parameter and result | Moves the overflow point of every Go module, and adds instructions to each function |
| Compile a module once for each engine version | Twice the memory and time during an upgrade |
| Count only calls with several results and blocks with a type index, times a global that the host sets | Chosen. Go emits neither, so its code is unchanged |

The frame remains an estimate. Reading the compiler suggests that N nested branches over L locals can spill
N×L values for a charge of N+L; that was not built. Reaching wazero's limit is a host failure, so such a
node casts no vote, and never a different one.

## Seeks past deleted rows

"Take the first row and delete it" passed all earlier deletions at each seek, for fixed fuel. 12,000
removals reached the 30 s timeout on every seat.

Charging fuel for each passed row would have changed version 1, and made an ordinary queue run out of
fuel. Instead a write set remembers the ranges in which it has overwritten every row of its base, and jumps
over them. For 4,000 seeks over 2,000 rows, the base is asked 12 million times without those ranges and under
16,000 times with them, also in descending and scattered order. The module with 12,000 removals now
takes 0.19 s. A page of a scan no longer carries a large
row that nobody has asked for, although the node still reads that one row from its store.
