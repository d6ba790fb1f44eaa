package schema

import (
	"errors"
	"fmt"
	"slices"
)

// A row stores no type, and no schema lists the fields that it lacks because they were added later, or that it
// retains although an earlier version removed them. Both decide which type reads it, so CheckUpgrade alone does
// not suffice.

// ErrRestoresField reports that a name which is declared again would show an earlier version's value.
var ErrRestoresField = errors.New("it would get the value that an earlier version stored under that name")

// Upgrade is the replacement of a runtime's code. It is safe if CheckTypes and CheckOmittedTables accept it, and CheckRow
// accepts each row of the tables that ListTables names. That also covers the rows that are written after the check.
type Upgrade struct {
	// Earlier holds the code in force, and then the code that can take effect before Next, in that order.
	Earlier []*Schema
	Next    *Schema
	// RestoresFields accepts what would otherwise be ErrRestoresField.
	RestoresFields bool
}

// CheckTypes returns an error if Next would lose a value of a row that the earlier code creates.
func (u Upgrade) CheckTypes() error {
	for _, earlier := range u.Earlier {
		if err := CheckUpgrade(earlier, u.Next); err != nil {
			return err
		}
	}
	for _, table := range u.Next.Tables {
		createRow := func(earlier *Table) (typedRows, bool) { return typedRows{earlier.Types[0], earlier, 0}, true }
		if err := u.checkReachableRows(table.Prefix, createRow); err != nil {
			return fmt.Errorf("table %q, for a row that is created before the upgrade takes effect: %w", table.Prefix, err)
		}
	}
	return nil
}

// ListTables returns the prefixes of the tables whose rows need CheckRow. In the others, one type reads every
// row, and it reads or overwrites nothing new.
func (u Upgrade) ListTables() (prefixes []string) {
	for _, next := range u.Next.Tables {
		needsRows := func(earlier *Table) bool {
			return !next.hasSameTypes(earlier) && (len(earlier.Types) > 1 || len(next.Types) > 1 ||
				matchType(earlier.Types[0], next.Types[0]).missingCount > 0 || next.discardsUnknownFields)
		}
		if slices.ContainsFunc(u.listEarlierTables(next.Prefix), needsRows) {
			prefixes = append(prefixes, string(next.Prefix))
		}
	}
	return prefixes
}

// ListNewTables returns the prefixes that no earlier schema declares. Rows can exist there all the same: an earlier
// SDK let a transaction declare a table, and an unchecked upgrade can drop one. Schema.CheckRow checks those.
func (u Upgrade) ListNewTables() (prefixes []string) {
	for _, next := range u.Next.Tables {
		if len(u.listEarlierTables(next.Prefix)) == 0 {
			prefixes = append(prefixes, string(next.Prefix))
		}
	}
	return prefixes
}

// CheckOmittedTables returns an error if Next may read or drop a table that an earlier schema omits. No row need show
// that table's type, since it can be empty until after the check.
func (u Upgrade) CheckOmittedTables() error {
	for _, earlier := range u.Earlier {
		if !earlier.MayOmitTables {
			continue
		}
		// A function's table can also have the prefix of one that the schema lists.
		if len(u.Next.Tables) > 0 {
			return fmt.Errorf("the earlier code may declare table %q inside a function, with another type", u.Next.Tables[0].Prefix)
		}
		if u.Next.MayOmitTables {
			return errors.New("the earlier and the new code may declare a table inside a function, with different types")
		}
		return errors.New("the earlier code may declare a table inside a function, which the new code no longer declares")
	}
	return nil
}

// CheckRow returns an error if Next would misread a stored row or lose one of its values, now or after any
// later writes. It requires that CheckTypes accepts the upgrade. The error quotes the key, but no value.
func (u Upgrade) CheckRow(key, value []byte) error {
	shape, err := parseShape(value)
	if err == nil {
		err = u.checkReachableRows(key, func(earlier *Table) (typedRows, bool) {
			index := earlier.selectTypeForValue(value)
			return typedRows{shape, earlier, index}, matchValue(value, earlier.Types[index]).mismatchCount == 0
		})
	}
	if err != nil {
		return fmt.Errorf("stored key=%q: %w", key, err)
	}
	return nil
}

func (u Upgrade) listEarlierTables(key []byte) (tables []*Table) {
	for _, earlier := range u.Earlier {
		if index := earlier.FindTable(key); index >= 0 {
			tables = append(tables, &earlier.Tables[index])
		}
	}
	return tables
}

// typedRows is a shape, and the type with which one version of a table reads it.
type typedRows struct {
	shape     *Type
	table     *Table
	typeIndex int
}

func (r typedRows) getReader() *Type { return r.table.Types[r.typeIndex] }

// applyWrite returns what the table's writes can make of the rows.
func (r typedRows) applyWrite() typedRows {
	if r.table.discardsUnknownFields {
		return typedRows{r.table.Types[0], r.table, 0}
	}
	return typedRows{mergeShapes(r.shape, r.getReader(), r.table.Types[0]), r.table, 0}
}

