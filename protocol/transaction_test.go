package protocol_test

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	testChain = protocol.NewChain("test")
	testKey   = protocol.NewPrivateKey([protocol.SeedSize]byte{1})
)

func signTransaction(edit func(*pb.TransactionBody)) *pb.Signed {
	body := &pb.TransactionBody{Runtime: "kv", Account: testKey.PublicBytes(), Nonce: make([]byte, protocol.NonceSize), ExpiryUnixMs: 1}
	if edit != nil {
		edit(body)
	}
	return testChain.SignMessage(testKey, protocol.DomainTransaction, body)
}

func TestHashIsBoundToDomainAndChain(t *testing.T) {
	tag := sha256.Sum256([]byte("maren/v1/batch\x00test"))
	require.EqualValues(t, sha256.Sum256(append(tag[:], "ab"...)), testChain.Hash(protocol.DomainBatch, []byte("a"), []byte("b")))
	hashes := map[protocol.Hash]bool{}
	for domain := range protocol.DomainTrieRoot + 1 {
		hashes[testChain.Hash(domain)], hashes[protocol.NewChain("other").Hash(domain)] = true, true
	}
	require.Len(t, hashes, 2*int(protocol.DomainTrieRoot+1))
}

func TestMalformedTransactionGetsAFinalRefusalThatNamesTheField(t *testing.T) {
	for expected, signed := range map[string]*pb.Signed{
		"decode transaction body": {Body: []byte{0xff}},
		"signature: size_bytes=0": {Body: signTransaction(nil).Body},
		"account: size_bytes=0":   nil,
		"nonce: size_bytes=1":     signTransaction(func(b *pb.TransactionBody) { b.Nonce = []byte{1} }),
		"target: size_bytes=1":    signTransaction(func(b *pb.TransactionBody) { b.Target = []byte{1} }),
		`runtime="claims"`:        signTransaction(func(b *pb.TransactionBody) { b.Runtime = "claims" }),
		"expiry_unix_ms=0":        signTransaction(func(b *pb.TransactionBody) { b.ExpiryUnixMs = 0 }),
		"expiry_unix_ms=28147":    signTransaction(func(b *pb.TransactionBody) { b.ExpiryUnixMs = 1 << 48 }),
		"too_large: method":       signTransaction(func(b *pb.TransactionBody) { b.Method = strings.Repeat("m", protocol.MaxMethodBytes+1) }),
		"too_large: transaction":  signTransaction(func(b *pb.TransactionBody) { b.Args = make([]byte, protocol.MaxTransactionBytes) }),
	} {
		_, err := testChain.DecodeTransaction("kv", signed)
		require.ErrorContains(t, err, expected)
		var refusal *protocol.RefusalError
		require.ErrorAs(t, err, &refusal)
		require.False(t, refusal.IsRetryable())
	}
}

func FuzzDecodeBatch(f *testing.F) {
	descriptor, signed := &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: 2, MaxBatchBytes: 512}, signTransaction(nil)
	large := signTransaction(func(b *pb.TransactionBody) { b.Args = make([]byte, 512) })
	for index, batch := range [][]*pb.Signed{{signed, signed}, {signed, signed, signed}, {large}, {{}}} {
		encoded := protocol.Marshal(&pb.Batch{Transactions: batch})
		_, err := testChain.DecodeBatch(descriptor, encoded)
		require.Equal(f, index == 0, err == nil)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		transactions, _ := testChain.DecodeBatch(descriptor, encoded)
		require.LessOrEqual(t, len(transactions), 2)
		for _, transaction := range transactions {
			require.LessOrEqual(t, len(protocol.EncodeBatch(nil, []*protocol.Transaction{transaction})), transaction.BatchBytes())
		}
	})
}

func FuzzBatchAndSingleVerificationAgree(f *testing.F) {
	hash := testChain.Hash(protocol.DomainTransaction)
	f.Add(testKey.PublicBytes(), testKey.Sign(hash))
	f.Add(testKey.PublicBytes(), testKey.Sign(protocol.Hash{}))
	// Zero encodes a point of order 4, on which Ed25519 implementations differ.
	f.Add(make([]byte, protocol.PublicKeySize), make([]byte, protocol.SignatureSize))
	f.Add([]byte{1}, testKey.Sign(hash))
	f.Add(testKey.PublicBytes(), []byte{1})
	f.Fuzz(func(t *testing.T, publicKey, signature []byte) {
		var batch protocol.SignatureBatch
		batch.Add(publicKey, hash, signature)
		batch.Add(testKey.PublicBytes(), hash, testKey.Sign(hash))
		allValid, valid := batch.Verify()
		require.Equal(t, []bool{protocol.VerifySignature(publicKey, hash, signature), true}, valid)
		require.Equal(t, valid[0], allValid)
	})
}

// The first release ignores every field after target, so a finalized batch may hold any bytes in them.
func TestEngineVersion1IgnoresTheContentOfLaterFields(t *testing.T) {
	for number := protowire.Number(8); number <= 20; number++ {
		field := protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), []byte{0xff})
		signed := signTransaction(func(body *pb.TransactionBody) { body.Target = testKey.PublicBytes() })
		signed.Body = slices.Concat(field, signed.Body, field)
		batch := &pb.Batch{Transactions: []*pb.Signed{signed}, Entropy: make([]byte, protocol.BatchEntropySize)}
		descriptor := &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: 1, MaxBatchBytes: 512}

		transactions, err := testChain.DecodeBatch(descriptor, protocol.Marshal(batch))
		require.NoError(t, err, "field_number=%d", number)
		require.Equal(t, testChain.Hash(protocol.DomainTransaction, signed.Body), transactions[0].ID)
		require.Equal(t, testKey.PublicBytes(), transactions[0].Body.Target)
		// The process of a module decodes the body again.
		require.NoError(t, proto.Unmarshal(protocol.Marshal(transactions[0].Body), &pb.TransactionBody{}))

		signed.Body = signed.Body[:len(signed.Body)-1]
		_, err = testChain.DecodeBatch(descriptor, protocol.Marshal(batch))
		require.ErrorContains(t, err, "decode transaction body")
	}
}

func TestLargeBatchDecodesInOrderAndReportsItsFirstInvalidTransaction(t *testing.T) {
	const count = 3001
	descriptor := &pb.RuntimeDescriptor{Name: "kv", MaxBatchTransactions: count, MaxBatchBytes: protocol.MaxBatchBytes}
	batch := &pb.Batch{}
	for index := range count {
		batch.Transactions = append(batch.Transactions, signTransaction(func(body *pb.TransactionBody) { body.ExpiryUnixMs = int64(1 + index) }))
	}
	transactions, err := testChain.DecodeBatch(descriptor, protocol.Marshal(batch))
	require.NoError(t, err)
	require.Len(t, transactions, count)
	for index, transaction := range transactions {
		require.EqualValues(t, 1+index, transaction.Body.ExpiryUnixMs)
	}
	for _, index := range []int{count - 1, 1000, 999, 0} {
		batch.Transactions[index].Signature = nil
		_, err = testChain.DecodeBatch(descriptor, protocol.Marshal(batch))
		require.ErrorContains(t, err, "index="+strconv.Itoa(index)+":")
	}
}
