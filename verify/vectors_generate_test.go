package verify_test

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// testChain has a manual clock, the runtimes "kv" and "other", and an admin who may write to "kv".
type testChain struct {
	*mocknet.Chain
	now time.Time
}

func newTestChain(t testing.TB, config ledgertest.Config) *testChain {
	c := &testChain{now: time.Date(2027, time.January, 1, 0, 0, 0, 123456789, time.UTC)}
	config.Runtimes, config.ComputeNodeCount = []string{"kv", "other"}, 1
	c.Chain = mocknet.NewChain(t, config, func() time.Time { return c.now })
	c.FinalizeRound("kv", c.SignCall("kv", "grant_role", `{"role":"writer"}`))
	return c
}

func (c *testChain) signPut(key string) *protocol.Transaction {
	return c.SignCall("kv", "put", fmt.Sprintf(`{"key":%q,"value":"value of %s"}`, key, key))
}

func (c *testChain) putKeys(keys ...string) *mocknet.Round {
	var transactions []*protocol.Transaction
	for _, key := range keys {
		transactions = append(transactions, c.signPut(key))
	}
	return c.FinalizeRound("kv", transactions...)
}

// buildReceipt requires that the validator set has not changed since round.
func (c *testChain) buildReceipt(round *mocknet.Round, index int) *pb.Receipt {
	proven := round.ProveOutcome(index).GetOutcome()
	return &pb.Receipt{
		FormatVersion: verify.ReceiptFormatVersion, ChainId: c.Genesis.ChainId, Outcome: proven.Outcome, OutcomePath: proven.Path,
		Round: round.Proof, ValidatorSetChanges: c.ListChanges(),
	}
}

func editCopy[Message proto.Message](original Message, edit func(Message)) Message {
	edited := proto.CloneOf(original)
	edit(edited)
	return edited
}

type vectorGenerator struct {
	*testChain
	// foreign has the same keys and another chain ID.
	foreign *testChain
	vectors []vector
}

// addVector takes the text of the expected error, which is empty for a valid vector.
func (g *vectorGenerator) addVector(kind, name, errorText string, v vector) {
	v.Kind, v.Name, v.Valid, v.GoErrorText = kind, name, errorText == "", errorText
	g.vectors = append(g.vectors, v)
}

func generateVectors(t *testing.T) *vectorFile {
	g := &vectorGenerator{testChain: newTestChain(t, ledgertest.Config{ProtocolVersion: 1}), foreign: newTestChain(t, ledgertest.Config{ChainID: "another-chain"})}
	g.addSigningVectors()
	g.addSignatureVectors()
	executed, lost := g.signPut("a"), g.signPut("lost")
	round := g.putKeys("a", "p/1", "p/2", "p/3", "z")
	g.addReceiptVectors(round)
	g.addOutcomePageVectors(round)
	g.addReadVectors(round)
	g.addChangeVectors()
	g.addNonExecutionVectors(executed, lost)
	file := &vectorFile{Genesis: wrapMessage(g.Genesis), Vectors: g.vectors}
	for _, change := range g.ListChanges() {
		file.Changes = append(file.Changes, wrapMessage(change))
	}
	return file
}

func (g *vectorGenerator) addSigningVectors() {
	seed, body := g.AdminKey.Seed(), g.signPut("a").Body
	g.addVector("hash", "text", "", vector{Domain: "transaction", Message: []byte("abc")})
	g.addVector("hash", "root of the empty state", "", vector{Domain: "trie-root", Message: []byte{}})
	g.addVector("transaction", "with target", "", vector{Seed: seed[:], Body: wrapMessage(body)})
	body = editCopy(body, func(body *pb.TransactionBody) { body.Target, body.Args = nil, []byte(`{"key":"a","value":"Zürich"}`) })
	g.addVector("transaction", "without target", "", vector{Seed: seed[:], Body: wrapMessage(body)})
	credential := &pb.Credential{Account: body.Account, Runtime: "kv", Node: "compute-0", ExpiryUnixMs: body.ExpiryUnixMs}
	g.addVector("credential", "for one node", "", vector{Seed: seed[:], Credential: wrapMessage(credential)})
}

