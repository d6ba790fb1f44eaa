package scopes

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/runtimes"
	"github.com/maren-ledger/maren/sdk"
)

// Scopes is immutable. A nil *Scopes is unrestricted: every role reads everything, with proofs. The zero
// value admits only auditor and admin.
type Scopes struct {
	schema      schema.Schema
	fullReaders readers
	// tableReaders is indexed like schema.Tables.
	tableReaders []readers
	eventReaders map[string]readers
}

// LoadBuiltin returns the scopes of one version of a builtin application. Like all constructors, it returns
// scopes that admit only auditor and admin together with an error.
func LoadBuiltin(name string, version uint32) (*Scopes, error) {
	version = protocol.DecodeVersion(version)
	if _, found := runtimes.FindApplication(name, version); !found {
		return &Scopes{}, fmt.Errorf("this binary has no application builtin=%.80q with application_version=%d", name, version)
	}
	if version == 1 {
		return nil, nil
	}
	declared, err := schema.LoadBuiltinVersion(name, version)
	if err != nil {
		return &Scopes{}, err
	}
	return Compile(declared)
}

// LoadModule returns the scopes of a WebAssembly module. One without a schema is unrestricted.
func LoadModule(code []byte) (*Scopes, error) {
	declared, err := schema.LoadModule(code)
	switch {
	case errors.Is(err, schema.ErrAbsent):
		return nil, nil
	case err != nil:
		return &Scopes{}, err
	}
	return Compile(declared)
}

// Compile returns the scopes that a schema declares.
func Compile(declared *schema.Schema) (_ *Scopes, err error) {
	s := &Scopes{schema: *declared, tableReaders: make([]readers, len(declared.Tables)), eventReaders: map[string]readers{}}
	if s.fullReaders, err = compileReaders(declared.FullReaders, nil); err != nil {
		return &Scopes{}, err
	}
	for index, table := range declared.Tables {
		if s.tableReaders[index], err = compileReaders(table.Readers, table.Key); err != nil {
			return &Scopes{}, err
		}
	}
	for _, event := range declared.Events {
		if _, found := s.eventReaders[event.Name]; found {
			return &Scopes{}, fmt.Errorf("schema: event=%.80q is declared twice", event.Name)
		}
		if s.eventReaders[event.Name], err = compileReaders(event.Readers, nil); err != nil {
			return &Scopes{}, err
		}
	}
	if slices.Contains(declared.FullReaders, sdk.AnyRole) {
		return nil, nil
	}
	return s, nil
}

// HasFullAccess reports whether the roles get proofs, outcomes and all receipts in every runtime.
func HasFullAccess(roles []string) bool {
	return slices.Contains(roles, "auditor") || slices.Contains(roles, "admin")
}

// IsUnrestricted reports whether every role has the access of auditor.
func (s *Scopes) IsUnrestricted() bool { return s == nil }

// CanReadEverything reports whether the roles cover every row and event.
func (s *Scopes) CanReadEverything(roles []string) bool {
	if s == nil {
		return len(roles) > 0
	}
	return HasFullAccess(roles) || s.fullReaders.admitRoles(roles, &subject{})
}

// findReaders returns the readers of the table that holds key, and the key without the table's prefix.
func (s *Scopes) findReaders(key []byte) (_ readers, suffix []byte) {
	if s == nil {
		return nil, nil
	}
	index := s.schema.FindTable(key)
	if index < 0 {
		return nil, nil
	}
	return s.tableReaders[index], key[len(s.schema.Tables[index].Prefix):]
}

// CanReadPrefix reports whether one of the roles covers every key that starts with prefix.
func (s *Scopes) CanReadPrefix(roles []string, prefix []byte) bool {
	table, suffix := s.findReaders(prefix)
	return s.CanReadEverything(roles) || table.admitRoles(roles, &subject{key: suffix, isPrefix: true})
}

// CanReadRange reports whether one of the roles covers every key of the range, whatever the values.
func (s *Scopes) CanReadRange(roles []string, keys protocol.KeyRange) bool {
	if bytes.Equal(keys.End, protocol.NewPointRange(keys.Start).End) {
		return s.CanReadKey(roles, keys.Start)
	}
	return s.CanReadPrefix(roles, findCommonPrefix(keys))
}

// findCommonPrefix returns the longest prefix of keys.Start that all keys of the range have.
func findCommonPrefix(keys protocol.KeyRange) []byte {
	length := sort.Search(len(keys.Start), func(index int) bool {
		end := protocol.NewPrefixRange(keys.Start[:index+1]).End
		return len(end) > 0 && (len(keys.End) == 0 || bytes.Compare(end, keys.End) < 0)
	})
	return keys.Start[:length]
}

// CanReadKey reports whether the roles may read the row of key whatever its value, and learn of its absence.
func (s *Scopes) CanReadKey(roles []string, key []byte) bool { return s.CanReadRow(roles, key, nil) }

// DependsOnValue reports whether some value could let the roles read the row of key. If CanReadRow then
// denies the row, the answer must be that it is absent, or a refusal would reveal that it exists.
func (s *Scopes) DependsOnValue(roles []string, key []byte) bool {
	table, _ := s.findReaders(key)
	return table.mayAdmitByValue(roles)
}

// CanReadRow reports whether the roles may read a row by its key.
func (s *Scopes) CanReadRow(roles []string, key, value []byte) bool {
	table, suffix := s.findReaders(key)
	return s.CanReadEverything(roles) || table.admitRoles(roles, &subject{key: suffix, value: value})
}

// CanReadEvent reports whether the roles may see an event.
func (s *Scopes) CanReadEvent(roles []string, name string, data []byte) bool {
	if s.CanReadEverything(roles) {
		return true
	}
	return s != nil && s.eventReaders[name].admitRoles(roles, &subject{value: data})
}
