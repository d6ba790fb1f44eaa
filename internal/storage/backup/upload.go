package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// uploadCallTimeout lets the largest chunk arrive at 1 Mbit/s.
const uploadCallTimeout = time.Minute

var errFileDamaged = errors.New("the initial state's file is damaged")

// Upload sends the state to hosts of a quorum of operators at once. One of them is honest, and the other hosts sync
// from there. It continues where an earlier upload ended, and does nothing once the runtime has a round.
func (s *InitialState) Upload(ctx context.Context, ledger *ledgerclient.Client, runtime string, reportProgress func(Progress)) error {
	var backoff transport.Backoff
	holders := map[string]bool{}
	// A host that has failed is chosen again only after the others.
	failureCounts := map[string]int{}
	// A host that refuses a chunk may be lying, so the file decides.
	checkFile := sync.OnceValue(func() error {
		_, err := s.CheckRows(ctx, nil, reportProgress)
		return err
	})
	for {
		registry, err := ledger.FetchRegistry(ctx)
		if err != nil {
			return err
		}
		if hasRound, err := ledger.ReadRow(ctx, protocol.TableTips.Key(runtime), &pb.RuntimeTip{}); hasRound || err != nil {
			return err
		}
		quorum := int(registry.Runtimes[runtime].GetPrimarySize())
		hosts := selectUploadHosts(registry.ListHosts(runtime), holders, failureCounts, quorum-len(holders))
		failure := errors.New(`members offer a runtime with "maren node update"`)
		for index, err := range s.uploadToHosts(ctx, hosts, runtime, reportProgress) {
			switch {
			case errors.Is(err, errFileDamaged):
				return err
			case status.Code(err) == codes.InvalidArgument && checkFile() != nil && ctx.Err() == nil:
				return fmt.Errorf("%w: %w", errFileDamaged, checkFile())
			case err != nil:
				failureCounts[hosts[index].Name]++
				failure = fmt.Errorf("node=%s: %w", hosts[index].Name, err)
			default:
				holders[hosts[index].Operator] = true
			}
		}
		if len(holders) >= quorum {
			return nil
		}
		if backoff.Wait(ctx) != nil {
			return transport.WrapContextError(ctx, fmt.Errorf("%d operators have stored the initial state, expected quorum=%d: %w", len(holders), quorum, failure))
		}
	}
}

// selectUploadHosts returns up to count hosts of distinct operators that are no holders.
func selectUploadHosts(hosts []*pb.NodeRegistration, holders map[string]bool, failureCounts map[string]int, count int) (selected []*pb.NodeRegistration) {
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	slices.SortStableFunc(hosts, func(a, b *pb.NodeRegistration) int { return failureCounts[a.Name] - failureCounts[b.Name] })
	isExcluded := maps.Clone(holders)
	for _, host := range hosts {
		if len(selected) < count && !isExcluded[host.Operator] {
			selected, isExcluded[host.Operator] = append(selected, host), true
		}
	}
	return selected
}

// uploadToHosts returns the result for each host. The progress is that of their average.
func (s *InitialState) uploadToHosts(ctx context.Context, hosts []*pb.NodeRegistration, runtime string, reportProgress func(Progress)) []error {
	failures := make([]error, len(hosts))
	var uploads sync.WaitGroup
	var mutex sync.Mutex
	sentBytes := int64(0)
	for index, host := range hosts {
		uploads.Go(func() {
			failures[index] = s.uploadToHost(ctx, host, runtime, func(chunkBytes int) {
				mutex.Lock()
				defer mutex.Unlock()
				sentBytes += int64(chunkBytes)
				reportProgress(Progress{Step: "MB uploaded", Count: countMegabytes(sentBytes / int64(len(hosts))), Total: countMegabytes(s.sizeBytes)})
			})
		})
	}
	uploads.Wait()
	return failures
}

func (s *InitialState) uploadToHost(ctx context.Context, host *pb.NodeRegistration, runtime string, recordChunk func(sizeBytes int)) error {
	connection, err := transport.Dial(host, nil)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }() // Every call has returned.
	service := pb.NewModuleServiceClient(connection)
	request := &pb.UploadInitialStateRequest{Runtime: runtime, SaltProof: s.header.SaltProof}
	response, err := callUpload(ctx, service, request)
	if err != nil {
		return err
	}
	r, err := openReader(s.genesis, s.openSection())
	for chunk := (&pb.BackupChunk{}); err == nil && !response.IsComplete; request.Start = chunk.End {
		if err = messageDecoder.UnmarshalFrom(r.input, chunk); errors.Is(err, io.EOF) && len(request.Start) == 0 {
			return errors.New("the host has lost chunks during the upload")
		} else if err != nil {
			break
		}
		if request.Data = chunk.Data; (protocol.KeyRange{Start: request.Start, End: chunk.End}).Contains(response.NextStart) {
			if response, err = callUpload(ctx, service, request); err != nil {
				return err
			}
		}
		recordChunk(proto.Size(chunk))
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errFileDamaged, s.file.Name(), err)
	}
	return nil
}

// callUpload waits out a host's limit on the rate of anonymous calls.
func callUpload(ctx context.Context, service pb.ModuleServiceClient, request *pb.UploadInitialStateRequest) (*pb.UploadInitialStateResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadCallTimeout)
	defer cancel()
	for backoff := (transport.Backoff{}); ; {
		response, err := service.UploadInitialState(ctx, request)
		if status.Code(err) != codes.ResourceExhausted || backoff.Wait(ctx) != nil {
			return response, err
		}
	}
}
