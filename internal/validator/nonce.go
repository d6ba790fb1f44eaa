package validator

import (
	"bytes"
	"crypto/rand"
	"time"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// resumeSigning enables a signer whose nonce is in state. It runs before consensus asks for the next
// vote, which it would not request again.
//
// The blocks before the surveyed one must have shown the signer its signatures. That block itself may
// need this validator's vote, since its only holder can fail.
func (v *validator) resumeSigning(state *store.Version) error {
	if v.signer.HasState() || state.Number()+1 < v.surveyedHeight.Load() {
		return nil
	}
	nonce, err := v.signer.GetNonce()
	if err != nil || nonce == nil {
		return err
	}
	status := &pb.NodeStatus{}
	if err := readRow(state, protocol.TableStatuses.Key(v.name), status); err != nil || !bytes.Equal(status.GetStatement().GetNonce(), nonce) {
		return err
	}
	return v.signer.ResumeAbove(status.Height)
}

// publishNonce sends a statement while the signer needs a block with its nonce, or a new consensus
// key needs one to get power. One statement serves both, so a key with power can always sign.
func (d *postCommitWorker) publishNonce(state *store.Version) error {
	nonce, err := d.signer.GetNonce()
	if err != nil {
		return err
	}
	unprovedKey, err := ledger.FindKeyWithoutNonce(state, d.name)
	if err != nil || nonce == nil && unprovedKey == nil {
		d.statementTime = time.Time{}
		return err
	}
	status := &pb.NodeStatus{}
	if err := readRow(state, protocol.TableStatuses.Key(d.name), status); err != nil {
		return err
	}
	if nonce != nil && bytes.Equal(status.GetStatement().GetNonce(), nonce) || time.Since(d.statementTime) < resendInterval {
		return nil
	}
	if d.statementTime.IsZero() {
		d.logger.Info("waiting for a block with a fresh nonce", "has_signing_state", nonce == nil)
	}
	d.statementTime = time.Now()
	statement := &pb.NodeStatement{Node: d.name, Sequence: status.GetStatement().GetSequence() + 1, Nonce: nonce}
	return d.sendStatement(state, statement, true)
}

// publishConfirmation shows that the validator runs, in an epoch that may end with a change of the validators. It waits
// until the signer has its state, since the statement would replace the nonce that the signer awaits.
func (d *postCommitWorker) publishConfirmation(state *store.Version) error {
	due, err := ledger.FindDueConfirmations(state, d.name)
	hasLearnerKey := d.findPrivateKey(due.Learner) != nil
	if err != nil || !d.signer.HasState() || !hasLearnerKey && !bytes.Equal(due.Voter, d.directory.Keys.Consensus.PublicBytes()) {
		return err
	}
	status := &pb.NodeStatus{}
	if err := readRow(state, protocol.TableStatuses.Key(d.name), status); err != nil {
		return err
	}
	sequence := status.GetStatement().GetSequence() + 1
	if sequence == d.confirmationSequence && time.Since(d.confirmationTime) < resendInterval {
		return nil
	}
	d.confirmationSequence, d.confirmationTime = sequence, time.Now()
	return d.sendStatement(state, &pb.NodeStatement{Node: d.name, Sequence: sequence, Nonce: generateNonce()}, hasLearnerKey)
}

func generateNonce() []byte {
	nonce := make([]byte, protocol.NonceSize)
	rand.Read(nonce)
	return nonce
}

// sendStatement adds the signature of a pending consensus key, if provesPendingKey is set and the directory holds one.
func (d *postCommitWorker) sendStatement(state *store.Version, statement *pb.NodeStatement, provesPendingKey bool) error {
	summary := &pb.LedgerSummary{}
	if err := readRow(state, protocol.TableSummary.Key(""), summary); err != nil {
		return err
	}
	statement.Versions = protocol.GetSupportedVersions(summary)
	keys, err := ledger.FindStatementKeys(state, d.name)
	if err != nil {
		return err
	}
	publicKey := keys.Node
	if key := d.findPrivateKey(keys.ProofConsensus); key != nil && provesPendingKey {
		if statement.Nonce == nil {
			statement.Nonce = generateNonce()
		}
		statement, publicKey = ledger.SignNonce(d.chain, statement, key), keys.ProofNode
	}
	if statement.Nonce == nil {
		return nil
	}
	if key := d.findPrivateKey(publicKey); key != nil {
		signed := d.chain.SignMessage(key, protocol.DomainStatement, statement)
		d.sendTransaction(protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}))
	}
	return nil
}

// findPrivateKey returns the current or staged node or consensus key that has publicKey, or nil.
func (d *postCommitWorker) findPrivateKey(publicKey []byte) *protocol.PrivateKey {
	if key := selectPrivateKey(publicKey, d.directory.Keys.Node, d.directory.Keys.Consensus); key != nil {
		return key
	}
	next, err := nodedir.ReadNextKeys(d.directory.Path)
	if err != nil {
		d.logger.Warn("staged keys are unreadable", "error", err)
		return nil
	}
	return selectPrivateKey(publicKey, next.Node, next.Consensus)
}

func selectPrivateKey(publicKey []byte, keys ...*protocol.PrivateKey) *protocol.PrivateKey {
	for _, key := range keys {
		if key != nil && bytes.Equal(key.PublicBytes(), publicKey) {
			return key
		}
	}
	return nil
}
