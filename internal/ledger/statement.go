package ledger

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// statement is the transaction that publishes a node's nonce and readiness. It may name a runtime
// that the node does not host, so that a concurrent registration cannot block a node's startup;
// the election ignores such a name.
type statement struct {
	signedHash
	body *pb.NodeStatement
}

func (d decoder) decodeStatement(signed *pb.Signed) (*statement, error) {
	body := &pb.NodeStatement{}
	signature, err := d.decodeSigned(protocol.DomainStatement, signed, body)
	return &statement{signedHash: signature, body: body}, cmp.Or(
		err,
		protocol.ValidateName("node", body.Node),
		protocol.CheckLength("nonce", body.Nonce, protocol.NonceSize),
		validateNames("ready_runtimes", body.ReadyRuntimes, protocol.MaxRuntimesPerNode),
		validateWasmHashes(body.CompiledWasmHashes),
		validateHeldRounds(body.HeldRounds),
	)
}

func (s *statement) getPoolKey() poolKey {
	name := s.body.Node
	if len(s.body.ConsensusSignature) > 0 {
		// A held statement of the replaced node key must not exclude the new key's nonce.
		name += "/proof"
	}
	return poolKey{group: poolGroup{kind: kindStatement, name: name}}
}

func (s *statement) findOperator(t *transition) string {
	return t.readNode(s.body.Node).Registration.GetOperator()
}

func (s *statement) check(t *transition) (verificationTask, error) {
	if t.readNode(s.body.Node).Registration == nil {
		return verificationTask{}, fmt.Errorf("node=%q is not registered", s.body.Node)
	}
	if expected := t.readStatus(s.body.Node).GetStatement().GetSequence() + 1; s.body.Sequence != expected {
		return verificationTask{}, fmt.Errorf("statement of node=%q has sequence=%d, expected %d", s.body.Node, s.body.Sequence, expected)
	}
	keys := t.findStatementKeys(s.body.Node)
	if len(s.body.ConsensusSignature) == 0 {
		return s.buildSignatureTask(keys.Node), t.checkReplacedKeyInterval(s.body.Node, keys)
	}
	required := s.buildSignatureTask(keys.ProofNode)
	err := s.addNonceProof(t, keys.ProofConsensus, &required)
	return required, err
}

func (s *statement) include(t *transition) error {
	if t.readStatus(s.body.Node).Height == t.height {
		return fmt.Errorf("node=%q already has a statement at height=%d", s.body.Node, t.height)
	}
	if keys := t.findStatementKeys(s.body.Node); len(s.body.ConsensusSignature) > 0 {
		t.buffer.Set(tableNonceKeys.Key(s.body.Node), keys.ProofConsensus)
		t.recordConfirmation(s.body.Node, keys.ProofConsensus)
	} else {
		if keys.isNodeKeyReplaced() {
			t.writeRow(tableOldKeyUses.Key(s.body.Node), &pb.WaitStart{TimeUnixMs: t.timeUnixMs})
		}
		t.recordConfirmation(s.body.Node, nil)
	}
	t.writeRow(protocol.TableStatuses.Key(s.body.Node), &pb.NodeStatus{Statement: s.body, Height: t.height, Epoch: t.summary.Epoch})
	return nil
}

func (t *transition) readStatus(node string) *pb.NodeStatus {
	status := &pb.NodeStatus{}
	t.readRow(protocol.TableStatuses.Key(node), status)
	return status
}

// IsReady reports whether a status, which may be nil, shows at the time of summary that its node has the
// runtime's state and can execute the descriptor.
func IsReady(status *pb.NodeStatus, descriptor *pb.RuntimeDescriptor, summary *pb.LedgerSummary) bool {
	return claimsState(status, descriptor.Name, summary.GetEpoch()) && canRun(status.GetStatement(), descriptor, summary.GetProtocolVersion())
}

func claimsState(status *pb.NodeStatus, runtime string, epoch uint64) bool {
	return epoch < status.GetEpoch()+protocol.ReadinessEpochs && slices.Contains(status.GetStatement().GetReadyRuntimes(), runtime)
}
