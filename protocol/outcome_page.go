package protocol

import (
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// BuildOutcomePage returns a round's outcomes from firstIndex on, until they reach maxBytes.
// tree is that of all outcomes, and firstIndex is at most their number.
func BuildOutcomePage(tree *MerkleTree, outcomes [][]byte, firstIndex, maxBytes int) *pb.OutcomePage {
	endIndex := firstIndex
	for sizeBytes := 0; endIndex < len(outcomes) && sizeBytes < maxBytes; endIndex++ {
		sizeBytes += len(outcomes[endIndex])
	}
	page := &pb.OutcomePage{Outcomes: outcomes[firstIndex:endIndex]}
	for _, leaf := range slices.Concat(tree.levels[0][:firstIndex], tree.levels[0][endIndex:]) {
		page.OtherLeafHashes = append(page.OtherLeafHashes, leaf[:]...)
	}
	return page
}

// CheckOutcomePage checks that an untrusted page holds the round's outcomes from firstIndex on,
// and at least one unless there is none.
func (c *Chain) CheckOutcomePage(output *pb.RoundOutput, firstIndex uint32, page *pb.OutcomePage) error {
	pageCount, otherCount := len(page.GetOutcomes()), int(output.GetOutcomeCount())-len(page.GetOutcomes())
	if int64(firstIndex) > int64(otherCount) || pageCount == 0 && firstIndex < output.GetOutcomeCount() {
		return fmt.Errorf("page has %d outcomes from first_index=%d of outcome_count=%d", pageCount, firstIndex, output.GetOutcomeCount())
	}
	if size := len(page.GetOtherLeafHashes()); size != otherCount*HashSize {
		return fmt.Errorf("other_leaf_hashes has size_bytes=%d, expected %d", size, otherCount*HashSize)
	}
	leaves := make([]Hash, 0, output.GetOutcomeCount())
	for leaf := range slices.Chunk(page.GetOtherLeafHashes(), HashSize) {
		leaves = append(leaves, Hash(leaf))
	}
	leaves = slices.Insert(leaves, int(firstIndex), c.hashOutcomeLeaves(page.GetOutcomes())...)
	if root := BuildMerkleTree(leaves, c.hashOutcomeBranch).Root(); !root.Equal(output.GetOutcomesRoot()) {
		return fmt.Errorf("outcome page gives root=%s, expected outcomes_root=%x", root, output.GetOutcomesRoot())
	}
	return nil
}
