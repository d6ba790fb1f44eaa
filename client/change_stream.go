package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// changeStream turns verified pages into batches. Each page of a snapshot is from its host's newest round, and follows
// the changes up to that round. So the consumer always holds the first rows of one round's state.
type changeStream struct {
	client  *Client
	key     *protocol.PrivateKey
	runtime string

	cursor ChangeCursor
	// pendingWrites holds the first pendingChunkCount chunks of the round after the cursor's.
	pendingWrites     []byte
	pendingChunkCount uint32
	// Rounds below singleRoundLimit are requested singly, since each host lacks a round of a longer page.
	singleRoundLimit uint64
}

// changeAnswer is a verified page with the round that proves it.
type changeAnswer struct {
	Source
	*verify.ChangePage
	header *pb.RoundHeader
	scope  [8]byte
}

// fetchBatch returns a batch without sets only if the runtime has no new round.
func (s *changeStream) fetchBatch(ctx context.Context) (*ChangeBatch, error) {
	for {
		request, pollTime := s.buildRequest(), time.Now()
		page, err := s.fetchPage(ctx, request)
		if HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_PRUNED) {
			if request.RoundCount == 1 {
				return nil, fmt.Errorf("%w: %w", ErrCursorExpired, err)
			}
			s.singleRoundLimit = request.FirstRound + protocol.MaxChangeRounds
			continue
		}
		if err != nil {
			return nil, err
		}
		if batch, err := s.applyPage(page); err != nil || len(batch.Sets) > 0 {
			return batch, err
		} else if !page.IsFull {
			return batch, wait.Sleep(ctx, minPollInterval-time.Since(pollTime))
		}
	}
}

func (s *changeStream) buildRequest() *pb.ChangesRequest {
	request := &pb.ChangesRequest{FirstChunk: s.pendingChunkCount, RoundCount: protocol.MaxChangeRounds, IsScoped: s.cursor.IsScoped()}
	if s.cursor != (ChangeCursor{}) {
		request.FirstRound = s.cursor.Round + 1
	}
	if request.FirstRound < s.singleRoundLimit {
		request.RoundCount = 1
	}
	if !s.cursor.IsComplete() {
		request.SnapshotStart = append([]byte{}, s.cursor.snapshotStart...)
	}
	return request
}

func (s *changeStream) fetchPage(ctx context.Context, request *pb.ChangesRequest) (changeAnswer, error) {
	c := s.client
	highestRound, err := c.GetHighestRound(ctx, s.runtime)
	if err != nil {
		return changeAnswer{}, err
	}
	minRound := max(highestRound, s.cursor.Round)
	fetch := exchange[changeAnswer]{
		// A large page takes far longer than a read, and must not be hedged as early.
		runtime: s.runtime, kind: pollKind, scoped: scopedQuery{key: s.key, changes: request},
		buildRequest: func(node string, _ bool) *pb.Request {
			addressed := proto.CloneOf(request)
			addressed.Credential = c.getCredential(s.key, s.runtime, node)
			return &pb.Request{MinRound: minRound, Kind: &pb.Request_Changes{Changes: addressed}}
		},
		checkAnswer: func(a answer) (changeAnswer, error) {
			if a.GetAttested() != nil {
				return c.checkAttestedChanges(a, request)
			}
			return c.checkProvedChanges(a, request)
		},
	}
	return fetch.run(ctx, c)
}

func (c *Client) checkProvedChanges(a answer, request *pb.ChangesRequest) (none changeAnswer, _ error) {
	result := a.GetChanges()
	if result == nil || request.IsScoped {
		return none, errors.New("response has no page of changes in the requested form")
	}
	page, err := a.round.CheckChangePage(request, result.Page)
	if err != nil {
		return none, err
	}
	if !page.IsFull {
		if a.Round < a.request.MinRound {
			return none, fmt.Errorf("page ends at round=%d, below min_round=%d", a.Round, a.request.MinRound)
		}
		err = c.checkFreshness(a.round, result.Freshness)
	}
	return changeAnswer{Source: a.getSource(), ChangePage: page, header: a.round.Header}, err
}

