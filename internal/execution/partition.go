package execution

import (
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxPartitions bounds the cores that a runtime takes from the node's others.
	maxPartitions = 4
	// A partition of these sizes takes about a millisecond.
	minBuiltinPartitionSize, minWasmPartitionSize = 96, 32
	// maxPredictedKeys keeps a partition's keys far below maxPipeMessageBytes.
	maxPredictedKeys = maxAnswerBytes / protocol.MaxKeyBytes
)

// partition is a subsequence of a batch that executes in order on the parent state.
type partition struct {
	// indexes are the positions of its transactions in the batch.
	indexes []int
	// readKeys starts as the predicted keys. With readRanges, it covers all that the backend received.
	readKeys   [][]byte
	readRanges []protocol.KeyRange
	result     *pb.ExecutionResult
}

type predictedKey struct {
	key               []byte
	isRead, isWritten bool
	// firstIndex is the first transaction that uses the key.
	firstIndex int
	isListed   [maxPartitions]bool
}

// access is the predicted use of a key by a transaction.
type access struct{ transactionIndex, keyIndex int }

func predictAccesses(predictor *keyPredictor, transactions []*protocol.Transaction) ([]predictedKey, []access) {
	const expectedKeyBytes = 40
	capacity := 2 * len(transactions)
	keys, accesses := make([]predictedKey, 0, capacity), make([]access, 0, 2*capacity)
	keyIndexes, buffer := make(map[string]int, capacity), make([]byte, 0, capacity*expectedKeyBytes)
	for index, transaction := range transactions {
		for _, template := range predictor.listTemplates(transaction.Body) {
			extended := predictor.appendKey(buffer, template.parts)
			key := slices.Clip(extended[len(buffer):])
			buffer = extended[:len(buffer)]
			keyIndex, found := keyIndexes[string(key)]
			if !found {
				if len(key) > protocol.MaxKeyBytes || len(keys) == maxPredictedKeys {
					continue
				}
				keyIndex, buffer = len(keys), extended
				keyIndexes[viewString(key)], keys = keyIndex, append(keys, predictedKey{key: key, firstIndex: index})
			}
			used := &keys[keyIndex]
			used.isRead, used.isWritten = used.isRead || template.readCount > 0, used.isWritten || template.writeCount > 0
			accesses = append(accesses, access{index, keyIndex})
		}
	}
	return keys, accesses
}

// planPartitions divides transactions into 1 to maxCount partitions of similar size, so that no key
// which one is predicted to write is predicted for another.
func planPartitions(predictor *keyPredictor, transactions []*protocol.Transaction, maxCount int) []*partition {
	keys, accesses := predictAccesses(predictor, transactions)
	groups := newDisjointSets(len(transactions))
	for _, used := range accesses {
		if key := &keys[used.keyIndex]; key.isWritten {
			groups.mergeSets(key.firstIndex, used.transactionIndex)
		}
	}
	mergeEqualIdempotencyKeys(groups, transactions)
	assignment, count := groups.packSets(maxCount)
	partitions := make([]*partition, count)
	for index := range partitions {
		partitions[index] = &partition{}
	}
	for index, partitionIndex := range assignment {
		partitions[partitionIndex].indexes = append(partitions[partitionIndex].indexes, index)
	}
	for _, used := range accesses {
		if key, index := &keys[used.keyIndex], assignment[used.transactionIndex]; key.isRead && !key.isListed[index] {
			key.isListed[index], partitions[index].readKeys = true, append(partitions[index].readKeys, key.key)
		}
	}
	return partitions
}

// mergeEqualIdempotencyKeys joins the transactions that share an idempotency key, and no others.
func mergeEqualIdempotencyKeys(groups disjointSets, transactions []*protocol.Transaction) {
	firstIndexes := map[[2]protocol.Hash]int{}
	for index, transaction := range transactions {
		key := transaction.Body.IdempotencyKey
		if key == nil {
			continue
		}
		accountAndKey := [2]protocol.Hash{protocol.Hash(transaction.Account), protocol.Hash(key.KeyHash)}
		if firstIndex, found := firstIndexes[accountAndKey]; found {
			groups.mergeSets(firstIndex, index)
		} else {
			firstIndexes[accountAndKey] = index
		}
	}
}
