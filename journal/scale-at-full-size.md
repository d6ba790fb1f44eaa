# Clients, subscribers, runtimes and machines at full size

## Questions for many machines

One machine cannot hold 100 validators beside 30,000 clients, and has no sites. So:

1. With 160 runtimes, what do hundreds of commitments cost a block, and what does a round cost its 25 hosts?
2. Do 30,000 connections and 1,000 subscribers change the p99, alone and in the peak run? How long does a reconnection of all take?
3. Which rate do 600 small machines with one node each hold, and what does growing to 1,000 cost under load?
4. What do packets of 1,500 bytes and 0.1% loss change? A network of 32 nodes answers that, and rehearses question 3.
