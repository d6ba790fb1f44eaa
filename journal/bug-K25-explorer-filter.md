# K25: the explorer's filter hid an operator's runtimes

Listed by an independent review (a model). Filtering by an operator or a region showed its nodes, and "No runtime matches".

**Cause.** A runtime was matched only by its own name and those of its seats.

**Fix.** It also matches if one of its seats or hosts matches by name, operator or region.

**Test.** "the filter shows the runtimes of an operator or a region" failed before.

**Cost.** A filter can match more runtimes than before.
