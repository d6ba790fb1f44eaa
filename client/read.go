package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// KeyQuery selects one key.
type KeyQuery struct {
	Runtime, Key string
	// MinRound is the lowest acceptable round. The Client raises it to the highest it has verified.
	MinRound uint64
}

// PrefixQuery selects the keys that start with Prefix and are greater than After, in byte order.
type PrefixQuery struct {
	Runtime, Prefix, After string
	// Limit bounds the number of entries; 0 means no bound.
	Limit int
	// MinRound is as in KeyQuery.
	MinRound uint64

	readsRoles bool
}

// Snapshot identifies the finalized state against which a read is proved or attested.
type Snapshot struct {
	Source
	Round     uint64
	StateRoot protocol.Hash
}

// Value is the verified value of one key.
type Value struct {
	Snapshot
	// JSON is nil if the key is absent, or if its value decides who may read it and excludes the account.
	JSON json.RawMessage
}

// Entry is a key with its value. Like every key in this package, Key holds the key's bytes, which need
// not be UTF-8. Its JSON form is that of protocol.AppendEntryJSON.
type Entry struct {
	Key   string
	Value json.RawMessage
}

// MarshalJSON implements json.Marshaler.
func (e Entry) MarshalJSON() ([]byte, error) {
	return protocol.AppendEntryJSON(nil, []byte(e.Key), e.Value), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *Entry) UnmarshalJSON(encoded []byte) error {
	key, value, err := protocol.ParseEntryJSON(encoded)
	if err != nil {
		return err
	}
	*e = Entry{Key: string(key), Value: value}
	return nil
}

// Page holds consecutive entries, with none omitted.
type Page struct {
	Snapshot
	Entries []Entry
	// Complete reports a proof that no further key matches.
	Complete bool
}

// ReadKey reads one key as the account of key, which needs a role whose scope covers it.
func (c *Client) ReadKey(ctx context.Context, key *protocol.PrivateKey, query KeyQuery) (*Value, error) {
	keys := protocol.NewPointRange([]byte(query.Key))
	request := pageRequest{ReadQuery: verify.ReadQuery{Runtime: query.Runtime, Keys: keys, MinRound: query.MinRound}, limit: 1}
	page, err := c.fetchPage(ctx, key, request)
	if err != nil {
		return nil, err
	}
	value := &Value{Snapshot: page.Snapshot}
	if len(page.Entries) > 0 {
		value.JSON = page.Entries[0].Value
	}
	return value, nil
}

// ReadPrefix returns all entries that match query, from one round.
func (c *Client) ReadPrefix(ctx context.Context, key *protocol.PrivateKey, query PrefixQuery) (*Page, error) {
	for backoff := (transport.Backoff{}); ; {
		whole := &Page{Entries: []Entry{}}
		err := c.ScanPrefix(ctx, key, query, func(page *Page) error {
			whole.Snapshot, whole.Entries, whole.Complete = page.Snapshot, append(whole.Entries, page.Entries...), page.Complete
			return nil
		})
		if err == nil {
			return whole, nil
		}
		if !errors.Is(err, ErrScanInterrupted) || backoff.Wait(ctx) != nil {
			return nil, err
		}
	}
}

// ScanPrefix is ReadPrefix for answers that need not fit in memory. It passes pages of one round to
// handlePage, which must return within protocol.PageLifetime. See ErrScanInterrupted.
func (c *Client) ScanPrefix(ctx context.Context, key *protocol.PrivateKey, query PrefixQuery, handlePage func(*Page) error) error {
	pages, err := c.newScan(key, query)
	if err != nil {
		return err
	}
	for limit := cmp.Or(query.Limit, math.MaxInt); ; {
		page, err := pages.readNextPage(ctx, limit)
		if err != nil {
			return err
		}
		limit -= len(page.Entries)
		isLast := limit == 0 || page.Complete
		if err := handlePage(page); err != nil || isLast {
			return err
		}
	}
}