func (g *vectorGenerator) addSignatureVectors() {
	const invalid = "invalid signature"
	hash := g.signPut("a").ID
	addCase := func(name, errorText string, publicKey, signature []byte) {
		g.addVector("signature", name, errorText, vector{PublicKey: publicKey, Message: hash[:], Signature: signature})
	}
	publicKey, signature := g.AdminKey.PublicBytes(), g.AdminKey.Sign(hash)
	addCase("ordinary", "", publicKey, signature)
	addCase("another key", invalid, g.DeriveKey("another").PublicBytes(), signature)
	addCase("truncated", invalid, publicKey, signature[:63])
	// The y coordinate p + 1 is a non-canonical encoding of the identity.
	identity := slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	addCase("non-canonical points, which ZIP-215 accepts", "", identity, slices.Concat(identity, make([]byte, 32)))
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := slices.Clone(signature[32:])
	slices.Reverse(scalar)
	slices.Reverse(groupOrder.Add(groupOrder, new(big.Int).SetBytes(scalar)).FillBytes(scalar))
	addCase("unreduced scalar", invalid, publicKey, slices.Concat(signature[:32], scalar))
}

func (g *vectorGenerator) addReceipt(name, errorText string, receipt *pb.Receipt, edit func(*pb.Receipt)) {
	g.addVector("receipt", name, errorText, vector{Receipt: wrapMessage(editCopy(receipt, edit))})
}

func keepReceipt(*pb.Receipt) {}

func (g *vectorGenerator) addReceiptVectors(round *mocknet.Round) {
	valid, foreign := g.buildReceipt(round, 1), g.foreign.buildReceipt(g.foreign.putKeys("a"), 0)
	g.addReceipt("inner leaf", "", valid, keepReceipt)
	g.addReceipt("last leaf, which has no sibling", "", g.buildReceipt(round, 4), keepReceipt)
	g.addReceipt("failed transaction, alone in its round", "", g.buildReceipt(g.FinalizeRound("other", g.SignCall("other", "missing", "{}")), 0), keepReceipt)
	g.addReceipt("another chain", "chain_id", foreign, keepReceipt)
	g.addReceipt("another chain, relabelled", "invalid signature", foreign, func(r *pb.Receipt) { r.ChainId = valid.ChainId })
	g.addReceipt("unknown format version", "format_version", valid, func(r *pb.Receipt) { r.FormatVersion++ })
	g.addReceipt("altered outcome", "outcomes_root", valid, func(r *pb.Receipt) { r.Outcome[5]++ })
	g.addReceipt("altered index", "outcomes_root", valid, func(r *pb.Receipt) { r.OutcomePath.Index++ })
	g.addReceipt("altered leaf count", "outcome_count", valid, func(r *pb.Receipt) { r.OutcomePath.LeafCount++ })
	g.addReceipt("extra sibling", "too many siblings", valid, func(r *pb.Receipt) {
		r.OutcomePath.Siblings = append(r.OutcomePath.Siblings, make([]byte, protocol.HashSize)...)
	})
	g.addReceipt("altered commitment", "data_hash", valid, func(r *pb.Receipt) { r.Round.Commitment.LedgerTransaction[40]++ })
	g.addReceipt("block entry that is not a commitment", "not a commitment", valid, func(r *pb.Receipt) { r.Round.Commitment = round.Statement })
	g.addReceipt("no round proof", "other_field_hashes", valid, func(r *pb.Receipt) { r.Round = nil })
	g.addReceipt("altered block time", "invalid signature", valid, func(r *pb.Receipt) { r.Round.Block.Header.TimeUnixNs++ })
	g.addReceipt("altered precommit", "invalid signature", valid, func(r *pb.Receipt) { r.Round.Block.Precommits[2].Signature[0]++ })
	g.addReceipt("too few precommits", "below quorum", valid, func(r *pb.Receipt) { r.Round.Block.Precommits = r.Round.Block.Precommits[:2] })
	g.addReceipt("repeated precommit", "validator_index", valid, func(r *pb.Receipt) { r.Round.Block.Precommits[1] = r.Round.Block.Precommits[0] })
	g.addReceipt("validator index out of range", "validator_index", valid, func(r *pb.Receipt) { r.Round.Block.Precommits[2].ValidatorIndex = 4 })
}

