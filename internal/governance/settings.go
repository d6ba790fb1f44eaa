package governance

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/runtimes"
)

// networkSettings is what founders agree on apart from their contributions.
type networkSettings struct {
	configfile.Header
	ChainID    string            `toml:"chain_id"`
	StartTime  string            `toml:"start_time"`
	Parameters parameterSettings `toml:"parameters"`
	Runtimes   []runtimeSettings `toml:"runtimes"`
}

type parameterSettings struct {
	EpochDuration         nodedir.Duration `toml:"epoch_duration"`
	SealLead              nodedir.Duration `toml:"seal_lead"`
	MinBlocksBeforeSeal   uint32           `toml:"min_blocks_before_seal"`
	ActivationDelayBlocks uint32           `toml:"activation_delay_blocks"`
}

var defaultParameters = parameterSettings{
	EpochDuration: nodedir.Duration{Duration: 24 * time.Hour},
	SealLead:      nodedir.Duration{Duration: time.Hour},
	// Each of 100 validators proposes once before the seal, so none can keep out a statement of readiness.
	MinBlocksBeforeSeal:   100,
	ActivationDelayBlocks: 10,
}

func (s parameterSettings) buildParameters() *pb.Parameters {
	return &pb.Parameters{
		EpochDurationMs:       s.EpochDuration.Milliseconds(),
		SealLeadMs:            s.SealLead.Milliseconds(),
		MinBlocksBeforeSeal:   s.MinBlocksBeforeSeal,
		ActivationDelayBlocks: s.ActivationDelayBlocks,
	}
}

// ReadParameters reads a TOML file with the settings of a network's [parameters] table.
func ReadParameters(path string) (*pb.Parameters, error) {
	document := struct {
		configfile.Header
		parameterSettings
	}{parameterSettings: defaultParameters}
	err := configfile.ReadTOML(path, tomlFormatVersion, &document)
	return document.buildParameters(), err
}

type runtimeSettings struct {
	Name                 string     `toml:"name"`
	Builtin              string     `toml:"builtin"`
	WasmHash             hexValue   `toml:"wasm_hash"`
	PrimarySize          *uint32    `toml:"primary_size"`
	BackupSize           *uint32    `toml:"backup_size"`
	MaxBatchTransactions uint32     `toml:"max_batch_transactions"`
	MaxBatchBytes        uint32     `toml:"max_batch_bytes"`
	Hosts                []string   `toml:"hosts"`
	Admins               []hexValue `toml:"admins"`
}

// hexValue is a key or a hash.
type hexValue struct{ bytes []byte }

func (v *hexValue) UnmarshalText(text []byte) (err error) {
	v.bytes, err = hex.AppendDecode(nil, text)
	return err
}

func (s runtimeSettings) buildDescriptor() (*pb.RuntimeDescriptor, error) {
	descriptor := &pb.RuntimeDescriptor{
		Name:                 s.Name,
		PrimarySize:          *cmp.Or(s.PrimarySize, new(uint32(7))),
		BackupSize:           *cmp.Or(s.BackupSize, new(uint32(5))),
		MaxBatchTransactions: cmp.Or(s.MaxBatchTransactions, protocol.DefaultBatchTransactions),
		MaxBatchBytes:        cmp.Or(s.MaxBatchBytes, protocol.DefaultBatchBytes),
		Hosts:                s.Hosts,
	}
	for _, admin := range s.Admins {
		descriptor.Admins = append(descriptor.Admins, admin.bytes)
	}
	switch _, isBuiltin := runtimes.Builtin[s.Builtin]; {
	case len(s.Admins) == 0:
		return nil, fmt.Errorf("runtime=%q has no admins, so no account could ever get a role", s.Name)
	case isBuiltin && s.WasmHash.bytes == nil:
		descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: s.Builtin}
	case s.Builtin == "" && s.WasmHash.bytes != nil:
		descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: s.WasmHash.bytes}
	default:
		return nil, fmt.Errorf("runtime=%q needs either wasm_hash, or builtin with one of %v", s.Name, slices.Sorted(maps.Keys(runtimes.Builtin)))
	}
	return descriptor, nil
}

// ReadRuntime reads a TOML file with the settings of one of a network's [[runtimes]] tables.
func ReadRuntime(path string) (*pb.RuntimeDescriptor, error) {
	var document struct {
		configfile.Header
		runtimeSettings
	}
	if err := configfile.ReadTOML(path, tomlFormatVersion, &document); err != nil {
		return nil, err
	}
	return document.buildDescriptor()
}
