package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"time"
	"unicode/utf8"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Call is the content of a transaction.
type Call struct {
	Runtime string
	Method  string
	// Args is a JSON object, which the runtime receives byte for byte.
	Args json.RawMessage
	// Target is the public key of the account that grant_role and revoke_role affect, or empty.
	Target []byte
	// IdempotencyKey, unless empty, makes all of the account's calls to the runtime under that key
	// execute once, whichever client sends them. It needs engine version 2.
	IdempotencyKey string
	// KeyTime, unless zero, makes IdempotencyKey a timed key, which costs the runtime nothing after its key window. A
	// later repetition gets ErrKeyWindowExpired. The time, in milliseconds, is part of the key: store it with the key,
	// because a call with another KeyTime executes again. It overrides FirstAttempt and IsKeyTransient.
	KeyTime time.Time
	// FirstAttempt is a time no later than the first use of IdempotencyKey. It matters for a key that the
	// runtime deletes after its key window: a transient one, and any key used under engine version 2. With
	// it, a later repetition gets ErrKeyWindowExpired. If it is zero, that repetition executes again.
	FirstAttempt time.Time
	// IsKeyTransient lets the runtime delete the key after its key window, which keeps its state small.
	// Every attempt under the key must then have this and FirstAttempt.
	IsKeyTransient bool
}

// IdentifyKey returns the hash and the time of the call's idempotency key for the account with the given secret.
// A transaction to a successor has the hash of the same call to RuntimeInfo.KeyRuntime.
func (c Call) IdentifyKey(secret protocol.AccountSecret) (keyHash protocol.Hash, timeUnixMs int64) {
	if c.KeyTime.IsZero() {
		return secret.HashKey(c.Runtime, c.IdempotencyKey), 0
	}
	return secret.HashTimedKey(c.Runtime, c.IdempotencyKey, c.KeyTime.UnixMilli()), c.KeyTime.UnixMilli()
}

// SignTransaction signs a call with a random nonce, without I/O. However often the result is
// submitted, it executes at most once. Errors are of type *protocol.RefusalError. For a call with an
// idempotency key to a successor, GetRuntimeInfo must have succeeded before, or no submission accepts the result.
func (c *Client) SignTransaction(key *protocol.PrivateKey, call Call) (*protocol.Transaction, error) {
	return c.SignSuccessor(key, call, nil)
}

// SignWithNonce is SignTransaction with a given nonce and expiry. Equal arguments give the same
// transaction, so a caller can store those two instead of it. A new call needs a random nonce, and a
// call with an idempotency key needs its FirstAttempt.
func (c *Client) SignWithNonce(key *protocol.PrivateKey, call Call, nonce [protocol.NonceSize]byte, expiry time.Time) (*protocol.Transaction, error) {
	body, err := c.buildBody(key, call)
	if err != nil {
		return nil, err
	}
	body.Nonce = nonce[:]
	body.ExpiryUnixMs = expiry.UnixMilli()
	unsigned, err := c.encodeUnsigned(body)
	if err != nil {
		return nil, err
	}
	return unsigned.WithSignature(key), nil
}

// encodeUnsigned returns a transaction whose signature is all zeros.
func (c *Client) encodeUnsigned(body *pb.TransactionBody) (*protocol.Transaction, error) {
	unsigned := &pb.Signed{Body: protocol.Marshal(body), Signature: make([]byte, protocol.SignatureSize)}
	return c.chain.DecodeTransaction(body.Runtime, unsigned)
}

func (c *Client) buildBody(key *protocol.PrivateKey, call Call) (*pb.TransactionBody, error) {
	const malformed = pb.RefusalCode_REFUSAL_CODE_MALFORMED
	if !utf8.ValidString(call.Runtime) || !utf8.ValidString(call.Method) {
		return nil, protocol.Refusef(malformed, "runtime=%.80q or method=%.80q is not UTF-8", call.Runtime, call.Method)
	}
	if !bytes.HasPrefix(bytes.TrimSpace(call.Args), []byte("{")) || !json.Valid(call.Args) {
		return nil, protocol.Refusef(malformed, "args=%.80q is not a JSON object", []byte(call.Args))
	}
	now := time.Now()
	body := &pb.TransactionBody{
		Runtime: call.Runtime, Account: key.PublicBytes(), Method: call.Method, Args: call.Args, Target: call.Target,
		Nonce: make([]byte, protocol.NonceSize), ExpiryUnixMs: now.Add(c.options.TransactionLifetime).UnixMilli(),
	}
	rand.Read(body.Nonce)
	isTimed := !call.KeyTime.IsZero()
	switch {
	case isTimed && call.IdempotencyKey == "":
		return nil, protocol.Refusef(malformed, "key_time=%s needs an idempotency key", call.KeyTime.Format(time.RFC3339))
	case call.KeyTime.Sub(now) > protocol.MaxKeyTimeLead:
		return nil, protocol.Refusef(malformed, "key_time=%s is more than %v in the future", call.KeyTime.Format(time.RFC3339), protocol.MaxKeyTimeLead)
	case call.IdempotencyKey == "":
		return body, nil
	}
	canonicalArgs, err := protocol.CanonicalizeJSON(call.Args)
	if err != nil {
		return nil, protocol.Refusef(malformed, "args: %v", err)
	}
	secret := c.chain.DeriveAccountSecret(key)
	keyRuntime := c.findKeyRuntime(call.Runtime)
	call.Runtime = cmp.Or(keyRuntime, call.Runtime)
	keyHash, _ := call.IdentifyKey(secret)
	callHash := secret.HashCall(keyHash, call.Method, call.Target, canonicalArgs)
	firstAttempt := cmp.Or(call.FirstAttempt, now)
	if isTimed {
		firstAttempt = call.KeyTime
	}
	body.IdempotencyKey = &pb.IdempotencyKey{
		KeyHash: keyHash[:], CallHash: callHash[:], FirstAttemptUnixMs: firstAttempt.UnixMilli(),
		IsTransient: call.IsKeyTransient || isTimed, IsTimed: isTimed, CoversKeyRuntime: keyRuntime != "",
	}
	return body, nil
}
