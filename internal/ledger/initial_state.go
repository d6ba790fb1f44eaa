package ledger

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// validateInitialState requires engine version 4, because a host without it would start from an empty state.
func validateInitialState(descriptor *pb.RuntimeDescriptor) error {
	root := descriptor.GetInitialStateRoot()
	if len(root) == 0 && descriptor.GetReplacedRuntime() == nil {
		return nil
	}
	if descriptor.EngineVersion < 4 {
		return fmt.Errorf("initial_state_root=%.32x needs engine_version=4 or later", root)
	}
	return protocol.CheckLength("initial_state_root", root, protocol.HashSize)
}

// inheritInitialState completes an upgrade that omits the initial state, and refuses one that names another.
func inheritInitialState(current, upgraded *pb.RuntimeDescriptor) error {
	if root := upgraded.InitialStateRoot; len(root) > 0 && !bytes.Equal(root, current.InitialStateRoot) {
		return fmt.Errorf("an upgrade cannot change the initial_state_root of runtime=%q", current.Name)
	}
	if replaced := upgraded.ReplacedRuntime; replaced != nil && !proto.Equal(replaced, current.ReplacedRuntime) {
		return fmt.Errorf("an upgrade cannot change the replaced_runtime of runtime=%q", current.Name)
	}
	upgraded.InitialStateRoot, upgraded.ReplacedRuntime = current.InitialStateRoot, current.ReplacedRuntime
	return nil
}