func (c *Client) checkAttestedChanges(a answer, request *pb.ChangesRequest) (checked changeAnswer, _ error) {
	attested, err := c.checkAttestedAnswer(a, false)
	if err != nil {
		return checked, err
	}
	checked = changeAnswer{Source: a.getSource(), header: a.round.Header}
	copy(checked.scope[:], attested.GetChanges().GetScopeHash())
	checked.ChangePage, err = verify.DecodeAttestedChanges(request, attested.Changes)
	return checked, err
}

func (s *changeStream) applyPage(page changeAnswer) (*ChangeBatch, error) {
	if err := s.checkAncestry(page); err != nil {
		return nil, err
	}
	if page.scope != s.cursor.scope && (s.cursor.isFromAnswer() || s.pendingChunkCount > 0) {
		return nil, fmt.Errorf("%w: it is for other rows than the account may read now; restore its roles, or start again with a snapshot", ErrInvalidCursor)
	}
	isSnapshot := !s.cursor.IsComplete()
	s.cursor.scope = page.scope
	batch := &ChangeBatch{Source: page.Source}
	for _, chunk := range page.Chunks {
		s.pendingWrites = append(s.pendingWrites, chunk.Data...)
		if s.pendingChunkCount++; !chunk.EndsRound {
			continue
		}
		set := s.advanceCursor(chunk.Header)
		err := protocol.DecodeApplicationWrites(s.pendingWrites, func(key, value []byte, isDeleted bool) {
			if change := (Change{Key: string(key), Value: value, Deleted: isDeleted}); s.cursor.covers(change.Key) {
				set.Changes = append(set.Changes, change)
			}
		})
		if err != nil {
			return nil, fmt.Errorf("round=%d: %w", set.Round, err)
		}
		s.pendingWrites, s.pendingChunkCount = nil, 0
		batch.Sets = append(batch.Sets, set)
	}
	if !page.IsFull && isSnapshot {
		batch.Sets = append(batch.Sets, s.applySnapshotRows(page))
	} else if !page.IsFull {
		// Without a new round, this still binds a cursor of GetChangeCursor to its header and its scope.
		s.advanceCursor(page.header)
	}
	batch.Cursor, batch.CaughtUp = s.cursor, !page.IsFull && s.cursor.IsComplete()
	return batch, nil
}

// checkAncestry detects a cursor of a round that a recovery of the ledger has replaced.
func (s *changeStream) checkAncestry(page changeAnswer) error {
	hash := s.client.chain.HashHeader(page.header)
	if len(page.Chunks) > 0 {
		hash = protocol.Hash(page.Chunks[0].Header.Input.ParentHash)
	}
	if !s.cursor.agreesWithHeader(hash[:]) {
		return fmt.Errorf("%w: %w: round=%d has header_hash=%s, and the cursor has %x", ErrInvalidCursor, verify.ErrFork, s.cursor.Round, hash, s.cursor.headerHash)
	}
	return nil
}

func (s *changeStream) applySnapshotRows(page changeAnswer) ChangeSet {
	changes := make([]Change, len(page.Rows))
	for index, row := range page.Rows {
		changes[index] = Change{Key: string(row.Key[1:]), Value: row.Value}
	}
	s.cursor.stream, s.cursor.snapshotStart = s.client.GetChangeCursor(s.runtime, 0).stream, ""
	if !page.EndsSnapshot {
		s.cursor.snapshotStart = changes[len(changes)-1].Key + "\x00"
	}
	set := s.advanceCursor(page.header)
	set.IsSnapshot, set.Changes = true, changes
	return set
}

// advanceCursor returns an empty set that ends at the round of header.
func (s *changeStream) advanceCursor(header *pb.RoundHeader) ChangeSet {
	hash := s.client.chain.HashHeader(header)
	s.cursor.Round, s.cursor.headerHash = header.Input.Round, [8]byte(hash[:])
	return ChangeSet{Round: header.Input.Round, Time: time.UnixMilli(header.Input.TimeUnixMs).UTC(), Cursor: s.cursor}
}
