package follower

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// initialStatePollInterval is short, because every peer refuses until an upload ends, and the first election waits for all hosts.
const initialStatePollInterval = time.Second

// initialState tracks the rows that the descriptor's initial_state_root names, while the replica has applied no round.
//
// An upload and a download from the other hosts build separate copies, and the first complete one becomes the
// next state. So a sender or a peer that stalls cannot block the other. The replica that opens that state checks its rows.
type initialState struct {
	// isHeld is set once the replica's state has the root and has passed the check, and isNext once the next state has the root.
	isHeld, isNext atomic.Bool
	// status describes the current step, or is nil.
	status  atomic.Pointer[string]
	uploads chan uploadCall
	// done is closed once nothing receives from uploads.
	done chan struct{}
}

type uploadCall struct {
	request *pb.UploadInitialStateRequest
	answer  func(*pb.UploadInitialStateResponse, error)
}

// HasNextInitialState reports whether the next state is the complete initial state, and waits to be installed.
func (f *Follower) HasNextInitialState() bool { return f.initial.isNext.Load() }

// lacksInitialState applies to a replica without rounds. A runtime that was retired before round 1 needs no state.
func (f *Follower) lacksInitialState(tip LedgerTip) bool {
	return len(f.Descriptor.GetInitialStateRoot()) > 0 && !f.initial.isHeld.Load() && (!tip.IsLast || tip.GetRound() > 0)
}

// prepareInitialState returns once the replica has the initial state, needs reopening, or needs a later state instead.
func (f *Follower) prepareInitialState() {
	defer close(f.initial.done)
	defer f.initial.status.Store(nil)
	tip := f.Replica.AcquireTip()
	defer tip.Release()
	var err error
	switch root := f.Descriptor.GetInitialStateRoot(); {
	case len(root) == 0 || tip.Round > 0:
	case tip.Version.Root().Equal(root):
		err = f.checkInitialState(tip.Version)
	default:
		err = f.receiveInitialState(protocol.Hash(root))
	}
	if err != nil && f.ctx.Err() == nil {
		f.Storage.HandleFailure(fmt.Errorf("initial state: %w", err))
	}
}

func (f *Follower) checkInitialState(version *store.Version) error {
	f.initial.status.Store(new("checking the rows of the initial state"))
	refusal, err := execution.CheckInitialState(version, f.Descriptor.ReplacedRuntime != nil, func() bool { return f.ctx.Err() != nil })
	switch {
	case err != nil || f.ctx.Err() != nil:
		return err
	case refusal != nil:
		f.Replica.HaltRuntime(fmt.Errorf("initial_state_root=%s is refused, so retire the runtime: %w", version.Root(), refusal))
	default:
		f.initial.isHeld.Store(true)
		f.Logger.Info("initial state checked", "root", version.Root())
	}
	return nil
}

// needsInitialState is false once the other hosts have moved on, unless the node audits and so cannot sync a later state.
func (f *Follower) needsInitialState() bool {
	progress := f.Replica.GetProgress()
	return !progress.IsHalted && !progress.IsReplaced && f.lacksInitialState(progress.LedgerTip) && (progress.LedgerTip.GetRound() == 0 || f.Settings.Audit)
}

func (f *Follower) receiveInitialState(root protocol.Hash) error {
	directory := f.Storage.Directory
	if err := directory.DeleteUploadedState(); err != nil {
		return err
	}
	// An earlier view could hide that the next state is that of a later round.
	if f.WaitForFirstState(f.ctx); f.ctx.Err() != nil || !f.needsInitialState() {
		return nil
	}
	restorer, err := store.OpenRestorer(directory.GetUploadedStatePath(), f.Chain, f.getCopyOptions())
	if err != nil {
		return err
	}
	receiver := statesync.NewReceiver(f.Chain, root, restorer)
	isDownloaded, err := f.waitForCopy(root, receiver)
	if err := errors.Join(err, restorer.Close()); err != nil {
		return err
	}
	_, isUploaded := receiver.GetNextStart()
	if isUploaded {
		err = directory.PromoteUploadedState()
	} else {
		err = directory.DeleteUploadedState()
	}
	f.initial.isNext.Store(err == nil && (isUploaded || isDownloaded))
	return err
}

