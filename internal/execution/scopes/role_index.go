package scopes

import (
	"slices"
)

// These approximate the memory of a map entry with its list, and of one element of a list.
const (
	roleOverheadBytes = 96
	itemOverheadBytes = 8
)

// RoleIndex maps roles to the items that they may read, so that a reader's cost follows its own items. An item
// is a number that the caller gives to an event or a row. The zero value is empty. Once all items are
// added, it is safe for concurrent use.
type RoleIndex struct {
	byRole map[string][]uint32
	// byPrefix holds the items of templates with a wildcard. prefixLengths has the length of each of its keys once.
	byPrefix      map[string][]uint32
	prefixLengths []int
	sizeBytes     int
}

// IndexEvent adds an event for the roles that CanReadEvent admits, other than those of CanReadEverything.
func (s *Scopes) IndexEvent(index *RoleIndex, item uint32, name string, data []byte) {
	if s != nil {
		index.addItem(item, s.eventReaders[name], &subject{value: data})
	}
}

// IndexRow adds a row for the roles that CanReadRow admits, other than those of CanReadEverything.
func (s *Scopes) IndexRow(index *RoleIndex, item uint32, key, value []byte) {
	table, suffix := s.findReaders(key)
	index.addItem(item, table, &subject{key: suffix, value: value})
}

func (x *RoleIndex) addItem(item uint32, templates readers, s *subject) {
	if x.byRole == nil {
		x.byRole, x.byPrefix = map[string][]uint32{}, map[string][]uint32{}
	}
	for _, t := range templates {
		role, found := t.resolveRole(s)
		if !found {
			continue
		}
		lists := x.byRole
		if t.hasWildcard {
			lists = x.byPrefix
			if !slices.Contains(x.prefixLengths, len(role)) {
				x.prefixLengths = append(x.prefixLengths, len(role))
			}
		}
		items := lists[role]
		if items == nil {
			x.sizeBytes += roleOverheadBytes + len(role)
		}
		lists[role] = append(items, item)
		x.sizeBytes += itemOverheadBytes
	}
}

// AppendItems adds the items of roles to items, and returns them all in ascending order without repetitions.
func (x *RoleIndex) AppendItems(items []uint32, roles []string) []uint32 {
	for _, role := range roles {
		items = append(items, x.byRole[role]...)
		for _, length := range x.prefixLengths {
			if length <= len(role) {
				items = append(items, x.byPrefix[role[:length]]...)
			}
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

// EstimateMemoryBytes returns the memory that the index keeps in use.
func (x *RoleIndex) EstimateMemoryBytes() int { return x.sizeBytes }
