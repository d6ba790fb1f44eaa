package pvss

import (
	"cmp"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/maren-ledger/maren/protocol"
)

// AggregateDealings adds verified dealings to an aggregate, which holds each participant's sum
// of encrypted shares and is empty at first. It returns the new aggregate.
func (in *Instance) AggregateDealings(aggregate []byte, dealings ...[]byte) ([]byte, error) {
	for _, dealing := range dealings {
		if err := in.checkDealingSize(dealing); err != nil {
			return nil, err
		}
	}
	sums := make([]byte, 0, len(in.publicKeys)*pointSize)
	for participant := range in.publicKeys {
		sum, err := in.sumEncryptedShares(aggregate, dealings, participant)
		if err != nil {
			return nil, fmt.Errorf("aggregate shares of participant=%d: %w", participant, err)
		}
		sums = appendPoints(sums, sum)
	}
	return sums, nil
}

func (in *Instance) sumEncryptedShares(aggregate []byte, dealings [][]byte, participant int) (sum *point, err error) {
	if len(aggregate) == 0 {
		sum = curve.NewRistrettoPoint()
	} else if sum, err = in.decodeAggregateShare(aggregate, participant); err != nil {
		return nil, err
	}
	for _, dealing := range dealings {
		share, err := decodePointAt(dealing, participant*pointsPerShare+encryptedShareIndex)
		if err != nil {
			return nil, err
		}
		sum.Add(sum, share)
	}
	return sum, nil
}

func (in *Instance) decodeAggregateShare(aggregate []byte, participant int) (*point, error) {
	if err := cmp.Or(in.checkParticipant(participant), protocol.CheckLength("aggregate", aggregate, len(in.publicKeys)*pointSize)); err != nil {
		return nil, err
	}
	return decodePointAt(aggregate, participant)
}
