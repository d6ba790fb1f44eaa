package main

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/protocol"
)

const (
	loopback = "127.0.0.1"
	// maxEntryCount bounds the validators that serve clients. With few of them, bundles are large
	// enough for batch verification.
	maxEntryCount = 8
)

var (
	chain   = protocol.NewChain("peer")
	keyring home.Keyring
	// neighborOffsets gives each validator 8 gossip peers, which commit faster than 20 do. No other
	// four offsets that include 1 give a lower mean distance among 100 validators.
	neighborOffsets = []int{1, 8, 20, 35}
)

// topology is the part of the configuration on which all hosts must agree.
type topology struct {
	hosts                    []string
	validatorCount, basePort int
}

func (t *topology) validate() error {
	if len(t.hosts) == 0 || t.validatorCount < len(t.hosts) {
		return fmt.Errorf("host_count=%d is outside [1, validators=%d]", len(t.hosts), t.validatorCount)
	}
	return nil
}

func (t *topology) getConsensusAddress(host string, index int) string {
	return net.JoinHostPort(host, strconv.Itoa(t.basePort+2*index))
}

func (t *topology) getServiceAddress(host string, index int) string {
	return net.JoinHostPort(host, strconv.Itoa(t.basePort+2*index+1))
}

// getEntryAddress pins a runtime to one validator, so that its answers never go backward.
func (t *topology) getEntryAddress(runtimeIndex int) string {
	index := runtimeIndex % min(t.validatorCount, maxEntryCount)
	return t.getServiceAddress(t.hosts[index%len(t.hosts)], index)
}

// formatDialedPeers lists the neighbors with a lower index, so that one end dials each link.
func (t *topology) formatDialedPeers(index int) string {
	var peers []string
	for other := range index {
		distance := min(index-other, t.validatorCount-index+other)
		if t.validatorCount <= 2*len(neighborOffsets)+1 || slices.Contains(neighborOffsets, distance) {
			address := t.getConsensusAddress(t.hosts[other%len(t.hosts)], other)
			peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(deriveKey(other).PubKey()), address))
		}
	}
	return strings.Join(peers, ",")
}

func (t *topology) buildGenesis(maxBlockBytes int64) (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: chain.ID(), GenesisTime: time.Unix(1, 0).UTC(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes, genesis.ConsensusParams.Evidence.MaxBytes = maxBlockBytes, maxBlockBytes/16
	for index := range t.validatorCount {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveKey(index).PubKey(), Power: 1})
	}
	return genesis, genesis.ValidateAndComplete()
}

func deriveKey(index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret([]byte(strconv.Itoa(index)))
}
