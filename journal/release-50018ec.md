# Pinning release 50018ec, and version 3

The binary of 50018ec recorded a second fixture before any format changed. Its blocks and rounds must give their hashes,
its killed nodes must open whole, and the five upgrade scenarios run from both releases.

Unlike the first fixture, its bulk run and gateway calls are complete. Under engine 2 the result of resuming a call in
flight depends on the key window, so such a fixture would have changed its verdict an hour after it was recorded.

Protocol 3 and engine 3 hold all corrected replicated rules. The first attempt raised only the constants. `runtime deploy`
on a protocol 2 network would then have named engine 3, which its compute nodes may lack, and the runtime would never have
got a committee. A descriptor now gets the engine that was released with the network's protocol
(`TestDescriptorGetsTheVersionsOfItsNetwork`).
