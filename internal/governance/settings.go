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

// readParameters reads a TOML file with settings of a network's [parameters] table. Omitted ones
// keep their current values.
func readParameters(path string, current *pb.Parameters) (*pb.Parameters, error) {
	document := struct {
		configfile.Header
		parameterSettings
	}{parameterSettings: parameterSettings{
		EpochDuration:         nodedir.Duration{Duration: time.Duration(current.EpochDurationMs) * time.Millisecond},
		SealLead:              nodedir.Duration{Duration: time.Duration(current.SealLeadMs) * time.Millisecond},
		MinBlocksBeforeSeal:   current.MinBlocksBeforeSeal,
		ActivationDelayBlocks: current.ActivationDelayBlocks,
	}}
	err := configfile.ReadTOML(path, tomlFormatVersion, &document)
	return document.buildParameters(), err
}

type runtimeSettings struct {
	Name                 string            `toml:"name"`
	Builtin              string            `toml:"builtin"`
	WasmHash             hexValue          `toml:"wasm_hash"`
	PrimarySize          *uint32           `toml:"primary_size"`
	BackupSize           *uint32           `toml:"backup_size"`
	MaxBatchTransactions uint32            `toml:"max_batch_transactions"`
	MaxBatchBytes        uint32            `toml:"max_batch_bytes"`
	Hosts                []string          `toml:"hosts"`
	Admins               []hexValue        `toml:"admins"`
	MinReadyHosts        uint32            `toml:"min_ready_hosts"`
	ReadyWait            *nodedir.Duration `toml:"ready_wait"`
	KeyWindow            *nodedir.Duration `toml:"key_window"`
	StateQuotaBytes      int64             `toml:"state_quota_bytes"`
	Retention            *nodedir.Duration `toml:"retention"`
	ArchiveHosts         *[]string         `toml:"archive_hosts"`
	InitialStateRoot     hexValue          `toml:"initial_state_root"`
}

// hexValue is a key or a hash.
type hexValue struct{ bytes []byte }

func (v *hexValue) UnmarshalText(text []byte) (err error) {
	v.bytes, err = hex.AppendDecode(nil, text)
	return err
}

// buildDescriptor returns the descriptor of a new runtime, without versions.
func (s runtimeSettings) buildDescriptor() (*pb.RuntimeDescriptor, error) {
	if len(s.Admins) == 0 {
		return nil, fmt.Errorf("runtime=%q has no admins, so no account could ever get a role", s.Name)
	}
	descriptor := &pb.RuntimeDescriptor{
		Name:                 s.Name,
		PrimarySize:          7,
		BackupSize:           5,
		MaxBatchTransactions: protocol.DefaultBatchTransactions,
		MaxBatchBytes:        protocol.DefaultBatchBytes,
	}
	return descriptor, s.applyTo(descriptor, 0)
}

// applyTo overwrites the fields of descriptor that the settings name. Unless primary_size is one of them, sizes
// that were safe for previousHostCount grow with the hosts.
func (s runtimeSettings) applyTo(descriptor *pb.RuntimeDescriptor, previousHostCount int) error {
	if s.PrimarySize == nil && int(descriptor.PrimarySize) >= protocol.ComputeSafePrimarySize(previousHostCount) {
		raiseCommitteeSize(descriptor, len(s.Hosts))
	}
	descriptor.PrimarySize = *cmp.Or(s.PrimarySize, &descriptor.PrimarySize)
	descriptor.BackupSize = *cmp.Or(s.BackupSize, &descriptor.BackupSize)
	descriptor.MaxBatchTransactions = cmp.Or(s.MaxBatchTransactions, descriptor.MaxBatchTransactions)
	descriptor.MaxBatchBytes = cmp.Or(s.MaxBatchBytes, descriptor.MaxBatchBytes)
	descriptor.MinReadyHosts = cmp.Or(s.MinReadyHosts, descriptor.MinReadyHosts)
	descriptor.ReadyWaitMs = encodeDuration(s.ReadyWait, descriptor.ReadyWaitMs)
	descriptor.KeyWindowMs = encodeDuration(s.KeyWindow, descriptor.KeyWindowMs)
	descriptor.StateQuotaBytes = cmp.Or(s.StateQuotaBytes, descriptor.StateQuotaBytes)
	descriptor.RetentionMs = encodeDuration(s.Retention, descriptor.RetentionMs)
	descriptor.ArchiveHosts = *cmp.Or(s.ArchiveHosts, &descriptor.ArchiveHosts)
	if s.Retention != nil || s.ArchiveHosts != nil {
		descriptor.AllowsLongerRetention = false
	}
	if s.InitialStateRoot.bytes != nil {
		descriptor.InitialStateRoot = s.InitialStateRoot.bytes
	}
	if len(s.Hosts) > 0 {
		descriptor.Hosts = s.Hosts
	}
	if len(s.Admins) > 0 {
		descriptor.Admins = nil
	}
	for _, admin := range s.Admins {
		descriptor.Admins = append(descriptor.Admins, admin.bytes)
	}
	return s.applyCode(descriptor)
}

// encodeDuration returns 1 ms for a duration of zero, since 0 in a descriptor selects the default.
func encodeDuration(duration *nodedir.Duration, currentMs int64) int64 {
	if duration == nil {
		return currentMs
	}
	return cmp.Or(duration.Milliseconds(), 1)
}

func (s runtimeSettings) applyCode(descriptor *pb.RuntimeDescriptor) error {
	switch _, isBuiltin := runtimes.Builtin[s.Builtin]; {
	case isBuiltin && s.WasmHash.bytes == nil:
		descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: s.Builtin}
		if descriptor.EngineVersion != 0 && descriptor.ApplicationVersion == 0 {
			descriptor.ApplicationVersion = protocol.SelectApplicationVersion(descriptor.EngineVersion)
		}
	case s.Builtin == "" && s.WasmHash.bytes != nil:
		descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: s.WasmHash.bytes}
		descriptor.ApplicationVersion = 0
	case s.Builtin != "" || descriptor.Code == nil:
		return fmt.Errorf("runtime=%q needs either wasm_hash, or builtin with one of %v", s.Name, slices.Sorted(maps.Keys(runtimes.Builtin)))
	}
	return nil
}

// readRuntimeSettings reads a TOML file with the settings of one of a network's [[runtimes]] tables.
func readRuntimeSettings(path string) (runtimeSettings, error) {
	var document struct {
		configfile.Header
		runtimeSettings
	}
	err := configfile.ReadTOML(path, tomlFormatVersion, &document)
	return document.runtimeSettings, err
}
