package cli

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The versions of a token differ only in the kind of a random key: permanent in 1, transient in 2 and timed in 3.
const resumeTokenVersion = 3

// resumeToken holds what a command needs besides its arguments to sign the same transaction again. It
// reveals nothing about the call, and needs no stored state.
type resumeToken struct {
	Version          uint8
	Nonce            [protocol.NonceSize]byte
	ExpiryUnixMs     int64
	SignedAfterRound uint64
	// FirstAttemptUnixMs is 0 for a transaction without an idempotency key.
	FirstAttemptUnixMs int64
	// IDPrefix is the start of the transaction's ID. It detects a command with other arguments.
	IDPrefix [8]byte
}

func (t resumeToken) String() string {
	encoded, _ := binary.Append(nil, binary.BigEndian, t) // The type has a fixed size.
	return hex.EncodeToString(encoded)
}

func parseResumeToken(text string) (token resumeToken, err error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != binary.Size(token) || encoded[0] == 0 || encoded[0] > resumeTokenVersion {
		return token, fmt.Errorf("--resume=%.120q is not a token that this command has printed", text)
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &token)
	return token, err
}

// callAttempt is the first transaction of a command's call.
type callAttempt struct {
	client *client.Client
	key    *protocol.PrivateKey
	call   client.Call
	token  resumeToken
	// transaction is nil until signFirst or signAgain has succeeded.
	transaction *protocol.Transaction
}

// signFirst gives a call without an idempotency key a random one where the runtime supports that, so
// that a resumed command can sign it again.
func (a *callAttempt) signFirst(ctx context.Context, runtime client.RuntimeInfo) (err error) {
	now := time.Now()
	a.token = resumeToken{Version: resumeTokenVersion, ExpiryUnixMs: now.Add(client.DefaultTransactionLifetime).UnixMilli()}
	if a.token.ExpiryUnixMs < runtime.BlockTime.UnixMilli() {
		return fmt.Errorf("the local clock is %v behind the network's (clock skew)", runtime.BlockTime.Sub(now).Round(time.Second))
	}
	rand.Read(a.token.Nonce[:])
	if a.token.SignedAfterRound, err = a.client.GetHighestRound(ctx, a.call.Runtime); err != nil {
		return err
	}
	// Arguments without a canonical form go to the runtime as they are, which decides about them.
	_, canonicalErr := protocol.CanonicalizeJSON(a.call.Args)
	if a.call.IdempotencyKey != "" {
		a.token.FirstAttemptUnixMs = min(a.call.FirstAttempt.UnixMilli(), now.UnixMilli())
	} else if runtime.EngineVersion > 1 && canonicalErr == nil {
		a.token.FirstAttemptUnixMs = now.UnixMilli()
	}
	if a.transaction, err = a.signWithToken(); err != nil {
		return err
	}
	copy(a.token.IDPrefix[:], a.transaction.ID[:])
	return nil
}

// signAgain restores the transaction for which tokenText was printed.
func (a *callAttempt) signAgain(tokenText string) (err error) {
	if a.token, err = parseResumeToken(tokenText); err != nil {
		return err
	}
	transaction, err := a.signWithToken()
	if err != nil {
		return err
	}
	if string(transaction.ID[:len(a.token.IDPrefix)]) != string(a.token.IDPrefix[:]) {
		return errors.New("the --resume token belongs to another command; repeat that one with exactly its account, key and arguments")
	}
	a.transaction = transaction
	return nil
}

func (a *callAttempt) signWithToken() (*protocol.Transaction, error) {
	a.call.FirstAttempt = time.UnixMilli(a.token.FirstAttemptUnixMs)
	if a.token.FirstAttemptUnixMs != 0 && a.call.IdempotencyKey == "" {
		a.call.IdempotencyKey = hex.EncodeToString(a.token.Nonce[:])
		a.call.IsKeyTransient = a.token.Version > 1
		if a.token.Version > 2 {
			a.call.KeyTime = a.call.FirstAttempt
		}
	}
	return a.client.SignWithNonce(a.key, a.call, a.token.Nonce, time.UnixMilli(a.token.ExpiryUnixMs))
}

// fetchResult submits the transaction. If that has expired or was refused, a call with a key is signed again.
func (a *callAttempt) fetchResult(ctx context.Context) (*client.Result, error) {
	result, err := a.client.ResumeTransaction(ctx, a.key, a.transaction, a.token.SignedAfterRound)
	lacksHistory := client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_PRUNED) ||
		client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN)
	hasNotExecuted := errors.Is(err, client.ErrAttemptExpired) || errors.Is(err, client.ErrKeyQuotaExceeded)
	if a.call.IdempotencyKey != "" && (hasNotExecuted || lacksHistory) {
		return a.client.ExecuteCall(ctx, a.key, a.call)
	}
	return result, err
}
