package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// renewalInterval is how often a page goes to both holders, each of which drops a round that nobody reads.
const renewalInterval = protocol.PageLifetime / 3

// scan reads the pages of one round. Only a node that has served a page holds that round once it has a
// later one, so a scan keeps two such holders, and hedges between them.
type scan struct {
	client *Client
	key    *protocol.PrivateKey

	round       uint64
	holders     []string
	renewalTime time.Time
	// minLatency is that of the fastest later page. On a slow link, the usual hedge delay would duplicate every page.
	minLatency time.Duration
}

// readNextPage takes the rest of the range, and the count of entries that the caller still accepts.
func (s *scan) readNextPage(ctx context.Context, query verify.ReadQuery, limit int) (*Page, error) {
	if s.holders == nil {
		return s.readFirstPage(ctx, query, limit)
	}
	startTime := time.Now()
	nodes := restriction{isAllowed: s.isHolder, minHedgeDelay: min(2*s.minLatency, maxHedgeInterval)}
	if startTime.Sub(s.renewalTime) >= renewalInterval {
		nodes.isDuplicated, s.renewalTime = true, startTime
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PageLifetime/2)
	defer cancel()
	page, err := s.client.readPage(ctx, s.key, query, limit, s.round, nodes)
	if err != nil {
		return nil, fmt.Errorf("%w at round=%d: %w", ErrScanInterrupted, s.round, err)
	}
	latency := time.Since(startTime)
	s.minLatency = min(cmp.Or(s.minLatency, latency), latency)
	return page, nil
}

func (s *scan) readFirstPage(ctx context.Context, query verify.ReadQuery, limit int) (*Page, error) {
	page, err := s.client.readPage(ctx, s.key, query, limit, 0, restriction{})
	if err != nil || page.Complete || len(page.Entries) == limit {
		return page, err
	}
	s.holders = []string{page.Node}
	// The second node may be past the first one's round, but the first will pass through the second one's.
	ctx, cancel := context.WithTimeout(ctx, protocol.SecondHostTimeout)
	defer cancel()
	others := restriction{isAllowed: func(node string) bool { return !s.isHolder(node) }}
	if repeated, err := s.client.readPage(ctx, s.key, query, limit, 0, others); err == nil {
		page, s.holders = repeated, append(s.holders, repeated.Node)
	}
	s.round = page.Round
	return page, nil
}

func (s *scan) isHolder(node string) bool { return slices.Contains(s.holders, node) }
