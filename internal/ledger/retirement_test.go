package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestRetiredRuntimeGetsItsHostsBackWithItsLastUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		protocolVersion uint32
		advanceChain    func(*fixture)
	}{
		"protocol 1, in force": {1, (*fixture).advanceEpoch},
		"protocol 2, in force": {2, (*fixture).advanceEpoch},
		"protocol 2, elected":  {2, func(f *fixture) { f.runToPhase(phaseElected) }},
		"protocol 3, in force": {3, (*fixture).advanceEpoch},
		"protocol 3, unsealed": {3, func(*fixture) {}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ledgertest.Config{ProtocolVersion: test.protocolVersion})
			f.finalizeRound()
			f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Code = &pb.RuntimeDescriptor_Builtin{Builtin: "upgraded"} }))
			test.advanceChain(f)
			f.enactProposal(f.parseAction(`"retire_runtime": "kv"`))
			if test.protocolVersion > 1 {
				f.enactProposal(f.parseAction(`"set_hosts": {"runtime": "kv"}`))
			}
			if test.protocolVersion < 3 {
				f.upgradeProtocol()
			}
			f.enactProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1", "operator-2", "operator-3"]}`))
			require.Equal(t, "upgraded", f.readRegistry().Runtimes["kv"].GetBuiltin())
			require.True(t, f.readRegistry().Runtimes["kv"].Retired)
		})
	}
}
