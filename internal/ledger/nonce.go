package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// From protocol 2 on, a consensus key gets voting power only after a statement has shown that a running,
// synchronized validator holds it. A key with power that cannot vote would count as a failed validator.

// nonceTimeout is the time in which a running validator publishes the nonce of its pending key.
const nonceTimeout = 10 * time.Second

// SignNonce returns a copy of a statement with the consensus key's signature. The statement's node,
// sequence and nonce must be set.
func SignNonce(chain *protocol.Chain, statement *pb.NodeStatement, consensusKey *protocol.PrivateKey) *pb.NodeStatement {
	signed := proto.CloneOf(statement)
	signed.ConsensusSignature = consensusKey.Sign(hashNonce(chain, statement))
	return signed
}

func hashNonce(chain *protocol.Chain, statement *pb.NodeStatement) protocol.Hash {
	sequence := binary.BigEndian.AppendUint64(nil, statement.Sequence)
	return chain.Hash(protocol.DomainConsensusNonce, appendDelimited(sequence, []byte(statement.Node), statement.Nonce))
}

// FindKeyWithoutNonce returns the consensus key of a node that will get no voting power until the node
// sends a statement from SignNonce, or nil.
func FindKeyWithoutNonce(state store.Reader, node string) ([]byte, error) {
	t := newReadTransition(state)
	key := t.findKeyWithoutNonce(node)
	return key, t.failure
}

func newReadTransition(state store.Reader) *transition {
	t := &transition{rowBuffer: rowBuffer{buffer: store.NewBuffer(state)}, summary: &pb.LedgerSummary{}}
	t.readRow(protocol.TableSummary.Key(""), t.summary)
	return t
}

func (t *transition) findKeyWithoutNonce(node string) []byte {
	key := t.findKeyAwaitingPower(node)
	if key == nil {
		return nil
	}
	if provedKey, _ := t.readValue(tableNonceKeys.Key(node)); bytes.Equal(key, provedKey) {
		return nil
	}
	return key
}

func (t *transition) findKeyAwaitingPower(node string) []byte {
	pending := &pb.Node{}
	if t.isProtocol1() || !t.readRow(protocol.TablePendingNodes.Key(node), pending) || pending.Suspended {
		return nil
	}
	key := pending.Registration.GetValidator().GetConsensusKey()
	currentKey := t.readNode(node).Registration.GetValidator().GetConsensusKey()
	if slices.Contains(t.summary.Validators, node) && bytes.Equal(key, currentKey) {
		return nil
	}
	return key
}

// StatementKeys holds the public keys that may sign a node's next statement. While a validator moves, its
// old and its new directory share no key, and each needs a statement after it has lost its signing state.
type StatementKeys struct {
	// Node signs a statement without a consensus_signature.
	Node []byte
	// ProofConsensus, unless nil, may sign a consensus_signature. ProofNode then signs the statement.
	ProofConsensus, ProofNode []byte
}

// FindStatementKeys returns the keys that may sign the next statement of node.
func FindStatementKeys(state store.Reader, node string) (StatementKeys, error) {
	t := newReadTransition(state)
	keys := t.findStatementKeys(node)
	return keys, t.failure
}

func (t *transition) findStatementKeys(node string) StatementKeys {
	current := t.readNode(node).Registration.GetNodeKey()
	keys := StatementKeys{Node: current, ProofNode: current}
	if !t.hasProtocol3() {
		keys.ProofConsensus = t.findKeyWithoutNonce(node)
	} else if keys.ProofConsensus = t.findKeyAwaitingPower(node); keys.ProofConsensus != nil {
		keys.ProofNode = t.readNextNode(node).Registration.NodeKey
	}
	return keys
}

func (k StatementKeys) isNodeKeyReplaced() bool { return !bytes.Equal(k.Node, k.ProofNode) }

// checkReplacedKeyInterval allows a replaced node key one statement per nonceTimeout. Its thief could
// otherwise take each sequence before the new key's nonce does. A pool has no block time, and holds an early statement.
func (t *transition) checkReplacedKeyInterval(node string, keys StatementKeys) error {
	previous := &pb.WaitStart{}
	if !t.hasBlock || !keys.isNodeKeyReplaced() || !t.readRow(tableOldKeyUses.Key(node), previous) {
		return nil
	}
	if t.timeUnixMs < previous.TimeUnixMs+nonceTimeout.Milliseconds() {
		return fmt.Errorf("the replaced node key of node=%q may sign one statement per interval=%s", node, nonceTimeout)
	}
	return nil
}

// addNonceProof extends a statement's task by the consensus key's signature.
func (s *statement) addNonceProof(t *transition, key []byte, required *verificationTask) error {
	if key == nil {
		return fmt.Errorf("statement of node=%q has a consensus_signature, but no key of the node awaits one", s.body.Node)
	}
	hash := hashNonce(t.ledger.chain, s.body)
	required.proofInputs = [][]byte{key}
	required.verifyProof = func() error {
		if !protocol.VerifySignature(key, hash, s.body.ConsensusSignature) {
			return fmt.Errorf("invalid consensus_signature for consensus_key=%x", key)
		}
		return nil
	}
	return nil
}

// isRotationAwaitingNonce reports whether name has power, and its next consensus key or its successor's lacks a nonce.
func (t *transition) isRotationAwaitingNonce(name string) bool {
	return slices.Contains(t.summary.Validators, name) && t.findKeyWithoutNonce(cmp.Or(t.findSuccessor(name), name)) != nil
}

// delayActivationForNonces reports whether a due activation must wait for the nonce of a rotation, so that a
// running validator's late rotation takes effect with this epoch. A validator's wait is at most nonceTimeout
// until its pending row is installed, however often its key changes.
func (t *transition) delayActivationForNonces() (isDelayed bool) {
	if t.getProtocolVersion() != 3 {
		return false
	}
	for _, name := range slices.Sorted(maps.Keys(t.readPendingNodes())) {
		if !t.isRotationAwaitingNonce(name) {
			continue
		}
		start := &pb.WaitStart{}
		if !t.readRow(tableNonceWaits.Key(name), start) {
			start.TimeUnixMs = t.timeUnixMs
			t.writeRow(tableNonceWaits.Key(name), start)
		}
		isDelayed = isDelayed || t.timeUnixMs < start.TimeUnixMs+nonceTimeout.Milliseconds()
	}
	return isDelayed
}
