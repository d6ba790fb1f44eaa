package ledger_test

import (
	"fmt"
	"testing"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

func TestOpenBugLateRotationGivesAMemberAThird(t *testing.T) {
	// The first of six operators runs two of the seven validators.
	f := newFixture(t, ledgertest.Config{ValidatorCount: 7, OperatorCount: 6})
	f.runToPhase(phaseElected)
	f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("rotated")))
	f.runToActivation()
	validators, heldCount := f.ReadSummary().Validators, 0
	for _, name := range validators {
		if f.readRegistry().Nodes[name].Registration.Operator == "operator-0" {
			heldCount++
		}
	}
	var violation error
	if 3*heldCount >= len(validators) {
		violation = fmt.Errorf("one operator holds %d of %d validators", heldCount, len(validators))
	}
	knownbug.ExpectFailure(t, "K12", "holds 2 of 6 validators", violation)
}
