//go:build typescript

package e2e

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
)

// startTypeScriptDriver exchanges JSON Lines with a Node.js process, which make has built.
func (n *conformanceNetwork) startTypeScriptDriver(options driverOptions) driver {
	seed := n.getAccountKey(options.Account).Seed()
	command := exec.CommandContext(n.t.Context(), "node", "../clients/typescript/dist/test/devnet/driver.js",
		fmt.Sprint(options.getTimeout().Milliseconds()))
	command.Env = append(os.Environ(),
		home.EnvironmentVariable+"="+n.homePath, "RELAY="+n.startServer("relay"),
		"ACCOUNT_SEED="+hex.EncodeToString(seed[:]))
	input, err := command.StdinPipe()
	require.NoError(n.t, err)
	responses := json.NewDecoder(n.startCommand(command))
	return func(_ context.Context, r request) (response, error) {
		if err := json.NewEncoder(input).Encode(r); err != nil {
			return response{}, err
		}
		var answer response
		err := responses.Decode(&answer)
		return answer, err
	}
}