// waitForCopy passes uploads to receiver during a download, until either is complete or the state is no longer needed.
func (f *Follower) waitForCopy(root protocol.Hash, receiver *statesync.Receiver) (isDownloaded bool, _ error) {
	ctx, cancel := context.WithCancel(f.ctx)
	progress := statesync.NewProgress(nil)
	var downloadErr error
	downloadEnded := make(chan struct{})
	go func() {
		defer close(downloadEnded)
		downloadErr = f.downloadInitialState(ctx, root, progress)
	}()
	defer func() {
		cancel()
		<-downloadEnded
	}()
	disk, uploadedBytes := state.NewDiskGuard(f.Storage.Directory, f.Logger), 0
	checks, alerts := time.Tick(stallInterval), time.Tick(alertInterval)
	for isUploaded := false; !isUploaded && f.needsInitialState(); _, isUploaded = receiver.GetNextStart() {
		description := f.describeInitialState(progress, uploadedBytes)
		f.initial.status.Store(&description)
		select {
		case <-downloadEnded:
			return downloadErr == nil, downloadErr
		case call := <-f.initial.uploads:
			if err := receiveChunk(ctx, receiver, disk, call); err != nil {
				return false, err
			}
			uploadedBytes += len(call.request.Data)
		case <-alerts:
			f.Logger.Warn("the runtime lacks its initial state", "status", description)
		case <-checks:
		}
	}
	return false, nil
}

func (f *Follower) describeInitialState(download *statesync.Progress, uploadedBytes int) string {
	switch {
	case f.finalizedRound.Load() > 0:
		return "an audit must start from the initial state, which the other hosts no longer have; start once with compute.audit = false"
	case download.GetRestoredBytes() > 0:
		return "syncing the initial state, " + download.String()
	case uploadedBytes > 0:
		return fmt.Sprintf("receiving the initial state, %.1f MB so far", float64(uploadedBytes)/1e6)
	}
	return `waiting for the initial state, which no host has yet; "maren runtime deploy --initial-state" uploads it`
}

// receiveChunk answers call, and returns only a failure of the storage.
func receiveChunk(ctx context.Context, receiver *statesync.Receiver, disk *state.DiskGuard, call uploadCall) error {
	err := disk.WaitForSpace(ctx)
	if err == nil && len(call.request.Data) > 0 {
		err = receiver.AddChunk(call.request.Start, call.request.Data)
	}
	if errors.Is(err, statesync.ErrInvalidUpload) {
		call.answer(nil, status.Error(codes.InvalidArgument, err.Error()))
		return nil
	} else if err != nil {
		call.answer(nil, status.Error(codes.Unavailable, "the chunk is not stored"))
		return err
	}
	nextStart, isComplete := receiver.GetNextStart()
	call.answer(&pb.UploadInitialStateResponse{NextStart: nextStart, IsComplete: isComplete}, nil)
	return nil
}

// downloadInitialState continues the next state of an earlier start.
func (f *Follower) downloadInitialState(ctx context.Context, root protocol.Hash, progress *statesync.Progress) error {
	restorer, err := store.OpenRestorer(f.Storage.Directory.GetNextStatePath(), f.Chain, f.getCopyOptions())
	if err != nil {
		return err
	}
	ranges, err := restorer.ListRanges()
	if err == nil && restorer.FindNewestNumber(ranges) > 0 {
		// An audit was enabled during a sync. Only an upload can replace those rows.
		<-ctx.Done()
		err = ctx.Err()
	}
	if err == nil {
		err = statesync.Download(ctx, restorer, statesync.Config{
			Chain: f.Chain, Runtime: f.Runtime, Progress: progress, Logger: f.Logger, MaxRetryDelay: initialStatePollInterval,
			ListPeers: f.Peers.ListSources, Connect: f.Connections.Get, GetOperator: f.getOperator,
			WaitForSpace: state.NewDiskGuard(f.Storage.Directory, f.Logger).WaitForSpace, Verifiers: f.BackfillLimits.verifiers,
			GetRoot: func(_ context.Context, round uint64) (protocol.Hash, error) {
				if round > 0 {
					return protocol.Hash{}, errors.New("expected round=0")
				}
				return root, nil
			},
		})
	}
	if err != nil {
		return errors.Join(err, restorer.Close())
	}
	downloaded, err := restorer.Finish(0, root, nil)
	if err != nil {
		return err
	}
	return downloaded.Close()
}

// UploadInitialState takes the next chunk from a caller that has the initial state's file.
func (f *Follower) UploadInitialState(ctx context.Context, request *pb.UploadInitialStateRequest) (response *pb.UploadInitialStateResponse, err error) {
	if _, err := statesync.OpenSalt(f.Chain, f.Descriptor.GetInitialStateRoot(), request.SaltProof); err != nil {
		return nil, status.Errorf(codes.PermissionDenied, "runtime=%s has another initial state: %v", f.Runtime, err)
	}
	answered := make(chan struct{})
	call := uploadCall{request: request, answer: func(result *pb.UploadInitialStateResponse, failure error) {
		response, err = result, failure
		close(answered)
	}}
	select {
	case f.initial.uploads <- call:
		<-answered
		return response, err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	case <-f.initial.done:
	}
	if f.initial.isHeld.Load() || f.HasNextInitialState() || f.appliedRound.Load() > 0 {
		return &pb.UploadInitialStateResponse{IsComplete: true}, nil
	}
	return nil, status.Errorf(codes.FailedPrecondition, "node=%s takes no initial state of runtime=%s; see its log", f.Node, f.Runtime)
}
