# Serving tens of thousands of clients

## Problem

Each client paid the validators three reads every 5 s, the whole registry at its start, and one more read after each pause of 5 s. In a stall, every
client connected to the proposer, to further hosts and finally to all validators. [The baselines](many-clients-and-subscribers.md) show the collapse.

## Design

Hosts serve the proved routing rows from a cache, and state the hash of a client's highest round. A client that is occasional by its rate
adds almost no connections or requests in a stall.
