package execution

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// The operations of scriptApplication. Each applies to the current key, which starts as argument A.
const (
	opSelectB       = 'b'
	opExtendKey     = 'z'
	opUnpredictable = 'u'
	opGet           = 'g'
	opSet           = 's'
	opSetLarge      = 'S'
	opDelete        = 'd'
	opScanPrefix    = 'n'
	opScanWider     = 'N'
	opRequireRole   = 'r'
	opEmit          = 'e'
	opSpendFuel     = 'F'
	opMaybeFail     = 'f'
)

// scriptApplication runs one operation for each letter of the method. Its result is a hash of all that it
// has read, which also decides its random choices.
type scriptApplication struct{}

type scriptRun struct {
	host   sdk.Host
	args   struct{ A, B string }
	key    []byte
	digest [sha256.Size]byte
	result wasm.Result
}

func (scriptApplication) Execute(_ uint32, tx *sdk.Transaction, method string, args []byte) (result wasm.Result, _ error) {
	run := &scriptRun{host: tx.Host, digest: sha256.Sum256(tx.ID[:])}
	defer func() {
		if cause := recover(); cause != nil {
			result = wasm.Result{Code: sdk.Error(cause.(wasm.Abort)), Fuel: run.result.Fuel}
		}
	}()
	if err := json.Unmarshal(args, &run.args); err != nil {
		return result, err
	}
	run.key = []byte(run.args.A)
	for _, operation := range method {
		run.result.Fuel += int64(run.digest[3])
		run.applyOperation(operation)
	}
	run.result.JSON = fmt.Appendf(nil, `{"digest":"%x"}`, run.digest[:8])
	return run.result, nil
}

func (s *scriptRun) recordRead(key, value []byte, found bool) {
	s.digest = sha256.Sum256(fmt.Appendf(s.digest[:], "%x %x %t", key, sha256.Sum256(value), found))
}

func (s *scriptRun) applyOperation(operation rune) {
	switch operation {
	case opSelectB:
		s.key = []byte(s.args.B)
	case opExtendKey:
		s.key = append(s.key, []byte{0, 0xff}[s.digest[0]%2])
	case opUnpredictable:
		if s.digest[5]%8 == 0 {
			s.key = fmt.Appendf(nil, "k%d", s.digest[0])
		}
	case opGet:
		value, found := s.host.Get(s.key)
		s.recordRead(s.key, value, found)
	case opSet:
		s.host.Set(s.key, bytes.Repeat(s.digest[:4], 1+int(s.digest[0]%32)))
	case opSetLarge:
		s.host.Set(s.key, bytes.Repeat(s.digest[:1], protocol.MaxValueBytes+1-int(s.digest[0]%3)))
	case opDelete:
		s.host.Delete(s.key)
	case opScanPrefix:
		s.scanRows(len(s.key))
	case opScanWider:
		s.scanRows(int(s.digest[1]) % (len(s.key) + 1))
	case opRequireRole:
		if !s.host.HasRole([]byte("w")) {
			panic(wasm.Abort(sdk.ErrForbidden))
		}
	case opEmit:
		s.host.Emit("event", fmt.Appendf(nil, `"%x"`, s.digest[:4]))
	case opSpendFuel:
		s.result.Fuel += int64(s.digest[0]) << 20
	case opMaybeFail:
		if s.digest[0]%2 == 0 {
			panic(wasm.Abort("failed"))
		}
	}
}

// scanRows makes the last row's key the current one.
func (s *scriptRun) scanRows(prefixLength int) {
	start := s.key
	for range s.digest[2] % 50 {
		key, value, found := s.host.Seek(start, prefixLength)
		s.recordRead(key, value, found)
		if !found {
			return
		}
		s.key = bytes.Clone(key)
		start = slices.Concat(key, []byte{0})
	}
}
