// Package fault selects the Byzantine behaviour of a running test node. Only a binary built with
// -tags faults has any such behaviour: the packages that implement one keep it in files with that
// tag, which ask a Switch for the current Kind.
package fault
