package statesync

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxStreams bounds the ranges that are downloaded at once, and with them memory.
	maxStreams = 32
	// minSplitChunks is the remaining size from which a range is worth splitting.
	minSplitChunks = 4
	// maxHintBytes keeps sums of hints from overflowing.
	maxHintBytes = 1 << 50

	maxSegmentBytes = 64 << 20
	// minSegmentCount keeps the unfinished segments, which a power loss discards, below 4% of the state.
	minSegmentCount = 25 * maxStreams

	// A request may take timeoutFactor times the average of all peers.
	timeoutFactor = 4
	minTimeout    = 2 * time.Second
	maxTimeout    = 2 * time.Minute
	// A peer's window grows while requests take less than targetDuration, and shrinks above twice
	// that. Requests therefore queue neither in a slow link nor behind a peer's rate limit.
	targetDuration = minTimeout / timeoutFactor

	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	banDuration   = 10 * time.Minute
)

// failure classifies a request that yielded no chunk.
type failure string

const (
	failureUnavailable failure = "unavailable"
	failureTimeout     failure = "timeout"
	// failureInvalid is an answer that no honest peer gives.
	failureInvalid failure = "invalid"
)

// stream is a missing range, which is downloaded from its start, one chunk at a time.
type stream struct {
	keys protocol.KeyRange
	// remainingBytes is the hint that came with the latest chunk.
	remainingBytes uint64
	isRequested    bool
}

type request struct {
	stream         *stream
	keys           protocol.KeyRange
	peer, operator string
	startTime      time.Time
	timeout        time.Duration
}

// delivery describes a verified chunk.
type delivery struct {
	end            []byte
	rowBytes       int
	duration       time.Duration
	remainingBytes uint64
	splitKey       []byte
}

// peerState covers all nodes of one operator.
type peerState struct {
	requestCount, window int
	// duration is that of the latest request. It is zero before the first, so each peer is tried.
	duration   time.Duration
	retryDelay time.Duration
	retryTime  time.Time
}

// scheduler decides which range to request from which peer. It trusts nothing but verified
// chunks: a false hint costs at most one small range, and the next chunk replaces it.
type scheduler struct {
	chunkBytes      int
	maxRetryDelay   time.Duration
	streams         []*stream
	getOperator     func(peer string) string
	peers           map[string]*peerState // by operator
	averageDuration time.Duration
	deliveryTime    time.Time
	restoredBytes   uint64
}

func newScheduler(missing []protocol.KeyRange, chunkBytes int) *scheduler {
	s := &scheduler{chunkBytes: chunkBytes, maxRetryDelay: maxRetryDelay, peers: map[string]*peerState{}}
	s.getOperator = func(peer string) string { return peer }
	for _, keys := range missing {
		s.streams = append(s.streams, &stream{keys: keys})
	}
	return s
}

func (s *scheduler) isComplete() bool { return len(s.streams) == 0 }

// planRequests returns the requests to start. Each must end in handleDelivery or handleFailure.
func (s *scheduler) planRequests(now time.Time, peers []string) (requests []request) {
	var operators []string
	firstPeers := map[string]string{}
	for _, name := range peers {
		if operator := s.getOperator(name); firstPeers[operator] == "" {
			firstPeers[operator] = name
			operators = append(operators, operator)
		}
	}
	maps.DeleteFunc(s.peers, func(operator string, peer *peerState) bool {
		return peer.requestCount == 0 && firstPeers[operator] == ""
	})
	timeout := min(max(timeoutFactor*s.averageDuration, minTimeout), maxTimeout)
	for _, idle := range s.streams[:min(len(s.streams), maxStreams)] {
		if idle.isRequested {
			continue
		}
		operator, found := s.selectPeer(now, operators)
		if !found {
			break
		}
		s.peers[operator].requestCount++
		idle.isRequested = true
		requests = append(requests, request{
			stream: idle, keys: idle.keys, peer: firstPeers[operator], operator: operator, startTime: now, timeout: timeout,
		})
	}
	return requests
}

