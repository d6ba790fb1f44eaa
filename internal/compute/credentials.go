package compute

import (
	"cmp"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const cachedCredentialCount = 16384

// credentialCache holds verified credentials by signature and body.
type credentialCache = lru.Cache[string, *pb.Credential]

// newCache requires a positive size.
func newCache[Key comparable, Value any](size int) *lru.Cache[Key, Value] {
	cache, _ := lru.New[Key, Value](size)
	return cache
}

// authenticateAccount returns the account that signed a current credential for this node and runtime.
func (r *replica) authenticateAccount(signed *pb.Signed, from *caller, work *workMeter) (protocol.PublicKey, error) {
	credential, err := r.node.verifyCredential(signed, from, work)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	if credential.Node != r.node.name || credential.Runtime != r.runtime {
		err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, "credential names node=%q runtime=%q, expected node=%q runtime=%q",
			credential.Node, credential.Runtime, r.node.name, r.runtime)
	}
	return protocol.PublicKey(credential.Account), cmp.Or(
		err,
		r.node.clock.checkUnexpired("credential", credential.ExpiryUnixMs),
		r.node.clock.checkLifetime("credential", credential.ExpiryUnixMs, protocol.MaxCredentialLifetime),
	)
}

func (n *node) verifyCredential(signed *pb.Signed, from *caller, work *workMeter) (*pb.Credential, error) {
	if err := cmp.Or(
		protocol.CheckSize("credential", len(signed.GetBody()), protocol.MaxCredentialBytes),
		protocol.CheckLength("credential signature", signed.GetSignature(), protocol.SignatureSize),
	); err != nil {
		return nil, err
	}
	cacheKey := string(signed.Signature) + string(signed.Body)
	credential, found := n.credentials.Get(cacheKey)
	if found {
		return credential, nil
	}
	if !from.newCredentials.TakeToken() {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"%s exceeds max_new_credentials_per_second=%d", from.address, protocol.MaxUnauthorizedRate)
	}
	// The double charge keeps one account well below the rate of an address that it shares.
	work.addWork(2, protocol.SignatureCost)
	credential = &pb.Credential{}
	if err := proto.Unmarshal(signed.Body, credential); err != nil {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "decode credential: %v", err)
	}
	if err := protocol.CheckPublicKey("account", credential.Account); err != nil {
		return nil, err
	}
	if !n.chain.VerifyMessage(credential.Account, protocol.DomainCredential, signed) {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "credential is not signed by account=%x for this chain", credential.Account)
	}
	n.credentials.Add(cacheKey, credential)
	return credential, nil
}
