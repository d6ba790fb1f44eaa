package execution

import (
	"hash/maphash"

	"github.com/maren-ledger/maren/internal/reuse"
	"github.com/maren-ledger/maren/protocol"
)

// minExpansionSize is the number of transactions whose keys take about half a millisecond to build.
const minExpansionSize = 384

// keySeed is random, so no account can choose keys with equal hashes. Equal hashes cost time and affect no result.
var keySeed = maphash.MakeSeed()

type predictedKey struct {
	key               []byte
	isRead, isWritten bool
	// firstIndex is the first transaction that uses the key.
	firstIndex int
	isListed   [maxPartitions]bool
}

// access is the predicted use of a key by a transaction.
type access struct{ transactionIndex, keyIndex int }

// prediction lists the keys that a batch is expected to use.
type prediction struct {
	keys     []predictedKey
	accesses []access
	// keyIndexes maps the hash of a key to its index in keys.
	keyIndexes map[uint64]int
	keySlab    slab[byte]
	expansions [maxPartitions]expansion
}

// expansion holds the keys that the templates give for a range of transactions, with duplicates.
type expansion struct {
	keys []expandedKey
	data []byte
}

// expandedKey is expansion.data[start:end].
type expandedKey struct {
	hash                         uint64
	transactionIndex, start, end int
	isRead, isWritten            bool
}

var predictions reuse.Pool[prediction]

// release keeps the memory for a later batch. The bytes of the keys stay valid.
func (p *prediction) release() {
	clear(p.keys)
	clear(p.keyIndexes)
	p.keys = p.keys[:0]
	p.accesses = p.accesses[:0]
	p.keySlab = slab[byte]{}
	predictions.Put(p)
}

// predictAccesses expands a large batch on several goroutines, because every partition waits for the result.
func predictAccesses(predictor *keyPredictor, transactions []*protocol.Transaction) *prediction {
	p := predictions.Get()
	if p.keyIndexes == nil {
		p.keyIndexes = map[uint64]int{}
	}
	count := min(max(len(transactions)/minExpansionSize, 1), len(p.expansions))
	runTasks(count, true, func(index int) {
		start := len(transactions) * index / count
		end := len(transactions) * (index + 1) / count
		p.expansions[index].expandTemplates(predictor.methods, transactions[start:end], start)
		if index == 0 {
			p.addExpansion(p.expansions[0])
		}
	})
	for _, expanded := range p.expansions[1:count] {
		p.addExpansion(expanded)
	}
	return p
}

// expandTemplates replaces the content of e. firstIndex is the position of transactions[0] in the batch.
func (e *expansion) expandTemplates(methods map[string]*methodTemplates, transactions []*protocol.Transaction, firstIndex int) {
	predictor := keyPredictor{methods: methods, arguments: make([]argument, 0, maxArguments)}
	// Adjacent expansions share a cache line, so the loop updates local variables.
	keys := e.keys[:0]
	data := e.data[:0]
	for offset, transaction := range transactions {
		for _, template := range predictor.listTemplates(transaction.Body) {
			start := len(data)
			data = predictor.appendKey(data, template.parts)
			if len(data)-start > protocol.MaxKeyBytes || len(data) > maxAnswerBytes {
				data = data[:start]
				continue
			}
			keys = append(keys, expandedKey{
				hash: maphash.Bytes(keySeed, data[start:]), transactionIndex: firstIndex + offset, start: start, end: len(data),
				isRead: template.readCount > 0, isWritten: template.writeCount > 0,
			})
		}
	}
	*e = expansion{keys: keys, data: data}
}

func (p *prediction) addExpansion(added expansion) {
	for _, expanded := range added.keys {
		keyIndex, found := p.keyIndexes[expanded.hash]
		if !found {
			if len(p.keys) == maxPredictedKeys {
				continue
			}
			keyIndex = len(p.keys)
			key := p.keySlab.cloneSlice(added.data[expanded.start:expanded.end])
			p.keys = append(p.keys, predictedKey{key: key, firstIndex: expanded.transactionIndex})
			p.keyIndexes[expanded.hash] = keyIndex
		}
		used := &p.keys[keyIndex]
		used.isRead = used.isRead || expanded.isRead
		used.isWritten = used.isWritten || expanded.isWritten
		p.accesses = append(p.accesses, access{expanded.transactionIndex, keyIndex})
	}
}
