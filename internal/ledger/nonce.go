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
// selectVotingValidators has protocol 3's exceptions.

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

// FindKeyWithoutNonce returns the consensus key for which node must send a statement from SignNonce, or nil.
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
	hasProvedPower := slices.Contains(t.summary.Validators, node) && bytes.Equal(key, currentKey) && !t.hasUnprovedPower(node)
	if provedKey, _ := t.readValue(tableNonceKeys.Key(node)); hasProvedPower || bytes.Equal(key, provedKey) {
		return nil
	}
	return key
}

// hasUnprovedPower reports whether node's current consensus key has power and has signed no nonce.
func (t *transition) hasUnprovedPower(node string) bool {
	_, found := t.readValue(tableUnprovedKeys.Key(node))
	return found
}

// recordNonce records that the result of findKeyWithoutNonce has signed a nonce.
func (t *transition) recordNonce(node string) {
	key := t.findKeyWithoutNonce(node)
	t.buffer.Set(tableNonceKeys.Key(node), key)
	if unprovedKey, found := t.readValue(tableUnprovedKeys.Key(node)); found && bytes.Equal(key, unprovedKey) {
		t.buffer.Delete(tableUnprovedKeys.Key(node))
	}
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

// delayActivationForNonces reports whether a due activation must wait, because it would give power to a key
// without its nonce. The whole wait is at most nonceTimeout, so a replaced key still loses its power with this epoch.
func (t *transition) delayActivationForNonces() bool {
	if !t.hasProtocol3() {
		return false
	}
	key, start := tableNonceWaits.Key(""), &pb.WaitStart{}
	hasStarted := t.readRow(key, start)
	hasExpired := hasStarted && t.timeUnixMs >= start.TimeUnixMs+nonceTimeout.Milliseconds()
	isDelayed := !hasExpired && t.isNonceAwaited()
	if isDelayed && !hasStarted {
		t.writeRow(key, &pb.WaitStart{TimeUnixMs: t.timeUnixMs})
	} else if !isDelayed && hasStarted {
		t.buffer.Delete(key)
	}
	return isDelayed
}

// isNonceAwaited reports whether an activation would give power to a key that has neither power nor a nonce.
func (t *transition) isNonceAwaited() bool {
	pending := t.readPendingNodes()
	current, next := t.selectVotingValidators(pending)
	return slices.ContainsFunc(slices.Sorted(maps.Keys(pending)), func(name string) bool {
		key := t.findKeyWithoutNonce(name)
		return key != nil && next[name] != nil && !bytes.Equal(key, current[name].GetValidator().GetConsensusKey())
	})
}
