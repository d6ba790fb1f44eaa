package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// DescriptorReader reads verified rows from the validators, at heights that never decrease.
type DescriptorReader interface {
	ReadRow(ctx context.Context, key []byte, into proto.Message) (found bool, err error)
	FetchDescriptor(ctx context.Context, hash []byte) (*pb.RuntimeDescriptor, error)
}

// SealedDescriptors holds a runtime's descriptors of the current and the next epoch. Each is nil until it is sealed.
type SealedDescriptors struct{ Current, Next *pb.RuntimeDescriptor }

// ReadSealedDescriptors also covers the time between the seal and the election, when only the seal names the next
// descriptor, which the registry may already have replaced.
func ReadSealedDescriptors(ctx context.Context, reader DescriptorReader, runtime string) (SealedDescriptors, error) {
	summary, committees := &pb.LedgerSummary{}, &pb.RuntimeCommittees{}
	if _, err := reader.ReadRow(ctx, protocol.TableSummary.Key(""), summary); err != nil {
		return SealedDescriptors{}, err
	}
	sealedHash, err := ReadSealedHash(ctx, reader, summary.Epoch+1, runtime)
	if err != nil {
		return SealedDescriptors{}, err
	}
	// The committees are read last, so they include any election that has followed the other reads.
	if _, err := reader.ReadRow(ctx, protocol.TableCommittees.Key(runtime), committees); err != nil {
		return SealedDescriptors{}, err
	}
	nextHash := committees.Next.GetDescriptorHash()
	if committees.Next == nil && committees.Current.GetEpoch() <= summary.Epoch {
		nextHash = sealedHash
	}
	var descriptors SealedDescriptors
	if hash := committees.Current.GetDescriptorHash(); hash != nil {
		descriptors.Current, err = reader.FetchDescriptor(ctx, hash)
	}
	if nextHash != nil && err == nil {
		descriptors.Next, err = reader.FetchDescriptor(ctx, nextHash)
	}
	return descriptors, err
}

// ReadSealedHash returns the descriptor hash of runtime in the seal of epoch, or nil if there is none.
func ReadSealedHash(ctx context.Context, reader DescriptorReader, epoch uint64, runtime string) ([]byte, error) {
	seal := &pb.Seal{}
	if _, err := reader.ReadRow(ctx, EncodeSealKey(epoch), seal); err != nil {
		return nil, err
	}
	for _, sealed := range seal.Runtimes {
		if sealed.Name == runtime {
			return sealed.DescriptorHash, nil
		}
	}
	return nil, nil
}
