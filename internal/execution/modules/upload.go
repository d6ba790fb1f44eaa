package modules

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const pollInterval = 250 * time.Millisecond

// Upload sends a module that the registry names to hosts of a quorum of operators. One of them is
// honest, and the other hosts fetch it from there.
func Upload(ctx context.Context, ledger *ledgerclient.Client, runtime string, code []byte) error {
	var backoff transport.Backoff
	var limiter TransferLimiter
	for holders := map[string]bool{}; ; {
		registry, err := ledger.FetchRegistry(ctx)
		if err != nil {
			return err
		}
		hosts, quorum := registry.ListHosts(runtime), int(registry.Runtimes[runtime].GetPrimarySize())
		failure := errors.New(`members offer a runtime with "maren node update"`)
		for _, index := range rand.Perm(len(hosts)) {
			host := hosts[index]
			if holders[host.Operator] {
				continue
			}
			if err := uploadToHost(ctx, &limiter, host, runtime, code); err != nil {
				failure = fmt.Errorf("node=%s: %w", host.Name, err)
				continue
			}
			holders[host.Operator] = true
			if len(holders) >= quorum {
				return nil
			}
		}
		if backoff.Wait(ctx) != nil {
			return transport.WrapContextError(ctx, fmt.Errorf("%d operators have stored the module, expected quorum=%d: %w", len(holders), quorum, failure))
		}
	}
}

func uploadToHost(ctx context.Context, limiter *TransferLimiter, host *pb.NodeRegistration, runtime string, code []byte) error {
	return callHost(ctx, limiter, host, func(ctx context.Context, service pb.ModuleServiceClient) error {
		_, err := service.UploadModule(ctx, &pb.UploadModuleRequest{Runtime: runtime, Code: code})
		return err
	})
}

func callHost(ctx context.Context, limiter *TransferLimiter, host *pb.NodeRegistration, call func(context.Context, pb.ModuleServiceClient) error) error {
	connection, err := transport.Dial(host, nil)
	if err != nil {
		return err
	}
	callErr := limiter.RunTransfer(ctx, func(ctx context.Context) error { return call(ctx, pb.NewModuleServiceClient(connection)) })
	closeErr := connection.Close()
	return errors.Join(callErr, closeErr)
}

// WaitUntilInForce returns the current epoch once its committee runs the module, or a builtin application if
// hash is nil, and the runtime has a finalized round.
func WaitUntilInForce(ctx context.Context, ledger *ledgerclient.Client, runtime string, hash []byte) (epoch uint64, err error) {
	for ticks := time.Tick(pollInterval); ; {
		if epoch, err = findEpochInForce(ctx, ledger, runtime, hash); epoch > 0 {
			return epoch, nil
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return 0, fmt.Errorf(`the module is approved and uploaded but not yet in force; see "maren runtime show %s": %w`, runtime, transport.WrapContextError(ctx, err))
		}
	}
}

func findEpochInForce(ctx context.Context, ledger *ledgerclient.Client, runtime string, hash []byte) (uint64, error) {
	if found, err := ledger.ReadRow(ctx, protocol.TableTips.Key(runtime), &pb.RuntimeTip{}); !found {
		return 0, err
	}
	committees := &pb.RuntimeCommittees{}
	if _, err := ledger.ReadRow(ctx, protocol.TableCommittees.Key(runtime), committees); err != nil {
		return 0, err
	}
	descriptor, err := ledger.FetchDescriptor(ctx, committees.GetCurrent().GetDescriptorHash())
	if err != nil || !bytes.Equal(hash, descriptor.GetWasmHash()) {
		return 0, err
	}
	return committees.Current.Epoch, nil
}
