package verify_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const changeVectorsPath = "testdata/validator_changes.json"

// changeVectorFile and changeVector are specified in docs/verification.md.
type changeVectorFile struct {
	Genesis       message[*pb.Genesis]              `json:"genesis"`
	Changes       []message[*pb.ValidatorSetChange] `json:"changes"`
	Receipts      []message[*pb.Receipt]            `json:"receipts"`
	Summary       message[*pb.LedgerSummary]        `json:"summary"`
	SummaryHeight uint64                            `json:"summary_height"`
	Vectors       []changeVector                    `json:"vectors"`
}

type changeVector struct {
	Name     string `json:"name"`
	Anchor   []int  `json:"anchor"`
	Receipt  int    `json:"receipt"`
	Changes  []int  `json:"changes"`
	Valid    bool   `json:"valid"`
	Complete bool   `json:"complete"`
}

// generateChangeVectors records a chain whose sets are those of the genesis, A, B, A and C.
func generateChangeVectors(t *testing.T) *changeVectorFile {
	chain := newTestChain(t, ledgertest.Config{})
	file := &changeVectorFile{Genesis: wrapMessage(chain.Genesis), Summary: wrapMessage(&pb.LedgerSummary{})}
	for index, label := range []string{"a", "b", "a", "c"} {
		file.Changes = append(file.Changes, wrapMessage(chain.ReplaceValidators(label, 4)))
		receipt := chain.buildReceipt(chain.putKeys(fmt.Sprint(index)), 0)
		receipt.ValidatorSetChanges = nil
		file.Receipts = append(file.Receipts, wrapMessage(receipt))
	}
	lightClient, block, key := newLightClient(t, chain.Genesis), chain.CommitBlock(), protocol.TableSummary.Key("")
	require.NoError(t, lightClient.AddValidatorSetChanges(chain.ListChanges()))
	_, err := lightClient.CheckLedgerRow(block.Signed, key, block.ProveRow(key), file.Summary.Value)
	require.NoError(t, err)
	file.SummaryHeight = block.Signed.Header.Height
	none, all := []int{}, []int{0, 1, 2, 3}
	file.Vectors = []changeVector{
		{Name: "complete receipt", Anchor: none, Receipt: 3, Changes: all, Valid: true, Complete: true},
		{Name: "only the count reveals an omission", Anchor: none, Receipt: 3, Changes: []int{0, 3}, Valid: true},
		{Name: "anchor supplies omitted changes", Anchor: all, Receipt: 3, Changes: []int{0, 3}, Valid: true, Complete: true},
		{Name: "anchor supplies all changes", Anchor: all, Receipt: 1, Changes: none, Valid: true, Complete: true},
		{Name: "returned set is selected by height", Anchor: []int{0, 1, 2}, Receipt: 2, Changes: []int{0}, Valid: true},
		{Name: "receipt supplies changes that the anchor omits", Anchor: []int{0, 3}, Receipt: 3, Changes: all, Valid: true, Complete: true},
		{Name: "return of a retired set is not proved", Anchor: []int{0, 1}, Receipt: 2, Changes: []int{0}},
		{Name: "inserted change does not lead to the next trusted one", Anchor: []int{0, 3}, Receipt: 1, Changes: []int{0, 1}},
		{Name: "changes do not ascend", Anchor: all, Receipt: 3, Changes: []int{0, 3, 1}, Complete: true},
		{Name: "change is above the block", Anchor: all, Receipt: 0, Changes: []int{0, 1}, Complete: true},
	}
	return file
}

func (f *changeVectorFile) selectChanges(indexes []int) (changes []*pb.ValidatorSetChange) {
	for _, index := range indexes {
		changes = append(changes, f.Changes[index].Value)
	}
	return changes
}

func TestChangeVectors(t *testing.T) {
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(changeVectorsPath, append(encodeJSON(t, generateChangeVectors(t)), '\n'), 0o600))
	}
	content, err := os.ReadFile(changeVectorsPath)
	require.NoError(t, err)
	var file changeVectorFile
	require.NoError(t, json.Unmarshal(content, &file))
	require.NotEmpty(t, file.Vectors)
	for _, v := range file.Vectors {
		t.Run(v.Name, func(t *testing.T) {
			lightClient := newLightClient(t, editCopy(file.Genesis.Value, func(g *pb.Genesis) { g.TrustedChanges = file.selectChanges(v.Anchor) }))
			changes := file.selectChanges(v.Changes)
			_, err := lightClient.CheckReceipt(editCopy(file.Receipts[v.Receipt].Value, func(r *pb.Receipt) { r.ValidatorSetChanges = changes }))
			require.Equal(t, v.Valid, err == nil, "error=%v", err)
			if err := lightClient.AddValidatorSetChanges(changes); v.Valid {
				require.NoError(t, err)
			}
			require.Equal(t, v.Complete, lightClient.CheckChangeCount(file.SummaryHeight, file.Summary.Value) == nil)
		})
	}
}

func TestRetiredKeysCannotInsertASetThatSignsAfterTheirRetirement(t *testing.T) {
	chain, fork := newTestChain(t, ledgertest.Config{}), newTestChain(t, ledgertest.Config{})
	chain.ReplaceValidators("leaked", 4)
	for range 10 {
		chain.CommitBlock()
	}
	chain.ReplaceValidators("successor", 4)
	anchored := newLightClient(t, editCopy(chain.Genesis, func(genesis *pb.Genesis) { genesis.TrustedChanges = chain.ListChanges() }))

	fork.ReplaceValidators("leaked", 4)
	fork.ReplaceValidators("forger", 4)
	fork.now = fork.now.Add(time.Hour)
	fork.ReplaceValidators("leaked", 4)
	require.ErrorContains(t, anchored.AddValidatorSetChanges(fork.ListChanges()), "retirement")
}
