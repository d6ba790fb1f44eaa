# Reserve seats voted on a tenth of a seat's budget

A model found it by reading. `markSeats` ignored the reserve seats, and now includes them.
`TestReserveSeatsVoteOnTheBudgetOfASeat` failed before the fix. An operator with a reserve seat may now cause 250 ms of work
a second instead of 25 ms. The run in which an honest proposer was replaced was not repeated, so its cause remains unproved.
