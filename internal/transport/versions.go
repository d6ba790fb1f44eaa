package transport

import (
	"context"
	"crypto/tls"
	"fmt"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// versionsFormat is the common name in a node's certificate. Unlike its statement in the ledger, that
// always describes the process at the other end of a connection.
const versionsFormat = "protocol=%d engine=%d application=%d"

func formatOwnVersions() string {
	return fmt.Sprintf(versionsFormat,
		protocol.LatestProtocolVersion, protocol.LatestEngineVersion, protocol.LatestApplicationVersion)
}

// GetPeerVersions returns the versions that the other node of a handler or client stream has stated.
// It returns nil, which means version 1, if the node has stated none.
func GetPeerVersions(ctx context.Context) *pb.SupportedVersions {
	var state tls.ConnectionState
	if other, found := peer.FromContext(ctx); found {
		switch info := other.AuthInfo.(type) {
		case callerInfo:
			state = info.State
		case credentials.TLSInfo:
			state = info.State
		}
	}
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	versions := &pb.SupportedVersions{}
	_, err := fmt.Sscanf(state.PeerCertificates[0].Subject.CommonName, versionsFormat,
		&versions.ProtocolVersion, &versions.EngineVersion, &versions.ApplicationVersion)
	if err != nil {
		return nil
	}
	return versions
}
