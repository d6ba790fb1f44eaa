package comet

import (
	"bytes"
	"io"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

// SearchForEndHeight returns the entries after the latest block. Later writes follow them.
func (w *consensusWAL) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height != w.getCommittedHeight() {
		return nil, false, nil
	}
	entries, err := w.readEntries()
	if err != nil {
		return nil, false, err
	}
	return io.NopCloser(&replayReader{log: w, entries: entries}), true, nil
}

// readEntries returns the entries after the latest block.
func (w *consensusWAL) readEntries() (*consensus.WALDecoder, error) {
	var entries bytes.Buffer
	for w.rowCount, w.flushedBytes = 0, 0; ; w.rowCount++ {
		row, err := w.rows.Get(encodeNumber(w.rowCount))
		if err != nil {
			return nil, err
		}
		content, isCurrent := bytes.CutPrefix(row, w.encodeHeight())
		if !isCurrent {
			return consensus.NewWALDecoder(&entries), nil
		}
		entries.Write(content)
		w.flushedBytes += uint64(len(row))
	}
}

// replayReader passes the log to CometBFT one entry at a time. CometBFT handles each entry before it
// reads the next, so the reader sees the state in which an entry will be handled.
type replayReader struct {
	log     *consensusWAL
	entries *consensus.WALDecoder
	current bytes.Buffer
}

func (r *replayReader) Read(buffer []byte) (int, error) {
	for r.current.Len() == 0 {
		if err := r.prepareNextEntry(); err != nil {
			return 0, err
		}
	}
	return r.current.Read(buffer)
}

func (r *replayReader) prepareNextEntry() error {
	entry, err := r.entries.Decode()
	if err != nil {
		return err
	}
	message, isMessage := unwrapEntry(entry.Msg)
	// A log of the first release holds every message that arrived.
	if isMessage && !r.log.admitMessage(message.Msg, false) {
		return nil
	}
	if vote, isVote := message.Msg.(*consensus.VoteMessage); isVote {
		if err := r.log.prepareReplay(r.log.state.Votes, vote.Vote); err != nil {
			return err
		}
	}
	return consensus.NewWALEncoder(&r.current).Encode(entry)
}

// restoreMajorityClaim makes consensus count vote even if its validator has already voted otherwise.
// CometBFT does that only for a block for which a peer has claimed a majority, and logs no claim. A
// replay without them would lose a quorum that such a vote completed, and with it the lock.
func restoreMajorityClaim(votes *cstypes.HeightVoteSet, vote *types.Vote) error {
	set := getVoteSet(votes, vote)
	if !set.BitArray().GetIndex(int(vote.ValidatorIndex)) {
		return nil
	}
	// Each peer may claim one block, so each block gets a peer ID of its own.
	return set.SetPeerMaj23(types.P2PID(vote.BlockID.Key()), vote.BlockID)
}
