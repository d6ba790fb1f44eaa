# K25: a first call at a round trip of 1 s, and a renewed certificate

Both were listed by an independent review (a model).

**Round trip.** The routing table takes several requests, each of whose timeouts starts at 1 s, and the whole fetch was cut off after 8 s
every time. That timeout now doubles up to 32 s, until a fetch succeeds. `TestFirstCallSucceedsAtARoundTripAboveOneSecond` delays each
validator's answer by 1.1 s, and failed before after 90 s. Such a first call still takes many seconds.

**Certificate.** The gateway and the relay read their files once. They now read them at each handshake, parse them when they have changed,
and keep the last valid pair meanwhile. `TestListenerPresentsARenewedCertificate` failed with the reload switched off.

**Cost.** A fetch that hangs can take 32 s instead of 8 s to be repeated, and each handshake reads two files. Neither was measured.
