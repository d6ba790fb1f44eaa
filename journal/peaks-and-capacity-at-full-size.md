# Peaks and capacity at full size

## Questions for many machines

One machine has a tenth of the reference deployment's cores, and no sites. So:

1. What do 9+6, the paged store and proposer reputation change in the reference run?
2. What stalls when one site is cut off during a fivefold peak, and for how long?
3. At which rate does the worst p99 pass 1 s, and which machine or stage is then the limit?
4. Does the busiest runtime fall behind because its nodes get only an idle node's share of a contended machine?
