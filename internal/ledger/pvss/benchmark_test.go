package pvss

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkOperations(b *testing.B) {
	for _, participantCount := range []int{4, 100, 300} {
		r := newRun(b, participantCount, 0)
		reveals := maps.Collect(slices.All(r.reveals[:r.Threshold()]))
		measureOperation := func(name string, operation func()) {
			b.Run(fmt.Sprintf("n=%d/%s", participantCount, name), func(b *testing.B) {
				for b.Loop() {
					operation()
				}
			})
		}
		measureOperation("NewInstance", func() { must(NewInstance(testContext, r.publicKeys)) })
		measureOperation("Deal", func() { must(r.Deal(0, rand.Reader)) })
		measureOperation("VerifyDealing", func() { require.NoError(b, r.VerifyDealing(0, r.dealings[0])) })
		measureOperation("AggregateDealings", func() { must(r.AggregateDealings(nil, r.dealings...)) })
		measureOperation("Reveal", func() { must(r.Reveal(0, r.keys[0], r.aggregate)) })
		measureOperation("VerifyReveal", func() { require.NoError(b, r.VerifyReveal(0, r.aggregate, r.reveals[0])) })
		measureOperation("RecoverSecret", func() { must(r.RecoverSecret(reveals)) })
	}
}
