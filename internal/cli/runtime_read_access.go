package cli

import (
	"context"
	"errors"
	"time"

	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// schemaTimeout is short, because "runtime show" must also describe a runtime whose hosts are down.
const schemaTimeout = 5 * time.Second

// readAccess says what the roles other than auditor and admin read.
type readAccess string

const (
	readAccessScoped    readAccess = "scoped"
	readAccessDeclared  readAccess = "unrestricted"
	readAccessProtocol1 readAccess = "unrestricted_protocol_1"
	readAccessUnknown   readAccess = "unknown"
)

var readAccessTexts = map[readAccess]string{
	readAccessScoped:    "auditor and admin read everything with proofs, and other roles only their declared scopes",
	readAccessDeclared:  "every role reads everything with proofs, as the application declares",
	readAccessProtocol1: "every role reads everything with proofs, because the code has no schema or runs as in protocol 1",
	readAccessUnknown:   "unknown, because no quorum of hosts reported a valid schema",
}

func fetchReadAccess(ctx context.Context, registry *protocol.Registry, descriptor *pb.RuntimeDescriptor) readAccess {
	isBuiltinVersion1 := descriptor.GetBuiltin() != "" && protocol.DecodeVersion(descriptor.ApplicationVersion) == 1
	if isBuiltinVersion1 || protocol.DecodeVersion(descriptor.EngineVersion) == 1 {
		return readAccessProtocol1
	}
	ctx, cancel := context.WithTimeout(ctx, schemaTimeout)
	defer cancel()
	return classifyReadAccess(modules.FetchSchema(ctx, registry, descriptor))
}

// classifyReadAccess takes the results of loading a schema.
func classifyReadAccess(declared *schema.Schema, loadErr error) readAccess {
	switch {
	case errors.Is(loadErr, schema.ErrAbsent):
		return readAccessProtocol1
	case loadErr != nil:
		return readAccessUnknown
	}
	compiled, err := scopes.Compile(declared)
	switch {
	case err != nil:
		return readAccessUnknown
	case compiled.IsUnrestricted():
		return readAccessDeclared
	}
	return readAccessScoped
}

// printReadAccess says who will read the runtime once the module is in force.
func (r *rollout) printReadAccess() {
	access := readAccessProtocol1
	if r.supportsVersions() {
		access = classifyReadAccess(r.loadSchema())
	}
	r.command.PrintErrf("With this module, %s.\n", readAccessTexts[access])
}
