# Schemas, migrations and read scopes

After an upgrade that renamed a field, the next write of a row turned 20,607 into 0. Nothing outside a module knew
its types, or who should read its tables.

## Where the schema lives

| Option | Verdict |
| --- | --- |
| Nodes call an export | Each reader of the schema would have to run untrusted code. Not built |
| The descriptor holds it | Every client downloads the registry, and nothing ties that copy to the code. Not built |
| Static analysis of the source | Prefixes and options are ordinary Go expressions. Not built |
| The build calls an export once, and appends a custom section | Chosen. The module's hash covers it, and other languages can write it |

A project with the earlier SDK lacks that export and builds to the same bytes as before. Only hosts may fetch a module,
so the command line asks them for the section and needs equal answers from a quorum of operators. This makes the names
of tables, fields and roles public.

## Migrations

A tag for a field's former name would cover renames, but changed types and dropped fields would each need another
mechanism. A version number in each row would change the JSON that clients read, and existing rows have none. Rewriting
50 GB at the upgrade would stop the runtime. So there is one typed function, applied when a row is read, and a row's
shape selects its type.

The first rule, "migrate if the row does not decode", misses every rename, because decoding is lenient. The second,
"fewest unknown plus missing fields", reads `{count}` as `{total}` rather than as `{count, x, y, z}`. Unknown fields
therefore count first. Types that can store the same JSON, such as a string and bytes, are refused.

The upgrade check first accepted a stored type if *any* new type could read it, and a migration from `{count}` passed for
`{count, note, site}` as a removal of two fields. But the SDK read that row as `{total, note, site}`, and 20,607 became 0 again.
The check now selects the type as the SDK does, and requires a migration to match exactly.

Two schemas do not show a field that a version before the running one removed. After `{count, note}` and `{count}`, a migration
from `{count}` to `{total, note}` passed, and would overwrite the stored notes. No node keeps a history of schemas, so the check
now reads the rows of each table that gains a field or whose migrations change. Such an upgrade needs an account that may read
the table, and time in proportion to its size. The row check for code without a schema was not reused: it takes any unknown
field beside a new one for a rename, so one removal would have blocked every later addition.

## Unknown fields

Remembering them at `Get` would lose them in a `Set` without a read, and reading in every `Set` costs 20,000 fuel and
a decode. `Set` reads the row unless it is among the last four that the transaction saw to be absent or without unknown
fields. Merging array elements by index would give one patient's field to another after an insertion. Elements are
matched by their known fields, and the upgrade check refuses a removal inside an array.

Code without a schema is checked against its stored rows. Refusing every such upgrade would only teach people the flag
that skips the check.

## Cost

`go test -run '^$' -bench Method ./runtimes`, alternated with the same benchmark on 0befe2f. These are the best of 120
short runs, at a load average above 60; the medians were two to three times as high.

| Method | 0befe2f | First attempt | Final |
| --- | --- | --- | --- |
| `submit` | 498 ns, 3 allocations | 571 ns, 3 | 541 ns, 3 |
| `settle` | 559 ns, 3 | 819 ns, 5 | 718 ns, 3 |
| `dispense` | 526 ns, 3 | 756 ns, 6 | 724 ns, 3 |

I blamed the encoder for the new allocations. A heap profile showed `Get`: passing its result to the migration's
closure moved every value to the heap. The remaining difference includes the longer events of version 2 and the checks
of keys and constraints, which were not measured apart.

The template module grew from 2.2 to 3.0 MB, partly by the time zones. Importing `time/tzdata` without `time` links,
but gives a module with an invalid function index.

## Scopes

Seats evaluate the templates natively, so a read never waits for a guest. Treating a runtime as public when all of its
tables are would also publish rows outside any table, so proofs for all need `AllowFullRead(AnyRole)`. A slash in an
argument could have put a row under another party's prefix, which is why `Set` checks the number of segments.