// selectPeer returns the available peer that is expected to answer first.
func (s *scheduler) selectPeer(now time.Time, names []string) (selected string, found bool) {
	var lowestDelay time.Duration
	for _, name := range names {
		peer := s.peers[name]
		if peer == nil {
			peer = &peerState{window: 1}
			s.peers[name] = peer
		}
		delay := time.Duration(peer.requestCount+1) * peer.duration
		if peer.requestCount < peer.window && !now.Before(peer.retryTime) && (!found || delay < lowestDelay) {
			selected, found, lowestDelay = name, true, delay
		}
	}
	return selected, found
}

func (s *scheduler) handleDelivery(now time.Time, answered request, chunk delivery) {
	peer := s.endRequest(answered)
	peer.duration, peer.retryDelay = chunk.duration, 0
	if chunk.duration < targetDuration {
		peer.window = min(peer.window+1, protocol.MaxChunkRequests)
	} else if chunk.duration > 2*targetDuration {
		peer.window = max(peer.window-1, 1)
	}
	s.averageDuration += (chunk.duration - s.averageDuration) / 8
	s.deliveryTime = now
	s.restoredBytes += uint64(chunk.rowBytes)

	advanced := answered.stream
	if bytes.Equal(chunk.end, advanced.keys.End) {
		s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == advanced })
		return
	}
	advanced.keys.Start, advanced.remainingBytes = chunk.end, min(chunk.remainingBytes, maxHintBytes)
	if s.shouldSplit(advanced, chunk.splitKey) {
		advanced.remainingBytes /= 2
		s.streams = append(s.streams, &stream{keys: protocol.KeyRange{Start: chunk.splitKey, End: advanced.keys.End}, remainingBytes: advanced.remainingBytes})
		advanced.keys.End = chunk.splitKey
	}
}

// shouldSplit gives a free stream half of a range that is at least of average size.
func (s *scheduler) shouldSplit(candidate *stream, key []byte) bool {
	return len(s.streams) < maxStreams &&
		candidate.remainingBytes >= max(uint64(minSplitChunks*s.chunkBytes), s.estimateRemainingBytes()/uint64(len(s.streams))) &&
		len(key) <= protocol.MaxKeyBytes && candidate.keys.Contains(key) && !bytes.Equal(key, candidate.keys.Start)
}

func (s *scheduler) handleFailure(now time.Time, failed request, kind failure) {
	peer := s.endRequest(failed)
	peer.window, peer.duration = 1, failed.timeout
	// Requests that fail together count as one failure.
	if !failed.startTime.Before(peer.retryTime) {
		peer.retryDelay = min(max(2*peer.retryDelay, minRetryDelay), s.maxRetryDelay)
		peer.retryTime = now.Add(peer.retryDelay)
	}
	if kind == failureInvalid {
		peer.retryTime = now.Add(banDuration)
	}
	// If no peer has delivered meanwhile, the node's own link may be the slow one.
	if kind == failureTimeout && !s.deliveryTime.After(failed.startTime) {
		s.averageDuration = max(s.averageDuration, 2*failed.timeout/timeoutFactor)
	}
}

func (s *scheduler) endRequest(ended request) *peerState {
	ended.stream.isRequested = false
	peer := s.peers[ended.operator]
	peer.requestCount--
	return peer
}

func (s *scheduler) estimateRemainingBytes() (sizeBytes uint64) {
	for _, missing := range s.streams {
		sizeBytes += missing.remainingBytes
	}
	return sizeBytes
}

// getSegmentBytes returns the size at which a stream makes its chunks durable.
func (s *scheduler) getSegmentBytes() int {
	return int(min((s.restoredBytes+s.estimateRemainingBytes())/minSegmentCount, maxSegmentBytes))
}
