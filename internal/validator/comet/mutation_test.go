// The search takes minutes under the race detector, and runs no code that the other tests omit.
//go:build !race

package comet

import (
	"errors"
	"testing"
)

func TestSimulationFindsTheFaultsOfRemovedProtections(t *testing.T) {
	const maxSeedCount = 5000
	for name, test := range map[string]struct {
		removeProtection func(*process)
		expected         error
	}{
		"lock":           {removeLockProtection, errFork},
		"variant filter": {removeVariantFilter, errConsensusFailed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+maxSeedCount; seed++ {
				if err := runSimulation(t, seed, test.removeProtection); errors.Is(err, test.expected) {
					t.Logf("seed=%d: %v", seed, err)
					return
				}
			}
			t.Fatalf("none of seed_count=%d gives the error %q", maxSeedCount, test.expected)
		})
	}
}
