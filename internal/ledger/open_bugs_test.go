package ledger_test

import (
	"fmt"
	"testing"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

func TestOpenBugRotationOfAStoppedValidatorGivesAMemberAThird(t *testing.T) {
	f := newUnevenFixture(t, 3)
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
