package sdk_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/sdk"
	"github.com/maren-ledger/maren/sdk/sdktest"
)

var chainCount = flag.Int("upgrade-chains", 300, "number of seeded chains of upgrades")

// moduleVersion is one version of a module with one table.
type moduleVersion struct {
	typeChange
	// previous is the version that the change starts from, and migrated lists those whose types this one converts.
	previous *moduleVersion
	migrated []*moduleVersion
	table    sdk.DynamicTable
	schema   *schema.Schema
}

// convertFrom returns what a value of an earlier version means in v.
func (v *moduleVersion) convertFrom(earlier *moduleVersion, value any) any {
	if v == earlier {
		return value
	}
	return v.convert(v.previous.convertFrom(earlier, value))
}

// modelRow is the last write of a row.
type modelRow struct {
	writer *moduleVersion
	value  any
}

// upgradeModel runs the SDK beside a model that converts every value by the changes since its last write.
type upgradeModel struct {
	t      *testing.T
	random *rand.Rand
	state  map[string]string
	rows   map[string]modelRow
	// versions holds the running version, and then the accepted ones that are not in force yet.
	versions []*moduleVersion
	// lastReader is the type with which the SDK has decoded the latest row.
	lastReader *rowType
	trace      []string
}

func encodeJSON(t *testing.T, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func decodeJSON(t *testing.T, encoded []byte) (value any) {
	require.NoError(t, json.Unmarshal(encoded, &value))
	return value
}

func (m *upgradeModel) recordStep(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

// compileVersion omits a migration that the SDK refuses. It reports false if two types break the rule for names.
func (m *upgradeModel) compileVersion(v *moduleVersion, migrated []*moduleVersion) bool {
	v.table = sdk.NewDynamicTable("", v.changed.buildGoType())
	for _, earlier := range migrated {
		convert := func(old []byte) []byte {
			m.lastReader = earlier.changed
			return encodeJSON(m.t, v.convertFrom(earlier, decodeJSON(m.t, old)))
		}
		if v.table.AddMigration(earlier.changed.buildGoType(), convert) {
			v.migrated = append(v.migrated, earlier)
		}
	}
	var err error
	v.schema, err = schema.Decode(sdk.EncodeSchema([]sdk.Declaration{v.table}))
	require.NoError(m.t, err)
	for _, earlier := range v.migrated {
		for _, other := range append([]*moduleVersion{v}, v.migrated...) {
			if _, changesMeaning := compareNames(earlier.changed, other.changed); changesMeaning {
				return false
			}
		}
	}
	return true
}

// proposeUpgrade makes one change, with the migrations that it needs or with mistaken ones, and reports whether
// the check accepts it.
func (m *upgradeModel) proposeUpgrade() bool {
	last := m.versions[len(m.versions)-1]
	next := &moduleVersion{typeChange: last.changed.generateChange(m.random), previous: last}
	migrated := slices.Clone(last.migrated)
	if next.needsMigration || m.random.IntN(6) == 0 {
		migrated = slices.Insert(migrated, m.random.IntN(len(migrated)+1), last)
	}
	if len(last.migrated) > 0 && m.random.IntN(20) == 0 {
		dropped := last.migrated[m.random.IntN(len(last.migrated))]
		migrated = slices.DeleteFunc(migrated, func(v *moduleVersion) bool { return v == dropped })
	}
	if !m.compileVersion(next, migrated) || next.needsMigration && !slices.Contains(next.migrated, last) {
		return false
	}
	upgrade := schema.Upgrade{Next: next.schema}
	for _, earlier := range m.versions {
		upgrade.Earlier = append(upgrade.Earlier, earlier.schema)
	}
	if upgrade.CheckTypes() != nil {
		return false
	}
	for range upgrade.ListTables() {
		for key, value := range m.state {
			if upgrade.CheckRow([]byte(key), []byte(value)) != nil {
				return false
			}
		}
	}
	m.recordStep("accept %s", next.changed)
	for _, earlier := range next.migrated {
		m.recordStep("  with a migration from %s", earlier.changed)
	}
	m.versions = append(m.versions, next)
	return true
}

func (m *upgradeModel) executeMethod(handle func(*sdk.Transaction)) {
	runtime := sdktest.New(m.t, sdk.Application{"run": sdk.NewMethod("", func(tx *sdk.Transaction, args struct{}) (struct{}, error) {
		handle(tx)
		return args, nil
	})})
	runtime.State = m.state
	require.NotPanics(m.t, func() { runtime.ExpectCall("run", "{}", "{}") })
	m.state = runtime.State
}

func (m *upgradeModel) checkGet(key string) {
	running, row := m.versions[0], m.rows[key]
	m.lastReader = running.changed
	var actual []byte
	m.executeMethod(func(tx *sdk.Transaction) { actual = running.table.GetJSON(tx, key) })
	require.Equal(m.t, string(encodeJSON(m.t, running.convertFrom(row.writer, row.value))), string(actual), "stored=%s", m.state[key])
}

func (m *upgradeModel) writeRow(key string) {
	running := m.versions[0]
	before, found := m.state[key]
	if found {
		m.checkGet(key)
	}
	reader, value := m.lastReader, running.changed.generateValue(m.random)
	m.executeMethod(func(tx *sdk.Transaction) { running.table.SetJSON(tx, key, encodeJSON(m.t, value)) })
	m.recordStep("set key=%s: %s becomes %s", key, before, m.state[key])
	if found {
		m.checkUnreadFields(reader, decodeJSON(m.t, []byte(before)), decodeJSON(m.t, []byte(m.state[key])))
	}
	m.rows[key] = modelRow{running, value}
	m.checkGet(key)
}

// checkUnreadFields requires that a write has kept each field that reader lacks, unless it stored null above it.
func (m *upgradeModel) checkUnreadFields(reader *rowType, before, after any) {
	fieldsBefore, _ := before.(map[string]any)
	fieldsAfter, _ := after.(map[string]any)
	if reader.element != nil {
		reader = reader.element
	}
	for name, field := range fieldsBefore {
		if fieldAfter, found := fieldsAfter[name]; reader.fields[name] == nil {
			require.True(m.t, found, "field=%s is deleted", name)
			require.Equal(m.t, field, fieldAfter, "field=%s", name)
		} else if !found || fieldAfter != nil {
			m.checkUnreadFields(reader.fields[name], field, fieldAfter)
		}
	}
}

// runChain interleaves upgrades, their activation and writes, and returns the number of versions that took effect.
func (m *upgradeModel) runChain() (activatedCount int) {
	const stepCount, keyCount, maxVersionCount = 60, 5, 3
	first := &moduleVersion{typeChange: typeChange{changed: generateType(m.random, 0)}}
	m.compileVersion(first, nil)
	m.versions = []*moduleVersion{first}
	m.recordStep("deploy %s", first.changed)
	for range stepCount {
		switch choice := m.random.IntN(10); {
		case choice < 4 && len(m.versions) < maxVersionCount:
			m.proposeUpgrade()
		case choice < 7 && len(m.versions) > 1:
			// A later upgrade can replace one that has not taken effect.
			m.versions = m.versions[1+m.random.IntN(len(m.versions)-1):]
			m.recordStep("activate %s", m.versions[0].changed)
			activatedCount++
			for _, key := range slices.Sorted(maps.Keys(m.rows)) {
				m.checkGet(key)
			}
		case choice >= 7:
			m.writeRow(strconv.Itoa(m.random.IntN(keyCount)))
		}
	}
	return activatedCount
}

// Get and Set must not panic either. Without those panics, they are the functions of the SDK of protocol 2, so the
// check also protects the modules that were built with it.
func TestAcceptedUpgradesKeepEveryValue(t *testing.T) {
	activatedCount := 0
	for seed := range uint64(*chainCount) {
		m := &upgradeModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), state: map[string]string{}, rows: map[string]modelRow{}}
		func() {
			defer func() {
				if t.Failed() {
					t.Logf("seed=%d steps=%s", seed, strings.Join(m.trace, "\n"))
				}
			}()
			activatedCount += m.runChain()
		}()
	}
	t.Logf("activated_count=%d", activatedCount)
	require.Greater(t, activatedCount, 5**chainCount, "the check refuses too many upgrades")
}
