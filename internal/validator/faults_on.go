//go:build faults

package validator

import (
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/fault"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// faultInjector implements the Byzantine behaviours of a validator.
type faultInjector struct {
	*fault.Switch
	directory *nodedir.Directory
}

func newFaultInjector(directory *nodedir.Directory) faultInjector {
	return faultInjector{fault.NewSwitch(directory.Path), directory}
}

// alterProposal forges the state root of the first commitment.
func (f faultInjector) alterProposal(transactions [][]byte) [][]byte {
	first := &pb.LedgerTransaction{}
	if f.GetKind() != fault.InvalidCommitment || len(transactions) == 0 || proto.Unmarshal(transactions[0], first) != nil || first.GetCommitment() == nil {
		return transactions
	}
	first.GetCommitment().Header.Output.StateRoot[0] ^= 1
	return [][]byte{protocol.Marshal(first)}
}

// alterBeaconTransaction returns nil to withhold the transaction.
func (f faultInjector) alterBeaconTransaction(encoded []byte) []byte {
	transaction := &pb.LedgerTransaction{}
	switch kind := f.GetKind(); {
	case proto.Unmarshal(encoded, transaction) != nil, kind == fault.WithholdReveal && transaction.GetReveal() != nil:
		return nil
	case kind == fault.InvalidReveal && transaction.GetReveal() != nil:
		f.corruptProof(transaction.GetReveal(), protocol.DomainReveal)
	case kind == fault.InvalidDealing && transaction.GetDealing() != nil:
		f.corruptProof(transaction.GetDealing(), protocol.DomainDealing)
	}
	return protocol.Marshal(transaction)
}

// corruptProof changes the last scalar of the payload, and signs the result.
func (f faultInjector) corruptProof(signed *pb.Signed, domain protocol.Domain) {
	signed.Body[len(signed.Body)-2] ^= 1
	signed.Signature = f.directory.Keys.Node.Sign(protocol.NewChain(f.directory.Genesis.ChainId).Hash(domain, signed.Body))
}

// withholdsPrecommit runs on the consensus goroutine, after the application has checked a proposal.
func (f faultInjector) withholdsPrecommit(app *application) bool {
	if f.GetKind() != fault.WithholdPrecommit || app.nextState == nil || len(app.result.Rounds) == 0 {
		return false
	}
	f.RecordDeviation(fault.WithholdPrecommit)
	return true
}
