# The reference run with both the fixes and the speed work

## Questions for many machines

One machine cannot show what 15 nodes on one file system, 100 validators and 30 ms between sites do to the tail. So:

1. Where does the merged tree lose time against 042c8e2, beyond its fsyncs?
2. What does each repair gain by itself?
3. Does the result hold a worst p99 of 600 ms and a p50 of 220 ms for 300 s, and 800 ms at 70 ms between sites?
