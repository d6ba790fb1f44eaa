package compute

import (
	"errors"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const gapRetryInterval = 5 * time.Second

// fillGaps fetches the receipts of the rounds that a sync skipped, newest first, back to the
// retention limit or, in archive mode, to round 1.
func (r *replica) fillGaps() {
	for fetcher := newRoundFetcher(r.node, r.runtime); ; {
		gaps, err := r.storage.log.ListGaps()
		if r.hasGaps.Store(len(gaps) > 0); len(gaps) == 0 && err == nil {
			return
		}
		for _, mark := range slices.Backward(gaps) {
			err = errors.Join(err, r.fillGap(fetcher, mark))
		}
		if err != nil {
			r.logger.Debug("receipts not fetched", "error", err)
			if wait.Sleep(r.ctx, gapRetryInterval) != nil {
				return
			}
		}
	}
}

func (r *replica) fillGap(fetcher *roundFetcher, mark uint64) error {
	var fetched []roundlog.Round
	for ; ; mark, fetched = mark-1, fetched[1:] {
		isOpen, err := r.isGapOpen(mark)
		if isOpen && len(fetched) == 0 {
			fetched, err = r.fetchEarlierRounds(fetcher, mark)
		}
		if err != nil {
			return err
		} else if !isOpen || len(fetched) == 0 {
			return r.storage.log.UnmarkGap(mark)
		}
		if err := r.storage.log.FillGap(fetched[0]); err != nil {
			return err
		}
	}
}

// fetchEarlierRounds returns no rounds if those from mark on fill the size limit, or every host has pruned the next one.
func (r *replica) fetchEarlierRounds(fetcher *roundFetcher, mark uint64) ([]roundlog.Round, error) {
	config := r.node.directory.Config.Compute
	if sizeBytes, err := r.storage.log.EstimateRoundBytes(mark); err != nil || !config.Archive && sizeBytes > config.GetMaxReceiptBytes() {
		return nil, err
	}
	rounds, err := fetcher.fetchRounds(r.ctx, mark-1, mark-1, true)
	if errors.Is(err, errRoundPruned) && fetcher.unansweredCount == 0 && !config.Archive {
		return nil, nil
	}
	return rounds, err
}

// isGapOpen reports whether the round below mark is missing and may be within the retention.
func (r *replica) isGapOpen(mark uint64) (bool, error) {
	if _, _, err := r.storage.log.GetProof(mark - 1); mark == 1 || !errors.Is(err, roundlog.ErrNotFound) {
		return false, ignoreNotFound(err)
	}
	header, _, err := r.storage.log.GetProof(mark)
	if err != nil {
		return false, ignoreNotFound(err)
	}
	config, age := r.node.directory.Config.Compute, r.getTip().header.GetInput().GetTimeUnixMs()-header.Input.TimeUnixMs
	return config.Archive || age <= config.ReceiptRetention.Milliseconds(), nil
}

// refuseMissingReceipt is retryable while the receipt may lie in a gap, so that the client asks
// another node.
func (r *replica) refuseMissingReceipt(transactionID []byte, account protocol.PublicKey, hadGaps bool) error {
	code := pb.RefusalCode_REFUSAL_CODE_NOT_FOUND
	if hadGaps {
		code = pb.RefusalCode_REFUSAL_CODE_PRUNED
	}
	return protocol.Refusef(code, "node=%s holds no receipt of transaction_id=%x that account=%s may read", r.node.name, transactionID, account)
}
