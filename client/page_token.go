package client

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const pageTokenVersion = 1

// pageToken is the position of a scan between two pages. It needs no authentication: every page is
// verified against the round that it reports, and the holders must be among the runtime's hosts.
type pageToken struct {
	Version       int           `json:"v"`
	Stream        []byte        `json:"stream"`
	Prefix        []byte        `json:"prefix"`
	Start         []byte        `json:"start"`
	Round         uint64        `json:"round"`
	Holders       []string      `json:"holders"`
	RenewalUnixMs int64         `json:"renewal"`
	MinLatency    time.Duration `json:"latency"`
}

func (s *scan) encodePosition() string {
	stream := computeStreamID(s.client.chain, s.remainder.Runtime)
	encoded, _ := json.Marshal(pageToken{ // These types cannot fail.
		Version: pageTokenVersion, Stream: stream[:], Prefix: []byte(s.prefix), Start: s.remainder.Keys.Start,
		Round: s.round, Holders: s.holders, RenewalUnixMs: s.renewalTime.UnixMilli(), MinLatency: s.minLatency,
	})
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func decodePageToken(text string) (token pageToken, isValid bool) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return token, false
	}
	if err := json.Unmarshal(encoded, &token); err != nil {
		return token, false
	}
	isStarted := token.Round > 0 && len(token.Holders) > 0
	return token, token.Version == pageTokenVersion && isStarted && protocol.NewPrefixRange(token.Prefix).Contains(token.Start)
}

func (s *scan) restorePosition(query PrefixQuery, text string) error {
	token, isValid := decodePageToken(text)
	stream := computeStreamID(s.client.chain, query.Runtime)
	switch {
	case !isValid:
		return fmt.Errorf("%w: page=%.80q is not the token of a page", ErrInvalidCursor, text)
	case string(token.Stream) != string(stream[:]):
		return fmt.Errorf("%w: the page token is from another network or runtime", ErrInvalidCursor)
	case query.Prefix != "" && query.Prefix != string(token.Prefix):
		return fmt.Errorf("%w: the page token is for prefix=%.80q", ErrInvalidCursor, token.Prefix)
	case query.After != "":
		return fmt.Errorf("%w: a page token excludes after=%.80q", ErrInvalidCursor, query.After)
	case query.MinRound > token.Round:
		return fmt.Errorf("%w: the page token is for round=%d, below min_round=%d", ErrInvalidCursor, token.Round, query.MinRound)
	}
	s.prefix = string(token.Prefix)
	s.remainder.Keys = protocol.KeyRange{Start: token.Start, End: protocol.NewPrefixRange(token.Prefix).End}
	s.round = token.Round
	s.holders = token.Holders
	s.renewalTime = time.UnixMilli(token.RenewalUnixMs)
	s.minLatency = token.MinLatency
	return nil
}
