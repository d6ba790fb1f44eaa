//go:build !faults

package validator

import "github.com/maren-ledger/maren/internal/config/nodedir"

// faultInjector changes nothing. Only a binary built with -tags faults has Byzantine behaviours.
type faultInjector struct{}

func newFaultInjector(*nodedir.Directory) faultInjector { return faultInjector{} }

func (faultInjector) alterProposal(transactions [][]byte) [][]byte { return transactions }

func (faultInjector) alterBeaconTransaction(transaction []byte) []byte { return transaction }

func (faultInjector) withholdsPrecommit(*application) bool { return false }
