package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrCursorExpired reports that the hosts cannot deliver the round after a ChangeCursor, because it has left the retention
// or ran before engine version 4. The error also wraps their refusal, with the code PRUNED.
var ErrCursorExpired = errors.New("the cursor has expired, so start again with a snapshot")

// ErrChangesUnsupported reports a runtime below engine version 4. The error also wraps a refusal with the code UNSUPPORTED.
var ErrChangesUnsupported = errors.New("the runtime has no stream of changes")

// Change is the final effect of a round on one key. Key is as in Entry.
type Change struct {
	Key string
	// Value is nil if Deleted is set. A round may delete a key that was absent, or write the value that a key had.
	Value   json.RawMessage
	Deleted bool
}

// AppendJSON appends the JSON form of an Entry, or an object with "key" and "deleted": true.
func (c Change) AppendJSON(encoded []byte) []byte {
	if c.Deleted {
		return append(protocol.AppendKeyJSON(append(encoded, `{"key":`...), c.Key), `,"deleted":true}`...)
	}
	return protocol.AppendEntryJSON(encoded, []byte(c.Key), c.Value)
}

// MarshalJSON implements json.Marshaler.
func (c Change) MarshalJSON() ([]byte, error) { return c.AppendJSON(nil), nil }

// ChangeSet holds changes that a consumer applies atomically, in ascending order of their keys. It may hold none.
type ChangeSet struct {
	Round uint64
	Time  time.Time
	// IsSnapshot marks a page of the snapshot: rows that exist after Round, and were written in it or at any time before.
	// Otherwise Changes are those of Round, and during a snapshot only of the keys that its pages have passed.
	IsSnapshot bool
	Changes    []Change
	// Cursor resumes the stream after this set.
	Cursor ChangeCursor
}

// ChangeBatch holds the consecutive sets of one answer: about 3 MiB at most, or one larger round.
type ChangeBatch struct {
	Source
	Sets []ChangeSet
	// Cursor resumes the stream after this batch.
	Cursor ChangeCursor
	// CaughtUp reports that Cursor is complete, with a proof that its round was the newest within Options.MaxStaleness.
	CaughtUp bool
}

// FollowChanges passes every change of the application's rows from cursor on to handleBatch, once and in order, until ctx
// ends or handleBatch fails. The zero cursor starts with a snapshot. An idle runtime yields an empty batch about once a second.
//
// A consumer that has applied all sets up to a cursor for which IsComplete holds has exactly the state after its round.
// The snapshot needs no host to keep a round, so handleBatch may take any time, and every cursor stays valid for the retention.
// The stream holds one batch ahead of handleBatch. An account with scopes gets the key ranges that it may scan, attested
// by the committee; its cursors become invalid if those change.
//
// See ErrCursorExpired, ErrInvalidCursor, ErrChangesUnsupported and ReplacedError.
func (c *Client) FollowChanges(
	ctx context.Context, key *protocol.PrivateKey, runtime string, cursor ChangeCursor, handleBatch func(*ChangeBatch) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream := &changeStream{client: c, key: key, runtime: runtime, cursor: cursor}
	batches := make(chan *ChangeBatch)
	var fetcher errgroup.Group
	fetcher.Go(func() error {
		defer close(batches)
		return stream.sendBatches(ctx, batches)
	})
	for batch := range batches {
		if err := handleBatch(batch); err != nil {
			cancel()
			_ = fetcher.Wait() // The handler's error comes first.
			return err
		}
	}
	return stream.wrapError(fetcher.Wait())
}

// FetchChanges returns the first batch of FollowChanges, and fetches nothing beyond it.
func (c *Client) FetchChanges(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor ChangeCursor) (*ChangeBatch, error) {
	stream := &changeStream{client: c, key: key, runtime: runtime, cursor: cursor}
	if err := stream.checkStart(ctx); err != nil {
		return nil, stream.wrapError(err)
	}
	batch, err := stream.fetchBatch(ctx)
	if err != nil {
		return nil, stream.wrapError(err)
	}
	return batch, nil
}

func (s *changeStream) wrapError(err error) error {
	return fmt.Errorf("follow the changes of runtime=%.80q after round=%d: %w", s.runtime, s.cursor.Round, err)
}

// sendBatches returns only with an error.
func (s *changeStream) sendBatches(ctx context.Context, batches chan<- *ChangeBatch) error {
	if err := s.checkStart(ctx); err != nil {
		return err
	}
	for {
		batch, err := s.fetchBatch(ctx)
		if err != nil {
			return err
		}
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkStart compares the caller's cursor with the ledger, because hosts would only answer that they are behind.
func (s *changeStream) checkStart(ctx context.Context) error {
	c := s.client
	if expected := c.GetChangeCursor(s.runtime, 0).stream; s.cursor != (ChangeCursor{}) && s.cursor.stream != expected {
		return fmt.Errorf("%w: it is from another network or runtime; those of chain_id=%s runtime=%.80q have stream=%x",
			ErrInvalidCursor, c.chain.ID(), s.runtime, expected)
	}
	r, err := c.getRoute(ctx, s.runtime)
	if err != nil {
		return err
	}
	proofTime := c.clock.estimateTime(time.Now()).Add(cursorProofDelay)
	for table := r.routingTable.Load(); ; {
		err := s.checkStartAgainstLedger(table, r.highestRound.Load())
		if err == nil || table.block.Header.TimeUnixNs >= proofTime.UnixNano() {
			return err
		}
		if err := wait.Sleep(ctx, minPollInterval); err != nil {
			return err
		}
		if table, err = c.refreshRoutingTable(ctx); err != nil {
			return err
		}
	}
}

func (s *changeStream) checkStartAgainstLedger(table *routingTable, highestRound uint64) error {
	committee := table.committees[s.runtime].GetCurrent()
	if version := protocol.DecodeVersion(committee.GetEngineVersion()); committee != nil && version < protocol.MinChangeEngineVersion {
		return fmt.Errorf("%w: %w", ErrChangesUnsupported, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED,
			"engine_version=%d is below %d; upgrade the runtime, or read a snapshot with maren export", version, protocol.MinChangeEngineVersion))
	}
	if tipRound := max(highestRound, table.tips[s.runtime].GetHeader().GetInput().GetRound()); s.cursor.Round > tipRound {
		return fmt.Errorf("%w: the newest round is round=%d", ErrInvalidCursor, tipRound)
	}
	return nil
}
