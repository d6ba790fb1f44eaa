package client

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	cachedCredentialCount = 65536
	// A credential in use expires in two to three minutes, which a node accepts if its clock is
	// within two minutes of the local one.
	credentialLifetime = 3 * time.Minute
	credentialReuse    = time.Minute
)

type credentialKey struct {
	account       protocol.PublicKey
	runtime, node string
}

type credential struct {
	signed *pb.Signed
	// signingTime has no monotonic reading, which would stand still while the machine is suspended.
	signingTime time.Time
}

func (c *Client) getCredential(key *protocol.PrivateKey, runtime, node string) *pb.Signed {
	now, cacheKey := time.Now().Round(0), credentialKey{key.Public(), runtime, node}
	if cached, found := c.credentials.Get(cacheKey); found && now.Sub(cached.signingTime).Abs() < credentialReuse {
		return cached.signed
	}
	signed := c.chain.SignMessage(key, protocol.DomainCredential, &pb.Credential{
		Account: key.PublicBytes(), Runtime: runtime, Node: node, ExpiryUnixMs: now.Add(credentialLifetime).UnixMilli(),
	})
	c.credentials.Add(cacheKey, credential{signed, now})
	return signed
}
