package ledger

import (
	"bytes"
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
	t := &transition{rowBuffer: rowBuffer{buffer: store.NewBuffer(state)}, summary: &pb.LedgerSummary{}}
	t.readRow(protocol.TableSummary.Key(""), t.summary)
	key := t.findKeyWithoutNonce(node)
	return key, t.failure
}

func (t *transition) findKeyWithoutNonce(node string) []byte {
	pending := &pb.Node{}
	if t.isProtocol1() || !t.readRow(protocol.TablePendingNodes.Key(node), pending) || pending.Suspended {
		return nil
	}
	key := pending.Registration.GetValidator().GetConsensusKey()
	currentKey := t.readNode(node).Registration.GetValidator().GetConsensusKey()
	hasPower := slices.Contains(t.summary.Validators, node) && bytes.Equal(key, currentKey)
	if provedKey, _ := t.readValue(tableNonceKeys.Key(node)); hasPower || bytes.Equal(key, provedKey) {
		return nil
	}
	return key
}

// addNonceProof extends a statement's task by the consensus key's signature.
func (s *statement) addNonceProof(t *transition, required *verificationTask) error {
	key := t.findKeyWithoutNonce(s.body.Node)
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

// delayActivationForNonces reports whether a due activation must wait, because missing nonces would shrink the
// set until an operator holds a third. A validator delays an activation by at most nonceTimeout, however often
// its key changes, so a replaced key still loses its power with this epoch.
func (t *transition) delayActivationForNonces() (isDelayed bool) {
	if !t.hasProtocol3() {
		return false
	}
	for _, name := range t.listAwaitedValidators() {
		start := &pb.WaitStart{}
		if !t.readRow(tableNonceWaits.Key(name), start) {
			start.TimeUnixMs = t.timeUnixMs
			t.writeRow(tableNonceWaits.Key(name), start)
		}
		isDelayed = isDelayed || t.timeUnixMs < start.TimeUnixMs+nonceTimeout.Milliseconds()
	}
	if !isDelayed {
		for _, row := range t.listRows(tableNonceWaits) {
			t.buffer.Delete(row.Key)
		}
	}
	return isDelayed
}

// listAwaitedValidators returns the validators that lack a nonce, or nil if the next set is valid, or
// equal to the current one, without them.
func (t *transition) listAwaitedValidators() (names []string) {
	pending := t.readPendingNodes()
	current, next := t.readValidatorSets(pending)
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if t.findKeyWithoutNonce(name) != nil {
			names = append(names, name)
			delete(next, name)
		}
	}
	if maps.EqualFunc(current, next, hasSameKeys) || validateValidatorSet(next) == nil {
		return nil
	}
	return names
}
