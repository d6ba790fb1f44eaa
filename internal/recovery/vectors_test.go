package recovery

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const vectorPath = "../../verify/testdata/recovery.json"

var rewriteVectors = flag.Bool("rewrite-vectors", false, "regenerate "+vectorPath)

// vectorFile has the fields that docs/verification.md describes.
type vectorFile struct {
	Genesis  json.RawMessage            `json:"genesis"`
	Changes  map[string]json.RawMessage `json:"changes"`
	Receipts map[string]json.RawMessage `json:"receipts"`
	Vectors  []vector                   `json:"vectors"`
}

type vector struct {
	Name    string   `json:"name"`
	Anchor  []string `json:"anchor,omitempty"`
	Receipt string   `json:"receipt"`
	Changes []string `json:"changes,omitempty"`
	Valid   bool     `json:"valid"`
}

// generateVectors recovers at a locked base that finalizes a round and names another set.
func generateVectors(t *testing.T) vectorFile {
	c := newTestChain(t, ledgertest.Config{ComputeNodeCount: 4, PrimarySize: 1, BackupSize: 1})
	receipts := map[string]*pb.Receipt{"before the base": c.finalizeRound("before")}
	oldKey, newKey := c.rotateKey("validator-0")
	receipts["rival of the base"] = c.forkChain().finalizeRound("rival")
	receipts["committed base"] = c.finalizeRound("base")
	receipts["above the base"] = c.forkChain().finalizeRound("lost")
	stopKeys := func(reports []*pb.RecoveryReport) { reports[0].StoppedKeys = [][]byte{oldKey, newKey} }
	recovered := c.continueAfter(must(c.recoverAt(true, stopKeys)))
	receipts["after the base"] = recovered.finalizeRound("after")
	changes := map[string]*pb.ValidatorSetChange{
		"superseded": c.changes[0], "recovery": recovered.changes[0],
		"recovery with precommits": c.continueAfter(must(c.recoverAt(false, stopKeys))).changes[0],
	}
	receipts["locked base"] = proto.CloneOf(receipts["committed base"])
	receipts["locked base"].Round.Block = changes["recovery"].Block
	receipts["locked base without a certificate"] = proto.CloneOf(receipts["locked base"])
	receipts["locked base without a certificate"].Round.Block.Recovery = nil
	receipts["locked base without signatures"] = proto.CloneOf(receipts["locked base"])
	receipts["locked base without signatures"].Round.Block.Recovery.Signatures = make([][]byte, 4)

	recovery, superseded := []string{"recovery"}, []string{"superseded"}
	vectors := []vector{
		{"before the base", nil, "before the base", nil, true},
		{"before the base, with the recovery trusted", recovery, "before the base", nil, true},
		{"locked base", nil, "locked base", nil, true},
		{"locked base, with the recovery trusted", recovery, "locked base", nil, true},
		{"committed base, with the recovery trusted", recovery, "committed base", nil, true},
		{"prevotes without a certificate", nil, "locked base without a certificate", nil, false},
		{"prevotes without the members' signatures", nil, "locked base without signatures", nil, false},
		{"after the base", nil, "after the base", recovery, true},
		{"after the base, certified with precommits", recovery, "after the base", []string{"recovery with precommits"}, true},
		{"after the base, with the superseded change trusted", superseded, "after the base", recovery, true},
		{"after the base, without the recovery", nil, "after the base", nil, false},
		{"lost block, with the recovery unknown", nil, "above the base", superseded, true},
		{"lost block, with the recovery trusted", recovery, "above the base", superseded, false},
		{"rival of the base, with the recovery unknown", nil, "rival of the base", nil, true},
		{"rival of the base, with the recovery trusted", recovery, "rival of the base", nil, false},
	}
	outsider := c.DeriveKey("outsider")
	recoveryHash := verify.HashRecovery(c.Chain, must(verify.HashBlock(c.Chain, changes["recovery"].Block.Header)), changes["recovery"].Block.Recovery)
	for _, alteration := range []struct {
		name  string
		alter func(*pb.SignedBlock, *pb.RecoveryCertificate)
	}{
		{"two of four members", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) { r.Signatures[2] = nil }},
		{"one member twice", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) { r.Signatures[2] = r.Signatures[1] }},
		{"too few entries", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) { r.Signatures = r.Signatures[:3] }},
		{"another state_root", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) { r.StateRoot[0]++ }},
		{"prevotes as precommits", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) { r.HasPrevotes = false }},
		{"two prevotes", func(b *pb.SignedBlock, _ *pb.RecoveryCertificate) { b.Precommits = b.Precommits[:2] }},
		{"a forged member", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) {
			r.Members.Rows[2].Value = protocol.Marshal(&pb.Operator{Name: "operator-2", PublicKey: outsider.PublicBytes()})
			r.Signatures[2] = outsider.Sign(recoveryHash)
		}},
		{"only the first two members", func(_ *pb.SignedBlock, r *pb.RecoveryCertificate) {
			r.Members, r.Signatures = must(c.blocks[c.Height-1].state.Prove(protocol.TableOperators.Range(), 2, protocol.MaxPageBytes)), r.Signatures[:2]
		}},
	} {
		altered := proto.CloneOf(changes["recovery"])
		alteration.alter(altered.Block, altered.Block.Recovery)
		changes[alteration.name] = altered
		vectors = append(vectors, vector{"certificate with " + alteration.name, nil, "after the base", []string{alteration.name}, false})
	}

	file := vectorFile{must(protocol.EncodeJSON(c.Genesis)), map[string]json.RawMessage{}, map[string]json.RawMessage{}, vectors}
	for name, change := range changes {
		file.Changes[name] = must(protocol.EncodeJSON(change))
	}
	for name, receipt := range receipts {
		receipt.ValidatorSetChanges = nil
		file.Receipts[name] = must(protocol.EncodeJSON(receipt))
	}
	return file
}

