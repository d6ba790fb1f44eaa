package store_test

import (
	"bytes"
	"math/rand/v2"

	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// generateKey returns keys that often collide, extend each other and differ in one bit.
func generateKey(random *rand.Rand) []byte {
	alphabet := [...]byte{0x00, 0x01, 'a', 'b', 0x80, 0xff}
	key := make([]byte, random.IntN(5))
	for index := range key {
		key[index] = alphabet[random.IntN(len(alphabet))]
	}
	if random.IntN(16) == 0 {
		return append(bytes.Repeat([]byte{'a'}, protocol.MaxKeyBytes-4), key...)
	}
	return key
}

func drawKey(t *rapid.T) []byte {
	return generateKey(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "key_seed"), 0)))
}

func drawWriteLog(t *rapid.T) *pb.WriteLog {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "log_seed"), 0))
	writes := store.NewBuffer(nil)
	for random.IntN(5) == 0 {
		if prefix := generateKey(random); len(prefix) > 0 || random.IntN(8) == 0 {
			writes.DeletePrefix(prefix)
		}
	}
	deletionPercent := []int{0, 20, 90}[random.IntN(3)]
	for range rapid.SampledFrom([]int{3, 0, 1, 12, 60, 400}).Draw(t, "write_count") {
		if random.IntN(100) < deletionPercent {
			writes.Delete(generateKey(random))
			continue
		}
		sizes := [...]int{0, 0, 1, 8, 8, 16, 17, 17, 40, 40, 100, 100, 300, 1024, 1025}
		writes.Set(generateKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, sizes[random.IntN(len(sizes))]))
	}
	return writes.BuildWriteLog()
}