// checkReachableRows checks the rows of findRows and all that the earlier versions can make of them. Each of
// those versions can be the last before Next.
func (u Upgrade) checkReachableRows(key []byte, findRows func(earlier *Table) (_ typedRows, isReadable bool)) error {
	nextIndex := u.Next.FindTable(key)
	if nextIndex < 0 {
		return nil
	}
	next := &u.Next.Tables[nextIndex]
	var written []typedRows
	for _, earlier := range u.listEarlierTables(key) {
		var reachable []typedRows
		if rows, isReadable := findRows(earlier); isReadable {
			reachable = append(reachable, rows)
		}
		for _, rows := range written {
			// That upgrade is enacted, so a loss in it is no reason to refuse this one.
			if upgraded, err := earlier.selectReader(rows, true); err == nil {
				reachable = append(reachable, upgraded)
			}
		}
		for _, rows := range reachable {
			updated := rows.applyWrite()
			written = append(written, updated)
			if next.hasSameTypes(earlier) {
				continue
			}
			if err := next.checkRows(rows, u.RestoresFields); err != nil {
				return err
			}
			if err := next.checkRows(updated, u.RestoresFields); err != nil {
				return fmt.Errorf("after a write before the upgrade takes effect, %w", err)
			}
		}
	}
	return nil
}

// checkRows returns an error unless the table reads the rows of an earlier version with their meaning
// unchanged, keeps their retained fields, and then reads what it has written.
func (t *Table) checkRows(earlier typedRows, restoresFields bool) error {
	rows, err := t.selectReader(earlier, restoresFields)
	if err != nil {
		return err
	}
	if err := t.checkUnconvertedRows(earlier); err != nil {
		return err
	}
	reader, own := rows.getReader(), t.Types[0]
	for _, node := range rows.shape.appendNodes(nil, nil) {
		if reader.findType(node.path) != nil || slices.Contains(node.path, elementStep) {
			continue
		}
		switch parent := node.path[:len(node.path)-1]; {
		case reader.findType(parent) == nil:
		case t.discardsUnknownFields && !earlier.table.discardsUnknownFields:
			return fmt.Errorf("a write would delete %s, which an earlier version removed", node.path)
		case own.findType(node.path) != nil:
			return fmt.Errorf("the migration from %s would overwrite %s, which an earlier version removed", reader.formatName(), node.path)
		case !own.findType(parent).hasKind(kindObject):
			return fmt.Errorf("the migration from %s would delete %s, which an earlier version removed", reader.formatName(), node.path)
		}
	}
	written := rows.applyWrite().shape
	if index, found := t.findCompetitor(written, 0); found {
		return fmt.Errorf("a write would store %s, with fields that an earlier version removed, and the migration from %s would read that",
			written.formatName(), t.Types[index].formatName())
	}
	return nil
}

// checkUnconvertedRows returns an error if the earlier version migrates the rows, and the table removes one of that
// version's fields without a migration. A write keeps nothing that a migration reads, and no schema shows from which
// stored fields the removed one derives.
func (t *Table) checkUnconvertedRows(earlier typedRows) error {
	if earlier.typeIndex == 0 {
		return nil
	}
	converted := earlier.table.Types[0]
	if index, _ := t.findSuccessor(converted); index > 0 {
		return nil
	}
	for _, node := range converted.appendNodes(nil, nil) {
		if t.Types[0].findType(node.path) == nil {
			return fmt.Errorf("%s is removed, and a write would delete it, because the row still has the type %s; "+
				"first convert every row with Get and Set, or add a migration from %s, which deletes the field",
				node.path, earlier.getReader().formatName(), converted.formatName())
		}
	}
	return nil
}

// selectReader returns the rows with the type that reads all of them in this table, or an error if that is not
// the type that they are meant for.
func (t *Table) selectReader(earlier typedRows, restoresFields bool) (typedRows, error) {
	nodes := earlier.shape.appendNodes(nil, nil)
	index, _ := t.findSuccessor(earlier.getReader())
	for candidate := range t.Types {
		if (candidate > 0 || restoresFields) && t.isRecovery(candidate, earlier, nodes) {
			return typedRows{earlier.shape, t, candidate}, nil
		}
	}
	reader := t.Types[index]
	for _, node := range nodes {
		switch nodeType := reader.findType(node.path); {
		case nodeType == nil:
		case !nodeType.fitsNode(node.shape):
			return typedRows{}, fmt.Errorf("%s does not fit the type %s", node.path, reader.formatName())
		case !restoresFields && earlier.getReader().findType(node.path) == nil:
			return typedRows{}, fmt.Errorf("%s is declared again, and %w", node.path, ErrRestoresField)
		}
	}
	if competitor, found := t.findCompetitor(earlier.shape, index); found {
		return typedRows{}, fmt.Errorf("the row %s would be read as %s, expected %s or a migration from exactly the row's fields",
			earlier.shape.formatName(), t.Types[competitor].formatName(), reader.formatName())
	}
	if index == 0 && earlier.typeIndex > 0 && !restoresFields {
		return typedRows{}, fmt.Errorf("the migration from %s is removed, so for each field %w", reader.formatName(), ErrRestoresField)
	}
	return typedRows{earlier.shape, t, index}, nil
}

// isRecovery reports whether the type at index was written for the rows: it continues no earlier type, finds
// all of its fields in them, reads all that the earlier code read, and is selected for them.
func (t *Table) isRecovery(index int, earlier typedRows, nodes []shapeNode) bool {
	for _, stored := range earlier.table.Types {
		if successor, isExact := t.findSuccessor(stored); isExact && successor == index {
			return false
		}
	}
	for _, node := range nodes {
		nodeType := t.Types[index].findType(node.path)
		if nodeType == nil {
			if earlier.getReader().findType(node.path) != nil {
				return false
			}
			continue
		}
		if !nodeType.fitsNode(node.shape) {
			return false
		}
		for name := range nodeType.unwrapNullable().Fields {
			if node.shape.Kind == kindObject && node.shape.Fields[name] == nil {
				return false
			}
		}
	}
	_, hasCompetitor := t.findCompetitor(earlier.shape, index)
	return !hasCompetitor
}
