# Designs that are built, but not in the product

These commits are ancestors of the main line, merged without their content. `git cherry-pick RANGE` brings one back.

| Range | Design | Entry in its `journal/` | Open points |
| --- | --- | --- | --- |
| a7cff35..d5ed95c | Validator changes through learners, under protocol 4 | `validator-set-rules.md` | One run of `make test-upgrade` on an overloaded machine had two failures, which were not run again. One of the three known issues on validator changes stays. The block accumulator is not built |