// ReadPage is ScanPrefix for a caller that keeps no state between pages. It returns one page of at most
// query.Limit entries, and unless that is complete the token of the next. With an empty token it starts
// a read. With a token, which any Client accepts for protocol.PageLifetime, it continues that read at
// the same round; query.Prefix may then be empty, and query.After must be.
func (c *Client) ReadPage(ctx context.Context, key *protocol.PrivateKey, query PrefixQuery, token string) (page *Page, nextToken string, err error) {
	pages, err := c.newScan(key, query)
	if err != nil {
		return nil, "", err
	}
	pages.isLimitPerPage = true
	if token != "" {
		if err := pages.restorePosition(query, token); err != nil {
			return nil, "", err
		}
	}
	page, err = pages.readNextPage(ctx, cmp.Or(query.Limit, math.MaxInt))
	if err != nil || page.Complete {
		return page, "", err
	}
	return page, pages.encodePosition(), nil
}

// GetHighestRound returns the highest round of the runtime that the Client has verified.
func (c *Client) GetHighestRound(ctx context.Context, runtime string) (uint64, error) {
	r, err := c.getRoute(ctx, runtime)
	if err != nil {
		return 0, err
	}
	return r.highestRound.Load(), nil
}

// RaiseHighestRound makes every later answer from a runtime at least as new as round, which the caller has
// verified elsewhere. It does no I/O.
func (c *Client) RaiseHighestRound(runtime string, round uint64) {
	r := c.addRoute(runtime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.highestRound.Store(max(r.highestRound.Load(), round))
}

// pageRequest selects the entries of one answer.
type pageRequest struct {
	verify.ReadQuery
	limit int
	// round is the exact round to read, or 0 for the newest.
	round uint64
	// isPaged asks the node to keep the round readable, also if the page ends at a small limit.
	isPaged bool
	nodes   restriction
}

func (c *Client) fetchPage(ctx context.Context, key *protocol.PrivateKey, request pageRequest) (*Page, error) {
	query := request.ReadQuery
	if err := protocol.CheckSize("key", max(len(query.Keys.Start), len(query.Keys.End)), protocol.MaxKeyBytes); err != nil {
		return nil, err
	}
	limit := min(request.limit, protocol.MaxReadRows)
	if request.round == 0 {
		minRound, err := c.GetHighestRound(ctx, query.Runtime)
		if err != nil {
			return nil, err
		}
		query.MinRound = max(query.MinRound, minRound)
	}
	read := exchange[*Page]{
		runtime: query.Runtime, kind: readKind, restriction: request.nodes,
		scoped: scopedQuery{key: key, rows: &pb.RowQuery{
			Start: query.Keys.Start, End: query.Keys.End, Limit: uint32(limit), Round: request.round, IsPaged: request.isPaged,
		}},
		buildRequest: func(node string, _ bool) *pb.Request {
			return &pb.Request{MinRound: query.MinRound, Kind: &pb.Request_Read{Read: &pb.ReadRequest{
				Credential: c.getCredential(key, query.Runtime, node), Start: query.Keys.Start, End: query.Keys.End,
				Limit: uint32(limit), Round: request.round, IsPaged: request.isPaged, ReadsRoles: query.ReadsRoles,
			}}}
		},
		checkAnswer: func(a answer) (*Page, error) {
			if a.GetAttested() != nil && !query.ReadsRoles {
				return c.checkAttestedPage(a, request.round != 0)
			}
			if request.round == 0 {
				if err := c.checkFreshness(a.round, a.GetRead().GetFreshness()); err != nil {
					return nil, err
				}
			} else if a.Round != request.round {
				return nil, fmt.Errorf("page is proved at round=%d, expected %d", a.Round, request.round)
			}
			return checkPage(a, query, limit)
		},
	}
	if query.ReadsRoles {
		read.scoped = scopedQuery{}
	}
	return read.run(ctx, c)
}

func checkPage(a answer, query verify.ReadQuery, limit int) (*Page, error) {
	rows := a.GetRead().GetProof().GetRows()
	if len(rows) > limit {
		return nil, fmt.Errorf("row_count=%d exceeds limit=%d", len(rows), limit)
	}
	complete, err := a.round.CheckRead(query, a.GetRead().GetProof())
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(rows))
	for index, row := range rows {
		entries[index] = Entry{Key: string(row.Key[1:]), Value: row.Value}
	}
	return &Page{Snapshot: a.getSnapshot(), Entries: entries, Complete: complete}, nil
}
