package governance

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/configfile"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const documentFormatVersion = 1

// WriteDocument writes a document of the given chain, of which the caller sets only the kind.
func WriteDocument(path, chainID string, document *pb.Document) error {
	content, err := protocol.EncodeJSON(&pb.Document{FormatVersion: documentFormatVersion, ChainId: chainID, Kind: document.Kind})
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return configfile.Write(path, content, configfile.PublicMode)
}

// ReadDocument reads a document of the given chain. expectedKinds holds field names of Document.
func ReadDocument(path, chainID string, expectedKinds ...string) (*pb.Document, error) {
	content, err := configfile.ReadText(path, "JSON")
	if err != nil {
		return nil, err
	}
	document, expected := &pb.Document{}, strings.Join(expectedKinds, " or ")
	if err := protocol.DecodeJSON(content, document); err != nil {
		return nil, fmt.Errorf("%s is not a %s file: %w", path, expected, err)
	}
	reflected := document.ProtoReflect()
	switch kind := reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0)); {
	case document.FormatVersion != documentFormatVersion:
		return nil, fmt.Errorf("%s: format_version=%d, expected %d", path, document.FormatVersion, documentFormatVersion)
	case document.ChainId != chainID:
		return nil, fmt.Errorf("%s: chain_id=%q, expected %q", path, document.ChainId, chainID)
	case kind == nil || !slices.Contains(expectedKinds, kind.TextName()):
		return nil, fmt.Errorf("%s is not a %s file", path, expected)
	}
	return document, nil
}

// DecodeRegistration returns the body of a registration, without checking its signatures.
func DecodeRegistration(signed *pb.SignedRegistration) (*pb.NodeRegistration, error) {
	registration := &pb.NodeRegistration{}
	if err := proto.Unmarshal(signed.GetBody(), registration); err != nil {
		return nil, fmt.Errorf("decode registration: %w", err)
	}
	return registration, nil
}
