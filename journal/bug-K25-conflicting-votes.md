# The log's rate limit could drop the record of a double signature

Found by a model that read the code. All records of conflicting votes shared one limiter, so a validator that sent many could
hide those of another. Each offender now has its own limiter, and its first 100 records are always logged.

`TestOneValidatorsConflictingVotesDoNotHideAnothers` failed before the fix. The cost is one limiter for each offender.