func (g *vectorGenerator) addChangeVectors() {
	early := g.buildReceipt(g.putKeys("early"), 0)
	g.ReplaceValidators("second", 7)
	g.ReplaceValidators("third", 3)
	valid := g.buildReceipt(g.putKeys("late"), 0)
	g.addReceipt("two validator-set changes", "", valid, keepReceipt)
	g.addReceipt("no changes", "validators_hash", valid, func(r *pb.Receipt) { r.ValidatorSetChanges = nil })
	g.addReceipt("first change skipped", "validators_hash", valid, func(r *pb.Receipt) { r.ValidatorSetChanges = r.ValidatorSetChanges[1:] })
	g.addReceipt("changes in reverse order", "validators_hash", valid, func(r *pb.Receipt) { slices.Reverse(r.ValidatorSetChanges) })
	g.addReceipt("altered consensus key", "next_validators_hash", valid, func(r *pb.Receipt) { r.ValidatorSetChanges[1].ConsensusKeys[0][0]++ })
	g.addReceipt("exactly two thirds of the precommits", "below quorum", valid, func(r *pb.Receipt) { r.Round.Block.Precommits = r.Round.Block.Precommits[:2] })
	g.addReceipt("change above the round's block", "first_height", early, func(r *pb.Receipt) { r.ValidatorSetChanges = valid.ValidatorSetChanges[:1] })
}

func (g *vectorGenerator) addOutcomePageVectors(round *mocknet.Round) {
	addCase := func(name, errorText string, firstIndex uint32, response *pb.Response, edit func(*pb.OutcomePage)) {
		request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Round: response.Round, FirstIndex: firstIndex}}}
		response = editCopy(response, func(response *pb.Response) { edit(response.GetOutcomes()) })
		g.addVector("outcome_page", name, errorText, vector{Request: wrapMessage(request), Response: wrapMessage(response)})
	}
	whole, keepPage := round.ProveOutcomePage(0, protocol.MaxPageBytes), func(*pb.OutcomePage) {}
	addCase("whole round", "", 0, whole, keepPage)
	addCase("middle of a round", "", 1, round.ProveOutcomePage(1, 100), keepPage)
	addCase("empty round", "", 0, g.ListRounds("kv")[1].ProveOutcomePage(0, 100), keepPage)
	addCase("omitted outcome", "other_leaf_hashes", 0, whole, func(page *pb.OutcomePage) { page.Outcomes = slices.Delete(page.Outcomes, 2, 3) })
	addCase("reordered outcomes", "outcomes_root", 0, whole, func(page *pb.OutcomePage) { slices.Reverse(page.Outcomes) })
	addCase("page that starts too late", "outcomes_root", 0, round.ProveOutcomePage(1, 100), keepPage)
	addCase("page without progress", "page has 0 outcomes", 1, round.ProveOutcomePage(1, 0), keepPage)
}

func (g *vectorGenerator) addRead(name, errorText string, keys protocol.KeyRange, minRound uint64, response *pb.Response) {
	read := &pb.ReadRequest{Start: keys.Start, End: keys.End, Limit: protocol.MaxReadRows}
	request := &pb.Request{Runtime: "kv", MinRound: minRound, Kind: &pb.Request_Read{Read: read}}
	g.addVector("read", name, errorText, vector{Request: wrapMessage(request), Response: wrapMessage(response), NowUnixMs: g.now.UnixMilli()})
}

