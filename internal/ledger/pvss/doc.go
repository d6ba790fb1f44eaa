// Package pvss implements the DDH variant of SCRAPE publicly verifiable secret sharing (Cascudo
// and David, 2017) on ristretto255, with encrypted shares summed across dealers.
// docs/beacon.md specifies the protocol and the encodings.
//
// One run is an Instance. Its participants Deal; everyone calls VerifyDealing and sums the
// dealings with AggregateDealings; the participants Reveal their shares of the sum; everyone
// calls VerifyReveal and then RecoverSecret on any Threshold reveals.
//
// The caller must:
//   - pass a context hash that identifies the chain and the run;
//   - authenticate the dealer of each dealing;
//   - aggregate Threshold verified dealings of distinct dealers, so that one is honest;
//   - call Reveal only after the set of aggregated dealings is final.
//
// Verification draws no randomness, so all verifiers reach the same verdict. Every type is
// immutable and safe for concurrent use. Operations on secrets take constant time.
package pvss
