package round

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// BenchmarkAdvance measures what every event costs: an Advance with nothing to do, while a round waits for its votes.
func BenchmarkAdvance(b *testing.B) {
	const committee = " primary=(p1,p2,p3,p4,p5,p6,p7,p8,p9) backup=(b1,b2,b3,b4,b5,b6) followers=(f1,f2) margin"
	for role, commands := range map[string][]string{
		"proposer": {"start node=p1" + committee, "transactions names=(a1,b1)", "result header=2/p1:aa"},
		"voter":    {"start node=p2" + committee, "proposal from=p1 parent=1/p1:aa batch=(a1,b1)", "result header=2/p1:aa"},
		"follower": {"start node=f1" + committee, "transactions names=(a1,b1)"},
	} {
		b.Run(role, func(b *testing.B) {
			var s *scenario
			for _, line := range commands {
				command, values, err := datadriven.ParseLine(line)
				require.NoError(b, err)
				args := arguments{&datadriven.TestData{CmdArgs: values}}
				if s == nil {
					s = newScenario(args)
					s.t = b
				}
				require.NoError(b, s.runCommand(command, args))
				s.advanceBy(0)
			}
			b.ReportAllocs()
			for b.Loop() {
				s.machine.Advance(s.now)
			}
		})
	}
}