func (g *vectorGenerator) addReadVectors(round *mocknet.Round) {
	key, absentKey, prefix := protocol.NewPointRange([]byte("p/2")), protocol.NewPointRange([]byte("p/20")), protocol.NewPrefixRange([]byte("p/"))
	proveRange := func(keys protocol.KeyRange) *pb.Response { return round.ProveRead(keys, protocol.MaxReadRows, nil) }
	editPrefix := func(edit func(*pb.RangeProof)) *pb.Response {
		return editCopy(proveRange(prefix), func(response *pb.Response) { edit(response.GetRead().Proof) })
	}
	g.addRead("present key", "", key, round.Number, proveRange(key))
	g.addRead("absent key", "", absentKey, 0, proveRange(absentKey))
	g.addRead("prefix", "", prefix, 0, proveRange(prefix))
	g.addRead("all keys", "", protocol.KeyRange{}, 0, proveRange(protocol.KeyRange{}))
	g.addRead("first page of a prefix", "", prefix, 0, round.ProveRead(prefix, 2, nil))
	g.addRead("altered value", "computed_root", prefix, 0, editPrefix(func(proof *pb.RangeProof) { proof.Rows[1].Value = []byte("7") }))
	g.addRead("middle entry omitted", "row nodes", prefix, 0, editPrefix(func(proof *pb.RangeProof) { proof.Rows = slices.Delete(proof.Rows, 1, 2) }))
	g.addRead("trailing trie byte", "unused_trie_bytes", prefix, 0, editPrefix(func(proof *pb.RangeProof) { proof.Trie = append(proof.Trie, 0) }))
	g.addRead("empty proof", "computed_root", prefix, 0, editPrefix(func(proof *pb.RangeProof) { proof.Reset() }))
	g.addRead("first entry omitted", "may hide rows", prefix, 0, proveRange(protocol.KeyRange{Start: key.Start, End: prefix.End}))
	g.addRead("last entry presented as a neighbor", "inside the range", prefix, 0, proveRange(protocol.KeyRange{Start: prefix.Start, End: []byte("p/3")}))
	g.addRead("present key presented as absent", "inside the range", key, 0, proveRange(absentKey))
	g.addRead("round below min_round", "min_round", key, round.Number+1, proveRange(key))
	g.addRead("another runtime", "runtime=other", key, 0, g.FinalizeRound("other").ProveRead(key, 1, nil))
	g.addRead("another chain", "invalid signature", key, 0, g.foreign.putKeys("p/2").ProveRead(key, 1, nil))

	g.now = g.now.Add(-time.Minute)
	g.addRead("local clock a minute behind", "clock skew", key, 0, proveRange(key))
	g.now = g.now.Add(2 * time.Minute)
	block := g.CommitBlock()
	g.addRead("old round with a recent tip proof", "", key, 0, round.ProveRead(key, 1, block.ProveTip("kv")))
	g.addRead("old round without a tip proof", "max_staleness", key, 0, proveRange(key))
	g.addRead("tip proof of another runtime", "freshness proof", key, 0, round.ProveRead(key, 1, block.ProveTip("other")))
	g.addRead("round below the proved tip", "tip_round", key, 0, g.ListRounds("kv")[2].ProveRead(key, 1, block.ProveTip("kv")))
	g.now = g.now.Add(11 * time.Second)
	g.addRead("old tip proof", "max_staleness", key, 0, round.ProveRead(key, 1, block.ProveTip("kv")))
}

func (g *vectorGenerator) addNonExecutionVectors(executed, lost *protocol.Transaction) {
	addCase := func(name, errorText, runtime string, submitted, proved *protocol.Transaction) {
		request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: submitted.Signed, ProveExpiry: true}}}
		g.addVector("non_execution", name, errorText, vector{Request: wrapMessage(request), Response: wrapMessage(g.FinalizeRound(runtime).ProveNonExecution(proved))})
	}
	addCase("expired transaction", "", "kv", lost, lost)
	addCase("executed transaction", "has executed", "kv", executed, executed)
	addCase("proof for another transaction", "check range proof", "kv", executed, lost)
	addCase("another runtime", "runtime=other", "other", lost, lost)
	pending := g.signPut("pending")
	g.now = time.UnixMilli(pending.Body.ExpiryUnixMs)
	addCase("round time equal to the expiry", "is outside", "kv", pending, pending)
	g.now = g.now.Add(10 * time.Minute)
	addCase("executed ID already pruned", "is outside", "kv", executed, executed)
}
