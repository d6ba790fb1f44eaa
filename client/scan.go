package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// scan reads the pages of one round. Only a node that has served a page holds that round once it has a
// later one, so a scan keeps two such holders, and hedges between them.
type scan struct {
	client *Client
	key    *protocol.PrivateKey
	prefix string
	// isLimitPerPage means that the read goes on after a page that has reached its limit.
	isLimitPerPage    bool
	secondHostTimeout time.Duration

	// remainder selects the entries that are not read yet.
	remainder   verify.ReadQuery
	round       uint64
	holders     []string
	renewalTime time.Time
	// minLatency is that of the fastest later page. On a slow link, the usual hedge delay would duplicate every page.
	minLatency time.Duration
}

func (c *Client) newScan(key *protocol.PrivateKey, query PrefixQuery) (*scan, error) {
	if query.Limit < 0 {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "limit=%d is negative", query.Limit)
	}
	remainder := verify.ReadQuery{Runtime: query.Runtime, Keys: protocol.NewPrefixRange([]byte(query.Prefix)), MinRound: query.MinRound}
	remainder.ReadsRoles = query.readsRoles
	if query.After != "" && query.After >= query.Prefix {
		remainder.Keys.Start = []byte(query.After + "\x00")
	}
	return &scan{client: c, key: key, prefix: query.Prefix, secondHostTimeout: protocol.SecondHostTimeout, remainder: remainder}, nil
}

// readNextPage takes the count of entries that the caller accepts.
func (s *scan) readNextPage(ctx context.Context, limit int) (*Page, error) {
	readPage := s.readLaterPage
	if s.holders == nil {
		readPage = s.readFirstPage
	}
	page, err := readPage(ctx, pageRequest{ReadQuery: s.remainder, limit: limit, round: s.round, isPaged: s.isLimitPerPage})
	if err == nil && !page.Complete {
		s.remainder.Keys.Start = []byte(page.Entries[len(page.Entries)-1].Key + "\x00")
	}
	return page, err
}

func (s *scan) readFirstPage(ctx context.Context, request pageRequest) (*Page, error) {
	page, err := s.client.fetchPage(ctx, s.key, request)
	if err != nil || page.Complete {
		return page, err
	}
	if len(page.Entries) == request.limit && !s.isLimitPerPage {
		return page, nil
	}
	s.holders = []string{page.Node}
	// The second node may be past the first one's round, but the first will pass through the second one's.
	repetitionCtx, cancel := context.WithTimeout(ctx, s.secondHostTimeout)
	defer cancel()
	request.nodes.isAllowed = func(node string) bool { return !s.isHolder(node) }
	if repeated, err := s.client.fetchPage(repetitionCtx, s.key, request); err == nil {
		if repeated.Round != page.Round {
			request.round = repeated.Round
			s.pinRound(ctx, page.Node, request)
		}
		page = repeated
		s.holders = append(s.holders, repeated.Node)
	}
	s.round = page.Round
	return page, nil
}

// pinRound repeats a request at node, which otherwise keeps the round for protocol.SecondHostTimeout only.
func (s *scan) pinRound(ctx context.Context, node string, request pageRequest) {
	ctx, cancel := context.WithTimeout(ctx, s.secondHostTimeout)
	defer cancel()
	request.nodes.isAllowed = func(candidate string) bool { return candidate == node }
	// After a failure, the scan goes on with one holder.
	_, _ = s.client.fetchPage(ctx, s.key, request)
}

func (s *scan) readLaterPage(ctx context.Context, request pageRequest) (*Page, error) {
	startTime := time.Now()
	request.nodes = restriction{isAllowed: s.isHolder, minHedgeDelay: min(2*s.minLatency, maxHedgeInterval)}
	// A token may come from a machine with another clock.
	if startTime.Sub(s.renewalTime).Abs() >= protocol.PageRenewalInterval {
		request.nodes.isDuplicated = true
		s.renewalTime = startTime
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PageLifetime/2)
	defer cancel()
	page, err := s.client.fetchPage(ctx, s.key, request)
	if err != nil {
		return nil, fmt.Errorf("%w at round=%d: %w", ErrScanInterrupted, s.round, err)
	}
	latency := time.Since(startTime)
	s.minLatency = min(cmp.Or(s.minLatency, latency), latency)
	return page, nil
}

func (s *scan) isHolder(node string) bool { return slices.Contains(s.holders, node) }