func readVectors(t *testing.T) (file vectorFile) {
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(vectorPath, append(must(json.MarshalIndent(generateVectors(t), "", " ")), '\n'), 0o600))
	}
	require.NoError(t, json.Unmarshal(must(os.ReadFile(vectorPath)), &file))
	return file
}

func (f vectorFile) decodeChanges(names ...string) (changes []*pb.ValidatorSetChange) {
	for _, name := range names {
		change := &pb.ValidatorSetChange{}
		changes = append(changes, must(change, protocol.DecodeJSON(f.Changes[name], change)))
	}
	return changes
}

func (f vectorFile) newLightClient(anchor ...string) *verify.LightClient {
	genesis := must(protocol.DecodeGenesis(f.Genesis))
	genesis.TrustedChanges = f.decodeChanges(anchor...)
	return must(verify.NewLightClient(genesis))
}

func (f vectorFile) decodeBlock(receipt string) *pb.SignedBlock {
	return must(verify.DecodeReceipt(f.Receipts[receipt])).Round.Block
}

func TestPublishedAndGeneratedVectors(t *testing.T) {
	for _, file := range []vectorFile{readVectors(t), generateVectors(t)} {
		for _, vector := range file.Vectors {
			receipt, lightClient := must(verify.DecodeReceipt(file.Receipts[vector.Receipt])), file.newLightClient(vector.Anchor...)
			receipt.ValidatorSetChanges = file.decodeChanges(vector.Changes...)
			_, err := lightClient.CheckReceipt(receipt)
			require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)

			// A cached copy of the base changes no verdict.
			require.NoError(t, lightClient.CheckBlock(file.decodeBlock("locked base")))
			_, err = lightClient.CheckReceipt(receipt)
			require.Equal(t, vector.Valid, err == nil, "%s, with the base cached: %v", vector.Name, err)
		}
	}
}

func TestLightClientRefusesARecoveryThatDiscardsItsBlock(t *testing.T) {
	file := readVectors(t)
	for receipt, isKept := range map[string]bool{"before the base": true, "committed base": true, "rival of the base": false, "above the base": false} {
		lightClient := file.newLightClient()
		require.NoError(t, lightClient.AddValidatorSetChanges(file.decodeChanges("superseded")))
		_ = must(lightClient.ResolveBlock(file.decodeBlock(receipt)))
		err := lightClient.AddValidatorSetChanges(file.decodeChanges("recovery"))
		if isKept {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, verify.ErrFork)
		}
		require.Equal(t, isKept, lightClient.CheckBlock(file.decodeBlock("after the base")) == nil)
	}
}
